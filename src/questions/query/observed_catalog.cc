#include "questions/query/observed_catalog.h"

#include <map>
#include <set>

#include "engine/catalog/catalog.h"

namespace ripplemap::query {
namespace {

using Listener = pb::Catalog::Listener;
using ServicesBySocket = std::map<Destination, std::set<std::string>>;

// `port` is 0 for all of them.
void Forget(const std::string& text, uint32_t port, ServicesBySocket& seen) {
  const std::optional<Address> address = Address::Parse(text);
  if (!address) return;
  for (auto next = seen.lower_bound({.address = *address});
       next != seen.end() && next->first.address == *address;) {
    next = port == 0 || next->first.port == port ? seen.erase(next) : std::next(next);
  }
}

void ForgetListed(const pb::Catalog& catalog, ServicesBySocket& seen) {
  for (const pb::Catalog::Host& host : catalog.hosts()) {
    if (host.retired()) continue;
    for (const std::string& address : host.addresses()) Forget(address, 0, seen);
  }
  for (const pb::Catalog::Service& service : catalog.services()) {
    if (service.retired()) continue;
    for (const Listener& listener : service.listeners())
      Forget(listener.address(), listener.shared() ? listener.port() : 0, seen);
  }
}

}  // namespace

pb::Catalog ObservedCatalog(const pb::Map& map) {
  pb::Catalog catalog = map.catalog();
  ServicesBySocket seen;
  for (const pb::UnlistedListener& listener : map.unlisted_listeners()) {
    const std::optional<Address> address = Address::Parse(listener.address());
    if (!address || *address == Address() || address->IsLoopback() || listener.port() == 0 ||
        listener.port() > UINT16_MAX)
      continue;
    seen[{*address, static_cast<uint16_t>(listener.port()), listener.udp()}].insert(listener.service());
  }
  if (seen.empty()) return catalog;
  ForgetListed(catalog, seen);

  std::map<std::string, std::vector<Destination>> by_service;
  for (const auto& [socket, services] : seen) {
    if (services.size() == 1) by_service[*services.begin()].push_back(socket);
  }
  for (pb::Catalog::Service& service : *catalog.mutable_services()) {
    const auto found = by_service.find(service.name());
    if (service.retired() || found == by_service.end()) continue;
    for (const Destination& socket : found->second) {
      Listener& listener = *service.add_listeners();
      listener.set_address(socket.address.ToString());
      listener.set_port(socket.port);
      listener.set_protocol(socket.udp ? Listener::UDP : Listener::TCP);
      listener.set_shared(true);
    }
  }
  return catalog;
}

}  // namespace ripplemap::query
