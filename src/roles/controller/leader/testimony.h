// No disk can tell that it is old. So the collectors keep the highest version and the newest settings, and a
// controller holds what it finds in etcd and on the replicas against their word.
//
// A version or a change is *witnessed* once half of the collectors in each of two sites have synced it, or of
// the only site. So most of the collectors of all sites but one include a witness.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "clients/collector/site_client.h"
#include "proto/archive.pb.h"

namespace ripplemap::controller {

// What is known to have been safe on the replicas.
struct Precedent {
  uint32_t version = 0;       // it has been in force
  uint32_t next_version = 0;  // it may have been
  uint64_t term = 0;          // the highest that has sent plans
  std::shared_ptr<const pb::StoredSettings> settings = std::make_shared<pb::StoredSettings>();
  std::shared_ptr<const pb::StoredSettings>
      stray;                          // earlier ones with a change that `settings` lack, or null
  std::vector<pb::PauseFlag> pauses;  // that `settings` have not taken in
  // Most of all the collectors answer and have heard of a version, and they are sure to include a witness.
  bool most_remember = false;
  bool witnesses_unheard =
      false;  // the collectors that don't answer could have been a version's only witnesses
  // What to add to this controller's clock for the time by a vote with the collectors, and for the later of
  // two times that tie.
  Micros correction = 0;
  Micros latest_correction = 0;

  uint32_t highest_version() const { return std::max(version, next_version); }
};

// One controller's side of that exchange, with no clock or socket. Not thread-safe.
class Testimony {
 public:
  // With `replicas_outlive_a_site`, one site's collectors are never needed: of just two sites, one then
  // witnesses.
  explicit Testimony(const std::vector<std::string>& sites, bool replicas_outlive_a_site = false);

  // These four take only what is safe on the replicas, and return whether it is news for the collectors.
  bool NoteInForce(const pb::Head& head);
  bool NoteConfirmed(const pb::StoredSettings& settings);
  bool NoteNext(uint32_t version);
  bool NotePause(const pb::PauseFlag& pause);

  // The settings travel only to a site that may lack them.
  pb::Watermark NewsFor(const std::string& site) const;
  // Returns whether to ask the site again at once.
  bool Hear(const std::string& site, std::span<const CollectorStatus> answers, const pb::Watermark& told);

  // Nothing until each site has been asked and half of one has answered.
  std::optional<Precedent> Find() const;
  // The pauses that the collectors have, and one more if settings have turned up that the cluster has gone on
  // without.
  std::vector<pb::PauseFlag> Objections() const;

  // Each is about half of the collectors in each of so many sites, as of their last answers, and is true if
  // there is no site.
  enum class Sites : uint8_t { kOne, kEnoughToWitness };
  bool AreAnswering(Sites sites = Sites::kOne) const;
  bool HaveSynced(uint32_t version, Sites sites = Sites::kEnoughToWitness) const;
  // Of enough sites to witness them.
  bool HaveSynced(const pb::StoredSettings& settings) const;
  // Of one site, since a pause must work wherever it can.
  bool HaveSynced(const pb::PauseFlag& pause) const;
  // Whether they have, at any time, synced settings with all the changes of these.
  bool HaveWitnessed(const pb::StoredSettings& settings) const;

 private:
  struct Site {
    size_t listed = 0;  // 0 until it is asked
    size_t answering = 0;
    size_t working = 0;
    size_t remembering = 0;
    std::vector<pb::Watermark> synced;  // without their settings
    pb::Watermark::Stamp delivered;     // all that answered have these settings
  };

  void Learn(const pb::StoredSettings& settings);
  std::vector<pb::PauseFlag> Pauses() const;
  size_t CountOf(Sites sites) const;
  template <typename Count>
  bool HalfOf(Sites sites, const Count& count) const;

  Precedent known_;
  // Hearsay is not passed on, so that an empty collector never vouches for what an old one said.
  Precedent seen_;
  std::map<std::string, Site> sites_;
  std::shared_ptr<const pb::StoredSettings> witnessed_ = known_.settings;
  // By ID, until `seen_` has taken them in. Each has the latest settings beside which a collector had it.
  std::map<uint64_t, pb::Watermark::Stamp> heard_pauses_;
  uint64_t earliest_fence_ = UINT64_MAX;  // that any agent has had
  bool heard_;
  size_t witnessing_sites_;
};

}  // namespace ripplemap::controller
