#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "formats/records/batch.h"
#include "roles/agent/kernel/bpf/shared.h"

namespace ripplemap {

// UDP flows that were under way when the agent started, between sockets that could each be the server, or
// that began with what may be a call or a reply. Nothing shows for sure which datagrams are the requests, so
// these flows are counted and never tested. Each end that sends is recorded as a client, in doubt. Not
// thread-safe.
class DoubtedFlows {
 public:
  // A flow whose beginning was missed must have lasted this long to be listed.
  static constexpr Micros kShortestLife = 2 * kSecond;

  struct Calls {
    Endpoints ends;
    bool inbound = false;
    uint32_t count = 0;
    uint32_t owner_id = 0;  // of this host's end, if an event has told
  };
  struct Span {
    std::vector<Calls> calls;
    uint64_t left_out = 0;  // datagrams
  };

  // For a request, a reply or a delivery that is marked as doubted.
  void Add(const Event& event, SpanId span);
  // Spans must be taken in order.
  Span Take(SpanId span);

 private:
  enum Sender : uint8_t { kHere, kThere };
  struct Counts {
    std::array<uint32_t, 2> datagrams{};  // by Sender
    int deliveries = 0;
  };
  struct Flow {
    Micros first = 0;
    Micros last = 0;
    SpanId last_span = 0;
    uint32_t owner_id = 0;
    bool fresh = false;  // its beginning was seen
    std::map<SpanId, Counts> spans;
  };

  std::map<Endpoints, Flow> flows_;  // with this host's end as the client
};

}  // namespace ripplemap
