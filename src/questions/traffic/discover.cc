#include "questions/traffic/discover.h"

#include <fmt/format.h>

#include <set>

#include "engine/catalog/catalog.h"

namespace ripplemap::traffic {
namespace {

class Drafter {
 public:
  Drafter(const Traffic& traffic, const pb::Catalog& known)
      : traffic_(traffic), known_(known), draft_(known) {
    for (pb::Catalog::Host& host : *draft_.mutable_hosts()) {
      if (!host.retired()) hosts_[host.name()] = &host;
    }
  }

  // Returns the name of the host that has the address.
  std::string AddAddress(const Address& address) {
    if (const HostId id = known_.FindHost(address); id != kNoHost) return known_.host(id).name();
    const auto reporter = traffic_.reporters.find(address);
    const std::string name = reporter == traffic_.reporters.end() ? address.ToString() : reporter->second;
    pb::Catalog::Host*& host = hosts_[name];
    if (host == nullptr) (host = draft_.add_hosts())->set_name(name);
    if (added_.insert(address).second) host->add_addresses(address.ToString());
    return name;
  }

  void AddListener(const Address& address, uint16_t port) {
    const std::string host = AddAddress(address);
    if (known_.FindService(known_.FindHost(host), {.port = port}) == kNoService) listeners_[port].insert(host);
  }

  pb::Catalog Finish() {
    for (const auto& [port, hosts] : listeners_) {
      std::string name = fmt::format("port-{}", port);
      for (int n = 2; known_.FindService(name) != kNoService; ++n) name = fmt::format("port-{}-{}", port, n);
      pb::Catalog::Service* service = draft_.add_services();
      service->set_name(name);
      service->set_port(port);
      service->mutable_hosts()->Add(hosts.begin(), hosts.end());
      (*service->mutable_labels())["discovered"] = "yes";
    }
    return std::move(draft_);
  }

 private:
  const Traffic& traffic_;
  const Catalog known_;
  pb::Catalog draft_;
  std::map<std::string, pb::Catalog::Host*> hosts_;
  std::set<Address> added_;
  std::map<uint16_t, std::set<std::string>> listeners_;
};

}  // namespace

pb::Catalog DiscoverCatalog(const Traffic& traffic, const pb::Catalog& known) {
  Drafter drafter(traffic, known);
  for (const auto& [address, host] : traffic.reporters) drafter.AddAddress(address);
  for (const auto& [channel, count] : traffic.connections) {
    if (channel.server.IsLoopback() || channel.port == 0) continue;
    // Where hosts report their own flows, a server that reports none is someone else's.
    if (traffic.reporters.empty() || traffic.reporters.contains(channel.server)) {
      drafter.AddListener(channel.server, channel.port);
    }
  }
  return drafter.Finish();
}

}  // namespace ripplemap::traffic
