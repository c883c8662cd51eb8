#include "roles/detector/window.h"

#include "plumbing/base/error.h"
#include "plumbing/tasks/in_parallel.h"

namespace ripplemap::detector {

void ListAll(std::span<Window> windows) {
  InParallel(windows.size(), windows.size(), [&](size_t i) {
    try {
      windows[i].listing = windows[i].site->List(windows[i].first, windows[i].end, windows[i].hosts);
    } catch (const Error& error) {
      windows[i].failure = error.what();
    }
  });
}

}  // namespace ripplemap::detector
