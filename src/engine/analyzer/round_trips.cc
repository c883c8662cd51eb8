#include "engine/analyzer/round_trips.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>

namespace ripplemap {
namespace {

constexpr size_t kFewestLags = 16;
// Taking off too much would make slow answers look prompt.
constexpr float kShareQuicker = 0.25;
constexpr float kSlackUs = 100;

}  // namespace

void RoundTrips::TakeOff(const Catalog& catalog, HostId host, Offset tick, std::span<TimedChannel> channels) {
  const auto is_far = [&](HostId peer) {
    return peer != kNoHost && catalog.host(peer).site() != catalog.host(host).site();
  };
  absl::flat_hash_map<HostId, float> trips;
  const auto trip_to = [&](HostId peer) {
    const auto [entry, added] = trips.try_emplace(peer);
    if (!added || !is_far(peer)) return entry->second;
    const auto& lags = lags_[catalog.host(peer).site()];
    if (lags.size() < kFewestLags) return 0.F;
    const float lag = lags.Quantile(kShareQuicker);
    const auto step = static_cast<float>(tick);
    return entry->second = std::max(0.F, tick > 0 ? std::floor(lag / step) * step : lag - kSlackUs);
  };
  for (TimedChannel& timed : channels) {
    if (!timed.channel->inbound) continue;
    for (Exchange& request : timed.exchanges) {
      const float trip = trip_to(request.peer);
      if (request.end == Exchange::kNever || request.end - request.start <= 2 * trip) continue;
      request.start = request.sure_from = request.busy_since = request.start + trip;
      request.end -= trip;
    }
    std::ranges::stable_sort(timed.exchanges, {}, &Exchange::start);
  }
  for (const TimedChannel& timed : channels) {
    for (const Exchange& call : timed.exchanges) {
      const TimedChannel::Tried* flip = timed.FlipOn(call.reply);
      if (flip != nullptr && !flip->coin.marked && is_far(call.peer))
        lags_[catalog.host(call.peer).site()].Add(call.end - call.start - static_cast<float>(flip->after));
    }
  }
}

}  // namespace ripplemap
