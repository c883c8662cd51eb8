#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "engine/mapper/survey.h"

namespace ripplemap {

// What the survey allows about calls over pooled connections. It rests on one premise: a client spreads its
// calls evenly over the instances that it uses, so those get the same kinds of request at the same rates.
class PooledCalls {
 public:
  // Keeps references to the arguments, which must not change while it is used. Not thread-safe.
  // Hosts that last reported long before `now` say nothing.
  PooledCalls(const Survey& survey, const Catalog& catalog, Micros now)
      : survey_(survey), catalog_(catalog), now_(now) {}

  const HostView& host(HostId id) const { return survey_.host(id); }
  const Catalog& catalog() const { return catalog_; }
  bool Reports(HostId id) const { return host(id).summarized >= now_ - kMinute; }

  // Whether `holds` for the host of each instance of `service` to which `client` keeps connections open.
  template <typename Predicate>
  bool AllInstancesUsed(HostId client, ServiceId service, Predicate holds) const {
    return std::ranges::all_of(host(client).PooledInstances(service),
                               [&](HostId instance) { return !Reports(instance) || holds(instance); });
  }
  // The hosts, `id` among them, whose instances of the service get the same requests as the one on `id`.
  FewHosts Twins(ServiceId service, HostId id) const;

  // Whether `client` on `from` may own some of that host's pooled connections to `service`. With `in_flight`,
  // it would use them before it answers its own request.
  bool MayPool(ServiceId client, HostId from, ServiceId service, bool in_flight) const;
  // The services on `from` for which that holds on all of their twins too. The result lasts as long as this.
  std::span<const ServiceId> PossibleOwners(HostId from, ServiceId service, bool in_flight) const;
  // Whether anything on `from` connects to the service.
  bool Connects(HostId from, ServiceId service) const;
  // Whether coins have spoken against the link, or its like on another host.
  bool Refuted(const LinkSummary& link) const;
  // Whether `from` shows a link to `to`, that isn't refuted, on any of its hosts.
  bool Linked(ServiceId from, ServiceId to) const;
  // Whether the short connections from `client` to an instance are a fair sample of its pooled requests.
  bool Sampled(HostId client, ServiceId service, HostId server) const;

 private:
  const Survey& survey_;
  const Catalog& catalog_;
  Micros now_;
  // By `in_flight`, and by service and host. All of a host's searches pass the same pools.
  mutable std::array<absl::flat_hash_map<PairKey, std::vector<ServiceId>>, 2> owners_;
};

}  // namespace ripplemap
