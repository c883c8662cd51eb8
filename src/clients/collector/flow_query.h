// Reads stored records back, for operators.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "clients/collector/collector_set.h"
#include "formats/records/batch.h"

namespace ripplemap {

struct HostSum;

struct FlowQuery {
  // Connections that started from `from` up to but not including `until`, by their host's record clock.
  Micros from = 0;
  Micros until = 0;
  // If not empty, only what the hosts that it accepts recorded.
  std::function<bool(const std::string& host)> hosts;
  // Go on even if some acknowledged records may be out of reach.
  bool partial = false;
  // If not empty, only flows to the sockets that it accepts are wanted, and the collectors may leave out all
  // other records. It is also told who recorded the flow, and whether as the client.
  std::function<bool(const std::string& host, const Destination& socket, bool outbound)> sockets;
};

struct FlowQueryReport {
  uint64_t pieces = 0;
  uint64_t incomplete_pieces = 0;   // not sealed yet, or with drops; their records are given all the same
  std::vector<std::string> notes;   // why a site's records may not cover the period, though none is lost
  std::vector<std::string> doubts;  // why records may be missing; only with `partial`
};

// Gives `visit` each stored batch once, span by span within each site, less its flows and reply trials from
// outside the period and the census of spans outside it. ResolveParties names a record's ends.
// An exported record that several pieces hold is given once, in a complete one if there is one.
// Every acknowledged record is on two machines, so the answer is whole unless two of a site's are out of
// reach or catching up, or the collectors know of batches that none of them holds. Then it throws Error.
FlowQueryReport QueryFlows(const std::map<std::string, CollectorSet>& sites, const FlowQuery& query,
                           const std::function<void(const Batch& batch, bool complete)>& visit);

// The same records as sums, which the collectors make. The period is widened to whole spans, and may be a
// week long. A host may be visited several times, and the query's filters are ignored.
using SumVisitor = std::function<void(const std::string& host, Source source, const HostSum& sum)>;
FlowQueryReport SumFlows(const std::string& site, const CollectorSet& collectors, const FlowQuery& query,
                         const SumVisitor& visit);

}  // namespace ripplemap
