#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "roles/controller/leader/challenger.h"
#include "roles/controller/leader/leader.h"

namespace ripplemap::controller {

// Stands for election whenever nobody leads, and starts and ends this controller's terms. Thread-safe.
class Elector {
 public:
  Elector(std::string name, LeaderParts parts);
  // Resigns, so that another controller can take over at once.
  ~Elector();

  // Throws Unavailable unless this controller leads.
  std::shared_ptr<Leader> leader() const;
  // Why its last term ended or etcd last failed, if that was in the last minute; or "".
  std::string RecentFailure() const;

 private:
  void Step();
  void WatchLeader();
  void Follow(const Snapshot& snapshot);
  void Lead(const Claim& claim, const Snapshot& snapshot, Micros asked_at);
  void StepDown();
  void NoteFailure(const std::string& failure);

  const std::string name_;
  const LeaderParts parts_;
  std::optional<Claim> claim_;
  Micros renewed_at_ = 0;
  Micros next_campaign_ = 0;
  mutable std::mutex mutex_;
  std::shared_ptr<Leader> leader_;
  std::string seen_token_;
  std::string failure_;
  Micros failed_at_ = 0;
  Challenger challenger_{parts_.registry, parts_.archive, parts_.clock};
  std::optional<Repeater> thread_;
  std::optional<Repeater> watcher_;
};

}  // namespace ripplemap::controller
