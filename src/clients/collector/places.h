// The one way to count machines. Every vote and quorum among a cluster's nodes goes by it.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "plumbing/base/time.h"
#include "proto/config.pb.h"

namespace ripplemap {

// Where a node runs.
struct NodePlace {
  std::string machine;  // as the config gives it
  std::string kernel;   // the boot ID; empty if it is unknown, or is to be ignored
};

std::string MachineOf(const pb::Peer& peer);
// That of this process, which is the node `name` among `peers`.
NodePlace OwnPlace(const google::protobuf::RepeatedPtrField<pb::Peer>& peers, const std::string& name);

// Whether this process may run in a virtual machine or a container with a boot ID of its own, and `peers`
// don't all name their machines. Another boot ID among them may then be on the same host. One that the
// operator has mounted over the kernel's counts as a name.
bool MayShareAHost(const google::protobuf::RepeatedPtrField<pb::Peer>& peers,
                   const std::filesystem::path& proc = "/proc");

// For each place, the first position of a place on the same machine. Two share one if they have the same name
// or kernel, or if each shares one with a third. Pass every node concerned, silent or not: if the config puts
// them all on one machine it is a trial, and each stands for a machine.
std::vector<size_t> NumberMachines(std::span<const NodePlace> places);

// What one node says, such as its time of day.
struct Vote {
  size_t machine = 0;  // from NumberMachines
  Micros value = 0;
};

// One value for each machine that voted, the lowest of its nodes', in rising order.
std::vector<Micros> OnePerMachine(std::span<const Vote> votes);

}  // namespace ripplemap
