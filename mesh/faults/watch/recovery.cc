#include "mesh/faults/watch/recovery.h"

#include "plumbing/base/clock.h"
#include "plumbing/base/error.h"

namespace ripplemesh {

bool AwaitRecovery(HistoryWriter& history, const std::function<void()>& attempt, int times) {
  constexpr Micros kPoll = 300 * ripplemap::kMillisecond;
  const Micros limit = Now() + kRecoveryLimit;
  for (int passed = 0;; ripplemap::SleepFor(kPoll)) {
    try {
      attempt();
      if (++passed == times) return true;
    } catch (const ripplemap::Error& error) {
      passed = 0;
      if (Now() < limit) continue;
      history.Add([&](Event& event) { event.set_no_recovery(error.what()); });
      return false;
    }
  }
}

}  // namespace ripplemesh
