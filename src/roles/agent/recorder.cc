#include "roles/agent/recorder.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "formats/records/refusals.h"
#include "formats/records/route_keys.h"
#include "formats/records/seal_time.h"
#include "formats/records/unanswered.h"
#include "proto/recording.pb.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

// Linux gives up repeating a SYN after a little over two minutes.
constexpr SpanId kSynMemorySpans = 135 * kSecond / kSpanLength;
constexpr Micros kFarthest =
    10 * kMinute;  // from its span, for a message that follows a jump of the record clock

static_assert(static_cast<int>(Direction::kOutbound) == kSideOutbound &&
              static_cast<int>(Direction::kInbound) == kSideInbound &&
              static_cast<int>(Direction::kLocal) == kSideLocal);

// By the record clock's ticks, but immune to its jumps: both stamps are read through one offset.
uint32_t Elapsed(uint64_t from_ns, uint64_t to_ns, const ClockReading& clocks) {
  return std::clamp<Micros>(clocks.RecordTime(to_ns) - clocks.RecordTime(from_ns), 0,
                            FlowRecord::kStillOpen - 1);
}

void AddGuests(const absl::flat_hash_set<Address>& called,
               const std::function<bool(const Address&)>& is_hosts, std::vector<OwnerRecord>& owners) {
  OwnerRecord guests;
  for (const Address& address : called) {
    if (!is_hosts(address)) guests.listeners.push_back({.address = address});
  }
  std::ranges::sort(guests.listeners);
  if (!guests.listeners.empty()) owners.push_back(std::move(guests));
}

// Until the span's end. It is always less than the whole.
Offset SinceFirstRequest(std::span<const ChannelRecord> channels) {
  constexpr Offset kShortestToJudgeBy = 10 * kMillisecond;
  Offset longest = kShortestToJudgeBy;
  for (const ChannelRecord& channel : channels) {
    if (!channel.requests.empty()) longest = std::max(longest, kWholeSpan - channel.requests.front().at);
  }
  return std::min(longest, kWholeSpan - 1);
}

}  // namespace

size_t Recorder::EndsHash::operator()(const Endpoints& ends) const {
  static_assert(std::has_unique_object_representations_v<Endpoints>);
  return absl::Hash<std::string_view>()({reinterpret_cast<const char*>(&ends), sizeof ends});
}

Recorder::Recorder(Options options)
    : options_(std::move(options)),
      next_seal_(options_.first),
      first_span_(next_seal_.span),
      last_census_span_(next_seal_.span) {
  SpanFor(next_seal_.span).seal.gap = true;
  if (options_.whole_records) SetPlan({});
}

void Recorder::SetPlan(const pb::HostPlan& plan) {
  if (!options_.whole_records) return shipper_.SetPlan(plan);
  pb::HostPlan unthinned;
  *unthinned.mutable_recording() = plan.recording();
  shipper_.SetPlan(unthinned);
}

void Recorder::Add(const Event& event, const ClockReading& clocks) {
  if (event.doubted != 0) return doubted_.Add(event, clocks.SpanAt(event.time_ns));
  switch (event.kind) {
    case kEventDelivered:
      if (const SpanId span = clocks.SpanAt(event.time_ns); span >= next_seal_.span)
        SpanFor(span).channels.NoteDelivery(event);
      return;
    case kEventRequest:
    case kEventReply:
      if (event.swap != 0) AddSwap(event, clocks);
      if (!options_.inject_only) AddMessage(event, clocks);
      return;
    case kEventLateAnswer:
      return AddSwap(event, clocks);
    case kEventStart:
      return AddStart(event, clocks);
    case kEventEstablished:
      if (const auto flow = flows_.find(FromWire(event.tuple)); flow != flows_.end()) {
        flow->second.record.refused = false;
        flow->second.record.duration_us = FlowRecord::kStillOpen;
      }
      return;
    case kEventEnd:
      return AddEnd(event, clocks);
    case kEventFailure:
      return AddFailure(event, clocks);
    case kEventUdp:
      return Count(clocks.SpanAt(event.time_ns),
                   {.client = FromWire(event.tuple.client),
                    .server = FromWire(event.tuple.server),
                    .server_port = event.tuple.server_port,
                    .direction = static_cast<Direction>(event.side),
                    .udp = true},
                   event.undone != 0);
    case kEventRelease:
      releases_[event.time_ns] = {
          .held_us = static_cast<uint16_t>(std::min<uint32_t>(event.detail, UINT16_MAX)),
          .span = clocks.SpanAt(event.time_ns)};
      return;
    default:
      return;
  }
}

