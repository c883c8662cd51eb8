#include "roles/controller/archive/history.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <chrono>

#include "plumbing/base/log.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/chain.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {
namespace {

// After this a caller is better off asking another controller.
constexpr std::chrono::seconds kLongestWait(2);
constexpr size_t kKeysPerVolume = 1 << 19;
constexpr size_t kLastReleases = 256;

std::string GivenUpReleases(const pb::Head& head) {
  std::string all;
  for (const std::string& id : head.given_up()) {
    if (id.starts_with(kReleaseBlob)) all += id;
    if (head.bridges().contains(id)) all += head.bridges().at(id);
  }
  return all;
}

}  // namespace

History::History(Archive& archive, Disk* disk, size_t releases_per_volume)
    : archive_(archive), disk_(disk), releases_per_volume_(releases_per_volume) {
  if (disk_ != nullptr) contents_ = ReadContents(*disk_);
  if (!contents_.volumes().empty()) last_releases_ = {contents_.volumes().rbegin()->newest_release()};
}

void History::Forget() {
  ++edition_;
  contents_.Clear();
  open_ = {};
  last_releases_.clear();
}

template <typename Read>
auto History::FromDisk(const Read& read) try {
  return read();
} catch (const Error& error) {
  disk_->Has(kRecordFile);  // which throws if the fault is not the index's
  Forget();
  throw Unavailable("the index of older versions must be made again: {}", error.what());
}

History::Lock History::CatchUp(const pb::Head& head) {
  Lock lock(mutex_, kLongestWait);
  if (!lock) throw Unavailable("still catching up with older versions");
  if (contents_.cut_at() != GivenUpReleases(head)) Forget();
  if (std::ranges::count(last_releases_, head.release()) == 0) Extend(head);
  if (head.horizon().version() > contents_.horizon()) Trim(head);
  return lock;
}

void History::Extend(const pb::Head& head) {
  if (head.horizon().version() < contents_.horizon()) Forget();
  const std::string newest = last_releases_.empty() ? "" : last_releases_.back();
  std::vector<std::string> missing;
  const std::string end =
      WalkChain(archive_, head, head.release(), newest,
                [&](const std::string& id, const pb::Release&) { missing.push_back(id); });
  if (end != newest) Forget();  // a backup has replaced the chain, or all that it had has expired
  if (last_releases_.empty()) {
    contents_.set_cut_at(GivenUpReleases(head));
    contents_.set_horizon(head.horizon().version());
  }
  for (; !missing.empty(); missing.pop_back()) {
    open_.Add(missing.back(), ReadRelease(archive_, missing.back()));
    last_releases_.push_back(missing.back());
    if (last_releases_.size() > kLastReleases) last_releases_.pop_front();
    const size_t volumes = std::max(open_.releases() / releases_per_volume_, open_.keys() / kKeysPerVolume);
    if (disk_ != nullptr && volumes > failed_closings_) CloseVolume();
  }
}

// A full disk costs memory, and no answer.
void History::CloseVolume() try {
  Volume volume = open_.Write(*disk_);
  *contents_.add_volumes() = std::move(volume);
  open_ = {};
  failed_closings_ = 0;
  SaveContents();
} catch (const Error& error) {
  ++failed_closings_;
  LogWarning("the index of older versions stays in memory", {{"error", error.what()}});
}

void History::SaveContents() try { WriteContents(*disk_, contents_); } catch (const Error& error) {
  LogWarning("the index of older versions was not saved", {{"error", error.what()}});
}

// Only the volume in which the horizon lies is made again.
void History::Trim(const pb::Head& head) {
  auto& volumes = *contents_.mutable_volumes();
  const auto first = std::ranges::find_if(
      volumes, [&](const Volume& volume) { return volume.last_version() >= head.horizon().version(); });
  std::optional<Volume> trimmed;
  if (first != volumes.end()) {
    std::vector<std::string> ids;
    WalkChain(archive_, head, first->newest_release(), "",
              [&](const std::string& id, const pb::Release&) { ids.push_back(id); });
    OpenVolume rest;
    for (; !ids.empty(); ids.pop_back()) rest.Add(ids.back(), ReadRelease(archive_, ids.back()));
    try {
      trimmed = rest.Write(*disk_);
    } catch (const Error& error) {
      LogWarning("the index of older versions is made again", {{"error", error.what()}});
    }
  }
  if (!trimmed) {
    Forget();
    return Extend(head);
  }
  *first = *std::move(trimmed);
  volumes.erase(volumes.begin(), first);
  contents_.set_horizon(head.horizon().version());
  ++edition_;
  SaveContents();
}

std::vector<History::Version> History::VersionsUpTo(uint32_t last, size_t limit) {
  std::vector<Version> found;
  const auto take = [&](const pb::IndexedVersions& indexed) {
    for (int i = indexed.versions_size(); i-- > 0 && found.size() < limit;) {
      if (indexed.versions(i).summary().version() <= last) found.push_back(indexed.versions(i));
    }
  };
  take(open_.versions());
  for (int i = contents_.volumes_size(); i-- > 0 && found.size() < limit;) {
    const Volume& volume = contents_.volumes(i);
    if (volume.first_version() > 0 && volume.first_version() <= last)
      take(FromDisk([&] { return ReadVersions(*disk_, volume); }));
  }
  return found;
}

