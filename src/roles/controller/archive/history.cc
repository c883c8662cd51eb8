#include "roles/controller/archive/history.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <chrono>

#include "questions/source/packing.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {
namespace {

// After this a caller is better off asking another controller.
constexpr std::chrono::seconds kLongestWait(2);

}  // namespace

void History::Index::Add(const std::string& id, const pb::Release& release) {
  for (const std::string& blob : BlobsOf(release)) {
    if (positions.try_emplace(blob, blobs.size()).second) blobs.push_back(blob);
  }
  for (const pb::Release::Pack& pack : release.packs()) {
    Place place{.blob = positions.at(pack.blob())};
    for (const pb::Release::Test& test : pack.tests()) {
      by_experiment.emplace(absl::HashOf(test.experiment()), place);
      by_pair.emplace(absl::HashOf(test.from(), test.to()), place);
      ++place.position;
    }
  }
  if (release.has_map())
    versions[release.summary().version()] = {.summary = release.summary(),
                                             .release = static_cast<uint32_t>(blobs.size())};
  positions.emplace(id, blobs.size());
  blobs.push_back(id);
  newest_release = id;
}

History::Lock History::CatchUp(const pb::Head& head) {
  Lock lock(mutex_, kLongestWait);
  if (!lock) throw Unavailable("still catching up with older versions");
  if (!index_.cut_at.empty() && !IsGivenUp(head, index_.cut_at))
    index_ = {};  // a restore has brought it back
  if (index_.positions.contains(head.release())) return lock;
  std::vector<std::pair<std::string, pb::Release>> missing;
  std::string id = head.release();
  while (!id.empty() && id != index_.newest_release && !IsGivenUp(head, id)) {
    // The longer the gap has proved, the longer the rest is likely to be.
    if (!missing.empty()) archive_.Prefetch({&id, 1}, missing.size());
    id = missing.emplace_back(id, ReadRelease(archive_, id)).second.previous();
  }
  if (id != index_.newest_release) index_ = {.cut_at = id};  // a backup has replaced the chain
  for (; !missing.empty(); missing.pop_back()) index_.Add(missing.back().first, missing.back().second);
  return lock;
}

std::optional<pb::StoredMap> History::FindVersion(const pb::Head& head, uint32_t version) {
  Lock lock = CatchUp(head);
  const auto found = index_.versions.find(version);
  if (found == index_.versions.end()) return std::nullopt;
  const std::string release = index_.blobs[found->second.release];
  lock.unlock();
  return ReadRelease(archive_, release).map();
}

pb::VersionList History::ListVersions(const pb::Head& head, uint32_t before, uint32_t limit) {
  const Lock lock = CatchUp(head);
  pb::VersionList list;
  auto next = before == kNewestVersion ? index_.versions.begin() : index_.versions.upper_bound(before);
  for (uint32_t left = std::min(limit, kMaxVersionsListed); left > 0 && next != index_.versions.end();
       --left) {
    *list.add_versions() = next++->second.summary;
  }
  return list;
}

void History::Find(const TestIndex& index, size_t hash, std::vector<Place>& places) {
  for (auto entry = index.lower_bound({hash, {}}); entry != index.end() && entry->first == hash; ++entry)
    places.push_back(entry->second);
}

std::vector<pb::TestRecord> History::GetTests(const pb::Head& head,
                                              std::span<const std::string> experiments) {
  Lock lock = CatchUp(head);
  std::vector<Place> places;
  for (const std::string& experiment : experiments)
    Find(index_.by_experiment, absl::HashOf(experiment), places);
  std::vector<pb::TestRecord> tests;
  absl::flat_hash_set<std::string_view> wanted(experiments.begin(), experiments.end());
  for (pb::TestRecord& test : ReadTests(std::move(places), std::move(lock))) {
    if (wanted.erase(test.experiment()) > 0) tests.push_back(std::move(test));
  }
  return tests;
}

std::vector<pb::TestRecord> History::GetHistory(const pb::Head& head, const std::string& from,
                                                const std::string& to) {
  Lock lock = CatchUp(head);
  std::vector<Place> places;
  Find(index_.by_pair, absl::HashOf(from, to), places);
  std::vector<pb::TestRecord> tests = ReadTests(std::move(places), std::move(lock));
  std::erase_if(tests, [&](const pb::TestRecord& test) { return test.from() != from || test.to() != to; });
  return tests;
}

std::vector<pb::TestRecord> History::ReadTests(std::vector<Place> places, Lock lock) {
  std::ranges::sort(places);
  places.erase(std::unique(places.begin(), places.end()), places.end());
  std::vector<std::string> blobs;
  blobs.reserve(places.size());
  for (const Place& place : places) blobs.push_back(index_.blobs[place.blob]);
  lock.unlock();

  std::vector<pb::TestRecord> tests;
  pb::TestPack pack;
  for (size_t i = 0; i < places.size(); ++i) {
    if (i == 0 || blobs[i] != blobs[i - 1])
      pack = UnpackMessage<pb::TestPack>(archive_.Read(blobs[i]).data());
    const int position = static_cast<int>(places[i].position);
    if (position >= pack.tests_size()) throw Error("{} has fewer tests than its release lists", blobs[i]);
    tests.push_back(std::move(*pack.mutable_tests(position)));
  }
  return tests;
}

std::vector<std::string> History::Blobs(const pb::Head& head, size_t skip, size_t limit) {
  const Lock lock = CatchUp(head);
  const auto rest = std::span(index_.blobs).subspan(std::min(skip, index_.blobs.size()));
  const auto taken = rest.first(std::min(limit, rest.size()));
  return {taken.begin(), taken.end()};
}

}  // namespace ripplemap::controller
