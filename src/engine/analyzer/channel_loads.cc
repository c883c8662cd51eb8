#include "engine/analyzer/channel_loads.h"

#include "engine/analyzer/lag_histogram.h"

namespace ripplemap {
namespace {

constexpr size_t kLeastCalls = 100;
constexpr uint32_t kLeastSpans = 4;
constexpr Offset kFurtherOff = 100 * kMillisecond;
constexpr size_t kArrivalsInSpan = 64;
constexpr float kArrivalsRemembered = 20000;

}  // namespace

void ChannelLoads::AddArrivals(std::span<const Request> requests, Arrivals& arrivals) {
  const auto count = [&](Offset from) {
    const auto first = [&](Offset time) {
      return std::ranges::lower_bound(requests, time, {}, &Request::start);
    };
    return static_cast<float>(first(from + kNearLag) - first(from));
  };
  // Each pair is seen from its first request, and counts for both.
  for (size_t i = 0; i < requests.size(); i += requests.size() / kArrivalsInSpan + 1) {
    ++arrivals.requests;
    arrivals.near.Add(2 * (count(requests[i].start) - 1 - count(requests[i].start + kFurtherOff)));
  }
  if (arrivals.requests < kArrivalsRemembered) return;
  arrivals.requests /= 2;
  arrivals.near.Halve();
}

float ChannelLoads::Clustering(Slot service) const {
  const Arrivals& arrivals = arrivals_[service];
  return std::max(arrivals.near.sum + arrivals.near.error(), 0.0F) / std::max(arrivals.requests, 1.0F);
}

void ChannelLoads::Add(const Timeline& timeline, size_t services) {
  arrivals_.resize(services);
  for (Slot service = 0; service < services; ++service)
    AddArrivals(timeline.RequestsTo(service), arrivals_[service]);
  channels_.resize(timeline.channel_count());
  for (Slot slot = 0; slot < channels_.size(); ++slot) {
    Channel& channel = channels_[slot];
    Stretch& open = channel.open;
    open.calls += timeline.CallsTo(slot).all().size();
    if (open.calls == 0) continue;  // or the time before a call began would thin it out
    open.requests.resize(services);
    for (Slot service = 0; service < services; ++service)
      open.requests[service] += timeline.RequestsTo(service).size();
    if (++open.spans < kLeastSpans || open.calls < kLeastCalls) continue;
    channel.last[0] = std::exchange(channel.last[1], std::exchange(open, {}));
  }
}

float ChannelLoads::CallsPerRequest(Slot service, Slot channel) const {
  float most = 0;
  for (const Stretch& stretch : channels_[channel].last) {
    if (stretch.calls == 0) continue;
    if (service >= stretch.requests.size() || stretch.requests[service] == 0) return 0;
    most = std::max(most, static_cast<float>(stretch.calls) / static_cast<float>(stretch.requests[service]));
  }
  return most;
}

}  // namespace ripplemap
