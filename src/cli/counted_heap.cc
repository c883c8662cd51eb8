// Counts what each request takes of the heap. tcmalloc's own forms of these operators would not be counted.
#include <malloc.h>

#include <algorithm>
#include <new>

#include "plumbing/base/request_scope.h"

using ripplemap::RequestScope;

void* operator new(size_t bytes) {
  void* block = malloc(std::max<size_t>(bytes, 1));
  if (block == nullptr) throw std::bad_alloc();
  if (RequestScope::IsInside()) RequestScope::NoteHeap(static_cast<int64_t>(malloc_usable_size(block)));
  return block;
}

void operator delete(void* block) noexcept {
  if (RequestScope::IsInside()) RequestScope::NoteHeap(-static_cast<int64_t>(malloc_usable_size(block)));
  free(block);
}

void operator delete(void* block, size_t /*bytes*/) noexcept { operator delete(block); }
void* operator new[](size_t bytes) { return operator new(bytes); }
void operator delete[](void* block) noexcept { operator delete(block); }
void operator delete[](void* block, size_t /*bytes*/) noexcept { operator delete(block); }

void* operator new(size_t bytes, const std::nothrow_t& /*tag*/) noexcept try {
  return operator new(bytes);
} catch (const std::bad_alloc&) {
  return nullptr;
}

void* operator new[](size_t bytes, const std::nothrow_t& tag) noexcept { return operator new(bytes, tag); }
