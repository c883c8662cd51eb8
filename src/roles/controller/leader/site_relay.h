#pragma once

#include <absl/synchronization/notification.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <set>
#include <string>

#include "plumbing/tasks/repeater.h"
#include "roles/controller/leader/clock_vote.h"
#include "roles/controller/leader/plan_board.h"
#include "roles/controller/leader/site_health.h"

namespace ripplemap::controller {

// Keeps one site's collectors supplied with fresh plans, and watches their health. Each site has threads of
// its own, so that one which is out of reach delays no other. Thread-safe.
class SiteRelay {
 public:
  // What keeps the site's hosts from holding, whatever its collectors say.
  struct Limits {
    bool paused = false;
    std::set<HostId> unread;
  };

  // The references must outlive the relay.
  SiteRelay(std::string site, SiteClient& collectors, PlanBoard& board, OverrunBook& overruns,
            const Clock& clock, std::function<Limits()> limits);

  void PushNow() { pusher_.Wake(); }
  // Until then, health() is not whole.
  bool has_looked() const { return asked_collectors_.HasBeenNotified() && asked_agents_; }
  // Enters the collectors' clocks. It waits until they have been asked once.
  void AddVotes(ClockVote& clocks) const;
  SiteHealth health() const;
  // Why its collectors can't support experiments, or "".
  std::string WhyPaused() const;

 private:
  // Tells the board what may be held in the site, and for it elsewhere.
  void Restrict();
  void Refresh();
  // Returns whether a collector took them.
  bool Push();
  void WatchCollectors();
  void WatchAgents();

  const std::string site_;
  SiteClient& collectors_;
  PlanBoard& board_;
  OverrunBook& overruns_;
  const Clock& clock_;
  const std::function<Limits()> limits_;
  std::mutex restricting_;  // so that an older view never replaces a newer one
  mutable std::mutex mutex_;
  SiteHealth health_;
  Micros asked_at_ = 0;  // the collectors, by the steady clock
  std::string push_failure_;
  absl::Notification asked_collectors_;
  std::atomic<bool> asked_agents_ = false;
  Repeater collector_watcher_;
  Repeater agent_watcher_;
  Repeater pusher_;
};

}  // namespace ripplemap::controller
