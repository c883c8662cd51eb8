#include "questions/monitor/round_trips.h"

#include <algorithm>

#include "engine/health/exchanges.h"

namespace ripplemap::monitor {
namespace {

using query::Call;
using query::Graph;

// These are fitted, to the shop of tests/stack. journal/planning-a-move.md has the runs.
constexpr double kUnevenness = 3;
constexpr double kErrorOfCounts = 0.1;
constexpr double kBusiestWorker = 0.5;
constexpr double kLeastShownShare = 0.5;
constexpr double kLeastTracedShare = 0.7;
// With more requests open at a time, they may share a connection's turns by chance.
constexpr double kRarelyOverlapping = 0.3;
constexpr double kLeastCountedRequests = 20;
// A ring of calls only approaches its values.
constexpr int kMostPasses = 30;
constexpr double kSettled = 1e-3;

double Middle(Interval rate) { return rate.bounded() ? (rate.low + rate.high) / 2 : rate.low; }

// The map has no best guess for a rate that is rare or comes in bursts, but it may still have a range.
Interval RateOf(const Call& call) { return call.calls_per_s.bounded() ? call.calls_per_s : call.calls_range; }
Interval RequestsTo(const Graph& graph, ServiceId id) {
  return graph.RequestsTo(id).bounded() ? graph.RequestsTo(id) : graph.RangeOfRequestsTo(id);
}

struct Requests {
  double per_s = 0;  // 0 if it is unknown
  Interval range;
};

// A service's calls to itself are part of the work for its other requests.
Requests RequestsFromOthers(const Graph& graph, ServiceId id) {
  const Interval all = RequestsTo(graph, id);
  if (!all.bounded() || all.high == 0) return {};
  double own = 0;
  for (const query::Channel* channel : graph.UnexplainedInto(id)) {
    if (channel->from == id) own += Middle(channel->rate.per_s());
  }
  const double others = std::max(1 - own / Middle(all), 1 / kUnevenness);
  // The map's own range is far wider, since it allows for each turn of a handshake to be a request.
  return {Middle(all) * others, all * Interval{(1 - kErrorOfCounts) * others, (1 + kErrorOfCounts) * others}};
}

// The share of a step's turns for which the caller waits. A gain above their number comes by other paths.
double AwaitedShare(const Call& call, double turns_per_request) {
  if (call.no_delay) return 0;
  if (call.depends == nullptr || !call.depends->has_gain()) return 1;
  return call.depends->gain() < turns_per_request ? call.depends->gain() / turns_per_request : 1;
}

// Whether its calls are shown to hold up the answers by themselves, so that they add to the caller's others.
bool IsInLine(const Call& call, double turns_per_request) {
  return call.depends != nullptr && call.depends->gain_low() >= kLeastShownShare * turns_per_request;
}

bool Moved(double before, double now) { return std::abs(now - before) > kSettled * std::min(before, now); }

// One step, with all that doesn't change from pass to pass.
struct Term {
  ServiceId callee;
  Trips crossing;      // for each second
  double calls_per_s;  // as estimated
  Interval share;      // of the callee's round trips, those that are for these calls
  double awaited;
  double surely_awaited;
  bool in_line;
};

struct Sum {
  ServiceId id;
  Requests requests;
  std::vector<Term> terms;
};

// Each service's callees come before it, except in a ring. It has only the services that may wait for the
// cut.
std::vector<ServiceId> AboveTheCut(const Graph& graph, const query::ServiceSet& moved) {
  query::ServiceSet above(graph.size());
  std::vector<ServiceId> found;
  const auto add = [&](ServiceId id, const Call& call) {
    if (call.no_delay || above[id]) return;
    above[id] = true;
    found.push_back(id);
  };
  for (const ServiceId id : graph.services()) {
    if (!moved[id]) continue;
    for (const Call& call : graph.Callees(id)) {
      if (!moved[call.other]) add(id, call);
    }
    for (const Call& call : graph.Callers(id)) {
      if (!moved[call.other]) add(call.other, call);
    }
  }
  for (size_t next = 0; next < found.size(); ++next) {  // NOLINT(modernize-loop-convert): it grows
    for (const Call& call : graph.Callers(found[next])) add(call.other, call);
  }
  std::vector<ServiceId> order;
  std::vector<std::pair<ServiceId, size_t>> path;
  const auto enter = [&](ServiceId id) {
    if (above[id]) path.emplace_back(id, 0);
    above[id] = false;
  };
  for (const ServiceId start : found) {
    for (enter(start); !path.empty();) {
      const std::span<const Call> callees = graph.Callees(path.back().first);
      if (path.back().second < callees.size()) {
        enter(callees[path.back().second++].other);
      } else {
        order.push_back(path.back().first);
        path.pop_back();
      }
    }
  }
  return order;
}

// `per_s` has each service's round trips for each second, and `most` bounds them all.
Trips Total(const Sum& sum, const std::vector<Trips>& per_s, const std::vector<double>& requests_per_s,
            double most) {
  Trips total;
  double heaviest = 0;  // of the steps that the answers wait for
  double beside = 0;    // and of those that run beside a slower one, so that the answers mostly don't
  double heaviest_sure = 0;
  for (const Term& term : sum.terms) {
    const Trips& onward = per_s[term.callee];
    const double all = requests_per_s[term.callee];
    const double share = term.calls_per_s < all ? term.calls_per_s / all : 1;
    const double trips = term.crossing.estimate + share * onward.estimate;
    total.estimate += term.awaited * trips;
    heaviest = std::max(heaviest, term.awaited * trips);
    beside = std::max(beside, trips);
    total.guessed |= term.crossing.guessed || onward.guessed;
    const Interval range = term.crossing.range + term.share * onward.range;
    total.range += {term.in_line ? term.surely_awaited * range.low : 0, range.high};
    heaviest_sure = std::max(heaviest_sure, term.surely_awaited * range.low);
  }
  // A quicker call that is delayed becomes the slower one.
  total.estimate += beside - heaviest;
  total.range = {std::max(total.range.low, heaviest_sure), std::min(total.range.high, most)};
  return total;
}

}  // namespace

RoundTrips::RoundTrips(const Graph& graph, const pb::HealthCounts& usual) : graph_(graph) {
  for (const pb::HealthCounts::Edge& edge : usual.edges()) {
    const pb::Exchanges& past = edge.change().usual();
    if (past.unwatched() ||
        past.requests() * static_cast<double>(edge.change().calm_windows()) < kLeastCountedRequests)
      continue;
    const double turns = Answers(past) / past.requests();
    const bool overlap = past.waited_s() > kRarelyOverlapping * kWindowSeconds;
    counted_[{edge.caller(), edge.callee()}] = {overlap ? std::max(turns, 1.0) : turns,
                                                past.openings() / past.requests()};
  }
}

Trips RoundTrips::OfCall(ServiceId from, const Call& call) const {
  const double calls = Middle(RateOf(call));
  const bool guessed = !RateOf(call).bounded();
  const auto found = counted_.find(std::pair(from, call.other));
  if (found == counted_.end()) {
    // The map counts all of a client's messages, but doesn't tell which got answers or opened connections.
    const double messages = call.calls_range.bounded() ? call.calls_range.high : calls;
    const bool has_logins = messages > 2 * calls;
    return {has_logins ? messages : calls,
            {call.calls_range.low, call.calls_range.high + RateOf(call).high},
            guessed};
  }
  const Counted& each = found->second;
  const double trips = each.turns + each.openings;
  // Requests that share a turn now may each have their own once they are slower.
  const Interval range = {(1 - kErrorOfCounts) * trips,
                          (1 + kErrorOfCounts) * (std::max(each.turns, 1.0) + each.openings)};
  return {calls * trips, RateOf(call) * range, guessed};
}

double RoundTrips::Awaited(ServiceId from, const Call& call) const {
  const double trips = OfCall(from, call).estimate;
  const double requests = Middle(RequestsTo(graph_, from));
  return requests > 0 ? trips * AwaitedShare(call, std::min(trips, Middle(RateOf(call))) / requests) : 0;
}

std::vector<Trips> RoundTrips::Across(const query::ServiceSet& moved, double added_s) const {
  std::vector<Sum> sums;
  std::vector<double> requests_per_s(graph_.size());
  query::ServiceSet above(graph_.size());
  for (const ServiceId id : AboveTheCut(graph_, moved)) {
    requests_per_s[id] = sums.emplace_back(Sum{id, RequestsFromOthers(graph_, id)}).requests.per_s;
    above[id] = true;
  }
  double most = 0;
  double all = 0;
  for (Sum& sum : sums) {
    for (const Call& call : graph_.Callees(sum.id)) {
      const bool crosses = moved[sum.id] != moved[call.other];
      if (call.no_delay || !(crosses || above[call.other])) continue;
      const Trips trips = OfCall(sum.id, call);
      const double calls = Middle(RateOf(call));
      const double turns = sum.requests.per_s > 0 ? std::min(trips.estimate, calls) / sum.requests.per_s : 0;
      const Interval even =
          Min(RateOf(call) / Interval::Exactly(requests_per_s[call.other]), Interval::Exactly(1));
      const double awaited = AwaitedShare(call, turns);
      sum.terms.push_back({.callee = call.other,
                           .crossing = crosses ? trips : Trips{.guessed = trips.guessed},
                           .calls_per_s = calls,
                           .share = {std::max(even.low / kUnevenness, 1 - kUnevenness * (1 - even.low)),
                                     std::min(kUnevenness * even.high, 1.0)},
                           .awaited = awaited,
                           .surely_awaited = !call.waits()     ? 0
                                             : call.measured() ? awaited
                                                               : kLeastTracedShare,
                           .in_line = IsInLine(call, turns)});
      most += sum.terms.back().crossing.range.high;
      all += sum.terms.back().crossing.estimate;
    }
  }

  // Upper ends come down from above, so they hold after any pass.
  std::vector<Trips> trips(graph_.size());
  for (const Sum& sum : sums) trips[sum.id].range.high = most;
  bool moving = true;
  for (int pass = 0; pass < kMostPasses && std::exchange(moving, false); ++pass) {
    RequestScope::Check();
    for (const Sum& sum : sums) {
      Trips now = Total(sum, trips, requests_per_s, most);
      now.range.low = std::min(now.range.low, now.range.high);
      now.estimate = std::min(now.estimate, now.range.high);
      const Trips before = std::exchange(trips[sum.id], now);
      moving |= Moved(before.estimate, now.estimate) || Moved(before.range.high, now.range.high);
    }
  }
  // As if one worker sat through all of the round trips, by the formula for an M/D/1 queue.
  const double busy = std::min(all * added_s, kBusiestWorker);
  const Interval queued = {1, 1 + busy / (2 * (1 - busy))};
  for (const Sum& sum : sums) {
    Trips& each = trips[sum.id];
    each.guessed |= sum.requests.per_s == 0;
    each.estimate = sum.requests.per_s > 0 ? each.estimate / sum.requests.per_s : 0;
    each.range = each.range * queued / sum.requests.range;
  }
  return trips;
}

}  // namespace ripplemap::monitor
