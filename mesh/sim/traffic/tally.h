#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "mesh/sim/traffic/links.h"

namespace ripplemesh::sim {

// The requests that one region has brought to their servers in this tick of the budget, by link. Counting
// them here spares them an event each.
class Tally {
 public:
  struct Counts {
    uint32_t requests = 0;       // handshake turns included
    uint32_t told = 0;           // those of them that the injector has been told of
    uint32_t unearned : 31 = 0;  // those that earn budget, and that the injector has not been told of
    uint32_t pooled : 1 = 0;     // whether any came over a pooled connection
    uint32_t extra_turns = 0;    // those that followed a turn of a handshake
    uint64_t busy_us = 0;        // for which the pooled calls that were answered kept their connections
  };

  explicit Tally(size_t links) : counts_(links) {}

  // Counts one request, and leaves the other fields to the caller.
  Counts& Add(LinkId link) {
    Counts& counts = counts_[link];
    if (counts.requests++ == 0 && counts.busy_us == 0) used_.push_back(link);
    return counts;
  }
  void AddBusy(LinkId link, uint64_t busy_us) {
    Counts& counts = counts_[link];
    if (counts.requests == 0 && counts.busy_us == 0 && busy_us > 0) used_.push_back(link);
    counts.busy_us += busy_us;
  }
  const Counts* address(LinkId link) const { return &counts_[link]; }

  void Drain(const auto& visit) {
    for (const LinkId link : used_) visit(link, std::exchange(counts_[link], {}));
    used_.clear();
  }

 private:
  std::vector<Counts> counts_;
  std::vector<LinkId> used_;
};

}  // namespace ripplemesh::sim
