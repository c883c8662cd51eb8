#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "engine/span/host_span.h"

namespace ripplemap {

// How often one host calls each service, whoever on it the caller is. A server can't tell a host's callers
// apart, so a rule for the replies to one of them holds those to all.
class HostCallRates {
 public:
  void Add(const HostSpan& span) {
    const double weight = std::max(1.0 / ++spans_, kWeightOfSpan);
    for (auto& [callee, per_s] : per_s_) per_s *= 1 - weight;
    absl::erase_if(per_s_, [](const auto& entry) { return entry.second < kLeastPerSecond; });
    for (const Channel& channel : span.channels) {
      if (channel.inbound) continue;
      for (const Channel::Peer& peer : channel.peers)
        per_s_[channel.service] += weight * peer.requests * kSecond / kSpanLength;
    }
  }

  // How many replies are held for each one to a caller that makes this many of the calls.
  double CrowdOf(ServiceId callee, double own_per_s) const {
    const auto all = per_s_.find(callee);
    return all != per_s_.end() && own_per_s > 0 ? std::max(all->second / own_per_s, 1.0) : 1;
  }

 private:
  static constexpr double kWeightOfSpan = 0.1;
  static constexpr double kLeastPerSecond = 0.001;

  absl::flat_hash_map<ServiceId, double> per_s_;
  double spans_ = 0;
};

}  // namespace ripplemap
