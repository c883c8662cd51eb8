#include "roles/agent/recorder.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "formats/records/seal_time.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

// Linux gives up repeating a SYN after a little over two minutes.
constexpr SpanId kSynMemorySpans = 135 * kSecond / kSpanLength;

static_assert(static_cast<int>(Direction::kOutbound) == kSideOutbound &&
              static_cast<int>(Direction::kInbound) == kSideInbound &&
              static_cast<int>(Direction::kLocal) == kSideLocal);

Endpoints EndsOf(const Event& event) {
  const Tuple& tuple = event.tuple;
  return {FromWire(tuple.client), FromWire(tuple.server), tuple.client_port, tuple.server_port};
}

Coin CoinOf(const Event& event) { return {event.odds, event.hold_us, event.marked != 0}; }

// By the record clock's ticks, but immune to its jumps: both stamps are read through one offset.
uint32_t Elapsed(uint64_t from_ns, uint64_t to_ns, const ClockReading& clocks) {
  return std::clamp<Micros>(clocks.RecordTime(to_ns) - clocks.RecordTime(from_ns), 0,
                            Connection::kStillOpen - 1);
}

}  // namespace

size_t Recorder::EndsHash::operator()(const Endpoints& ends) const {
  static_assert(std::has_unique_object_representations_v<Endpoints>);
  return absl::Hash<std::string_view>()({reinterpret_cast<const char*>(&ends), sizeof ends});
}

Recorder::Recorder(PieceId first, Source source, PieceWriter::Sink sink)
    : next_seal_(std::move(first)),
      source_(source),
      sink_(std::move(sink)),
      last_census_span_(next_seal_.span) {
  SpanFor(next_seal_.span).seal.gap = true;
}

void Recorder::Add(const Event& event, const ClockReading& clocks) {
  switch (event.kind) {
    case kEventStart:
      return AddStart(event, clocks);
    case kEventHandshake:
      return AddHandshake(event);
    case kEventEnd:
      return AddEnd(event, clocks);
    case kEventReply:
      return AddReply(event, clocks);
    case kEventUdp: {
      const Endpoints ends = EndsOf(event);
      return Count(clocks.SpanAt(event.time_ns),
                   {ends.client, ends.server, ends.server_port, static_cast<Direction>(event.side), true});
    }
    default:
      return;
  }
}

void Recorder::AddStart(const Event& event, const ClockReading& clocks) {
  OpenFlow flow{.record = {.ends = EndsOf(event),
                           .start = clocks.RecordTime(event.time_ns),
                           .duration_us = Connection::kStillOpen,
                           .direction = static_cast<Direction>(event.side),
                           .coin = CoinOf(event)},
                .start_ns = event.time_ns,
                .span = clocks.SpanAt(event.time_ns),
                .sequence = static_cast<uint32_t>(event.detail)};
  if (source_ == Source::kInjector) {
    flow.record.kind = StartKind::kTrialOnly;
    return Write(flow.span, flow.record);
  }
  const auto known = flows_.find(flow.record.ends);
  if (known == flows_.end()) {
    if (flows_.size() >= kMaxOpenConnections) return Drop(flow.span, 1);
    flows_.emplace(flow.record.ends, flow);
  } else if (known->second.sequence != flow.sequence) {
    Write(known->second.span, known->second.record);  // it ended in silence
    known->second = flow;
  }
}

void Recorder::AddHandshake(const Event& event) {
  const auto found = flows_.find(EndsOf(event));
  if (found == flows_.end() || found->second.record.round_trip.timed()) return;
  OpenFlow& flow = found->second;
  flow.record.round_trip =
      RoundTrip::Of(static_cast<Micros>((event.time_ns - flow.start_ns) / kNanosPerMicro));
}

void Recorder::AddEnd(const Event& event, const ClockReading& clocks) {
  const Endpoints sent = EndsOf(event);
  auto found = flows_.find(sent);
  if (found == flows_.end())
    found = flows_.find({sent.server, sent.client, sent.server_port, sent.client_port});
  if (found == flows_.end()) return;
  OpenFlow& flow = found->second;
  flow.record.duration_us = Elapsed(flow.start_ns, event.time_ns, clocks);
  Write(flow.span, flow.record);
  flows_.erase(found);
}

