// How maps, tests and the mapper's state become blobs, and back.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "proto/map.pb.h"
#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

// A head and the new blobs that it leads to.
struct Draft {
  pb::Head head;
  std::vector<pb::Blob> blobs;
};

// Remembers a map's edges, to count how many the next one adds and removes.
class EdgeCounter {
 public:
  explicit EdgeCounter(const pb::Map& map);
  // Sets only `added` and `removed`, and then remembers `next`.
  pb::VersionSummary Advance(const pb::Map& next);

 private:
  absl::flat_hash_set<std::pair<size_t, size_t>> edges_;
};

// Stores one map after another, most as their difference from an earlier, whole one. So reading any takes at
// most two blobs. Not thread-safe.
class MapWriter {
 public:
  pb::StoredMap Add(pb::Map map, std::vector<pb::Blob>& blobs);

 private:
  std::string base_plain_;
  std::string base_id_;
  size_t base_bytes_ = 0;
  size_t bytes_since_base_ = 0;
};

using Packs = google::protobuf::RepeatedPtrField<pb::Release::Pack>;

// Each appends to `blobs`, and returns what leads to them.
Packs AddTests(std::vector<pb::TestRecord> tests, std::vector<pb::Blob>& blobs);
google::protobuf::RepeatedPtrField<std::string> AddState(std::string_view state,
                                                         std::vector<pb::Blob>& blobs);

// Adds a release to the draft's chain, with the packs. With `changes` it also makes a version, numbered after
// the draft's, of the map and the summary that the draft's head now has.
void AppendRelease(const std::optional<pb::VersionSummary>& changes, Packs packs, Draft& draft);

// Each throws as Archive::Read does.
std::string ReadState(Archive& archive, const pb::SavedShard& shard);
pb::Map ReadMap(Archive& archive, const pb::StoredMap& stored);
// An empty map if the head has no version yet.
pb::Map ReadNewestMap(Archive& archive, const pb::Head& head);
pb::Release ReadRelease(Archive& archive, const std::string& id);
pb::Catalog ReadCatalog(Archive& archive, const std::string& id);

// The blobs that a release leads to, apart from releases. Earlier ones may lead to some of them too.
std::vector<std::string> BlobsOf(const pb::Release& release);

}  // namespace ripplemap::controller
