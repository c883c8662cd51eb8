#include "roles/cluster/local.h"

#include <absl/strings/ascii.h>
#include <httplib.h>

#include <csignal>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "plumbing/config/config.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

constexpr Micros kPollPeriod = 50 * kMillisecond;
constexpr int kHttpOk = 200;

fs::path LogOf(const fs::path& config_file) { return config_file.parent_path() / "node.log"; }

std::string LastLine(std::string text) {
  absl::StripTrailingAsciiWhitespace(&text);
  return text.substr(text.rfind('\n') + 1);
}

std::string LastWords(const fs::path& config_file) {
  return fmt::format("{}: {}", LogOf(config_file).native(), LastLine(ReadFile(LogOf(config_file))));
}

}  // namespace

LocalNodes::~LocalNodes() {
  for (const bool etcd : {false, true}) {  // etcd goes last, so that controllers don't wait for it
    for (auto& [file, node] : nodes_) {
      if (node.is_etcd == etcd) node.process.Signal(SIGTERM);
    }
    std::erase_if(nodes_, [&](const auto& entry) { return entry.second.is_etcd == etcd; });
  }
}

void LocalNodes::Start(const fs::path& config_file) {
  nodes_.erase(config_file);
  const pb::Config config = LoadConfig(config_file);
  const Command command = {program_, "serve", config_file};
  Process process({.arguments = wrap_ ? wrap_(config.name(), command) : command, .log = LogOf(config_file)});
  nodes_.emplace(config_file, Running{std::move(process), config.metrics_listen(), config.has_etcd()});
}

std::string LocalNodes::Problem(const fs::path& config_file) const {
  const httplib::Result result =
      httplib::Client("http://" + nodes_.at(config_file).metrics_listen).Get("/healthz");
  if (!result) return "it doesn't answer";
  return result->status == kHttpOk ? "" : LastLine(result->body);
}

void LocalNodes::ReportEnded() {
  for (auto node = nodes_.begin(); node != nodes_.end();) {
    const std::optional<int> code = node->second.process.Wait();
    if (code) LogWarning("a node has ended", {{"code", *code}, {"log", LastWords(node->first)}});
    node = code ? nodes_.erase(node) : std::next(node);
  }
}

std::string LocalNodes::AwaitHealth(Micros timeout, const std::stop_token& stop) {
  const Micros deadline = SystemClock().Steady() + timeout;
  for (const auto& [file, node] : nodes_) {
    for (std::string problem = Problem(file); !problem.empty(); problem = Problem(file)) {
      for (auto& [other_file, other] : nodes_) {
        if (other.process.Wait()) throw Error("a node has ended: {}", LastWords(other_file));
      }
      if (SystemClock().Steady() > deadline)
        return fmt::format("a node is not healthy: {}: {}", LogOf(file).native(), problem);
      if (!SleepFor(kPollPeriod, stop)) return "";
    }
  }
  return "";
}

void LocalNodes::WaitUntilHealthy(Micros timeout, const std::stop_token& stop) {
  if (const std::string problem = AwaitHealth(timeout, stop); !problem.empty()) throw Error("{}", problem);
}

}  // namespace ripplemap
