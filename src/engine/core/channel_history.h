#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "engine/span/channel_key.h"
#include "engine/span/host_span.h"
#include "engine/span/limit_of_calls.h"

namespace ripplemap {

// Which channels one owner has had in the last day, and how busy they are.
class ChannelHistory {
 public:
  struct Entry {
    double per_s = 0;             // messages that come in
    std::vector<HostId> servers;  // or the clients of an inbound channel, in rising order
    SpanId last_seen = 0;
    double recorded = 1;  // about what share of a span its messages cover

    // Whether its records may be thinned.
    bool busy() const { return per_s * kSpanLength / kSecond > LimitOfCalls(kChannelLimit) / 2.0; }
  };

  // Call it for every span that is analysed, with or without channels.
  void Add(SpanId span, std::span<const Channel* const> channels);
  const absl::btree_map<ChannelKey, Entry>& entries() const { return entries_; }
  double PerSecond(ChannelKey key) const {
    const auto found = entries_.find(key);
    return found == entries_.end() ? 0 : found->second.per_s;
  }
  double Recorded(ChannelKey key) const {
    const auto found = entries_.find(key);
    return found == entries_.end() ? 1 : found->second.recorded;
  }
  // The share that all of the last span's channels cover.
  double all_recorded() const { return all_recorded_; }

 private:
  absl::btree_map<ChannelKey, Entry> entries_;
  uint32_t spans_ = 0;
  double all_recorded_ = 1;
};

}  // namespace ripplemap
