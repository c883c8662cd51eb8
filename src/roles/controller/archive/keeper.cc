#include "roles/controller/archive/keeper.h"

#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kFullCheckPeriod = 6 * kHour;
constexpr Micros kStepLength = kSecond;
constexpr Micros kStateGrace = kMinute;
constexpr Micros kCatalogGrace = kHour;  // each map has a copy of its own

}  // namespace

Keeper::Progress Keeper::Step(const pb::Head& head, const pb::StoredSettings& settings) {
  if (head.lineage() != lineage_ || clock_.Steady() >= next_full_check_) {
    lineage_ = head.lineage();
    next_full_check_ = clock_.Steady() + kFullCheckPeriod;
    listed_ = 0;
    working_.clear();
    unchecked_.clear();
  }
  Progress progress;
  // First, because it makes room on a full disk. The replica's own newest state stays.
  std::vector<std::string> in_use = WorkingBlobsOf(head);
  in_use.push_back(settings.catalog());
  replica_.DropUnused(kStateBlob, in_use, clock_.Steady(), kStateGrace);
  replica_.DropUnused(kCatalogBlob, in_use, clock_.Steady(), kCatalogGrace);
  KeepWorkingBlobs(head, progress);
  replica_.NoteInForce(head);
  for (std::string& id : history_.Blobs(head, listed_)) {
    unchecked_.push_front(std::move(id));
    ++listed_;
  }
  CheckChain(progress);
  return progress;
}

void Keeper::KeepWorkingBlobs(const pb::Head& head, Progress& progress) {
  const std::vector<std::string> ids = WorkingBlobsOf(head);
  for (const std::string& id : ids) {
    if (!working_.contains(id) && archive_.Keep(id)) ++progress.fetched;
  }
  working_ = {ids.begin(), ids.end()};
}

void Keeper::CheckChain(Progress& progress) {
  const Micros deadline = clock_.Steady() + kStepLength;
  while (unchecked_.size() > progress.missing && clock_.Steady() < deadline) {
    try {
      if (archive_.Keep(unchecked_.front())) ++progress.fetched;
    } catch (const Unavailable& error) {
      unchecked_.push_back(unchecked_.front());
      ++progress.missing;
      progress.why_missing = error.what();
    }
    unchecked_.pop_front();
  }
  progress.unchecked = unchecked_.size() - progress.missing;
}

}  // namespace ripplemap::controller
