#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>
#include <vector>

#include "engine/catalog/catalog.h"
#include "engine/span/host_span.h"
#include "formats/records/batch.h"

namespace ripplemesh::bench {

// Turns the simulator's resolved spans back into what agents would have sent. Thread-safe.
//
// The simulator has no connections: it gives each call a random port and random names. How well records pack
// depends on those, so this deals the pairs of hosts into two kinds. Some open a connection for each request,
// and get a flow record for it. The others use a pool, on which names grow as TCP's sequence numbers do.
class Unresolver {
 public:
  struct Records {
    ripplemap::Batch own;
    // On replies to this host, each with the server that would have sent it.
    std::vector<std::pair<ripplemap::HostId, ripplemap::ReplyRecord>> reply_trials;
    absl::flat_hash_map<uint32_t, uint32_t> reply_names;  // by the simulator's, if the host has traces
  };

  // The catalog must outlive it.
  Unresolver(const ripplemap::Catalog& catalog, double connections_per_request);

  Records Unresolve(const ripplemap::HostSpan& span) const;
  // For a host that is only a stand-in. It has no records of its own.
  Records TrialsOnRepliesTo(const ripplemap::HostSpan& span) const;

 private:
  ripplemap::Endpoints Ends(ripplemap::HostId client, ripplemap::HostId server,
                            ripplemap::ServiceId service) const;
  ripplemap::Address AddressOf(ripplemap::HostId host) const;
  std::vector<ripplemap::OwnerRecord> OwnersOf(const ripplemap::HostSpan& span) const;
  void AddChannel(const ripplemap::HostSpan& span, const ripplemap::Channel& channel, Records& records) const;

  const ripplemap::Catalog& catalog_;
  double connections_per_request_;
  std::vector<ripplemap::Address> addresses_;
};

}  // namespace ripplemesh::bench
