#include "formats/netflow/ingest/filer.h"

#include <algorithm>
#include <array>

#include "formats/netflow/decode/handshake.h"

namespace ripplemap::netflow {
namespace {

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

bool HaveSameHosts(const Placed& a, const Placed& b) {
  return a.client == b.client && a.server == b.server && a.guessed == b.guessed &&
         std::ranges::equal(a.possible_servers, b.possible_servers);
}

// A router may see only the replies of a connection, which tell of no call that its own host took.
bool Concerns(const Half& half, const Placed& placed) {
  return placed.watched() && (!placed.guessed || half.udp || half.of_client);
}

}  // namespace

uint8_t Filer::WatcherOf(HostId host, size_t exporter) const {
  const std::vector<size_t>& watchers = eras_.newest().placement->WatchersOf(host);
  if (watchers.size() == 1) return 0;
  return (std::ranges::find(watchers, exporter) - watchers.begin()) % StartMarks::kWatchers;
}

StartMarks Filer::MarksOf(const Half& half, HostId host) const {
  return {.watcher = WatcherOf(host, half.exporter),
          .answered = half.senders.server,
          .may_be_tail = half.flags == 0 && !half.closed && half.end == half.start};
}

// What ended a day ago is of no use to the map.
bool Filer::IsTooOld(const Half& half, HostId host) const {
  return half.end < DayBefore(SpanStart(spans_.FirstOpen(host)));
}

// A seal is final, so the record goes into a further piece of the first span that lacks it. If that is long
// ago, it goes into the last. Returns false if it is too old.
bool Filer::KeepLate(const Half& half, const Placed& placed, Micros from, bool is_start) {
  bool kept = true;
  placed.ForEachHost([&](HostId id, Direction direction, bool sure) {
    const SpanId first_open = spans_.FirstOpen(id);
    if (spans_.RecordsOf(id, SpanOf(from)) != nullptr) return;
    if (IsTooOld(half, id)) {
      kept = false;
      return;
    }
    const bool recent = SpanOf(from) >= first_open - kMaxOpenSpans;
    const SpanId span = recent ? SpanOf(from) : std::min(SpanOf(half.end), first_open - 1);
    SpanRecords& piece = spans_.LateRecords(id, span);
    if (is_start && sure && span == SpanOf(half.start)) {
      piece.coarse |= half.coarse;
      piece.starts.Add(placed.ends, direction, half.start - SpanStart(span), DurationOf(half),
                       MarksOf(half, id));
    } else {
      piece.active.push_back({placed.ends, direction, half.udp, half.senders});
    }
  });
  return kept;
}

// A start at each host that may have answered would count several times, so those get none. Returns false if
// it came too late.
bool Filer::AddStart(const Half& half, const Placed& placed) {
  const SpanId span = SpanOf(half.start);
  bool in_time = true;
  placed.ForEachHost([&](HostId id, Direction direction, bool sure) {
    SpanRecords* piece = spans_.RecordsOf(id, span);
    in_time &= piece != nullptr;
    if (piece == nullptr) return;
    if (!sure) return piece->active.push_back({placed.ends, direction, half.udp, half.senders});
    piece->coarse |= half.coarse;
    piece->starts.Add(placed.ends, direction, half.start - SpanStart(span), DurationOf(half),
                      MarksOf(half, id));
  });
  return in_time;
}

// Returns false if it came too late for some span.
bool Filer::AddActive(const Half& half, const Placed& placed, SpanId first, SpanId last) {
  if (first > last) return true;
  bool in_time = true;
  placed.ForEachHost([&](HostId id, Direction direction, bool) {
    const SpanId from = std::max(first, spans_.FirstOpen(id));
    SpanRecords* piece = from <= last ? spans_.RecordsOf(id, from) : nullptr;
    in_time &= piece != nullptr && from == first;
    if (piece != nullptr) piece->active.push_back({placed.ends, direction, half.udp, half.senders, last});
  });
  return in_time;
}

// The seal finds out whether it belongs to a connection, and counts it if not.
void Filer::AddWithoutData(const Half& half, const Placed& placed) {
  uint8_t marks = RefusedRecord::kNoData | (half.senders.server ? RefusedRecord::kAnswer : 0);
  if (!half.closed && (half.flags & TH_SYN) == 0) {
    if (half.of_client) marks |= RefusedRecord::kClientStays;
    if (half.senders.server) marks |= RefusedRecord::kServerStays;
  }
  bool kept = false;
  placed.ForEachHost([&](HostId id, Direction direction, bool sure) {
    if (!sure || IsTooOld(half, id)) return;
    SpanRecords* piece = spans_.RecordsOf(id, SpanOf(half.end));
    (piece != nullptr ? *piece : spans_.LateRecords(id, SpanOf(half.end)))
        .refused.push_back({placed.ends, direction, marks});
    kept = true;
  });
  if (!kept) Count(half.exporter, Drop::kNoConnection);
}

// For a client's record of a handshake that failed, or may have.
void Filer::AddAttempt(const Flow& flow, const Half& half, const Placed& placed, Micros now) {
  const Micros start = half.start < DayBefore(now) ? half.end : half.start;
  const SpanId span = SpanOf(start);
  if (half.end < DayBefore(now)) return Count(half.exporter, Drop::kTooOld);
  const bool resent = Refused(flow) && attempts_.Continues(half, placed.ends);
  if (((flow.tcp_flags | flow.reverse_tcp_flags.value_or(0)) & TH_RST) != 0)
    attempts_.NoteReset(placed.ends, half.end);
  if (resent) return Count(half.exporter, Drop::kNoConnection);
  const uint8_t marks = flow.denied ? RefusedRecord::kDenied : Refused(flow) ? 0 : RefusedRecord::kUnclear;
  bool in_time = true;
  placed.ForEachHost([&](HostId id, Direction direction, bool) {
    SpanRecords* piece = spans_.RecordsOf(id, span);
    in_time &= piece != nullptr;
    (piece != nullptr ? *piece : spans_.LateRecords(id, span))
        .refused.push_back(
            {placed.ends, direction, marks, WatcherOf(id, half.exporter), start, half.exporter});
  });
  if (!in_time && !flow.waited) NoteLate(half.exporter, placed, half.start, half.end, now);
}

void Filer::NoteLate(size_t exporter, const Placed& placed, Micros from, Micros end, Micros now) {
  const std::optional<Micros> since = exporters_[exporter].NoteLate(from, end, now);
  if (!since) return;
  const SpanId first = SpanOf(*since);
  placed.ForEachHost([&](HostId id, Direction, bool) { spans_.Retract(id, first, SpanOf(end)); });
}

// For a TCP record. Returns false if it came too late for some span.
bool Filer::AddConnection(const Half& half, const Placed& placed, Parts::Part part) {
  using enum Parts::Kind;
  const SpanId first = SpanOf(half.start);
  const SpanId last = SpanOf(half.end);
  bool in_time = part.kind == kLater || AddStart(half, placed) || part.kind == kFirstAgain;
  const bool was_open = part.kind == kLater || part.kind == kFirstOrLater;
  if (was_open && CarriedData(half)) return AddActive(half, placed, SpanOf(part.news_from), last) && in_time;
  if (part.kind == kLater) AddWithoutData(half, placed);
  // The span in which it ends must show it, unless its start's record tells of that end.
  const SpanId last_open = !was_open && Outlasts(half) ? last : last - 1;
  return AddActive(half, placed, std::max(first + 1, SpanOf(part.news_from)), last_open) && in_time;
}

// Returns false if it came too late for some span.
bool Filer::AddPart(const Half& half, const Placed& placed, Parts::Part part, bool may_start) {
  if (may_start ? AddConnection(half, placed, part)
                : AddActive(half, placed, SpanOf(part.news_from), SpanOf(half.end)))
    return true;
  if (!KeepLate(half, placed, part.news_from, may_start && part.kind == Parts::Kind::kFirst))
    Count(half.exporter, Drop::kTooOld);
  return false;
}

[[gnu::flatten, gnu::noinline]] bool Filer::AddWhole(size_t exporter, const Placement& placement,
                                                     const Flow& flow) {
  const Placed placed = placement.Place(exporter, flow, true);
  if (!placed.watched() || !placed.possible_servers.empty() || parts_.full()) return false;
  const Micros start = flow.start.value_or(0);
  const SpanId span = SpanOf(start);
  struct End {
    SpanRecords* piece;
    Direction direction;
    uint8_t watcher;
  };
  std::array<End, 2> ends{};
  size_t count = 0;
  placed.ForEachHost([&](HostId id, Direction direction, bool) {
    ends[count++] = {spans_.RecordsOf(id, span), direction, WatcherOf(id, exporter)};
  });
  if (ends[0].piece == nullptr || ends[count - 1].piece == nullptr) return false;
  const Micros duration = std::max<Micros>(flow.end.value_or(0) - start, 0);
  for (const auto& [piece, direction, watcher] : std::span(ends).first(count)) {
    piece->coarse |= !Exporter::Times(flow);
    piece->starts.Add(placed.ends, direction, start - SpanStart(span), duration,
                      {.watcher = watcher, .answered = true});
  }
  return true;
}

// Returns false if it came too late.
bool Filer::Spoil(size_t exporter, const Placed& placed, SpanId span, const char* cause, Micros now) {
  bool in_time = true;
  placed.ForEachHost([&](HostId id, Direction, bool) {
    SpanRecords* piece = spans_.RecordsOf(id, span);
    in_time &= piece != nullptr;
    if (piece != nullptr && !std::exchange(piece->incomplete, true))
      exporters_[exporter].CountDoubt(cause, now);
  });
  return in_time;
}

// A connection may outlast a change of the catalog. Its time before that is filed under the hosts that had
// its addresses then, and the rest under those that have them now.
[[gnu::noinline]] void Filer::AddByEachCatalog(const Flow& flow, bool from_client, const Half& half,
                                               Parts::Part part, Micros now) {
  // With neither a time nor a SYN, nothing tells a new connection from an open one.
  const bool may_start = !half.udp && (flow.start || (half.flags & TH_SYN) != 0);
  const auto add = [&](const Half& some, const Placed& placed, Parts::Part its) {
    if (!Concerns(some, placed) || AddPart(some, placed, its, may_start)) return;
    // A part that repeats its start doesn't say how long the connection was idle.
    const bool was_idle =
        its.news_from > some.start && now - its.news_from > Exporter::kLongestDelay - kSpanLength;
    if (!flow.waited && !was_idle) NoteLate(some.exporter, placed, its.news_from, some.end, now);
  };
  const Eras::Era& first = eras_.At(part.news_from);
  const Eras::Era& last = eras_.At(std::max(part.news_from, half.end));
  const Placed after = last.placement->Place(half.exporter, flow, from_client);
  const Placed before = &first == &last ? after : first.placement->Place(half.exporter, flow, from_client);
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

[[gnu::flatten, gnu::noinline]] void Filer::Add(size_t exporter, const Flow& flow, Way way, Micros now) {
  Half half = HalfOf(exporter, flow, way.from_client, now);
  const Placed placed = eras_.PlacementOf(exporter, flow, now).Place(exporter, flow, way.from_client);
  if (!Concerns(half, placed))
    return placed.watched() && half.senders.server ? AddWithoutData(half, placed)
                                                   : Count(exporter, Drop::kUnwatched);
  Exporter& source = exporters_[exporter];
  if (!half.udp && !way.guessed && (!half.of_client || half.senders.server || flow.reverse_tcp_flags))
    source.NoteAnswer();
  // One packet is no handshake, whatever its flags.
  const bool lone_syn = flow.one_packet && way.from_client && (half.flags & TH_SYN) != 0 && half.of_client;
  if (Refused(flow) || flow.unclear || lone_syn) {
    if (half.udp || !half.of_client) return Count(exporter, Drop::kNoConnection);
    return AddAttempt(flow, half, placed, now);
  }
  if (OnlyReset(half.flags)) attempts_.NoteReset(placed.ends, half.end);
  if (!ShowsEstablished(half.flags, half.of_client))
    return half.senders.server ? AddWithoutData(half, placed) : Count(exporter, Drop::kNoConnection);
  if (parts_.full()) Spoil(exporter, placed, SpanOf(half.start), Exporter::kTooMany, now);
  if (!half.udp && flow.start) half.end = resets_.EndOf(half, placed.ends);
  const Parts::Part part = parts_.Add(half, placed.ends, source.delay());
  AddByEachCatalog(flow, way.from_client, half, part, now);
  if (way.or_back)
    AddByEachCatalog(flow, !way.from_client, HalfOf(exporter, flow, !way.from_client, now), part, now);
}

void Filer::AddUnknownStart(size_t exporter, const Flow& flow, const Placed& placed, Micros now) {
  const Micros start = flow.start.value_or(now);
  if (!Spoil(exporter, placed, SpanOf(start), Exporter::kUnknownClient, now) && !flow.waited)
    NoteLate(exporter, placed, start, flow.end.value_or(now), now);
  Count(exporter, Drop::kUnknownClient);
}

void Filer::Prune(Micros now, Micros delay) {
  parts_.Prune(now, delay);
  resets_.ForgetBefore(now - delay - kSpanLength);
  // A seal still asks about an attempt once that is over.
  attempts_.ForgetBefore(now - delay - kMinute);
}

}  // namespace ripplemap::netflow
