#include "questions/api/graph_cache.h"

#include <algorithm>

#include "plumbing/base/clock.h"
#include "plumbing/base/log.h"

namespace ripplemap::api {
namespace {

constexpr size_t kVersionsKept = 4;
// A map with more entries takes hundreds of megabytes, so only one is kept beside those indexed ahead.
constexpr int kLargeMap = 200'000;
constexpr size_t kLargeVersionsKept = 3;
constexpr uint32_t kVersionsIndexedAhead = 2;  // for the changes from one to the next
constexpr size_t kMostEvictedInUse = 2;
constexpr Micros kRoomPoll = 5 * kMillisecond;
constexpr Micros kInterest = 10 * kMinute;
constexpr Micros kIndexingPause = 500 * kMillisecond;

}  // namespace

GraphCache::GraphCache(Control& control)
    : control_(control), indexer_(kIndexingPause, [this](const std::stop_token&) {
        const Micros now = SystemClock().Steady();
        if (now < std::max<Micros>(index_until_, index_published_until_))
          IndexAhead(now < index_published_until_);
        FreeReplaced();
      }) {}

void GraphCache::FreeReplaced() {
  std::shared_ptr<const query::Graph> replaced;  // it outlives the lock
  const std::scoped_lock lock(current_mutex_);
  replaced = std::move(replaced_);
}

void GraphCache::IndexAhead(bool published_too) {
  try {
    FindCurrent();
    if (!published_too) return;
    const pb::VersionList newest = control_.ListVersions(kNewestVersion, kVersionsIndexedAhead);
    for (const pb::VersionSummary& summary : newest.versions()) Find(summary.version());
  } catch (const Error& error) {
    LogDebug("can't index the newest versions", {{"cause", error.what()}});
  }
}

// Asking only for the newest's number saves fetching the whole map from a cluster for every query.
std::shared_ptr<const query::Graph> GraphCache::Kept(uint32_t version) {
  const bool newest = version == kNewestVersion;
  if (newest) {
    const pb::VersionList list = control_.ListVersions(kNewestVersion, 1);
    if (list.versions().empty()) return nullptr;
    version = list.versions(0).version();
  }
  const std::scoped_lock lock(mutex_);
  const auto later = [&](const auto& graph) { return graph->map().version() > version; };
  // Whether the cluster may have gone back is for GetMap to say.
  return newest && std::ranges::any_of(graphs_, later) ? nullptr : Use(version);
}

std::shared_ptr<const query::Graph> GraphCache::Get(uint32_t version) {
  index_published_until_ = SystemClock().Steady() + kInterest;
  if (version == kNewestVersion) return Find(version);
  if (auto graph = Kept(version)) return graph;
  const std::scoped_lock admitting(admitting_);
  while (CountEvictedInUse() >= kMostEvictedInUse) {
    RequestScope::Check();
    SleepFor(kRoomPoll);
  }
  return Find(version);
}

std::shared_ptr<const query::Graph> GraphCache::GetAnother(uint32_t version) {
  compared_ = version;
  return Find(version);
}

std::shared_ptr<const query::Graph> GraphCache::GetCurrent() {
  index_until_ = SystemClock().Steady() + kInterest;
  return FindCurrent();
}

std::shared_ptr<const query::Graph> GraphCache::FindCurrent() {
  const RequestScope::SharedWork shared;
  const pb::VersionList list = control_.ListVersions(kNewestVersion, 1);
  if (list.versions().empty() || list.rates_id().empty()) return Find(kNewestVersion);
  const std::scoped_lock lock(current_mutex_);
  if (!current_ || current_->map().version() != list.versions(0).version() ||
      current_rates_id_ != list.rates_id()) {
    replaced_ = std::exchange(current_, Index(control_.GetCurrentMap()));
    current_rates_id_ = list.rates_id();
  }
  return current_;
}

std::shared_ptr<const query::Graph> GraphCache::Index(std::shared_ptr<const pb::Map> map) {
  std::unique_lock lock(last_mutex_);
  const std::shared_ptr<const query::Graph> earlier = last_.lock();
  lock.unlock();
  auto graph = std::make_shared<const query::Graph>(std::move(map), earlier.get());
  lock.lock();
  last_ = graph;
  return graph;
}

size_t GraphCache::CountEvictedInUse() {
  const std::scoped_lock lock(mutex_);
  evicted_.remove_if([](const auto& graph) { return graph.expired(); });
  return evicted_.size();
}

std::shared_ptr<const query::Graph> GraphCache::Find(uint32_t version) {
  const RequestScope::SharedWork shared;
  if (auto graph = Kept(version)) return graph;
  std::unique_lock fetching(fetching_, std::defer_lock);
  if (version != kNewestVersion) {
    fetching.lock();
    if (auto graph = Kept(version)) return graph;
  }
  std::shared_ptr<const pb::Map> map = control_.GetMap(version);
  const size_t kept =
      map->edges_size() + map->unexplained_size() > kLargeMap ? kLargeVersionsKept : kVersionsKept;
  std::list<std::shared_ptr<const query::Graph>>
      evicted;  // freeing a map is slow, so it waits until the lock is gone
  const std::scoped_lock lock(mutex_);
  if (auto graph = Use(map->version())) return graph;
  graphs_.push_front(Index(std::move(map)));
  while (graphs_.size() > kept) {
    const bool stays = graphs_.back()->map().version() == compared_;
    evicted.splice(evicted.end(), graphs_, std::prev(graphs_.end(), stays ? 2 : 1));
  }
  evicted_.remove_if([](const auto& graph) { return graph.expired(); });
  evicted_.insert(evicted_.end(), evicted.begin(), evicted.end());
  return graphs_.front();
}

std::shared_ptr<const query::Graph> GraphCache::Use(uint32_t version) {
  const auto found =
      std::ranges::find(graphs_, version, [](const auto& graph) { return graph->map().version(); });
  if (found == graphs_.end()) return nullptr;
  graphs_.splice(graphs_.begin(), graphs_, found);
  return graphs_.front();
}

}  // namespace ripplemap::api