std::optional<pb::StoredMap> History::FindVersion(const pb::Head& head, uint32_t version) {
  Lock lock = CatchUp(head);
  const std::vector<Version> found = VersionsUpTo(version, 1);
  lock.unlock();
  if (found.empty() || found[0].summary().version() != version) return std::nullopt;
  return ReadRelease(archive_, found[0].release()).map();
}

pb::VersionList History::ListVersions(const pb::Head& head, uint32_t before, uint32_t limit) {
  const Lock lock = CatchUp(head);
  pb::VersionList list;
  list.set_expired_before(contents_.horizon());
  for (const Version& version :
       VersionsUpTo(before == kNewestVersion ? UINT32_MAX : before - 1, std::min(limit, kMaxVersionsListed)))
    *list.add_versions() = version.summary();
  return list;
}

// The lock is free while packs are read.
void History::SearchTests(const pb::Head& head, const std::vector<uint64_t>& keys,
                          const std::function<void(const std::vector<std::string>&)>& take) {
  Lock lock = CatchUp(head);
  const uint64_t edition = edition_;
  std::vector<std::string> packs = open_.FindPacks(keys);
  for (int left = contents_.volumes_size();; --left) {
    lock.unlock();
    if (!packs.empty()) take(packs);
    if (left == 0 || keys.empty()) return;
    if (!lock.try_lock_for(kLongestWait) || edition != edition_)
      throw Unavailable("older versions are being indexed");
    packs = FromDisk([&] { return FindPacks(*disk_, contents_.volumes(left - 1), keys); });
  }
}

std::vector<pb::TestRecord> History::GetTests(const pb::Head& head,
                                              std::span<const std::string> experiments) {
  absl::flat_hash_set<std::string_view> wanted(experiments.begin(), experiments.end());
  std::vector<uint64_t> keys;
  std::ranges::transform(wanted, std::back_inserter(keys), KeyOfExperiment);
  std::vector<pb::TestRecord> tests;
  SearchTests(head, keys, [&](const std::vector<std::string>& packs) {
    for (pb::TestRecord& test : ReadTests(
             archive_, packs, [&](const pb::TestRecord& one) { return wanted.contains(one.experiment()); })) {
      if (wanted.erase(test.experiment()) > 0) tests.push_back(std::move(test));
    }
    keys.clear();
    std::ranges::transform(wanted, std::back_inserter(keys), KeyOfExperiment);
  });
  return tests;
}

std::vector<pb::TestRecord> History::GetHistory(const pb::Head& head, const std::string& from,
                                                const std::string& to) {
  std::vector<std::string> all;
  SearchTests(head, {KeyOfPair(from, to)}, [&](const std::vector<std::string>& packs) {
    all.insert(all.begin(), packs.begin(), packs.end());
  });
  return ReadTests(archive_, all,
                   [&](const pb::TestRecord& test) { return test.from() == from && test.to() == to; });
}

std::vector<std::string> History::Blobs(const pb::Head& head, size_t skip, size_t limit) {
  const Lock lock = CatchUp(head);
  std::vector<std::string> ids;
  const auto take = [&](const pb::IndexedBlobs& indexed) {
    for (size_t i = std::exchange(skip, 0); std::cmp_less(i, indexed.blobs_size()) && ids.size() < limit; ++i)
      ids.push_back(indexed.blobs(static_cast<int>(i)));
  };
  for (const Volume& volume : contents_.volumes()) {
    if (skip >= volume.blobs()) {
      skip -= volume.blobs();
    } else if (ids.size() < limit) {
      if (blobs_read_.first != volume.name())
        blobs_read_ = FromDisk([&] { return std::pair(volume.name(), ReadBlobs(*disk_, volume)); });
      take(blobs_read_.second);
    }
  }
  take(open_.blobs());
  return ids;
}

History::Extent History::Measure(const pb::Head& head) {
  const Lock lock = CatchUp(head);
  Extent extent{.edition = edition_};
  for (const Volume& volume : contents_.volumes()) {
    if (volume.checked() && extent.checked == extent.blobs) extent.checked += volume.blobs();
    extent.blobs += volume.blobs();
  }
  extent.blobs += open_.blobs().blobs_size();
  return extent;
}

std::string History::RecallBefore(const std::string& release) {
  const Lock lock(mutex_);
  std::string before;
  const auto reaches_it = [&](const pb::IndexedBlobs& indexed) {
    for (const std::string& id : indexed.blobs()) {
      if (id == release) return true;
      if (id.starts_with(kReleaseBlob)) before = id;
    }
    return false;
  };
  for (const Volume& volume : contents_.volumes()) {
    if (reaches_it(FromDisk([&] { return ReadBlobs(*disk_, volume); }))) return before;
  }
  return reaches_it(open_.blobs()) ? before : "";
}

void History::NoteChecked(const pb::Head& head, const Extent& extent) {
  const Lock lock = CatchUp(head);
  if (extent.edition != edition_) return;
  size_t blobs = 0;
  bool changed = false;
  for (Volume& volume : *contents_.mutable_volumes()) {
    blobs += volume.blobs();
    changed |= volume.checked() != (blobs <= extent.checked);
    volume.set_checked(blobs <= extent.checked);
  }
  if (changed) SaveContents();
}

}  // namespace ripplemap::controller
