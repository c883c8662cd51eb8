#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <span>
#include <vector>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// Knows when a service's name may have stood for another workload: while a stranger has one of its sockets,
// and before the catalog put its entry right. Callers know a service only by its address, so this goes for
// the calls to it too.
class Identities {
 public:
  using Doubt = pb::MapperState::Doubt;

  // Takes the doubts on a host's services, `here`, in the span that ends `at`. Returns the services whose
  // doubts changed.
  std::vector<ServiceId> Absorb(const pb::HostReport& report, std::span<const ServiceId> here, Micros at);
  // Returns the services whose earlier records may have had the wrong name. Those that only grow or shrink
  // are not among them.
  std::vector<ServiceId> FollowCatalog(const Catalog& before, const Catalog& after, Micros now);
  // Returns the services that have just lost an address of a joined host. The catalog learns of that some
  // seconds late, so whoever answered there meanwhile counts as a stranger.
  std::vector<ServiceId> NoteLostAddresses(const Catalog& before, const Catalog& after, Micros now);
  // Ends the doubts on services that have left the host.
  void ForgetLeftHosts(const Catalog& catalog);

  // Whether the span that ends `at` has the service's name right, as far as is known.
  bool Trusts(ServiceId service, Micros at) const;
  bool HasStranger(ServiceId service) const { return Has(service, pb::IdentityDoubt::STRANGER); }
  // Whether another workload has lately taken datagrams at its bare port. Its callers' hosts take those for
  // calls to it, so no call to it is proved. Its own calls are.
  bool HasNeighbour(ServiceId service, Micros at) const;
  bool HasOnlyStrangers(ServiceId service, const Catalog& catalog) const;
  // The report with a doubt on each call that a stranger may have answered, or nothing if it has none.
  std::optional<pb::HostReport> DoubtCallsToStrangers(const pb::HostReport& report) const;
  // Whether that is its gravest doubt, if it is a stranger or an unnamed process.
  bool Has(ServiceId service, pb::IdentityDoubt::Kind kind) const;
  // The last time at which it may have been wrong, or 0.
  Micros MisnamedUntil(ServiceId service) const;
  // The gravest on any of its hosts, or null. A process is given a while to be found.
  const Doubt* DoubtOf(ServiceId service, Micros now) const;

  void StoreDoubts(pb::MapperState& state) const;
  void Store(const Catalog& catalog, pb::MapperState& state) const;
  // Returns the services whose entries have changed since the state was stored, in a way that is not known.
  std::vector<ServiceId> Load(const pb::MapperState& state, const Catalog& catalog, Micros now);

 private:
  void NoteCorrection(ServiceId service, const Catalog& catalog, Micros now);

  absl::btree_map<std::pair<ServiceId, HostId>, Doubt> doubts_;
  absl::btree_map<ServiceId, Micros> misnamed_until_;
  absl::btree_map<ServiceId, Micros> stranger_seen_;  // when one last was
  absl::btree_map<ServiceId, Micros> neighbour_seen_;
};

}  // namespace ripplemap
