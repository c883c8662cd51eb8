#include "roles/controller/archive/volume.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <xxhash.h>

#include <map>

#include "plumbing/tasks/in_parallel.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {
namespace {

constexpr uint32_t kIndexFormat = 1;
constexpr std::string_view kFolder = "index";
constexpr const char* kContentsFile = "index/contents";
// A pair's history reads one bucket of every volume.
constexpr size_t kBuckets = 64;
constexpr size_t kHashBytes = 32;
constexpr size_t kWritingThreads = 8;

std::string StemOf(const Volume& volume) { return fmt::format("{}/{}", kFolder, volume.name()); }

std::string FileOf(const Volume& volume, const auto& part) {
  return fmt::format("{}.{}", StemOf(volume), part);
}

template <typename Message>
Message ReadMessage(Disk& disk, const std::string& file) {
  return UnpackMessage<Message>(disk.Read(file).value_or(""));
}

}  // namespace

uint64_t KeyOfExperiment(std::string_view experiment) {
  return XXH3_64bits(experiment.data(), experiment.size());
}

uint64_t KeyOfPair(std::string_view from, std::string_view to) {
  return XXH3_64bits_withSeed(to.data(), to.size(), XXH3_64bits(from.data(), from.size()));
}

uint32_t OpenVolume::AddBlob(const std::string& id) {
  const auto [place, added] = places_.try_emplace(id, blobs_.blobs_size());
  if (added) blobs_.add_blobs(id);
  return place->second;
}

void OpenVolume::Add(const std::string& id, const pb::Release& release) {
  for (const std::string& blob : BlobsOf(release)) AddBlob(blob);
  for (const pb::Release::Pack& pack : release.packs()) {
    const uint32_t place = AddBlob(pack.blob());
    for (const pb::Release::Test& test : pack.tests()) {
      tests_.emplace(KeyOfExperiment(test.experiment()), place);
      tests_.emplace(KeyOfPair(test.from(), test.to()), place);
    }
  }
  if (release.has_map()) {
    pb::IndexedVersions::Version& version = *versions_.add_versions();
    *version.mutable_summary() = release.summary();
    version.set_release(id);
  }
  AddBlob(id);
  if (releases_++ == 0) first_release_ = id;
  newest_release_ = id;
}

std::vector<std::string> OpenVolume::FindPacks(std::span<const uint64_t> keys) const {
  absl::btree_set<uint32_t> places;
  for (const uint64_t key : keys) {
    for (auto test = tests_.lower_bound({key, 0}); test != tests_.end() && test->first == key; ++test)
      places.insert(test->second);
  }
  std::vector<std::string> packs;
  for (const uint32_t place : places) packs.push_back(blobs_.blobs(static_cast<int>(place)));
  return packs;
}

Volume OpenVolume::Write(Disk& disk) const {
  Volume volume;
  volume.set_name(fmt::format("{:016x}", KeyOfPair(first_release_, newest_release_)));
  volume.set_newest_release(newest_release_);
  volume.set_blobs(blobs_.blobs_size());
  if (!versions_.versions().empty()) {
    volume.set_first_version(versions_.versions().begin()->summary().version());
    volume.set_last_version(versions_.versions().rbegin()->summary().version());
  }
  std::vector<pb::IndexedTests> buckets(kBuckets);
  std::vector<absl::flat_hash_map<uint32_t, uint32_t>> listed(kBuckets);
  for (const auto& [key, place] : tests_) {
    pb::IndexedTests& bucket = buckets[key % kBuckets];
    const auto [pack, added] =
        listed[key % kBuckets].try_emplace(place, bucket.pack_hashes().size() / kHashBytes);
    if (added) {
      bucket.mutable_pack_hashes()->append(
          absl::HexStringToBytes(blobs_.blobs(static_cast<int>(place)).substr(kTestsBlob.size() + 1)));
    }
    bucket.add_keys(key);
    bucket.add_packs(pack->second);
  }
  InParallel(kBuckets, kWritingThreads,
             [&](size_t i) { disk.Write(FileOf(volume, i), Pack(buckets[i].SerializeAsString())); });
  disk.Write(FileOf(volume, "blobs"), Pack(blobs_.SerializeAsString()));
  disk.Write(FileOf(volume, "versions"), Pack(versions_.SerializeAsString()));
  return volume;
}

pb::IndexedBlobs ReadBlobs(Disk& disk, const Volume& volume) {
  return ReadMessage<pb::IndexedBlobs>(disk, FileOf(volume, "blobs"));
}

pb::IndexedVersions ReadVersions(Disk& disk, const Volume& volume) {
  return ReadMessage<pb::IndexedVersions>(disk, FileOf(volume, "versions"));
}

std::vector<std::string> FindPacks(Disk& disk, const Volume& volume, std::span<const uint64_t> keys) {
  std::map<size_t, absl::flat_hash_set<uint64_t>> by_bucket;
  for (const uint64_t key : keys) by_bucket[key % kBuckets].insert(key);
  std::vector<std::string> packs;
  absl::flat_hash_set<std::string> hashes;
  for (const auto& [number, wanted] : by_bucket) {
    const auto bucket = ReadMessage<pb::IndexedTests>(disk, FileOf(volume, number));
    for (int i = 0; i < bucket.keys_size(); ++i) {
      if (!wanted.contains(bucket.keys(i))) continue;
      const auto [hash, added] =
          hashes.insert(bucket.pack_hashes().substr(bucket.packs(i) * kHashBytes, kHashBytes));
      if (added) packs.push_back(fmt::format("{}/{}", kTestsBlob, absl::BytesToHexString(*hash)));
    }
  }
  return packs;
}

pb::IndexContents ReadContents(Disk& disk) try {
  auto contents = ReadMessage<pb::IndexContents>(disk, kContentsFile);
  if (contents.format() != kIndexFormat) contents.Clear();
  return contents;
} catch (const Error&) {
  return {};
}

void WriteContents(Disk& disk, pb::IndexContents contents) {
  contents.set_format(kIndexFormat);
  disk.Write(kContentsFile, Pack(contents.SerializeAsString()));
  absl::flat_hash_set<std::string> stems = {kContentsFile};
  for (const Volume& volume : contents.volumes()) stems.insert(StemOf(volume));
  for (const std::string& file : disk.List(kFolder)) {
    if (!stems.contains(file.substr(0, file.find('.')))) disk.Remove(file);
  }
}

}  // namespace ripplemap::controller
