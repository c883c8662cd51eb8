// Reads the collectors' disks, each by itself, with none of the product's client.
#pragma once

#include <set>

#include "mesh/faults/history/history.h"
#include "mesh/faults/watch/access.h"

namespace ripplemesh {

// For the spans from `first` until now, records each collector's Holding of its site's witness. Throws Error,
// having recorded nothing, if a collector doesn't answer.
void ReadHoldings(const Access& access, ripplemap::SpanId first, HistoryWriter& history);

// The connections to `ports` in each of the host's pieces of `spans` that is sealed whole. Throws Error if a
// collector doesn't answer.
std::vector<history::CompleteSpan> ReadCompleteSpans(const ripplemap::CollectorSet& site,
                                                     const std::string& host,
                                                     const std::set<ripplemap::SpanId>& spans,
                                                     const std::set<uint16_t>& ports);

// Throws Error unless every collector takes records and has caught up.
void RequireCollectorsWell(const std::map<std::string, ripplemap::CollectorSet>& sites);

}  // namespace ripplemesh