void Recorder::AddStart(const Event& event, const ClockReading& clocks) {
  OpenFlow flow{.record = {.ends = FromWire(event.tuple),
                           .start = clocks.RecordTime(event.time_ns),
                           .duration_us = FlowRecord::kStillOpen,
                           .direction = static_cast<Direction>(event.side),
                           .refused = true},
                .start_ns = event.time_ns,
                .span = clocks.SpanAt(event.time_ns),
                .sequence = event.name};
  if (flow.span >= next_seal_.span) OriginOf(flow.span, clocks);
  const auto known = flows_.find(flow.record.ends);
  if (known == flows_.end()) {
    if (flows_.size() >= kMaxOpenConnections) return Drop(flow.span, 1);
    flows_.emplace(flow.record.ends, flow);
  } else if (known->second.sequence != flow.sequence) {
    // It ended in silence.
    if (known->second.record.refused)
      Fail(known->second, flow.span, flow.record.start - known->second.record.start);
    Retire(known->second, flow.span);
    known->second = flow;
  } else if (FlowRecord& first = known->second.record; first.direction != flow.record.direction) {
    first.direction = Direction::kLocal;  // one end is in a container, and the other is here too
  }
}

void Recorder::AddEnd(const Event& event, const ClockReading& clocks) {
  speakers_.End(event.tuple, just_ended_);
  if (!just_ended_.empty()) {
    EndedPorts& ended = SpanFor(std::max(clocks.SpanAt(event.time_ns), next_seal_.span)).ended;
    if (ended.size() < 2 * kMaxOpenConnections)
      ended.insert(ended.end(), just_ended_.begin(), just_ended_.end());
    just_ended_.clear();
  }
  const Endpoints sent = FromWire(event.tuple);
  auto found = flows_.find(sent);
  if (found == flows_.end())
    found = flows_.find({sent.server, sent.client, sent.server_port, sent.client_port});
  if (found == flows_.end()) return;
  OpenFlow& flow = found->second;
  const SpanId span = clocks.SpanAt(event.time_ns);
  const uint32_t duration = Elapsed(flow.start_ns, event.time_ns, clocks);
  if (flow.record.refused) Fail(flow, span, duration);
  flow.record.duration_us = std::min(flow.record.duration_us, duration);
  // A client resets what is left of an earlier connection at the server, and then sends the same SYN again.
  if (flow.record.refused && flows_.size() < kMaxOpenConnections / 2) return;
  Retire(flow, span);
  flows_.erase(found);
}

void Recorder::AddFailure(const Event& event, const ClockReading& clocks) {
  const SpanId span = clocks.SpanAt(event.time_ns);
  if (span < next_seal_.span) return;
  auto& failures = SpanFor(span).failures;
  if (failures.size() >= kMaxOpenConnections) return Drop(span, 1);
  OriginOf(span, clocks);
  const FlowRecord record = {.ends = FromWire(event.tuple),
                             .start = clocks.RecordTime(event.time_ns),
                             .kind = StartKind::kFailure,
                             .refused = true};
  failures.emplace(event.name, Failure{record, event.detail});
}

void Recorder::CountFailure(SpanId span, const Endpoints& ends, uint32_t owner) {
  if (owner == 0 || options_.is_agent(owner)) return;
  CensusRecord owned = Unanswered::MarkOf(ends, Direction::kOutbound);
  owned.owner = owner;
  Count(span, owned);
}

