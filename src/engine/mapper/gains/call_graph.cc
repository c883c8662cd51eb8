#include "engine/mapper/gains/call_graph.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>

namespace ripplemap {
namespace {

// A host's new analyzer knows only of the calls that it has seen itself, so the rare ones are kept here.
constexpr Micros kLongestUntold = 6 * kHour;
constexpr float kFade = 0.95;  // each minute
constexpr uint64_t kFadesForVersion = 4;
constexpr Micros kLifeOfUncounted = kHour;
constexpr float kFadeOfRow = 0.99;
constexpr float kFastFade = 0.6;
constexpr float kFaintestShare = 0.001;  // of a service's own calls, for others to be followed

float HoldableShare(const pb::HostPulses::Calls& calls, int i) { return calls.holdable(2 * i); }
float ShareOfWorstRow(const pb::HostPulses::Calls& calls, int i) { return calls.holdable(2 * i + 1); }

bool IsCounted(const pb::HostPulses::Calls& calls, int i) {
  return i < std::min(calls.counts_size(), calls.holdable_size() / 2) && calls.counts(i) >= 0 &&
         std::isfinite(calls.counts(i) * HoldableShare(calls, i));
}

template <typename Sorted, typename Predicate>
size_t EraseIf(Sorted& sorted, Predicate is_gone) {
  auto items = sorted.extract_sequence();
  const size_t before = items.size();
  items.erase(std::remove_if(items.begin(), items.end(), is_gone), items.end());
  sorted.adopt_sequence(boost::container::ordered_unique_range, std::move(items));
  return before - sorted.size();
}

}  // namespace

CallGraph::Callees& CallGraph::CalleesOf(ServiceId caller) {
  if (caller == kNoService) return called_by_others_;
  if (caller >= callees_.size()) callees_.resize(caller + 1);
  return callees_[caller];
}

const CallGraph::Callees& CallGraph::CalleesOf(ServiceId caller) const {
  static const Callees none;
  if (caller == kNoService) return called_by_others_;
  return caller < callees_.size() ? callees_[caller] : none;
}

// By callee. A host's favour is measured, and its services share that as their use of connections suggests.
std::map<ServiceId, float> CallGraph::FavoursOfHoldable(HostId host, const pb::HostPulses& pulses) {
  std::map<ServiceId, Counts> from_host;
  for (const pb::HostPulses::Calls& calls : pulses.calls()) {
    for (int i = 0; i < calls.callees_size(); ++i) {
      if (!IsCounted(calls, i) || HoldableShare(calls, i) <= 0) continue;
      for (Counts* counts : {&from_host[calls.callees(i)], &into_[calls.callees(i)]})
        *counts =
            Added(*counts, {.calls = 1, .holdable = HoldableShare(calls, i), .lately = 1}, calls.counts(i));
    }
  }
  std::map<ServiceId, float> favours;
  for (const auto& [callee, own] : from_host) {
    if (own.holdable <= 0) continue;
    const float share = own.holdable / own.calls;
    favours[callee] = favours_.Of(host, callee, share * into_[callee].calls / into_[callee].holdable) / share;
  }
  return favours;
}

void CallGraph::Add(HostId host, const pb::HostPulses& pulses, Micros now) {
  favours_.Add(pulses);
  std::map<ServiceId, float> favours = FavoursOfHoldable(host, pulses);
  for (const pb::HostPulses::Calls& calls : pulses.calls()) {
    for (int i = 0; i < calls.callees_size(); ++i) {
      for (const ServiceId caller : calls.callers()) {
        const auto [entry, added] = CalleesOf(caller).try_emplace(calls.callees(i));
        version_ += added ? 1 : 0;
        if (added) callers_[calls.callees(i)].insert(caller);
        Link& link = entry->second;
        link.told = now;
        // An old call's date wavers with its reports' lateness, which must not pass for a new call.
        const Micros quiet = i < calls.quiet_spans_size() ? calls.quiet_spans(i) * kSpanLength : 0;
        if (now - quiet > link.made + quiet / 4) link.made = now - quiet;
        if (IsCounted(calls, i)) {
          const Counts each = {1, HoldableShare(calls, i),
                               HoldableShare(calls, i) * favours[calls.callees(i)], 1};
          link.worst_row = std::min(link.worst_row, ShareOfWorstRow(calls, i));
          static_cast<Counts&>(link) = Added<float, Counts>(link, each, calls.counts(i));
        } else {
          link.uncounted = now;
        }
      }
    }
  }
}

void CallGraph::ForgetOld(Micros now) {
  if (std::abs(now - faded_) < kMinute) return;
  faded_ = now;
  version_ += ++fades_ < kFadesForVersion || fades_ % kFadesForVersion == 0 ? 1 : 0;
  const auto fade = [](auto& all) {
    for (auto& [callee, counts] : all) {
      counts.calls *= kFade;
      counts.holdable *= kFade;
      counts.favoured *= kFade;
      counts.lately *= kFastFade;
    }
  };
  const auto forget = [&](Callees& callees) {
    fade(callees);
    for (auto& [callee, link] : callees) link.worst_row = std::min(link.worst_row / kFadeOfRow, 1.F);
    version_ +=
        EraseIf(callees, [&](const auto& call) { return std::abs(now - call.second.told) > kLongestUntold; });
  };
  std::ranges::for_each(callees_, forget);
  forget(called_by_others_);
  for (auto& [callee, callers] : callers_)
    EraseIf(callers, [&, to = callee](ServiceId caller) { return !CalleesOf(caller).contains(to); });
  fade(into_);
  favours_.PassMinute();
}

bool CallGraph::Link::IsUncounted(Micros now) const {
  return uncounted != 0 && now - uncounted < kLifeOfUncounted;
}

// Some of one service's callers.
struct CallGraph::LastHops : Counts {
  Holdable worst = {1, 1};
  bool uncounted = false;

