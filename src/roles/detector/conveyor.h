// Fetching waits for the network, and analysis for a core. If one thread did both in turn, a detector would
// stand idle whenever its collectors were busy, however far behind it was. So some threads only fetch, far
// ahead of the rest, and one for each core only analyses. It takes whichever job is ready, so a slow
// collector or a large host holds up no other host.
#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <optional>
#include <set>
#include <stop_token>
#include <vector>

namespace ripplemap::detector {

// Add everything, and then call Run() once. No function that it is given may throw.
class Conveyor {
 public:
  static constexpr size_t kMostFetches = 12;  // at once
  // No fetch begins while the jobs in hand weigh this much.
  static constexpr size_t kMostInHand = 1024;

  // Fetches begin in the order in which they were added.
  void AddFetch(std::function<void()> fetch);
  // The job runs after the fetch that was added last, and after the earlier job `after`. Returns its number.
  size_t AddJob(std::function<void()> job, size_t weight, std::optional<size_t> after);

  // Of the jobs that are ready, the earliest goes first. After a stop, it ends only what has begun.
  void Run(size_t cores, const std::stop_token& stop);

 private:
  struct Fetch {
    std::function<void()> run;
    std::vector<size_t> jobs;
    size_t weight = 0;
  };
  struct Job {
    std::function<void()> run;
    size_t weight = 0;
    int awaited = 1;  // its fetch, and perhaps an earlier job
    std::optional<size_t> next;
  };

  void KeepFetching();
  void KeepWorking();
  void Release(size_t job) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool FetcherMayWake() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  bool WorkerMayWake() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);

  std::vector<Fetch> fetches_;
  std::vector<Job> jobs_;  // while it runs, `awaited` is under the mutex
  absl::Mutex mutex_;
  size_t fetches_begun_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t jobs_begun_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t in_hand_ ABSL_GUARDED_BY(mutex_) = 0;
  std::set<size_t> ready_ ABSL_GUARDED_BY(mutex_);
  bool stopped_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace ripplemap::detector
