#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <utility>
#include <vector>

#include "engine/span/channel_key.h"
#include "engine/span/host_span.h"

namespace ripplemap {

// With Sensor::kConnections: when each of the channel's connections ends, or kNever.
std::vector<Offset> ConnectionEnds(const Channel& channel);

// Where one host's records may lack messages, as far as its spans so far have shown.
class BlindSpots {
 public:
  // Call it for every span, before the other functions.
  void Add(const HostSpan& span);

  // For each of the channel's requests, or each of its replies, the last time at which another message could
  // have followed it unrecorded. With Sensor::kConnections that is the end of a long connection.
  std::vector<Offset> HiddenUntil(const Channel& channel, bool replies) const;
  // With Sensor::kConnections: until when each channel has long connections from before this span.
  const absl::btree_map<ChannelKey, Offset>& older_connections() const { return older_; }
  // With Sensor::kConnections: when the connections end that began in the span before.
  const std::vector<std::pair<ChannelKey, Offset>>& older_ends() const { return older_ends_; }
  // False for a span of connections that doesn't follow another, since some may be left over from that one.
  bool known() const { return known_; }

 private:
  struct Overlaps {
    double count = 0;
    double messages = 0;
  };

  Sensor sensor_ = Sensor::kConnections;
  SpanId span_ = -1;
  bool known_ = false;
  absl::flat_hash_map<ChannelKey, Overlaps> overlaps_;
  absl::btree_map<ChannelKey, Offset> older_;
  absl::btree_map<ChannelKey, Offset> left_open_;  // `older_` for the next span
  std::vector<std::pair<ChannelKey, Offset>> older_ends_;
  std::vector<std::pair<ChannelKey, Offset>> ends_left_;  // `older_ends_` for the next span
};

}  // namespace ripplemap
