#include "formats/netflow/ingest/assembler.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <set>

#include "formats/netflow/decode/handshake.h"
#include "plumbing/base/port.h"

namespace ripplemap::netflow {
namespace {

constexpr uint8_t kClosingFlags = TH_FIN | TH_RST;
constexpr const char* kTooMany = "too many connections";
constexpr const char* kDiskFull = "disk full";
constexpr size_t kMaxUnplacedFlows = 1 << 20;
constexpr SpanId kSpansBetweenPrunes = 6;
constexpr size_t kMostMemoriesEachRound = 8;  // the others are saved once a second

// Whether a later part is more than the tail of a short connection.
bool CarriedData(const Half& half) { return half.pushed || (half.of_client && half.flags == 0); }

// Whether it ends too late for the record of its start to tell of that.
bool Outlasts(const Half& half) { return half.end >= SpanStart(SpanOf(half.start) + 1) + kSealGrace; }

// Without flags, a record's end is the best guess at its connection's.
uint32_t DurationOf(const Half& half) {
  if (!half.of_client) return kOnlyAnswered;
  const bool closed = half.has_end && (half.flags == 0 || half.closed);
  return closed && !Outlasts(half) ? half.end - half.start : FlowRecord::kStillOpen;
}

// One direction of a short connection that opened and closed in order, with nothing else to tell.
[[gnu::noinline]] bool IsWholeAndPlain(const Flow& flow) {
  // First, since after many conditions g++ takes a comparison for rare, and calls memcmp for it.
  if (flow.translated_source != Address() || flow.real_destination != flow.destination) return false;
  constexpr uint8_t kWhole = TH_SYN | TH_ACK | TH_FIN;
  return flow.protocol == IPPROTO_TCP && (flow.tcp_flags & (kWhole | TH_RST)) == kWhole && !flow.two_way &&
         !flow.denied && flow.initiator == Initiator::kUnknown && Exporter::Times(flow) && flow.end &&
         *flow.end - *flow.start < std::min(kSecond, kSealGrace) &&
         flow.real_destination_port == flow.destination_port;
}

[[gnu::noinline]] bool AreOneConnection(const Flow& a, const Flow& b) {
  return a.source == b.destination && a.destination == b.source && a.source_port == b.destination_port &&
         a.destination_port == b.source_port && IsWholeAndPlain(a) && IsWholeAndPlain(b) &&
         std::abs(*a.start - *b.start) <= kSameStart;
}

// Whether the server sent more than a reset. A direction without flags, beside one with some, had no packets.
bool ShowsAnswer(const Flow& flow, bool from_client) {
  const uint8_t back = flow.reverse_tcp_flags.value_or(0);
  if ((flow.tcp_flags | back) == 0 || (from_client && !flow.reverse_tcp_flags))
    return from_client ? flow.has_reverse : flow.has_forward;
  const uint8_t flags = from_client ? back : flow.tcp_flags;
  return flags != 0 && !OnlyReset(flags);
}

bool HaveSameHosts(const Placed& a, const Placed& b) {
  return a.client == b.client && a.server == b.server && a.guessed == b.guessed &&
         std::ranges::equal(a.possible_servers, b.possible_servers);
}

// A router may see only the replies of a connection, which must not make its own span untimed.
bool Concerns(const Half& half, const Placed& placed) {
  return placed.watched() && (!placed.guessed || half.udp || half.of_client);
}

// Not so after the controllers start afresh, or go back to a backup.
bool KeepsHostIds(const Catalog& before, const Catalog& after) {
  if (after.host_count() < before.host_count()) return false;
  for (HostId id = 0; id < before.host_count(); ++id) {
    if (before.host(id).name() != after.host(id).name()) return false;
  }
  return true;
}

std::deque<Exporter> MakeExporters(const pb::FlowExports& config, const std::filesystem::path& folder,
                                   Metrics& metrics, Drops& drops) {
  if (config.exporters().empty()) throw Error("exporters: at least one is needed");
  std::deque<Exporter> exporters;
  std::set<Address> seen;
  for (const pb::FlowExports::Exporter& exporter : config.exporters()) {
    const std::string field = fmt::format("exporters[{}]", exporters.size());
    const std::optional<Address> address = Address::Parse(exporter.address());
    if (!address) throw Error("{}.address: expected an IP address, not {:?}", field, exporter.address());
    if (!seen.insert(*address).second)
      throw Error("{}.address: {} is listed twice", field, exporter.address());
    const Micros delay = exporter.delay_seconds() * kSecond;
    if (delay > Exporter::kLongestDelay) {
      throw Error("{}.delay_seconds: the most is {}", field, Exporter::kLongestDelay / kSecond);
    }
    exporters.emplace_back(Exporter::Settings{*address, delay, exporter.generation()},
                           folder / address->ToString(), metrics, drops);
  }
  return exporters;
}

}  // namespace

Assembler::Assembler(const pb::FlowExports& config, const std::filesystem::path& folder, Outputs outputs,
                     std::set<uint16_t> own_ports)
    : config_(config),
      own_ports_(std::move(own_ports)),
      metrics_(outputs.metrics),
      unoriented_total_(metrics_.Counter("export_unoriented_flows_total",
                                         "Flow records of which nothing shows which end is the client.")),
      drops_(outputs.drops),
      log_(outputs.log),
      exporters_(MakeExporters(config, folder, metrics_, drops_)),
      account_(folder, drops_, metrics_),
      spans_(exporters_, log_, outputs.sealer) {
  std::map<std::string, Exporter*> by_address;
  std::vector<std::string> undeclared;
  for (Exporter& exporter : exporters_) {
    by_address[exporter.address()] = &exporter;
    if (!exporter.has_declared_delay()) undeclared.push_back(exporter.address());
  }
  for (const pb::ExportAccount::Place& place : account_.earlier_places()) {
    if (by_address.contains(place.exporter())) by_address[place.exporter()]->Resume(place);
  }
  if (undeclared.empty()) return;
  metrics_.SetOutsideProblem(
      "delay_seconds",
      fmt::format("it is not set for exporter {}{}, whose hosts are recorded but not tested. "
                  "Set it to the exporter's longest timeout",
                  undeclared.front(),
                  undeclared.size() > 1 ? fmt::format(" and {} more", undeclared.size() - 1) : ""));
}

void Assembler::SetCatalog(std::shared_ptr<const Catalog> catalog, Micros now) {
  Placement placement(std::move(catalog), config_);
  if (!eras_.empty() && !KeepsHostIds(eras_.back().placement.catalog(), placement.catalog())) SealAll(now);
  eras_.push_back({now, std::move(placement)});
  spans_.Follow(eras_.back().placement, now);
  while (eras_.size() > 1 && SpanOf(now - eras_[1].since) > kMaxOpenSpans) eras_.pop_front();
  const std::vector<std::string>& unknown = eras_.back().placement.unknown_hosts();
  metrics_.SetProblem("exporters", unknown.empty()
                                       ? ""
                                       : fmt::format("the catalog has no host {}", fmt::join(unknown, ", ")));
  for (auto& [exporter, flow] : std::exchange(unplaced_, {})) {
    flow.waited = true;
    Add(exporter, flow, now);
  }
}

void Assembler::SealAll(Micros now) {
  AddWaiting(now, /*all=*/true);
  spans_.LogNews();
  spans_.SealAll();
  eras_.clear();
}

void Assembler::Close(Micros now) {
  const std::map<std::string, uint64_t> told = drops_.Totals();
  SealAll(now);
  for (Exporter& exporter : exporters_) exporter.Settle();
  for (const auto& [exporter, flow] : std::exchange(unplaced_, {})) Count(exporter, Drop::kNoCatalog);
  log_.Write();
  Maintain(now);
  std::map<std::string, uint64_t> untold = drops_.Totals();
  for (auto& [name, count] : untold) count -= told.at(name);
  NoteAccount(untold);
}

void Assembler::Receive(size_t exporter, Session session, std::string_view message, Micros now) {
  exporters_[exporter].Receive(session, message, now, flows_);
  if (log_.full()) {
    exporters_[exporter].Count(Drop::kDiskFull, flows_.size());
    return exporters_[exporter].NoteMissed(kDiskFull, now - Exporter::kClockTolerance, now);
  }
  for (size_t i = 0; i < flows_.size(); ++i) {
    Flow& flow = flows_[i];
    if (flow.protocol != IPPROTO_TCP && flow.protocol != IPPROTO_UDP) {
      Count(exporter, Drop::kOtherProtocol);
    } else if (flow.source_port == 0 && flow.destination_port == 0) {
      // It is a fragment, or the cut-down copy with which a hold is timed.
      Count(exporter, Drop::kNoConnection);
    } else if (!eras_.empty() && i + 1 < flows_.size() && AddPair(exporter, flow, flows_[i + 1], now)) {
      ++i;
    } else if (!eras_.empty()) {
      Add(exporter, flow, now);
    } else if (unplaced_.size() < kMaxUnplacedFlows) {
      unplaced_.emplace_back(exporter, flow);
    } else {
      Count(exporter, Drop::kNoCatalog);
    }
  }
}

// Calls `change` with the piece of each watched end. Returns false if one's span is already sealed.
template <typename Change>
bool Assembler::ChangePieces(const Placed& placed, SpanId span, Change change) {
  bool in_time = true;
  placed.ForEachHost([&](HostId host, Direction direction, bool sure) {
    WaitingPiece* piece = spans_.PieceOf(host, span);
    in_time &= piece != nullptr;
    if (piece == nullptr) return;
    change(*piece, direction, host);
    if (!sure) piece->MarkUntimed();
  });
  return in_time;
}

uint8_t Assembler::WatcherOf(HostId host, size_t exporter) const {
  const std::vector<size_t>& watchers = eras_.back().placement.WatchersOf(host);
  if (watchers.size() == 1) return 0;
  return (std::ranges::find(watchers, exporter) - watchers.begin()) % StartMarks::kWatchers;
}

StartMarks Assembler::MarksOf(const Half& half, HostId host) const {
  return {.watcher = WatcherOf(host, half.exporter),
          .answered = half.senders.server,
          .may_be_tail = half.flags == 0 && !half.closed && half.end == half.start};
}

// A seal is final, so the record goes into a further piece of the first span that lacks it. If that is long
// ago, it goes into the last. Returns false for what ended a day ago, which is of no use to the map.
bool Assembler::KeepLate(const Half& half, const Placed& placed, Micros from, bool is_start, bool timed) {
  bool kept = true;
  placed.ForEachHost([&](HostId id, Direction direction, bool sure) {
    const SpanId first_open = spans_.FirstOpen(id);
    if (spans_.PieceOf(id, SpanOf(from)) != nullptr) return;
    if (half.end < SpanStart(first_open) - kDay) {
      kept = false;
      return;
    }
    const bool recent = SpanOf(from) >= first_open - kMaxOpenSpans;
    const SpanId span = recent ? SpanOf(from) : std::min(SpanOf(half.end), first_open - 1);
    WaitingPiece& piece = spans_.LatePiece(id, span);
    if (is_start && sure && span == SpanOf(half.start)) {
      piece.AddStart(placed.ends, direction, half.start - SpanStart(span), DurationOf(half),
                     MarksOf(half, id));
      if (!timed) piece.MarkUntimed();
    } else {
      piece.AddActive(placed.ends, direction, half.udp, half.senders);
    }
  });
  return kept;
}

// Returns false if it came too late.
bool Assembler::AddStart(const Half& half, const Placed& placed) {
  const SpanId span = SpanOf(half.start);
  return ChangePieces(placed, span, [&](WaitingPiece& piece, Direction direction, HostId host) {
    piece.AddStart(placed.ends, direction, half.start - SpanStart(span), DurationOf(half),
                   MarksOf(half, host));
  });
}

// Returns false if it came too late for some span.
bool Assembler::AddActive(const Half& half, const Placed& placed, SpanId first, SpanId last, bool untimed) {
  bool in_time = true;
  for (SpanId span = std::max(first, last - kMaxOpenSpans); span <= last; ++span) {
    in_time &= ChangePieces(placed, span, [&](WaitingPiece& piece, Direction direction, HostId) {
      piece.AddActive(placed.ends, direction, half.udp, half.senders);
      if (untimed) piece.MarkUntimed();
    });
  }
  return in_time;
}

// The seal finds out whether it belongs to a connection, and counts it if not.
void Assembler::AddWithoutData(const Half& half, const Placed& placed) {
  uint8_t marks = RefusedRecord::kNoData | (half.senders.server ? RefusedRecord::kAnswer : 0);
  if (!half.closed && (half.flags & TH_SYN) == 0) {
    if (half.of_client) marks |= RefusedRecord::kClientStays;
    if (half.senders.server) marks |= RefusedRecord::kServerStays;
  }
  bool kept = false;
  placed.ForEachHost([&](HostId id, Direction direction, bool sure) {
    WaitingPiece* piece = sure ? spans_.PieceOf(id, SpanOf(half.end)) : nullptr;
    if (piece != nullptr) piece->AddRefused({placed.ends, static_cast<uint16_t>(direction), marks});
    kept |= piece != nullptr;
  });
  if (!kept) Count(half.exporter, Drop::kNoConnection);
}

// For a client's record of a handshake that failed, or may have.
void Assembler::AddAttempt(const Flow& flow, const Half& half, const Placed& placed, Micros now) {
  const Micros start = half.start < now - kDay ? half.end : half.start;
  const SpanId span = SpanOf(start);
  if (half.end < now - kDay) return Count(half.exporter, Drop::kTooOld);
  bool in_time = true;
  placed.ForEachHost([&](HostId id, Direction direction, bool sure) {
    WaitingPiece* piece = spans_.PieceOf(id, span);
    in_time &= piece != nullptr;
    if (piece != nullptr && !sure) piece->MarkUntimed();
    (piece != nullptr ? *piece : spans_.LatePiece(id, span))
        .AddRefused({placed.ends, static_cast<uint16_t>(direction),
                     Refused(flow) ? uint8_t{0} : RefusedRecord::kUnclear, WatcherOf(id, half.exporter),
                     start});
  });
  if (!in_time && !flow.waited) NoteLate(half.exporter, placed, half.start, half.end, now);
}

void Assembler::NoteLate(size_t exporter, const Placed& placed, Micros from, Micros end, Micros now) {
  const std::optional<Micros> since = exporters_[exporter].NoteLate(from, end, now);
  if (!since) return;
  const SpanId first = SpanOf(*since);
  placed.ForEachHost([&](HostId id, Direction, bool) { spans_.Retract(id, first, SpanOf(end)); });
}

// For a timed TCP record. Returns false if it came too late for some span.
bool Assembler::AddConnection(const Half& half, const Placed& placed, Parts::Part part) {
  using enum Parts::Kind;
  const SpanId first = SpanOf(half.start);
  const SpanId last = SpanOf(half.end);
  bool in_time = part.kind == kLater || AddStart(half, placed) || part.kind == kFirstAgain;
  const bool was_open = part.kind == kLater || part.kind == kFirstOrLater;
  if (was_open && CarriedData(half))
    return AddActive(half, placed, SpanOf(part.news_from), last, false) && in_time;
  if (part.kind == kLater) AddWithoutData(half, placed);
  // The span in which it ends must show it, unless its start's record tells of that end.
  const SpanId last_open = !was_open && Outlasts(half) ? last : last - 1;
  return AddActive(half, placed, std::max(first + 1, SpanOf(part.news_from)), last_open, false) && in_time;
}

// Returns false if it came too late for some span.
bool Assembler::AddPart(const Half& half, const Placed& placed, Parts::Part part, bool timed) {
  const size_t exporter = half.exporter;
  // An untimed piece keeps no start, but counts them.
  const bool is_start =
      part.kind == Parts::Kind::kFirst && (timed || (half.of_client && (half.flags & TH_SYN) != 0));
  if (is_start && !timed && SpanOf(half.end) - SpanOf(half.start) < kMaxOpenSpans) AddStart(half, placed);
  const bool in_time = !timed ? AddActive(half, placed, SpanOf(part.news_from), SpanOf(half.end), !half.udp)
                              : AddConnection(half, placed, part);
  if (in_time) return true;
  if (!half.of_client && !half.udp && !(half.pushed && part.kind == Parts::Kind::kLater)) {
    Count(exporter, Drop::kNoConnection);  // the client's record tells of it
  } else if (!KeepLate(half, placed, part.news_from, is_start, timed)) {
    Count(exporter, Drop::kTooOld);
  }
  return false;
}

const Assembler::Era& Assembler::EraAt(Micros time) const {
  auto era = eras_.rbegin();
  while (era->since > time && std::next(era) != eras_.rend()) ++era;
  return *era;
}

// The newest catalog that the record tells of, unless only that of its start watches it.
const Placement& Assembler::PlacementOf(size_t exporter, const Flow& flow, Micros now) const {
  const Micros start = flow.start.value_or(now);
  const Placement& first = PlacementAt(start);
  const Placement& last = PlacementAt(std::max(start, flow.end.value_or(start)));
  return &first == &last || last.Place(exporter, flow, true).watched() ? last : first;
}

// A two-way record with one start gives that of the whole connection. A direction without flags, in a record
// whose other direction has some, had no packets.
Half Assembler::HalfOf(size_t exporter, const Flow& flow, bool from_client, Micros now) {
  const uint8_t back = flow.reverse_tcp_flags.value_or(flow.tcp_flags);
  const bool reverse =
      flow.two_way && (from_client ? flow.tcp_flags == 0 && back != 0 : back != 0 || flow.tcp_flags == 0);
  const Micros latest = now + Exporter::kClockTolerance;
  const Micros start =
      std::min(reverse && flow.reverse_start ? *flow.reverse_start : flow.start.value_or(now), latest);
  const uint8_t flags = flow.protocol == IPPROTO_UDP ? 0 : reverse ? back : flow.tcp_flags;
  const bool udp = flow.protocol == IPPROTO_UDP;
  const bool of_client = from_client != reverse;
  const Senders senders = udp ? Senders{.client = from_client ? flow.has_forward : flow.has_reverse,
                                        .server = from_client ? flow.has_reverse : flow.has_forward}
                              : Senders{.client = of_client && (flags == 0 || (flags & TH_SYN) != 0),
                                        .server = ShowsAnswer(flow, from_client)};
  return {.of_client = of_client,
          .udp = udp,
          .senders = senders,
          .flags = flags,
          .pushed = flow.protocol == IPPROTO_TCP && ((flow.tcp_flags | back) & TH_PUSH) != 0,
          .closed = flow.ended || (flags & kClosingFlags) != 0,
          .has_end = flow.end.has_value(),
          .exporter = exporter,
          .start = start,
          .end = std::clamp(flow.end.value_or(start), start, latest)};
}

[[gnu::flatten, gnu::noinline]] void Assembler::Add(size_t exporter, Flow& flow, Micros now) {
  const Micros start = flow.start.value_or(now);
  if (start > now + Exporter::kClockTolerance) return Count(exporter, Drop::kFutureStart);
  const Placement& placement = PlacementOf(exporter, flow, now);
  placement.ChooseEnds(exporter, flow);
  const Initiator by_record = InitiatorOf(flow);
  const bool sure = by_record != Initiator::kUnknown && flow.tcp_flags != 0;
  Initiator initiator = sure ? by_record : placement.InitiatorByCatalog(exporter, flow);
  if (initiator == Initiator::kUnknown) initiator = by_record;
  if (initiator == Initiator::kUnknown) {
    if (const Placed placed = placement.Place(exporter, flow, true); !placed.watched() || placed.guessed)
      return Count(exporter, Drop::kUnwatched);
    if (flow.denied || !ShowsEstablished(flow.tcp_flags | flow.reverse_tcp_flags.value_or(0), true))
      return Count(exporter, Drop::kNoConnection);
    const Micros due = SpanStart(SpanOf(start) + 1) + exporters_[exporter].delay();
    const Orienter::Waiting waiting = {.exporter = exporter, .flow = flow, .until = due};
    if (orienter_.Add(waiting)) return;
    initiator = orienter_.Guess(waiting);
  }
  AddDecided(exporter, flow, initiator, now);
}

// All that AddOriented would do with the client's record of a pair, if both ends are certain and their spans
// open. Otherwise it does nothing, and returns false.
[[gnu::flatten, gnu::noinline]] bool Assembler::AddWhole(size_t exporter, const Flow& flow) {
  const Placed placed = eras_.back().placement.Place(exporter, flow, true);
  if (!placed.watched() || !placed.possible_servers.empty() || parts_.full()) return false;
  const Micros start = flow.start.value_or(0);
  const SpanId span = SpanOf(start);
  struct End {
    WaitingPiece* piece;
    Direction direction;
    uint8_t watcher;
  };
  std::array<End, 2> ends{};
  size_t count = 0;
  placed.ForEachHost([&](HostId id, Direction direction, bool) {
    ends[count++] = {spans_.PieceOf(id, span), direction, WatcherOf(id, exporter)};
  });
  if (ends[0].piece == nullptr || ends[count - 1].piece == nullptr) return false;
  const Micros duration = std::max<Micros>(flow.end.value_or(0) - start, 0);
  for (const auto& [piece, direction, watcher] : std::span(ends).first(count))
    piece->AddStart(placed.ends, direction, start - SpanStart(span), duration,
                    {.watcher = watcher, .answered = true});
  return true;
}

// Exporters often send a connection's two directions together. The server's then adds nothing to the
// client's, and the seal would only merge them. Returns false, having added neither, if they are not such a
// pair.
[[gnu::flatten]] bool Assembler::AddPair(size_t exporter, Flow& first, Flow& second, Micros now) {
  if (!AreOneConnection(first, second)) return false;
  const auto [earlier, later] = std::minmax(*first.start, *second.start);
  if (earlier < eras_.back().since || later > now) return false;
  const Initiator initiator = eras_.back().placement.InitiatorByCatalog(exporter, first);
  if (initiator == Initiator::kUnknown) return false;
  const bool forth = initiator == Initiator::kSource;
  if (!AddWhole(exporter, forth ? first : second)) return false;
  exporters_[exporter].NoteAnswer();
  return true;
}

// A new connection's start can't be recorded without its client, so its span is incomplete. Other traffic is
// never tested, and is only listed: both ways round, unless the ports make one unlikely.
void Assembler::AddUnoriented(size_t exporter, const Flow& flow, Micros now) {
  const Micros start = flow.start.value_or(now);
  const Placed placed = PlacementOf(exporter, flow, now).Place(exporter, flow, false);
  if (!placed.watched()) return Count(exporter, Drop::kUnwatched);
  if (flow.protocol == IPPROTO_TCP && !ShowsEstablished(flow.tcp_flags, false))
    return Count(exporter, Drop::kNoConnection);
  unoriented_total_.Increment();
  if (flow.protocol == IPPROTO_TCP && MayOpen(flow)) {
    if (!Spoil(exporter, placed, SpanOf(start), Exporter::kUnknownClient, now) && !flow.waited)
      NoteLate(exporter, placed, start, flow.end.value_or(now), now);
    return Count(exporter, Drop::kUnknownClient);
  }
  // An agent's own connection would pass for a pool, which stops most proofs on a host with two services.
  if (own_ports_.contains(flow.source_port) || own_ports_.contains(flow.real_destination_port))
    return Count(exporter, Drop::kOwnTraffic);
  const bool high_source = IsEphemeralPort(flow.source_port);
  Way way = {.from_client = high_source};
  if (high_source == IsEphemeralPort(flow.real_destination_port)) {
    // An end that has sent no datagram has called nobody, and its call would pass for a reply.
    const bool one_sender = flow.protocol == IPPROTO_UDP && flow.has_forward != flow.has_reverse;
    way = {.from_client = !one_sender || flow.has_forward, .or_back = !one_sender};
  }
  way.guessed = true;
  AddOriented(exporter, flow, way, now);
}

// Returns false if it came too late.
bool Assembler::Spoil(size_t exporter, const Placed& placed, SpanId span, const char* cause, Micros now) {
  return ChangePieces(placed, span, [&](WaitingPiece& piece, Direction, HostId) {
    if (!piece.incomplete()) exporters_[exporter].CountDoubt(cause, now);
    piece.MarkIncomplete();
  });
}

void Assembler::AddDecided(size_t exporter, const Flow& flow, Initiator initiator, Micros now) {
  if (initiator == Initiator::kUnknown) return AddUnoriented(exporter, flow, now);
  AddOriented(exporter, flow, {.from_client = initiator == Initiator::kSource}, now);
}

// A connection may outlast a change of the catalog. Its time before that is filed under the hosts that had
// its addresses then, and the rest under those that have them now.
[[gnu::noinline]] void Assembler::AddByEachCatalog(const Flow& flow, bool from_client, const Half& half,
                                                   Parts::Part part, Micros now) {
  const bool timed = !half.udp && Exporter::Times(flow);
  const auto add = [&](const Half& some, const Placed& placed, Parts::Part its) {
    if (!Concerns(some, placed) || AddPart(some, placed, its, timed)) return;
    // A part that repeats its start doesn't say how long the connection was idle.
    const bool was_idle =
        its.news_from > some.start && now - its.news_from > Exporter::kLongestDelay - kSpanLength;
    if (!flow.waited && !was_idle) NoteLate(some.exporter, placed, its.news_from, some.end, now);
  };
  const Era& first = EraAt(part.news_from);
  const Era& last = EraAt(std::max(part.news_from, half.end));
  const Placed after = last.placement.Place(half.exporter, flow, from_client);
  const Placed before = &first == &last ? after : first.placement.Place(half.exporter, flow, from_client);
  if (!Concerns(half, before) && !Concerns(half, after)) return Count(half.exporter, Drop::kUnwatched);
  if (HaveSameHosts(before, after)) return add(half, after, part);
  Half earlier = half;
  earlier.end = last.since;
  earlier.closed = earlier.has_end = false;
  add(earlier, before, part);
  Half later = half;
  later.pushed = true;  // no start tells of it there
  add(later, after, {Parts::Kind::kLater, last.since});
}

[[gnu::flatten, gnu::noinline]] void Assembler::AddOriented(size_t exporter, const Flow& flow, Way way,
                                                            Micros now) {
  Half half = HalfOf(exporter, flow, way.from_client, now);
  const Placed placed = PlacementOf(exporter, flow, now).Place(exporter, flow, way.from_client);
  if (!Concerns(half, placed)) return Count(exporter, Drop::kUnwatched);
  Exporter& source = exporters_[exporter];
  if (!half.udp && !way.guessed && (!half.of_client || half.senders.server || flow.reverse_tcp_flags))
    source.NoteAnswer();
  // One packet is no handshake, whatever its flags.
  const bool lone_syn = flow.one_packet && way.from_client && (half.flags & TH_SYN) != 0 && half.of_client;
  if (Refused(flow) || flow.unclear || lone_syn) {
    if (half.udp || !half.of_client) return Count(exporter, Drop::kNoConnection);
    return AddAttempt(flow, half, placed, now);
  }
  if (!ShowsEstablished(half.flags, half.of_client))
    return half.senders.server ? AddWithoutData(half, placed) : Count(exporter, Drop::kNoConnection);
  if (parts_.full()) Spoil(exporter, placed, SpanOf(half.start), kTooMany, now);
  if (!half.udp && Exporter::Times(flow)) half.end = resets_.EndOf(half, placed.ends);
  const Parts::Part part = parts_.Add(half, placed.ends, source.delay());
  AddByEachCatalog(flow, way.from_client, half, part, now);
  if (way.or_back)
    AddByEachCatalog(flow, !way.from_client, HalfOf(exporter, flow, !way.from_client, now), part, now);
}

void Assembler::Advance(Micros now) {
  const bool maintains = std::abs(now - maintained_at_) >= kSecond;
  if (maintains) Maintain(now);
  spans_.LogNews();
  log_.Write();
  if (maintains) spans_.SealDue(now);
  size_t memories = 0;
  for (Exporter& exporter : exporters_) {
    exporter.CountLosses(now);
    if (exporter.has_waiting_sets() && ++memories <= kMostMemoriesEachRound) NoteMemory(exporter);
  }
  NoteAccount({{Drops::NameOf(Drop::kCrash), orienter_.size() + unplaced_.size()}});
}

std::vector<std::string> Assembler::ExportedHosts(Micros now) const {
  std::vector<std::string> names;
  if (eras_.empty()) return names;
  const Placement& placement = eras_.back().placement;
  const auto sending = [&](size_t exporter) {
    return exporters_[exporter].has_declared_delay() && exporters_[exporter].IsSending(now);
  };
  for (HostId id = 0; id < placement.catalog().host_count(); ++id) {
    const std::vector<size_t>& watchers = placement.WatchersOf(id);
    if (!watchers.empty() && std::ranges::all_of(watchers, sending))
      names.push_back(placement.catalog().host(id).name());
  }
  return names;
}

void Assembler::NoteMemory(Exporter& exporter) {
  if (std::optional<std::string> memory = exporter.TakeChangedMemory())
    account_.NoteMemory(exporter.memory_file(), *std::move(memory));
}

void Assembler::NoteAccount(const std::map<std::string, uint64_t>& untold) {
  Account::Places places;
  for (const Exporter& exporter : exporters_) exporter.AddPlaces(places);
  account_.Note(std::move(places), untold);
}

void Assembler::AddWaiting(Micros now, bool all) {
  orienter_.Decide(now, all, [&](const Orienter::Waiting& waiting, Initiator initiator) {
    AddDecided(waiting.exporter, waiting.flow, initiator, now);
  });
}

void Assembler::Maintain(Micros now) {
  maintained_at_ = now;
  AddWaiting(now, /*all=*/false);
  Micros longest_delay = 0;
  for (Exporter& exporter : exporters_) {
    exporter.Maintain(now);
    longest_delay = std::max(longest_delay, exporter.delay());
    NoteMemory(exporter);
  }
  drops_.Publish(now);
  if (std::abs(SpanOf(now) - pruned_at_) < kSpansBetweenPrunes) return;
  pruned_at_ = SpanOf(now);
  parts_.Prune(now, longest_delay);
  resets_.ForgetBefore(now - longest_delay);
}

}  // namespace ripplemap::netflow
