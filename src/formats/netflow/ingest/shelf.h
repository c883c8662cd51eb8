#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "formats/netflow/ingest/flow_rows.h"
#include "plumbing/base/file.h"

namespace ripplemap::netflow {

// A batch of kIntakeHost.
struct IntakeBatch {
  SpanId span = 0;
  uint64_t boot = 0;
  uint32_t index = 0;

  friend auto operator<=>(const IntakeBatch&, const IntakeBatch&) = default;
};

// The batches of kIntakeHost that a site has stored. Each call throws Error if so many collectors are out of
// reach that a batch's absence would prove nothing.
class IntakeStore {
 public:
  virtual ~IntakeStore() = default;

  // Those of the spans from `first` to `end` - 1, in order.
  virtual std::vector<IntakeBatch> List(SpanId first, SpanId end) = 0;
  // What the batch carries, or nothing if it has expired or is lost.
  virtual std::optional<std::string> Read(const IntakeBatch& batch) = 0;
};

// The content of a batch of flow rows, and back. The second throws Error if it is none.
std::string JoinFlowRows(std::span<const std::string> parts);
std::vector<std::string> SplitFlowRows(const std::string& content);

// The batches of flows that wait for their turn to be judged. It keeps their bytes only up to a limit, and
// reads the others back from the site, so a long delay costs no memory. One thread may put while another
// takes.
//
// Times from the two sides of a step of the clock can't be compared. So what is put after a step is out of
// the taker's view until it has passed that step.
class Shelf {
 public:
  static constexpr size_t kMaxKeptBytes = 128 * kMebibyte;
  static constexpr size_t kMaxBatches = 1 << 20;  // about 100 MiB, and hours of any exporter

  struct Taken {
    size_t flows = 0;
    std::optional<std::string> rows;  // nothing if the site has lost them
  };

  struct Step {
    Micros from = 0;
    Micros to = 0;
  };

  // `store` must outlive it.
  explicit Shelf(IntakeStore& store, size_t max_kept_bytes = kMaxKeptBytes)
      : store_(store), max_kept_bytes_(max_kept_bytes) {}

  // `bytes` are the whole batch, with those `parts`. Whoever stores them must hold on to them until a disk
  // has them.
  void Put(const IntakeBatch& batch, std::span<const std::string> parts,
           const std::shared_ptr<const std::string>& bytes);
  // The first part that is due in `span` or earlier. Those that are due together come in the order in which
  // they were put. If it throws Error, the part stays.
  std::optional<Taken> Take(SpanId span);

  // All the flows that had arrived by `time` have been put.
  void NoteTime(Micros time);
  Micros time() const;
  // It changes the time too.
  void NoteStep(Step step);
  bool has_step() const;
  // Only once nothing is due any more. Returns the step, if there is one.
  std::optional<Step> PassStep();

  std::optional<SpanId> FirstDue() const;
  size_t flows() const;
  bool full() const;

 private:
  struct Entry {
    IntakeBatch batch;
    size_t part = 0;
    size_t flows = 0;
    std::weak_ptr<const std::string> bytes;
    std::shared_ptr<const std::string> kept;  // by the batch's last part
  };

  IntakeStore& store_;
  const size_t max_kept_bytes_;
  mutable absl::Mutex mutex_;
  // By the number of steps before it, and the span in which it is due.
  std::multimap<std::pair<size_t, SpanId>, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  std::deque<Step> steps_ ABSL_GUARDED_BY(mutex_);  // that the taker has not passed
  size_t passed_steps_ ABSL_GUARDED_BY(mutex_) = 0;
  Micros time_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t kept_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t flows_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace ripplemap::netflow
