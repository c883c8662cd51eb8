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

// `reporter` is the host that recorded the connection. A loopback address stands for it.
Parties ResolveParties(const Catalog& catalog, HostId reporter, const Endpoints& ends, Direction direction);

// `batches` are all of the host's flows and trials for the span, each once. `reply_trials` is left empty.
// A trial that came alone is joined to the inbound flow with the same ends and the nearest start, or else
// is left out.
HostSpan ResolveHostSpan(const Catalog& catalog, HostId host, SpanId span, std::span<const Batch> batches);

// Adds the trials that `server` made on replies to catalogued hosts.
void ResolveReplies(const Catalog& catalog, HostId server, std::span<const ReplyRecord> replies,
                    ReplyTrialsByClient& trials);

}  // namespace ripplemap
