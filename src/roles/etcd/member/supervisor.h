#pragma once

#include "plumbing/node/node.h"

namespace ripplemap {

// The etcd role: runs the `etcd` program, and runs it again if it ends.
//
// While the other members have a quorum, this one starts on its own disk only if that is continuous (see
// proto/etcd_member.proto) and its keys equal theirs. Otherwise it is removed, added again as a learner with
// an empty disk, and promoted once it has caught up. Without a quorum, restart.h decides. A failure of etcd
// counts against its data only if etcd exits, and runs without that data (hidden.h). No voter's disk is
// erased while the leader is out of reach.
void RunEtcdMember(const Node& node);

}  // namespace ripplemap
