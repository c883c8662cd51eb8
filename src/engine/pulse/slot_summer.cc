#include "engine/pulse/slot_summer.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "engine/pulse/unawaited.h"
#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

constexpr Offset kCoarsestTick = 2000;
constexpr double kFewestForLaw = 16;
constexpr double kFewestForKind = 100;
constexpr float kFewestToLearnKind = 8;
constexpr size_t kMostLaws = 256;
constexpr size_t kMostKinds = 4096;
constexpr float kFade = 0.998;  // for each span
constexpr float kForgottenAt = 0.01;

// The times are in slots.
float ShareIn(int slot, double start, double end) {
  return static_cast<float>((std::min<double>(end, slot + 1) - std::max<double>(start, slot)) /
                            (end - start));
}

// A stream while it is being summed.
struct OpenStream {
  StreamTotals totals;
  const Exchange* last_request = nullptr;
  std::array<SlotSum, kSlotsPerSpan> slots{};

  void Add(const Remainder& remainder, const LatencyLaw& law, Offset first_slot_at);
  CallStream Close(ServiceId callee) const;
};

void OpenStream::Add(const Remainder& remainder, const LatencyLaw& law, Offset first_slot_at) {
  const LatencyLaw::Reading reading = law.Read(remainder);
  const float weight = remainder.weight;
  const bool whole = remainder.callee == kNoService;
  const double start = (remainder.start - static_cast<float>(first_slot_at)) / kSlotUs;
  const double length = std::max(whole ? remainder.time : law.call_ms() * kMillisecond, 1.F) / kSlotUs;
  const auto first = static_cast<int>(std::floor(start));
  for (int slot = std::max(first, 0); slot < kSlotsPerSpan && slot < start + length; ++slot) {
    const float share = ShareIn(slot, start, start + length);
    const float part = weight * share;
    slots[slot] += {.weight = part,
                    .score = part * reading.score,
                    .excess = part * reading.excess,
                    .slower = whole ? 0 : part * reading.slower,
                    .later = part * reading.later};
    totals.focused += part * share;
  }
  const bool repeats = std::exchange(last_request, remainder.request) == remainder.request;
  totals +=
      {.weight = weight,
       .full_shift = weight * law.full_shift(),
       .sure = weight * weight,
       .in_time = !repeats && remainder.call_time <= remainder.request->end - remainder.start ? weight : 0,
       .unshared = weight / static_cast<float>(remainder.together),
       .repeated = static_cast<float>(remainder.repeated),
       .continued = static_cast<float>(remainder.continued)};
}

CallStream OpenStream::Close(ServiceId callee) const {
  CallStream stream{.callee = callee, .totals = totals};
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    if (slots[slot].weight > 0 || slots[slot].begun != 0 || slots[slot].carried != 0)
      stream.slots.emplace_back(slot, slots[slot]);
  }
  return stream;
}

// Adds the whole latency of each request, even without a call, since a hold can move a call into it. Returns
// how many requests were timed.
double AddLatencies(std::span<const Exchange> requests, float until, const auto& is_shown,
                    std::vector<Remainder>& remainders) {
  double timed = 0;
  for (const Exchange& request : requests) {
    if (request.start >= until || !is_shown(request)) continue;
    if (request.sure_from > request.start) continue;
    ++timed;
    const float latency = request.end - request.start;
    remainders.push_back({.request = &request,
                          .start = request.start,
                          .time = latency,
                          .call_time = latency,
                          .kind = request.peer});
  }
  return timed;
}

// A gain is for each request that gets an answer. A message that another follows, and that gets none, may be
// only a piece of that one.
void CountRequests(std::span<const Exchange> requests, const auto& is_shown, StreamTotals& whole) {
  const auto count = [&](const auto& is) { return static_cast<float>(std::ranges::count_if(requests, is)); };
  const float answered = count([](const Exchange& one) { return one.reply != Exchange::kNoReply; });
  const float pieces =
      count([](const Exchange& one) { return one.reply == Exchange::kNoReply && one.overlaps; });
  const float turns_for_each = whole.turns / std::max(answered + pieces, 1.F);
  const float left_out = answered > 0 ? turns_for_each * pieces : 0;
  whole.turns -= left_out;
  whole.extra_turns = std::max(whole.extra_turns - left_out, 0.F);
  whole.shown_requests = std::min(whole.turns - whole.extra_turns, turns_for_each * count(is_shown));
}

}  // namespace

