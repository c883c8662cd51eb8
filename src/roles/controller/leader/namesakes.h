#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "proto/collector.pb.h"

namespace ripplemap::controller {

// Finds the services that share a command line, from what their agents report. An agent sees only its own
// host, and a namesake may move there from any other. Not thread-safe.
class Namesakes {
 public:
  // Returns the hosts for which On() may have changed.
  std::set<std::string> Note(const std::string& host, const pb::AgentHealth& health);
  std::set<ServiceId> On(const std::string& host) const;

 private:
  struct Command {
    ServiceId service = kNoService;
    uint64_t whole = 0;
    uint64_t stem = 0;

    friend bool operator==(const Command&, const Command&) = default;
  };
  // By hash and service.
  using Hosts = absl::flat_hash_map<uint64_t, absl::flat_hash_map<ServiceId, std::set<std::string>>>;

  absl::flat_hash_map<std::string, std::vector<Command>> by_host_;
  Hosts by_whole_;
  Hosts by_stem_;
};

}  // namespace ripplemap::controller
