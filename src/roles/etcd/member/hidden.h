#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "plumbing/base/process.h"
#include "plumbing/node/node.h"
#include "roles/etcd/client.h"
#include "roles/etcd/member/command.h"
#include "roles/etcd/member/roster.h"

namespace ripplemap {

// Runs a member's etcd where no client looks, to judge its data. Its own etcd must not be running.
class HiddenEtcd {
 public:
  // kRefused: etcd exited by itself. kUnknown says nothing about the data: the others may be out of reach.
  enum class Keys { kSame, kDifferent, kRefused, kUnknown };

  // `own` starts it on the member's folder.
  HiddenEtcd(const Node& node, EtcdStart own);

  Keys CompareWith(Roster& others);

  // False if the machine can't run etcd now, whatever its data.
  bool ServesFromEmptyFolder();

  // For an etcd that has just failed to start. Empty if its data is shown to be the cause: it then serves
  // from an empty folder, and fails again on its own without naming a fault of the machine.
  std::string WhyDataMayBeSound();

 private:
  // Moves to other ports if something has taken these.
  void FindPorts();
  // Calls `ask` until it returns true, ignoring Error. False if etcd ends or is stuck, or the node stops.
  bool Await(Process& etcd, const std::function<bool()>& ask) const;
  EtcdClient Client() const;
  void RemoveScratch() const;

  const Node& node_;
  const EtcdStart own_;
  const std::filesystem::path scratch_;
  pb::Config config_;
  std::string scratch_raft_;
};

}  // namespace ripplemap
