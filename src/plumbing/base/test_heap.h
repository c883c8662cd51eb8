// For tests only.
#pragma once

#include <malloc.h>

#include <cstddef>

namespace ripplemap {

inline size_t HeapInUse() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

}  // namespace ripplemap
