#include "mesh/faults/watch/read_back.h"

#include "formats/records/codec.h"
#include "mesh/faults/watch/digests.h"
#include "mesh/faults/watch/witness.h"
#include "plumbing/base/error.h"
#include "plumbing/rpc/rpc.h"
#include "proto/collector.grpc.pb.h"

namespace ripplemesh {
namespace {

namespace pb = ripplemap::pb;
using ripplemap::Batch;
using ripplemap::CheckRpc;
using ripplemap::CollectorLink;
using ripplemap::SpanId;
using ripplemap::Within;
using Piece = std::map<uint32_t, Batch>;  // by index

constexpr Micros kStateTimeout = 2 * ripplemap::kSecond;
constexpr Micros kReadTimeout = 20 * ripplemap::kSecond;
constexpr SpanId kSpansAtOnce = 12;

std::vector<Batch> ReadSpans(const CollectorLink& collector, const std::string& host, SpanId first) {
  pb::Collector::Stub stub(collector.channel);
  pb::ListRequest list;
  list.mutable_only()->add_names(host);
  list.set_first_span(first);
  list.set_end_span(first + kSpansAtOnce);
  pb::Inventory inventory;
  CheckRpc(stub.List(Within(kReadTimeout).get(), list, &inventory), collector.name);
  pb::ReadRequest request;
  *request.mutable_pieces() = inventory.pieces();
  const auto context = Within(kReadTimeout);
  const auto stream = stub.Read(context.get(), request);
  std::vector<Batch> batches;
  for (pb::ReadReply reply; stream->Read(&reply);) {
    for (const std::string& bytes : reply.batches()) batches.push_back(ripplemap::DecodeBatch(bytes));
  }
  CheckRpc(stream->Finish(), collector.name);
  return batches;
}

bool IsSealedWhole(const Piece& piece) {
  const ripplemap::BatchHeader& last = piece.rbegin()->second.header;
  return last.seal && last.seal->dropped == 0 && !last.seal->gap && last.index + 1 == piece.size();
}

history::CompleteSpan Summarize(const ripplemap::PieceId& id, const Piece& piece,
                                const ComparedPorts& ports) {
  history::CompleteSpan span;
  span.set_host(id.host);
  span.set_span(id.span);
  for (const auto& [index, batch] : piece) {
    for (const ripplemap::FlowRecord& flow : batch.flows) {
      if (flow.kind != ripplemap::StartKind::kFailure && ports.of_connections.contains(flow.ends.server_port))
        span.add_connections(ConnectionKey(flow.ends));
    }
    if (batch.header.sensor == ripplemap::Sensor::kConnections) continue;
    uint32_t requests = span.requests();
    for (const ripplemap::ChannelRecord& channel : batch.channels) {
      if (channel.inbound && ports.of_requests.contains(channel.server_port))
        requests += channel.request_count;
    }
    span.set_requests(requests);
  }
  return span;
}

}  // namespace

void ReadHoldings(const Access& access, SpanId first, HistoryWriter& history) {
  std::vector<Event> readings;  // each with its own time, by which its batches may have been thinned
  for (const auto& [site, collectors] : access.Collectors()) {
    for (const CollectorLink& collector : collectors) {
      for (SpanId span = first; span <= ripplemap::SpanOf(Now()); span += kSpansAtOnce) {
        const std::vector<Batch> batches = ReadSpans(collector, Witness::HostIn(site), span);
        Event& reading = readings.emplace_back();
        reading.set_at(Now());
        history::Holding& holding = *reading.mutable_holding();
        holding.set_collector(collector.name);
        for (const Batch& batch : batches) *holding.add_batches() = Describe(batch, false);
      }
    }
  }
  for (const Event& reading : readings) history.Add([&](Event& event) { event = reading; });
}

std::vector<history::CompleteSpan> ReadCompleteSpans(const ripplemap::CollectorSet& site,
                                                     const std::string& host, const std::set<SpanId>& spans,
                                                     const ComparedPorts& ports) {
  std::vector<history::CompleteSpan> complete;
  for (auto first = spans.begin(); first != spans.end(); first = spans.lower_bound(*first + kSpansAtOnce)) {
    std::map<ripplemap::PieceId, Piece> pieces;
    for (const CollectorLink& collector : site) {
      for (const Batch& batch : ReadSpans(collector, host, *first)) {
        pieces[batch.header.piece].emplace(batch.header.index, batch);
      }
    }
    for (const auto& [id, piece] : pieces) {
      if (spans.contains(id.span) && IsSealedWhole(piece)) complete.push_back(Summarize(id, piece, ports));
    }
  }
  return complete;
}

void RecordEarlySpans(const Access& access, const Mesh& mesh, Micros start, HistoryWriter& history) {
  std::set<SpanId> spans;
  for (SpanId span = ripplemap::SpanOf(start); span < ripplemap::SpanOf(Now()) - 1; ++span)
    spans.insert(span);
  for (const Host& host : mesh.hosts) {
    for (const auto& span :
         ReadCompleteSpans(access.Collectors().at(mesh.sites[host.site]), host.name, spans, {}))
      history.Add([&](Event& event) { *event.mutable_early_span() = span; });
  }
}

void RequireCollectorsWell(const std::map<std::string, ripplemap::CollectorSet>& sites) {
  for (const auto& [site, collectors] : sites) {
    for (const CollectorLink& collector : collectors) {
      pb::CollectorState state;
      CheckRpc(pb::Collector::Stub(collector.channel).GetState(Within(kStateTimeout).get(), {}, &state),
               collector.name);
      if (!state.refusal().empty()) throw ripplemap::Error("{}: {}", collector.name, state.refusal());
      if (!state.caught_up()) throw ripplemap::Error("{} is catching up", collector.name);
    }
  }
}

}  // namespace ripplemesh
