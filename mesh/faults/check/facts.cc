#include "mesh/faults/check/facts.h"

#include <algorithm>

namespace ripplemesh {
namespace {

std::vector<history::Node> NodesLike(const std::string& role, const std::string& site, const Nodes& nodes) {
  std::vector<history::Node> found;
  for (const auto& [name, node] : nodes) {
    if (node.role() == role && node.site() == site) found.push_back(node);
  }
  return found;
}

// A connection needs both directions.
bool Severs(const Fault& fault, const history::Node& a, const history::Node& b) {
  return std::ranges::any_of(fault.links(), [&](const Fault::Link& link) {
    return std::minmax(link.from(), link.to()) == std::minmax(a.name(), b.name());
  });
}

}  // namespace

Nodes NodesOf(const History& events) {
  Nodes nodes;
  for (const Event& event : EventsOf(events, Event::kNode))
    (nodes[event.node().name()] = event.node()).set_machine(event.node().name());
  for (const Event& event : EventsOf(events, Event::kMachine)) {
    for (const std::string& name : event.machine().nodes()) nodes[name].set_machine(event.machine().nodes(0));
  }
  return nodes;
}

bool LeavesNoTwoCopies(const Fault& fault, const std::string& site, const Nodes& nodes) {
  std::vector<history::Node> running = NodesLike("collector", site, nodes);
  bool touched = std::erase_if(running, [&](const history::Node& node) {
                   return (Stops(fault.kind()) || fault.kind() == Fault::FREEZE) &&
                          std::ranges::count(fault.nodes(), node.name()) > 0;
                 }) > 0;
  for (const history::Node& a : running) {
    for (const history::Node& b : running) {
      if (a.machine() == b.machine()) continue;
      if (!Severs(fault, a, b)) return false;
      touched = true;
    }
  }
  return touched;
}

bool CutsFromCollectors(const Fault& fault, const history::Node& node, const std::string& site,
                        const Nodes& nodes) {
  const std::vector<history::Node> collectors = NodesLike("collector", site, nodes);
  return !collectors.empty() &&
         std::ranges::all_of(collectors, [&](const auto& other) { return Severs(fault, node, other); });
}

bool BlindsDetectors(const Fault& fault, const std::string& site, const Nodes& nodes) {
  bool any = false;
  for (const auto& [name, node] : nodes) {
    if (node.role() != "detector") continue;
    if (!CutsFromCollectors(fault, node, site, nodes)) return false;
    any = true;
  }
  return any;
}

bool BlindsOwnDetectors(const Fault& fault, const std::string& site, const Nodes& nodes) {
  Nodes of_site = nodes;
  std::erase_if(of_site, [&](const auto& node) { return node.second.site() != site; });
  return BlindsDetectors(fault, site, of_site);
}

bool ShowsTakeover(const ripplemap::pb::ClusterStatus& status, const std::string& site) {
  std::map<std::string, uint32_t> analysed;
  for (const auto& detector : status.detectors()) analysed[detector.site()] += detector.hosts();
  return std::ranges::any_of(status.sites(), [&](const auto& other) {
    return other.name() != site && analysed[other.name()] > other.hosts();
  });
}

std::string PayerOf(const history::LoggedHold& hold) {
  if (hold.payer() == history::LoggedHold::UNKNOWN) return "";
  return hold.payer() == history::LoggedHold::CALLEE ? hold.callee() : hold.caller();
}

std::map<std::string, std::vector<SentBatch>> SentBatches(const History& events) {
  std::map<std::string, std::vector<SentBatch>> sent;
  std::map<std::string, uint64_t> acknowledged;
  for (const Event& event : events) {
    if (event.has_sent()) sent[event.sent().host()].push_back({event.sent(), event.at()});
    if (!event.has_acknowledged()) continue;
    const std::string& host = event.acknowledged().host();
    for (uint64_t& next = acknowledged[host]; next < event.acknowledged().batches(); ++next) {
      sent[host].at(next).acknowledged = event.at();
    }
  }
  return sent;
}

}  // namespace ripplemesh
