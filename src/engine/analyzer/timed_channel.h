#pragma once

#include <algorithm>
#include <vector>

#include "engine/core/stream.h"
#include "engine/pulse/exchanges.h"

namespace ripplemap {

// A channel's exchanges, with the trials that its servers made on their replies.
struct TimedChannel {
  TimedChannel(const Channel& of, const HostSpan& span, const StreamMaker& maker)
      : channel(&of), exchanges(ExchangesOf(of, span.sensor, 1)) {
    if (of.inbound) {
      std::erase_if(exchanges, [&](const Exchange& request) {
        return request.reply != Exchange::kNoReply && of.replies[request.reply].name == kNameOfGoodbye;
      });
    } else if (HasTrials(of, span)) {
      flips = maker.Make(of).flips;
      std::ranges::sort(flips, {}, &Flip::message);
    }
  }

  // A StreamMaker has sorted them.
  static bool HasTrials(const Channel& of, const HostSpan& span) {
    return !of.inbound && std::ranges::binary_search(span.reply_trials, of.service, {}, &ReplyTrial::service);
  }

  const Flip* FlipOn(uint32_t reply) const {
    const auto found = std::ranges::lower_bound(flips, reply, {}, &Flip::message);
    return reply != Exchange::kNoReply && found != flips.end() && found->message == reply ? &*found : nullptr;
  }

  const Channel* channel;
  std::vector<Exchange> exchanges;
  std::vector<Flip> flips;  // by message
};

}  // namespace ripplemap
