#include "mesh/faults/watch/backups.h"

#include "mesh/deploy/deployment.h"
#include "plumbing/base/error.h"
#include "plumbing/base/process.h"

namespace ripplemesh {
namespace {

constexpr Micros kPeriod = 7 * ripplemap::kSecond;
constexpr uint64_t kStepsForEachRestore = 3;

}  // namespace

Backups::Backups(std::filesystem::path config, std::filesystem::path folder, HistoryWriter& history)
    : config_(std::move(config)),
      folder_(std::move(folder)),
      history_(history),
      repeater_(std::in_place, kPeriod, [this](const auto&) { Step(); }) {}

void Backups::Step() {
  try {
    if (++steps_ % kStepsForEachRestore == 0) return Run("restore", {});
    Update();
  } catch (const ripplemap::Error&) {
    return;  // a refusal promises nothing
  }
}

void Backups::Run(const std::string& command, const std::vector<std::string>& options) {
  std::vector<std::string> words = {SiblingFile("ripplemap"), command, folder_, "--config", config_};
  words.insert(words.end(), options.begin(), options.end());
  ripplemap::RunProgram(words);
  history_.Add([&](Event& event) { event.set_command(command + (options.empty() ? "" : " " + options[0])); });
}

}  // namespace ripplemesh