void Recorder::Fail(OpenFlow& flow, SpanId span, Micros duration) const {
  if (!IsOpening(flow.record)) return;
  flow.record.duration_us = std::clamp<Micros>(duration, 0, FlowRecord::kStillOpen - 1);
  if (flow.span >= next_seal_.span || flow.record.direction == Direction::kInbound) return;
  flow.span = span;
  flow.record.start += std::exchange(flow.record.duration_us, 0);
  flow.record.kind = StartKind::kFailure;
}

void Recorder::TakeFailure(OpenFlow& flow) {
  if (flow.record.direction == Direction::kInbound) return;
  for (auto& [span, open] : spans_) {
    const auto failure = open.failures.extract(flow.sequence);
    if (!failure) continue;
    flow.record.refused = true;
    Fail(flow, span, failure.mapped().record.start - flow.record.start);
    return CountFailure(flow.span, flow.record.ends, failure.mapped().owner);
  }
}

void Recorder::Retire(const OpenFlow& flow, SpanId span) {
  WriteFlow(flow);
  if (flow.record.refused && flow.record.direction != Direction::kInbound)
    retired_refusals_[flow.sequence] = {flow.record.ends, flow.span, span};
}

void Recorder::AddSwap(const Event& event, const ClockReading& clocks) {
  const auto opened = event.opens != 0 ? flows_.find(FromWire(event.tuple)) : flows_.end();
  swaps_.Add(event, opened == flows_.end() ? 0 : opened->second.start_ns, clocks);
}

void Recorder::AddMessage(const Event& event, const ClockReading& clocks) {
  const SpanId span = clocks.SpanAt(event.time_ns);
  if (span < next_seal_.span) return;
  speakers_.Add(event);
  const Micros time = clocks.RecordTime(event.time_ns);
  const auto found = spans_.find(span);  // this spares each message a call
  OpenSpan& open = found != spans_.end() ? found->second : SpanFor(span);
  const Micros origin = open.origin ? *open.origin : OriginOf(span, clocks);
  const auto at = static_cast<Offset>(std::clamp<Micros>(time - origin, -kFarthest, kFarthest));
  const auto place = [this, span](const ChannelRecord& first) { return Place(first, span); };
  if (spool_full_ || !open.channels.Add(event, at, place)) return Drop(span, 1);
  if (event.odds != 0 && event.kind == kEventReply && event.side == kSideInbound) {
    WriteReply(span,
               {.ends = FromWire(event.tuple), .start = time, .coin = CoinOf(event), .name = event.name},
               event.time_ns);
  }
}

ChannelLog::Placement Recorder::Place(const ChannelRecord& record, SpanId span) const {
  const OwnerRecord* owner = options_.sensor == Sensor::kOwners ? options_.caller(record.owner) : nullptr;
  const KeyedRoute route = KeyedRouteOf(record, KeyOfOwner(owner));
  const RouteKeys& keys = route.keys;
  const auto before = spans_.find(span - 1);
  const ChannelLog& earlier = before != spans_.end() ? before->second.channels : last_sealed_;
  const Thinner& thinner = shipper_.thinner();
  return {.group = keys.wide,
          .needed_until = thinner.NeededUntil(route, earlier.RequestsOf(keys.wide)),
          .timed = thinner.names()->IsTimed(thinner.names()->Find(keys))};
}

void Recorder::AddCensus(OpenConnections open, const ClockReading& clocks) {
  const SpanId now = SpanOf(clocks.Wall());
  if (now == last_census_span_ + 1 && clocks.Wall() < SpanStart(now) + kSealGrace) {
    for (auto& [cookie, connection] : open) {
      const auto before = last_census_.find(cookie);
      if (before == last_census_.end()) continue;
      // The kernel forgets a flow once its server closes it, though a pool may keep the socket for long.
      if (connection.owner_id == 0) connection.owner_id = before->second.owner_id;
      Count(last_census_span_, {.client = connection.ends.client,
                                .server = connection.ends.server,
                                .server_port = connection.ends.server_port,
                                .direction = connection.direction,
                                .owner = connection.owner_id});
    }
  } else {
    AddLoss(0, clocks);
  }
  last_census_ = std::move(open);
  last_census_span_ = now;
}

