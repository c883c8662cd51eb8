#include "formats/netflow/ingest/open_spans.h"

#include "formats/records/coarse_starts.h"
#include "formats/records/retraction.h"

namespace ripplemap::netflow {
namespace {

// How long after its end a span waits for word that the catalog has not changed.
constexpr Micros kCatalogPatience = 6 * OpenSpans::kCatalogPeriod;
// How long past its delay a span waits to learn that an unanswered client has given up. It is fitted to
// clients with a timeout of 5 s. The failure of a more patient one is recorded in a later span.
constexpr Micros kResendPatience = 15 * kSecond;

// A long connection is filed once, under its first open span, and moves on from span to span.
void PassOnActive(SpanId span, SpanRecords& from, SpanRecords& to) {
  for (ActiveRecord& record : from.active) {
    if (record.last > span) to.active.push_back(record);
    record.last = span;
  }
}

}  // namespace

uint64_t OpenSpans::NewBoot() const { return WithBitsOf(run_, kBitsOfLog, RandomBoot()); }

Micros OpenSpans::DelayOf(HostId id) const {
  Micros delay = 0;
  for (const size_t exporter : placement_->WatchersOf(id))
    delay = std::max(delay, exporters_[exporter].delay());
  return delay;
}

void OpenSpans::Follow(const std::shared_ptr<const Placement>& placement, Micros now, Micros time) {
  const std::shared_ptr<const Placement> before = std::exchange(placement_, placement);
  for (HostId id = 0; id < hosts_.size(); ++id) {
    if (placement->AgreesOn(id, *before)) continue;
    if (before->WatchersOf(id).empty()) hosts_[id].first_watched = SpanOf(now) + 1;
    hosts_[id].doubted.emplace_back(SpanOf(confirmed_at_), SpanOf(now));
    for (const size_t exporter : placement->WatchersOf(id))
      exporters_[exporter].CountDoubt(Exporter::kNewCatalog, now);
  }
  // A new host's first spans take the flows that began before it was watched.
  for (HostId id = hosts_.size(); id < placement->catalog().host_count(); ++id)
    hosts_.push_back({.first_open = SpanOf(time - DelayOf(id)) - 1, .first_watched = SpanOf(now) + 1});
}

SpanId OpenSpans::FirstOpen() const {
  return hosts_.empty() ? kMaxSpan : std::ranges::min_element(hosts_, {}, &Host::first_open)->first_open;
}

void OpenSpans::Retract(HostId id, SpanId first, SpanId last) {
  Host& host = hosts_[id];
  for (SpanId span = std::max(first, host.first_open - kMaxRetracted); span <= last && span < host.first_open;
       ++span) {
    const size_t age = host.first_open - 1 - span;
    if (host.incomplete[age]) continue;
    host.incomplete.set(age);
    PieceWriter({span, NameOf(id), kRetractionBoot}, Source::kExporter, sink_).Close({.gap = true});
  }
}

void OpenSpans::DoubtAll(SpanId last) {
  for (Host& host : hosts_)
    host.doubted = {{0, std::max(last, host.doubted.empty() ? 0 : host.doubted.back().second)}};
}

void OpenSpans::StopWatching() {
  for (Host& host : hosts_) host.first_watched = kMaxSpan;
}

void OpenSpans::MakeRoom(Micros time) {
  const auto is_heavy = [](const SpanRecords& records) { return records.bytes_to_seal() > kMostBytesToSeal; };
  // Attempts count fourfold. They are few but in a scan, and the limit is set for the starts of a full site.
  size_t bytes = 0;
  bool any_heavy = false;
  const auto weigh = [&](const SpanRecords& records) {
    bytes += sizeof records + records.bytes() + 3 * records.refused.size() * sizeof(RefusedRecord);
    any_heavy |= is_heavy(records);
  };
  for (const Host& host : hosts_) std::ranges::for_each(host.open, weigh);
  for (const auto& [key, records] : late_) weigh(records);
  if (!any_heavy && bytes <= kMostBytes) return;
  SealLate(time);
  for (HostId id = 0; id < hosts_.size(); ++id) {
    for (size_t place = 0; place < hosts_[id].open.size(); ++place) {
      const SpanRecords& records = hosts_[id].open[place];
      if (is_heavy(records) || (bytes > kMostBytes && !records.empty())) Spill(id, place, time);
    }
  }
}

// No late records may be waiting.
void OpenSpans::Spill(HostId id, size_t place, Micros time) {
  std::vector<SpanRecords>& open = hosts_[id].open;
  const SpanId span = hosts_[id].first_open + static_cast<SpanId>(place);
  open.resize(std::max(open.size(), place + 2));
  PassOnActive(span, open[place], open[place + 1]);
  LateRecords(id, span) = std::exchange(open[place], {.incomplete = true});
  SealLate(time);
  for (const size_t exporter : placement_->WatchersOf(id))
    exporters_[exporter].CountDoubt(Exporter::kTooMany, time);
}

void OpenSpans::SealDue(Micros time) {
  std::vector<std::optional<Micros>> hindsights;
  hindsights.reserve(exporters_.size());
  for (Exporter& exporter : exporters_) hindsights.push_back(exporter.TakeHindsight(time));
  size_t bytes = 0;
  for (const Host& host : hosts_) {
    for (const SpanRecords& records : host.open) bytes += records.bytes();
  }
  const bool crowded = bytes > kMostWaitingBytes;
  for (HostId id = 0; id < hosts_.size(); ++id) {
    Host& host = hosts_[id];
    if (placement_->WatchersOf(id).empty() || SpanOf(time) - host.first_open > kMaxOpenSpans) {
      // It has lost its exporters, or a long time was passed over.
      SealWaiting(id, time);
      host = {.first_open = std::max(host.first_open, SpanOf(time) + 1), .first_watched = host.first_watched};
      continue;
    }
    for (const size_t exporter : placement_->WatchersOf(id)) {
      if (const std::optional<Micros> since = hindsights[exporter]) Retract(id, SpanOf(*since), SpanOf(time));
    }
    while (time >= SpanStart(host.first_open + 1) + DelayOf(id)) {
      const Progress progress = ProgressOf(id, time);
      const bool overdue = time >= SpanStart(host.first_open + 2) + DelayOf(id);
      if (progress == Progress::kWaiting && !(crowded && overdue)) {
        PreviewOverdueSpans(id, time);
        break;
      }
      if (!crowded && AwaitsResends(id, time)) break;
      SealFirstSpan(id, progress == Progress::kWhole, time);
    }
  }
  if (std::abs(time - late_sealed_at_) < kSpanLength) return;
  late_sealed_at_ = time;
  SealLate(time);
}

void OpenSpans::SealAll(Micros time) {
  SealLate(time);
  for (HostId id = 0; id < hosts_.size(); ++id) SealWaiting(id, time);
  hosts_.clear();
  placement_ = nullptr;
  // A host's span may be sealed a second time, which must be another piece.
  boot_ = NewBoot();
  preview_boot_ = RandomBoot();
}

// `records` are of the piece's span, and of at least the next.
void OpenSpans::Seal(HostId id, const PieceId& piece, std::span<SpanRecords> records, OpenPiece::Marks marks,
                     Micros time, Carry& carry) {
  PassOnActive(piece.span, records[0], records[1]);
  marks.shows_answers = std::ranges::any_of(
      placement_->WatchersOf(id), [&](size_t exporter) { return exporters_[exporter].shows_answers(); });
  const bool coarse =
      records[0].coarse || std::ranges::any_of(placement_->WatchersOf(id), [&](size_t exporter) {
        return exporters_[exporter].HasCoarseClock(piece.span);
      });
  PieceWriter writer(piece, Source::kExporter, MarkingCoarseStarts(coarse, sink_));
  const uint64_t strays =
      piece_.Seal(piece.span, records, marks, {attempts_, time - DelayOf(id)}, carry, writer);
  if (!marks.preview) drops_.Add(Drop::kNoConnection, strays);
}

void OpenSpans::SealLate(Micros time) {
  const uint64_t boot = NewBoot();
  while (!late_.empty()) {
    const auto [id, first] = late_.begin()->first;
    std::vector<SpanRecords> run;
    while (auto next = late_.extract({id, first + std::ssize(run)})) run.push_back(std::move(next.mapped()));
    run.emplace_back();
    Carry carry;
    for (SpanId place = 0; place + 1 < std::ssize(run); ++place) {
      Seal(id, {first + place, NameOf(id), boot}, std::span(run).subspan(place),
           {.incomplete = true, .further = true}, time, carry);
    }
  }
}

void OpenSpans::SealFirstSpan(HostId id, bool whole, Micros time) {
  Host& host = hosts_[id];
  const SpanId span = host.first_open;
  host.open.resize(std::max<size_t>(host.open.size(), 2));
  std::erase_if(host.doubted, [&](const auto& run) { return run.second < span; });
  const bool incomplete =
      !whole || host.open.front().incomplete ||
      std::ranges::any_of(host.doubted, [&](const auto& run) { return run.first <= span; });
  const bool watched = span >= host.first_watched;
  Seal(id, {span, NameOf(id), boot_}, host.open, {.incomplete = incomplete, .further = !watched}, time,
       host.carry);
  // An earlier run may have sealed a span that this one did not watch, and it may need a retraction.
  (host.incomplete <<= 1).set(0, incomplete && watched);
  host.open.erase(host.open.begin());
  if (++host.first_open >= host.first_unshown) host.shown = {};
}

// Stores the host's waiting records, in incomplete spans.
void OpenSpans::SealWaiting(HostId id, Micros time) {
  while (!std::ranges::all_of(hosts_[id].open, &SpanRecords::empty)) SealFirstSpan(id, false, time);
}

// Of the host's first open span, whose delay has passed.
Progress OpenSpans::ProgressOf(HostId id, Micros time) {
  const SpanId span = hosts_[id].first_open;
  if (span < hosts_[id].first_watched) return Progress::kBroken;
  const std::vector<size_t>& watchers = placement_->WatchersOf(id);
  bool whole = true;
  for (const size_t exporter : watchers) {
    const Progress progress = exporters_[exporter].ProgressOf(span, time);
    if (progress == Progress::kWaiting) return progress;
    whole &= progress == Progress::kWhole;
  }
  if (!whole) return Progress::kBroken;
  if (const Micros end = SpanStart(span + 1); confirmed_at_ < end) {
    if (time < end + kCatalogPatience) return Progress::kWaiting;
    for (const size_t exporter : watchers) exporters_[exporter].CountDoubt("catalog out of reach", time);
    return Progress::kBroken;
  }
  for (const size_t exporter : watchers) {
    if (!placement_->HasIpv6(id) || exporters_[exporter].CanSendIpv6()) continue;
    exporters_[exporter].CountDoubt("NetFlow v5 has no IPv6", time);
    return Progress::kBroken;
  }
  return Progress::kWhole;
}

// Whether the host's first open span has an attempt that a short wait will decide.
bool OpenSpans::AwaitsResends(HostId id, Micros time) const {
  const Host& host = hosts_[id];
  const Micros heard_until = time - DelayOf(id);
  return !host.open.empty() && std::ranges::any_of(host.open[0].refused, [&](const RefusedRecord& record) {
    const Micros over = record.is_attempt() ? attempts_.OverAt(record) : 0;
    return over > std::max(heard_until, record.start) &&
           over <= SpanStart(host.first_open + 1) + kResendPatience;
  });
}

// A silent exporter may yet prove a span complete, so the seal waits for minutes. Queries should not, and get
// a copy of the records in a piece of its own. Detectors pass over no span for a piece that has no seal.
void OpenSpans::PreviewOverdueSpans(HostId id, Micros time) {
  Host& host = hosts_[id];
  SpanId& span = host.first_unshown;
  if (span <= host.first_open) host.shown = host.carry;
  for (span = std::max(span, host.first_open); time >= SpanStart(span + 2) + DelayOf(id); ++span) {
    const size_t place = span - host.first_open;
    host.open.resize(std::max(host.open.size(), place + 2));
    Seal(id, {span, NameOf(id), preview_boot_}, std::span(host.open).subspan(place),
         {.incomplete = true, .preview = true}, time, host.shown);
  }
}

}  // namespace ripplemap::netflow
