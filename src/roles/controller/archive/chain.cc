#include "roles/controller/archive/chain.h"

#include "roles/controller/archive/release.h"

namespace ripplemap::controller {

const std::string& Before(const pb::Release& release, const pb::Head& head) {
  return release.previous() == head.horizon().expired() ? head.horizon().remnant() : release.previous();
}

std::string WalkChain(Archive& archive, const pb::Head& head, std::string from, const std::string& until,
                      const std::function<void(const std::string&, const pb::Release&)>& visit) {
  for (uint32_t walked = 0; !from.empty() && from != until && !IsGivenUp(head, from); ++walked) {
    // The longer the way has proved, the longer the rest is likely to be.
    if (walked > 0) archive.Prefetch({&from, 1}, walked);
    const pb::Release release = ReadRelease(archive, from);
    visit(from, release);
    from = Before(release, head);
  }
  return from;
}

Chain& Chain::Follow(const pb::Head& head) {
  absl::flat_hash_set<std::string> added;
  pb::VersionSummary oldest;
  std::string id = head.release();
  try {
    while (!id.empty() && id != newest_) {
      added.insert(id);
      const pb::Release release = ReadRelease(archive_, id);
      if (release.has_map()) oldest = release.summary();
      id = Before(release, head);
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
  if (head.horizon().has_first()) first_version_ = head.horizon().first();
  newest_ = head.release();
  return *this;
}

}  // namespace ripplemap::controller
