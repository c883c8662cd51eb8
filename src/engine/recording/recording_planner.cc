#include "engine/recording/recording_planner.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "engine/core/settled.h"
#include "engine/recording/route_names.h"

namespace ripplemap {
namespace {

// An agent's timers must learn each connection anew, so a service doesn't change sides with each burst.
constexpr SpanId kLifeOfBusy = 10 * kMinute / kSpanLength;
// A key that was forgotten costs one span's samples, and that callee's latencies.
constexpr SpanId kLifeOfKey = kHour / kSpanLength;
constexpr SpanId kSpansBetweenSweeps = kMinute / kSpanLength;
// A client that dials a new port for each call, as with passive FTP, would have no bound.
constexpr size_t kMostGroups = 4096;
constexpr size_t kMostServers = 2048;

}  // namespace

void RecordingPlanner::Note(const KeyedRoute& route, const HostSpan& span) {
  if (groups_.size() >= kMostGroups && !route.inbound && !groups_.contains(route.keys.wide)) return;
  const auto [entry, is_new] = groups_.try_emplace(route.keys.wide);
  Group& group = entry->second;
  if (!is_new && group.servers.empty() && group.route.service != route.service && !route.inbound)
    group.servers[route.keys.narrow] = {route.service, span.span};
  if (std::exchange(group.last_seen, span.span) == span.span) {
    group.route.requests += route.requests;
  } else {
    const std::span<const ServiceId> callers = CallersOn(route, span);
    group.route = route;
    group.callers.assign(callers.begin(), callers.end());
    group.is_jobs = IsJobs(route, span);
  }
  if (group.route.requests > kBusy) group.busy_until = span.span + kLifeOfBusy;
}

void RecordingPlanner::Forget(SpanId now) {
  const auto is_old = [&](const auto& entry) { return std::abs(now - entry.second.last_seen) > kLifeOfKey; };
  absl::erase_if(groups_, [&](const auto& entry) {
    return is_old(entry) || (entry.second.is_jobs && entry.second.busy_until < now);
  });
  for (auto& [key, group] : groups_) absl::erase_if(group.servers, is_old);
}

void RecordingPlanner::Add(const HostSpan& span, double share) {
  share_ = std::lerp(share_, share, static_cast<double>(kSpanLength) / kMinute);
  if (std::exchange(now_, span.span) / kSpansBetweenSweeps != span.span / kSpansBetweenSweeps) Forget(now_);
  for (const KeyedRoute& route : span.routes) Note(route, span);

  busy_.clear();
  bool has_shared_port = false;
  bool unknown_is_busy = false;
  for (const auto& [key, group] : groups_) {
    has_shared_port |= !group.servers.empty();
    if (group.busy_until < now_ || group.is_jobs ||
        (group.route.service == kNoService && group.servers.empty()))
      continue;
    if (group.route.inbound) busy_.insert(group.route.service);
    busy_.insert(group.callers.begin(), group.callers.end());
    unknown_is_busy |= !group.route.inbound && group.callers.empty();
  }
  for (const auto& [key, group] : groups_) {
    if (unknown_is_busy && group.route.inbound && group.route.service != kNoService)
      busy_.insert(group.route.service);
  }
  if (!has_shared_port) return;
  for (const KeyedRoute& route : span.routes) {
    const auto group = groups_.find(route.keys.wide);
    if (group == groups_.end()) continue;
    auto& servers = group->second.servers;
    if (!servers.empty() && (servers.size() < kMostServers || servers.contains(route.keys.narrow)))
      servers[route.keys.narrow] = {route.service, now_};
  }
}

// Its lists are in order, so that the same traffic gives the same bytes, and no new plan.
class RecordingPlanner::Draft {
 public:
  Draft(const RecordingPlanner& planner, const pb::Wishes& wishes) : planner_(planner) {
    for (const pb::Wish& wish : wishes.list()) {
      if (wish.kind() == pb::Wish::ON_REPLIES) marked_.insert(wish.caller());
      if (wish.kind() == pb::Wish::WHOLE_RECORDS) whole_.insert(wish.service());
    }
  }

