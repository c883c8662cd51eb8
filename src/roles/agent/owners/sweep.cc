#include "roles/agent/owners/sweep.h"

#include <algorithm>

#include "plumbing/base/kernel_clocks.h"
#include "plumbing/base/port.h"

namespace ripplemap {
namespace {

constexpr Micros kSlice = kMillisecond / 2;
constexpr Micros kShortestRest = kSecond;
constexpr Micros kRestPerWork = 500;  // so that sweeps take at most 0.2% of a core

bool MayBeOfPair(const ListenerRecord& accepted) {
  return accepted.address.IsLoopback() && IsEphemeralPort(accepted.port);
}

}  // namespace

void Sweep::Poll() {
  const Micros began = MonotonicNow();
  if (began < next_sweep_) return;
  // The list is read in one go, since it can't be taken up again at a process that has ended.
  if (waiting_.empty()) {
    do {
      std::ranges::copy(inspector_.NextProcesses(), std::back_inserter(waiting_));
    } while (!inspector_.HasListedAll());
    for (const ListedProcess& process : waiting_) {
      if (wanted_.erase(process.network) != 0) inspector_.Sight(process);
    }
    wanted_.clear();
  }
  for (; !waiting_.empty() && (next_sweep_ == 0 || MonotonicNow() < began + kSlice); waiting_.pop_front())
    Visit(waiting_.front());
  const Micros now = MonotonicNow();
  spent_ += now - began;
  if (!waiting_.empty()) return;
  listeners_.clear();
  next_sweep_ = now + std::clamp(kRestPerWork * std::exchange(spent_, 0), kShortestRest, kMinute);
}

void Sweep::WantHolders(std::set<uint32_t> inodes) {
  if (!wanted_inodes_ && !inodes.empty()) next_sweep_ = 0;
  wanted_inodes_ = std::move(inodes);
}

// A server's workers have its listeners, and are left out.
void Sweep::Visit(const ListedProcess& process) {
  std::optional<ProcessView> view = inspector_.Inspect(process.id, process.network);
  if (!view) return;
  view->listeners.merge(view->unused);
  const auto parent = listeners_.find({process.parent, process.id.cgroup});
  const bool has_own = !view->listeners.empty() && (parent == listeners_.end() ||
                                                    !std::ranges::includes(parent->second, view->listeners));
  const auto is_wanted = [this](uint32_t inode) { return wanted_inodes_ && wanted_inodes_->contains(inode); };
  if (has_own || std::ranges::any_of(view->served, MayBeOfPair) ||
      std::ranges::any_of(view->connections, is_wanted))
    inspector_.Sight(process);
  if (!view->listeners.empty()) listeners_[{process.id.task, process.id.cgroup}] = std::move(view->listeners);
}

}  // namespace ripplemap
