#include "engine/recording/route_names.h"

#include <algorithm>

namespace ripplemap {
namespace {

// For each request. A rare call to a service with many instances has a new address nearly every time. Leaving
// it out hardly moves the latencies.
constexpr double kMostUnnamedCalls = 0.002;

}  // namespace

RouteNames::RouteNames(std::string bytes) : bytes_(std::move(bytes)) {
  if (!recording_.ParseFromString(bytes_)) recording_.Clear();
  timed_.insert(recording_.timed_services().begin(), recording_.timed_services().end());
  for (const pb::Recording::Channel& channel : recording_.channels()) {
    for (const uint32_t key : channel.keys()) channels_[key] = &channel;
  }
}

const pb::Recording::Channel* RouteNames::Find(const RouteKeys& keys) const {
  auto found = channels_.find(keys.wide);
  if (found == channels_.end()) found = channels_.find(keys.narrow);
  return found == channels_.end() ? nullptr : found->second;
}

bool RouteNames::IsTimed(const pb::Recording::Channel* channel) const {
  if (channel == nullptr || channel->inbound() || channel->service() == kNoService || timed_.empty())
    return false;
  return channel->callers().empty() ||
         std::ranges::any_of(channel->callers(), [&](ServiceId caller) { return IsTimed(caller); });
}

std::optional<std::set<ServiceId>> RouteNames::Check(const HostSpan& span) const {
  std::set<ServiceId> lacking;
  if (timed_.empty()) return lacking;
  absl::flat_hash_map<ServiceId, double> room;  // for calls without names
  for (const KeyedRoute& route : span.routes) {
    const pb::Recording::Channel* named = Find(route.keys);
    const std::span<const ServiceId> callers = CallersOn(route, span);
    if (route.inbound) room[route.service] += kMostUnnamedCalls * route.requests;
    if (named != nullptr && named->inbound() == route.inbound && named->service() == route.service &&
        std::ranges::equal(named->callers(), callers) && !IsJobs(route, span))
      continue;
    if (IsTimed(named)) return std::nullopt;
    if (route.service == kNoService || route.inbound) continue;
    for (const ServiceId caller : timed_) {
      if (route.owner == kUnknownOwner || std::ranges::count(callers, caller) > 0)
        room[caller] -= route.requests;
    }
  }
  for (const auto& [service, left] : room) {
    if (left < 0) lacking.insert(service);
  }
  return lacking;
}

std::span<const ServiceId> CallersOn(const KeyedRoute& route, const HostSpan& span) {
  return span.owners.at(route.inbound ? kUnknownOwner : route.owner).services;
}

bool IsJobs(const KeyedRoute& route, const HostSpan& span) {
  return !route.inbound && route.owner != kUnknownOwner && CallersOn(route, span).empty();
}

}  // namespace ripplemap
