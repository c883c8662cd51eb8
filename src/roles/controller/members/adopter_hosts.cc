// The adopter's hosts: their addresses, their silence and their retirement.
#include <algorithm>

#include "plumbing/base/error.h"
#include "roles/controller/members/adopter.h"

namespace ripplemap::controller {

void RetireHost(const std::string& name, pb::Catalog& catalog) {
  const auto host = std::ranges::find(*catalog.mutable_hosts(), name, &pb::Catalog::Host::name);
  if (host == catalog.mutable_hosts()->end()) throw Error("the cluster has no host {:?}", name);
  if (host->retired()) return;
  if (host->source().empty())
    throw Error("the catalog's file lists {}; take it out, and run `ripplemap catalog apply --retire`", name);
  if (host->source() != kAgentsSource)
    throw Error("{} is a node of {}, and is retired when its Node is deleted", name, host->source());
  for (const pb::Catalog::Service& service : catalog.services()) {
    if (!service.retired() && std::ranges::count(service.hosts(), name) > 0)
      throw Error("the catalog's file has {} on {}; take that out and apply it first", service.name(), name);
  }
  host->set_retired(true);
  host->set_retired_by_command(true);
}

bool Adopter::IsDueToRetire(const pb::Catalog::Host& host, Micros now) {
  return host.source() == kAgentsSource && host.silent_since_us() != 0 &&
         now - host.silent_since_us() > kRetireAfter;
}

std::map<std::string, std::vector<std::string>> Adopter::AwardAddresses() const {
  struct Claimants {
    std::set<std::string> present;
    std::set<std::string> silent;
  };
  std::map<Address, Claimants> claims;
  for (const auto& [name, host] : hosts_) {
    const HostId id = catalog_.FindHost(name);
    const bool speaks = host.report && !host.silent;
    if (!speaks && id == kNoHost) continue;
    for (const std::string& text : speaks ? host.report->addresses() : catalog_.host(id).addresses()) {
      const std::optional<Address> address = Address::Parse(text);
      if (address && !address->IsLoopback() && *address != Address())
        (host.silent ? claims[*address].silent : claims[*address].present).insert(name);
    }
  }
  for (const pb::Catalog::Service& service : catalog_.data().services()) {
    for (const pb::Catalog::Listener& listener : service.listeners()) {
      if (!service.retired()) claims.erase(Address::Parse(listener.address()).value_or(Address()));
    }
  }
  std::map<std::string, std::vector<std::string>> awarded;
  for (const auto& [address, claimants] : claims) {
    const HostId owner = catalog_.listed().FindHost(address);
    const std::set<std::string>& best = claimants.present.empty() ? claimants.silent : claimants.present;
    if (best.size() == 1 && (owner == kNoHost || catalog_.host(owner).source() == kAgentsSource))
      awarded[*best.begin()].push_back(address.ToString());
  }
  return awarded;
}

void Adopter::ReviewHosts(Micros now, pb::SourceReport& report) {
  std::map<std::string, std::vector<std::string>> awarded = AwardAddresses();
  silences_.clear();
  for (HostId id = 0; id < catalog_.host_count(); ++id) {
    const auto found = hosts_.find(catalog_.host(id).name());
    if (found == hosts_.end()) continue;
    Host& host = found->second;
    pb::Catalog::Host entry = catalog_.host(id);
    if (entry.source() == kAgentsSource) {
      *entry.mutable_addresses() = {awarded[entry.name()].begin(), awarded[entry.name()].end()};
      if (host.report && !host.silent) entry.clear_silent_since_us();
      if (entry.silent_since_us() == 0 && now - host.heard_at > kNoteAfter)
        entry.set_silent_since_us(host.heard_at);
      entry.set_retired(entry.retired_by_command() || IsDueToRetire(entry, now));
      if (entry.silent_since_us() != catalog_.host(id).silent_since_us())
        silences_[entry.name()] = entry.silent_since_us();
    }
    if (entry.retired() || !MayAdoptOn(entry, catalog_.data())) {
      if (!std::exchange(host.told, "").empty()) report.add_gone_hosts(entry.name());
      continue;
    }
    pb::SourceHost node;
    node.set_name(entry.name());
    node.set_site(entry.site());
    node.set_spared(host.spared);
    *node.mutable_addresses() = entry.addresses();
    if (host.silent && !host.placed.empty()) {
      node.set_doubt("its agent no longer reaches the controllers' join port");
      node.set_doubted_since_us(host.last_heard());
    }
    if (std::exchange(host.told, node.SerializeAsString()) != node.SerializeAsString())
      *report.add_hosts() = node;
  }
}

}  // namespace ripplemap::controller
