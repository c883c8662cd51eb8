#include "questions/monitor/round_trips.h"

#include <algorithm>

#include "engine/health/exchanges.h"

namespace ripplemap::monitor {
namespace {

using query::Call;
using query::Graph;

// These are fitted, to the shop of tests/stack. journal/planning-a-move.md has the runs.
constexpr double kErrorOfCounts = 0.1;
constexpr double kBusiestWorker = 0.5;
constexpr double kBusiestWithQueue = 0.75;  // where requests are seen to queue already
constexpr double kLeastShareOfOthers = 1.0 / 3;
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
  const double others = std::max(1 - own / Middle(all), kLeastShareOfOthers);
  // The map's own range is far wider, since it allows for each turn of a handshake to be a request.
  return {Middle(all) * others, all * Interval{(1 - kErrorOfCounts) * others, (1 + kErrorOfCounts) * others}};
}

// The share of a step's turns for which the caller waits. A gain above their number comes by other paths.
double AwaitedShare(const Call& call, double turns_per_request) {
  if (call.no_delay) return 0;
  if (call.depends == nullptr || !call.depends->has_gain()) return 1;
  return call.depends->gain() < turns_per_request ? call.depends->gain() / turns_per_request : 1;
}

// The share of a step's turns that is left if each request that takes the step makes only one.
double FirstShare(const Call& call, double turns_per_request) {
  const double calling = call.rates.share_measured ? call.rates.share.low : 1;
  return calling < turns_per_request ? calling / turns_per_request : 1;
}

bool Moved(double before, double now) { return std::abs(now - before) > kSettled * std::min(before, now); }

// One step, with all that doesn't change from pass to pass.
struct Term {
  ServiceId callee;
  Trips crossing;      // for each second
  double calls_per_s;  // as estimated
  double awaited;
  double first;
  bool has_gain;
  bool queues;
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

// The round trips of steps that run one after another.
class InLine {
 public:
  void Add(const Term& term, double trips) {
    sum_ += term.awaited * trips;
    heaviest_ = std::max(heaviest_, term.awaited * trips);
    beside_ = std::max(beside_, term.first * trips);
  }
  // A quicker call that is delayed becomes the slower one.
  double total() const { return sum_ + std::max(beside_ - heaviest_, 0.0); }

 private:
  double sum_ = 0;
  double heaviest_ = 0;  // of the steps that the answers wait for
  double beside_ = 0;    // and of those that run beside a slower one, so that the answers mostly don't
};

// `per_s` has each service's round trips for each second, and `most` bounds them all. It gives no lower end.
Trips Total(const Sum& sum, const std::vector<Trips>& per_s, const std::vector<double>& requests_per_s,
            double most) {
  Trips total;
  InLine all;
  InLine with_gains;
  for (const Term& term : sum.terms) {
    const Trips& onward = per_s[term.callee];
    const double requests = requests_per_s[term.callee];
    const double share = term.calls_per_s < requests ? term.calls_per_s / requests : 1;
    all.Add(term, term.crossing.estimate + share * onward.estimate);
    const double abreast = term.crossing.estimate + share * onward.abreast;
    if (term.has_gain) {
      with_gains.Add(term, abreast);
    } else {
      total.abreast = std::max(total.abreast, term.first * abreast);
    }
    total.guessed |= term.crossing.guessed || onward.guessed;
    total.queues |= term.queues || onward.queues;
    total.range.high += term.crossing.range.high + onward.range.high;
  }
  total.range.high = std::min(total.range.high, most);
  total.estimate = std::min(all.total(), total.range.high);
  total.abreast = std::min(std::max(total.abreast, with_gains.total()), total.estimate);
  return total;
}

// The calls into one service, for each second.
struct Arrivals {
  double crossing = 0;
  double most_staying = 0;                  // from its own side of the cut
  double most_trips = 0;                    // of those that cross
  double fewest_each = Interval::kEndless;  // round trips of one that crosses
};

double MostStaying(const Graph& graph, const query::ServiceSet& moved, ServiceId id) {
  double most = 0;
  for (const Call& call : graph.Callers(id))
    most += moved[call.other] == moved[id] ? call.calls_range.high : 0;
  for (const query::Channel* channel : graph.UnexplainedInto(id))
    most += channel->from == id ? channel->rate.range().high : 0;
  return most;
}

// The round trips for each request, as far as the service's gains bound them. A gain counts the calls into a
// callee by any path. Those of its lower end lie on one critical path, so they add up over the callees.
Interval BoundsByGains(const Graph& graph, const Sum& sum,
                       const absl::flat_hash_map<ServiceId, Arrivals>& arrivals, double most) {
  if (sum.requests.per_s == 0) return {};
  Interval trips = {0, most / sum.requests.range.low};
  for (const Call& step : graph.StepsFrom(sum.id)) {
    const auto found = arrivals.find(step.other);
    if (found == arrivals.end() || step.depends == nullptr || step.depends->stale()) continue;
    const Arrivals& into = found->second;
    const double sure = step.depends->gain_low() - into.most_staying / sum.requests.per_s;
    // The gain is an average, and the calls may have become fewer since.
    trips.low += into.fewest_each * std::clamp(sure, 0.0, into.crossing / sum.requests.per_s);
    // Its upper end counts the client's messages, and a TCP handshake is none.
    if (step.depends->has_gain_high() && trips.bounded())
      trips.high -= std::max(into.most_trips / sum.requests.range.low - 2 * step.depends->gain_high(), 0.0);
  }
  return trips;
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
                                                past.openings() / past.requests(),
                                                std::max(past.replies() / past.requests() - turns, 0.0)};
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
    return {.estimate = has_logins ? messages : calls,
            .range = {0, call.calls_range.high + RateOf(call).high},
            .guessed = guessed};
  }
  const Counted& each = found->second;
  // Requests that share a turn now may each have their own once they are slower. And with Nagle's algorithm,
  // each piece of a request or a reply waits until the one before it is acknowledged.
  const double most_calls = (1 + kErrorOfCounts) * RateOf(call).high;
  const auto of_calls = [&](double part) { return part > 0 ? most_calls * part : 0; };
  const double most = std::max(of_calls(std::max(each.turns, 1.0)), call.calls_range.high) +
                      of_calls(each.openings + each.further_replies);
  return {.estimate = calls * (each.turns + each.openings), .range = {0, most}, .guessed = guessed};
}

