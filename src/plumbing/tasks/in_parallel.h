#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <future>
#include <vector>

namespace ripplemap {

// Calls job(0) to job(count - 1), starting them in that order, on up to `threads` threads. Jobs may block.
// If one throws, so does this, after all threads have ended.
template <typename Job>
void InParallel(size_t count, size_t threads, const Job& job) {
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    for (size_t i = next++; i < count; i = next++) job(i);
  };
  std::vector<std::future<void>> helpers;
  for (size_t i = 1; i < std::min(count, threads); ++i)
    helpers.push_back(std::async(std::launch::async, work));
  work();
  for (std::future<void>& helper : helpers) helper.get();
}

}  // namespace ripplemap
