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
constexpr float kFewestMoved = 0.001;  // of the requests
// Rhythms at different phases partly cancel, and those whose periods are nearly in proportion count as one.
constexpr double kLinesUnderstate = 2.5;

// The times are in slots.
float ShareIn(int slot, double start, double end) {
  return static_cast<float>((std::min<double>(end, slot + 1) - std::max<double>(start, slot)) /
                            (end - start));
}

// A stream while it is being summed.
struct OpenStream {
  StreamTotals totals;
  const Exchange* last_request = nullptr;
  float range = 0;  // of the scores, over all remainders
  std::array<SlotSum, kSlotsPerSpan> slots{};

  void Add(const Remainder& remainder, const LatencyLaw& law, float whole_rise, Offset first_slot_at);
  CallStream Close(ServiceId callee) const;
};

void OpenStream::Add(const Remainder& remainder, const LatencyLaw& law, float whole_rise,
                     Offset first_slot_at) {
  const LatencyLaw::Reading reading = law.Read(remainder);
  const float weight = remainder.weight;
  if (remainder.overlapped) {
    totals.explicable += weight * reading.late;
    return;
  }
  const bool whole = remainder.callee == kNoService;
  const double start = (remainder.start - static_cast<float>(first_slot_at)) / kSlotUs;
  const double length = std::max(whole ? remainder.time : law.call_ms() * kMillisecond, 1.F) / kSlotUs;
  const auto first = static_cast<int>(std::floor(start));
  for (int slot = std::max(first, 0); slot < kSlotsPerSpan && slot < start + length; ++slot) {
    const float share = ShareIn(slot, start, start + length);
    const float part = weight * share;
    if (!whole) {
      slots[slot] += {.rank = part * reading.rank,
                      .call_score = part * reading.call_score,
                      .younger = part * reading.younger};
    }
    if (remainder.dropped) continue;
    slots[slot] += {.weight = part,
                    .score = part * reading.score,
                    .late = part * reading.late,
                    .excess = part * reading.excess,
                    .slower = whole ? 0 : part * reading.slower,
                    .later = part * reading.later};
    if (remainder.request->moved) {
      slots[slot] += {.moved_shift = part * law.full_shift(),
                      .moved_late = part * reading.score,
                      .moved_early = part * law.EarlyScore(remainder.time),
                      .moved_rank = part * reading.rank};
    }
    totals.focused += part * share;
  }
  if (remainder.dropped) return;
  const auto slot_of = [&](float time) { return (time - static_cast<float>(first_slot_at)) / kSlotUs; };
  const float whole_share =
      ShareIn(first, slot_of(remainder.request->start), slot_of(remainder.request->end + 1));
  const bool repeats = std::exchange(last_request, remainder.request) == remainder.request;
  totals +=
      {.weight = weight,
       .full_shift = weight * law.full_shift(),
       .whole_shift = weight * whole_rise * whole_share,
       .rank_shift = weight * law.rank_shift(),
       .call_shift = weight * law.call_shift(),
       .younger_shift = weight * law.younger_shift(),
       .sure = weight * weight,
       .in_time = !repeats && remainder.call_time <= remainder.request->end - remainder.start ? weight : 0,
       .unshared = weight / static_cast<float>(remainder.together),
       .repeated = static_cast<float>(remainder.repeated),
       .continued = static_cast<float>(remainder.continued)};
  range += weight * law.range();
}

CallStream OpenStream::Close(ServiceId callee) const {
  CallStream stream{.callee = callee, .totals = totals};
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    if (slots[slot].weight > 0 || slots[slot].begun != 0 || slots[slot].carried != 0 || slots[slot].rank != 0)
      stream.slots.emplace_back(slot, slots[slot]);
  }
  return stream;
}

// Adds the whole latency of each request, even without a call, since a hold can move a call into it. Returns
// how many requests were timed.
double AddLatencies(std::span<const Exchange> requests, float until, std::vector<Remainder>& remainders) {
  double timed = 0;
  for (const Exchange& request : requests) {
    if (request.start >= until || request.end == Exchange::kNever) continue;
    const bool overlapped = request.sure_from > request.start;
    timed += overlapped ? 0 : 1;
    if (overlapped && !request.IsNearlySure()) continue;
    const float latency = request.end - request.start;
    remainders.push_back({.request = &request,
                          .start = request.start,
                          .time = latency,
                          .call_time = latency,
                          .kind = request.peer,
                          .overlapped = overlapped});
  }
  return timed;
}

// Leaves out requests that made no call, such as health checks, whose rhythm can't be in any route.
std::vector<float> ArrivalsThatMatter(std::span<const Remainder> remainders, bool untimed_calls) {
  std::vector<float> arrivals;
  for (const Remainder& remainder : remainders) {
    if (untimed_calls || remainder.callee != kNoService) arrivals.push_back(remainder.request->start);
  }
  std::ranges::sort(arrivals);
  arrivals.erase(std::unique(arrivals.begin(), arrivals.end()), arrivals.end());
  return arrivals;
}

}  // namespace

