// Reads the collectors' disks, each by itself, with none of the product's client.
#pragma once

#include <set>

#include "mesh/faults/history/history.h"
#include "mesh/faults/watch/access.h"
#include "mesh/model/mesh.h"

namespace ripplemesh {

// For the spans from `first` until now, records each collector's Holding of its site's witness. Throws Error,
// having recorded nothing, if a collector doesn't answer.
void ReadHoldings(const Access& access, ripplemap::SpanId first, HistoryWriter& history);

struct ComparedPorts {
  std::set<uint16_t> of_connections;  // at either end
  std::set<uint16_t> of_requests;     // that come in
};

// The traffic to `ports` in each of the host's pieces of `spans` that is sealed whole. Throws Error if a
// collector doesn't answer.
std::vector<history::CompleteSpan> ReadCompleteSpans(const ripplemap::CollectorSet& site,
                                                     const std::string& host,
                                                     const std::set<ripplemap::SpanId>& spans,
                                                     const ComparedPorts& ports);

// Records which of the hosts' spans from `start` on are complete now, and have had time to be acknowledged.
// Throws Error if a collector doesn't answer.
void RecordEarlySpans(const Access& access, const Mesh& mesh, Micros start, HistoryWriter& history);

// Throws Error unless every collector takes records and has caught up.
void RequireCollectorsWell(const std::map<std::string, ripplemap::CollectorSet>& sites);

}  // namespace ripplemesh
