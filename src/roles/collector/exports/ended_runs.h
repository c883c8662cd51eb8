#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "formats/netflow/ingest/shelf.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/durable_file.h"
#include "proto/collector.pb.h"

namespace ripplemap {

// Finds the runs that have ended with flows unjudged. Each collector answers for the runs of which its own
// disk holds a batch, so one is left to finish a run whichever machine is lost. It takes its own earlier runs
// for ended at once, and a peer's when that has stored nothing for a while. Not thread safe.
class EndedRuns {
 public:
  struct Parts {
    const Clock& clock;
    std::function<pb::Inventory(const pb::ListRequest&)> list_own;  // as BatchStore::List
    netflow::IntakeStore& site;
    std::function<void(uint64_t run, SpanId last)> finish;  // as netflow::FinishRun
    // Gets the first span whose flows wait in a run that has fallen silent, or nothing if there is none.
    std::function<void(std::optional<SpanId>)> report = [](std::optional<SpanId>) {};
  };

  // `file` keeps the span before which the disk has no unfinished run.
  EndedRuns(Parts parts, std::filesystem::path file, uint64_t own_run, Micros patience)
      : parts_(std::move(parts)), file_(std::move(file)), own_run_(own_run), patience_(patience) {}

  // Call it every few seconds. If it throws Error, the next call tries again.
  void Step();

 private:
  struct Run {
    SpanId last = -1;
    Micros heard_at = 0;  // by the steady clock
    bool finished = false;
    std::optional<SpanId> unjudged;  // once it has fallen silent
  };

  SpanId LoadFirstUnfinished() const;
  // Returns the next span in which the disk may have any batch.
  SpanId Search(SpanId minute);
  bool HasBeenSilent(uint64_t id, const Run& run, Micros time) const;
  void Examine(uint64_t id, Run& run);
  void Finish(uint64_t id, Run& run);
  void Report() const;

  const Parts parts_;
  const DurableFile file_;
  const uint64_t own_run_;
  const Micros patience_;
  std::optional<SpanId> saved_;
  SpanId unsearched_ = 0;  // from here on, of what the disk had at the start
  Micros searched_at_ = SystemClock().Steady();
  std::map<uint64_t, Run> runs_;  // by their kBitsOfRun
};

}  // namespace ripplemap