  void Add(const Link& link, Micros now) {
    calls += link.calls;
    favoured += link.favoured;
    lately += link.lately;
    uncounted |= link.IsUncounted(now);
    if (link.calls < 1) return;
    const float share = link.holdable / link.calls;
    const float in_rows = link.worst_row < share ? link.worst_row / share : 1;
    worst = {std::min(worst.share, in_rows * share),
             std::min(worst.favour, in_rows * link.favoured / link.calls)};
  }
};

// A worker fetches its jobs, so it is its broker's client. No record tells it from any other client, so a
// request may wait for all that share a callee with it, and for all that those call.
std::vector<CallGraph::Worker> CallGraph::WorkersBehind(ServiceId from,
                                                        const absl::flat_hash_set<ServiceId>& reached) const {
  std::vector<Worker> workers;
  std::vector<uint16_t> places(callees_.size() + 1);  // by 1 + id, which wraps for kNoService; 1 + the place
  std::vector<std::pair<ServiceId, ServiceId>> due;
  const auto is_full = [&] { return workers.size() == kMostCandidates; };
  const auto add = [&](ServiceId worker, ServiceId broker) {
    if (worker == from || is_full()) return;
    const ServiceId index = worker + 1;
    if (index >= places.size()) places.resize(index + 1);
    if (places[index] == 0) {
      workers.push_back({worker, {broker, kNoService}});
      places[index] = workers.size();
    } else {
      auto& [first, second] = workers[places[index] - 1].brokers;
      if (first == broker || second != kNoService) return;
      second = broker;
    }
    due.emplace_back(worker, broker);
  };
  std::vector<ServiceId> brokers(reached.begin(), reached.end());
  std::ranges::sort(brokers);
  for (const ServiceId broker : brokers) {
    const auto clients = callers_.find(broker);
    if (broker == kNoService || clients == callers_.end() || is_full()) continue;
    for (const ServiceId client : clients->second) add(client, broker);
  }
  while (!due.empty() && !is_full()) {
    const auto [worker, broker] = due.back();
    due.pop_back();
    for (const auto& [callee, link] : CalleesOf(worker)) add(callee, broker);
  }
  std::ranges::sort(workers, {}, &Worker::id);
  return workers;
}

void CallGraph::AddWays(ServiceId from, std::vector<Dependent::Candidate>& reached) const {
  // Only the candidates' last hops are ever read.
  std::vector<bool> wanted;
  for (const Dependent::Candidate& candidate : reached) {
    if (candidate.service >= wanted.size()) wanted.resize(candidate.service + 1);
    wanted[candidate.service] = true;
  }
  const auto is_wanted = [&](ServiceId id) { return id < wanted.size() && wanted[id]; };
  absl::flat_hash_map<ServiceId, LastHops> into(reached.size());
  // A probe or an idle connection of unknown owner is told as a call of every service on its host.
  LastHops own;
  for (const auto& [callee, link] : CalleesOf(from)) {
    if (callee != kNoService) own.Add(link, faded_);
  }
  const auto is_used = [&](ServiceId callee, const Link& link) {
    return link.calls > kFaintestShare * own.calls || link.IsUncounted(faded_) ||
           (callee == kNoService && faded_ - link.made < kLifeOfUncounted);
  };
  std::vector<ServiceId> callers = {from};
  absl::flat_hash_set<ServiceId> met;
  for (size_t next = 0; next < std::min(callers.size(), kMostCandidates); ++next) {
    for (const auto& [callee, link] : CalleesOf(callers[next])) {
      if (next > 0 && is_wanted(callee)) into[callee].Add(link, faded_);
      if (is_used(callee, link) && met.insert(callee).second && callee != from && callee != kNoService)
        callers.push_back(callee);
    }
  }
  absl::flat_hash_set<ServiceId> reentered;
  for (const Dependent::Candidate& caller : reached) {
    const auto back = CalleesOf(caller.service).find(caller.via);
    if (met.contains(caller.service) && back != CalleesOf(caller.service).end() &&
        is_used(back->first, back->second))
      reentered.insert(caller.via);
  }
  const std::vector<Worker> workers = WorkersBehind(from, met);
  absl::flat_hash_set<ServiceId> brokered;
  for (const auto& [worker, brokers] : workers) {
    for (const auto& [callee, link] : CalleesOf(worker)) {
      if (!is_wanted(callee) || !is_used(callee, link) || brokers == std::array{callee, kNoService}) continue;
      brokered.insert(callee);
      if (!met.contains(worker)) into[callee].Add(link, faded_);
    }
  }
  const bool cut_short = reached.size() == kMostCandidates || workers.size() == kMostCandidates ||
                         !std::ranges::all_of(callers, [&](ServiceId id) { return favours_.Knows(id); });
  const bool leaves_catalog = met.contains(kNoService);
  const bool calls_outside =
      CalleesOf(from).contains(kNoService) && is_used(kNoService, CalleesOf(from).at(kNoService));
  const bool nests = met.contains(from);
  for (Dependent::Candidate& candidate : reached) {
    const ServiceId to = candidate.service;
    LastHops through = into[to];
    const auto from_outside = leaves_catalog ? called_by_others_.find(to) : called_by_others_.end();
    if (from_outside != called_by_others_.end()) through.Add(from_outside->second, faded_);
    LastHops any = through;
    if (const auto direct = CalleesOf(from).find(to); direct != CalleesOf(from).end())
      any.Add(direct->second, faded_);
    const Counts all = into_.contains(to) ? into_.at(to) : Counts();
    // A process's first calls may be told before it is known as a service's.
    const bool counted =
        fades_ > kFadesForVersion && !cut_short && from_outside == called_by_others_.end() && all.lately > 0;
    const float most = through.lately + 2 * std::sqrt(through.lately) + std::min(through.calls, 1.F);
    candidate.ways = {
        .share = counted ? std::min(most / all.lately, 1.F) : 1,
        .for_each_call = std::min(through.calls, all.calls) / std::max(own.calls, 1.F),
        .usual_favour = through.favoured > 0 ? through.favoured / through.calls : 1,
        .through = through.worst,
        .any = any.worst,
        .unlisted = cut_short || brokered.contains(to) || nests || from_outside != called_by_others_.end(),
        .untimed = own.uncounted || (calls_outside && from_outside != called_by_others_.end()),
        .reenters = reentered.contains(to),
        .nests = nests,
        .uncounted = any.uncounted};
  }
}

CallGraph::Chain CallGraph::ChainSince(ServiceId from, ServiceId to, Micros since,
                                       absl::FunctionRef<bool(ServiceId)> is_recorded) const {
  std::vector<ServiceId> reached = {from};
  absl::flat_hash_set<ServiceId> met = {from};
  for (size_t next = 0; next < reached.size(); ++next) {
    if (next == kMostCandidates) return Chain::kUnknown;
    for (const auto& [callee, link] : CalleesOf(reached[next])) {
      if (link.made <= since) continue;
      if (callee == to) return Chain::kMade;
      if (met.insert(callee).second) reached.push_back(callee);
    }
  }
  // Only the service's own hosts see all that comes from outside the catalog.
  std::ranges::replace(reached, kNoService, to);
  return std::ranges::all_of(reached, is_recorded) ? Chain::kNone : Chain::kUnknown;
}

std::vector<Dependent::Candidate> CallGraph::Reach(ServiceId from) const {
  std::vector<Dependent::Candidate> reached;
  if (!MayCall(from)) return reached;
  absl::flat_hash_set<std::pair<ServiceId, ServiceId>> met;
  const auto add = [&](const Dependent::Candidate& next) {
    if (reached.size() < kMostCandidates && next.service != from && next.service != kNoService &&
        met.emplace(next.service, next.via).second)
      reached.push_back(next);
  };
  size_t followed = 0;
  const auto follow = [&] {
    for (; followed < reached.size() && reached.size() < kMostCandidates; ++followed) {
      const Dependent::Candidate last = reached[followed];
      if (!MayCall(last.service)) continue;
      for (const auto& [callee, link] : callees_[last.service]) add({callee, last.via, last.steps + 1});
    }
  };
  for (const auto& [callee, link] : callees_[from]) add({callee, callee, 1});
  follow();
  if (callees_[from].contains(kNoService)) {
    // Such a chain is a guess, so it comes after all that were seen.
    for (const auto& [callee, link] : called_by_others_) add({callee, kNoService, 2});
    follow();
  }
  AddWays(from, reached);
  return reached;
}

}  // namespace ripplemap