void Recorder::AddTraces(const FollowedSpan& followed, const ClockReading& clocks) {
  if (followed.until.empty()) return;
  const Micros origin = OriginOf(next_seal_.span, clocks);
  OpenSpan& open = SpanFor(next_seal_.span);
  open.followed = followed.until;
  for (auto [base, row] : followed.traces) {
    const Micros replied = clocks.RecordTime(base * kNanosPerMicro) - origin;
    const auto until = followed.until.find(row.owner);
    if (until == followed.until.end() || replied < 0 || replied >= until->second) continue;
    for (Offset* time : {&row.called, &row.replied, &row.resumed, &row.answered}) {
      if (*time != CallTrace::kNever) *time = std::clamp<Micros>(replied + *time, -kFarthest, kFarthest);
    }
    open.traces.push_back(row);
  }
}

void Recorder::AddLoss(uint64_t events, const ClockReading& clocks) {
  const SpanId now = SpanOf(clocks.Wall());
  for (SpanId span = next_seal_.span; span <= now; ++span) SpanFor(span).seal.gap = true;
  Drop(now, events);
}

void Recorder::Count(SpanId span, CensusRecord record, bool undone) {
  if (span < next_seal_.span) return;
  record.count = 0;
  auto& census = SpanFor(span).census;
  if (undone) {
    if (const auto found = census.find(record); found != census.end() && --found->second == 0)
      census.erase(found);
    return;
  }
  if (census.size() >= kMaxOpenConnections) return Drop(span, 1);
  ++census[record];
}

void Recorder::WriteFlow(const OpenFlow& flow) {
  if (flow.record.kind == StartKind::kFailure && !flow.record.refused) return;
  if (flow.record.direction != Direction::kOutbound && !flow.record.refused && flow.span >= next_seal_.span)
    SpanFor(flow.span).called.insert(flow.record.ends.server);
  Write(flow.span, flow.record);
}

void Recorder::WriteReply(SpanId span, const ReplyRecord& reply, uint64_t time_ns) {
  if (!reply.coin.marked || span < next_seal_.span) return Write(span, reply);
  SpanFor(span).marked_replies.push_back({reply, time_ns});
}

// Their messages are counted and not listed, so no test reads them.
std::vector<ChannelRecord> Recorder::TakeDoubted(SpanId span, const OwnerNumbers& number_of) {
  const DoubtedFlows::Span doubted = doubted_.Take(span);
  Drop(span, doubted.left_out);
  std::vector<ChannelRecord> channels;
  for (const auto& [ends, inbound, count, owner_id] : doubted.calls) {
    const Destination here = {inbound ? ends.server : ends.client,
                              inbound ? ends.server_port : ends.client_port, true};
    const OwnerRecord* owner = options_.sensor != Sensor::kOwners ? nullptr
                               : owner_id != 0                    ? options_.caller(owner_id)
                                                                  : options_.server(here);
    channels.push_back({.client = ends.client,
                        .server = ends.server,
                        .server_port = ends.server_port,
                        .inbound = inbound,
                        .udp = true,
                        .owner = number_of(owner),
                        .request_count = count,
                        .recorded_until = 0});
  }
  return channels;
}

