#include "engine/recording/follow_planner.h"

#include <algorithm>

namespace ripplemap {
namespace {

// A callee that is forgotten is young again at its next call.
constexpr SpanId kLifeOfCallee = 24 * kHour / kSpanLength;
constexpr SpanId kLifeOfOwner = kHour / kSpanLength;
constexpr SpanId kLifeOfKey = 5 * kMinute / kSpanLength;
// The last span's weight in an owner's rates.
constexpr double kWeightOfSpan = 0.25;
// Each new window is a new plan for the agent, so a window stays until it is off by this factor.
constexpr double kSlack = 1.25;

std::pair<std::vector<ServiceId>, std::string> IdentityOf(const Owner& owner) {
  return {owner.services, owner.services.empty() ? owner.name : ""};
}

void Blend(double& mean, double latest) {
  mean = mean == 0 ? latest : mean + kWeightOfSpan * (latest - mean);
}

double ShareWithin(double limit, double count) { return count <= limit ? 1 : limit / count; }

// The highest limit on each of the counts that keeps their sum within `total`, or `most` if that is lower.
double FairLimit(std::vector<double> counts, double most, double total) {
  std::ranges::sort(counts);
  auto left = static_cast<double>(counts.size());
  for (const double count : counts) {
    if (count * left > total) return std::min(most, total / left);
    total -= count;
    --left;
  }
  return most;
}

// The places of the owners that serve a call over a Unix socket.
std::vector<uint32_t> ServersOf(const OtherTraffic& call, const HostSpan& span) {
  std::vector<uint32_t> servers;
  for (uint32_t place = 0; place < span.owners.size(); ++place) {
    if (std::ranges::count(span.owners[place].services, call.service) > 0) servers.push_back(place);
  }
  for (const UnlistedServer& server : span.unlisted_servers) {
    if (call.service == kNoService && server.path == call.path && server.owner != kUnknownOwner)
      servers.push_back(server.owner);
  }
  return servers;
}

}  // namespace

// A program that is no service matters only if it passes a service's calls on.
void FollowPlanner::AddUnixServer(const Identity& client, const Identity& server) {
  if (client.first.empty() && !owners_.contains(client)) return;
  owners_[client].unix_servers[server] = now_;
  owners_[server].last_seen = now_;
}

void FollowPlanner::Add(const HostSpan& span) {
  now_ = span.span;
  struct Counts {
    double requests = 0;
    double calls = 0;
    std::vector<ServiceId> callees;
  };
  std::vector<Counts> counts(span.owners.size());
  for (const Channel& channel : span.channels) {
    Counts& own = counts[channel.owner];
    for (const Channel::Peer& peer : channel.peers)
      (channel.inbound ? own.requests : own.calls) += peer.requests;
    if (!channel.inbound) own.callees.push_back(channel.service);
  }
  for (const OtherTraffic& other : span.other) {
    if (other.inbound || other.owner == kUnknownOwner) continue;
    if (other.kind == OtherTraffic::Kind::kUnix) {
      for (const uint32_t server : ServersOf(other, span)) {
        AddUnixServer(IdentityOf(span.owners[other.owner]), IdentityOf(span.owners[server]));
        counts[server].requests += other.count;
      }
      counts[other.owner].calls += other.count;
      if (other.service != kNoService) counts[other.owner].callees.push_back(other.service);
    } else if (other.kind == OtherTraffic::Kind::kOutside && other.service == kNoService) {
      counts[other.owner].calls += other.count;
    }
  }
  for (uint32_t place = kUnknownOwner + 1; place < span.owners.size(); ++place) {
    const Identity identity = IdentityOf(span.owners[place]);
    if (identity.first.empty() && !owners_.contains(identity)) continue;
    Known& known = owners_[identity];
    if (!identity.first.empty()) known.last_seen = now_;
    for (const uint32_t key : span.owners[place].keys) known.keys[key] = now_;
    for (const ServiceId callee : counts[place].callees)
      known.callees.try_emplace(callee, Seen{.first = now_}).first->second.last = now_;
    Blend(known.requests, counts[place].requests);
    Blend(known.calls, counts[place].calls);
  }
  Forget();
}

void FollowPlanner::Forget() {
  const auto is_old = [this](SpanId seen, SpanId life) { return std::abs(now_ - seen) > life; };
  std::erase_if(owners_, [&](const auto& entry) { return is_old(entry.second.last_seen, kLifeOfOwner); });
  for (auto& [identity, known] : owners_) {
    std::erase_if(known.keys, [&](const auto& entry) { return is_old(entry.second, kLifeOfKey); });
    std::erase_if(known.callees, [&](const auto& entry) { return is_old(entry.second.last, kLifeOfCallee); });
    std::erase_if(known.unix_servers, [&](const auto& entry) { return is_old(entry.second, kLifeOfKey); });
  }
}

uint32_t FollowPlanner::PeriodOf(const Identity& owner, const Known& known,
                                 const std::set<ServiceId>& tested) const {
  if (owner.first.empty()) return 0;
  const auto is_tested = [&](ServiceId service) { return tested.contains(service); };
  const auto is_young = [this](const auto& callee) { return now_ - callee.second.first < kYouthOfCall; };
  if (std::ranges::any_of(owner.first, is_tested) || std::ranges::any_of(known.callees, is_young)) return 1;
  return known.callees.empty() ? 0 : kSpansForEachLook;
}

void FollowPlanner::Plan(const pb::Briefing& briefing, const pb::Wishes& wishes, pb::Recording& recording) {
  std::set<ServiceId> tested(briefing.traced().begin(), briefing.traced().end());
  for (const pb::Wish& wish : wishes.list()) {
    if (wish.kind() == pb::Wish::ON_REPLIES) tested.insert(wish.caller());
  }
  // A call over a Unix socket has a row only if its server is followed too.
  std::map<Identity, uint32_t> periods;
  std::vector<std::pair<Identity, uint32_t>> pending;
  const auto is_unfollowed = [&](const Identity& owner) {
    return std::ranges::find_first_of(owner.first, briefing.unfollowed()) != owner.first.end();
  };
  for (auto& [identity, known] : owners_) {
    // Its chains have yet to be found when the pause or the exemption ends.
    for (auto& [callee, seen] : known.callees) seen.first = is_unfollowed(identity) ? now_ : seen.first;
    if (const uint32_t period = PeriodOf(identity, known, tested)) pending.emplace_back(identity, period);
  }
  while (!pending.empty()) {
    const auto [identity, period] = pending.back();
    pending.pop_back();
    const auto known = owners_.find(identity);
    if (is_unfollowed(identity)) continue;
    if (known == owners_.end() || (periods.contains(identity) && periods[identity] <= period)) continue;
    periods[identity] = period;
    for (const auto& [server, seen] : known->second.unix_servers) pending.emplace_back(server, period);
  }

  // A row is of no use where the requests are not shipped.
  const uint32_t requests = recording.channel_limit() == 0 ? kChannelLimit : recording.channel_limit();
  const auto share_of = [&](const Known& known, double most) {
    return std::min(ShareWithin(requests, known.requests), ShareWithin(most, known.requests + known.calls));
  };
  std::vector<double> exchanges;
  for (const auto& [identity, period] : periods) {
    const Known& known = owners_.at(identity);
    exchanges.push_back(share_of(known, kMostOfOwner) * (known.requests + known.calls));
  }
  const double most = FairLimit(std::move(exchanges), kMostOfOwner, kMostOfHost);
  for (const auto& [identity, period] : periods) {
    Known& known = owners_.at(identity);
    const double until = kWholeSpan * share_of(known, most);
    if (until > known.until * kSlack || until * kSlack < known.until)
      known.until = std::max(static_cast<Offset>(until), 1);
    for (const auto& [key, seen] : known.keys) {
      pb::Recording::Follow& follow = *recording.add_follows();
      follow.set_owner(key);
      follow.mutable_services()->Assign(identity.first.begin(), identity.first.end());
      follow.set_until_us(known.until);
      if (period > 1) follow.set_period(period);
    }
  }
}

}  // namespace ripplemap
