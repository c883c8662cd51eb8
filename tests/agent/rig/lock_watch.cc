#include "tests/agent/rig/lock_watch.h"

#include <absl/strings/match.h>
#include <net/if.h>

#include <fstream>

#include "mesh/audit/unstepped_clock.h"
#include "plumbing/base/clock.h"

namespace ripplemap {
namespace {

constexpr Micros kStep = 20 * kMillisecond;

}  // namespace

LockWatch::LockWatch()
    : children_(std::filesystem::canonical("/proc/thread-self") / "children"),
      lister_([this](const std::stop_token& stop) {
        while (SleepFor(kMillisecond, stop)) {
          ++listings_;
          if (auto* const names = if_nameindex()) if_freenameindex(names);
          ++listings_;
        }
      }),
      watcher_([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          const Micros from = ripplemesh::UnsteppedNow();
          const uint64_t listing = listings_;
          SleepFor(kStep);
          if (listing % 2 == 1 && listing == listings_ && !ChildMayHoldLock())
            kept_by_others_.push_back({.from = from, .until = ripplemesh::UnsteppedNow()});
        }
      }) {}

// A process or a thread may end at any moment.
bool LockWatch::ChildMayHoldLock() const {
  std::ifstream children(children_);
  if (!children || !std::filesystem::exists("/proc/self/wchan")) return true;
  for (std::string child; children >> child;) {
    std::error_code gone;
    for (std::filesystem::directory_iterator thread("/proc/" + child + "/task", gone), end; thread != end;
         thread.increment(gone)) {
      std::string waits_in;
      std::ifstream(thread->path() / "wchan") >> waits_in;
      if (absl::StrContains(waits_in, "rcu") || absl::StrContains(waits_in, "synchronize")) return true;
    }
  }
  return false;
}

std::vector<ripplemesh::Stall> LockWatch::Finish() {
  watcher_ = {};
  lister_ = {};
  return std::move(kept_by_others_);
}

}  // namespace ripplemap