  void Add(const Group& group) {
    const KeyedRoute& route = group.route;
    const std::vector<ServiceId> readers = ReadersOf(group);
    if (!readers.empty() && group.servers.empty())
      channels_[{route.inbound, route.service, group.callers}].insert(route.keys.wide);
    for (const auto& [key, server] : group.servers) {
      if (!readers.empty()) channels_[{false, server.service, group.callers}].insert(key);
    }
    for (const ServiceId reader : readers) {
      if (!route.inbound || route.keys.owner != 0) rests_[reader].first.insert(route.keys.owner);
    }
    // Only a listed reply shows that a datagram arrived.
    if (route.udp) return;
    const bool is_outside = route.service == kNoService && group.servers.empty();
    if (!is_outside) {
      // A held reply is followed through all of its caller's channels, though its call be settled.
      if (std::ranges::any_of(readers, [&](ServiceId reader) { return marked_.contains(reader); })) return;
      for (const ServiceId reader : readers) rests_[reader].second.insert(route.keys.wide);
    } else if (group.busy_until >= planner_.now_) {
      rests_[kNoService].second.insert(route.keys.wide);
    }
  }

  pb::Recording Finish(const pb::Briefing& briefing) const {
    pb::Recording recording;
    for (const auto& [name, keys] : channels_) {
      const auto& [inbound, service, callers] = name;
      pb::Recording::Channel& channel = *recording.add_channels();
      channel.set_inbound(inbound);
      channel.set_service(service);
      channel.mutable_callers()->Assign(callers.begin(), callers.end());
      channel.mutable_keys()->Assign(keys.begin(), keys.end());
      if (callers.empty() || service == kNoService || service == callers[0]) continue;
      channel.set_open(
          std::ranges::count(briefing.relay_to(), service) > 0 ||
          (callers.size() == 1 && !IsSettled(briefing, ClaimOf(callers[0], ClaimKind::kCalls, service))));
    }
    for (const auto& [service, lists] : rests_) {
      if (lists.second.empty()) continue;
      pb::Recording::Rest& rest = *recording.add_rests();
      rest.mutable_owners()->Assign(lists.first.begin(), lists.first.end());
      rest.mutable_keys()->Assign(lists.second.begin(), lists.second.end());
    }
    return recording;
  }

  // About what the agent will make of the last span's channels, by the finished recording.
  std::vector<Ration::Use> Uses(const pb::Recording& recording) const {
    using enum Ration::Use::Kind;
    std::set<ServiceId> awake = marked_;
    for (const pb::Recording::Channel& channel : recording.channels()) {
      if (channel.open()) awake.insert(channel.callers().begin(), channel.callers().end());
    }
    const auto is_awake = [&](ServiceId service) { return awake.contains(service); };
    std::vector<Ration::Use> uses;
    for (const auto& [key, group] : planner_.groups_) {
      const KeyedRoute& route = group.route;
      if (group.last_seen != planner_.now_) continue;
      const std::vector<ServiceId> readers = ReadersOf(group);
      const bool rests = !route.udp && !readers.empty() && std::ranges::none_of(readers, is_awake);
      const auto kind = rests                            ? kResting
                        : whole_.contains(route.service) ? kWhole
                        : route.inbound || route.udp     ? kRequests
                                                         : kCalls;
      uses.push_back({kind, route.requests});
    }
    return uses;
  }

 private:
  // The busy services whose traffic it may be.
  std::vector<ServiceId> ReadersOf(const Group& group) const {
    const std::set<ServiceId>& busy = planner_.busy_;
    if (!group.route.inbound && !group.is_jobs && group.callers.empty()) return {busy.begin(), busy.end()};
    std::vector<ServiceId> readers = group.route.inbound ? std::vector{group.route.service} : group.callers;
    std::erase_if(readers, [&](ServiceId service) { return !busy.contains(service); });
    return readers;
  }

  const RecordingPlanner& planner_;
  std::set<ServiceId> marked_;
  std::set<ServiceId> whole_;
  std::map<std::tuple<bool, ServiceId, std::vector<ServiceId>>, std::set<uint32_t>> channels_;
  std::map<ServiceId, std::pair<std::set<uint32_t>, std::set<uint32_t>>> rests_;  // owners and keys
};

pb::Recording RecordingPlanner::Plan(const pb::Briefing& briefing, const pb::Wishes& wishes) {
  Draft draft(*this, wishes);
  for (const auto& [key, group] : groups_) draft.Add(group);
  pb::Recording recording = draft.Finish(briefing);
  ration_.Plan(draft.Uses(recording), share_, recording);
  for (const ServiceId service : busy_) {
    const auto may_be_its_call = [&](const pb::Recording::Channel& channel) {
      return !channel.inbound() &&
             (channel.callers().empty() || std::ranges::count(channel.callers(), service) > 0);
    };
    if (std::ranges::any_of(recording.channels(), may_be_its_call)) recording.add_timed_services(service);
  }
  return recording;
}

}  // namespace ripplemap
