#include "plumbing/tasks/in_parallel.h"

#include <tbb/global_control.h>
#include <tbb/info.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

namespace ripplemap {
namespace {

// By default TBB has a thread for each core, and a few waiting jobs would stop all others. It starts these
// only when they are needed.
constexpr int kSpareThreads = 128;

// TBB's allocator grows with the arenas that have been made and destroyed, so each is used again.
class BorrowedArena {
 public:
  explicit BorrowedArena(int threads) : threads_(threads) {
    const std::scoped_lock lock(idle().mutex);
    auto& arenas = idle().by_threads[threads];
    if (arenas.empty()) arenas.push_back(std::make_unique<tbb::task_arena>(threads));
    arena_ = std::move(arenas.back());
    arenas.pop_back();
  }
  BorrowedArena(const BorrowedArena&) = delete;
  BorrowedArena& operator=(const BorrowedArena&) = delete;
  ~BorrowedArena() {
    const std::scoped_lock lock(idle().mutex);
    idle().by_threads[threads_].push_back(std::move(arena_));
  }

  tbb::task_arena* operator->() const { return arena_.get(); }

 private:
  struct Idle {
    std::mutex mutex;
    std::map<int, std::vector<std::unique_ptr<tbb::task_arena>>> by_threads;
  };
  // Never destroyed, since other threads may outlive the exit handlers.
  static Idle& idle() {
    static Idle& all = *new Idle;
    return all;
  }

  const int threads_;
  std::unique_ptr<tbb::task_arena> arena_;
};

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
  BorrowedArena(static_cast<int>(std::max<size_t>(threads, 1)))->execute([&] {
    tbb::task_group_context own(tbb::task_group_context::isolated);
    tbb::parallel_for(size_t{0}, failures.size(), work, tbb::simple_partitioner(), own);
  });
  for (const std::exception_ptr& failure : failures) {
    if (failure) std::rethrow_exception(failure);
  }
}

}  // namespace ripplemap
