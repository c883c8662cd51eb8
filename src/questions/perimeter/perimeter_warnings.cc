// Where a perimeter is wider or leakier than its answer would suggest.
#include <fmt/format.h>

#include <algorithm>

#include "engine/catalog/instances.h"
#include "questions/perimeter/perimeter.h"

namespace ripplemap::perimeter {

void Perimeter::WarnOfContainers() {
  if (request_.pods || Uncatalogued() != kNoService) return;
  const Catalog& catalog = graph_.catalog();
  const auto at_container = [&](const pb::Catalog::Listener& listener) {
    const std::optional<Address> address = Address::Parse(listener.address());
    return address && !listener.shared() && catalog.IsContainers(*address);
  };
  for (const auto& member : members_) {
    const pb::Catalog::Service& service = graph_.entry(member.first);
    if (service.program().container().empty() || catalog.PortsOf(member.first).empty() ||
        std::ranges::any_of(service.listeners(), at_container) ||
        std::ranges::none_of(catalog.HostsOf(member.first), [&](HostId host) {
          return ContainerSockets(catalog, member.first, host).empty();
        }))
      continue;
    risks_.insert({Risk::kContainers, fmt::format("NOT GUARDED: {} runs in a container. If that has an "
                                                  "address of its own, a machine with a route to "
                                                  "it gets past the rules. List it in the catalog.",
                                                  service.name())});
  }
  const auto may_route = std::ranges::count_if(
      hosts_, [this](HostId host) { return IsSealed(host) && !OtherAddressesOf(host).empty(); });
  if (may_route == 0 || !request_.container_links.empty()) return;
  risks_.insert({Risk::kContainers,
                 fmt::format("NOT GUARDED: on {} with containers or unlisted addresses, egress limits miss a "
                             "container that gets a "
                             "new address and is not masqueraded. Name its interface with --container-link.",
                             query::Count(may_route, "host"))});
}

// Only a member's own host is sure to record each of its calls.
void Perimeter::WarnOfMissingClients() {
  std::vector<HostId> silent;
  std::ranges::copy_if(hosts_, std::back_inserter(silent),
                       [this](HostId id) { return graph_.IsSilent(id) || graph_.IsPartlyWatched(id); });
  for (const auto& [id, sockets] : stopped_) {
    if (!HostsAMember(id) && (graph_.IsSilent(id) || graph_.catalog().host(id).silent_since_us() != 0))
      silent.push_back(id);
  }
  if (!silent.empty()) {
    risks_.insert(
        {Risk::kSilent,
         fmt::format("MAY CUT: no complete records come from {} inside, such as {}, so the map may "
                     "lack calls that the rules would cut.",
                     query::Count(silent.size(), "host"), graph_.catalog().host(silent.front()).name())});
  }
  const auto is_nameless = [](const Unproven& one) {
    return one.cut && one.inward && !one.passage.complete();
  };
  if (silent.empty() && std::ranges::any_of(unproven_, is_nameless))
    risks_.insert(
        {Risk::kSilent, "MAY CUT: the map can't name all the clients, and the rules cut the rest."});
}

void Perimeter::AddWarnings() {
  if (!undelivered_.empty()) {
    summary_.add_warnings(fmt::format(
        "UNDELIVERED: {} of datagrams never reached the service from their senders' own addresses, so the "
        "rules don't admit those for them. The review list has their lines.",
        query::Count(undelivered_.size(), "channel")));
  }
  WarnOfMissingClients();
  WarnOfContainers();
  WarnOfCallingPods();
  std::vector<HostId> shared;
  std::ranges::copy_if(hosts_, std::back_inserter(shared), [this](HostId id) { return !IsSealed(id); });
  if (request_.egress && !request_.pods && !shared.empty()) {
    std::vector<std::string> outside;
    for (const ServiceId id : graph_.catalog().ServicesOn(shared.front())) {
      if (!IsInside(id)) outside.push_back(graph_.name(id));
    }
    summary_.add_warnings(
        fmt::format("NO EGRESS LIMITS on {}, where services outside the perimeter run too, such as {} on {}.",
                    query::Count(shared.size(), "host"), fmt::join(outside, ", "),
                    graph_.catalog().host(shared.front()).name()));
  }
  const auto prefixes = std::ranges::count_if(
      unproven_, [](const Unproven& one) { return one.passage.IsOfPrefix() && !one.cut && !one.reviewed; });
  if (prefixes > 0) {
    summary_.add_warnings(fmt::format(
        "WIDER THAN SEEN: there were too many outside clients to list, so addresses that never called are "
        "admitted too, by {}. With --strict, only reviewed prefixes are admitted.",
        query::Count(prefixes, "rule")));
  }
}

}  // namespace ripplemap::perimeter
