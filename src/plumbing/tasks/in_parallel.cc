#include "plumbing/tasks/in_parallel.h"

#include <tbb/global_control.h>
#include <tbb/info.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <vector>

namespace ripplemap {
namespace {

// By default TBB has a thread for each core, and a few waiting jobs would stop all others. It starts these
// only when they are needed.
constexpr int kSpareThreads = 128;

}  // namespace

void InParallel(size_t count, size_t threads, const std::function<void(size_t)>& job) {
  static const tbb::global_control pool(tbb::global_control::max_allowed_parallelism,
                                        tbb::info::default_concurrency() + kSpareThreads);
  std::atomic<size_t> next = 0;
  // If an exception reached TBB, it would cut short the other jobs' loops without telling them.
  std::vector<std::exception_ptr> failures(std::min(count, std::max<size_t>(threads, 1)));
  const auto work = [&](size_t worker) {
    try {
      for (size_t i = next++; i < count; i = next++) tbb::this_task_arena::isolate([&] { job(i); });
    } catch (...) {
      failures[worker] = std::current_exception();
    }
  };
  tbb::task_arena(static_cast<int>(std::max<size_t>(threads, 1))).execute([&] {
    tbb::task_group_context own(tbb::task_group_context::isolated);
    tbb::parallel_for(size_t{0}, failures.size(), work, tbb::simple_partitioner(), own);
  });
  for (const std::exception_ptr& failure : failures) {
    if (failure) std::rethrow_exception(failure);
  }
}

}  // namespace ripplemap
