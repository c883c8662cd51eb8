// Turns addresses and ports into the catalog's hosts and services.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "engine/catalog/catalog.h"
#include "engine/span/host_span.h"
#include "formats/records/batch.h"

namespace ripplemap {

// The trials that one host's analyzer reads beside its own records.
struct RoutedTrials {
  std::vector<ReplyTrial> replies;
  std::vector<Swap> swaps;

  void MoveInto(HostSpan& span) && {
    span.reply_trials.insert(span.reply_trials.end(), replies.begin(), replies.end());
    span.swaps = std::move(swaps);
  }
};
using TrialsByHost = absl::flat_hash_map<HostId, RoutedTrials>;

// Who is at the two ends of a connection. Each may be kNoHost or kNoService.
struct Parties {
  HostId client = kNoHost;
  HostId server = kNoHost;
  ServiceId service = kNoService;
};

// By the catalog alone. `reporter` is the host that recorded the connection.
Parties ResolveParties(const Catalog& catalog, HostId reporter, const Endpoints& ends, Direction direction,
                       bool udp = false);

// `batches` are all of the host's records for the span, each once. `reply_trials` gets only the host's own.
// Refused handshakes count nowhere, nor do the trials that earlier releases made on connections.
//
// With Sensor::kConnections, a connection that starts in the span and is known to end just after it still has
// its reply here, later than kWholeSpan.
HostSpan ResolveHostSpan(const Catalog& catalog, HostId host, SpanId span, std::span<const Batch> batches);

// The requests that the span's channels list, inbound and outbound. It measures the work of analysing the
// span.
size_t RequestCount(const HostSpan& span);

// Adds the trials that `holder`, with that sensor, made in the span: those on replies for their clients, and
// swaps for their servers.
void ResolveReplies(const Catalog& catalog, HostId holder, SpanId span, Sensor sensor,
                    std::span<const ReplyRecord> replies, TrialsByHost& trials);

}  // namespace ripplemap
