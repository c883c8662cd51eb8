#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "proto/config.pb.h"

namespace ripplemap {

// The name in every member's certificate that lets it speak raft. etcd's clients don't have it.
inline constexpr const char* kEtcdMemberHost = "members.etcd.ripplemap";

struct EtcdStart {
  std::filesystem::path folder;
  pb::Peer self;
  std::map<std::string, std::string> members;  // raft URLs by name; etcd ignores them if the folder has a log
  bool founding = false;
  bool alone = false;  // removes all other members, without a quorum
};

std::string RaftUrl(const pb::Peer& member);
std::string RaftAddress(const std::string& url);

// Whether this is the exit code of an etcd that was killed, as for want of memory.
inline bool WasKilled(int code) { return code > 128; }

// The command line that runs etcd with mutual TLS.
std::vector<std::string> EtcdCommand(const pb::Config& config, const EtcdStart& start);

}  // namespace ripplemap
