#include "engine/mapper/heirs.h"

#include <algorithm>
#include <set>

namespace ripplemap {
namespace {

HostId HeirOfName(const Catalog& catalog, const std::string& name) {
  if (const HostId host = catalog.FindHost(name); host != kNoHost) return host;
  for (HostId host = 0; host < catalog.host_count(); ++host) {
    if (catalog.host(host).name() == name) return HeirOfHost(catalog, host);
  }
  return kNoHost;
}

void AddServicesAt(const Catalog& catalog, HostId host, const pb::Catalog::Listener& listener,
                   std::set<ServiceId>& services) {
  const std::optional<Address> named = Address::Parse(listener.address());
  for (const Address& address : named ? std::vector{*named} : catalog.OwnAddresses(host)) {
    for (const Destination& to : DestinationsOf({.address = address,
                                 .port = static_cast<uint16_t>(listener.port()),
                                 .protocol = listener.protocol()}))
      services.insert(catalog.FindServer(host, to).service);
  }
}

}  // namespace

HostId HeirOfHost(const Catalog& catalog, HostId host) {
  if (!catalog.host(host).retired()) return host;
  for (const std::string& text : catalog.host(host).addresses()) {
    const HostId heir = catalog.FindHost(Address::Parse(text).value_or(Address()));
    if (heir != kNoHost) return heir;
  }
  return kNoHost;
}

std::vector<ServiceId> HeirsOfService(const Catalog& catalog, ServiceId service) {
  const pb::Catalog::Service& entry = catalog.service(service);
  if (!entry.retired()) return {service};
  std::vector<pb::Catalog::Listener> listeners(entry.listeners().begin(), entry.listeners().end());
  if (entry.port() != 0) listeners.emplace_back().set_port(entry.port());
  std::set<ServiceId> heirs;
  for (const std::string& name : entry.hosts()) {
    const HostId host = HeirOfName(catalog, name);
    for (const pb::Catalog::Listener& listener : listeners) {
      if (host != kNoHost && (listener.host().empty() || listener.host() == name))
        AddServicesAt(catalog, host, listener, heirs);
    }
  }
  heirs.erase(kNoService);
  return {heirs.begin(), heirs.end()};
}

ServiceId HeirOfSocket(const Catalog& catalog, HostId host, const Destination& socket) {
  const ServiceId local = host == kNoHost ? kNoService : catalog.FindService(host, socket);
  if (local != kNoService || catalog.IsContainers(socket.address)) return local;
  return catalog.FindServer(host, socket).service;
}

}  // namespace ripplemap
