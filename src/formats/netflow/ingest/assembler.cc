#include "formats/netflow/ingest/assembler.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <random>
#include <set>

#include "formats/netflow/decode/handshake.h"
#include "plumbing/base/file.h"

namespace ripplemap::netflow {
namespace {

constexpr uint8_t kClosingFlags = TH_FIN | TH_RST;
constexpr SpanId kMaxOpenSpans = 2 * (Exporter::kLongestDelay + Exporter::kLongestSilence) / kSpanLength;
constexpr size_t kMaxUnfinished = 16 << 20;
constexpr size_t kRecordsSealedAtATime = 2'000'000;
constexpr SpanId kSpansBetweenPrunes = 6;

uint64_t RandomBoot() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

// Whether a later part is more than the tail of a short connection.
bool CarriedRequests(uint8_t flags) { return flags == 0 || (flags & TH_PUSH) != 0; }

}  // namespace

Assembler::Assembler(const pb::FlowExports& config, const std::filesystem::path& folder, Metrics& metrics,
                     PieceWriter::Sink sink)
    : config_(config),
      boot_(RandomBoot()),
      metrics_(metrics),
      unoriented_total_(
          metrics.Counter("export_unoriented_flows_total",
                          "Flow records left out because nothing shows which end is the client.")),
      sink_(std::move(sink)) {
  if (config.exporters().empty()) throw Error("exporters: at least one is needed");
  CreateFolderDurably(folder);
  std::set<Address> seen;
  for (const pb::FlowExports::Exporter& exporter : config.exporters()) {
    const std::string field = fmt::format("exporters[{}]", exporters_.size());
    const std::optional<Address> address = Address::Parse(exporter.address());
    if (!address) throw Error("{}.address: expected an IP address, not {:?}", field, exporter.address());
    if (!seen.insert(*address).second)
      throw Error("{}.address: {} is listed twice", field, exporter.address());
    const Micros delay = exporter.delay_seconds() == 0 ? kDefaultDelay : exporter.delay_seconds() * kSecond;
    if (delay > Exporter::kLongestDelay) {
      throw Error("{}.delay_seconds: the most is {}", field, Exporter::kLongestDelay / kSecond);
    }
    exporters_.emplace_back(*address, delay, folder / address->ToString(), metrics);
  }
}

void Assembler::SetCatalog(std::shared_ptr<const Catalog> catalog, Micros now) {
  hosts_.resize(std::max(hosts_.size(), catalog->host_count()), Host{.first_open = SpanOf(now) + 1});
  const size_t known_hosts =
      eras_.empty() ? 0 : std::min(catalog->host_count(), eras_.back().placement.catalog().host_count());
  for (HostId id = 0; id < known_hosts; ++id) {
    if (std::ranges::equal(catalog->host(id).addresses(),
                           eras_.back().placement.catalog().host(id).addresses()))
      continue;
    for (SpanId span = SpanOf(now - kCatalogPeriod); span <= SpanOf(now); ++span) {
      if (OpenPiece* piece = PieceOf(id, span)) piece->MarkIncomplete();
    }
  }
  eras_.push_back({now, Placement(std::move(catalog), config_)});
  while (eras_.size() > 1 && SpanOf(now - eras_[1].since) > kMaxOpenSpans) eras_.erase(eras_.begin());
  const std::vector<std::string>& unknown = eras_.back().placement.unknown_hosts();
  metrics_.SetProblem("exporters", unknown.empty()
                                       ? ""
                                       : fmt::format("the catalog has no host {}", fmt::join(unknown, ", ")));
}

[[gnu::flatten]] void Assembler::Receive(size_t exporter, Session session, std::string_view message,
                                         Micros now) {
  exporters_[exporter].Receive(session, message, now, flows_);
  if (eras_.empty()) return;
  for (const Flow& flow : flows_) {
    // A packet without ports opens nothing. It is a fragment, or the cut-down copy with which a hold is
    // timed.
    if (flow.source_port == 0 && flow.destination_port == 0) continue;
    if (flow.protocol == IPPROTO_TCP || flow.protocol == IPPROTO_UDP) Add(exporter, flow, now);
  }
}

// Null if the span is sealed, or if there is no room.
OpenPiece* Assembler::PieceOf(HostId id, SpanId span) {
  Host& host = hosts_[id];
  const SpanId position = span - host.first_open;
  if (position < 0 || position >= kMaxOpenSpans) return nullptr;
  if (position >= std::ssize(host.open)) host.open.resize(position + 1);
  OpenPiece& piece = host.open[position];
  if (++waiting_records_ <= kMaxWaitingRecords) return &piece;
  piece.MarkIncomplete();
  return nullptr;
}

// Calls `change` with the piece of each watched end. Returns false if one's span is already sealed.
template <typename Change>
bool Assembler::ChangePieces(const Placed& placed, SpanId span, Change change) {
  const auto apply = [&](HostId host, Direction direction) {
    if (host == kNoHost) return true;
    if (OpenPiece* piece = PieceOf(host, span)) change(*piece, direction);
    return span >= hosts_[host].first_open;
  };
  if (placed.client == placed.server) return apply(placed.client, Direction::kLocal);
  const bool in_time = apply(placed.client, Direction::kOutbound);
  return apply(placed.server, Direction::kInbound) && in_time;
}

// For a TCP record. Exporters cut a long connection into parts. Some give each part its own start and flags,
// some repeat the first part's, and some export no flags at all.
Assembler::Part Assembler::PartOf(const Half& half, Endpoints ends, Micros delay) {
  const Interval time = half.time;
  const bool has_syn = (half.flags & TH_SYN) != 0;
  const bool closed = (half.flags & kClosingFlags) != 0;
  if (half.flags != 0 && !has_syn) return Part::kLater;
  if (closed && time.end - time.start < kSecond) return Part::kFirst;  // nearly all records
  if (!half.of_client) ends = {ends.server, ends.client, ends.server_port, ends.client_port};
  const auto found = unfinished_.find(ends);
  if (found == unfinished_.end()) {
    if (!closed && unfinished_.size() < kMaxUnfinished) unfinished_.emplace(ends, time);
    return Part::kFirst;
  }
  Interval& known = found->second;
  const bool repeats = std::abs(time.start - known.start) <= kSameStart;
  const bool continues = !has_syn && time.start > known.start && time.start <= known.end + delay;
  known = {repeats || continues ? known.start : time.start, std::max(known.end, time.end)};
  if (repeats) return Part::kFirstAgain;
  return continues ? Part::kLater : Part::kFirst;
}

// Returns false if it came too late. Without flags, a record's end is the best guess at its connection's.
bool Assembler::AddStart(const Half& half, const Placed& placed) {
  const auto [start, end] = half.time;
  const SpanId span = SpanOf(start);
  const bool closed = half.has_end && (half.flags == 0 || (half.flags & kClosingFlags) != 0);
  uint32_t duration = closed && end < SpanStart(span + 1) + kSealGrace ? end - start : FlowRecord::kStillOpen;
  if (!half.of_client) duration = kOnlyAnswered;
  const Micros offset = start - SpanStart(span);
  return ChangePieces(placed, span, [&](OpenPiece& piece, Direction direction) {
    piece.AddStart(placed.ends, direction, offset, duration);
  });
}

void Assembler::AddActive(const Flow& flow, const Placed& placed, SpanId first, SpanId last) {
  const bool udp = flow.protocol == IPPROTO_UDP;
  for (SpanId span = std::max(first, last - kMaxOpenSpans); span <= last; ++span) {
    ChangePieces(placed, span, [&](OpenPiece& piece, Direction direction) {
      piece.AddActive(placed.ends, direction, udp);
      if (!udp && !Exporter::Times(flow)) piece.MarkUntimed();
    });
  }
}

const Placement& Assembler::PlacementAt(Micros time) const {
  auto era = eras_.rbegin();
  while (era->since > time && std::next(era) != eras_.rend()) ++era;
  return era->placement;
}

// A two-way record with one start gives that of the whole connection. A direction without flags, in a record
// whose other direction has some, had no packets.
Assembler::Half Assembler::HalfOf(const Flow& flow, bool from_client, Micros now) {
  const uint8_t back = flow.reverse_tcp_flags.value_or(flow.tcp_flags);
  const bool reverse =
      flow.two_way && (from_client ? flow.tcp_flags == 0 && back != 0 : back != 0 || flow.tcp_flags == 0);
  const Micros latest = now + Exporter::kClockTolerance;
  const Micros start =
      std::min(reverse && flow.reverse_start ? *flow.reverse_start : flow.start.value_or(now), latest);
  return {.of_client = from_client != reverse,
          .flags = reverse ? back : flow.tcp_flags,
          .time = {start, std::clamp(flow.end.value_or(start), start, latest)},
          .has_end = flow.end.has_value()};
}

void Assembler::Add(size_t exporter, const Flow& flow, Micros now) {
  const Micros start = flow.start.value_or(now);
  if (start > now + Exporter::kClockTolerance) return;
  const Placement& placement = PlacementAt(start);
  const Initiator by_record = InitiatorOf(flow);
  const bool sure = by_record != Initiator::kUnknown && flow.tcp_flags != 0;
  Initiator initiator = sure ? by_record : placement.InitiatorByCatalog(exporter, flow);
  if (initiator == Initiator::kUnknown) initiator = by_record;
  if (initiator == Initiator::kUnknown) {
    const Placed placed = placement.Place(exporter, flow, true);
    if (placed.client == kNoHost && placed.server == kNoHost) return;
    if (flow.denied || !ShowsEstablished(flow.tcp_flags | flow.reverse_tcp_flags.value_or(0), true)) return;
    const Micros due = SpanStart(SpanOf(start) + 1) + exporters_[exporter].delay();
    if (orienter_.Add({.exporter = exporter, .flow = flow, .until = due})) return;
  }
  AddOriented(exporter, flow, initiator, now);
}

// With no client known, a new connection can't be recorded, so its span is incomplete. Other such traffic is
// only counted: neither of its ends is a known server.
void Assembler::LeaveOut(const Flow& flow, const Placed& placed, SpanId span) {
  unoriented_total_.Increment();
  if (flow.protocol == IPPROTO_TCP && MayOpen(flow) && ShowsEstablished(flow.tcp_flags, false))
    ChangePieces(placed, span, [](OpenPiece& piece, Direction) { piece.MarkIncomplete(); });
}

void Assembler::AddOriented(size_t exporter, const Flow& flow, Initiator initiator, Micros now) {
  const bool from_client = initiator == Initiator::kSource;
  const Half half = HalfOf(flow, from_client, now);
  const Placed placed = PlacementAt(half.time.start).Place(exporter, flow, from_client);
  if (placed.client == kNoHost && placed.server == kNoHost) return;
  const SpanId first = SpanOf(half.time.start);
  const SpanId last = SpanOf(half.time.end);
  if (initiator == Initiator::kUnknown) return LeaveOut(flow, placed, first);

  const bool udp = flow.protocol == IPPROTO_UDP;
  if (Refused(flow)) {
    if (udp || !half.of_client) return;
    ChangePieces(placed, first, [&](OpenPiece& piece, Direction direction) {
      piece.AddRefused(placed.ends, direction, half.time.start);
    });
    return;
  }
  if (!udp && !ShowsEstablished(half.flags, half.of_client)) return;
  Exporter& source = exporters_[exporter];
  if (udp || !Exporter::Times(flow)) {
    // Its connection is counted in every span that it touches, so only its end can show that it came late.
    if (!udp && now - half.time.end > source.delay() + kSpanLength)
      source.NoteLateStart(half.time.end, half.time.end, now);
    return AddActive(flow, placed, first, last);
  }

  const Part part = PartOf(half, placed.ends, source.delay());
  if (part == Part::kLater && half.of_client && CarriedRequests(half.flags))
    return AddActive(flow, placed, first, last);
  const bool late = part != Part::kLater && !AddStart(half, placed);
  if (late && part == Part::kFirst) source.NoteLateStart(half.time.start, half.time.end, now);
  if (last > first + 1) AddActive(flow, placed, first + 1, last - 1);
}

void Assembler::SealFirstSpan(HostId id, bool whole) {
  const Placement& placement = eras_.back().placement;
  Host& host = hosts_[id];
  host.open.resize(std::max<size_t>(host.open.size(), 2));
  OpenPiece& piece = host.open.front();
  if (!whole) piece.MarkIncomplete();
  if (!placement.SeesEveryDoor(id)) piece.MarkUntimed();
  for (const size_t exporter : placement.WatchersOf(id)) {
    if (exporters_[exporter].HasCoarseClock()) piece.MarkUntimed();
  }
  PieceWriter writer({host.first_open, placement.catalog().host(id).name(), boot_}, Source::kExporter, sink_);
  piece.Seal(host.first_open++, sorter_, writer, host.open[1]);
  metrics_
      .Counter("export_spans_total", "Hosts' spans sealed from exports.",
               {{"complete", piece.incomplete() ? "no" : "yes"}})
      .Increment();
  piece.Clear();
  std::rotate(host.open.begin(), host.open.begin() + 1, host.open.end());
}

// Returns how many records they held.
size_t Assembler::SealDueSpans(HostId id, Micros now) {
  const Placement& placement = eras_.back().placement;
  Host& host = hosts_[id];
  if (id >= placement.catalog().host_count() || placement.WatchersOf(id).empty()) {
    host = {.first_open = SpanOf(now) + 1};
    return 0;
  }
  if (SpanOf(now) - host.first_open > kMaxOpenSpans)
    host = {.first_open = SpanOf(now) + 1};  // the clock jumped
  for (size_t records = 0;;) {
    bool whole = true;
    for (const size_t exporter : placement.WatchersOf(id)) {
      const Progress progress = exporters_[exporter].ProgressOf(host.first_open, now);
      if (progress == Progress::kWaiting) return records;
      whole &= progress == Progress::kWhole;
    }
    if (!host.open.empty()) records += host.open.front().size();
    SealFirstSpan(id, whole);
  }
}

void Assembler::Advance(Micros now) {
  if (std::abs(now - maintained_at_) >= kSecond) {
    Maintain(now);
    maintained_at_ = now;
    if (next_to_seal_ == hosts_.size()) next_to_seal_ = 0;
  }
  for (size_t records = 0; records < kRecordsSealedAtATime && next_to_seal_ < hosts_.size();
       ++next_to_seal_) {
    records +=
        SealDueSpans(next_to_seal_, maintained_at_);  // by then the orienter had let go of what was due
  }
}

std::vector<std::string> Assembler::ExportedHosts(Micros now) const {
  std::vector<std::string> names;
  if (eras_.empty()) return names;
  const Placement& placement = eras_.back().placement;
  const auto sending = [&](size_t exporter) { return exporters_[exporter].IsSending(now); };
  for (HostId id = 0; id < placement.catalog().host_count(); ++id) {
    const std::vector<size_t>& watchers = placement.WatchersOf(id);
    if (!watchers.empty() && std::ranges::all_of(watchers, sending))
      names.push_back(placement.catalog().host(id).name());
  }
  return names;
}

void Assembler::Maintain(Micros now) {
  orienter_.Decide(now, [&](const Orienter::Waiting& waiting, Initiator initiator) {
    AddOriented(waiting.exporter, waiting.flow, initiator, now);
  });
  Micros longest_delay = 0;
  for (Exporter& exporter : exporters_) {
    exporter.Maintain(now);
    longest_delay = std::max(longest_delay, exporter.delay());
  }
  waiting_records_ = 0;
  for (const Host& host : hosts_) {
    for (const OpenPiece& piece : host.open) waiting_records_ += piece.size();
  }
  if (std::abs(SpanOf(now) - pruned_at_) < kSpansBetweenPrunes) return;
  pruned_at_ = SpanOf(now);
  absl::erase_if(unfinished_, [&](const auto& entry) { return entry.second.end + 3 * longest_delay < now; });
}

}  // namespace ripplemap::netflow
