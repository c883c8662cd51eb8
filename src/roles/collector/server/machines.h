#pragma once

#include <set>
#include <string>
#include <vector>

#include "clients/collector/collector_set.h"
#include "clients/collector/places.h"
#include "roles/collector/store/disk.h"

namespace ripplemap {

inline constexpr const char* kNameTheMachines =
    "it may run in a virtual machine or a container, and can't tell whether its peers share its host: "
    "name the host of each of the "
    "site's collectors with `ripplemap init --machine ADDRESS=HOST`, and restart them";

// Says which of a collector's peers are on other machines. A site that is all on one machine is a trial, and
// keeps its copies as far apart as it can: on two of the config's machines if it names several, or else on
// two disks. Not thread-safe.
class Machines {
 public:
  // `disk` must outlive it. It remembers there that the site has one kernel, for a restart with a peer down.
  // `may_share_host` is from MayShareAHost.
  Machines(NodePlace own, const CollectorSet& peers, Disk& disk, bool may_share_host = false);

  void Note(size_t peer, const std::string& kernel);

  // Whether a copy at the peer counts as a second one. False while that is unknown.
  bool Apart(size_t peer) const;
  // Whether a peer has another kernel, and only the operator can say if that is on another host.
  bool InDoubt() const;
  // As from NumberMachines.
  size_t own_number() const { return numbers_.back(); }
  size_t NumberOf(size_t peer) const { return numbers_[peer]; }
  size_t peer_count() const { return places_.size() - 1; }
  bool all_on_one() const { return one_name_ || one_kernel_; }

 private:
  void Renumber();

  Disk& disk_;
  bool may_share_host_;
  std::vector<NodePlace> places_;  // the peers', and last its own
  std::vector<size_t> numbers_;
  std::set<size_t> heard_;
  bool one_name_ = true;
  bool one_kernel_ = false;
  uint64_t layout_ = 0;  // a hash of the peers' machines
};

}  // namespace ripplemap
