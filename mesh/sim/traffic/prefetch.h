#pragma once

namespace ripplemesh::sim {

// Any address will do, valid or not.
inline void Prefetch(const void* address) {
  __builtin_prefetch(address);
  // GCC drops calls to a function that does nothing but prefetch.
  asm volatile("");
}

// Also takes the line away from other cores.
inline void PrefetchToWrite(const void* address) {
  __builtin_prefetch(address, 1);
  asm volatile("");
}

}  // namespace ripplemesh::sim
