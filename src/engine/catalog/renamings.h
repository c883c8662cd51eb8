// What has become of an adopted service's name.
//
// A renaming is recorded once, by the leader, in the row of each instance that it concerns: the row gets the
// names of its heirs. An instance that merely stops gets none. Everything else reads that record, here.
//
// - If all of a service's rows have heirs, its name is a former one. With one heir the service was renamed or
//   merged, and with several it was split.
// - If only some have, those instances were split off, and the name stays with the others, running or not.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"

namespace ripplemap {

// The instances of a service on one host, which have left it for another.
struct Renaming {
  ServiceId from = kNoService;
  ServiceId to = kNoService;
  HostId host = kNoHost;
};

// Those on the catalog's present hosts, to its present services.
std::vector<Renaming> RenamingsIn(const Catalog& catalog);
// Those of them whose instances still have their leases under the old name, as no agent has reported them
// since.
std::vector<Renaming> UnreportedRenamingsIn(const Catalog& catalog);
// The names of the hosts, retired or not, on which an instance was given the name of one of these services.
// It may not have run under that name yet.
std::set<std::string> HostsBequeathedTo(const Catalog& catalog, const std::set<ServiceId>& services);
// Whether one of its instances was given a name that is no service's yet, so that only the old one reaches
// it.
bool AwaitsAnHeir(const Catalog& catalog, ServiceId service);

// One text for each instance that has left the service, whatever it has been called since. What was proved of
// the service before the list grew may have been true only of that instance.
std::set<std::string> DeparturesFrom(const pb::Catalog::Service& service);

// The services that stand for a former name, through any number of renamings. Empty for any other name.
std::vector<ServiceId> HeirsOf(const Catalog& catalog, ServiceId service);
// Whether the name is a former one, and not even a silent host has an instance under it any more.
bool IsReplaced(const Catalog& catalog, ServiceId service);
// Whether it is retired or replaced, so that nothing more is recorded under its name.
bool IsGone(const Catalog& catalog, ServiceId service);
// The error for a former name, which names its heirs. Empty for any other name.
std::string WhyFormer(const Catalog& catalog, ServiceId service);

// The operator's file renames a service by retiring it, so no heir is recorded. This is a service that now
// has one of the sockets of the retired one of that name, or kNoService.
ServiceId SuccessorOf(const Catalog& catalog, const std::string& retired);

// The one heir of the service's instances on the host. Any other service comes back as it is.
ServiceId PresentNameOf(const Catalog& catalog, ServiceId service, HostId host);
// The one heir of a service that is replaced. Any other comes back as it is.
ServiceId PresentNameOf(const Catalog& catalog, ServiceId service);

}  // namespace ripplemap
