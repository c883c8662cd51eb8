#include "engine/mapper/claims.h"

#include "engine/mapper/timestamps.h"
#include "engine/span/scatter.h"
#include "engine/stats/recompute.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

// Retests are spread out, and begin early enough for slow ones to finish within the day.
constexpr Micros kSoonestRetest = 12 * kHour;
constexpr Micros kRetestSpread = 6 * kHour;

}  // namespace

std::string_view NameOf(Kind kind) {
  constexpr std::array<std::string_view, kKinds.size()> kNames = {"calls", "reaches", "precedes"};
  return kNames[static_cast<size_t>(kind)];
}

const Claim* Claims::Published(Kind kind, PairKey pair) const {
  const auto found = of(kind).find(pair);
  return found == of(kind).end() || found->second.has_removal() ? nullptr : &found->second;
}

bool Claims::Settled(Kind kind, PairKey pair, Micros now) const {
  const Claim* claim = Published(kind, pair);
  if (claim == nullptr || claim->has_watch()) return false;
  // One caller's edges fall due together, so that the same marks serve them all.
  const auto spread = static_cast<Micros>(Scatter(FirstOf(pair)) % kRetestSpread);
  return now < InstantOf(claim->edge().last_confirmed()) + kSoonestRetest + spread;
}

bool Claims::SettledFor(PairKey pair, Micros age, Micros now) const {
  return Settled(Kind::kCalls, pair, now) &&
         InstantOf(Published(Kind::kCalls, pair)->edge().last_confirmed()) < now - age;
}

Claim& Claims::Confirm(Kind kind, PairKey pair, const pb::TestRecord& record) {
  if (Published(kind, pair) == nullptr) ++published_[static_cast<size_t>(kind)];
  Claim& claim = of(kind)[pair];
  pb::Edge& edge = *claim.mutable_edge();
  if (!edge.has_first_confirmed() || claim.has_removal())
    *edge.mutable_first_confirmed() = record.concluded();
  claim.set_pair(pair);
  claim.clear_removal();
  claim.clear_absence();
  *claim.mutable_rests_on() = record.rests_on();
  claim.clear_watch();
  edge.set_from(record.from());
  edge.set_to(record.to());
  edge.set_kind(std::string(NameOf(kind)));
  edge.set_experiment(record.experiment());
  edge.set_statistic(record.statistic());
  edge.set_threshold(record.threshold());
  *edge.mutable_last_confirmed() = record.concluded();
  edge.set_stale(false);
  changed_ = true;
  return claim;
}

void Claims::Remove(Kind kind, PairKey pair, const pb::TestRecord& record) {
  Claim& claim = of(kind).at(pair);
  claim.clear_watch();
  pb::Removal& removal = *claim.mutable_removal();
  removal.set_from(record.from());
  removal.set_to(record.to());
  removal.set_kind(std::string(NameOf(kind)));
  removal.set_experiment(record.experiment());
  removal.set_statistic(record.statistic());
  removal.set_threshold(record.threshold());
  *removal.mutable_at() = record.concluded();
  --published_[static_cast<size_t>(kind)];
  changed_ = true;
}

void Claims::SetStale(Claim& claim, bool stale) {
  changed_ |= claim.edge().stale() != stale;
  claim.mutable_edge()->set_stale(stale);
}

void Claims::Store(pb::MapperState& state) const {
  for (const OfKind& claims : claims_) {
    for (const auto& [pair, claim] : claims) *state.add_claims() = claim;
  }
}

void Claims::Load(const pb::MapperState& state) {
  *this = Claims();
  for (const Claim& claim : state.claims()) {
    const auto* kind = std::ranges::find(kKinds, claim.edge().kind(), NameOf);
    if (kind == kKinds.end()) throw Error("saved evidence: \"{}\" is no kind of edge", claim.edge().kind());
    of(*kind)[claim.pair()] = claim;
    if (!claim.has_removal()) ++published_[static_cast<size_t>(*kind)];
  }
}

void Conclude(pb::TestRecord& record, Kind kind, PairKey pair, std::string_view outcome,
              const Catalog& catalog, Micros now) {
  record.set_format(kTestRecordFormat);
  record.set_from(catalog.service(FirstOf(pair)).name());
  record.set_to(catalog.service(SecondOf(pair)).name());
  record.set_kind(std::string(NameOf(kind)));
  record.set_outcome(std::string(outcome));
  record.set_statistic(record.parts(0).statistic());
  record.set_threshold(record.parts(0).threshold());
  *record.mutable_concluded() = StampOf(now);
  record.set_experiment(
      fmt::format("e-{:016x}", Scatter(Scatter(Scatter(now) + pair) + static_cast<uint64_t>(kind))));
}

}  // namespace ripplemap
