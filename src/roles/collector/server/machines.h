#pragma once

#include <string>
#include <vector>

#include "roles/collector/client/collector_set.h"
#include "roles/collector/store/disk.h"

namespace ripplemap {

// Says which of a collector's peers are on other machines. Two collectors share one if the config says so, or
// if they run on one kernel. A site that is all on one machine is a trial, and keeps its copies as far apart
// as it can: on two of the config's machines if it names several, or else on two disks. Not thread-safe.
class Machines {
 public:
  struct Own {
    std::string machine;
    std::string kernel;
  };

  // `disk` must outlive it. It remembers there that the site has one kernel, for a restart with a peer down.
  Machines(Own own, const CollectorSet& peers, Disk& disk);

  // `kernel` is empty if the peer is too old to tell.
  void Note(size_t peer, const std::string& kernel);

  // Whether a copy at the peer counts as a second one. False while that is unknown.
  bool Apart(size_t peer) const;
  size_t peer_count() const { return peers_.size(); }
  bool all_on_one() const { return one_name_ || one_kernel_; }

 private:
  struct Peer {
    std::string machine;
    bool heard = false;
    bool same_kernel = false;
  };

  const Own own_;
  Disk& disk_;
  std::vector<Peer> peers_;
  bool one_name_ = true;
  bool one_kernel_ = false;
  uint64_t layout_ = 0;  // a hash of the peers' machines
};

}  // namespace ripplemap
