#pragma once

#include <absl/container/btree_set.h>

#include <string>
#include <tuple>
#include <vector>

#include "engine/catalog/prefix.h"
#include "questions/query/graph.h"

namespace ripplemap::monitor {

// The calls of an earlier map, under today's catalog. Either end may since have been listed, unlisted or
// renamed, and is still the same program.
class EarlierCalls {
 public:
  enum class Had : uint8_t { kNo, kPerhaps, kYes };

  // Only `today` must outlive it.
  EarlierCalls(const query::Graph& earlier, const query::Graph& today);

  // Each takes a call of today's map.
  Had Find(ServiceId from, ServiceId to) const;
  Had Find(const query::Channel& channel) const;

 private:
  // A service, or else an address and a port.
  using Server = std::tuple<ServiceId, std::string, uint32_t>;
  // In today's IDs.
  struct Callers {
    absl::flat_hash_map<ServiceId, Had> services;
    // A host's callers that were not known to be one of today's services. "" may have been any program.
    absl::flat_hash_map<HostId, absl::flat_hash_set<std::string>> programs;
    absl::btree_set<Prefix> addresses;
  };

  void FindHeirs(const query::Graph& earlier);
  std::vector<Server> ServersOf(const query::Channel& channel) const;
  std::vector<Server> ServersOf(const query::Graph& earlier, ServiceId service) const;
  void AddService(const query::Graph& earlier, ServiceId service, Had had, Callers& callers) const;
  void AddClient(const query::Graph& earlier, const query::Channel& channel, Callers& callers) const;
  Had AsHeir(ServiceId service, Had had) const;
  Had FindClient(const Callers& callers, const query::Channel& channel) const;
  Had FindService(const Callers& callers, ServiceId service) const;
  Had FindMachine(const Callers& callers, HostId host) const;
  static Had FindAddresses(const Callers& callers, const Prefix& range);

  const query::Graph& today_;
  query::ServiceSet added_;                    // since the earlier map
  query::ServiceSet doubted_;                  // heirs that may only have taken over another program's port
  std::vector<std::vector<ServiceId>> heirs_;  // by the earlier map's services
  absl::flat_hash_map<Server, Callers> callers_;
};

}  // namespace ripplemap::monitor
