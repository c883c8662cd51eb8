#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "mesh/audit/segment.h"
#include "mesh/audit/unstepped_clock.h"

struct pcap;

namespace ripplemesh {

// Captures TCP and UDP headers on all interfaces of the calling thread's network namespace, present and
// future.
class Capture {
 public:
  using Sink = std::function<void(const Segment&)>;

  // `filter` is in pcap's language. `sink` runs on the capture's own thread. Throws Error.
  Capture(const std::string& filter, Sink sink);

  // Passes on the last packets. Returns how many the kernel dropped; an audit with any is void.
  uint64_t Finish();
  // What the time of day did during the capture. Call it after Finish.
  const std::vector<ClockStay>& stays() const { return steps_.stays(); }

 private:
  void Read();

  std::unique_ptr<pcap, void (*)(pcap*)> handle_;
  Sink sink_;
  StepLog steps_{UnsteppedNow(), ClockStep()};
  std::jthread thread_;
};

}  // namespace ripplemesh
