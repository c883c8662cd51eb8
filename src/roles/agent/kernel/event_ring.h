#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "plumbing/base/descriptor.h"
#include "roles/agent/kernel/bpf/shared.h"

namespace ripplemap {

// The process's end of the programs' rings of events. Not thread-safe.
class EventRing {
 public:
  // `cursors` has one entry for each ring, and must outlive this. Throws Error if the pieces can't be mapped.
  EventRing(std::span<const Descriptor> pieces, std::span<RingCursors> cursors);

  // Passes on the events that were waiting when the call began, merged by time. So a connection's events come
  // in order, whichever CPUs saw them.
  void Read(const std::function<void(const Event&)>& visit);

 private:
  std::shared_ptr<Event> slots_;
  std::span<RingCursors> cursors_;
};

}  // namespace ripplemap
