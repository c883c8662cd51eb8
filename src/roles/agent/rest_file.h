#pragma once

#include <future>

#include "engine/governor/hold_governor.h"
#include "plumbing/base/durable_file.h"
#include "plumbing/base/kernel_clocks.h"

namespace ripplemap {

// Hands a host's rest on from one agent to the next. Not thread-safe.
class RestFile {
 public:
  explicit RestFile(std::filesystem::path path) : file_(std::move(path)) {}

  // A file that can't be read stands for a first rest that begins now.
  HoldGovernor::Rest Load(const ClockReading& now) const;
  // For one that begins now. It writes in the background, and logs a failure.
  void Save(Micros length, const ClockReading& now);

 private:
  const DurableFile file_;
  std::future<void> writing_;
};

}  // namespace ripplemap
