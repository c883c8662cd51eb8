#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

#include "engine/catalog/catalog.h"
#include "formats/records/batch.h"

namespace ripplemap {

// The connections of one span that left a host for no listed service. Nothing says where they end, so a
// balancer may have sent their SYNs back to the host, under its own address.
//
// In both methods, `flows` are not empty and have the same addresses. The other end's host may be kNoHost.
class UnlistedCalls {
 public:
  void Add(std::span<const FlowRecord> flows, HostId server) {
    if (server != kNoHost) hosts_.insert(server);
    addresses_.insert(flows[0].ends.server);
    for (const FlowRecord& flow : flows) starts_.emplace(flow.ends.client_port, flow.start);
  }

  // Whether these inbound connections come from a machine that was dialed, or one has a call's port and time.
  bool MayComeBackAs(std::span<const FlowRecord> flows, HostId client) const {
    if (starts_.empty()) return false;
    return hosts_.contains(client) || addresses_.contains(flows[0].ends.client) ||
           std::ranges::any_of(flows, [&](const FlowRecord& flow) { return FollowsCallFromItsPort(flow); });
  }

 private:
  static constexpr uint64_t kLongestTripUs = 10000;  // to a balancer and back

  bool FollowsCallFromItsPort(const FlowRecord& flow) const {
    const auto after = starts_.upper_bound({flow.ends.client_port, flow.start});
    if (after == starts_.begin()) return false;
    const auto [port, start] = *std::prev(after);
    // This wraps, so no stored value is undefined.
    return port == flow.ends.client_port &&
           static_cast<uint64_t>(flow.start) - static_cast<uint64_t>(start) <= kLongestTripUs;
  }

  absl::flat_hash_set<HostId> hosts_;
  absl::flat_hash_set<Address> addresses_;
  absl::btree_set<std::pair<uint16_t, Micros>> starts_;  // by the client's port
};

}  // namespace ripplemap
