#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>

#include "plumbing/tasks/repeater.h"
#include "questions/query/graph.h"
#include "questions/source/control.h"

namespace ripplemap::api {

// Keeps the indexes of the versions last asked about, and indexes new versions before anyone asks, for as
// long as questions keep coming. Thread-safe. `control` must outlive it.
class GraphCache {
 public:
  explicit GraphCache(Control& control);

  // Always asks `control` which version is the newest. Throws what Control::GetMap throws. So as to bound
  // memory, it loads an old version only once few questions still hold ones that are not kept. The caller
  // must hold none.
  std::shared_ptr<const query::Graph> Get(uint32_t version);
  // As Control::GetCurrentMap.
  std::shared_ptr<const query::Graph> GetCurrent();
  // As Get, for a caller that holds one, and so can't wait for others. The last such version stays, since
  // a rule or an open page compares each new one with it.
  std::shared_ptr<const query::Graph> GetAnother(uint32_t version);
  // Does at once what it would soon do anyway.
  void IndexNewest() { IndexAhead(/*published_too=*/true); }

 private:
  std::shared_ptr<const query::Graph> Find(uint32_t version);
  std::shared_ptr<const query::Graph> FindCurrent();
  // Returns null if it must be fetched.
  std::shared_ptr<const query::Graph> Kept(uint32_t version);
  // Returns null if it isn't kept. Needs the mutex.
  std::shared_ptr<const query::Graph> Use(uint32_t version);

  std::shared_ptr<const query::Graph> Index(std::shared_ptr<const pb::Map> map);
  void IndexAhead(bool published_too);
  void FreeReplaced();
  size_t CountEvictedInUse();

  Control& control_;
  std::mutex admitting_;  // held by the one reader that waits for room
  std::mutex fetching_;   // so that many readers of old versions load only one at a time
  std::mutex mutex_;
  std::list<std::shared_ptr<const query::Graph>> graphs_;  // last used first
  std::list<std::weak_ptr<const query::Graph>> evicted_;
  std::mutex current_mutex_;  // held while it loads, so that all readers share one load
  std::shared_ptr<const query::Graph> current_;
  std::string current_rates_id_;
  std::shared_ptr<const query::Graph> replaced_;  // the indexer frees it, so that no question waits for that
  std::mutex last_mutex_;
  std::weak_ptr<const query::Graph> last_;  // to be indexed
  std::atomic<uint32_t> compared_ = 0;
  // By the steady clock. Most questions need only the current rates, and not the versions as they were
  // published.
  std::atomic<Micros> index_until_ = 0;
  std::atomic<Micros> index_published_until_ = 0;
  Repeater indexer_;
};

}  // namespace ripplemap::api
