// While only one machine fails, the cluster must go on within a minute.
#include <algorithm>

#include "mesh/faults/check/facts.h"
#include "mesh/faults/check/verdict.h"

namespace ripplemesh {
namespace {

constexpr Micros kLongestStandstill = ripplemap::kMinute;

// A leader that no detector reaches still publishes changes of the catalog.
bool ShowsAllSitesRunning(const Event& event) {
  const auto& sites = event.status().sites();
  return !sites.empty() && std::ranges::all_of(sites, &ripplemap::pb::ClusterStatus::Site::running);
}

bool IsPublication(const Event& event) { return event.has_publication(); }

Micros LongestTimeWithout(bool (*is_progress)(const Event&), const Fault& fault, const History& events) {
  Micros longest = 0;
  Micros last = fault.in_force();
  for (auto event = std::ranges::lower_bound(events, last, {}, &Event::at);
       event != events.end() && event->at() < fault.until(); ++event) {
    if (is_progress(*event)) longest = std::max(longest, event->at() - std::exchange(last, event->at()));
  }
  return std::max(longest, fault.until() - last);
}

}  // namespace

void CheckProgress(const History& events, Finding& finding) {
  for (const Event& event : EventsOf(events, Event::kFault)) {
    const Fault& fault = event.fault();
    if (!fault.alone() || fault.in_force() == 0 || fault.until() - fault.in_force() <= kLongestStandstill)
      continue;
    ++finding.counts["faults of one machine that lasted over a minute"];
    const std::string what = fmt::format("a {} of {}", Fault::Kind_Name(fault.kind()), fault.nodes(0));
    if (LongestTimeWithout(IsPublication, fault, events) > kLongestStandstill)
      finding.Breach(fault.began(), "nothing was published for over a minute of {}", what);
    if (LongestTimeWithout(ShowsAllSitesRunning, fault, events) > kLongestStandstill)
      finding.Breach(fault.began(), "no status showed all sites running for over a minute of {}", what);
  }
}

}  // namespace ripplemesh
