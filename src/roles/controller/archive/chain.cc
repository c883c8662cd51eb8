#include "roles/controller/archive/chain.h"

#include "roles/controller/archive/release.h"

namespace ripplemap::controller {

Chain& Chain::Follow(const pb::Head& head) {
  absl::flat_hash_set<std::string> added;
  pb::VersionSummary oldest;
  std::string id = head.release();
  try {
    while (!id.empty() && id != newest_) {
      added.insert(id);
      const pb::Release release = ReadRelease(archive_, id);
      if (release.has_map()) oldest = release.summary();
      id = release.previous();
    }
  } catch (const BlobLost&) {
    // It ends at `id`.
  }
  if (id.empty() || id != newest_) {
    releases_.clear();
    lost_ = id;
    first_version_.Clear();
  }
  releases_.merge(added);
  if (first_version_.version() == 0) first_version_ = oldest;
  newest_ = head.release();
  return *this;
}

}  // namespace ripplemap::controller
