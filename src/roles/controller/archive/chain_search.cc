#include "roles/controller/archive/chain_search.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <vector>

#include "questions/source/packing.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/replica.h"

namespace ripplemap::controller {
namespace {

// A release with a version further back than this may be of a map that a restore has replaced.
constexpr uint32_t kMostSkippedVersions = 8;

struct Link {
  std::string id;
  std::string previous;
  uint32_t version = 0;  // if it has a map
  int64_t published = 0;
};

// An unfinished release looks like any other, but no leader builds on one.
std::vector<Link> ThoseBuiltOn(Disk& disk) {
  std::vector<Link> links;
  absl::flat_hash_set<std::string> built_on;
  LocalReplica replica(disk);
  for (const std::string& id : disk.List(kReleaseBlob)) {
    const std::optional<pb::Blob> blob = replica.Fetch(id);
    if (!blob) continue;
    const auto release = UnpackMessage<pb::Release>(blob->data());
    const pb::VersionSummary& summary = release.summary();
    links.push_back({id, release.previous(), summary.version(), summary.published().seconds()});
    built_on.insert(release.previous());
  }
  std::erase_if(links, [&](const Link& link) { return !built_on.contains(link.id); });
  return links;
}

}  // namespace

std::string SearchBefore(const pb::VersionSummary& later, const pb::Horizon& horizon, Disk& disk) {
  std::map<uint32_t, std::string> versions;
  std::multimap<std::string, std::string> tests_after;
  for (const Link& link : ThoseBuiltOn(disk)) {
    if (link.version == 0) tests_after.emplace(link.previous, link.id);
    const bool fits = link.version >= std::max(horizon.version(), 1U) && link.version < later.version() &&
                      later.version() - link.version <= kMostSkippedVersions &&
                      link.published <= later.published().seconds();
    if (fits && !versions.emplace(link.version, link.id).second)
      return {};  // two clusters have used the disk
  }
  if (versions.empty()) return {};
  std::string id = versions.rbegin()->second;
  while (tests_after.count(id) == 1) id = tests_after.find(id)->second;
  return id;
}

}  // namespace ripplemap::controller
