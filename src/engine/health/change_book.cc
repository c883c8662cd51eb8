#include "engine/health/change_book.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "engine/health/change.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr Micros kLongestSilence = 90 * kSecond;
// An edge's hosts are not awaited once they are this far behind its newest.
constexpr Micros kLongestLag = 3 * kWindow;
// A host that has not made the call for this long is no longer one of the edge's, if it has others.
constexpr Micros kLongestPause = 10 * kMinute;
constexpr uint32_t kRememberedWindows = kHour / kWindow;
constexpr uint32_t kMostSilentFailures = 10 * kMinute / kWindow;
constexpr uint32_t kLongestStop = 15 * kMinute / kWindow;
constexpr uint32_t kSettlingWindows = 2;
constexpr float kWeightOfQuicker = 0.1F / kRememberedWindows;
// An edge is late if its records are this old, or this much older than the newest.
constexpr Micros kLate = 4 * kWindow;
constexpr Micros kBehind = kWindow * 3 / 2;

float WeightOfNext(uint32_t windows) {
  return 1 / static_cast<float>(std::min(windows + 1, kRememberedWindows));
}

}  // namespace

void ChangeBook::Add(HostId host, const pb::Window& window, Micros heard) {
  if (std::exchange(hosts_[host], {window.until_us(), heard}).until == window.until_us()) return;
  newest_ = heard > now_ + kLate ? newest_ : std::max(newest_, heard);
  for (const pb::Window::Edge& calls : window.edges()) {
    Edge& edge = edges_[{calls.caller(), calls.callee()}];
    edge.change.set_unix_socket(calls.unix_socket());
    edge.called = heard;
    const auto known = std::ranges::find(edge.callers, host, &std::pair<HostId, Micros>::first);
    (known != edge.callers.end() ? *known : edge.callers.emplace_back(host, 0)).second = heard;
    MixExchanges(calls.exchanges(), 1, 1, edge.pending[window.until_us()]);
  }
}

void ChangeBook::Advance(Micros now) {
  now_ = now;
  newest_ = std::min(newest_, now);
  absl::erase_if(hosts_,
                 [&](const auto& entry) { return std::abs(now - entry.second.heard) > kLongestSilence; });
  for (auto entry = edges_.begin(); entry != edges_.end();) {
    Edge& edge = entry->second;
    if (edge.called == 0) edge.called = now;
    JudgeIfDue(edge);
    std::abs(now - edge.called) > kDay ? edges_.erase(entry++) : void(++entry);
  }
}

void ChangeBook::JudgeIfDue(Edge& edge) {
  const auto gone = std::remove_if(edge.callers.begin(), edge.callers.end(), [&](const auto& caller) {
    return std::abs(edge.called - caller.second) > kLongestPause;
  });
  edge.callers.erase(gone, edge.callers.end());
  absl::InlinedVector<Micros, 4> ends;
  for (const auto& [id, called] : edge.callers) {
    const auto host = hosts_.find(id);
    if (host == hosts_.end()) continue;
    edge.heard = ends.empty() ? host->second.heard : std::max(edge.heard, host->second.heard);
    ends.push_back(host->second.until);
  }
  if (ends.empty()) {
    edge.pending.clear();
    edge.change.clear_now();
    edge.change.clear_kind();
    edge.change.clear_windows();
    return;
  }
  std::ranges::sort(ends);
  const auto* const first = std::ranges::lower_bound(ends, ends.back() - kLongestLag);
  const Micros until = *first;
  // A host that catches up may take the end a little way back. A clock that is put back takes it further.
  if (until <= edge.judged_until && until >= edge.judged_until - kLongestLag) return;
  edge.judged_until = until;
  auto window = edge.pending.extract(until);
  edge.pending.erase(edge.pending.begin(), edge.pending.lower_bound(until));
  edge.pending.erase(edge.pending.upper_bound(ends.back()), edge.pending.end());
  const bool all_heard = first == ends.begin() && ends.size() == edge.callers.size();
  Judge(window ? std::move(window.mapped()) : pb::Exchanges(), until, all_heard, edge);
}

void ChangeBook::Judge(pb::Exchanges now, Micros until, bool all_heard, Edge& edge) {
  pb::Change& change = edge.change;
  const bool surely_failing = IsFailing(change) && IsSteady(change) &&
                              (change.windows() >= kWindowsToConfirm || change.now().replies() == 0);
  const pb::Change::Kind last = change.kind();
  *change.mutable_now() = std::move(now);
  const bool idle = IsIdle(change);
  edge.idle_windows = idle && all_heard ? edge.idle_windows + 1 : 0;
  JudgeChange(edge.idle_windows, change);

  const bool carried = surely_failing && !IsFailing(change) && idle && change.now().replies() == 0;
  edge.silent_failures = carried ? edge.silent_failures + 1 : 0;
  edge.left_waiting =
      Waiting(change.now()) > 0 || (edge.left_waiting && carried && change.now().unanswered() == 0);
  if (carried && edge.silent_failures <= (edge.left_waiting ? kRememberedWindows : kMostSilentFailures)) {
    change.set_kind(last);
    change.set_share(1);
  }
  // A stop blames nobody, so it doesn't help to confirm what follows it.
  if (last == pb::Change::STOPPED && change.kind() != last) change.clear_windows();
  if (change.kind() == pb::Change::NONE || change.slight()) {
    change.clear_windows();
  } else {
    change.set_windows(change.windows() + 1);
  }
  if (change.windows() <= 1) change.set_since_us(until - kWindow);
  Learn(edge);
}

