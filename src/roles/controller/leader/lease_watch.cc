#include "roles/controller/leader/lease_watch.h"

#include <algorithm>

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

}  // namespace ripplemap::controller
