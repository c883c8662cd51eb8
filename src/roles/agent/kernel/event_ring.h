#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "roles/agent/kernel/bpf/shared.h"

namespace ripplemap {

// The process's end of the programs' ring buffer. libbpf's reader maps every page twice, which would double
// the ring's share of the resident memory. Not thread-safe.
class EventRing {
 public:
  // Throws Error if the map can't be mapped.
  explicit EventRing(int map);

  // Passes on every waiting event, oldest first.
  void Read(const std::function<void(const Event&)>& visit);

 private:
  using Mapping = std::shared_ptr<std::byte>;

  const size_t page_bytes_;
  Mapping consumer_;  // our position
  Mapping producer_;  // a page with the kernel's position, the ring, and its first page again
};

}  // namespace ripplemap
