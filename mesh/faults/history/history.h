#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <mutex>
#include <vector>

#include "plumbing/base/time.h"
#include "proto/fault_history.pb.h"

namespace ripplemesh {

using history::Event;
using history::Fault;
using ripplemap::Micros;

// The checker poses as the agent of one more host in each site, which has these two services. Its complete
// spans have connections to the first alone, and its incomplete ones to the second alone.
inline constexpr const char* kWitnessService = "witness";
inline constexpr const char* kCanaryService = "canary";

// Whether a node loses data that it had synced.
inline bool LosesData(Fault::Kind kind) {
  return kind == Fault::OLD_DISK || kind == Fault::EMPTY_DISK || kind == Fault::DAMAGED_DISK;
}
inline bool StopsCleanly(Fault::Kind kind) {
  return kind == Fault::STOP || kind == Fault::FORGET || kind == Fault::UPGRADE;
}
// Whether a node's process is gone while the fault lasts.
inline bool Stops(Fault::Kind kind) {
  return kind == Fault::KILL || kind == Fault::POWER_LOSS || LosesData(kind) || StopsCleanly(kind);
}

// The time of day, by which all events are stamped.
Micros Now();

// Appends events to a file whose name ends in .history. Thread-safe.
class HistoryWriter {
 public:
  // Throws Error.
  explicit HistoryWriter(const std::filesystem::path& file);

  // Calls `fill` on an event that is stamped with the present time, and writes it.
  template <typename Fill>
  void Add(Fill fill) {
    Event event;
    event.set_at(Now());
    fill(event);
    Write(event);
  }

 private:
  void Write(const Event& event);

  std::mutex mutex_;
  std::ofstream file_;
};

// In order of time.
using History = std::vector<Event>;

// Merges every .history file under `folder`. Throws Error.
History ReadHistory(const std::filesystem::path& folder);

inline auto EventsOf(const History& events, Event::WhatCase what) {
  std::vector<std::reference_wrapper<const Event>> found;
  for (const Event& event : events) {
    if (event.what_case() == what) found.emplace_back(event);
  }
  return found;
}

}  // namespace ripplemesh
