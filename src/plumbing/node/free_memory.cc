#include "plumbing/node/free_memory.h"

#include <malloc.h>
#include <tbb/info.h>

#include <algorithm>

namespace ripplemap {

void LimitFreeMemory() {
  constexpr int kFewestArenas = 16;
  constexpr int kKeptAtEnd = 2 << 20;
  constexpr int kLargestInArena = 32 << 20;  // as malloc would come to choose, were kKeptAtEnd not set
  mallopt(M_ARENA_MAX, std::max(kFewestArenas, tbb::info::default_concurrency()));
  mallopt(M_TRIM_THRESHOLD, kKeptAtEnd);
  mallopt(M_MMAP_THRESHOLD, kLargestInArena);
}

}  // namespace ripplemap
