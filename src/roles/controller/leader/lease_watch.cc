#include "roles/controller/leader/lease_watch.h"

#include <algorithm>
#include <utility>

namespace ripplemap::controller {

bool LeaseWatch::HasRunOut(const Snapshot& seen, Micros now) {
  const Micros renewal = seen.renewed_at();
  const bool same_leader = last_ && last_->token == seen.leader_token;
  if (!same_leader || last_->renewal != renewal) {
    // If etcd failed along with the leader, its last renewal shows late. The one before tells when it was
    // made.
    const bool follows = same_leader && last_->renewal < renewal;
    const Micros asked_by = follows ? std::min(now, last_->first_seen_at + renewal - last_->renewal) : now;
    last_ = {
        .token = seen.leader_token, .renewal = renewal, .first_seen_at = now, .ends_by = asked_by + kLife};
  }
  if (!last_->late_since && now >= last_->ends_by - kLastChance) last_->late_since = now;
  return last_->late_since && now - *last_->late_since >= kLastChance;
}

bool LeaseWatch::CanRest(Micros now) const {
  return last_ && now < last_->first_seen_at + kRest && now + 2 * kLastChance < last_->ends_by;
}

// One long renewal, as after an election in etcd, counts for little.
bool PaceWatch::ShouldGiveWay(Micros asked_at, Micros now, std::optional<Micros> offered_at) {
  const Micros took = now - asked_at;
  slow_for_ = took > kSlowRenewal ? slow_for_ + std::min(took, kSecond) : 0;
  if (slow_for_ < kLongestSlowness || (gave_way_at_ && now - *gave_way_at_ < kRest)) return false;
  if (!offered_at || asked_at - *offered_at > kOfferLife) return false;
  slow_for_ = 0;
  gave_way_at_ = now;
  return true;
}

bool Understudy::ShouldOffer(const Snapshot& seen, const std::function<Micros()>& rehearse) {
  const bool follows = std::exchange(token_, seen.leader_token) == seen.leader_token && renewal_ != 0;
  const Micros took = seen.renewed_at() - std::exchange(renewal_, seen.renewed_at());
  if (follows && took == 0) return false;
  const int earlier = std::exchange(quick_, 0);
  if (follows && took > PaceWatch::kSlowRenewal && kTimesQuicker * rehearse() < took) quick_ = earlier + 1;
  return quick_ >= kRehearsals;
}

}  // namespace ripplemap::controller
