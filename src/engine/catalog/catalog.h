#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "plumbing/base/address.h"
#include "proto/catalog.pb.h"

namespace ripplemap {

using HostId = uint32_t;
using ServiceId = uint32_t;
inline constexpr HostId kNoHost = std::numeric_limits<HostId>::max();
inline constexpr ServiceId kNoService = std::numeric_limits<ServiceId>::max();

// An indexed catalog. Immutable, so any thread may read it. IDs are dense, and keep their meaning from
// one catalog version to the next. A retired host or service has no instances, and no lookup finds it.
class Catalog {
 public:
  // Throws Error if a name, an address or a host's port is used twice, or a service names an unknown host.
  explicit Catalog(pb::Catalog data);

  const pb::Catalog& data() const { return data_; }
  size_t host_count() const { return services_on_.size(); }
  size_t service_count() const { return hosts_of_.size(); }
  const pb::Catalog::Host& host(HostId id) const { return data_.hosts(static_cast<int>(id)); }
  const pb::Catalog::Service& service(ServiceId id) const { return data_.services(static_cast<int>(id)); }
  std::span<const HostId> HostsOf(ServiceId id) const { return hosts_of_[id]; }
  std::span<const ServiceId> ServicesOn(HostId id) const { return services_on_[id]; }

  // Each returns kNoHost or kNoService if there is none.
  HostId FindHost(const std::string& name) const;
  HostId FindHost(const Address& address) const;
  ServiceId FindService(const std::string& name) const;
  ServiceId FindService(HostId host, uint16_t port) const;

 private:
  void IndexHost(HostId id);
  void IndexService(ServiceId id);

  pb::Catalog data_;
  std::vector<std::vector<HostId>> hosts_of_;
  std::vector<std::vector<ServiceId>> services_on_;
  absl::flat_hash_map<std::string, HostId> host_by_name_;
  absl::flat_hash_map<Address, HostId> host_by_address_;
  absl::flat_hash_map<std::string, ServiceId> service_by_name_;
  absl::flat_hash_map<std::pair<HostId, uint16_t>, ServiceId> service_by_port_;
};

}  // namespace ripplemap
