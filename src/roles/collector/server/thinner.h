// Tests read messages for ten minutes, and an exporter's unjudged flows are read once. So each collector
// rewrites each minute's log without them, once that minute has been left alone for long enough.
//
// Every batch stays, under its name. Lists, seals and the ledger therefore don't change, and either form of a
// batch counts as a copy. That is safe since no collector thins before the site's vote allows it.
// Nothing is thinned until it has been on this disk for the whole time, so a late backlog gets its turn.
// Unjudged flows go only once their run has noted that their hosts' pieces are stored.
// The minutes from before a disk first ran this are never thinned.
#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <stop_token>

#include "roles/collector/store/batch_store.h"

namespace ripplemap {

// Not thread-safe.
class LogThinner {
 public:
  // The references must outlive it.
  LogThinner(Disk& disk, BatchStore& store) : disk_(disk), store_(store) {}

  // Thins the logs that are due at the site's agreed time. If one fails, it throws Error after the others,
  // and the next call tries again.
  void Step(Micros now, Micros message_retention, const std::stop_token& stop = {});
  // As in pb::Inventory. Any thread may ask.
  SpanId thinned_end() const { return thinned_end_; }

 private:
  using LogSizes = std::map<SegmentId, uint64_t>;
  using SpanByRun = std::map<uint64_t, SpanId>;

  struct Thinned {
    uint64_t bytes = 0;
    SpanByRun unjudged;  // the newest span whose flows had to stay
  };

  void Load(Micros now);
  void Save();
  void ReadNotes(const LogSizes& logs);
  bool IsJudged(uint64_t run, SpanId span) const;
  bool IsThin(SegmentId id, uint64_t bytes) const;
  std::optional<std::string> Thin(const std::string& batch, SpanByRun& unjudged) const;

  Disk& disk_;
  BatchStore& store_;
  std::atomic<SpanId> thinned_end_ = 0;
  std::optional<SegmentId> first_;  // that may be thinned
  std::map<SegmentId, Thinned> thinned_;
  bool saved_ = false;
  LogSizes searched_;  // for notes
  SpanByRun judged_before_;
};

}  // namespace ripplemap
