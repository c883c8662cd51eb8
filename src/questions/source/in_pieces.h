#pragma once

#include <tbb/info.h>

#include <algorithm>

#include "plumbing/tasks/in_parallel.h"

namespace ripplemap {

// Calls job(begin, end) for pieces of 0 to `count`, on up to 16 cores. The caller may hold locks, since it
// takes no other work while it waits.
void InPieces(size_t count, size_t piece, const auto& job) {
  constexpr int kMostCores = 16;
  if (count <= piece) return job(size_t{0}, count);
  InParallel((count + piece - 1) / piece, std::min(tbb::info::default_concurrency(), kMostCores),
             [&](size_t i) { job(i * piece, std::min(count, (i + 1) * piece)); });
}

void ForEachInPieces(size_t count, size_t piece, const auto& job) {
  InPieces(count, piece, [&](size_t begin, size_t end) {
    for (size_t i = begin; i < end; ++i) job(i);
  });
}

}  // namespace ripplemap