// Owners are looked up last, because they get clearer while their processes run.
Shipper::Timing Recorder::WriteOwned(SpanId span) {
  OpenSpan& open = SpanFor(span);
  std::vector<OwnerRecord> owners;
  std::map<const OwnerRecord*, uint32_t> numbers = {{nullptr, 0}};
  const OwnerNumbers list = [&](const OwnerRecord* owner) {
    const auto [entry, is_new] = numbers.try_emplace(owner, owners.size() + 1);
    if (is_new) owners.push_back(*owner);
    return entry->second;
  };
  const auto number_of = [&](const auto& find, const auto& key) {
    return list(options_.sensor == Sensor::kOwners ? find(key) : nullptr);
  };

  std::vector<ChannelRecord> channels =
      open.channels.Take([this](uint64_t time_ns) { return HeldUs(time_ns); });
  std::erase_if(channels, [&](const ChannelRecord& channel) { return options_.is_agent(channel.owner); });
  for (ChannelRecord& channel : channels) {
    channel.owner = channel.inbound ? number_of(options_.server,
                                                Destination{channel.server, channel.server_port, channel.udp})
                                    : number_of(options_.caller, channel.owner);
  }
  std::ranges::move(TakeDoubted(span, list), std::back_inserter(channels));
  std::map<CensusRecord, uint32_t> census;
  for (const auto& [key, count] : open.census) {
    CensusRecord record = key;
    record.owner = number_of(options_.caller, key.owner);
    census[record] += count;
    if (key.direction != Direction::kOutbound && !key.IsGroupRequest()) open.called.insert(key.server);
  }
  for (const ChannelRecord& channel : channels) {
    if (channel.inbound) open.called.insert(channel.server);
  }
  std::map<uint32_t, Offset> followed;
  for (const auto& [id, until] : open.followed) followed[number_of(options_.caller, id)] = until;
  followed.erase(0);
  for (CallTrace& trace : open.traces) {
    trace.owner = number_of(options_.caller, trace.owner);
    if (trace.unix_server != 0) trace.unix_server = number_of(options_.caller, trace.unix_server);
  }
  if (options_.sensor == Sensor::kOwners && options_.other_owners)
    std::ranges::move(options_.other_owners(), std::back_inserter(owners));
  if (!owners.empty()) AddGuests(open.called, options_.is_hosts, owners);

  std::ranges::sort(open.ended);
  open.ended.erase(std::unique(open.ended.begin(), open.ended.end()), open.ended.end());
  const Offset watched = span == first_span_ ? SinceFirstRequest(channels) : kWholeSpan;
  Shipper::Timing timing =
      shipper_.Ship(span, open.seal, options_.sensor, owners, channels, watched, std::move(open.ended));
  open.writer.SetOwners(std::move(owners));
  for (ChannelRecord& channel : channels) {
    const size_t messages = channel.requests.size() + channel.replies.size();
    Write(span, std::move(channel), std::max<size_t>(messages, 1));
  }
  for (const auto& [owner, until] : followed) Write(span, FollowedRecord{owner, until}, 0);
  for (const CallTrace& trace : open.traces) Write(span, trace, 0);
  for (const auto& [key, count] : census) {
    CensusRecord record = key;
    record.count = count;
    Write(span, record);
  }
  return timing;
}

void Recorder::NoteIgnoredInterfaces(SpanId span) {
  if (!options_.ignores_interfaces && !has_unhooked_interfaces_) return;
  pb::AgentNotes notes;
  notes.set_ignores_interfaces(true);
  SpanFor(span).writer.AddNotes(notes.SerializeAsString());
}

template <typename Record>
void Recorder::Write(SpanId span, Record record, uint64_t count) {
  if (span < next_seal_.span) return;  // it was written as still open, or is older than this boot
  if (options_.inject_only && !std::is_same_v<Record, ReplyRecord>) return;
  if (spool_full_) return Drop(span, std::max<uint64_t>(count, 1));
  SpanFor(span).writer.Add(std::move(record));
  totals_.records += count;
}

uint16_t Recorder::HeldUs(uint64_t time_ns) const {
  const auto found = releases_.find(time_ns);
  return found == releases_.end() ? 0 : found->second.held_us;
}

void Recorder::Drop(SpanId span, uint64_t records) {
  totals_.dropped += records;
  if (span < next_seal_.span) return;
  uint32_t& dropped = SpanFor(span).seal.dropped;
  dropped = std::min<uint64_t>(dropped + records, std::numeric_limits<uint32_t>::max());
}

Recorder::OpenSpan& Recorder::SpanFor(SpanId span) {
  if (const auto found = spans_.find(span); found != spans_.end()) return found->second;
  const Source source = options_.inject_only ? Source::kInjector : Source::kAgent;
  PieceWriter writer({span, next_seal_.host, next_seal_.boot}, source, options_.sink, options_.sensor);
  return spans_.emplace(span, OpenSpan{.writer = std::move(writer)}).first->second;
}

