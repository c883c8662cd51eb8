#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "plumbing/base/clock.h"
#include "roles/controller/leader/founding.h"
#include "roles/controller/registry/registry.h"

namespace ripplemap::controller {

// Higher than `term`, and than any that a cluster which has since lost all its disks can have used.
uint64_t NextTerm(uint64_t term, const Clock& clock);

// One leader's writes to the archive and to the head. Not thread-safe. After any exception it must not be
// used again, and the leader must resign.
class Publisher {
 public:
  // All but the claim must outlive it.
  Publisher(Registry& registry, Archive& archive, const Clock& clock, Claim claim)
      : registry_(registry), archive_(archive), clock_(clock), claim_(std::move(claim)) {}

  // Begins a term from the newest head that etcd or any replica has, and returns the mapper's state as of
  // that head, or "" in a new cluster. Throws rather than start from less than has been published.
  std::string TakeOver(const std::function<Founding()>& found);

  // Makes the map, the tests and the state that produced them safe, and then puts them in force together.
  // `save_state` runs on another thread, while the map is being packed.
  void Publish(std::optional<pb::Map> map, std::vector<pb::TestRecord> tests,
               const std::function<std::string()>& save_state, const pb::StoredSettings& settings);

  const pb::Head& head() const { return head_.value; }

 private:
  std::string Inherit(const std::vector<pb::ReplicaRecord>& records, const pb::Head& in_etcd, Draft& draft);
  std::string Load(const pb::Head& head, bool known_safe, Draft& draft);
  void MoveHead(const Registered<pb::Head>& next);

  Registry& registry_;
  Archive& archive_;
  const Clock& clock_;
  Claim claim_;
  Registered<pb::Head> head_;
  ReleaseWriter writer_{pb::Map()};
};

}  // namespace ripplemap::controller
