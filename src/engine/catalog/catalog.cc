#include "engine/catalog/catalog.h"

#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

template <typename Index, typename Key>
uint32_t Lookup(const Index& index, const Key& key, uint32_t missing) {
  const auto found = index.find(key);
  return found == index.end() ? missing : found->second;
}

}  // namespace

Catalog::Catalog(pb::Catalog data)
    : data_(std::move(data)), hosts_of_(data_.services_size()), services_on_(data_.hosts_size()) {
  for (HostId id = 0; id < host_count(); ++id) {
    if (!host(id).retired()) IndexHost(id);
  }
  for (ServiceId id = 0; id < service_count(); ++id) {
    if (!service(id).retired()) IndexService(id);
  }
}

void Catalog::IndexHost(HostId id) {
  const std::string& name = host(id).name();
  if (!host_by_name_.emplace(name, id).second) throw Error("hosts: \"{}\" is listed twice", name);
  for (const std::string& text : host(id).addresses()) {
    const auto address = Address::Parse(text);
    if (!address) throw Error("host \"{}\": addresses: \"{}\" is not an IP address", name, text);
    const HostId owner = host_by_address_.emplace(*address, id).first->second;
    if (owner != id) {
      throw Error("host \"{}\": addresses: {} also belongs to \"{}\"", name, text, host(owner).name());
    }
  }
}

void Catalog::IndexService(ServiceId id) {
  const std::string& name = service(id).name();
  const uint32_t port = service(id).port();
  if (!service_by_name_.emplace(name, id).second) throw Error("services: \"{}\" is listed twice", name);
  if (port == 0 || port > std::numeric_limits<uint16_t>::max()) {
    throw Error("service \"{}\": port: {} is not between 1 and 65535", name, port);
  }
  for (const std::string& host_name : service(id).hosts()) {
    const HostId on = FindHost(host_name);
    if (on == kNoHost) throw Error("service \"{}\": hosts: there is no host \"{}\"", name, host_name);
    const auto [entry, added] = service_by_port_.emplace(std::pair(on, static_cast<uint16_t>(port)), id);
    if (!added) {
      throw Error("service \"{}\": port: {} on \"{}\" is already used by \"{}\"", name, port, host_name,
                  service(entry->second).name());
    }
    hosts_of_[id].push_back(on);
    services_on_[on].push_back(id);
  }
}

HostId Catalog::FindHost(const std::string& name) const { return Lookup(host_by_name_, name, kNoHost); }

HostId Catalog::FindHost(const Address& address) const { return Lookup(host_by_address_, address, kNoHost); }

ServiceId Catalog::FindService(const std::string& name) const {
  return Lookup(service_by_name_, name, kNoService);
}

ServiceId Catalog::FindService(HostId host, uint16_t port) const {
  return Lookup(service_by_port_, std::pair(host, port), kNoService);
}

}  // namespace ripplemap
