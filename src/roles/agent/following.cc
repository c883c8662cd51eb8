#include "roles/agent/following.h"

#include <algorithm>

#include "engine/recording/follow_planner.h"
#include "plumbing/base/log.h"

namespace ripplemap {
namespace {

// Time to attach the hooks, and to see the requests come in whose calls end as the span begins.
constexpr Micros kLead = 60 * kMillisecond;

// After its window, a process is followed until the requests that were open have had time to end.
Micros TailOf(Offset until) { return std::clamp<Micros>(until, kLead, kSealGrace); }

}  // namespace

Following::Following(Sensor sensor, const Owners& owners) : owners_(owners) {
  if (sensor != Sensor::kOwners) return;
  try {
    follower_.emplace();
  } catch (const Error& error) {
    why_not_ = error.what();
    LogWarning("can't follow threads, so no dependency of this host's services is proved",
               {{"why", why_not_}});
  }
}

void Following::SetPlan(const pb::HostPlan& plan) {
  pb::Recording recording;
  if (!plan.recording().empty() && !recording.ParseFromString(plan.recording(0))) recording.Clear();
  orders_.assign(recording.follows().begin(), recording.follows().end());
  stopped_.clear();
  for (const pb::Recording::Follow& order : orders_) {
    if (order.until_us() == 0) stopped_.insert(order.owner());
  }
}

void Following::Begin(SpanId span) {
  std::map<uint32_t, Offset> untils;
  for (const pb::Recording::Follow& order : orders_) {
    if (const Offset until = FollowedUntil(order, span)) untils[order.owner()] = until;
  }
  if (untils.empty()) return;
  std::vector<Window>& windows = windows_[span];
  for (const auto& [id, key, process] : owners_.Processes()) {
    const auto until = untils.find(key);
    if (until != untils.end() && windows.size() < Follower::kMostProcesses)
      windows.push_back({{id, process.task, process.started_ns}, key, until->second});
  }
}

bool Following::EndWindows(Micros now) {
  const bool is_spent = follower_->counts().events - events_before_ > kMostOfHost;
  bool some_ended = false;
  for (auto& [span, windows] : windows_) {
    const Micros elapsed = now - SpanStart(span);
    for (Window& window : windows) {
      const bool is_cut = is_spent || stopped_.contains(window.key);
      if (window.ended || (!is_cut && elapsed < window.until + TailOf(window.until))) continue;
      window.until = static_cast<Offset>(std::clamp<Micros>(elapsed, 0, window.until));
      some_ended = window.ended = true;
    }
  }
  return some_ended;
}

// A process that is in two spans' windows is followed without a break.
void Following::Attach() {
  std::map<uint64_t, FollowedProcess> by_task;
  for (const auto& [span, windows] : windows_) {
    for (const Window& window : windows) {
      if (!window.ended) by_task[window.process.task] = window.process;
    }
  }
  std::vector<FollowedProcess> processes;
  for (const auto& [task, process] : by_task) processes.push_back(process);
  follower_->Follow(processes, kMostOfProcess);
}

void Following::Tick(const ClockReading& clocks, bool plan_is_fresh) {
  if (!follower_) return;
  try {
    follower_->Poll();
    const Micros now = clocks.Wall();
    bool changed = EndWindows(now);
    if (const SpanId span = SpanOf(now + kLead); std::exchange(begun_, span) != span) {
      // The clock may have jumped, either way.
      changed |= std::erase_if(windows_, [&](const auto& entry) {
                   return entry.first >= span || entry.first < span - kMinute / kSpanLength;
                 }) > 0;
      events_before_ = follower_->counts().events;
      if (plan_is_fresh && now < SpanStart(span) + kLead) Begin(span);
      changed |= windows_.contains(span);
    }
    if (changed) Attach();
  } catch (const Error& error) {
    if (std::exchange(why_not_, error.what()) != error.what())
      LogWarning("can't follow threads", {{"why", why_not_}});
    windows_.clear();
    Attach();
  }
}

FollowedSpan Following::Take(SpanId span, const ClockReading& clocks) {
  if (!follower_) return {};
  FollowedSpan followed{.traces = follower_->Take(SpanStart(span + 1) - clocks.wall_offset)};
  const auto windows = windows_.extract(span);
  if (!windows) return {};
  for (const Window& window : windows.mapped()) {
    if (window.until > 0) followed.until[window.process.owner] = window.until;
  }
  if (!std::ranges::all_of(windows.mapped(), &Window::ended)) Attach();
  why_not_.clear();
  return followed;
}

}  // namespace ripplemap
