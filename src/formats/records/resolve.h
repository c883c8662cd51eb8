// Turns addresses and ports into the catalog's hosts and services.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "engine/catalog/catalog.h"
#include "engine/span/host_span.h"
#include "formats/records/batch.h"

namespace ripplemap {

using ReplyTrialsByClient = absl::flat_hash_map<HostId, std::vector<ReplyTrial>>;

// Who is at the two ends of a connection. Each may be kNoHost or kNoService.
struct Parties {
  HostId client = kNoHost;
  HostId server = kNoHost;
  ServiceId service = kNoService;
};

// By the catalog alone. `reporter` is the host that recorded the connection.
Parties ResolveParties(const Catalog& catalog, HostId reporter, const Endpoints& ends, Direction direction,
                       bool udp = false);

// `batches` are all of the host's records for the span, each once. `reply_trials` is left empty. Refused
// handshakes count nowhere, nor do the trials that earlier releases made on connections.
//
// With Sensor::kConnections, a connection that starts in the span and is known to end just after it still has
// its reply here, later than kWholeSpan.
HostSpan ResolveHostSpan(const Catalog& catalog, HostId host, SpanId span, std::span<const Batch> batches);

// The requests that the span's channels list, inbound and outbound. It measures the work of analysing the
// span.
size_t RequestCount(const HostSpan& span);

// Adds the trials that `server`, with that sensor, made on replies to catalogued hosts.
void ResolveReplies(const Catalog& catalog, HostId server, Sensor sensor,
                    std::span<const ReplyRecord> replies, ReplyTrialsByClient& trials);

}  // namespace ripplemap
