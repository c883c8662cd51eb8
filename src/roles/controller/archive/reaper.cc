#include "roles/controller/archive/reaper.h"

#include <absl/container/flat_hash_set.h>

#include "questions/source/map_layers.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kBlobsAtOnce = 1 << 16;

std::optional<pb::Release> ReadOwn(LocalReplica& replica, const std::string& id) {
  const std::optional<pb::Blob> blob = replica.Fetch(id);
  return blob ? std::optional(UnpackMessage<pb::Release>(blob->data())) : std::nullopt;
}

}  // namespace

size_t Reaper::Step(const pb::Head& head) {
  if (head.horizon().expired() != listed_from_) ListExpired(head.horizon());
  if (!batch_.empty()) return clock_.Steady() >= batch_due_ ? DeleteBatch(head) : 0;
  absl::flat_hash_set<std::string> blobs(left_over_.begin(), left_over_.end());
  size_t left = releases_.size();
  while (left > 0 && blobs.size() < kBlobsAtOnce) {
    if (const auto release = ReadOwn(replica_, releases_[--left])) {
      for (std::string& id : BlobsOf(*release)) blobs.insert(std::move(id));
    }
  }
  batch_.assign(blobs.begin(), blobs.end());
  for (; releases_.size() > left; releases_.pop_back()) batch_.push_back(releases_.back());
  for (const std::string& id : batch_) replica_.NoteUnused(id);
  batch_due_ = clock_.Steady() + kGrace;
  return 0;
}

void Reaper::ListExpired(const pb::Horizon& horizon) {
  batch_.clear();
  releases_.clear();
  const auto list_from = [&](std::string id) {
    while (const auto release = ReadOwn(replica_, id)) {
      releases_.push_back(std::exchange(id, release->previous()));
      for (const std::string& earlier : release->earlier()) {
        if (replica_.Has(id)) break;
        id = earlier;
      }
    }
  };
  listed_from_.clear();
  std::ranges::for_each(horizon.earlier_remnants(), list_from);
  list_from(horizon.expired());
  listed_from_ = horizon.expired();
}

size_t Reaper::DeleteBatch(const pb::Head& head) {
  absl::flat_hash_set<std::string_view> unused(batch_.begin(), batch_.end());
  const auto spare = [&](const std::vector<std::string>& ids) {
    for (const std::string& id : ids) unused.erase(id);
  };
  const History::Extent extent = history_.Measure(head);
  for (size_t first = 0; first < extent.blobs; first += kBlobsAtOnce)
    spare(history_.Blobs(head, first, kBlobsAtOnce));
  const pb::Head newest = replica_.Describe().newest();
  if (history_.Measure(head).edition != extent.edition || newest.lineage() != head.lineage()) return 0;
  spare(FilesOf(newest.map()));
  size_t deleted = 0;
  for (const std::string& id : batch_) deleted += replica_.EndUnused(id, unused.contains(id)) ? 1 : 0;
  left_over_.clear();
  for (const std::string& id : batch_) {
    if (unused.contains(id) && replica_.Has(id)) left_over_.push_back(id);
  }
  batch_.clear();
  return deleted;
}

}  // namespace ripplemap::controller
