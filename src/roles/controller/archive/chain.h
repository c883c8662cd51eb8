#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

// The release before that one in the chain of `head`, or "". It passes over those that are given up. At the
// horizon, it is the remnant.
std::string Before(const pb::Release& release, const pb::Head& head);

// Visits the releases of `head` from `from` back. It stops before `until` and returns that, or "" at the end
// of the chain. Throws as Archive::Read does.
std::string WalkChain(Archive& archive, const pb::Head& head, std::string from, const std::string& until,
                      const std::function<void(const std::string&, const pb::Release&)>& visit);

// The same from the newest, for a chain that may have more losses than `head` lists. If `read` gives nothing,
// it must have given that release up in `head`. Where that cuts the chain, it adds the bridge that `disk`
// shows, if there is one.
std::string SearchChain(pb::Head& head, Disk* disk, const std::string& until,
                        const std::function<std::optional<pb::Release>(const std::string&)>& read);

// Gives the release before a lost one, or "" if it doesn't know.
using RecallBefore = std::function<std::string(const std::string& release)>;

// A head's releases, whether or not it has given them up. Not thread-safe.
class Chain {
 public:
  // `archive` must outlive it, and so must `disk`, which is as for SearchChain.
  Chain(Archive& archive, Disk* disk, RecallBefore recall)
      : archive_(archive), disk_(disk), recall_(std::move(recall)) {}

  // Makes it the chain of `head`. If that descends from the last head, only the new releases are read.
  Chain& Follow(const pb::Head& head);

  // The lost ones count.
  bool Reaches(const std::string& release) const { return releases_.contains(release); }
  // The releases of which no copy is left, each with what is recalled of the one before it.
  const std::map<std::string, std::string>& lost() const { return lost_; }
  // Empty if there is none.
  const pb::VersionSummary& first_version() const { return first_version_; }

 private:
  Archive& archive_;
  Disk* const disk_;
  const RecallBefore recall_;
  std::string newest_;
  absl::flat_hash_set<std::string> releases_;
  std::map<std::string, std::string> lost_;
  pb::VersionSummary first_version_;
};

}  // namespace ripplemap::controller
