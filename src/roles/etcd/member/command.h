#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "proto/config.pb.h"

namespace ripplemap {

// The name in every member's certificate without which a member of release 0.4.0 refuses its raft.
inline constexpr const char* kEtcdMemberHost = "members.etcd.ripplemap";

// Where etcd listens, in its working folder. It takes only names that look like a host and a port.
inline constexpr const char* kClientsSocket = "clients:0";
inline constexpr const char* kMembersSocket = "members:0";

struct EtcdStart {
  std::filesystem::path folder;  // absolute
  pb::Peer self;
  std::map<std::string, std::string> members;  // raft URLs by name
  std::string founding;                        // names the generation that it founds; empty if it joins one
};

std::string RaftUrl(const pb::Peer& member);

// The etcd that came in one package with this program, or else the name to look up in PATH.
std::string EtcdProgram();

// The command line that runs etcd behind gates. It calls other members with mutual TLS.
std::vector<std::string> EtcdCommand(const pb::Config& config, const EtcdStart& start);

}  // namespace ripplemap
