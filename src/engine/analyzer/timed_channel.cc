#include "engine/analyzer/timed_channel.h"

#include <algorithm>

namespace ripplemap {

TimedChannel::TimedChannel(const Channel& of, const HostSpan& span, const StreamMaker& maker)
    : channel(&of), exchanges(ExchangesOf(of, 1)) {
  if (of.inbound) {
    std::erase_if(exchanges, [&](const Exchange& request) {
      return request.reply != Exchange::kNoReply && of.replies[request.reply].name == kNameOfGoodbye;
    });
  } else if (HasTrials(of, span)) {
    flips = maker.Make(of).flips;
    std::ranges::sort(flips, {}, &Flip::message);
  }
}

bool TimedChannel::HasTrials(const Channel& of, const HostSpan& span) {
  return !of.inbound && std::ranges::binary_search(span.reply_trials, of.service, {}, &ReplyTrial::service);
}

const Flip* TimedChannel::FlipOn(uint32_t reply) const {
  const auto found = std::ranges::lower_bound(flips, reply, {}, &Flip::message);
  return reply != Exchange::kNoReply && found != flips.end() && found->message == reply ? &*found : nullptr;
}

}  // namespace ripplemap
