#include "formats/catalog_file/sheet_ports.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "plumbing/base/address.h"

namespace ripplemap::catalog_file {
namespace {

// Who has a port on a host, and beside which addresses.
class Users {
 public:
  void Add(std::string_view service, std::string_view address) {
    if (first_service_.empty()) std::tie(first_service_, first_address_) = std::pair(service, address);
    other_service_ |= service != first_service_;
    other_address_ |= address != first_address_;
    no_address_ |= address.empty();
  }
  bool ToldApartByAddress() const { return other_service_ && other_address_ && !no_address_; }

 private:
  std::string_view first_service_;
  std::string_view first_address_;
  bool other_service_ = false;
  bool other_address_ = false;
  bool no_address_ = false;
};

using UsersByPort = absl::flat_hash_map<std::pair<std::string_view, std::string>, Users>;  // by host and port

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
        for (const Listener& listener : row.ports)
          users[{host, FormatPort(listener)}].Add(service, row.address);
      }
    }
  }
  for (pb::Catalog::Service& service : *catalog.mutable_services()) {
    const auto rows = rows_.find(service.name());
    if (rows != rows_.end()) AddListeners(ListInstances(service, rows->second, users), service);
  }
}

}  // namespace ripplemap::catalog_file
