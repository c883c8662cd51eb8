// What the reviewed list's `deny` lines take from the admitted clients, and where they can't.
#include <fmt/format.h>

#include <algorithm>

#include "questions/perimeter/perimeter.h"

namespace ripplemap::perimeter {

AddressSet Perimeter::AllSourcesOf(const Passage& passage) const {
  AddressSet sources = SourcesOf(graph_, passage);
  const auto& unlisted = members_.at(passage.to).clients.unlisted;
  const auto add = [&](HostId host) {
    if (const auto found = unlisted.find(host); found != unlisted.end()) sources.Add(found->second);
  };
  if (passage.host != kNoHost) {
    add(passage.host);
  } else if (passage.from != kNoService) {
    std::ranges::for_each(graph_.HostsOf(passage.from), add);
  }
  return sources;
}

AddressSet Perimeter::Undeniable(ServiceId id) const {
  AddressSet kept;
  const auto keep = [&](ServiceId caller) {
    if (request_.pods && MayBePods(caller)) return;  // it is admitted by label
    kept.Add(SourcesOfService(caller));
    kept.Add(AllSourcesOf({.from = caller, .to = id}));
  };
  for (const query::Call& call : graph_.Callers(id)) {
    if (call.edge != nullptr) keep(call.other);
  }
  for (const ServiceId caller : members_.at(id).clients.services) {
    if (clusters_.OfService(caller) != nullptr) keep(caller);  // it may move to any node
  }
  for (const Passage& line : list_.allowed) {
    if (line.to == id && line.from != kNoService) keep(line.from);
    if (line.to == id && line.host != kNoHost) kept.Add(AllSourcesOf(line));
  }
  if (request_.pods) return kept;
  kept.Add(inside_addresses_);
  for (const auto& [host, addresses] : members_.at(id).clients.unlisted) {
    if (HostsAMember(host)) kept.Add(addresses);
  }
  return kept;
}

bool Perimeter::Deny(const Passage& line, const AddressSet& undeniable) {
  Clients& clients = members_.at(line.to).clients;
  if (line.from != kNoService)
    return !clients.services.contains(line.from) && (request_.pods || !inside_[line.from]);
  const AddressSet sources = AllSourcesOf(line);
  clients.denied.Add(sources.Without(undeniable).Without(clients.outsiders));
  // A narrower line is a deliberate exception to an `address` line.
  return sources.Within(undeniable).empty() && (line.addresses || sources.Within(clients.outsiders).empty());
}

void Perimeter::ApplyDenials() {
  std::set<std::string> warnings;
  std::map<ServiceId, AddressSet> undeniable;
  for (const Passage& line : list_.denied) {
    if (!members_.contains(line.to)) continue;
    if (!undeniable.contains(line.to)) undeniable[line.to] = Undeniable(line.to);
    if (Deny(line, undeniable[line.to])) continue;
    const std::string text = ToLine(graph_, line);
    risks_.insert(
        {Risk::kLeaks,
         fmt::format("NOT DENIED: the call {} is admitted, with a client that is proved, inside, a cluster's "
                     "or allowed by another line.",
                     text.substr(text.find(' ') + 1))});
  }
  for (Unproven& traffic : unproven_) {
    const Passage& passage = traffic.passage;
    if (traffic.cut || passage.addresses || !undeniable.contains(passage.to)) continue;
    if (AllSourcesOf(passage).Within(members_.at(passage.to).clients.denied).empty()) continue;
    traffic.cut = true;
    warnings.insert(
        fmt::format("PARTLY DENIED: the call {} -> {} is cut from the addresses that the list denies, and "
                    "admitted from its "
                    "others.",
                    traffic.client, traffic.server));
  }
  for (const std::string& warning : warnings) summary_.add_warnings(warning);
}

}  // namespace ripplemap::perimeter
