#include "roles/detector/rereader.h"

#include <algorithm>
#include <utility>

#include "engine/analyzer/sightings.h"
#include "plumbing/base/error.h"
#include "plumbing/base/log.h"
#include "roles/detector/pass.h"

namespace ripplemap::detector {
namespace {

constexpr SpanId kMinuteSpans = kMinute / kSpanLength;
static_assert(kMinuteSpans <= SiteClient::kMaxListedSpans);
// A collector counts a change's age from when the question reaches it.
constexpr Micros kSlack = 5 * kSecond;
// Another detector's clock timed the last sweep.
constexpr Micros kClockSlack = 2 * kMinute;
constexpr SpanId kDaySpans = kDay / kSpanLength;

SpanId MinuteOf(SpanId span) { return span - span % kMinuteSpans; }

SpanId FirstKept(const Listing& listing) {
  return std::max(listing.first_kept_span, listing.doubted_end_span);
}

std::set<std::string> Unreachable(const Listing& listing) {
  return {listing.unreachable.begin(), listing.unreachable.end()};
}

// The newer entry of a host counts.
template <typename Group>
void Join(Group& group, Group newer) {
  newer.merge(group);
  group = std::move(newer);
}

}  // namespace

Rereader::Rereader(std::string name, Site& site, Workload& workload, const Clock& clock)
    : name_(std::move(name)), site_(site), workload_(workload), clock_(clock), known_until_(clock.Steady()) {}

void Rereader::Step() {
  const bool looks = clock_.Steady() >= next_look_;
  if (due_.empty() && failed_.empty() && partly_seen_.empty()) {
    if (!gone_through_.empty()) FinishPasts(workload_.WholeView());
    if (known_until_ >= next_sweep_) FinishSweep(workload_.WholeView());
  }
  const bool idle = due_.empty() && newcomers_.empty() && history_hosts_.empty();
  if ((!looks && idle) || !workload_.TakesLateReports()) return;
  Workload::View view = workload_.WholeView();
  try {
    if (looks) return FindDueMinutes(view);
    if (due_.empty()) return ReadHistory(std::move(view));
    const SpanId minute = due_.extract(std::prev(due_.end())).value();
    if (!Reread(view, minute)) due_.insert(minute);
  } catch (const std::exception& error) {
    LogWarning("late records were not looked for", {{"site", name_}, {"error", error.what()}});
  }
}

SpanId Rereader::EndOutOfTurn(const Workload::Cursor& cursor, SpanId minute) const {
  const bool ahead = minute > SpanOf(clock_.Now()) + kMinuteSpans;
  const SpanId end = minute + kMinuteSpans;
  return cursor.site != name_ || ahead ? end : std::min(end, std::max(cursor.next, Horizon()));
}

SpanId Rereader::EndListed(const Workload::Cursor& cursor, SpanId minute) const {
  const SpanId end = EndOutOfTurn(cursor, minute);
  return std::max(end, std::min(minute + kMinuteSpans, EndOverdue()));
}

SpanId Rereader::EndOverdue() const { return SpanOf(clock_.Now()) - 2; }

SpanId Rereader::Horizon() const { return SpanOf(clock_.Now()) - Pass::kLongestBacklog; }

// A pass looks beyond the horizon only for a host that is known to have records there.
SpanId Rereader::FirstUnsought(const Workload::Cursor& cursor) const {
  if (cursor.unplaced) return 0;
  return cursor.recorded < 0 && cursor.next < Horizon() ? cursor.next : kMaxSpan;
}

// A minute that a host has just passed is due too, since a test reads only one of a span's pieces. So is one
// that has become overdue, or gone over the horizon, while a host stood before it.
void Rereader::FindDueMinutes(const Workload::View& view) {
  const Micros now = clock_.Steady();
  next_look_ = now + kPeriod;
  std::map<HostId, Position> positions;
  std::set<SpanId> passed;
  Group unsought;
  const SpanId horizon = Horizon();
  const SpanId end_overdue = EndOverdue();
  const Micros swept_at = workload_.SweptAt(name_);
  const auto pass = [&](SpanId first, SpanId end) {
    if (first >= end) return;
    for (SpanId minute = MinuteOf(std::max({first, end - kDaySpans, SpanId{0}})); minute < end;
         minute += kMinuteSpans)
      passed.insert(minute);
  };
  for (const Workload::Cursor& cursor : view.cursors) {
    positions[cursor.host] = {
        .analyzer = cursor.analyzer, .site = cursor.site, .next = cursor.next, .unplaced = cursor.unplaced};
    const Position& before = positions_[cursor.host];
    const bool is_new = before.analyzer.lock() != cursor.analyzer;
    if ((is_new || before.unplaced != cursor.unplaced) && FirstUnsought(cursor) < kMaxSpan)
      unsought[cursor.host] = positions[cursor.host];
    if (is_new || before.site != cursor.site) {
      const Micros unswept = swept_at == 0 ? 0 : clock_.Now() - swept_at + kClockSlack;
      known_until_ = std::min(known_until_, now - std::clamp(unswept, kLookBack, kDay));
      next_sweep_ = now;
    }
    pass(is_new || before.next == 0 ? cursor.next - kLookBack / kSpanLength : before.next, cursor.next);
    if (!is_new) pass(std::max(cursor.next, horizon_), horizon);
    if (!is_new) pass(std::max(cursor.next, end_overdue_), end_overdue);
  }
  // While collectors are missing, the older changes wait for them.
  const Micros since = was_whole_ ? known_until_ : std::max(known_until_, now - kLookBack);
  bool whole = true;
  if (!positions.empty()) {
    Listing changes = site_.ListChanges(now - since + kSlack);
    due_.merge(changes.changed_minutes);
    whole = !changes.may_lack_batches;
    if (whole) bounds_ = {FirstKept(changes), std::min(changes.next_span, end_overdue)};
    if (!std::ranges::includes(changes.Absent(), missed_) ||
        !std::ranges::includes(Unreachable(changes), unreached_)) {
      unreached_.clear();
      due_.merge(std::exchange(partly_seen_, {}));
      missed_.clear();
    }
  }
  if (whole && since == known_until_) known_until_ = now;
  was_whole_ = whole;
  positions_ = std::move(positions);
  due_.merge(passed);
  Join(newcomers_, std::move(unsought));
  horizon_ = horizon;
  end_overdue_ = end_overdue;
  due_.merge(std::exchange(failed_, {}));
}

void Rereader::ReadHistory(Workload::View view) {
  const SpanId now = SpanOf(clock_.Now());
  if (history_hosts_.empty()) {
    history_hosts_.swap(newcomers_);
    history_next_ = 0;
  }
  std::erase_if(view.cursors,
                [&](const Workload::Cursor& cursor) { return !history_hosts_.contains(cursor.host); });
  SpanId first = kMaxSpan;
  for (const Workload::Cursor& cursor : view.cursors) first = std::min(first, FirstUnsought(cursor));
  const SpanId minute = MinuteOf(std::max({history_next_, first, now - kDaySpans}));
  if (minute > now) return Join(gone_through_, std::exchange(history_hosts_, {}));
  std::erase_if(view.cursors, [&](const Workload::Cursor& cursor) {
    return FirstUnsought(cursor) >= minute + kMinuteSpans;
  });
  history_next_ = minute + kMinuteSpans;
  history_next_ = Reread(view, minute).value_or(minute);
}

// A host that has been away since it joined its group has another analyzer, and has joined a later one.
void Rereader::FinishPasts(const Workload::View& view) {
  for (const Workload::Cursor& cursor : view.cursors) {
    const auto found = gone_through_.find(cursor.host);
    if (found != gone_through_.end() && found->second.unplaced &&
        found->second.analyzer.lock() == cursor.analyzer)
      workload_.FinishPast(cursor, name_, bounds_);
  }
  gone_through_.clear();
}

// Only for the hosts that the last look took in.
void Rereader::FinishSweep(const Workload::View& view) {
  next_sweep_ = known_until_ + kSweepPeriod;
  for (const Workload::Cursor& cursor : view.cursors) {
    const auto found = positions_.find(cursor.host);
    if (found != positions_.end() && found->second.site == cursor.site &&
        found->second.analyzer.lock() == cursor.analyzer)
      workload_.FinishSweep(cursor, name_, clock_.Now() - (clock_.Steady() - known_until_));
  }
}

// One host's unreadable span holds up no other.
std::optional<SpanId> Rereader::Reread(const Workload::View& view, SpanId first) {
  std::vector<std::string> names;
  for (const Workload::Cursor& cursor : view.cursors) {
    if (first < EndListed(cursor, first)) names.push_back(view.catalog->host(cursor.host).name());
  }
  const SpanId end = first + kMinuteSpans;
  if (names.empty()) return end;
  const bool failed_before = !failed_.insert(first).second;
  const Listing listing = site_.List(first, end, names);
  bounds_.first_kept = std::max(bounds_.first_kept, FirstKept(listing));
  if (listing.may_lack_batches) {
    partly_seen_.insert(first);
    if (partly_seen_.size() > kDay / kMinute) partly_seen_.erase(partly_seen_.begin());
    missed_.merge(listing.Absent());
    unreached_.merge(Unreachable(listing));
  }
  std::string failure;
  for (const Workload::Cursor& cursor : view.cursors) {
    Sightings sightings;
    for (SpanId span = first; span < EndListed(cursor, first); ++span) {
      const auto found = listing.host_spans.find({span, view.catalog->host(cursor.host).name()});
      if (found == listing.host_spans.end()) continue;
      const bool waits = listing.worth_waiting || found->second.state() != SpanState::kComplete;
      const bool has_turn = span >= EndOutOfTurn(cursor, first);
      if (has_turn && !waits) continue;
      for (const Source source : {Source::kAgent, Source::kExporter}) {
        if (!workload_.HasNews(cursor, name_, span, found->second, source)) continue;
        if (!workload_.TakesLateReports()) {
          if (!failed_before) failed_.erase(first);
          return std::nullopt;
        }
        try {
          const HostSpan records =
              site_.ReadRecorded(listing, *view.timeline->At(span, cursor.host), cursor.host, span, source);
          workload_.FinishLate(cursor, name_, span, RecordedPortion(found->second, source),
                               sightings.FindNew(records));
        } catch (const std::exception& error) {
          failure = error.what();
        }
      }
    }
  }
  if (!failure.empty()) throw Error("{}", failure);
  if (!failed_before) failed_.erase(first);
  return listing.may_lack_batches ? end : std::max(end, listing.next_span);
}

}  // namespace ripplemap::detector
