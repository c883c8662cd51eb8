#include "engine/core/stream.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <limits>
#include <optional>
#include <utility>

#include "engine/budget/trial.h"
#include "engine/core/equal_range.h"
#include "engine/core/lag_bins.h"
#include "engine/core/scratch.h"
#include "engine/core/times.h"
#include "engine/span/scatter.h"
#include "engine/span/sort_by_key.h"

namespace ripplemap {
namespace {

// A hold is timed only to some tens of microseconds, so a held reply's trial is placed a little differently
// from a sham's. An output that merely coincides with the reply would give that away, and seem to move. So
// every reply is moved back by a random time that is far larger, with a triangular law of up to twice this.
constexpr Offset kBlur = 256;

// Where an input's lags are counted from.
Offset Anchor(const Stream& stream, Offset at, uint32_t name) {
  if (IsInbound(stream.key)) return at - stream.lead;
  const uint64_t random = Scatter(~uint64_t{name});
  return at - stream.lead -
         static_cast<Offset>((random & 0xffff) * kBlur / 0x10000 + (random >> 48) * kBlur / 0x10000);
}

// One thread sends the calls of a burst at most about this far apart.
constexpr Offset kBurstGap = 100;

bool EndsJustBefore(Offset at, std::span<const Offset> calls) {
  return !calls.empty() && at - calls.back() < kBurstGap;
}

bool InBurst(Offset at, std::span<const Offset> calls) {
  return EndsJustBefore(at, calls.first(CountBefore(calls, at)));
}

void SortByInsertion(std::vector<Offset>& times) {
  for (size_t i = 1; i < times.size(); ++i) {
    for (size_t k = i; k > 0 && times[k] < times[k - 1]; --k) std::swap(times[k], times[k - 1]);
  }
}

// The last call on the connection of `reply` that went out `before` it. That must be surely before: a call
// that the reply sets off is moved by a mark, so counting it would let the score see the coin.
Offset WhenCalled(const Channel& channel, const Message& reply, Offset before) {
  constexpr int kLongestSearch = 256;
  auto call = std::ranges::lower_bound(channel.requests, before, {}, &Message::at);
  for (int step = 1; call != channel.requests.begin(); ++step) {
    --call;
    if (step == kLongestSearch || (call->connection == reply.connection && call->peer == reply.peer))
      return call->at;
  }
  return 0;
}

// A clock with coarse steps makes every lag a multiple of its step, and a hold is none. This spreads each
// time evenly over its step, by the message's name, which no coin affects.
template <typename Timed>
void Dither(std::vector<Timed>& list, Offset tick) {
  for (Timed& entry : list) entry.at += static_cast<Offset>(Scatter(entry.name) % tick);
  std::ranges::stable_sort(list, {}, &Timed::at);
}

uint32_t PlaceOf(const Trial& trial, const std::vector<Message>& messages) {
  const auto same_time = EqualRange(messages, trial.at, &Message::at);
  const auto found = std::ranges::find(same_time, trial.name, &Message::name);
  return found == same_time.end() ? kUnrecorded : static_cast<uint32_t>(&*found - messages.data());
}

// The agent knows each connection exactly, and names the goodbyes. Here two may share a slot, which can only
// make an answer seem to have been asked for later, or not at all.
std::vector<Asked> WhenAsked(const Channel& channel) {
  constexpr Offset kEarlier = std::numeric_limits<Offset>::min();
  struct Slot {
    Asked open;
    std::optional<uint32_t> answer;  // the place of the last, unless a request has followed it
  };
  const Scratch<std::array<Slot, 1 << 16>> scratch;
  const auto slot = [&slots = *scratch](const Message& message) -> Slot& {
    return slots[static_cast<uint16_t>(message.connection + Scatter(message.peer))];
  };
  for (const Message& reply : channel.replies) slot(reply) = {.open = {.first = kEarlier, .last = kEarlier}};
  std::vector<Asked> asked;
  asked.reserve(channel.replies.size());
  auto request = channel.requests.begin();
  for (const Message& reply : channel.replies) {
    for (; request != channel.requests.end() && request->at <= reply.at; ++request) {
      auto& [open, answer] = slot(*request);
      answer.reset();
      if (open.first == kEarlier || open.first == Asked::kNever) open.first = request->at;
      open.last = request->at;
    }
    const auto [open, answer] = std::exchange(slot(reply), {.answer = static_cast<uint32_t>(asked.size())});
    if (answer) asked[*answer].goes_on = true;
    asked.push_back(reply.name == kNameOfGoodbye ? Asked() : open);
  }
  return asked;
}

}  // namespace

bool Stream::FollowsUnshown(const Flip& flip) const {
  const auto next = std::ranges::upper_bound(channel->requests, flip.called, {}, &Message::at);
  return next != channel->requests.begin() && std::ranges::binary_search(unshown, next[-1].at);
}

size_t Stream::CountWaiting(const Flip& flip, Offset first, Offset end) const {
  size_t count = 0;
  const auto is_answer = [&](size_t i) {
    return asked.empty() || (!channel->replies[i].unshown && (flip.coin.marked || !asked[i].goes_on));
  };
  for (size_t i = CountBefore(outputs, first); i < outputs.size() && outputs[i] < end; ++i)
    count += Counts(flip, i) && is_answer(i) ? 1 : 0;
  return count;
}

std::vector<Offset> CallTimes(std::span<const Channel* const> channels) {
  constexpr size_t kMostCalls = kSpanLength / kBurstGap / 4;
  std::vector<Offset> times;
  for (const Channel* channel : channels) {
    if (channel->inbound) continue;
    if (times.size() + channel->requests.size() > kMostCalls) return {};
    for (const Message& call : channel->requests) times.push_back(call.at);
    std::ranges::inplace_merge(times, times.end() - std::ssize(channel->requests));
  }
  return times;
}

Flip Stream::FlipOn(uint32_t message, Offset ready, Coin coin) const {
  Flip flip{.at = ready - lead, .ready = ready, .coin = coin, .message = message};
  if (channel->inbound) return flip;
  const Message& reply = channel->replies[message];
  flip.at = Anchor(*this, ready, reply.name);
  flip.called = WhenCalled(*channel, reply, ready - lead);
  return flip;
}

StreamMaker::StreamMaker(HostSpan& span, Offset tick)
    : channels_(span.channels), reply_trials_(span.reply_trials), lead_(tick > BinWidth(0) ? tick : 0) {
  std::ranges::stable_sort(span.reply_trials, {}, &ReplyTrial::service);
  if (lead_ == 0) return;
  for (Channel& channel : span.channels) {
    Dither(channel.requests, tick);
    Dither(channel.replies, tick);
    Dither(channel.trials, tick);
  }
}

Stream StreamMaker::Make(const Channel& channel, std::span<const Offset> calls, bool bets) const {
  if (channel.inbound) calls = {};
  Stream stream{.channel = &channel,
                .key = KeyOf(channel.service, channel.inbound),
                .until = channel.recorded_until,
                .lead = lead_};
  const std::vector<Message>& going = channel.inbound ? channel.replies : channel.requests;
  stream.outputs.resize(going.size());
  std::ranges::transform(going, stream.outputs.begin(), &Message::at);
  const std::vector<Message>& coming = channel.inbound ? channel.requests : channel.replies;
  if (channel.inbound) stream.asked = WhenAsked(channel);
  for (size_t i = 0; i < stream.asked.size(); ++i) {
    if (going[i].unshown) stream.unshown.push_back(stream.asked[i].last);
  }
  SortByKey(
      stream.unshown, [](Offset at) { return std::clamp(at, 0, kWholeSpan); }, std::identity());

  constexpr Offset kLeftOut = std::numeric_limits<Offset>::min();
  stream.inputs.resize(coming.size());
  constexpr size_t kLanes = 8;
  for (size_t first = 0; first < coming.size(); first += kLanes) {
    const std::span<const Message> some =
        std::span(coming).subspan(first, std::min(kLanes, coming.size() - first));
    std::array<Offset, kLanes> before{};
    std::ranges::transform(some, before.begin(), &Message::at);
    CountBeforeEach(calls, before);
    for (size_t i = 0; i < some.size(); ++i) {
      stream.inputs[first + i] = EndsJustBefore(some[i].at, calls.first(before[i]))
                                     ? kLeftOut
                                     : Anchor(stream, some[i].at, some[i].name);
    }
  }
  for (const Trial& trial : channel.trials) {
    if (InBurst(trial.at, calls)) continue;
    const uint32_t message = PlaceOf(trial, coming);
    if (message == kUnrecorded) {
      stream.flips.push_back({.at = Anchor(stream, trial.at, trial.name),
                              .ready = trial.at,
                              .coin = trial.coin,
                              .message = message});
      continue;
    }
    stream.flips.push_back(stream.FlipOn(message, trial.at, trial.coin));
    if (trial.coin.marked) stream.inputs[message] = kLeftOut;
  }
  std::erase(stream.inputs, kLeftOut);
  if (channel.inbound) return stream;
  SortByInsertion(stream.inputs);
  if (bets) JoinReplyTrials(calls, stream);
  std::ranges::sort(stream.flips, {}, [](const Flip& flip) { return std::pair(flip.at, flip.message); });
  return stream;
}

// The server made these trials. The reply's arrival here, less the time for which it was held, is when it
// would have come. A trial is left out if its name fits two replies, even of different owners. Datagrams'
// names are often alike, so for them no reply may be missing from the records.
void StreamMaker::JoinReplyTrials(std::span<const Offset> calls, Stream& stream) const {
  const Channel& channel = *stream.channel;
  const auto trials = EqualRange(reply_trials_, channel.service, &ReplyTrial::service);
  if (trials.empty()) return;
  struct Match {
    Coin coin;
    uint32_t message = kUnrecorded;
    bool ambiguous = false;
  };
  absl::flat_hash_map<uint32_t, Match> matches(trials.size());
  std::bitset<1 << 14> maybe;  // spares most replies the lookup
  const auto bit = [&](uint32_t name) { return Scatter(name) % maybe.size(); };
  for (const ReplyTrial& trial : trials) {
    const auto [match, added] = matches.try_emplace(trial.name, Match{trial.coin});
    match->second.ambiguous = !added;
    maybe.set(bit(trial.name));
  }
  for (const Channel& any : channels_) {
    if (any.inbound || any.service != channel.service) continue;
    if (channel.udp && any.recorded_until < kWholeSpan) return;
    for (uint32_t i = 0; i < any.replies.size(); ++i) {
      if (!maybe[bit(any.replies[i].name)]) continue;
      const auto match = matches.find(any.replies[i].name);
      if (match == matches.end()) continue;
      match->second.ambiguous |= &any != &channel || match->second.message != kUnrecorded;
      match->second.message = i;
    }
  }
  for (const Trial& own : channel.trials) matches.erase(own.name);
  stream.flips.reserve(stream.flips.size() + matches.size());
  for (const auto& [name, match] : matches) {
    if (match.ambiguous || match.message == kUnrecorded) continue;
    const Message& reply = channel.replies[match.message];
    const Offset ready = reply.at - match.coin.held_us;
    // Near the end of the records a held reply would be missed, so the coin would choose the trials.
    if (ready + kHoldLimitUs > channel.recorded_until || InBurst(ready, calls)) continue;
    stream.flips.push_back(stream.FlipOn(match.message, ready, match.coin));
  }
}

}  // namespace ripplemap
