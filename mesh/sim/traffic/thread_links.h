// What an agent's linker would make of a simulated process. The simulator knows which calls a request waits
// for, and a kernel doesn't. So a runtime's links break and stray at the rates that were measured on real
// software, and an event loop's lead to whatever reply it read last.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/span/call_trace.h"
#include "mesh/model/mesh.h"

namespace ripplemesh::sim {

// One thing that a followed process did. Times are true microseconds from the start of the span in which its
// request came.
struct Deed {
  enum class Kind : uint8_t {
    kRequest,  // it came `at`
    kCall,     // sent `at`, and its reply read at the `end`
    kWork,
    kTick,    // a wait for the process's timer
    kAnswer,  // sent `at`
  };
  static constexpr uint32_t kBackground = 0;
  static constexpr uint32_t kUnshared = UINT32_MAX;

  uint32_t process = 0;
  uint32_t answer = kBackground;  // the name of its request's answer
  ripplemap::Offset at = 0;
  ripplemap::Offset end = 0;
  // The rest is of a call.
  ripplemap::Offset replied = 0;
  uint32_t reply = 0;
  uint32_t site = 0;
  uint32_t shared = kUnshared;  // its link, if it is multiplexed
  Kind kind = Kind::kRequest;
  bool waited = false;
};

// Adds the rows of one owner, given all of its deeds in any order.
void LinkDeeds(std::span<Deed> deeds, Runtime runtime, uint32_t owner,
               std::vector<ripplemap::CallTrace>& traces);

}  // namespace ripplemesh::sim
