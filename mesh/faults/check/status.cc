// The status must say what is paused or refused.
#include <absl/strings/match.h>

#include <algorithm>
#include <set>

#include "mesh/faults/check/facts.h"
#include "mesh/faults/check/verdict.h"

namespace ripplemesh {
namespace {

using Status = ripplemap::pb::ClusterStatus;

constexpr Micros kTimeToNotice = 8 * ripplemap::kSecond;
// The capture sees a packet a little before and after the agent times it.
constexpr Micros kWireBeyondAgent = 500;
constexpr std::string_view kOverrunsProblem = "holds that have lasted over 5 ms: ";
// After an overrun, a host begins no hold between these two times.
constexpr Micros kTimeToRest = 200 * ripplemap::kMillisecond;
constexpr Micros kShortestRest = 29 * ripplemap::kSecond;

bool Names(const Status& status, const std::string& subject) {
  return std::ranges::any_of(status.problems(), [&](const Status::Problem& problem) {
    const bool named = problem.subject().find(subject) != std::string::npos ||
                       std::ranges::count(problem.hosts(), subject) > 0;
    return named && !problem.reason().empty();
  });
}

// Whether it is an agent that the catalog always expects.
bool IsMissed(const history::Node& node) { return node.role() == "agent" && !node.changes_holder(); }

bool Shows(const Status& status, const Fault& fault, const Nodes& nodes) {
  if (fault.kind() == Fault::PAUSE) return status.policy().paused();
  for (const auto& [name, node] : nodes) {
    const bool unread =
        BlindsDetectors(fault, node.site(), nodes) ||
        (BlindsOwnDetectors(fault, node.site(), nodes) && !ShowsTakeover(status, node.site()));
    const bool site_stops =
        LeavesNoTwoCopies(fault, node.site(), nodes) || (unread && !status.detectors().empty());
    if (site_stops && !Names(status, "site " + node.site())) return false;
    if (IsMissed(node) && CutsFromCollectors(fault, node, node.site(), nodes) && !Names(status, name))
      return false;
  }
  if (fault.kind() == Fault::PARTIAL_CUT) {
    return std::ranges::all_of(fault.links(), [&](const Fault::Link& link) {
      const bool between_collectors =
          nodes.at(link.from()).role() == "collector" && nodes.at(link.to()).role() == "collector";
      return !between_collectors || Names(status, link.from()) || Names(status, link.to());
    });
  }
  return std::ranges::all_of(fault.nodes(), [&](const std::string& name) {
    const std::string& role = nodes.at(name).role();
    const bool must_show = IsMissed(nodes.at(name)) || role == "collector" ||
                           (role == "controller" && fault.kind() != Fault::FULL_DISK) ||
                           (role == "detector" && !status.detectors().empty());  // only a leader knows
    return !must_show || Names(status, name);
  });
}

size_t OverrunsShown(const Status& status, const std::string& host) {
  for (const Status::Problem& problem : status.problems()) {
    if (std::ranges::count(problem.hosts(), host) > 0 && problem.reason().starts_with(kOverrunsProblem))
      return std::stoull(problem.reason().substr(kOverrunsProblem.size()));
  }
  return 0;
}

bool IsRunning(const Status& status, const std::string& site) {
  const auto found = std::ranges::find(status.sites(), site, &Status::Site::name);
  return found != status.sites().end() && found->running();
}

// When the agent next stops or is cut off, after which it may never report what it has counted.
Micros NextFaultOf(const std::string& host, Micros after, const History& events) {
  Micros next = kNever;
  for (const Event& event : EventsOf(events, Event::kFault)) {
    const Fault& fault = event.fault();
    if (fault.until() > after && std::ranges::count(fault.nodes(), host) > 0)
      next = std::min(next, fault.began());
  }
  return next;
}

// When the status first counted each of the host's overruns. A count falls while its site's collectors are
// out of reach, so only a new peak is news.
std::multiset<Micros> OverrunsCounted(const std::string& host, const History& events) {
  std::multiset<Micros> counted;
  for (const Event& event : EventsOf(events, Event::kStatus)) {
    while (counted.size() < OverrunsShown(event.status(), host)) counted.insert(event.at());
  }
  return counted;
}

size_t CountStoppedByStalls(const History& events) {
  std::set<std::string> hosts;
  for (const Event& event : EventsOf(events, Event::kStatus)) {
    for (const Status::Problem& problem : event.status().problems()) {
      if (absl::StrContains(problem.reason(), "timers run too late") ||
          absl::StrContains(problem.reason(), "resting"))
        hosts.insert(problem.hosts().begin(), problem.hosts().end());
    }
  }
  return hosts.size();
}

void CheckRest(const history::Hold& overrun, Micros end, const History& events, Finding& finding) {
  for (const Event& event : EventsOf(events, Event::kHold)) {
    const history::Hold& hold = event.hold();
    const Micros after = hold.from() - overrun.until();
    if (hold.host() != overrun.host() || hold.from() >= end || after <= kTimeToRest || after >= kShortestRest)
      continue;
    return finding.Breach(hold.from(), "{} held again {} ms after a hold of over 5 ms", hold.host(),
                          after / ripplemap::kMillisecond);
  }
}

}  // namespace

void CheckOverrunsShown(const History& events, Finding& finding) {
  const Nodes nodes = NodesOf(events);
  finding.counts[kStoppedByStalls] = CountStoppedByStalls(events);
  std::map<std::string, std::multiset<Micros>> unclaimed;
  for (const Event& event : EventsOf(events, Event::kHold)) {
    const history::Hold& hold = event.hold();
    if (hold.until() - hold.from() <= kLongestHold + kWireBeyondAgent) continue;
    const Micros end = NextFaultOf(hold.host(), hold.from(), events);
    CheckRest(hold, end, events, finding);
    const auto answers = std::ranges::count_if(EventsOf(events, Event::kStatus), [&](const Event& later) {
      return later.at() > hold.from() + kTimeToNotice && later.at() < end &&
             IsRunning(later.status(), nodes.at(hold.host()).site());
    });
    std::multiset<Micros>& counts =
        unclaimed.try_emplace(hold.host(), OverrunsCounted(hold.host(), events)).first->second;
    const auto count = counts.lower_bound(hold.from());
    const bool shown = count != counts.end() && *count < end;
    if (shown && answers >= 2) counts.erase(count);
    finding.counts["holds over 5 ms that the status showed"] += shown;
    if (shown || answers < 2) continue;
    finding.Breach(hold.from(), "the status never showed that {} held for {} us", hold.host(),
                   hold.until() - hold.from());
  }
}

void CheckStatus(const History& events, Finding& finding) {
  const Nodes nodes = NodesOf(events);
  for (const Event& event : EventsOf(events, Event::kFault)) {
    const Fault& fault = event.fault();
    if (fault.in_force() == 0 || fault.kind() == Fault::CLOCK_JUMP) continue;
    const auto first = std::ranges::lower_bound(events, fault.in_force() + kTimeToNotice, {}, &Event::at);
    int answers = 0;
    bool shown = false;
    for (auto later = first; later != events.end() && later->at() < fault.until(); ++later) {
      if (!later->has_status()) continue;
      ++answers;
      shown = shown || Shows(later->status(), fault, nodes);
    }
    // A single answer may have been on its way for long.
    if (answers < 2) continue;
    ++finding.counts["long faults looked for in the status"];
    if (shown) continue;
    finding.Breach(fault.began(), "the status did not show a {} of [{}]", Fault::Kind_Name(fault.kind()),
                   fmt::join(fault.nodes(), ", "));
  }
}

}  // namespace ripplemesh
