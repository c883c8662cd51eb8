// Who may start on their own disk while the cluster has no quorum, so that nobody can be replaced.
//
// A member can't tell from its disk that the disk is old. If it is, the member has forgotten entries that it
// acknowledged, and together with one that lags it could elect a leader that lacks them.
#pragma once

#include <optional>
#include <span>

#include "proto/etcd_member.pb.h"

namespace ripplemap {

enum class Restart { kWait, kFound, kResume, kRefill, kStranded };

// `disks` has every member's disk, or nothing where its supervisor didn't answer, in one order on all of
// them.
//  - A new cluster is founded only if all answer and none has ever seen a leader.
//  - While one of three is joining, nothing is committed without both of the others. So if one of those loses
//    its disk, the last has every entry. The loser then keeps its seat, and is refilled: with an empty log it
//    can vote, but never be elected.
//  - Once the joining one has asked for its vote, it may have one. The same then holds if its etcd has
//  stopped,
//    so that it can't be elected, and the last has all of its log.
//  - A continuous disk resumes at once.
//  - Other disks wait until all answer. Then just enough resume to make a majority, with the longest log
//    among them. No election can do without its vote, so the leader has every committed entry.
//  - A log that etcd refuses is never left behind while it has a change that the others lack. The change is
//    stranded, and they wait until that etcd runs again or an operator empties its folder.
Restart DecideRestart(std::span<const std::optional<pb::EtcdDisk>> disks, size_t self);

// Whether the other members' etcds are enough for a quorum, as they are during an election.
bool OthersCanElect(std::span<const std::optional<pb::EtcdDisk>> disks, size_t self);

// Whether a lost disk would be refilled if only this member, which may have been given a vote, stopped its
// etcd.
bool StandsInTheWay(std::span<const std::optional<pb::EtcdDisk>> disks, size_t self);

// Whether all the other members answer, and have no log.
bool OthersAreEmpty(std::span<const std::optional<pb::EtcdDisk>> disks, size_t self);

}  // namespace ripplemap
