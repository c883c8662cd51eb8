#include "engine/analyzer/timed_channel.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "engine/core/equal_range.h"
#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

// Gives the events of one tick their likeliest order, in place of the random one that a StreamMaker gave
// them: inputs, calls, the replies to those, and answers.
void OrderWithinTicks(const Channel& channel, Offset tick, std::vector<Exchange>& exchanges) {
  constexpr Offset kApartUs = 40;
  const auto undithered = [&](const Message& message) {
    return message.at - static_cast<Offset>(Scatter(message.name) % tick);
  };
  if (channel.requests.empty()) return;
  const Offset origin = undithered(channel.requests[0]) - tick;
  const auto tick_of = [&](float time) {
    return origin + (static_cast<Offset>(time) - origin) / tick * tick;
  };
  for (Exchange& exchange : exchanges) {
    const Offset start = tick_of(exchange.start) + (channel.inbound ? 0 : kApartUs);
    exchange.start = exchange.sure_from = exchange.busy_since = static_cast<float>(start);
    if (exchange.reply == Exchange::kNoReply) continue;
    const Offset end = tick_of(exchange.end) + (channel.inbound ? 3 * kApartUs : 0);
    exchange.end = static_cast<float>(std::max(end, start + kApartUs));
  }
}

}  // namespace

TimedChannel::TimedChannel(const Channel& of, const HostSpan& span, const StreamMaker& maker, Offset tick)
    : channel(&of), exchanges(ExchangesOf(of, span.sensor, 1)) {
  if (tick > 0) OrderWithinTicks(of, tick, exchanges);
  if (of.inbound) {
    // A client on this host may make its own calls before it closes the connection, and they would pass for
    // the server's.
    const bool by_ends = span.sensor == Sensor::kConnections;
    std::erase_if(exchanges, [&](const Exchange& request) {
      return (by_ends && request.peer == span.host) ||
             (request.reply != Exchange::kNoReply && of.replies[request.reply].name == kNameOfGoodbye);
    });
  } else if (HasTrials(of, span)) {
    absl::flat_hash_map<uint32_t, Offset> after;
    for (const ReplyTrial& trial : EqualRange(span.reply_trials, of.service, &ReplyTrial::service))
      after[trial.name] = trial.after;
    for (const Flip& flip : maker.Make(of).flips)
      flips.push_back({flip, after[of.replies[flip.message].name]});
    std::ranges::sort(flips, {}, &Flip::message);
  }
}

bool TimedChannel::HasTrials(const Channel& of, const HostSpan& span) {
  return !of.inbound && std::ranges::binary_search(span.reply_trials, of.service, {}, &ReplyTrial::service);
}

const TimedChannel::Tried* TimedChannel::FlipOn(uint32_t reply) const {
  const auto found = std::ranges::lower_bound(flips, reply, {}, &Flip::message);
  return reply != Exchange::kNoReply && found != flips.end() && found->message == reply ? &*found : nullptr;
}

}  // namespace ripplemap
