#include "formats/netflow/ingest/open_spans.h"

#include "formats/records/export_boot.h"
#include "formats/records/retraction.h"

namespace ripplemap::netflow {
namespace {

// How long after its end a span waits for word that the catalog has not changed.
constexpr Micros kCatalogPatience = 6 * OpenSpans::kCatalogPeriod;

}  // namespace

uint64_t OpenSpans::NewBoot() const { return WithBitsOf(log_number_, kBitsOfLog, RandomBoot()); }

void OpenSpans::Follow(const Placement& placement, Micros now) {
  const Placement* before = std::exchange(placement_, &placement);
  const size_t known_hosts = hosts_.size();
  while (hosts_.size() < placement.catalog().host_count()) hosts_.push_back({.first_open = SpanOf(now) + 1});
  for (HostId id = 0; id < known_hosts; ++id) {
    if (placement.AgreesOn(id, *before)) continue;
    for (SpanId span = std::max(SpanOf(confirmed_at_), hosts_[id].first_open); span <= SpanOf(now); ++span) {
      if (WaitingPiece* piece = PieceOf(id, span)) piece->MarkIncomplete();
    }
    for (const size_t exporter : placement.WatchersOf(id))
      exporters_[exporter].CountDoubt(Exporter::kNewCatalog, now);
  }
}

WaitingPiece& OpenSpans::LatePiece(HostId id, SpanId span) { return late_[{id, span}]; }

void OpenSpans::Retract(HostId id, SpanId first, SpanId last) {
  Host& host = hosts_[id];
  for (SpanId span = std::max(first, host.first_open - kMaxRetracted); span <= last && span < host.first_open;
       ++span) {
    const size_t age = host.first_open - 1 - span;
    if (host.incomplete[age]) continue;
    host.incomplete.set(age);
    Sealer::Order order = {.id = {span, NameOf(id), kRetractionBoot}, .incomplete = true};
    log_.Append(order.id, {}, /*untimed=*/false, order.chain);  // so that it outlasts a crash
    sealer_.Add(std::move(order));
  }
}

void OpenSpans::SealDue(Micros now) {
  std::vector<std::optional<Micros>> hindsights;
  hindsights.reserve(exporters_.size());
  for (Exporter& exporter : exporters_) hindsights.push_back(exporter.TakeHindsight());
  for (HostId id = 0; id < hosts_.size(); ++id) {
    for (const size_t exporter : placement_->WatchersOf(id)) {
      if (const std::optional<Micros> since = hindsights[exporter]) Retract(id, SpanOf(*since), SpanOf(now));
    }
    SealDueSpans(id, now);
    PreviewOverdueSpans(id, now);
  }
  if (std::abs(now - late_sealed_at_) < kSpanLength) return;
  late_sealed_at_ = now;
  SealLate();
}

void OpenSpans::SealAll() {
  SealLate();
  for (HostId id = 0; id < hosts_.size(); ++id) SealWaiting(id);
  hosts_.clear();
  placement_ = nullptr;
  // A host's span may be sealed a second time, which must be another piece.
  boot_ = NewBoot();
  preview_boot_ = RandomBoot();
}

void OpenSpans::SealLate() {
  for (const auto& [key, piece] : late_) {
    const auto [id, span] = key;
    const auto next = late_.find({id, span + 1});
    sealer_.Add({.id = {span, NameOf(id), late_boot_},
                 .chain = piece.chain(),
                 .next = next == late_.end() ? std::nullopt : std::optional(next->second.chain()),
                 .untimed = piece.untimed(),
                 .incomplete = true,
                 .further = true});
  }
  late_.clear();
  late_boot_ = NewBoot();
}

bool OpenSpans::TimesEveryStart(HostId id, SpanId span) const {
  const Placement& placement = *placement_;
  const auto is_coarse = [&](size_t exporter) { return exporters_[exporter].HasCoarseClock(span); };
  return placement.SeesEveryDoor(id) && std::ranges::none_of(placement.WatchersOf(id), is_coarse);
}

bool OpenSpans::ShowsAnswers(HostId id) const {
  return std::ranges::any_of(placement_->WatchersOf(id),
                             [&](size_t exporter) { return exporters_[exporter].shows_answers(); });
}

void OpenSpans::SealFirstSpan(HostId id, bool whole) {
  Host& host = hosts_[id];
  host.open.resize(std::max<size_t>(host.open.size(), 2));
  const WaitingPiece& piece = host.open.front();
  sealer_.Add({.id = {host.first_open, NameOf(id), boot_},
               .chain = piece.chain(),
               .next = host.open[1].chain(),
               .untimed = piece.untimed(),
               .incomplete = !whole || piece.incomplete()});
  (host.incomplete <<= 1).set(0, !whole || piece.incomplete());
  host.open.erase(host.open.begin());
  ++host.first_open;
}

// Stores the host's waiting records, in incomplete spans.
void OpenSpans::SealWaiting(HostId id) {
  const auto has_records = [](const WaitingPiece& piece) { return !piece.chain().empty(); };
  while (std::ranges::any_of(hosts_[id].open, has_records)) SealFirstSpan(id, false);
}

void OpenSpans::SealDueSpans(HostId id, Micros now) {
  const Placement& placement = *placement_;
  Host& host = hosts_[id];
  if (placement.WatchersOf(id).empty() || SpanOf(now) - host.first_open > kMaxOpenSpans) {
    // It has lost its exporters, or the clock has jumped.
    SealWaiting(id);
    host = {.first_open = SpanOf(now) + 1};
    return;
  }
  while (true) {
    bool whole = true;
    for (const size_t exporter : placement.WatchersOf(id)) {
      const Progress progress = exporters_[exporter].ProgressOf(host.first_open, now);
      if (progress == Progress::kWaiting) return;
      whole &= progress == Progress::kWhole;
    }
    if (const Micros end = SpanStart(host.first_open + 1); whole && confirmed_at_ < end) {
      if (now < end + kCatalogPatience) return;
      whole = false;
      for (const size_t exporter : placement.WatchersOf(id))
        exporters_[exporter].CountDoubt("catalog out of reach", now);
    }
    for (const size_t exporter : placement.WatchersOf(id)) {
      if (!whole || !placement.HasIpv6(id) || exporters_[exporter].CanSendIpv6()) continue;
      whole = false;
      exporters_[exporter].CountDoubt("NetFlow v5 has no IPv6", now);
    }
    SealFirstSpan(id, whole);
  }
}

// A silent exporter may yet prove a span complete, so the seal waits for minutes. Queries should not, and get
// a copy of the records in a piece of its own. Detectors pass over no span for a piece that has no seal.
void OpenSpans::PreviewOverdueSpans(HostId id, Micros now) {
  const std::vector<size_t>& watchers = placement_->WatchersOf(id);
  Host& host = hosts_[id];
  SpanId& span = host.first_unshown;
  const auto is_silent = [&](size_t exporter) { return exporters_[exporter].IsSilentAbout(span, now); };
  const auto is_due = [&](size_t exporter) {
    return now >= SpanStart(span + 1) + exporters_[exporter].delay();
  };
  for (span = std::max(span, host.first_open);
       std::ranges::all_of(watchers, is_due) && std::ranges::any_of(watchers, is_silent); ++span) {
    const size_t place = span - host.first_open;
    if (place >= host.open.size() || host.open[place].chain().empty()) continue;
    sealer_.Add({.id = {span, NameOf(id), preview_boot_},
                 .chain = host.open[place].chain(),
                 .next = place + 1 < host.open.size() ? host.open[place + 1].chain() : Chain(),
                 .untimed = host.open[place].untimed(),
                 .incomplete = true,
                 .preview = true});
  }
}

void OpenSpans::LogNews() {
  for (HostId id = 0; id < hosts_.size(); ++id) {
    SpanId span = hosts_[id].first_open;
    const std::string& name = NameOf(id);
    const bool shows_answers = ShowsAnswers(id);
    for (WaitingPiece& piece : hosts_[id].open) {
      piece.Log(log_, span, name, boot_, !TimesEveryStart(id, span), shows_answers);
      ++span;
    }
  }
  for (auto& [key, piece] : late_)
    piece.Log(log_, key.second, NameOf(key.first), late_boot_, false, ShowsAnswers(key.first));
}

}  // namespace ripplemap::netflow