void ChangeBook::Learn(Edge& edge) {
  pb::Change& change = edge.change;
  if (change.windows() == 0) {
    const float weight = WeightOfNext(edge.seen_windows++);
    change.set_idle_share(change.idle_share() +
                          weight * ((IsIdle(change) ? 1.F : 0.F) - change.idle_share()));
  }
  const bool is_new_past = change.kind() == pb::Change::STOPPED
                               ? change.windows() > kLongestStop
                               : change.windows() > kRememberedWindows && change.now().replies() > 0;
  if (is_new_past) {
    change.clear_calm_windows();
    change.clear_usual();
    edge.seen_windows = 0;
  }
  if (change.windows() > 0) {
    edge.settling = kSettlingWindows;
    return;
  }
  if (edge.settling > 0) {
    --edge.settling;
    return;
  }
  // Counts that lack their waits would dilute those that have them.
  const bool has_waits = Answers(change.usual()) > 0 && !change.usual().unwatched();
  if (change.now().unwatched() && has_waits && change.calm_windows() >= kLeastCalmWindows) return;
  // Quick errors must not make the usual answers look slow when they come back.
  const bool is_doubtful = change.calm_windows() >= kLeastCalmWindows && IsFarQuicker(change);
  const float weight = is_doubtful ? kWeightOfQuicker : WeightOfNext(change.calm_windows());
  MixExchanges(change.now(), weight, 1 - weight, *change.mutable_usual());
  change.mutable_usual()->clear_oldest_s();
  if (Messages(change.now()) > 0) change.mutable_usual()->set_unwatched(change.now().unwatched());
  change.set_calm_windows(std::min(change.calm_windows() + 1, kRememberedWindows));
}

bool ChangeBook::IsLate(const Edge& edge) const {
  return !edge.change.has_now() || edge.heard < now_ - kLate || edge.heard < newest_ - kBehind;
}

const pb::Change* ChangeBook::Find(ServiceId caller, ServiceId callee) const {
  const auto found = edges_.find(std::pair(caller, callee));
  if (found == edges_.end()) return nullptr;
  const Edge& edge = found->second;
  return IsLate(edge) && edge.change.kind() == pb::Change::NONE ? nullptr : &edge.change;
}

void ChangeBook::Read(const pb::HealthRequest& request, pb::HealthCounts& counts) const {
  const absl::flat_hash_set<ServiceId> around(request.around().begin(), request.around().end());
  for (const auto& [pair, edge] : edges_) {
    const pb::Change& change = edge.change;
    if (IsLate(edge)) {
      if (IsSteady(change) && now_ - edge.called < kHour)
        counts.set_unheard_edges(counts.unheard_edges() + 1);
    } else if (change.calm_windows() < kLeastCalmWindows) {
      counts.set_young_edges(counts.young_edges() + 1);
    } else {
      counts.set_judged_edges(counts.judged_edges() + 1);
    }
    if (request.changed() && change.kind() == pb::Change::NONE) continue;
    if (!around.empty() && !around.contains(pair.first) && !around.contains(pair.second)) continue;
    pb::HealthCounts::Edge& out = *counts.add_edges();
    out.set_caller(pair.first);
    out.set_callee(pair.second);
    *out.mutable_change() = change;
    if (IsLate(edge) && change.kind() == pb::Change::NONE) out.mutable_change()->clear_now();
  }
}

std::string ChangeBook::Save() const {
  pb::HealthCounts one;
  pb::HealthCounts::Edge& out = *one.add_edges();
  std::string all;
  for (const auto& [pair, edge] : edges_) {
    out.set_caller(pair.first);
    out.set_callee(pair.second);
    *out.mutable_change()->mutable_usual() = edge.change.usual();
    out.mutable_change()->set_calm_windows(edge.change.calm_windows());
    out.mutable_change()->set_idle_share(edge.change.idle_share());
    out.mutable_change()->set_unix_socket(edge.change.unix_socket());
    one.AppendToString(&all);
  }
  return all;
}

void ChangeBook::Load(const std::string& saved, uint32_t shard, uint32_t shards) {
  pb::HealthCounts stored;
  if (!stored.ParseFromString(saved)) throw Error("the saved past of edges is damaged");
  for (pb::HealthCounts::Edge& one : *stored.mutable_edges()) {
    if (HealthShardOf(one.caller(), one.callee(), shards) != shard) continue;
    Edge& edge = edges_[{one.caller(), one.callee()}];
    edge.change = std::move(*one.mutable_change());
    edge.seen_windows = edge.change.calm_windows();
  }
}

}  // namespace ripplemap
