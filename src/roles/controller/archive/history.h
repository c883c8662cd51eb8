#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "roles/controller/archive/archive.h"
#include "roles/controller/archive/volume.h"

namespace ripplemap::controller {

// An index of the chain of releases. Only its newest volume is in memory, and a restart reads only that one's
// releases again. Each method first catches up with `head`, which must have been in force, and throws
// Unavailable if it can't: it never answers from part of the chain. Thread-safe.
class History {
 public:
  static constexpr size_t kReleasesPerVolume = 2048;

  // Where the chain's blobs stand. Within one edition, they keep their places.
  struct Extent {
    uint64_t edition = 0;
    size_t blobs = 0;
    size_t checked = 0;  // the first ones, as far as NoteChecked() is remembered
  };

  // Without a disk, all stays in memory. Both must outlive it.
  explicit History(Archive& archive, Disk* disk = nullptr, size_t releases_per_volume = kReleasesPerVolume);

  std::optional<pb::StoredMap> FindVersion(const pb::Head& head, uint32_t version);
  // These three are as in Control.
  pb::VersionList ListVersions(const pb::Head& head, uint32_t before, uint32_t limit);
  std::vector<pb::TestRecord> GetTests(const pb::Head& head, std::span<const std::string> experiments);
  std::vector<pb::TestRecord> GetHistory(const pb::Head& head, const std::string& from,
                                         const std::string& to);

  // All the chain's blobs, oldest first, less the first `skip`, and at most `limit`. A few come twice.
  std::vector<std::string> Blobs(const pb::Head& head, size_t skip = 0, size_t limit = SIZE_MAX);
  Extent Measure(const pb::Head& head);
  // The release before that one, or "" if the index lacks either. This alone does not catch up.
  std::string RecallBefore(const std::string& release);
  // Remembers, through restarts, that the replica has the checked blobs of that extent, and may lack the
  // others.
  void NoteChecked(const pb::Head& head, const Extent& extent);

 private:
  using Lock = std::unique_lock<std::timed_mutex>;
  using Version = pb::IndexedVersions::Version;

  [[nodiscard]] Lock CatchUp(const pb::Head& head);
  void Extend(const pb::Head& head);
  void Trim(const pb::Head& head);
  void CloseVolume();
  void SaveContents();
  void Forget();
  // For all reads of volumes, under the lock.
  template <typename Read>
  auto FromDisk(const Read& read);
  // Newest first.
  std::vector<Version> VersionsUpTo(uint32_t last, size_t limit);
  // Gives `take` the packs that have one of `keys`, volume by volume, newest first. It may shorten
  // `keys`.
  void SearchTests(const pb::Head& head, const std::vector<uint64_t>& keys,
                   const std::function<void(const std::vector<std::string>& packs)>& take);

  Archive& archive_;
  Disk* const disk_;
  const size_t releases_per_volume_;
  std::timed_mutex mutex_;
  uint64_t edition_ = 0;
  pb::IndexContents contents_;
  OpenVolume open_;
  size_t failed_closings_ = 0;
  std::deque<std::string> last_releases_;  // since a caller's head may be a little behind another's
  std::pair<std::string, pb::IndexedBlobs> blobs_read_;  // of the volume whose blobs were wanted last
};

}  // namespace ripplemap::controller
