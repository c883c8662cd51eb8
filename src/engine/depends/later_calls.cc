#include "engine/depends/later_calls.h"

#include <algorithm>

#include "engine/budget/trial.h"

namespace ripplemap {
namespace {

constexpr int kMostStopped = 3;
constexpr size_t kMostKeys = 100'000;

}  // namespace

void LaterCalls::AddHold(std::span<const Traced> traced, std::span<const Sequel> sequels, size_t call,
                         bool stopped) {
  const Sequel& sequel = sequels[call];
  if (stopped && !sequel.critical) return;
  if (stopped_.size() > kMostKeys) stopped_.clear();
  wanted_.erase(traced[call].service);
  absl::flat_hash_set<ServiceId> earlier;
  for (int i = sequel.earlier; i != Sequel::kNoCall; i = sequels[i].earlier)
    earlier.insert(traced[i].service);
  for (const ServiceId origin : earlier) {
    for (const bool last : {false, true}) {
      // Where the work went on, the trace doesn't tell what would have followed.
      if (stopped && last == sequel.has_later) continue;
      int& count = stopped_[{traced[sequel.request].service, origin, traced[call].service, last}];
      count = std::clamp(count + (stopped ? 1 : -1), -kMostStopped, kMostStopped);
    }
  }
}

void LaterCalls::Judge(std::span<const Traced> traced, std::span<Sequel> sequels) {
  for (size_t call = 0; call < sequels.size(); ++call) {
    Sequel& sequel = sequels[call];
    if (sequel.request == Sequel::kNoRequest || sequel.hold_needed > int{kLongestHoldUs}) continue;
    for (int i = sequel.later; i != Sequel::kNoCall; i = sequels[i].later) {
      if (sequels[i].repeated) continue;  // the last of a row speaks for it
      const auto found = stopped_.find(Key{traced[sequel.request].service, traced[call].service,
                                           traced[i].service, !sequels[i].has_later});
      if (found != stopped_.end() && found->second > 0) continue;
      sequel.unproved = true;
      if (found == stopped_.end() || found->second > -kMostStopped) wanted_.insert(traced[i].service);
    }
  }
}

}  // namespace ripplemap
