#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "engine/catalog/catalog.h"

namespace ripplemap {

// The host itself, or if it is retired, the one that has an address of it. Else kNoHost.
HostId HeirOfHost(const Catalog& catalog, HostId host);
// The service that now takes the requests which came to this socket on `host`, or kNoService. An address
// may have moved to another host, but a container's means something else there. `host` may be kNoHost.
ServiceId HeirOfSocket(const Catalog& catalog, HostId host, const Destination& socket);

// Gives today's names to what was seen under an earlier catalog. Calls stay with a socket when its service is
// renamed or split, but not when the service has moved and left its address to another. Not thread-safe.
class Heirs {
 public:
  using Services = absl::InlinedVector<ServiceId, 2>;

  explicit Heirs(std::shared_ptr<const Catalog> catalog);

  // The services that now stand for calls which came to `service` at that socket, itself among them unless it
  // is retired or renamed. `seen_on` recorded them, and tells whose loopback or container the address is.
  Services OfCalls(ServiceId service, const Destination& socket, HostId seen_on) const;
  // The name that a workload has since its Kubernetes cluster was renamed. Any other service, and kNoService,
  // comes back as it is.
  ServiceId InRenamedCluster(ServiceId service) const;
  // Whether all that ran under its name now runs under another.
  bool IsRenamed(ServiceId service) const;

 private:
  // Where the service runs, or last ran.
  std::vector<HostId> HostsOf(ServiceId service) const;
  Services Find(ServiceId service, const Destination& socket, HostId seen_on) const;

  std::shared_ptr<const Catalog> catalog_;
  absl::flat_hash_map<std::string_view, HostId> retired_hosts_;
  mutable absl::flat_hash_map<std::pair<ServiceId, Destination>, Services> of_usual_sockets_;
  mutable std::optional<absl::flat_hash_map<ServiceId, ServiceId>> renamed_;
};

}  // namespace ripplemap
