// The index of a run of releases, in memory and on a disk. See archive_index.proto.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "proto/archive.pb.h"
#include "proto/archive_index.pb.h"
#include "roles/controller/archive/disk.h"

namespace ripplemap::controller {

using Volume = pb::IndexContents::Volume;

// Keys may collide, so a test must be checked once it is read.
uint64_t KeyOfExperiment(std::string_view experiment);
uint64_t KeyOfPair(std::string_view from, std::string_view to);

// Not thread-safe.
class OpenVolume {
 public:
  // In the order of the chain.
  void Add(const std::string& id, const pb::Release& release);

  bool Has(const std::string& blob) const { return places_.contains(blob); }
  size_t releases() const { return releases_; }
  size_t keys() const { return tests_.size(); }
  const pb::IndexedBlobs& blobs() const { return blobs_; }
  const pb::IndexedVersions& versions() const { return versions_; }
  // The packs that have tests with these keys. Those of one key come oldest first.
  std::vector<std::string> FindPacks(std::span<const uint64_t> keys) const;

  // It must have a release. Throws Error if the disk fails.
  Volume Write(Disk& disk) const;

 private:
  uint32_t AddBlob(const std::string& id);

  std::string first_release_;
  std::string newest_release_;
  size_t releases_ = 0;
  pb::IndexedBlobs blobs_;
  absl::flat_hash_map<std::string, uint32_t> places_;  // in `blobs_`
  pb::IndexedVersions versions_;
  absl::btree_set<std::pair<uint64_t, uint32_t>> tests_;  // keys, with their packs' places
};

// These throw Error if a file is missing or damaged.
pb::IndexedBlobs ReadBlobs(Disk& disk, const Volume& volume);
pb::IndexedVersions ReadVersions(Disk& disk, const Volume& volume);
std::vector<std::string> FindPacks(Disk& disk, const Volume& volume, std::span<const uint64_t> keys);

// Empty unless the disk has whole contents in this program's format.
pb::IndexContents ReadContents(Disk& disk);
// It also deletes the files of all other volumes. Throws Error if the disk fails.
void WriteContents(Disk& disk, pb::IndexContents contents);

}  // namespace ripplemap::controller