void Recorder::AddReply(const Event& event, const ClockReading& clocks) {
  const uint64_t start_ns = event.detail;
  ReplyRecord reply{.ends = EndsOf(event),
                    .start = clocks.RecordTime(start_ns),
                    .reply_after_us = Elapsed(start_ns, event.time_ns, clocks),
                    .coin = CoinOf(event)};
  // The same start as in its connection's record, though the clock has drifted since.
  const auto flow = flows_.find(reply.ends);
  if (flow != flows_.end() && flow->second.start_ns == start_ns) reply.start = flow->second.record.start;
  Write(clocks.SpanAt(start_ns), reply);
}

void Recorder::AddCensus(OpenConnections open, const ClockReading& clocks) {
  const SpanId now = SpanOf(clocks.Wall());
  if (now == last_census_span_ + 1 && clocks.Wall() < SpanStart(now) + kSealGrace) {
    for (const auto& [cookie, record] : open) {
      if (last_census_.contains(cookie)) Count(last_census_span_, record);
    }
  } else {
    AddLoss(0, clocks);
  }
  last_census_ = std::move(open);
  last_census_span_ = now;
}

void Recorder::AddLoss(uint64_t events, const ClockReading& clocks) {
  const SpanId now = SpanOf(clocks.Wall());
  for (SpanId span = next_seal_.span; span <= now; ++span) SpanFor(span).seal.gap = true;
  Drop(now, events);
}

void Recorder::Count(SpanId span, CensusRecord record) {
  if (span < next_seal_.span) return;
  record.count = 0;
  auto& census = SpanFor(span).census;
  if (census.size() >= kMaxOpenConnections) return Drop(span, 1);
  ++census[record];
}

template <typename Record>
void Recorder::Write(SpanId span, const Record& record) {
  if (span < next_seal_.span) return;  // it was written as still open, or is older than this boot
  if (spool_full_) return Drop(span, 1);
  SpanFor(span).writer.Add(record);
  ++totals_.records;
}

void Recorder::Drop(SpanId span, uint64_t records) {
  totals_.dropped += records;
  if (span < next_seal_.span) return;
  uint32_t& dropped = SpanFor(span).seal.dropped;
  dropped = std::min<uint64_t>(dropped + records, std::numeric_limits<uint32_t>::max());
}

Recorder::OpenSpan& Recorder::SpanFor(SpanId span) {
  if (const auto found = spans_.find(span); found != spans_.end()) return found->second;
  PieceWriter writer({span, next_seal_.host, next_seal_.boot}, source_, sink_);
  return spans_.emplace(span, OpenSpan{.writer = std::move(writer)}).first->second;
}

bool Recorder::SealIsDue(const ClockReading& clocks) const {
  return clocks.Wall() >= SpanStart(next_seal_.span + 1) + SealDelay(next_seal_.host);
}

void Recorder::SealNext() {
  const SpanId span = next_seal_.span;
  // Under pressure, room for new connections matters more than knowing a very late repeated SYN.
  const SpanId forgotten = flows_.size() > kMaxOpenConnections / 2 ? span : span - kSynMemorySpans;
  for (auto flow = flows_.begin(); flow != flows_.end();) {
    const auto current = flow++;
    if (current->second.span == span) Write(span, current->second.record);
    if (current->second.span <= forgotten) flows_.erase(current);
  }
  OpenSpan& open = SpanFor(span);
  for (const auto& [key, count] : open.census) {
    CensusRecord record = key;
    record.count = count;
    Write(span, record);
  }
  open.writer.Close(open.seal);
  totals_.incomplete_spans += open.seal.lossy() ? 1 : 0;
  spans_.erase(span);
  ++next_seal_.span;
}

void Recorder::Restart(uint64_t boot, SpanId span) {
  SpanId last = spans_.empty() ? next_seal_.span : spans_.rbegin()->first;
  for (const auto& [ends, flow] : flows_) last = std::max(last, flow.span);
  while (next_seal_.span <= last) {
    SpanFor(next_seal_.span).seal.gap = true;
    SealNext();
  }
  flows_.clear();
  next_seal_.boot = boot;
  next_seal_.span = span;
  last_census_span_ = span;
  SpanFor(span).seal.gap = true;
}

}  // namespace ripplemap
