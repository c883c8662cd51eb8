#include "roles/controller/archive/keeper.h"

#include <algorithm>

#include "plumbing/base/log.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kFullCheckPeriod = 6 * kHour;
constexpr Micros kStepLength = kSecond;
constexpr size_t kGlancesPerStep = 256;
constexpr size_t kQueuedAtOnce = 4096;
constexpr Micros kStateGrace = kMinute;
constexpr Micros kCatalogGrace = kHour;  // each map has a copy of its own

}  // namespace

Keeper::Progress Keeper::Step(const pb::Head& head, const pb::StoredSettings& settings) {
  const bool doubted = std::exchange(lineage_, head.lineage()).value_or(head.lineage()) != head.lineage() ||
                       FindsVanishedFile(head);
  if (doubted) Doubt();
  if (doubted || clock_.Steady() >= next_full_check_) BeginFullCheck();
  Progress progress;
  // First, because it makes room on a full disk. The replica's own newest state stays.
  std::vector<std::string> in_use = WorkingBlobsOf(head);
  if (!settings.catalog().empty()) in_use.push_back(settings.catalog());
  replica_.DropUnused(kStateBlob, in_use, clock_.Steady(), kStateGrace);
  std::vector<std::string> catalogs = in_use;  // the earlier ones name late records, but need no repair
  catalogs.insert(catalogs.end(), settings.earlier_catalogs().begin(), settings.earlier_catalogs().end());
  replica_.DropUnused(kCatalogBlob, catalogs, clock_.Steady(), kCatalogGrace);
  KeepWorkingBlobs(in_use, progress);
  KeepSettings(settings);
  replica_.NoteInForce(head);
  const History::Extent extent = history_.Measure(head);
  if (extent.edition != extent_.edition || extent_.blobs == 0) {
    extent_ = extent;
    unqueued_ = extent.blobs;
    glanced_ = 0;
    unchecked_.clear();
  }
  Queue(head, extent_.blobs, extent.blobs);
  extent_.blobs = extent.blobs;
  CheckChain(head, progress);
  history_.NoteChecked(head, extent_);
  return progress;
}

void Keeper::Queue(const pb::Head& head, size_t first, size_t end) {
  for (std::string& id : history_.Blobs(head, first, end - first)) {
    if (!IsGivenUp(head, id)) unchecked_.push_front(std::move(id));
  }
}

// Before the head, with which an empty replica counts again.
void Keeper::KeepSettings(const pb::StoredSettings& settings) {
  pb::Motion motion;
  *motion.mutable_settings() = settings;
  try {
    replica_.Agree(motion);
  } catch (const Error& error) {
    LogDebug("etcd's settings were not kept", {{"error", error.what()}});
  }
}

void Keeper::Doubt() {
  in_doubt_ = true;
  extent_.checked = 0;
}

void Keeper::BeginFullCheck() {
  next_full_check_ = clock_.Steady() + kFullCheckPeriod;
  unqueued_ = extent_.blobs;
  glanced_ = 0;
  working_.clear();
  unchecked_.clear();
}

bool Keeper::FindsVanishedFile(const pb::Head& head) {
  if (in_doubt_) return false;
  std::vector<std::string> ids =
      history_.Blobs(head, glanced_, std::min(kGlancesPerStep, extent_.blobs - glanced_));
  glanced_ += ids.size();
  if (glanced_ == extent_.blobs) glanced_ = 0;
  ids.insert(ids.end(), working_.begin(), working_.end());
  return !std::ranges::all_of(ids,
                              [&](const std::string& id) { return replica_.Has(id) || IsGivenUp(head, id); });
}

void Keeper::KeepWorkingBlobs(const std::vector<std::string>& ids, Progress& progress) {
  for (const std::string& id : ids) {
    if (!working_.contains(id) && archive_.Keep(id)) ++progress.fetched;
  }
  working_ = {ids.begin(), ids.end()};
}

void Keeper::CheckChain(const pb::Head& head, Progress& progress) {
  const Micros deadline = clock_.Steady() + kStepLength;
  const auto left = [&] { return unqueued_ + unchecked_.size() - progress.missing; };
  while (left() > 0 && clock_.Steady() < deadline) {
    if (unchecked_.size() == progress.missing) {
      if (unqueued_ <= extent_.checked && in_doubt_ && progress.missing == 0) break;
      const size_t floor = unqueued_ > extent_.checked ? extent_.checked : 0;
      const size_t first = unqueued_ - std::min(unqueued_ - floor, kQueuedAtOnce);
      Queue(head, first, unqueued_);
      unqueued_ = first;
      continue;
    }
    try {
      if (progress.missing == 0 && !replica_.Has(unchecked_.front())) {
        const auto count = std::min<std::ptrdiff_t>(kBlobsPerFetch, std::ssize(unchecked_));
        progress.fetched += archive_.Prefetch(std::vector(unchecked_.begin(), unchecked_.begin() + count));
      }
      if (archive_.Keep(unchecked_.front())) ++progress.fetched;
    } catch (const Unavailable& error) {
      unchecked_.push_back(unchecked_.front());
      ++progress.missing;
      progress.problem = fmt::format("lacks {} files: {}", progress.missing, error.what());
    }
    unchecked_.pop_front();
  }
  progress.unchecked = left();
  if (progress.unchecked + progress.missing == 0) extent_.checked = extent_.blobs;
  if (!in_doubt_ && left() + progress.missing > 0 && progress.fetched + progress.missing > 0) Doubt();
  if (unchecked_.empty() && unqueued_ <= extent_.checked) in_doubt_ = false;
  if (in_doubt_ && progress.problem.empty())
    progress.problem = fmt::format("catching up, with {} files to check", progress.unchecked);
}

}  // namespace ripplemap::controller
