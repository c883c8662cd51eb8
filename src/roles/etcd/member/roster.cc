#include "roles/etcd/member/roster.h"

#include <httplib.h>

#include <algorithm>
#include <nlohmann/json.hpp>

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

std::vector<EtcdMember> Roster::LastKnownVoters(const pb::Peer& self) const try {
  const pb::TlsFiles& tls = node_.config.etcd_tls();
  httplib::Client client(RaftUrl(self), tls.certificate(), tls.key());
  client.set_ca_cert_path(tls.authority());
  client.set_connection_timeout(std::chrono::microseconds(kCallTimeout));
  const httplib::Result answer = client.Get("/members");
  if (!answer) throw Error("etcd's raft port: {}", httplib::to_string(answer.error()));
  std::vector<EtcdMember> voters;
  for (const nlohmann::json& member : nlohmann::json::parse(answer->body)) {
    if (!member.value("isLearner", false))
      voters.emplace_back().add_peer_urls(member.at("peerURLs").at(0).get<std::string>());
  }
  return voters;
} catch (const nlohmann::json::exception& error) {
  throw Error("etcd's list of members: {}", error.what());
}

bool Roster::ListsMostOf(const std::vector<EtcdMember>& members) const {
  const auto is_listed = [&](const EtcdMember& member) {
    return std::ranges::count(node_.config.etcd_members(), member.peer_urls(0), RaftUrl) > 0;
  };
  return std::ranges::count_if(members, is_listed) * 2 > std::ssize(members);
}

std::vector<EtcdMember> Roster::EmptySeats(std::vector<EtcdMember> members) const {
  std::erase_if(members, [&](const EtcdMember& member) {
    return std::ranges::count(node_.config.etcd_members(), member.peer_urls(0), RaftUrl) > 0 ||
           TakesConnections(RaftAddress(member.peer_urls(0)), kCallTimeout);
  });
  return members;
}

}  // namespace ripplemap
