#include "roles/detector/rereader.h"

#include <algorithm>
#include <utility>

#include "engine/analyzer/sightings.h"
#include "plumbing/base/error.h"
#include "plumbing/base/log.h"

namespace ripplemap::detector {
namespace {

constexpr SpanId kMinuteSpans = kMinute / kSpanLength;
static_assert(kMinuteSpans <= SiteClient::kMaxListedSpans);
// A collector counts a change's age from when the question reaches it.
constexpr Micros kSlack = 5 * kSecond;

}  // namespace

Rereader::Rereader(std::string name, Site& site, Workload& workload, const Clock& clock)
    : name_(std::move(name)), site_(site), workload_(workload), clock_(clock), known_until_(clock.Steady()) {}

void Rereader::Step() {
  const bool looks = clock_.Steady() >= next_look_;
  if ((!looks && due_.empty()) || !workload_.TakesLateReports()) return;
  Workload::View view = workload_.WholeView();
  std::erase_if(view.cursors, [&](const Workload::Cursor& cursor) {
    return view.catalog->host(cursor.host).site() != name_ || cursor.next == 0;
  });
  try {
    if (looks) return FindDueMinutes(view);
    const SpanId minute = due_.extract(std::prev(due_.end())).value();
    failed_.insert(minute);
    Reread(view, minute);
    failed_.erase(minute);
  } catch (const Error& error) {
    LogWarning("late records were not looked for", {{"site", name_}, {"error", error.what()}});
  }
}

// A minute that a host has just passed is due too, since a test reads only one of a span's pieces.
void Rereader::FindDueMinutes(const Workload::View& view) {
  const Micros now = clock_.Steady();
  next_look_ = now + kPeriod;
  Micros since = known_until_;
  std::map<HostId, SpanId> positions;
  for (const Workload::Cursor& cursor : view.cursors) {
    positions[cursor.host] = cursor.next;
    const auto before = positions_.find(cursor.host);
    if (before == positions_.end()) since = std::min(since, now - kLookBack);
    const SpanId from = before == positions_.end() ? cursor.next - kLookBack / kSpanLength : before->second;
    if (from >= cursor.next) continue;
    const SpanId first = std::max({from, cursor.next - kDay / kSpanLength, SpanId{0}});
    for (SpanId minute = first - first % kMinuteSpans; minute < cursor.next; minute += kMinuteSpans)
      due_.insert(minute);
  }
  bool whole = true;
  if (!positions.empty()) {
    Listing changes = site_.ListChanges(now - since + kSlack);
    due_.merge(changes.changed_minutes);
    whole = !changes.MayLackBatches();
    const auto is_back = [&](const std::string& name) {
      return std::ranges::count(changes.unreachable, name) == 0;
    };
    if (std::ranges::any_of(missed_, is_back)) {
      due_.merge(std::exchange(partly_seen_, {}));
      missed_.clear();
    }
  }
  known_until_ = whole ? now : std::max(known_until_, now - kLookBack);
  positions_ = std::move(positions);
  due_.merge(std::exchange(failed_, {}));
}

// One host's unreadable span holds up no other.
void Rereader::Reread(const Workload::View& view, SpanId first) {
  std::vector<std::string> names;
  for (const Workload::Cursor& cursor : view.cursors) {
    if (first < cursor.next) names.push_back(view.catalog->host(cursor.host).name());
  }
  if (names.empty()) return;
  const Listing listing = site_.List(first, first + kMinuteSpans, names);
  if (listing.MayLackBatches()) {
    partly_seen_.insert(first);
    if (partly_seen_.size() > kDay / kMinute) partly_seen_.erase(partly_seen_.begin());
    missed_.insert(listing.unreachable.begin(), listing.unreachable.end());
  }
  std::string failure;
  for (const Workload::Cursor& cursor : view.cursors) {
    Sightings sightings;
    for (SpanId span = first; span < std::min(first + kMinuteSpans, cursor.next); ++span) {
      const auto found = listing.host_spans.find({span, view.catalog->host(cursor.host).name()});
      if (found == listing.host_spans.end()) continue;
      for (const Source source : {Source::kAgent, Source::kExporter}) {
        if (!workload_.HasNews(cursor, span, found->second, source)) continue;
        try {
          const HostSpan records =
              site_.ReadRecorded(listing, *view.timeline->At(span, cursor.host), cursor.host, span, source);
          workload_.FinishLate(cursor, span, RecordedPortion(found->second, source),
                               sightings.FindNew(records));
        } catch (const Error& error) {
          failure = error.what();
        }
      }
    }
  }
  if (!failure.empty()) throw Error("{}", failure);
}

}  // namespace ripplemap::detector
