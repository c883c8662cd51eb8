#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "engine/span/cut_at.h"
#include "engine/span/host_span.h"
#include "formats/records/batch.h"
#include "formats/records/merge_by_time.h"

namespace ripplemap {

// A channel whose records have yet to be merged.
struct ChannelDraft {
  Channel channel;
  absl::flat_hash_map<HostId, uint16_t> peer_places;
  std::vector<PeerRun<Message>> requests;
  std::vector<PeerRun<Message>> replies;
  std::vector<PeerRun<Trial>> trials;

  void Add(const ChannelRecord& record, HostId peer) {
    const auto [entry, added] = peer_places.try_emplace(peer, channel.peers.size());
    if (added) channel.peers.push_back({.host = peer});
    const uint16_t place = entry->second;
    channel.peers[place].requests += record.request_count;
    channel.peers[place].extra_turns += record.extra_turns;
    channel.peers[place].doubtful += record.doubtful;
    channel.peers[place].pings += record.pings;
    channel.udp = record.udp && (channel.udp || requests.empty());
    channel.recorded_until = std::min(channel.recorded_until, record.recorded_until);
    requests.push_back({record.requests, place});
    replies.push_back({record.replies, place});
    if (!record.trials.empty()) trials.push_back({record.trials});
  }

  Channel Finish() && {
    channel.requests = MergeByTime<Message>(requests);
    channel.replies = MergeByTime<Message>(replies);
    channel.trials = MergeByTime<Trial>(trials);
    std::erase_if(channel.trials, [](const Trial& trial) { return trial.coin.odds == kOddsOfPulse; });
    CutAt(channel.recorded_until, channel);
    return std::move(channel);
  }
};

}  // namespace ripplemap
