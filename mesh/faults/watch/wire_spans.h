#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <vector>

#include "mesh/audit/segment.h"
#include "mesh/audit/unstepped_clock.h"
#include "mesh/faults/history/history.h"

namespace ripplemesh {

// Sorts the connections and requests that one host's capture saw into the spans of that host's clock.
class WireSpans {
 public:
  void Add(const Segment& syn);
  // Each packet must hold one whole request or reply, and a connection's requests must not overlap.
  void AddRequest(const Segment& request);
  void AddReply(const Segment& reply);

  // Each span that the capture saw all of, once for each time that the clock went through it, and each that
  // a step of the clock cut short or skipped.
  std::vector<history::WireSpan> Take(const std::string& host, const std::vector<ClockStay>& stays);

 private:
  struct LatestRequest {
    uint32_t sequence = 0;
    history::WireSpan* sure_once_answered = nullptr;
  };

  std::map<std::pair<SocketName, SocketName>, LatestRequest> latest_requests_;  // by client and server
  absl::flat_hash_map<uint32_t, uint32_t> last_sequence_;                       // of each connection's SYN
  std::map<std::pair<Micros, ripplemap::SpanId>, history::WireSpan> spans_;     // by the clock's step too
};

// Keeps a history small. Where a span is once in each list, connections that both have are taken out of both
// and counted. A span of the wire that no complete span could be compared with is emptied.
void CancelMatches(std::vector<history::WireSpan>& wire, std::vector<history::CompleteSpan>& recorded);

}  // namespace ripplemesh
