// The other members that a config lists, and how one member's etcd compares with them.
#pragma once

#include <list>
#include <string>
#include <vector>

#include "plumbing/node/node.h"
#include "roles/etcd/client.h"

namespace ripplemap {

class Roster {
 public:
  explicit Roster(const Node& node);

  // etcd's database has no checksums, so its keys are compared. True if one of the others has the same, and
  // false if most members have others. Throws Error if too few answer, as one that differs may be the damaged
  // one.
  bool HasSameKeys(EtcdClient& local);

  // Those of `members` that the config doesn't list, and at whose address nothing runs. Each raises the
  // quorum, and keeps etcd from admitting anybody.
  std::vector<EtcdMember> EmptySeats(std::vector<EtcdMember> members) const;

  bool ListsMostOf(const std::vector<EtcdMember>& members) const;

  // The voters that the etcd of `self` knows of. It is asked on its raft port, as it serves no client until
  // it has had a quorum. Throws Error.
  std::vector<EtcdMember> LastKnownVoters(const pb::Peer& self) const;

 private:
  const Node& node_;
  std::list<EtcdClient> others_;  // each of one member
};

}  // namespace ripplemap
