#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "mesh/audit/segment.h"
#include "mesh/audit/timer_probe.h"

namespace ripplemesh {

// One message that went through a delay line.
struct WireHold {
  // The instance that pays. The wire doesn't tell which one that is for a reply that came in to the host, or
  // that stayed within it.
  std::optional<SocketName> payer;
  SocketName client;
  SocketName server;
  bool reply = false;
  bool udp = false;
  Micros from = 0;        // when it entered the line
  Micros entered = 0;     // when the first copy ahead of it came out, from the CPU that then set its timer
  Micros moving = 0;      // when a CPU began to take it out
  Micros released = 0;    // when it left it
  Micros until = 0;       // when it was next seen after the line or, for a SYN, when it was answered
  Micros requested = 0;   // when its request came, if that was seen
  Micros stalled = 0;     // how much of that time excuses it, by StalledDuring
  Micros clock_step = 0;  // of the held packet
  int64_t requests = 1;   // in it, and seen to wait behind it
  uint32_t bytes = 0;     // of payload that can have waited: its own, and what left the line right behind it
  double share = 0;       // of the payer's requests that are held with this one, by the higher count
  bool passed_over = false;  // the host sent another packet while it was overdue, and that didn't end it

  Micros length() const { return until - from; }
};

// For how long no CPU could end the hold. Any CPU can that sends a packet, unless another is in the middle of
// moving the held one. So once it has been passed over, only a CPU counts that resumed just as it went on.
Micros StalledDuring(const std::vector<Stall>& stalls, const WireHold& hold);

// The same, on a host whose agent is running and has a second CPU, from which its thread must end the hold.
// One CPU then counts only while it may have been moving the packet in or out, and otherwise two must stall.
// One of them must be its timer's, if a SenderLog has told which that is.
Micros StalledDespiteWatchdog(const std::vector<Stall>& stalls, const WireHold& hold,
                              std::optional<int> timer_cpu = {});

// A segment that was sent again.
struct Resend {
  Micros first = 0;  // when its connection had last sent that way
  Micros again = 0;
  Micros held = 0;     // the length of a hold on its connection in between, or just before
  Micros stalled = 0;  // the longest that a CPU was in between
  SocketName client;
  // When the clients' end sent the host what made it needless: a client's first copy, or the acknowledgement
  // of a server's. It is `again` if there was none.
  Micros needless_since = 0;
  Micros stalled_since = 0;  // the longest that a CPU was from then on

  // Whether the host may have held or lost a packet. If not, it was the client that was late or the machine
  // that stalled. Linux may leave a reply's end unacknowledged until its client has read it, or has closed.
  bool MayBeByHost() const;
};

struct WireReport {
  uint64_t requests = 0;
  std::vector<WireHold> holds;        // in order of time
  std::vector<WireHold> overruns;     // those over 5 ms
  uint64_t unexplained_overruns = 0;  // over 5 ms even without their stalls
  uint64_t held_twice = 0;            // requests, by the instance that served them
  // Holds that took an instance, or all of them together, over 2% of the clock minute or of the last 60 s.
  uint64_t over_budget = 0;
  double highest_share = 0;  // of an instance's requests, by either count, at any hold
  uint64_t stranded = 0;     // held packets that never left the delay line
  std::vector<Resend> resends;
  uint64_t out_of_order = 0;     // segments that came after a gap
  uint64_t disturbed_holds = 0;  // holds whose requests had either
  uint64_t unfinished = 0;       // connections with no answer, or no FIN or RST

  bool PromisesKept() const;
  // A few lines, and one more for each overrun and each of the first resends.
  std::string ToString() const;
};

// Checks one host's injector from captured IPv4 packets alone, with none of the injector's code or state.
// Each of the two Add functions may be called by one thread at a time, even both at once.
class WireAudit {
 public:
  // How a service's clients speak, so that its requests can be counted exactly.
  struct Protocol {
    uint32_t request_bytes = 1;
    uint32_t handshake_turns = 0;  // each is as long as a request
  };

  // The host's services by port, and those with no agent whose calls it holds. Each of the latter has 2% of
  // this host's calls.
  explicit WireAudit(std::map<uint16_t, Protocol> services) : services_(std::move(services)) {}

  // Every packet to or from those services, in order, from a capture at either end of the wire. One at the
  // servers' end sees a held request twice, and so its count of retransmissions is void.
  void AddFromWire(const Segment& segment);
  // Packets that the host sent through some device that is not on their route. Cut copies go ahead of each
  // held one. A packet that ends the hold early comes through several times. Under 0.5.0, requests of other
  // connections may leave the same device right behind a held one, and are held too.
  void AddDetour(const Segment& segment);

  WireReport Report(const std::vector<Stall>& stalls) const;

 private:
  struct Sighting {
    Micros time = 0;
    Micros clock_step = 0;
    uint32_t sequence = 0;
    uint32_t requests = 0;  // that it began
    int64_t request = 0;    // the number of the connection's latest, from 0
    bool from_client = false;
  };
  struct Connection {
    SocketName client;
    SocketName server;
    std::optional<uint32_t> syn;  // its sequence number
    std::vector<Sighting> sightings;
    std::optional<uint32_t> next_from_client;
    std::optional<uint32_t> next_from_server;
    int64_t turns = 0;  // of the client, handshakes included
    bool awaits_reply = false;
    bool overlaps = false;  // then replies can't be matched with requests
    bool answered = false;
    bool ended = false;
    std::optional<uint32_t> acknowledged;  // by the client
    Micros acknowledged_at = 0;
    std::set<int64_t> disturbed;  // the requests during which a segment came again, or out of order
  };
  struct Detour {
    Segment copy;
    std::optional<Micros> timer_fired;  // the second cut copy came out
    std::optional<Micros> released;
    Segment last;                      // to leave the line behind it
    uint32_t bytes = 0;                // as in WireHold
    std::optional<uint32_t> ended_by;  // the sequence number of the packet that ended it early
    bool rides = false;   // in another's lane; `copy` then has the time at which that lane's hold began
    bool filler = false;  // it seemed to ride, but came through again
  };
  using Ends = std::pair<SocketName, SocketName>;

  Connection& ConnectionOf(const Segment& segment, bool from_client);
  bool IsNew(const Segment& segment, Connection& connection, bool from_client);
  const Connection* ConnectionAt(const Ends& ends, Micros time) const;
  bool AddRider(const Segment& segment);
  void AddFollower(const Segment& segment);
  void FindHolds(WireReport& report) const;
  void CheckBudgets(WireReport& report) const;

  std::map<uint16_t, Protocol> services_;
  std::map<Ends, std::list<Connection>> connections_;  // by client and server, oldest first
  std::vector<Detour> detours_;
  std::map<std::pair<Ends, uint32_t>, size_t> in_line_;
  struct Lane {
    size_t first = 0;  // the detour that began its latest hold
    std::set<Ends> aboard;
  };
  std::map<int, Lane> lanes_;  // by device
  Micros latest_packet_ = 0;
  std::vector<Micros> sent_by_host_;
  std::map<Ends, size_t> last_released_;
  std::vector<Resend> resends_;
  uint64_t out_of_order_ = 0;
};

}  // namespace ripplemesh
