#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "mesh/audit/capture.h"
#include "mesh/audit/sender_log.h"
#include "mesh/audit/wire_audit.h"
#include "mesh/deploy/deployment.h"
#include "mesh/faults/history/history.h"
#include "mesh/faults/watch/access.h"
#include "mesh/faults/watch/tapped_hold.h"
#include "mesh/faults/watch/wire_spans.h"

namespace ripplemesh {

// Captures the mesh's traffic on one host, in the calling thread's network namespace, to learn which
// connections the host really had and which requests it really held.
class WireTap {
 public:
  // `interface` leads to the other hosts. `contained` says that the services are in the lab's containers.
  // The host may also hold its calls to the one named `agentless`. Throws Error.
  WireTap(const Deployment& deployment, size_t host, const std::string& interface, bool contained = false,
          const std::string& agentless = "");

  // Stops, and records the totals, and each span that it saw beside what the collectors have of it. Returns
  // the holds, for RecordHolds.
  std::vector<TappedHold> Finish(const std::vector<Stall>& stalls, const Access& access,
                                 HistoryWriter& history);

 private:
  enum class Device { kWire, kContainer, kBridge, kDetour };

  Device DeviceOf(int ifindex);
  void AddSyn(Device device, Segment syn);
  void Add(const Segment& segment);
  void RecordSpans(const Access& access, HistoryWriter& history);

  const uint32_t position_;
  const std::string host_;
  const std::string site_;
  const ripplemap::Address address_;
  const bool contained_;
  const bool agent_records_;       // only then are its spans compared with the wire
  std::map<int, Device> devices_;  // by index
  WireAudit audit_;
  std::set<uint16_t> ports_;                      // of all services
  std::map<uint16_t, std::string> own_services_;  // by port
  std::map<SocketName, std::string> agentless_;   // the services whose calls this host may hold
  std::set<uint16_t> counted_ports_;              // of those whose packets each hold one request
  WireSpans spans_;
  std::optional<SenderLog> senders_;
  std::optional<Capture> capture_;
};

}  // namespace ripplemesh
