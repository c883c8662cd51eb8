#include "engine/core/channel_history.h"

#include <algorithm>

#include "engine/core/insert_once.h"

namespace ripplemap {

void ChannelHistory::Add(SpanId span, std::span<const Channel* const> channels) {
  constexpr uint32_t kSpansAveraged = 5 * kMinute / kSpanLength;
  constexpr double kLeastPerSecond = 1e-6;
  const double weight = 1.0 / std::min(++spans_, kSpansAveraged);
  for (auto& [key, entry] : entries_) entry.per_s = std::max(entry.per_s * (1 - weight), kLeastPerSecond);
  all_recorded_ = 1;
  for (const Channel* channel : channels) {
    Entry& entry = entries_[KeyOf(channel->service, channel->inbound)];
    const auto recorded =
        static_cast<double>(channel->inbound ? channel->requests.size() : channel->replies.size());
    entry.per_s += weight * recorded * kSecond / std::max(channel->recorded_until, 1) + kLeastPerSecond;
    entry.last_seen = span;
    // Plans follow it, so it ignores small changes.
    const double share = static_cast<double>(channel->recorded_until) / kWholeSpan;
    if (share > 0 && std::abs(share - entry.recorded) > share / 5) entry.recorded = share;
    all_recorded_ = std::min(all_recorded_, entry.recorded);
    for (const Channel::Peer& peer : channel->peers) InsertOnce(peer.host, entry.servers);
  }
  if (spans_ % kSpansAveraged == 0)
    absl::erase_if(entries_,
                   [&](const auto& entry) { return entry.second.last_seen < span - kDay / kSpanLength; });
}

}  // namespace ripplemap
