// For tests only. It stands in for the C library's readdir throughout the program, so only one of
// the program's files may include it.
#pragma once

#include <dlfcn.h>

#include <cerrno>

inline int entries_until_failure = -1;

extern "C" void* FailingReaddir(void* folder) asm("readdir");
// NOLINTNEXTLINE(misc-definitions-in-headers): an inline one is weak, and would lose to ASan's.
extern "C" void* FailingReaddir(void* folder) {
  if (entries_until_failure >= 0 && entries_until_failure-- == 0) {
    errno = EIO;
    return nullptr;
  }
  return reinterpret_cast<decltype(&FailingReaddir)>(dlsym(RTLD_NEXT, "readdir"))(folder);
}
