// Which versions and tests are kept. See "Retention" in docs/internals/controller.md.
#pragma once

#include <future>
#include <optional>
#include <stop_token>
#include <thread>

#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

inline constexpr uint32_t kDefaultHistoryDays = 90;

// The horizon that keeps every version which was in force in the last `retention` of the head's running time,
// or within a rule's `new_since` if that is an age. A version that a rule names for good stays behind the
// remnant. It makes those safe, and deletes nothing.
// Throws Error if it can't, or is stopped.
pb::Horizon PlanHorizon(Archive& archive, const pb::Head& head, Micros retention,
                        const std::stop_token& stop = {});

// Plans a leader's horizons in the background, eight times in each retention. Not thread-safe.
class Expiry {
 public:
  // `archive` must outlive it.
  explicit Expiry(Archive& archive) : archive_(archive) {}

  // `head` is in force. Returns a horizon for the next one, if one is ready.
  std::optional<pb::Horizon> Step(const pb::Head& head);

 private:
  Archive& archive_;
  Micros next_attempt_ = 0;  // by the head's running time
  std::future<pb::Horizon> plan_;
  std::jthread thread_;
};

}  // namespace ripplemap::controller
