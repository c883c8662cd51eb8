// For tests only. It stands in for the C library's readdir throughout the program.
#pragma once

#include <dlfcn.h>

#include <cerrno>

inline int entries_until_failure = -1;

extern "C" void* FailingReaddir(void* folder) asm("readdir");
extern "C" [[gnu::used]] inline void* FailingReaddir(void* folder) {
  if (entries_until_failure >= 0 && entries_until_failure-- == 0) {
    errno = EIO;
    return nullptr;
  }
  return reinterpret_cast<decltype(&FailingReaddir)>(dlsym(RTLD_NEXT, "readdir"))(folder);
}