SlotSums SlotSummer::Sum(const Served& served) {
  const Channel& channel = served.channel;
  SlotSums sums{.requests = static_cast<double>(served.log.requests),
                .untimed_calls = served.untimed_calls,
                .untimed_pools = served.untimed_calls && served.sensor == Sensor::kConnections,
                .uncounted_requests = served.uncounted_requests};
  for (size_t i = 0; i < channel.requests.size() && tick_ != 1; ++i)
    tick_ = std::gcd(tick_, channel.requests[i].at - channel.requests[0].at);
  if (tick_ == 0 || tick_ > kCoarsestTick || channel.requests.empty()) return sums;
  const std::vector<Exchange> requests = ExchangesOf(channel, served.sensor, tick_);
  std::vector<CallsTo> calls;
  Offset recorded_until = channel.recorded_until;
  for (const Channel* out : served.calls) {
    calls.push_back({out->service, out->owner != kUnknownOwner, ExchangesOf(*out, served.sensor, tick_)});
    recorded_until = std::min(recorded_until, out->recorded_until);
  }
  std::vector<Remainder> remainders;
  const float until = finder_.Find(requests, calls, static_cast<float>(recorded_until), remainders);
  sums.timed = sums.requests * AddLatencies(requests, until, remainders) /
               static_cast<double>(requests.size()) * channel.recorded_until / kWholeSpan;

  std::map<ServiceId, OpenStream> streams;
  const auto add_times = [&](ServiceId callee, const Channel& of, std::span<const Exchange> exchanges) {
    times_[callee].Add(of, exchanges, served.first_slot_at, streams[callee].slots, streams[callee].totals);
  };
  add_times(kNoService, channel, requests);
  for (size_t i = 0; i < calls.size(); ++i) {
    StreamTotals& totals = streams[calls[i].callee].totals;
    const float turns_before = totals.turns;
    add_times(calls[i].callee, *served.calls[i], calls[i].exchanges);
    totals.unawaited_turns +=
        (totals.turns - turns_before) * UnawaitedShare(requests, calls[i].exchanges, until, tick_);
  }
  std::vector<float> rises(requests.size());  // of each one's score, if it took a hold longer
  // The whole latencies come first.
  for (size_t i = remainders.size(); i-- > 0;) {
    const Remainder& remainder = remainders[i];
    const LatencyLaw* law = Learn(remainder);
    if (law == nullptr) continue;
    float& rise = rises[remainder.request - requests.data()];
    if (remainder.callee == kNoService) rise = law->RiseAt(remainder.time);
    streams[remainder.callee].Add(remainder, *law, rise, served.first_slot_at);
  }
  const std::vector<float> arrivals =
      rhythm_ ? ArrivalsThatMatter(remainders, served.untimed_calls) : std::vector<float>();
  FollowRhythm(served.span, requests, arrivals);
  const auto count = static_cast<double>(arrivals.size());
  const double in_step = rhythm_ ? rhythm_->seen() + rhythm_->TakeArrears() / std::max(count, 1.0) : 0;
  for (auto& [callee, stream] : streams) {
    StreamTotals& totals = stream.totals;
    if (rhythm_) {
      totals.explicable += static_cast<float>(
          std::max(kLinesUnderstate * in_step * stream.range, rhythm_->hidden() * totals.full_shift));
    } else {
      totals.controlled_shift = totals.full_shift;
    }
    if (served.sensor == Sensor::kConnections) totals.from_flows = totals.weight;
    times_[callee].EndSpan();
    sums.streams.push_back(stream.Close(callee));
  }
  EndSpan();
  return sums;
}

void SlotSummer::FollowRhythm(SpanId span, std::span<const Exchange> requests,
                              std::span<const float> arrivals) {
  requests_ = kFade * requests_ + static_cast<float>(requests.size());
  moved_ = kFade * moved_ + static_cast<float>(std::ranges::count(requests, true, &Exchange::moved));
  if (moved_ > 2 * kFewestMoved * requests_) rhythm_.reset();
  if (moved_ < kFewestMoved * requests_ && !rhythm_) rhythm_.emplace();
  if (!rhythm_) return;
  rhythm_->Add(span, arrivals);
}

// Returns the law that earlier spans gave for such remainders, if there is one.
const LatencyLaw* SlotSummer::Learn(const Remainder& remainder) {
  const uint64_t key = Scatter(uint64_t{remainder.callee} << 32 | remainder.family);
  LatencyLaw* of_family = LawOf(key, remainder.weight, 0);
  LatencyLaw* of_kind = LawOf(Scatter(key + remainder.kind), remainder.weight, kFewestToLearnKind);
  for (LatencyLaw* law : {of_family, of_kind}) {
    if (law != nullptr && !remainder.request->moved && !remainder.overlapped && !remainder.dropped)
      law->Learn(remainder);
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
