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

// Adds one release after another to a chain. Most maps are stored as their difference from an earlier, whole
// one, so reading any version takes at most two blobs. Not thread-safe.
class ReleaseWriter {
 public:
  // `newest` is the map that the chain now ends with, or an empty one.
  explicit ReleaseWriter(const pb::Map& newest);

  // Appends a release with `map`, which gets the version after the draft's, and `tests`.
  void Append(std::optional<pb::Map> map, std::vector<pb::TestRecord> tests, Draft& draft);

 private:
  pb::VersionSummary Summarize(const pb::Map& map);
  pb::StoredMap AddMap(pb::Map map, Draft& draft);

  absl::flat_hash_set<std::string> edges_;  // of the newest map
  std::string base_plain_;
  std::string base_id_;
  size_t base_bytes_ = 0;
  size_t bytes_since_base_ = 0;
};

// Replaces the draft's state.
void AddState(std::string_view state, Draft& draft);

// Each throws as Archive::Read does.
std::string ReadState(Archive& archive, const pb::Head& head);
pb::Map ReadMap(Archive& archive, const pb::StoredMap& stored);
// An empty map if the head has no version yet.
pb::Map ReadNewestMap(Archive& archive, const pb::Head& head);
pb::Release ReadRelease(Archive& archive, const std::string& id);
pb::Catalog ReadCatalog(Archive& archive, const std::string& id);

// The blobs that a release adds, apart from itself.
std::vector<std::string> BlobsOf(const pb::Release& release);

}  // namespace ripplemap::controller
