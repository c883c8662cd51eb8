#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plumbing/base/clock.h"
#include "roles/controller/leader/founding.h"
#include "roles/controller/leader/succession.h"
#include "roles/controller/leader/sweeps.h"

namespace ripplemap::controller {

// What a leader puts in force at once. The shards have already made their blobs safe.
struct Edition {
  std::vector<pb::SavedShard> shards;  // all of them, each with a part of the map
  Packs packs;
  std::optional<pb::VersionSummary> changes;
  std::vector<SpanId> saved_spans;
  std::set<HostId> unread_pasts;  // as in pb::SavedSpans, like the next
  Sweeps sweeps;
  bool caught_up = false;  // the shards have all of the last day that was recorded before the last restore
  Micros lost_until = 0;   // as in pb::Head
  pb::StoredSettings settings;
  Micros time = 0;  // of day, by the clocks' vote
  std::vector<pb::FoundAddresses> exempt_addresses;
  std::string overruns;               // as in pb::Head
  std::vector<std::string> leases;    // as in pb::StoredMap
  std::vector<pb::Blob> lease_blobs;  // those of them that are yet to be stored
  uint32_t history_days = 0;          // 0 to leave it
  std::optional<pb::Horizon> horizon;
};

// One leader's writes to the archive and to the head. Not thread-safe. After any exception it must not be
// used again, and the leader must resign.
class Publisher {
 public:
  struct Hooks {
    Reserve reserve = [](uint32_t) {};
    std::function<void(Micros)> sleep = [](Micros time) { SleepFor(time); };
  };

  // The references must outlive it.
  Publisher(Registry& registry, Archive& archive, const Clock& clock, Claim claim, Hooks hooks)
      : registry_(registry),
        archive_(archive),
        clock_(clock),
        claim_(std::move(claim)),
        hooks_(std::move(hooks)) {}

  // Begins a term from the newest head that etcd or any replica has, and the newest settings of all. Throws
  // rather than start from less than may have been in force.
  void TakeOver(const std::function<Founding()>& found, const Precedent& known);

  // Makes a head of the edition safe, and then puts it in force. It is a new version if it has `changes`.
  void Publish(Edition edition);

  const pb::Head& head() const { return head_.value; }
  // As in Fence. No plan may be sent until the earlier leaders' are stale.
  Micros last_renewed_at() const { return last_renewed_at_; }
  // As of head(). Empty if it doesn't say.
  pb::SavedSpans ReadSavedSpans() const;

 private:
  Draft Plan(const Estate& estate, const std::function<Founding()>& found, const Precedent& known);
  Draft Inherit(const Estate& estate);
  void AdoptSettings(const Estate& estate, Draft& draft);
  void Load(const pb::Head& head, bool known_safe, Draft& draft);
  void AssembleMap(Draft& draft);
  void MoveHead(const Registered<pb::Head>& next);

  Registry& registry_;
  Archive& archive_;
  const Clock& clock_;
  Claim claim_;
  Hooks hooks_;
  Micros last_renewed_at_ = 0;
  Micros counted_until_ = clock_.Steady();  // in the running time
  Registered<pb::Head> head_;
};

}  // namespace ripplemap::controller
