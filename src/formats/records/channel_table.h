// The table that stores channels, with their messages and trials.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemap {

// Its requests, replies and trials together.
inline size_t MessageCount(const ChannelRecord& channel) {
  return channel.requests.size() + channel.replies.size() + channel.trials.size();
}

std::string EncodeChannels(std::span<const ChannelRecord> channels);

struct ChannelTable {
  std::vector<ChannelRecord> channels;
  bool has_marks = false;  // as in Message. Releases up to 0.4.0 wrote none
};

// Throws Error unless `bytes` hold `count` channels whose MessageCount adds up to `messages`.
ChannelTable DecodeChannels(std::string_view bytes, size_t count, size_t messages);
// The same, for an Outline.
ChannelTable OutlineChannels(std::string_view bytes, size_t count, size_t messages);
// The same, as a thinned batch keeps it: with no messages but one reply of an answered UDP flow, and with
// only the coins of the trials.
ChannelTable DecodeWithoutMessages(std::string_view bytes, size_t count, size_t messages);

}  // namespace ripplemap
