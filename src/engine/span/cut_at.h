#pragma once

#include <algorithm>
#include <vector>

#include "engine/span/message.h"

namespace ripplemap {

// Thins a Channel or a ChannelRecord, so that it lists no message from `end` on.
void CutAt(Offset end, auto& channel) {
  if (end >= kWholeSpan) return;
  channel.recorded_until = std::min(channel.recorded_until, end);
  for (std::vector<Message>* list : {&channel.requests, &channel.replies})
    list->erase(std::ranges::lower_bound(*list, end, {}, &Message::at), list->end());
}

}  // namespace ripplemap
