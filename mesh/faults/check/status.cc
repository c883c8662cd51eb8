// The status must say what is paused or refused.
#include <algorithm>

#include "mesh/faults/check/facts.h"
#include "mesh/faults/check/verdict.h"

namespace ripplemesh {
namespace {

using Status = ripplemap::pb::ClusterStatus;

constexpr Micros kTimeToNotice = 8 * ripplemap::kSecond;

bool Names(const Status& status, const std::string& subject) {
  return std::ranges::any_of(status.problems(), [&](const Status::Problem& problem) {
    const bool named = problem.subject().find(subject) != std::string::npos ||
                       std::ranges::count(problem.hosts(), subject) > 0;
    return named && !problem.reason().empty();
  });
}

bool Shows(const Status& status, const Fault& fault, const Nodes& nodes) {
  if (fault.kind() == Fault::PAUSE) return status.policy().paused();
  for (const auto& [name, node] : nodes) {
    const bool unread =
        BlindsDetectors(fault, node.site(), nodes) ||
        (BlindsOwnDetectors(fault, node.site(), nodes) && !ShowsTakeover(status, node.site()));
    const bool site_stops =
        LeavesNoTwoCopies(fault, node.site(), nodes) || (unread && !status.detectors().empty());
    if (site_stops && !Names(status, "site " + node.site())) return false;
    if (node.role() == "agent" && CutsFromCollectors(fault, node, node.site(), nodes) && !Names(status, name))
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
    const bool must_show = role == "agent" || role == "collector" ||
                           (role == "controller" && fault.kind() != Fault::FULL_DISK) ||
                           (role == "detector" && !status.detectors().empty());  // only a leader knows
    return !must_show || Names(status, name);
  });
}

}  // namespace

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
