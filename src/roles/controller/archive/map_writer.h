#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "proto/map.pb.h"
#include "roles/controller/archive/archive.h"
#include "roles/controller/archive/rate_writer.h"

namespace ripplemap::controller {

// Stores one shard's part of the map as layers, each with the sections that changed since the one before.
// It merges the top layers when there are too many, so a version takes at most kMostLayers files for each
// shard, and under twice the bytes of the lowest. Not thread-safe.
class MapWriter {
 public:
  static constexpr size_t kMostLayers = 10;

  MapWriter() = default;
  // Carries on from a stored part. Throws as Archive::Read does.
  MapWriter(Archive& archive, const pb::StoredMap::Part& part);

  // Replaces one section.
  void Set(uint64_t key, const pb::Map& section);
  // Appends at most one blob, with what has changed. Returns how many edges were added and removed.
  pb::VersionSummary Commit(std::vector<pb::Blob>& blobs);

  // As of the last Commit.
  pb::StoredMap::Part part() const;
  // With the rates that have moved since, as questions see it.
  pb::ClusterStatus::MapSummary Summary(const RateWriter& rates = {});

 private:
  struct Section {
    pb::MapLayer::Section stored;
    size_t layer = 0;
    uint64_t rates_hash = 0;  // of the rates that `with_rates` was made with
    pb::ClusterStatus::MapSummary with_rates;
  };
  struct Layer {
    std::string blob;
    size_t bytes = 0;  // before compression
  };

  size_t LowestToMerge() const;
  const pb::ClusterStatus::MapSummary& SummaryOf(Section& section, std::string_view rates);

  absl::btree_map<uint64_t, Section> sections_;
  std::vector<Layer> layers_;
  size_t new_bytes_ = 0;
  pb::VersionSummary changes_;
  pb::Map before_;  // scratch, to save allocating
};

}  // namespace ripplemap::controller
