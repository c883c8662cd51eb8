#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string>

#include "plumbing/tasks/repeater.h"
#include "roles/controller/leader/plan_board.h"
#include "roles/controller/leader/site_health.h"

namespace ripplemap::controller {

// Keeps one site's collectors supplied with fresh plans, and watches their health. Each site has threads of
// its own, so that one which is out of reach delays no other. Thread-safe.
class SiteRelay {
 public:
  // `why_paused` gives the reason why the site may run no experiments whatever its collectors say, or "". The
  // collectors and the board must outlive the relay.
  SiteRelay(std::string site, SiteClient& collectors, PlanBoard& board,
            std::function<std::string()> why_paused);

  void PushNow() { pusher_.Wake(); }
  // Until then, health() is empty.
  bool has_looked() const { return has_looked_; }
  SiteHealth health() const;
  // Why its collectors can't support experiments, or "".
  std::string WhyPaused() const;

 private:
  void Refresh();
  // Returns whether a collector took them.
  bool Push();
  void Watch();

  const std::string site_;
  SiteClient& collectors_;
  PlanBoard& board_;
  const std::function<std::string()> why_paused_;
  mutable std::mutex mutex_;
  SiteHealth health_;
  std::string push_failure_;
  std::atomic<bool> has_looked_ = false;
  Repeater watcher_;
  Repeater pusher_;
};

}  // namespace ripplemap::controller
