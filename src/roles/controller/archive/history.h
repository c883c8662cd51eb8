#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

// An index of the chain of releases. Each method first catches up with `head`, which must have been in
// force, and throws Unavailable if it can't: it never answers from part of the chain. Thread-safe.
class History {
 public:
  explicit History(Archive& archive) : archive_(archive) {}

  std::optional<pb::StoredMap> FindVersion(const pb::Head& head, uint32_t version);
  // These three are as in Control.
  pb::VersionList ListVersions(const pb::Head& head, uint32_t before, uint32_t limit);
  std::vector<pb::TestRecord> GetTests(const pb::Head& head, std::span<const std::string> experiments);
  std::vector<pb::TestRecord> GetHistory(const pb::Head& head, const std::string& from,
                                         const std::string& to);

  // All the chain's blobs, oldest first, less the first `skip`, and at most `limit`.
  std::vector<std::string> Blobs(const pb::Head& head, size_t skip = 0, size_t limit = SIZE_MAX);

 private:
  struct Version {
    pb::VersionSummary summary;
    uint32_t release = 0;  // in Index::blobs
  };
  // Where a test is stored.
  struct Place {
    uint32_t blob = 0;  // in Index::blobs
    uint32_t position = 0;
    friend auto operator<=>(const Place&, const Place&) = default;
  };
  // Tests are kept for ever, so each has only a hash here, and must be checked once it is read.
  using TestIndex = absl::btree_set<std::pair<size_t, Place>>;
  struct Index {
    std::string newest_release;
    std::string cut_at;  // the given-up release that ends the chain, if one does
    std::vector<std::string> blobs;
    absl::flat_hash_map<std::string, uint32_t> positions;  // in `blobs`
    std::map<uint32_t, Version, std::greater<>> versions;
    TestIndex by_experiment;
    TestIndex by_pair;

    void Add(const std::string& id, const pb::Release& release);
  };
  using Lock = std::unique_lock<std::timed_mutex>;

  [[nodiscard]] Lock CatchUp(const pb::Head& head);
  static void Find(const TestIndex& index, size_t hash, std::vector<Place>& places);
  // Releases the lock before it reads.
  std::vector<pb::TestRecord> ReadTests(std::vector<Place> places, Lock lock);

  Archive& archive_;
  std::timed_mutex mutex_;
  Index index_;
};

}  // namespace ripplemap::controller