SlotSums SlotSummer::Sum(const Served& served) {
  const Channel& channel = served.channel;
  SlotSums sums{.requests = static_cast<double>(served.log.requests), .untimed_calls = served.untimed_calls};
  for (size_t i = 0; i < channel.requests.size() && tick_ != 1; ++i)
    tick_ = std::gcd(tick_, channel.requests[i].at - channel.requests[0].at);
  if (tick_ == 0 || tick_ > kCoarsestTick || channel.requests.empty()) return sums;
  const std::vector<Exchange> requests = ExchangesOf(channel, tick_);
  std::vector<CallsTo> calls;
  Offset recorded_until = channel.recorded_until;
  for (const Channel* out : served.calls) {
    calls.push_back({out->service, out->owner != kUnknownOwner, ExchangesOf(*out, tick_)});
    recorded_until = std::min(recorded_until, out->recorded_until);
  }
  std::vector<Remainder> remainders;
  const float until = finder_.Find(requests, calls, static_cast<float>(recorded_until), remainders);
  const std::vector<Paired> paired = pairing_.Add(channel, served.span);
  const auto is_shown = [&](const Exchange& request) {
    return request.reply != Exchange::kNoReply && paired[request.reply].standing != Standing::kUnshown;
  };
  std::erase_if(remainders, [&](const Remainder& remainder) { return !is_shown(*remainder.request); });
  sums.timed = sums.requests * AddLatencies(requests, until, is_shown, remainders) /
               static_cast<double>(requests.size()) * channel.recorded_until / kWholeSpan;

  std::map<ServiceId, OpenStream> streams;
  const auto add_times = [&](ServiceId callee, const Channel& of, std::span<const Exchange> exchanges) {
    times_[callee].Add(of, exchanges, served.first_slot_at, streams[callee].slots, streams[callee].totals);
  };
  add_times(kNoService, channel, requests);
  StreamTotals& whole = streams[kNoService].totals;
  CountRequests(requests, is_shown, whole);
  const std::optional<float> queueing = queue_.Add(requests, channel.replies.size(), channel.recorded_until);
  if (!queueing) whole.unmetered = whole.turns;
  whole.most_waits = whole.turns * queue_.Measured();
  // A coarse clock hides the order.
  const std::vector<float> bypassed =
      tick_ > 1 ? std::vector<float>(calls.size())
                : bypasses_.Find(channel, requests, calls, static_cast<float>(recorded_until));
  for (size_t i = 0; i < calls.size(); ++i) {
    StreamTotals& totals = streams[calls[i].callee].totals;
    const float before = totals.turns;
    add_times(calls[i].callee, *served.calls[i], calls[i].exchanges);
    const float turns = totals.turns - before;
    totals.unawaited_turns += turns * UnawaitedShare(requests, calls[i].exchanges, until, tick_);
    totals.bypassed_turns += turns * bypassed[i];
    // What passes for a handshake or a ping may be a query, so a bound counts it.
    float messages = turns;
    for (const Channel::Peer& peer : served.calls[i]->peers) messages += static_cast<float>(peer.pings);
    totals.most_waits += queueing.value_or(1) * messages * MostWaiters(requests, calls[i].exchanges, until);
  }
  for (const Remainder& remainder : remainders) {
    const LatencyLaw* law = remainder.dropped ? nullptr : Learn(remainder);
    if (law != nullptr) streams[remainder.callee].Add(remainder, *law, served.first_slot_at);
  }
  for (auto& [callee, stream] : streams) {
    times_[callee].EndSpan();
    sums.streams.push_back(stream.Close(callee));
  }
  EndSpan();
  return sums;
}

// Returns the law that earlier spans gave for such remainders, if there is one.
const LatencyLaw* SlotSummer::Learn(const Remainder& remainder) {
  const uint64_t key = Scatter(uint64_t{remainder.callee} << 32 | remainder.family);
  LatencyLaw* of_family = LawOf(key, remainder.weight, 0);
  LatencyLaw* of_kind = LawOf(Scatter(key + remainder.kind), remainder.weight, kFewestToLearnKind);
  for (LatencyLaw* law : {of_family, of_kind}) {
    if (law != nullptr && !remainder.request->moved) law->Learn(remainder);
  }
  if (of_kind != nullptr && of_kind->fitted() >= kFewestForKind) return of_kind;
  return of_family != nullptr && of_family->fitted() > 0 ? of_family : nullptr;
}

LatencyLaw* SlotSummer::LawOf(uint64_t key, float weight, float fewest) {
  if (kinds_.size() >= kMostKinds && !kinds_.contains(key)) return nullptr;
  Kind& kind = kinds_[key];
  kind.recent += weight;
  // Half of the room is kept for families.
  if (kind.law == nullptr && kind.recent >= fewest && laws_ < (fewest > 0 ? kMostLaws / 2 : kMostLaws)) {
    kind.law = std::make_unique<LatencyLaw>();
    ++laws_;
  }
  return kind.law.get();
}

void SlotSummer::EndSpan() {
  absl::erase_if(kinds_, [](const auto& entry) { return entry.second.recent < kForgottenAt; });
  laws_ = 0;
  for (auto& [key, kind] : kinds_) {
    kind.recent *= kFade;
    if (kind.law == nullptr) continue;
    kind.law->Refit(kFewestForLaw);
    ++laws_;
  }
}

}  // namespace ripplemap
