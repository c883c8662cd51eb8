#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "mesh/audit/capture.h"
#include "mesh/audit/wire_audit.h"
#include "mesh/deploy/deployment.h"
#include "mesh/faults/history/history.h"
#include "mesh/faults/watch/access.h"
#include "mesh/faults/watch/wire_spans.h"

namespace ripplemesh {

// Captures the mesh's traffic on one host, in the calling thread's network namespace, to learn which
// connections the host really had and which requests it really held.
class WireTap {
 public:
  // `interface` leads to the other hosts. Throws Error.
  WireTap(const Deployment& deployment, size_t host, const std::string& interface);

  // Stops, and records each hold, the totals, and each span that it saw beside what the collectors have of
  // it.
  void Finish(const std::vector<Stall>& stalls, const Access& access, HistoryWriter& history);

 private:
  void Add(const Segment& segment);
  void RecordSpans(const Access& access, HistoryWriter& history);

  const std::string host_;
  const std::string site_;
  const ripplemap::Address address_;
  const int interface_;
  WireAudit audit_;
  std::set<uint16_t> ports_;                      // of all services
  std::map<uint16_t, std::string> own_services_;  // by port
  WireSpans spans_;
  std::optional<Capture> capture_;
};

}  // namespace ripplemesh
