#include "engine/mapper/pool_history.h"

#include "engine/span/host_span.h"

namespace ripplemap {
namespace {

// A connection that isn't counted as open this long after its start was only a slow request.
constexpr Micros kTimeToBeCounted = kMinute;

}  // namespace

void PoolHistory::Absorb(const pb::HostReport& report, const absl::btree_set<PairKey>& pools) {
  // A summary counts the connections that were open through a whole span, so none of this span's.
  if (report.has_summary()) Review(report.summary(), pools, SpanStart(report.span()));
  for (const pb::Openings& openings : report.openings()) {
    Entry& entry = entries_[PairOf(openings.service(), openings.server())];
    entry.seen.Add(openings);
    entry.last_opened = SpanStart(report.span());
  }
}

// Where more connections were seen to open than are open, some have closed. Others may have taken their
// places in the gap, and the count would not show it.
void PoolHistory::NoteGap() {
  for (auto& [pool, entry] : entries_) entry.incomplete |= entry.seen.count > entry.open;
}

void PoolHistory::Review(const pb::HostSummary& summary, const absl::btree_set<PairKey>& pools, Micros now) {
  absl::btree_map<PairKey, uint32_t> open;
  for (const pb::HostSummary::Other& other : summary.other()) {
    if (static_cast<OtherTraffic::Kind>(other.kind()) == OtherTraffic::Kind::kOpen && !other.inbound())
      open[PairOf(other.service(), other.peer())] += other.count();
  }
  for (const auto& [pool, count] : open) {
    Entry& entry = entries_[pool];
    entry.open = count;
    entry.incomplete |= count > entry.seen.count;
  }
  absl::erase_if(entries_, [&](const auto& entry) {
    return !pools.contains(entry.first) && entry.second.last_opened < now - kTimeToBeCounted;
  });
}

const PoolOpenings* PoolHistory::Complete(PairKey pool) const {
  const auto found = entries_.find(pool);
  return found == entries_.end() || found->second.incomplete || found->second.open == 0 ? nullptr
                                                                                        : &found->second.seen;
}

void PoolHistory::Store(pb::MapperState::Host& out) const {
  for (const auto& [pool, entry] : entries_) {
    pb::MapperState::Host::Pool& stored = *out.add_pools();
    entry.seen.Store(pool, *stored.mutable_seen());
    stored.set_incomplete(entry.incomplete);
    stored.set_open(entry.open);
    stored.set_last_opened(entry.last_opened);
  }
}

void PoolHistory::Load(const pb::MapperState::Host& stored) {
  entries_.clear();
  for (const pb::MapperState::Host::Pool& pool : stored.pools()) {
    Entry& entry = entries_[PairOf(pool.seen().service(), pool.seen().server())];
    entry = {{}, pool.incomplete(), pool.open(), pool.last_opened()};
    entry.seen.Add(pool.seen());
  }
}

}  // namespace ripplemap
