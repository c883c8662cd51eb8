#include "roles/collector/server/machines.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "plumbing/base/log.h"
#include "roles/collector/store/small_file.h"

namespace ripplemap {
namespace {

constexpr const char* kOneKernelFile = "one-kernel";

void WarnOfTrial() {
  LogWarning("this is a one-machine trial: the site's records would not survive the loss of this machine");
}

}  // namespace

Machines::Machines(Own own, const CollectorSet& peers, Disk& disk) : own_(std::move(own)), disk_(disk) {
  for (const CollectorLink& peer : peers) {
    peers_.push_back({.machine = peer.machine});
    one_name_ &= peer.machine == own_.machine;
    layout_ = XXH64(peer.machine.data(), peer.machine.size(), layout_);
  }
  one_kernel_ = !one_name_ && LoadNumber(disk, kOneKernelFile) == layout_;
  if (all_on_one()) WarnOfTrial();
}

void Machines::Note(size_t peer, const std::string& kernel) {
  peers_[peer].heard = true;
  peers_[peer].same_kernel = kernel == own_.kernel;
  const bool one_kernel =
      peers_[peer].same_kernel && (one_kernel_ || std::ranges::all_of(peers_, &Peer::same_kernel));
  if (one_name_ || std::exchange(one_kernel_, one_kernel) == one_kernel) return;
  if (one_kernel) WarnOfTrial();
  try {
    SaveNumber(disk_, kOneKernelFile, one_kernel ? layout_ : 0);
  } catch (const Error& error) {
    LogWarning("can't save whether the site is on one machine", {{"cause", error.what()}});
  }
}

bool Machines::Apart(size_t peer) const {
  if (one_name_) return true;
  const Peer& other = peers_[peer];
  return other.machine != own_.machine && (one_kernel_ || (other.heard && !other.same_kernel));
}

}  // namespace ripplemap
