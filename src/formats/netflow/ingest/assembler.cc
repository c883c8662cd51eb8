#include "formats/netflow/ingest/assembler.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <random>
#include <set>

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
bool CarriedRequests(const Flow& flow) { return flow.tcp_flags == 0 || (flow.tcp_flags & TH_PUSH) != 0; }

// Without flags, a record's end is the best guess at its connection's.
uint32_t DurationOf(const Flow& flow, Micros start, Micros end) {
  const bool closed = flow.end && (flow.tcp_flags == 0 || (flow.tcp_flags & kClosingFlags) != 0);
  return closed && end < SpanStart(SpanOf(start) + 1) + kSealGrace ? end - start : Connection::kStillOpen;
}

}  // namespace

Assembler::Assembler(const pb::FlowExports& config, const std::filesystem::path& folder, Metrics& metrics,
                     PieceWriter::Sink sink)
    : config_(config), boot_(RandomBoot()), metrics_(metrics), sink_(std::move(sink)) {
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
  eras_.push_back({now, Placement(std::move(catalog), config_)});
  while (eras_.size() > 1 && SpanOf(now - eras_[1].since) > kMaxOpenSpans) eras_.erase(eras_.begin());
  const std::vector<std::string>& unknown = eras_.back().placement.unknown_hosts();
  metrics_.SetProblem("exporters", unknown.empty()
                                       ? ""
                                       : fmt::format("the catalog has no host {}", fmt::join(unknown, ", ")));
}

[[gnu::flatten]] void Assembler::Receive(size_t exporter, uint16_t port, std::string_view message,
                                         Micros now) {
  Exporter& source = exporters_[exporter];
  source.Receive(port, message, now, flows_);
  if (eras_.empty()) return;
  for (const Flow& flow : flows_) {
    if (flow.protocol == IPPROTO_TCP || flow.protocol == IPPROTO_UDP) Add(exporter, source, flow, now);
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

// For a TCP record from the client. Exporters cut a long connection into parts. Some give each part its own
// start and flags, some repeat the first part's, and some export no flags at all.
Assembler::Part Assembler::PartOf(const Flow& flow, const Endpoints& ends, Interval time, Micros delay) {
  const bool has_syn = (flow.tcp_flags & TH_SYN) != 0;
  const bool closed = (flow.tcp_flags & kClosingFlags) != 0;
  if (flow.tcp_flags != 0 && !has_syn) return Part::kLater;
  if (closed && time.end - time.start < kSecond) return Part::kFirst;  // nearly all records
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

// Returns false if it came too late.
bool Assembler::AddStart(const Flow& flow, const Placed& placed, Interval time) {
  const uint32_t duration = DurationOf(flow, time.start, time.end);
  const SpanId span = SpanOf(time.start);
  return ChangePieces(placed, span, [&](OpenPiece& piece, Direction direction) {
    piece.AddStart(placed.ends, direction, time.start - SpanStart(span), duration);
  });
}

void Assembler::AddActive(const Flow& flow, const Placed& placed, bool timed, SpanId first, SpanId last) {
  const bool udp = flow.protocol == IPPROTO_UDP;
  for (SpanId span = std::max(first, last - kMaxOpenSpans); span <= last; ++span) {
    ChangePieces(placed, span, [&](OpenPiece& piece, Direction direction) {
      piece.AddActive(placed.ends, direction, udp);
      if (!timed && !udp) piece.MarkUntimed();
    });
  }
}

void Assembler::Add(size_t exporter, Exporter& source, const Flow& flow, Micros now) {
  const Micros start = flow.start.value_or(now);
  const Micros latest = now + Exporter::kClockTolerance;
  if (start > latest) return;
  const Interval time{start, std::clamp(flow.end.value_or(start), start, latest)};
  auto era = eras_.rbegin();
  while (era->since > start && std::next(era) != eras_.rend()) ++era;

  const SpanId first = SpanOf(time.start);
  const SpanId last = SpanOf(time.end);
  const bool timed = source.Times(flow);
  const bool only_counts = !timed || flow.protocol == IPPROTO_UDP;
  // The server's direction starts later, and so is never a connection's start.
  const bool from_client = era->placement.IsFromClient(exporter, flow);
  if (!from_client && !only_counts && last <= first + 1) return;
  const Placed placed = era->placement.Place(exporter, flow, from_client);
  if (placed.client == kNoHost && placed.server == kNoHost) return;

  if (only_counts) return AddActive(flow, placed, timed, first, last);
  if (from_client) {
    const Part part = PartOf(flow, placed.ends, time, source.delay());
    if (part == Part::kLater && CarriedRequests(flow)) return AddActive(flow, placed, timed, first, last);
    const bool late = part != Part::kLater && !AddStart(flow, placed, time);
    if (late && part == Part::kFirst) source.NoteLateStart(start, now);
  }
  if (last > first + 1) AddActive(flow, placed, timed, first + 1, last - 1);
}

void Assembler::SealFirstSpan(HostId id, bool whole) {
  const Placement& placement = eras_.back().placement;
  Host& host = hosts_[id];
  host.open.resize(std::max<size_t>(host.open.size(), 2));
  OpenPiece& piece = host.open.front();
  if (!whole) piece.MarkIncomplete();
  if (!placement.SeesEveryDoor(id)) piece.MarkUntimed();
  for (const size_t exporter : placement.WatchersOf(id)) {
    if (!exporters_[exporter].HasFineClock()) piece.MarkUntimed();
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
    records += SealDueSpans(next_to_seal_, now);
  }
}

void Assembler::Maintain(Micros now) {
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
