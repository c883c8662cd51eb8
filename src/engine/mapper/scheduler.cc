#include "engine/mapper/scheduler.h"

#include <cmath>
#include <map>

#include "engine/mapper/demand.h"
#include "engine/mapper/follower.h"
#include "engine/mapper/for_each_host.h"
#include "engine/mapper/removal_proof.h"

namespace ripplemap {
namespace {

constexpr float kWhole = 65536;
constexpr float kMostHoldsPerSecond = 1000;  // well within what one host can release on time
constexpr float kHighestOdds = 0.5F;
constexpr float kLowestOdds = 0.125F;
// Shams cost no delay and make each mark count for more, but each is traced, so busy instances get few.
constexpr float kCheapTrialsPerSecond = 8;
// A few shams tell the round trip to another site, and whether a local client closes promptly.
constexpr Demand kRoundTripDemand{.holds_per_s = 0.2F, .priority = 1};

constexpr Demand kFollowDemand{.holds_per_s = 0.5F, .priority = 0.5F, .questions = 1};
// Requests that the mapper joins up in each span, and those that one host reports.
constexpr size_t kHopsInAll = 60000;
constexpr size_t kLeastHops = 150;
constexpr size_t kMostHops = 1500;

// One kind of moment at one instance: its starts, or its replies to one host.
struct Bid {
  HostId client = kNoHost;
  float moments_per_s = 0;
  Demand demand;
  float granted = 0;
};

using Bids = absl::flat_hash_map<PairKey, std::vector<Bid>>;  // by service and host

// One flow's part of a demand. Its priority is shared out too, so that many flows don't crowd out one.
Demand PartOf(const absl::btree_map<ServiceId, Demand>& demands, ServiceId service, float part) {
  const auto found = demands.find(service);
  if (found == demands.end()) return {};
  return {found->second.holds_per_s * part, found->second.priority * std::sqrt(part)};
}

void AddReplyBids(const Knowledge& known, HostId client, const std::vector<HostDemands>& demands,
                  Bids& bids) {
  const HostView& host = known.survey.host(client);
  for (const auto& [flow, rate] : host.flows) {
    const ServiceId service = FirstOf(flow);
    const HostId server = SecondOf(flow);
    if (server == kNoHost || rate.per_s <= 0) continue;
    Demand demand = PartOf(demands[client].replies, service, rate.per_s / host.CallsTo(service).per_s);
    demand.Include(
        PartOf(demands[server].answers, service,
               rate.per_s / std::max(known.survey.host(server).RequestsTo(service).per_s, rate.per_s)));
    if (demand.holds_per_s > 0) {
      bids[flow].push_back({client, rate.per_s, demand});
    } else if (!rate.path_known &&
               (server == client || known.survey.WantsRoundTrip(known.catalog.host(client).site(),
                                                                known.catalog.host(server).site()))) {
      bids[flow].push_back({client, rate.per_s, kRoundTripDemand});
    }
  }
}

// Fills bids in proportion to their priority, each no higher than it can use. Returns whether the budget ran
// out.
bool Share(float budget, std::vector<Bid>& bids) {
  const auto usable = [](const Bid& bid) {
    return std::min(bid.demand.holds_per_s, bid.moments_per_s * kHighestOdds);
  };
  std::ranges::stable_sort(bids, {}, [&](const Bid& bid) { return usable(bid) / bid.demand.priority; });
  float priorities = 0;
  for (const Bid& bid : bids) priorities += bid.demand.priority;
  bool short_of_budget = false;
  for (Bid& bid : bids) {
    bid.granted =
        std::min(usable(bid), budget * bid.demand.priority / std::max(priorities, bid.demand.priority));
    short_of_budget |= bid.granted < usable(bid);
    budget -= bid.granted;
    priorities -= bid.demand.priority;
  }
  std::ranges::stable_sort(bids, {}, &Bid::client);
  return short_of_budget;
}

// Rules move in steps, so that plans seldom change.
pb::TrialRule RuleFor(float holds_per_s, float moments_per_s) {
  const float chance = std::min(holds_per_s / moments_per_s, kHighestOdds);
  const float least_odds = std::max(chance, holds_per_s / kCheapTrialsPerSecond);
  const float odds = std::clamp(std::exp2(std::ceil(std::log2(least_odds))), kLowestOdds, kHighestOdds);
  const float share = std::min(std::exp2(std::round(2 * std::log2(chance / odds)) / 2), 1.0F);
  pb::TrialRule rule;
  rule.set_odds(static_cast<uint32_t>(odds * kWhole));
  rule.set_share(std::max(static_cast<uint32_t>(share * kWhole), 1U));
  return rule;
}

void PlanInstance(const Knowledge& known, HostId host, std::vector<Bid>& bids, pb::InstancePlan& plan) {
  const float requests_per_s = known.survey.host(host).RequestsTo(plan.service()).per_s;
  const float budget =
      std::min(requests_per_s * static_cast<float>(plan.budget_ppm()) / 1e6F, kMostHoldsPerSecond);
  if (budget <= 0) return;
  // The injector refuses what the budget doesn't allow. Asking for more takes up each hold as soon as it is
  // earned, which matters most where only one or two are earned in a minute.
  const float eagerness = Share(budget, bids) ? std::min(1.3F + 0.2F / budget, 10.0F) : 1;
  for (const Bid& bid : bids) {
    if (bid.granted <= 0) continue;
    const pb::TrialRule rule = RuleFor(bid.granted * eagerness, bid.moments_per_s);
    if (bid.client == kNoHost) {
      *plan.mutable_start() = rule;
      continue;
    }
    pb::InstancePlan::ReplyRule& replies = *plan.add_replies();
    replies.set_client_host(bid.client);
    *replies.mutable_client_addresses() = known.catalog.host(bid.client).addresses();
    if (bid.client == host) {
      for (const char* loopback : {"127.0.0.1", "::1"}) replies.add_client_addresses(loopback);
    }
    *replies.mutable_rule() = rule;
  }
}

// Returns whether any marks are to be followed.
bool AskToFollow(const Knowledge& known, std::vector<HostDemands>& demands) {
  const std::vector<bool> worth = WorthFollowing(known.catalog, known.claims, known.now);
  for (ServiceId service = 0; service < worth.size(); ++service) {
    if (!worth[service]) continue;
    for (const HostId host : known.catalog.HostsOf(service))
      demands[host].starts[service].Include(kFollowDemand);
  }
  return std::ranges::count(worth, true) > 0;
}

void BriefOnRemovals(const Knowledge& known, std::vector<pb::Briefing>& briefings) {
  for (const auto& [pair, claim] : known.claims.of(Kind::kCalls)) {
    if (!claim.has_watch()) continue;
    for (const HostId host : known.catalog.HostsOf(FirstOf(pair))) {
      pb::Briefing::Watch& watch = *briefings[host].add_watches();
      watch.set_caller(FirstOf(pair));
      watch.set_callee(SecondOf(pair));
      for (const ServiceId neighbour : OtherCallers(known.catalog, known.claims, host, pair))
        watch.add_neighbours(neighbour);
    }
  }
}

void BriefOnRoundTrips(const Knowledge& known, std::vector<pb::Briefing>& briefings) {
  constexpr uint32_t kStepUs = 20;
  std::map<std::string, std::map<std::string, uint32_t>> from_site;
  for (const pb::Catalog::Host& host : known.catalog.data().hosts()) from_site[host.site()];
  for (auto& [from, round_trips] : from_site) {
    for (const auto& to : from_site) {
      if (const uint32_t us = known.survey.RoundTripUs(from, to.first); us != 0)
        round_trips[to.first] = us / kStepUs * kStepUs;
    }
  }
  for (pb::Briefing& briefing : briefings) {
    for (const auto& [site, us] : from_site[known.catalog.host(briefing.host()).site()]) {
      pb::Briefing::RoundTrip& round_trip = *briefing.add_round_trips();
      round_trip.set_site(site);
      round_trip.set_us(us);
    }
  }
}

}  // namespace

Schedule MakeSchedule(const Knowledge& knowledge) {
  const size_t hosts = knowledge.catalog.host_count();
  Schedule schedule{std::vector<pb::HostPlan>(hosts), std::vector<pb::Briefing>(hosts),
                    std::vector<uint32_t>(knowledge.catalog.service_count())};
  std::vector<HostDemands> all_demands(hosts);
  ForEachHost(hosts, [&](HostId id) {
    all_demands[id] = FindDemands(knowledge, id);
    knowledge.shut_doors.Brief(knowledge.survey, knowledge.catalog, id, schedule.briefings[id]);
  });
  const bool following = AskToFollow(knowledge, all_demands);
  Bids bids;
  for (HostId id = 0; id < hosts; ++id) {
    const HostView& host = knowledge.survey.host(id);
    const HostDemands& demands = all_demands[id];
    schedule.briefings[id].set_host(id);
    if (following)
      schedule.briefings[id].set_hops(std::clamp<size_t>(kHopsInAll / hosts, kLeastHops, kMostHops));
    schedule.briefings[id].mutable_settled()->Add(demands.settled.begin(), demands.settled.end());
    schedule.briefings[id].mutable_vouching()->Add(demands.vouching.begin(), demands.vouching.end());
    if (!host.Fresh(knowledge.now) || host.tick_us > kCoarsestTickUs) continue;
    for (const auto& [service, demand] : demands.starts) {
      schedule.open_questions[service] += demand.questions;
      if (demand.questions > 0)
        bids[PairOf(service, id)].push_back({kNoHost, host.RequestsTo(service).per_s, demand});
    }
    for (const auto& [service, demand] : demands.replies)
      schedule.open_questions[service] += demand.questions;
    AddReplyBids(knowledge, id, all_demands, bids);
  }
  ForEachHost(hosts, [&](HostId id) {
    schedule.plans[id].set_host(id);
    for (const ServiceId service : knowledge.catalog.ServicesOn(id)) {
      pb::InstancePlan& plan = *schedule.plans[id].add_instances();
      plan.set_service(service);
      plan.set_port(knowledge.catalog.service(service).port());
      plan.set_budget_ppm(knowledge.BudgetPpm(service));
      const auto found = bids.find(PairOf(service, id));
      if (found == bids.end() || knowledge.policy.paused() || !knowledge.survey.host(id).Fresh(knowledge.now))
        continue;
      PlanInstance(knowledge, id, found->second, plan);
    }
  });
  BriefOnRemovals(knowledge, schedule.briefings);
  BriefOnRoundTrips(knowledge, schedule.briefings);
  return schedule;
}

}  // namespace ripplemap
