// A `drives` names no program. But an operator may declare a host dedicated to its one service, and what the
// service's requests move there is then its own call. Such a `calls` edge and its `reaches` have the
// experiment of the `drives`, and the declaration as their grounds.
//
// They are published only if, on each host of the evidence, the declaration was in force for all the time of
// that evidence, and the records of that time have been read and show no other server at work. They stand
// while nothing contradicts the declaration. Where a kernel names the callers, its word alone counts.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <span>
#include <vector>

#include "engine/catalog/catalog.h"
#include "engine/mapper/claims/claims.h"
#include "engine/mapper/common/shard.h"

namespace ripplemap {

// Keeps the declarations of one shard's services.
class Dedications {
 public:
  // `node_sockets` are as in MapperOptions.
  Dedications(Shard shard, std::vector<Destination> node_sockets)
      : shard_(shard), node_sockets_(std::move(node_sockets)) {}

  // The declarations that are new in `catalog` count from `now`, or from when it was applied if that is
  // later.
  void SetCatalog(const Catalog& catalog, Micros now);
  // For a summary whose last span ends `at`.
  void Absorb(const Catalog& catalog, HostId id, const pb::HostSummary& summary, Micros at);

  // Whether the edges that the pair has on the grounds of a declaration may stay.
  bool Upholds(ClaimKey key, const Claims& claims, const Catalog& catalog) const;
  // Publishes or renews the edges of the services whose hosts have sent summaries since the last call. A
  // `drives` that is too old for its declarations becomes due for another test.
  void Publish(const Catalog& catalog, Claims& claims);

  void Store(pb::MapperState& state) const;
  // Call it after SetCatalog(). A declaration that no state has counts only from `newest_record`.
  void Load(std::span<pb::MapperState* const> states, Micros newest_record);

 private:
  struct Host {
    pb::MapperState::Dedication known;
    // Connections to ports that are no service's, less those that are allowed for. These are not saved.
    double own_excess = 0;
    double others_excess = 0;
  };
  enum class Support { kWhole, kAfterRetest, kNone };

  // Null unless the host is declared dedicated to the pair's caller, and no kernel has named another instead.
  const pb::MapperState::Dedication* Find(HostId id, ClaimKey key) const;
  bool IsRipplemaps(const Catalog& catalog, HostId id, const pb::HostSummary::Flow& flow) const;
  bool ShowsAnotherServer(const Catalog& catalog, HostId id, const pb::HostSummary& summary);
  Support SupportOf(const Claim& drives, const Catalog& catalog) const;

  Shard shard_;
  std::vector<Destination> node_sockets_;
  absl::btree_map<HostId, Host> hosts_;
  absl::btree_set<ServiceId> summarized_;
};

}  // namespace ripplemap
