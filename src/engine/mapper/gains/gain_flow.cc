#include "engine/mapper/gains/gain_flow.h"

#include <algorithm>
#include <cmath>

#include "engine/stats/gain_terms.h"

namespace ripplemap {
namespace {

using Link = CallGraph::Link;
using Node = CallGraph::Node;
using Sample = CallGraph::Sample;

// These were chosen on simulated meshes. journal/gains-without-pulses.md has their figures.
constexpr double kSpreads = 2.5;      // of sampling error, at each end
constexpr double kDriftOfMix = 1.03;  // the kinds of requests come in waves that outlast a sample
// Up to this share of calls may lack a trace, or be shared, and still be taken to be like the others.
constexpr double kSlack = 0.1;
constexpr double kFewestSampled = 20;  // requests
constexpr double kMostQueuedForEstimate = 1.3;

// Services may call each other for unrelated reasons, and the worst case of such a cycle feeds on itself. So
// a request is taken to go round it only this many times more than the estimate needs.
constexpr int kSparePasses = 2;
constexpr int kMostPasses = 48;
constexpr double kSettled = 1.01;

// The mean of a number from 0 to `most`, whose sum over some requests is given, lies this near to its
// sample's.
double ErrorOf(double sum, double requests, double most) {
  return (kSpreads * std::sqrt(sum * std::max(most - sum / requests, 0.0)) + 2 * most) / requests;
}

Sample::Calls CallsIn(const Sample& sample, ServiceId callee) {
  const auto found = sample.calls.find(callee);
  return found == sample.calls.end() ? Sample::Calls() : found->second;
}

// The sample that has the client's requests with the fewest others, or null.
const Sample* SampleOf(const Node& node, ServiceId client) {
  const auto found = node.by_client.find(client);
  if (found == node.by_client.end()) return nullptr;
  const auto& [alone, mixed] = found->second;
  if (alone.requests >= std::max<double>(kFewestSampled, kSlack * mixed.own)) return &alone;
  return mixed.own >= kFewestSampled ? &mixed : nullptr;
}

void AddTerm(const char* name, double factor, GainTerms& terms) {
  GainTerm& term = *terms.Add();
  term.set_name(name);
  term.set_factor(factor);
}

}  // namespace

GainFlow::Flow& GainFlow::Flow::operator+=(const Flow& more) {
  return *this = {low + more.low,    estimate + more.estimate,       high + more.high,
                  seen || more.seen, most_likely + more.most_likely, counted + more.counted};
}

GainFlow::GainFlow(const CallGraph& graph, const Catalog& catalog, ServiceId from)
    : graph_(graph),
      catalog_(catalog),
      from_(from),
      requests_per_span_(graph.PerSpan(from, graph.node(from).requests, catalog)) {
  std::vector<ServiceId> unplaced;
  Search(from, unplaced);
  std::ranges::reverse(cycles_);
  for (const std::vector<ServiceId>& cycle : cycles_) {
    Settle(cycle);
    for (const ServiceId id : cycle) FindHiddenWays(id);
  }
}

uint32_t GainFlow::Search(ServiceId id, std::vector<ServiceId>& unplaced) {
  const auto met = static_cast<uint32_t>(into_.size());
  const auto first = std::ssize(unplaced);
  into_[id].met = met;
  uint32_t least = met;
  for (const auto& [callee, link] : graph_.node(id).callees) {
    if (callee == kNoService || !graph_.IsLate(link.made)) continue;
    if (const auto known = into_.find(callee); known != into_.end()) {
      if (!known->second.placed) least = std::min(least, known->second.met);
    } else if (into_.size() < CallGraph::kMostReached) {
      least = std::min(least, Search(callee, unplaced));
    } else {
      all_hidden_ = true;
    }
  }
  unplaced.push_back(id);
  if (least < met) return least;
  for (const ServiceId member : cycles_.emplace_back(unplaced.rbegin(), unplaced.rend() - first))
    into_[member].placed = true;
  unplaced.resize(first);
  return least;
}

void GainFlow::Settle(std::span<const ServiceId> cycle) {
  if (cycle.size() == 1 && !graph_.node(cycle[0]).callees.contains(cycle[0])) {
    Pass(cycle[0]);
    return;
  }
  int spare = kSparePasses;
  for (int pass = 0; spare > 0 && pass < kMostPasses; ++pass) {
    bool grown = false;
    for (const ServiceId id : cycle) grown |= Pass(id);
    spare -= grown ? 0 : 1;
  }
  all_hidden_ |= spare > 0;
}

double GainFlow::ForEachRequest(ServiceId id, double count) const {
  return requests_per_span_ > 0 ? graph_.PerSpan(id, count, catalog_) / requests_per_span_ : 0;
}

bool GainFlow::Pass(ServiceId id) {
  const Node& node = graph_.node(id);
  if (node.callees.empty()) return false;
  const double for_each_request = ForEachRequest(id, 1);
  const double all_requests = id == from_ ? 1 : for_each_request * node.requests;
  groups_.clear();
  if (id == from_) groups_.push_back({{1, 1, 1, true, 1, 1}, &node.all, 1});
  for (const auto& [client, inflow] : into_.at(id).inflows) {
    const Sample* sample = SampleOf(node, client);
    groups_.push_back(sample != nullptr
                          ? Group{inflow.flow, sample, inflow.all * sample->requests / sample->own}
                          : Group{inflow.flow, &node.all, all_requests});
  }
  bool grown = false;
  for (const auto& [callee, link] : node.callees) {
    const auto reached = into_.find(callee);
    if (reached == into_.end() || !graph_.IsLate(link.made)) continue;
    const Inflow next = {.flow = Through(node, id == from_, all_requests, callee, link),
                         .all = for_each_request * link.waits,
                         .messages = link.calls > 0 ? link.messages / link.calls : 1};
    const Flow last = std::exchange(reached->second.inflows[id], next).flow;
    grown |= next.flow.estimate > kSettled * last.estimate || next.flow.seen != last.seen;
  }
  return grown;
}

GainFlow::Flow GainFlow::Through(const Node& node, bool is_first, double all_requests, ServiceId callee,
                                 const Link& link) const {
  const double requests = std::max<double>(node.requests, 1);
  const bool is_counted = node.requests >= 1 && !graph_.IsLate(link.uncounted);
  const double counted = is_counted ? link.calls / requests : 0;
  const double most_counted = kDriftOfMix * counted + (kSpreads * std::sqrt(link.calls) + 2) / requests;

  // The counts are whole and recent, so the samples are scaled to them, within reason.
  const bool is_sampled = node.all.requests >= kFewestSampled;
  const Sample::Calls of_all = CallsIn(node.all, callee);
  const double traced = is_sampled ? of_all.made / node.all.requests : 0;
  const double scale = is_counted && traced > 0 ? std::min(counted / traced, 1 + kSlack) : 1;
  const double most_of_any = std::max<double>(of_all.most, 1);

  Flow in;
  Flow out;
  for (const auto& [some, sampled, group] : groups_) {
    in += some;
    if (!is_sampled) continue;
    const Sample& sample = *sampled;
    const Sample::Calls calls = sampled == &node.all ? of_all : CallsIn(sample, callee);
    const double most =
        std::max<double>(calls.most > 0 ? calls.most : most_of_any, calls.possible / sample.requests);
    const double high = kDriftOfMix * std::max(scale, 1.0) *
                        (calls.possible / sample.requests + ErrorOf(calls.possible, sample.requests, most));
    const double low =
        std::min(scale, 1.0) * (calls.sure / sample.requests - ErrorOf(calls.sure, sample.requests, most));
    out.high += std::min(some.high * most * std::max(scale, kDriftOfMix), high * std::max(some.high, group));
    out.estimate += some.estimate * scale * calls.likely / sample.requests;
    out.low += std::max(low * std::max(some.low, group) - most * std::max(group - some.low, 0.0), 0.0);
    out.most_likely +=
        some.most_likely * (calls.likely / sample.requests + ErrorOf(calls.likely, sample.requests, 1));
    out.seen |= some.seen && calls.most > 0;
  }
  out.counted = in.counted * counted;
  if (!is_sampled) {
    out.estimate = in.estimate * counted;
    out.most_likely = in.most_likely * most_counted;
  }
  if (in.high == 0) return out;

  // Requests can come round again, or share a call, so more may be followed than there are.
  const double most_requests = std::max(all_requests, in.high);
  out.high = is_sampled ? std::min(out.high, most_counted * most_requests) : most_counted * most_requests;
  out.seen |= in.seen && (!is_sampled || !is_counted);
  // Further down, each request is taken to wait for at most one call of another's.
  const double shared = link.waits > (1 + kSlack) * link.calls ? (link.waits - link.calls) / requests : 0;
  out.high += is_first ? shared * in.high : std::min(shared * most_requests, in.high);
  out.seen |= in.seen && shared > 0;
  return out;
}

void GainFlow::Hide(ServiceId first) {
  for (std::vector<ServiceId> due = {first}; !due.empty() && !all_hidden_;) {
    const ServiceId id = due.back();
    due.pop_back();
    if (!hidden_.insert(id).second) continue;
    all_hidden_ |= hidden_.size() > CallGraph::kMostReached;
    if (id == kNoService || graph_.node(id).spans == 0)
      due.insert(due.end(), graph_.called_by_strangers().begin(), graph_.called_by_strangers().end());
    for (const auto& [callee, link] : graph_.node(id).callees) {
      if (graph_.IsLate(link.made)) due.push_back(callee);
      if (graph_.IsLate(link.uncounted)) uncounted_.insert(callee);
    }
  }
}

void GainFlow::FindHiddenWays(ServiceId id) {
  const auto is_seen = [](const auto& entry) { return entry.second.flow.seen; };
  if (id != from_ && std::ranges::none_of(into_.at(id).inflows, is_seen)) return;
  if (graph_.node(id).spans == 0) Hide(kNoService);
  for (const auto& [callee, link] : graph_.node(id).callees) {
    if (graph_.IsLate(link.uncounted)) uncounted_.insert(callee);
    if (graph_.IsLate(link.uncounted) || (callee == kNoService && graph_.IsLate(link.made))) Hide(callee);
  }
  if (id == from_) return;
  // A worker fetches its jobs, so it is its broker's client.
  for (const ServiceId worker : graph_.callee(id).workers) {
    for (const auto& [callee, link] : graph_.node(worker).callees) {
      if (worker != from_ && callee != id && graph_.IsLate(link.made)) Hide(callee);
    }
  }
}

const char* GainFlow::WhyNoHigh(ServiceId dependency) const {
  const Node& own = graph_.node(from_);
  if (own.sure_requests < 1) return "no record counts its requests, as over a Unix socket or from a queue";
  if (uncounted_.contains(dependency))
    return "no record counts some calls on the way, as over a Unix socket, or in flow records";
  if (own.metered == 0 || own.unmetered > kSlack * (own.metered + own.unmetered))
    return "its requests may queue, and are too slow or too newly busy to show how much";
  const bool is_reached = all_hidden_ || hidden_.contains(dependency) || into_.contains(dependency);
  // A graph that is young may have yet to meet a rare call.
  if (!is_reached && graph_.IsLate(graph_.since())) return "no call that leads there has been counted yet";
  return nullptr;
}

bool GainFlow::IsUnawaited(ServiceId dependency, double most) const {
  const auto inflows = into_.find(dependency);
  if (all_hidden_ || hidden_.contains(dependency) || inflows == into_.end()) return false;
  Flow sum;
  for (const auto& [caller, inflow] : inflows->second.inflows) sum += inflow.flow;
  return sum.most_likely < std::min(most, kSlack * sum.counted);
}

Gain GainFlow::On(ServiceId dependency) const {
  const Node& own = graph_.node(from_);
  Flow sum;
  double direct = 0;
  if (const auto inflows = into_.find(dependency); inflows != into_.end()) {
    for (const auto& [caller, inflow] : inflows->second.inflows) {
      sum.low += inflow.flow.low;
      sum.estimate += inflow.flow.estimate;
      // What passes for a handshake or a ping may be a query.
      (caller == from_ ? direct : sum.high) += inflow.flow.high * inflow.messages;
    }
  }
  Gain gain;
  if (sum.low > 0)
    AddTerm("calls whose replies alone let the request go on", (1 - kSlack) * sum.low,
            *gain.mutable_low_terms());
  gain.set_low(LowEnd(gain.low_terms()));
  gain.set_estimate(std::max(sum.estimate, gain.low()));
  if (own.shown_queued > kMostQueuedForEstimate * own.metered)
    gain.set_why_no_estimate("its requests queue, so a slower call also delays those behind its own");
  if (const char* why = WhyNoHigh(dependency)) {
    gain.set_why_no_high(why);
    if (sum.estimate == 0)
      gain.set_why_no_estimate("no call that its requests wait for has been traced there yet");
    return gain;
  }

  const double factor = own.requests / own.sure_requests *
                        (1 + (1 + kSlack) * std::max(own.most_queued / own.metered - 1, 0.F));
  GainTerms& terms = *gain.mutable_high_terms();
  AddTerm("direct calls that a request may wait for", factor * direct, terms);
  AddTerm("such calls by way of other services", factor * sum.high, terms);
  if (all_hidden_ || hidden_.contains(dependency)) {
    const CallGraph::Callee& known = graph_.callee(dependency);
    const double requests = std::max(graph_.PerSpan(dependency, graph_.node(dependency).requests, catalog_),
                                     known.calls_per_span);
    const double messages = known.calls_per_span > 0 ? known.messages_per_span / known.calls_per_span : 1;
    const double all = std::max(requests * messages / requests_per_span_, 1.0) * (1 + kSlack);
    AddTerm("its other requests, which may come by a hidden way",
            factor * std::max(all - direct - sum.high, 0.0), terms);
  }
  gain.set_high(HighEnd(terms));
  gain.set_estimate(std::min(gain.estimate(), gain.high()));
  if (gain.low() > gain.high()) {
    gain.clear_low_terms();
    gain.set_low(0);
  }
  return gain;
}

}  // namespace ripplemap
