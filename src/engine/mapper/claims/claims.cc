#include "engine/mapper/claims/claims.h"

#include <fmt/format.h>

#include "engine/mapper/common/retest.h"
#include "engine/mapper/common/timestamps.h"
#include "engine/span/scatter.h"
#include "engine/stats/recompute.h"

namespace ripplemap {

const Claim* Claims::Published(ClaimKey key) const {
  const auto found = claims_.find(key);
  return found == claims_.end() || found->second.has_removal() ? nullptr : &found->second;
}

bool Claims::Settled(ClaimKey key) const {
  const Claim* claim = Published(key);
  return claim != nullptr && !claim->retest_due();
}

void Claims::Note(ClaimKey key, Change change) {
  change_ = std::max(change_, change);
  changed_.insert(key);
}

Claim& Claims::Confirm(ClaimKey key, const pb::TestRecord& record) {
  const bool added = Published(key) == nullptr;
  Claim& claim = claims_[key];
  pb::Edge& edge = *claim.mutable_edge();
  if (added) {
    ++published_[static_cast<size_t>(KindOf(key))];
    *edge.mutable_first_confirmed() = record.concluded();
  }
  Note(key, added ? Change::kUrgent : Change::kRoutine);
  turned_.insert(key);
  claim.set_key(key);
  claim.clear_removal();
  claim.set_retest_due(false);
  ClearDoubt(key);
  claim.set_proof_took(std::max(InstantOf(record.concluded()) - InstantOf(record.opened()), kSpanLength));
  claim.set_last_seen(InstantOf(record.concluded()));
  claim.clear_silent_for();
  edge.set_from(record.from());
  edge.set_to(record.to());
  edge.set_kind(std::string(NameOf(KindOf(key))));
  edge.set_experiment(record.experiment());
  edge.set_statistic(record.statistic());
  edge.set_threshold(record.threshold());
  *edge.mutable_last_confirmed() = record.concluded();
  edge.set_stale(false);
  edge.clear_grounds();
  return claim;
}

Claim& Claims::Restate(ClaimKey key, const pb::TestRecord& record) {
  Claim& claim = claims_.at(key);
  claim.mutable_edge()->set_experiment(record.experiment());
  Note(key, Change::kRoutine);
  return claim;
}

void Claims::Remove(ClaimKey key, const pb::TestRecord& record) {
  pb::Removal& removal = *claims_.at(key).mutable_removal();
  removal.set_from(record.from());
  removal.set_to(record.to());
  removal.set_kind(std::string(NameOf(KindOf(key))));
  removal.set_experiment(record.experiment());
  removal.set_statistic(record.statistic());
  removal.set_threshold(record.threshold());
  removal.set_grounds(record.grounds());
  *removal.mutable_at() = record.concluded();
  --published_[static_cast<size_t>(KindOf(key))];
  Note(key, Change::kUrgent);
  turned_.insert(key);
}

void Claims::Review(ClaimKey key, Micros last_seen, bool suspect, Micros now) {
  Claim& claim = claims_.at(key);
  if (last_seen != claim.last_seen()) claim.clear_silent_for();
  claim.set_last_seen(last_seen);
  const Micros age = now - InstantOf(claim.edge().last_confirmed());
  const bool stale = suspect || age > kDay;
  if (stale != claim.edge().stale()) Note(key, Change::kRoutine);
  claim.mutable_edge()->set_stale(stale);
  if (age >= TimeToRetest(FromOf(key))) Retest(key);
}

void Claims::Retest(ClaimKey key) {
  Claim& claim = claims_.at(key);
  if (claim.retest_due()) return;
  claim.set_retest_due(true);
  Note(key, Change::kNone);
  turned_.insert(key);
}

void Claims::Doubt(absl::FunctionRef<bool(const Claim&)> select, Micros until) {
  for (auto& [key, claim] : claims_) {
    if (claim.has_removal() || !select(claim)) continue;
    claim.set_doubted(true);
    claim.set_doubted_at(until);
    claim.clear_retested_for();
    claim.set_retest_due(true);
    claim.mutable_edge()->set_stale(true);
    Note(key, Change::kUrgent);
    turned_.insert(key);
  }
}

void Claims::ClearDoubt(ClaimKey key) {
  Claim& claim = claims_.at(key);
  claim.clear_doubted();
  claim.clear_doubted_at();
  claim.clear_retested_for();
}

Micros Claims::AddSilence(ClaimKey key, Micros until, Micros recorded) {
  Claim& claim = claims_.at(key);
  const Micros since = std::max(claim.silent_until(), claim.last_seen());
  claim.set_silent_for(claim.silent_for() + std::clamp<Micros>(until - since, 0, recorded));
  claim.set_silent_until(until);
  return claim.silent_for();
}

Micros Claims::AddRetestTime(ClaimKey key, Micros time) {
  Claim& claim = claims_.at(key);
  claim.set_retested_for(claim.retested_for() + time);
  return claim.retested_for();
}

absl::btree_set<ClaimKey> Claims::ForgetDroppedServices(const Catalog& catalog) {
  absl::btree_set<ClaimKey> dropped;
  for (const auto& [key, claim] : claims_) {
    if (claim.has_removal() && (claim.removal().from() != catalog.service(FromOf(key)).name() ||
                                claim.removal().to() != catalog.service(ToOf(key)).name()))
      dropped.insert(key);
  }
  for (const ClaimKey key : dropped) {
    claims_.erase(key);
    turned_.erase(key);
    changed_.erase(key);
  }
  return dropped;
}

void Claims::Load(Claim claim) {
  const ClaimKey key = claim.key();
  if (Published(key) != nullptr) --published_[static_cast<size_t>(KindOf(key))];
  if (!claim.has_removal()) ++published_[static_cast<size_t>(KindOf(key))];
  claims_[key] = std::move(claim);
}

void Conclude(pb::TestRecord& record, ClaimKey key, std::string_view outcome, const Catalog& catalog,
              Micros now) {
  record.set_format(kTestRecordFormat);
  record.set_from(catalog.service(FromOf(key)).name());
  record.set_to(catalog.service(ToOf(key)).name());
  record.set_kind(std::string(NameOf(KindOf(key))));
  record.set_outcome(std::string(outcome));
  record.set_statistic(RecomputeStatistic(record));
  *record.mutable_concluded() = StampOf(now);
  record.set_experiment(fmt::format("e-{:016x}", Scatter(Scatter(now) + key)));
}

}  // namespace ripplemap
