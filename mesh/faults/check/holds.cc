// The promises that the wire shows.
#include <algorithm>

#include "mesh/faults/check/facts.h"
#include "mesh/faults/check/verdict.h"

namespace ripplemesh {
namespace {

using ripplemap::kMillisecond;

constexpr Micros kLease = 50 * kMillisecond;
constexpr Micros kTimeToMissDetectors = 5 * ripplemap::kSecond;

bool StopsEvery(const std::string& role, const Fault& fault, const Nodes& nodes) {
  const auto has_role = [&](const auto& node) { return node.second.role() == role; };
  const auto is_spared = [&](const auto& node) {
    return has_role(node) && std::ranges::count(fault.nodes(), node.first) == 0;
  };
  return Stops(fault.kind()) && std::ranges::any_of(nodes, has_role) &&
         std::ranges::none_of(nodes, is_spared);
}

// An agent that can't know of earlier holds must wait until they count no longer.
void CheckForgottenBudgets(const History& events, Finding& finding) {
  const auto holds = EventsOf(events, Event::kHold);
  for (const Event& event : EventsOf(events, Event::kFault)) {
    const Fault& fault = event.fault();
    if (fault.kind() != Fault::FORGET) continue;
    ++finding.counts["budgets forgotten"];
    const auto early = std::ranges::find_if(holds, [&](const Event& held) {
      return held.hold().host() == fault.nodes(0) && held.hold().from() > fault.in_force() &&
             held.hold().from() < fault.began() + ripplemap::kMinute;
    });
    if (early == holds.end()) continue;
    finding.Breach(early->get().at(), "{} held a request {} ms after it forgot its budgets", fault.nodes(0),
                   (early->get().hold().from() - fault.in_force()) / kMillisecond);
  }
}

// How soon after the fault the host's injector must start no more holds, if it must.
std::optional<Micros> TimeToStop(const Fault& fault, const history::Node& host, const Nodes& nodes) {
  if (fault.kind() == Fault::PAUSE || StopsEvery("controller", fault, nodes) ||
      StopsEvery("etcd", fault, nodes))
    return kTimeToPause;
  if (std::ranges::count(fault.nodes(), host.name()) > 0) {
    if (Stops(fault.kind()) || fault.kind() == Fault::FREEZE) return kLease;
    if (fault.kind() == Fault::CUT) return kTimeToPause;
  }
  if (LeavesNoTwoCopies(fault, host.site(), nodes) || CutsFromCollectors(fault, host, host.site(), nodes))
    return kTimeToPause;
  if (BlindsDetectors(fault, host.site(), nodes)) return kTimeToMissDetectors;
  return std::nullopt;
}

// A site that its own detectors can't read may hold again only once those of another have taken over. The
// statuses on both sides of each later hold are asked.
void CheckUnreadSites(const History& events, const Nodes& nodes, Finding& finding) {
  const auto statuses = EventsOf(events, Event::kStatus);
  const auto holds = EventsOf(events, Event::kHold);
  for (const Event& event : EventsOf(events, Event::kFault)) {
    const Fault& fault = event.fault();
    if (fault.links().empty()) continue;
    for (const Event& held : holds) {
      if (held.at() <= fault.in_force() + kTimeToMissDetectors || held.at() >= fault.until()) continue;
      const std::string& site = nodes.at(held.hold().host()).site();
      if (!BlindsOwnDetectors(fault, site, nodes)) continue;
      ++finding.counts["holds while another site's detectors had to read"];
      // The first to end after the hold may have been made before it.
      const auto next = std::ranges::upper_bound(statuses, held.at(), {}, &Event::at);
      if (next == statuses.begin() || statuses.end() - next < 2) continue;
      const auto is_no_takeover = [&](const Event& status) {
        return std::abs(status.at() - held.at()) < kTimeToMissDetectors &&
               !ShowsTakeover(status.status(), site);
      };
      if (!std::all_of(next - 1, next + 2, is_no_takeover)) continue;
      finding.Breach(held.at(),
                     "{} began a hold {} ms after its site's detectors were cut off, and none had taken over",
                     held.hold().host(), (held.at() - fault.in_force()) / kMillisecond);
      break;
    }
  }
}

// Whether the host's agent was running, and of a release that ends overdue holds.
bool HadWatchdog(const history::Hold& hold, const History& events) {
  return std::ranges::none_of(EventsOf(events, Event::kFault), [&](const Event& event) {
    const Fault& fault = event.fault();
    if (std::ranges::count(fault.nodes(), hold.host()) == 0 || fault.until() < hold.from()) return false;
    return fault.kind() == Fault::UPGRADE || (fault.began() <= hold.until() && fault.kind() != Fault::CUT &&
                                              fault.kind() != Fault::PARTIAL_CUT);
  });
}

}  // namespace

void CheckBudget(const History& events, Finding& finding) {
  CheckForgottenBudgets(events, finding);
  for (const Event& event : EventsOf(events, Event::kHold)) {
    const history::Hold& hold = event.hold();
    const Micros length = hold.until() - hold.from();
    ++finding.counts[hold.reply() ? "replies held" : "requests held"];
    finding.counts["datagrams held"] += hold.udp();
    uint64_t& longest = finding.counts[kLongestHoldSeen];
    longest = std::max(longest, static_cast<uint64_t>(length));
    if (length <= kLongestHold) continue;
    const Micros stalled =
        hold.stalled() - (hold.rescuable() > 0 && HadWatchdog(hold, events) ? hold.rescuable() : 0);
    const std::string text = fmt::format("{} held a {} for {} us, and the machine stalled for {} us of it",
                                         hold.host(), hold.reply() ? "reply" : "request", length, stalled);
    if (length - stalled <= kLongestHold) {
      finding.BreachDuringStall(hold.from(), text);
    } else {
      finding.Breach(hold.from(), "{}", text);
    }
  }
  for (const Event& event : EventsOf(events, Event::kWireTotals)) {
    const history::WireTotals& totals = event.wire_totals();
    finding.counts["requests"] += totals.requests();
    if (totals.over_budget() + totals.held_twice() + totals.dropped_by_capture() == 0) continue;
    finding.Breach(event.at(),
                   "{}: {} holds over 2%, {} requests held twice, {} packets missed by the capture",
                   totals.host(), totals.over_budget(), totals.held_twice(), totals.dropped_by_capture());
  }
}

void CheckFailedInjectors(const History& events, Finding& finding) {
  for (const Event& event : EventsOf(events, Event::kWireTotals)) {
    const history::WireTotals& totals = event.wire_totals();
    if (totals.stranded() > 0)
      finding.Breach(event.at(), "{} never released {} held packets", totals.host(), totals.stranded());
  }
  const Nodes nodes = NodesOf(events);
  CheckUnreadSites(events, nodes, finding);
  std::map<std::string, std::vector<Micros>> holds;
  for (const Event& event : EventsOf(events, Event::kHold))
    holds[event.hold().host()].push_back(event.hold().from());
  for (const Event& event : EventsOf(events, Event::kFault)) {
    const Fault& fault = event.fault();
    for (const auto& [host, times] : holds) {
      const std::optional<Micros> grace = TimeToStop(fault, nodes.at(host), nodes);
      if (!grace || fault.in_force() == 0 || fault.in_force() + *grace >= fault.until()) continue;
      const auto late = std::ranges::upper_bound(times, fault.in_force() + *grace);
      ++finding.counts["times that an injector had to stop"];
      finding.counts["while it was holding"] +=
          std::ranges::upper_bound(times, fault.began() - kTimeToPause) < late;
      if (late == times.end() || *late >= fault.until()) continue;
      finding.Breach(*late, "{} began a hold {} ms after a {}", host,
                     (*late - fault.in_force()) / kMillisecond, Fault::Kind_Name(fault.kind()));
    }
  }
}

}  // namespace ripplemesh
