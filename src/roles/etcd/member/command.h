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
  std::filesystem::path folder;  // empty
  pb::Peer self;
  std::map<std::string, std::string> members;  // raft URLs by name
  std::string founding;                        // names the generation that it founds; empty if it joins one
  std::filesystem::path revoked;               // a list of the certificates to refuse
};

std::string RaftUrl(const pb::Peer& member);

// The command line that runs etcd with mutual TLS. `help` is what `etcd --help` prints.
std::vector<std::string> EtcdCommand(const pb::Config& config, const EtcdStart& start, std::string_view help);

}  // namespace ripplemap
