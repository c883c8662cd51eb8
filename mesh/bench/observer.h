#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "clients/collector/site_client.h"
#include "mesh/bench/agents.h"
#include "mesh/bench/testbed.h"

namespace ripplemesh::bench {

// Looks at the collectors as an operator can.
class Observer {
 public:
  // Sums over the collectors. One that has stopped answering counts as it last did.
  struct Totals {
    double cpu_seconds = 0;
    uint64_t stored_bytes = 0;
    uint64_t stored_records = 0;  // every copy
  };

  explicit Observer(const Testbed& testbed);

  Totals Measure();

  // Reads back and decodes all that the agents sent. Throws Error unless each host's span is complete, has
  // the very records that were sent, and soon has two copies of each batch. Returns how many records it
  // checked.
  uint64_t Verify(const Agents& agents);

 private:
  ripplemap::Listing ListOnceCopied(ripplemap::SiteClient& site, ripplemap::SpanId span,
                                    const std::vector<std::string>& hosts);
  uint64_t VerifySpan(const Agents& agents, const SentSpan& sent);

  std::map<std::string, ripplemap::SiteClient> sites_;
  std::map<std::string, ripplemap::pb::CollectorState> last_states_;
};

}  // namespace ripplemesh::bench
