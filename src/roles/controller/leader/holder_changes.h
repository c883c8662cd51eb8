// When a host gains or loses its agent in the catalog, its instances' exchanges pass to other holders, which
// know nothing of the earlier holds. So nobody holds them until those count against nothing: no clock minute,
// and no 60 s, then has holds by both. A new leader knows only when the catalog last changed, so it waits
// again unless that is long ago.
#pragma once

#include <map>
#include <set>

#include "engine/budget/budget.h"
#include "engine/catalog/catalog.h"
#include "plumbing/base/clock.h"

namespace ripplemap::controller {

class HolderChanges {
 public:
  // The old holders stop once their plans are stale, which takes `plan_life`.
  explicit HolderChanges(Micros plan_life) : wait_(plan_life + kBudgetMemoryUs + kSecond) {}

  // For each catalog that plans go by.
  void Follow(const Catalog& catalog, const Clock& clock) {
    constexpr Micros kLongAgo = 10 * kMinute;  // far beyond the wait, and the error of any leader's clock
    const bool settled = versions_.empty() && catalog.data().has_applied() &&
                         clock.Now() - catalog.data().applied().seconds() * kSecond > kLongAgo;
    versions_.resize(catalog.host_count());
    for (HostId id = 0; id < catalog.host_count(); ++id) {
      const uint32_t version = catalog.host(id).holder_version();
      if (std::exchange(versions_[id], version) != version && !settled) ends_[id] = clock.Steady() + wait_;
    }
  }

  // Returns whether any wait has ended. `now` is by the steady clock.
  bool EndWaits(Micros now) {
    return std::erase_if(ends_, [now](const auto& entry) { return entry.second <= now; }) > 0;
  }

  std::set<HostId> Waiting() const {
    std::set<HostId> hosts;
    for (const auto& [host, end] : ends_) hosts.insert(host);
    return hosts;
  }

 private:
  Micros wait_;
  std::vector<uint32_t> versions_;  // by host
  std::map<HostId, Micros> ends_;
};

}  // namespace ripplemap::controller
