#include "roles/controller/leader/rounds.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "plumbing/base/log.h"

namespace ripplemap::controller {
namespace {

// A round starts as soon as a span's reports are in, or else this long after the span's end.
constexpr Micros kLatestRound = 4 * kSecond;
constexpr Micros kShortestRoundGap = kSecond;
// Evidence that is newer than the last save is still with the detectors, and in the collectors' records.
constexpr Micros kSavePeriod = 30 * kSecond;

double Seconds(Micros duration) { return static_cast<double>(duration) / kSecond; }
uint64_t RevisionOf(const pb::StoredSettings& stored) { return stored.settings().revision(); }

}  // namespace

Rounds::Rounds(Parts parts, const Claim& claim, const std::function<Founding()>& found)
    : parts_(std::move(parts)), publisher_(parts_.registry, parts_.archive, parts_.clock, claim) {
  const std::string state = publisher_.TakeOver(found);
  const pb::Head& head = publisher_.head();
  settings_ = head.settings();
  catalog_ = std::make_shared<const Catalog>(ReadCatalog(parts_.archive, head.state_catalog()));
  StartMapper(state);
  // Only now, so that the mapper drops the evidence that rests on placements which have changed since.
  catalog_ = std::make_shared<const Catalog>(ReadCatalog(parts_.archive, settings_.catalog()));
  mapper_->SetCatalog(catalog_);
  dispatcher_ =
      std::make_unique<Dispatcher>(parts_.clock, head.term(), head.lineage(), catalog_, AbsorbedSpans());
  progress_.experiments = std::make_shared<const std::vector<ExperimentStatus>>();
  NoteHead();
  LogInfo("took over", {{"term", head.term()}, {"version", head.version()}, {"state_bytes", state.size()}});
}

void Rounds::StartMapper(std::string_view state) {
  mapper_ =
      std::make_unique<Mapper>(catalog_, MapperOptions{.false_rate = settings_.settings().false_rate()});
  if (!state.empty()) mapper_->Restore(state);
  mapper_->SetPolicy(settings_.settings().policy());
}

void Rounds::Step(const pb::StoredSettings& settings) {
  if (RevisionOf(settings) > RevisionOf(settings_)) Adopt(settings);
  dispatcher_->Rebalance();
  const SpanId span = SpanOf(dispatcher_->Now()) - 1;
  const bool due = RoundIsDue(span);
  AbsorbReports();
  if (due) RunRound(span);
}

void Rounds::Adopt(const pb::StoredSettings& settings) {
  const pb::StoredSettings old = std::exchange(settings_, settings);
  if (settings.catalog() != old.catalog()) {
    catalog_ = std::make_shared<const Catalog>(ReadCatalog(parts_.archive, settings.catalog()));
    mapper_->SetCatalog(catalog_);
    dispatcher_->SetCatalog(catalog_);
  }
  if (settings.settings().false_rate() != old.settings().false_rate()) StartMapper(mapper_->Save());
  mapper_->SetPolicy(settings.settings().policy());
}

void Rounds::AbsorbReports() {
  const std::vector<pb::HostReport> reports = dispatcher_->TakeReports();
  if (reports.empty()) return;
  auto& delay =
      parts_.metrics.Durations("report_delay_seconds", "From a span's end until its report is absorbed");
  const Micros now = dispatcher_->Now();
  const std::vector<Absorption> outcomes = mapper_->AbsorbAll(reports);
  for (size_t i = 0; i < reports.size(); ++i) {
    const pb::HostReport& report = reports[i];
    if (outcomes[i].counted) delay.Observe(Seconds(now - SpanStart(report.span() + 1)));
    if (outcomes[i].flaw.empty()) continue;
    parts_.metrics.Counter("reports_refused_total", "Reports that the mapper found malformed").Increment();
    LogWarning("report refused",
               {{"host", report.host()}, {"span", report.span()}, {"error", outcomes[i].flaw}});
  }
}

bool Rounds::RoundIsDue(SpanId span) const {
  if (last_span_ < 0) return true;
  if (parts_.clock.Steady() - last_round_at_ < kShortestRoundGap) return false;
  if (RevisionOf(settings_) != RevisionOf(publisher_.head().settings())) return true;
  if (span == last_span_) return false;
  return dispatcher_->HasWholeSpan(span) || dispatcher_->Now() - SpanStart(span + 1) >= kLatestRound;
}

void Rounds::RunRound(SpanId span) {
  last_span_ = span;
  last_round_at_ = parts_.clock.Steady();
  RoundResult result = mapper_->Round(dispatcher_->Now());
  dispatcher_->AddBriefings(std::move(result.briefings));
  parts_.board.Post(publisher_.head().term(), catalog_, std::move(result.plans));
  parts_.on_new_plans();
  auto experiments = std::make_shared<const std::vector<ExperimentStatus>>(mapper_->Experiments());
  {
    const std::scoped_lock lock(mutex_);
    progress_.experiments = std::move(experiments);
  }
  parts_.metrics.Durations("round_seconds", "Time to draw conclusions and to schedule")
      .Observe(Seconds(parts_.clock.Steady() - last_round_at_));
  std::ranges::move(result.tests, std::back_inserter(unsaved_tests_));
  if (result.map || last_round_at_ - progress_.head_moved_at >= kSavePeriod ||
      RevisionOf(settings_) != RevisionOf(publisher_.head().settings())) {
    Save(std::move(result.map));
  }
}

void Rounds::Save(std::optional<pb::Map> map) {
  const Micros start = parts_.clock.Steady();
  const bool has_map = map.has_value();
  if (has_map) parts_.own_traffic.RemoveFrom(*map);
  const auto save_state = [this] {
    std::string state = mapper_->Save();
    parts_.metrics.Gauge("state_bytes", "The mapper's saved state, before compression")
        .Set(static_cast<double>(state.size()));
    return state;
  };
  publisher_.Publish(std::move(map), std::exchange(unsaved_tests_, {}), save_state, settings_);
  dispatcher_->SetSaved(AbsorbedSpans());
  NoteHead();
  const Micros took = parts_.clock.Steady() - start;
  parts_.metrics.Durations("publish_seconds", "Time to store a version or the evidence, and to move the head")
      .Observe(Seconds(took));
  if (has_map) LogInfo("published", {{"version", publisher_.head().version()}, {"ms", took / kMillisecond}});
}

std::vector<SpanId> Rounds::AbsorbedSpans() const {
  std::vector<SpanId> spans(catalog_->host_count());
  for (HostId host = 0; host < spans.size(); ++host) spans[host] = mapper_->LastAbsorbed(host);
  return spans;
}

void Rounds::NoteHead() {
  const std::scoped_lock lock(mutex_);
  progress_.head = publisher_.head();
  progress_.head_moved_at = parts_.clock.Steady();
}

Rounds::Progress Rounds::progress() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

}  // namespace ripplemap::controller
