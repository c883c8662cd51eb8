#include "engine/recording/thinner.h"

#include <algorithm>

#include "engine/span/limit_of_calls.h"

namespace ripplemap {

void Thinner::SetPlan(const pb::HostPlan& plan) {
  channel_limit_ = plan.channel_limit();
  whole_ports_ = {plan.whole_ports().begin(), plan.whole_ports().end()};
  // There are two only while the wish moves from one shard to another.
  const std::string bytes = plan.recording().empty() ? "" : plan.recording(0);
  if (bytes != names_->bytes()) names_ = std::make_shared<const RouteNames>(bytes);
  if (const uint32_t rationed = names_->recording().channel_limit())
    channel_limit_ = std::min(channel_limit_, rationed);
}

Offset Thinner::NeededUntil(const KeyedRoute& route, uint64_t earlier_requests) const {
  if (channel_limit_ == 0) return kWholeSpan;
  if (whole_ports_.contains(route.port))
    return RecordedUntil(earlier_requests, names_->recording().whole_limit());
  // Trials on a thinned UDP channel's replies can't be read at all.
  const bool needs_more = route.inbound || route.udp;
  return RecordedUntil(earlier_requests, needs_more ? channel_limit_ : LimitOfCalls(channel_limit_));
}

absl::flat_hash_set<uint32_t> Thinner::Resting(SpanId span, std::span<const KeyedRoute> routes) const {
  absl::flat_hash_set<uint32_t> resting;
  if (channel_limit_ == 0 || names_->recording().rests().empty()) return resting;
  absl::flat_hash_set<uint32_t> tested_owners;
  for (const KeyedRoute& route : routes) {
    if (route.inbound) continue;
    const pb::Recording::Channel* channel = names_->Find(route.keys);
    if (channel == nullptr || channel->open()) tested_owners.insert(route.keys.owner);
  }
  std::vector<uint32_t> woken;
  for (const pb::Recording::Rest& rest : names_->recording().rests()) {
    if (rest.keys().empty()) continue;
    const bool is_lesson = !rest.owners().empty() && (span + rest.owners(0)) % kSpansForEachLesson == 0;
    if (is_lesson ||
        std::ranges::any_of(rest.owners(), [&](uint32_t one) { return tested_owners.contains(one); })) {
      woken.insert(woken.end(), rest.keys().begin(), rest.keys().end());
    } else {
      resting.insert(rest.keys().begin(), rest.keys().end());
    }
  }
  for (const uint32_t key : woken) resting.erase(key);
  return resting;
}

std::vector<Offset> Thinner::Cut(SpanId span, std::span<const KeyedRoute> routes, Offset watched) {
  absl::flat_hash_map<uint32_t, uint64_t> requests;
  for (const KeyedRoute& route : routes)
    requests[route.keys.wide] += uint64_t{route.requests} * kWholeSpan / watched;
  if (watched < kWholeSpan) earlier_requests_ = requests;
  const absl::flat_hash_set<uint32_t> resting = Resting(span, routes);
  std::vector<Offset> ends;
  ends.reserve(routes.size());
  for (const KeyedRoute& route : routes) {
    const uint64_t earlier = earlier_requests_[route.keys.wide];
    Offset length = NeededUntil(route, earlier);
    if (resting.contains(route.keys.wide)) length = std::min(length, RecordedUntil(earlier, kSampleLimit));
    ends.push_back(std::clamp(kWholeSpan - watched + length, 1, kWholeSpan));
  }
  earlier_requests_ = std::move(requests);
  return ends;
}

}  // namespace ripplemap
