#pragma once

#include <algorithm>
#include <deque>
#include <memory>

#include "formats/netflow/ingest/placement.h"

namespace ripplemap::netflow {

// The catalogs that records may still tell of, each with the time at which it took effect. Not thread safe.
class Eras {
 public:
  struct Era {
    Micros since;
    std::shared_ptr<const Placement> placement;
  };

  // Forgets those that ended before any span that can still be open at `time`, which is the Assembler's.
  void Begin(std::shared_ptr<const Placement> placement, Micros now, Micros time);
  void Clear() { eras_.clear(); }
  bool empty() const { return eras_.empty(); }
  // Whether each host has the same ID in `next`. Not so after the controllers start afresh, or go back to a
  // backup.
  bool KeepsHostIds(const Catalog& next) const;

  // The rest need an era.
  const Era& newest() const { return eras_.back(); }
  const Era& At(Micros time) const {
    auto era = eras_.rbegin();
    while (era->since > time && std::next(era) != eras_.rend()) ++era;
    return *era;
  }
  // The newest catalog that the record tells of, unless only that of its start watches it.
  const Placement& PlacementOf(size_t exporter, const Flow& flow, Micros now) const {
    const Micros start = flow.start.value_or(now);
    const Placement& first = *At(start).placement;
    const Placement& last = *At(std::max(start, flow.end.value_or(start))).placement;
    return &first == &last || last.Place(exporter, flow, true).watched() ? last : first;
  }

 private:
  std::deque<Era> eras_;
};

}  // namespace ripplemap::netflow