// Unless each call opens a connection, the handshakes and logins may be made in the background.
double RoundTrips::FewestOfCall(ServiceId from, ServiceId to) const {
  const auto found = counted_.find(std::pair(from, to));
  if (found == counted_.end() || found->second.openings < 1 - kErrorOfCounts) return 1;
  return std::max((1 - kErrorOfCounts) * (found->second.turns + found->second.openings), 1.0);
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
  absl::flat_hash_map<ServiceId, Arrivals> arrivals;
  for (Sum& sum : sums) {
    for (const Call& call : graph_.Callees(sum.id)) {
      const bool crosses = moved[sum.id] != moved[call.other];
      if (call.no_delay || !(crosses || above[call.other])) continue;
      const Trips trips = OfCall(sum.id, call);
      const double calls = Middle(RateOf(call));
      const double turns = sum.requests.per_s > 0 ? std::min(trips.estimate, calls) / sum.requests.per_s : 0;
      sum.terms.push_back({.callee = call.other,
                           .crossing = crosses ? trips : Trips{.guessed = trips.guessed},
                           .calls_per_s = calls,
                           .awaited = AwaitedShare(call, turns),
                           .first = FirstShare(call, turns),
                           .has_gain = call.depends != nullptr && call.depends->has_gain(),
                           .queues = call.depends != nullptr && call.depends->has_why_no_gain()});
      if (!crosses) continue;
      most += trips.range.high;
      all += trips.estimate;
      Arrivals& into = arrivals[call.other];
      into.crossing += RateOf(call).low;
      into.most_trips += trips.range.high;
      into.fewest_each = std::min(into.fewest_each, FewestOfCall(sum.id, call.other));
    }
  }
  for (auto& [id, into] : arrivals) into.most_staying = MostStaying(graph_, moved, id);

  // Upper ends come down from above, so they hold after any pass.
  std::vector<Trips> trips(graph_.size());
  for (const Sum& sum : sums) trips[sum.id].range.high = most;
  bool moving = true;
  for (int pass = 0; pass < kMostPasses && std::exchange(moving, false); ++pass) {
    RequestScope::Check();
    for (const Sum& sum : sums) {
      const Trips now = Total(sum, trips, requests_per_s, most);
      const Trips before = std::exchange(trips[sum.id], now);
      moving |= Moved(before.estimate, now.estimate) || Moved(before.range.high, now.range.high) ||
                before.queues != now.queues;
    }
  }
  for (const Sum& sum : sums) {
    Trips& each = trips[sum.id];
    each.guessed |= sum.requests.per_s == 0;
    for (double* figure : {&each.estimate, &each.abreast})
      *figure = sum.requests.per_s > 0 ? *figure / sum.requests.per_s : 0;
    const Interval by_gains = BoundsByGains(graph_, sum, arrivals, most);
    // As if one worker sat through all of the round trips, by the formula for an M/D/1 queue.
    const double busy = each.queues ? kBusiestWithQueue : std::min(all * added_s, kBusiestWorker);
    const double queued = 1 + busy / (2 * (1 - busy));
    const double high = queued * std::min((each.range / sum.requests.range).high, by_gains.high);
    each.range = {by_gains.low, std::max(high, by_gains.low)};
  }
  return trips;
}

}  // namespace ripplemap::monitor
