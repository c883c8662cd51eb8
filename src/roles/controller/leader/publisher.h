#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plumbing/base/clock.h"
#include "roles/controller/leader/founding.h"
#include "roles/controller/leader/witnesses.h"
#include "roles/controller/registry/registry.h"

namespace ripplemap::controller {

// Higher than `term`, and than any that a cluster which has since lost all its disks can have used.
uint64_t NextTerm(uint64_t term, Micros now);

// What a leader puts in force at once. The shards have already made their blobs safe.
struct Edition {
  std::vector<pb::SavedShard> shards;  // all of them, each with a part of the map
  Packs packs;
  std::optional<pb::VersionSummary> changes;
  std::vector<SpanId> saved_spans;
  std::set<HostId> unread_pasts;  // as in pb::SavedSpans, like the next
  std::vector<Micros> swept_at;
  pb::StoredSettings settings;
  Micros time = 0;  // of day, by the clocks' vote
  std::vector<pb::FoundAddresses> exempt_addresses;
};

// One leader's writes to the archive and to the head. Not thread-safe. After any exception it must not be
// used again, and the leader must resign.
class Publisher {
 public:
  // All but the claim must outlive it.
  Publisher(Registry& registry, Archive& archive, const Clock& clock, Claim claim)
      : registry_(registry), archive_(archive), clock_(clock), claim_(std::move(claim)) {}

  // Begins a term from the newest head that etcd or any replica has, and the newest settings of all. Throws
  // rather than start from less than may have been in force.
  void TakeOver(const std::function<Founding()>& found, const Precedent& known);

  // Makes a head of the edition safe, and then puts it in force. It is a new version if it has `changes`.
  void Publish(Edition edition);

  const pb::Head& head() const { return head_.value; }
  // As of head(). Empty if it doesn't say.
  pb::SavedSpans ReadSavedSpans() const;

 private:
  void Inherit(const std::vector<pb::ReplicaRecord>& records, const pb::Head& in_etcd, Draft& draft);
  void Load(const pb::Head& head, bool known_safe, Draft& draft);
  void Install(const pb::Head& drafted, const Registered<pb::Head>& replaced, const Precedent& known);
  void AdoptSettings(const Precedent& known, pb::Head& head);
  void AssembleMap(Draft& draft);
  void MoveHead(const Registered<pb::Head>& next);

  Registry& registry_;
  Archive& archive_;
  const Clock& clock_;
  Claim claim_;
  Registered<pb::Head> head_;
};

}  // namespace ripplemap::controller
