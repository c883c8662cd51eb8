#pragma once

#include <optional>

#include "formats/records/host_owners.h"
#include "formats/records/path.h"
#include "formats/records/resolve.h"

namespace ripplemap {

// Says who is at the ends of the paths in one host's span, by the catalog, the leases and its agent's owners.
class PathNames {
 public:
  // The catalog and the owners must outlive it.
  PathNames(const Catalog& catalog, HostId host, SpanId span, const HostOwners& owners)
      : catalog_(catalog), host_(host), span_(span), owners_(owners) {}

  Parties PartiesOf(const Path& path, bool idle = false) const;
  // The server's, as the table of seen calls has them.
  Address ServerAddress(const Path& path, const Parties& parties) const;
  Destination SocketOf(const Path& path, const Parties& parties) const;
  Doubt WithLeasesDoubt(Doubt doubt, const Path& path, const Parties& parties) const;
  // The pod, or the node, that has the address from which a call leaves.
  struct Holder {
    Owner owner;
    bool vouched = true;  // or else another pod may have had the address
  };
  std::optional<Holder> HolderOfSource(const Path& path) const;

  bool IsToUnnamedPod(const Path& path, const Parties& parties) const;
  // Whether it goes from a node itself to a probed port of one of its pods.
  bool IsProbe(const Path& path, const Parties& parties) const;
  bool MayStayOnBridge(const Path& path, const Parties& parties) const;
  bool HostHasLessees() const;

 private:
  bool MayBeHere(const Address& address, HostId listed_on) const;
  bool MayBeUnknownPod(const Address& address) const;
  bool MayBeMasqueraded(const Path& path, const Parties& parties) const;

  const Catalog& catalog_;
  const HostId host_;
  const SpanId span_;
  const HostOwners& owners_;
};

}  // namespace ripplemap
