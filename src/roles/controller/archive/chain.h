#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <string>

#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

// The release before that one in the chain of `head`. At its horizon, that is the remnant.
const std::string& Before(const pb::Release& release, const pb::Head& head);

// Visits the releases of `head` from `from` back. It stops before `until`, or before one that is given up,
// and returns that one, or "" at the end of the chain. Throws as Archive::Read does.
std::string WalkChain(Archive& archive, const pb::Head& head, std::string from, const std::string& until,
                      const std::function<void(const std::string&, const pb::Release&)>& visit);

// A head's releases, back to its horizon or to one that is lost. Not thread-safe.
class Chain {
 public:
  // `archive` must outlive it.
  explicit Chain(Archive& archive) : archive_(archive) {}

  // Makes it the chain of `head`. If that descends from the last head, only the new releases are read.
  Chain& Follow(const pb::Head& head);

  // The lost one counts.
  bool Reaches(const std::string& release) const { return releases_.contains(release); }
  // The release that cuts it short, or "".
  const std::string& lost() const { return lost_; }
  // Empty if there is none.
  const pb::VersionSummary& first_version() const { return first_version_; }

 private:
  Archive& archive_;
  std::string newest_;
  absl::flat_hash_set<std::string> releases_;
  std::string lost_;
  pb::VersionSummary first_version_;
};

}  // namespace ripplemap::controller
