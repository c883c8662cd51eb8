#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "mesh/audit/segment.h"
#include "mesh/audit/timer_probe.h"

namespace ripplemesh {

// One request that went through a delay line.
struct WireHold {
  SocketName server;
  bool reply = false;
  // From the SYN to its answer, or from the client's last data to the first reply. It is an upper bound on
  // the hold, and a close one if the client is near and the server answers at once.
  Micros from = 0;
  Micros until = 0;
  Micros requested = 0;   // differs from `from` only for HoldsBegin::kAtTheDetour
  Micros stalled = 0;     // how much of that time the probe found the machine stalled
  Micros clock_step = 0;  // of the held packet
  double share = 0;       // of the instance's requests that are held with this one, by the higher count

  Micros length() const { return until - from; }
};

struct WireReport {
  uint64_t requests = 0;
  std::vector<WireHold> holds;        // in order of time
  std::vector<WireHold> overruns;     // those over 5 ms
  uint64_t unexplained_overruns = 0;  // over 5 ms even without their stalls
  uint64_t held_twice = 0;            // at its start and its reply, or at a repeat of an answered SYN
  uint64_t over_budget = 0;    // holds that took an instance over 2%, of the clock minute or of the last 60 s
  double highest_share = 0;    // of an instance's requests, by either count, at any hold
  uint64_t retransmitted = 0;  // segments
  uint64_t out_of_order = 0;   // segments that came after a gap
  uint64_t disturbed_holds = 0;  // held requests whose connections had either
  uint64_t unfinished = 0;       // connections with no reply, or no FIN or RST

  bool PromisesKept() const;
  // A few lines, and one more for each overrun.
  std::string ToString() const;
};

// Checks the injector's promises from captured packets alone, with none of the injector's code or state.
// Each of the two Add functions may be called by one thread at a time, even both at once.
class WireAudit {
 public:
  // Where servers work before they answer, or packets queue before they get to the injector, the client's
  // wait says little about a hold. The copy that the injector sends ahead through the line shows when it
  // began.
  enum class HoldsBegin { kAtTheRequest, kAtTheDetour };

  explicit WireAudit(HoldsBegin begin = HoldsBegin::kAtTheRequest) : holds_begin_(begin) {}

  // Every packet, in order, as the clients' end of the wire sees it.
  void AddFromClientSide(const Segment& segment);
  // Packets that a server's host sent through some device that is not on their route. This is what tells a
  // hold from a slow answer.
  void AddDetour(const Segment& segment);

  WireReport Report(std::vector<Stall> stalls) const;

 private:
  struct Wait {
    Micros from = 0;
    std::optional<Segment> answer;
  };
  struct Exchange {
    Segment syn;
    Wait handshake;
    Wait reply;
    std::optional<uint32_t> next_from_client;
    std::optional<uint32_t> next_from_server;
    bool ended = false;
    bool disturbed = false;
  };
  struct Detour {
    Micros first = 0;
    Micros last = 0;
  };
  using SegmentId = std::tuple<SocketName, SocketName, uint32_t>;

  bool IsInOrder(const Segment& segment, std::optional<uint32_t>& next);
  std::optional<Detour> Detoured(const Segment& segment) const;
  void FindHolds(WireReport& report) const;
  void CheckBudgets(WireReport& report) const;

  HoldsBegin holds_begin_;
  std::deque<Exchange> exchanges_;
  std::map<std::pair<SocketName, SocketName>, size_t> latest_;  // by client and server
  std::map<SegmentId, Detour> detours_;
  uint64_t retransmitted_ = 0;
  uint64_t out_of_order_ = 0;
};

}  // namespace ripplemesh
