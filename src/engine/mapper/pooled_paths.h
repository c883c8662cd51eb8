// Paths by which a mark may enter a neighbour over a pooled connection, and cause a pair's calls from there.
#pragma once

#include <span>
#include <vector>

#include "engine/mapper/pooled_signs.h"

namespace ripplemap {

// The neighbours at the end of paths that also leave the caller over a pool.
std::vector<ServiceId> NeighboursBehindPools(const PooledCalls& calls, HostId host, PairKey pair);

// Whether such a path begins at one of these instances, by service and host, which the mark gets to openly.
bool LeadBackOverPool(const PooledCalls& calls, const PooledSigns& signs, std::span<const PairKey> instances);

// Searches are costly, so their results are kept: for longer once the host's links have settled.
inline Micros TimeToKeepAnswers(const HostView& host) {
  return std::clamp(host.spans_learned * kSpanLength / 3, kSpanLength, 3 * kMinute);
}

}  // namespace ripplemap
