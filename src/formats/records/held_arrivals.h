// Trials that a host made on the replies to its own calls.
#pragma once

#include <algorithm>

#include "engine/span/host_span.h"

namespace ripplemap {

// Makes those of an outbound channel look like a server's: each becomes a ReplyTrial, and a held reply gets
// the time at which it went on. An agent records a message before its own hold.
inline void TakeReplyTrials(Channel& channel, std::vector<ReplyTrial>& trials) {
  if (channel.inbound || channel.trials.empty()) return;
  std::vector<std::pair<Message*, Offset>> held;
  for (const Trial& trial : std::exchange(channel.trials, {})) {
    auto reply = std::ranges::lower_bound(channel.replies, trial.at, {}, &Message::at);
    while (reply != channel.replies.end() && reply->at == trial.at && reply->name != trial.name) ++reply;
    if (reply == channel.replies.end() || reply->at != trial.at) continue;
    trials.push_back({.service = channel.service,
                      .server = channel.peers[reply->peer].host,
                      .coin = trial.coin,
                      .name = trial.name});
    held.emplace_back(&*reply, trial.coin.held_us);
  }
  for (const auto& [reply, held_us] : held)
    reply->at = static_cast<Offset>(std::min<int64_t>(int64_t{reply->at} + held_us, INT32_MAX));
  std::ranges::stable_sort(channel.replies, {}, &Message::at);
}

}  // namespace ripplemap