Micros Recorder::OriginOf(SpanId span, const ClockReading& clocks) {
  OpenSpan& open = SpanFor(span);
  if (!open.origin) {
    open.origin = clocks.RecordTime((SpanStart(span) - clocks.wall_offset) * kNanosPerMicro);
    open.writer.SetClockError(*open.origin - SpanStart(span));
  }
  return *open.origin;
}

bool Recorder::SealIsDue(const ClockReading& clocks, Micros overdue_by) const {
  return clocks.Wall() >= SpanStart(next_seal_.span + 1) + SealDelay(next_seal_.host) + overdue_by;
}

void Recorder::SealNext() {
  Close();
  const SpanId span = next_seal_.span;
  // Under pressure, room for new connections matters more than knowing a very late repeated SYN.
  const SpanId forgotten = flows_.size() > kMaxOpenConnections / 2 ? span : span - kSynMemorySpans;
  for (auto flow = flows_.begin(); flow != flows_.end();) {
    const auto current = flow++;
    TakeFailure(current->second);
    // The host's kernel doesn't know when a virtual machine gives up.
    if (current->second.span <= span - kSynMemorySpans)
      Fail(current->second, span, kSynMemorySpans * kSpanLength);
    if (current->second.span == span) WriteFlow(current->second);
    if (current->second.span <= forgotten) flows_.erase(current);
  }
  OpenSpan& open = SpanFor(span);
  for (const auto& [sequence, failure] : open.failures) {
    if (const auto retired = retired_refusals_.find(sequence); retired != retired_refusals_.end()) {
      CountFailure(retired->second.written_in, retired->second.ends, failure.owner);
    } else {
      Write(span, failure.record);
      CountFailure(span, failure.record.ends, failure.owner);
    }
  }
  absl::erase_if(retired_refusals_, [&](const auto& entry) { return entry.second.retired_in < span; });
  for (const ReplyRecord& swap : swaps_.Take(span, [this](uint64_t time_ns) { return HeldUs(time_ns); }))
    Write(span, swap);
  for (auto& [reply, time_ns] : open.marked_replies) {
    reply.coin.held_us = HeldUs(time_ns);
    Write(span, reply);
  }
  Shipper::Timing timing = WriteOwned(span);
  NoteIgnoredInterfaces(span);
  const bool takes_time = !shipper_.thinner().names()->recording().timed_services().empty();
  closing_.emplace(
      Closing{std::move(open.writer), open.seal,
              std::async(takes_time ? std::launch::async : std::launch::deferred, std::move(timing))});
  if (!takes_time) Close();
  totals_.incomplete_spans += open.seal.lossy() ? 1 : 0;
  last_sealed_ = std::move(open.channels);
  spans_.erase(span);
  absl::erase_if(releases_, [&](const auto& entry) { return entry.second.span <= span; });
  ++next_seal_.span;
}

void Recorder::Poll() {
  if (closing_ && closing_->notes.wait_for(std::chrono::seconds(0)) == std::future_status::ready) Close();
}

void Recorder::Close() {
  if (!closing_) return;
  const std::string notes = closing_->notes.get();
  if (!spool_full_ && options_.sensor != Sensor::kConnections) closing_->writer.AddNotes(notes);
  closing_->writer.Close(closing_->seal);
  closing_.reset();
}

void Recorder::Restart(uint64_t boot, SpanId span) {
  SpanId last = spans_.empty() ? next_seal_.span : spans_.rbegin()->first;
  for (const auto& [ends, flow] : flows_) last = std::max(last, flow.span);
  while (next_seal_.span <= last) {
    SpanFor(next_seal_.span).seal.gap = true;
    SealNext();
  }
  Close();
  flows_.clear();
  first_span_ = span;
  next_seal_.boot = boot;
  next_seal_.span = span;
  last_census_span_ = span;
  SpanFor(span).seal.gap = true;
}

}  // namespace ripplemap
