#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <utility>

#include "engine/span/claim_key.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

using Claim = pb::MapperState::Claim;

// All that has ever been published, with its latest test. A claim enters and leaves only by a test's record.
class Claims {
 public:
  // How soon the changes since the last version should be published.
  enum class Change { kNone, kRoutine, kUrgent };

  const absl::btree_map<ClaimKey, Claim>& all() const { return claims_; }
  // Null unless the claim is in the map.
  const Claim* Published(ClaimKey key) const;
  uint64_t published(ClaimKind kind) const { return published_[static_cast<size_t>(kind)]; }
  // Whether it is in the map and not due to be tested again.
  bool Settled(ClaimKey key) const;

  Claim& Confirm(ClaimKey key, const pb::TestRecord& record);
  // For a record that has the same proof as the last, and other figures.
  Claim& Restate(ClaimKey key, const pb::TestRecord& record);
  void Remove(ClaimKey key, const pb::TestRecord& record);
  // Notes when a call that could be the claim's own was last seen, and whether it is stale whatever its age.
  void Review(ClaimKey key, Micros last_seen, bool suspect, Micros now);
  // Makes a published claim due for a new test. It stays as fresh as it is.
  void Retest(ClaimKey key);
  // Makes the published claims that `select` picks stale at once, and due for a new test. Calls up to `until`
  // don't clear them.
  void Doubt(absl::FunctionRef<bool(const Claim&)> select, Micros until);
  void ClearDoubt(ClaimKey key);
  // Notes that no call that could be the claim's own was seen up to `until`. At most `recorded` of the time
  // since the last such note counts. Returns the sum since the last call.
  Micros AddSilence(ClaimKey key, Micros until, Micros recorded);
  // For a doubted claim. Returns the sum so far.
  Micros AddRetestTime(ClaimKey key, Micros time);

  Change TakeChange() { return std::exchange(change_, Change::kNone); }
  // Those that have become settled or unsettled since the last call.
  absl::btree_set<ClaimKey> TakeReopenedOrSettled() { return std::exchange(turned_, {}); }

  // Those that have changed in more than `last_seen` since the last call.
  absl::btree_set<ClaimKey> TakeChanged() { return std::exchange(changed_, {}); }

  // Erases the removed claims of services whose IDs have gone to others, and returns their keys.
  absl::btree_set<ClaimKey> ForgetDroppedServices(const Catalog& catalog);

  // Replaces any earlier one with its key.
  void Load(Claim claim);

 private:
  void Note(ClaimKey key, Change change);

  absl::btree_map<ClaimKey, Claim> claims_;
  std::array<uint64_t, kClaimKindNames.size()> published_{};
  Change change_ = Change::kNone;
  absl::btree_set<ClaimKey> turned_;
  absl::btree_set<ClaimKey> changed_;
};

// Completes a record that has its parts and threshold: names, outcome, statistic, and an ID that no other
// has.
void Conclude(pb::TestRecord& record, ClaimKey key, std::string_view outcome, const Catalog& catalog,
              Micros now);

}  // namespace ripplemap
