#include "roles/agent/rest_file.h"

#include <algorithm>
#include <sstream>

#include "plumbing/base/log.h"

namespace ripplemap {
namespace {
constexpr int kFormat = 1;
}  // namespace

HoldGovernor::Rest RestFile::Load(const ClockReading& now) const try {
  const std::optional<std::string> saved = file_.Load();
  if (!saved) return {};
  int format = 0;
  Micros length = 0;
  Micros wall = 0;
  Micros monotonic = 0;
  if (!(std::istringstream(*saved) >> format >> length >> wall >> monotonic) || format != kFormat)
    throw Error("{} is in another format", file_.path().native());
  // The time of day may have been set, and the monotonic clock starts again at a reboot.
  Micros passed = std::max<Micros>(now.Wall() - wall, 0);
  if (now.monotonic >= monotonic) passed = std::min(passed, now.monotonic - monotonic);
  return {.length = length, .passed = passed};
} catch (const Error& error) {
  LogWarning("can't tell whether the host was resting", {{"cause", error.what()}});
  return {.length = HoldGovernor::kFirstRest};
}

void RestFile::Save(Micros length, const ClockReading& now) {
  writing_ = std::async(std::launch::async, [this, length, now] {
    try {
      file_.Save(fmt::format("{} {} {} {}\n", kFormat, length, now.Wall(), now.monotonic));
    } catch (const Error& error) {
      LogWarning("the host's rest will not outlast a restart", {{"cause", error.what()}});
    }
  });
}

}  // namespace ripplemap
