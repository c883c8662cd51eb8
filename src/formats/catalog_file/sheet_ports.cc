#include "formats/catalog_file/sheet_ports.h"

#include <algorithm>
#include <set>
#include <utility>

#include "plumbing/base/address.h"

namespace ripplemap::catalog_file {
namespace {

// Who has a port on a host, and beside which addresses.
struct Users {
  std::set<std::string> services;
  std::set<std::string> addresses;

  bool ToldApartByAddress() const {
    return services.size() > 1 && addresses.size() > 1 && !addresses.contains("");
  }
};

using UsersByPort = std::map<std::pair<std::string, std::string>, Users>;  // by host and port

// One listener for each instance and port.
std::vector<Listener> ListInstances(const pb::Catalog::Service& service,
                                    const std::vector<SheetPorts::Row>& rows, const UsersByPort& users) {
  std::vector<Listener> listeners;
  std::set<std::string> with_port;
  for (const SheetPorts::Row& row : rows) {
    for (const std::string& host : row.hosts) {
      for (Listener listener : row.ports) {
        const bool bound =
            listener.address().empty() && users.at({host, FormatPort(listener)}).ToldApartByAddress();
        if (bound) listener.set_address(row.address);
        if (!listener.shared()) with_port.insert(host);
        listeners.emplace_back(listener).set_host(host);
      }
    }
  }
  const auto has_own = [](const SheetPorts::Row& row) {
    return !std::ranges::all_of(row.ports, &Listener::shared);
  };
  const auto first = std::ranges::find_if(rows, has_own);
  for (const std::string& host : service.hosts()) {
    if (with_port.contains(host) || first == rows.end()) continue;
    for (const Listener& listener : first->ports) listeners.emplace_back(listener).set_host(host);
  }
  return listeners;
}

// What all instances have in common is listed once, with no host.
void AddListeners(std::vector<Listener> listeners, pb::Catalog::Service& service) {
  std::map<std::string, std::set<std::string>> hosts_with;
  for (const Listener& listener : listeners) hosts_with[FormatPort(listener)].insert(listener.host());
  for (Listener& listener : listeners) {
    const auto address = Address::Parse(listener.address());
    const bool alike = service.hosts_size() == 1 || !address || address->IsLoopback();
    if (listener.shared() ||
        (alike && std::ssize(hosts_with[FormatPort(listener)]) == service.hosts_size())) {
      listener.clear_host();
    }
    AddListener(listener, service);
  }
}

}  // namespace

void SheetPorts::Add(const std::string& service, Row row) {
  if (!row.ports.empty()) rows_[service].push_back(std::move(row));
}

void SheetPorts::AddTo(pb::Catalog& catalog) const {
  UsersByPort users;
  for (const auto& [service, rows] : rows_) {
    for (const Row& row : rows) {
      for (const std::string& host : row.hosts) {
        for (const Listener& listener : row.ports) {
          Users& entry = users[{host, FormatPort(listener)}];
          entry.services.insert(service);
          entry.addresses.insert(row.address);
        }
      }
    }
  }
  for (pb::Catalog::Service& service : *catalog.mutable_services()) {
    const auto rows = rows_.find(service.name());
    if (rows != rows_.end()) AddListeners(ListInstances(service, rows->second, users), service);
  }
}

}  // namespace ripplemap::catalog_file
