#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "roles/controller/leader/leader.h"
#include "roles/controller/leader/lease_watch.h"
#include "roles/controller/registry/command_ages.h"

namespace ripplemap::controller {

// Stands for election whenever the leader's lease has run out, and starts and ends this controller's terms.
// Thread-safe.
class Elector {
 public:
  Elector(std::string name, LeaderParts parts);
  ~Elector();

  // Throws Unavailable unless this controller leads.
  std::shared_ptr<Leader> leader() const;
  // Also throws while its lease is not renewed, so that detectors look for its successor.
  std::shared_ptr<Leader> LeaderWithLease() const;
  // Why its last term ended or etcd last failed, if that was in the last minute; or "".
  std::string RecentFailure() const;
  Witnesses& witnesses() { return witnesses_; }
  CommandAges& ages() { return ages_; }

 private:
  bool HasLease() const;
  void Step();
  void Follow();
  void OfferIfQuicker(const Snapshot& seen);
  void Lead(const Claim& claim);
  // Nothing during the takeover, or if too few replicas answer. The term ends if that lasts.
  std::optional<Standings> Consult(uint64_t term, Micros now);
  void StepDown();
  void Probe(const std::stop_token& stop);
  void NoteFailure(const std::string& failure);

  const std::string name_;
  const LeaderParts parts_;
  Witnesses witnesses_{parts_.sites, parts_.archive, parts_.clock, parts_.place};
  CommandAges ages_{parts_.clock};
  std::optional<Claim> claim_;
  LeaseWatch lease_;
  PaceWatch pace_;
  Understudy understudy_;
  Micros next_campaign_ = 0;
  Micros consulted_at_ = 0;  // when enough replicas last answered this term
  std::atomic<Micros> renewed_at_ = 0;
  mutable std::mutex mutex_;
  std::shared_ptr<Leader> leader_;
  std::string failure_;
  Micros failed_at_ = 0;
  std::optional<Repeater> thread_;
  std::optional<Repeater> prober_;
};

}  // namespace ripplemap::controller
