#include "roles/etcd/member/roster.h"

#include <algorithm>

#include "plumbing/base/error.h"
#include "plumbing/base/log.h"
#include "roles/etcd/member/command.h"
#include "roles/etcd/member/obstacle.h"
#include "roles/etcd/member/timing.h"

namespace ripplemap {
namespace {

bool SameEntry(const EtcdEntry& a, const EtcdEntry& b) {
  return a.SerializeAsString() == b.SerializeAsString();
}

}  // namespace

Roster::Roster(const Node& node) : node_(node) {
  for (const pb::Peer& member : node.config.etcd_members()) {
    if (member.name() == node.config.name()) continue;
    others_.emplace_back(google::protobuf::RepeatedPtrField<pb::Peer>(&member, &member + 1), node.credentials,
                         kCallTimeout);
  }
}

bool Roster::HasSameKeys(EtcdClient& local) {
  size_t differing = 0;
  for (EtcdClient& other : others_) {
    int64_t revision = 0;  // the leader's renewals keep raising it
    std::vector<EtcdEntry> entries;
    try {
      revision = other.Revision();
      entries = other.List("", revision);
    } catch (const Error& error) {
      LogDebug("a member can't list its keys", {{"cause", error.what()}});
      continue;
    }
    if (local.Revision() >= revision && std::ranges::equal(local.List("", revision), entries, SameEntry))
      return true;
    ++differing;
  }
  if (differing * 2 > others_.size() + 1) return false;
  throw Error("too few members answer to compare keys with");
}

std::vector<EtcdMember> Roster::EmptySeats(std::vector<EtcdMember> members) const {
  std::erase_if(members, [&](const EtcdMember& member) {
    return std::ranges::count(node_.config.etcd_members(), member.peer_urls(0), RaftUrl) > 0 ||
           TakesConnections(RaftAddress(member.peer_urls(0)), kCallTimeout);
  });
  return members;
}

}  // namespace ripplemap
