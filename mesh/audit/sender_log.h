#pragma once

#include <map>
#include <optional>
#include <thread>

#include "plumbing/base/descriptor.h"
#include "plumbing/base/time.h"

namespace ripplemesh {

// Notes which CPU sends each packet in the calling thread's network namespace, which a capture doesn't show.
class SenderLog {
 public:
  // It knows a CPU only by the remainder of its number.
  static constexpr int kCpuModulus = 40;

  // It leaves out loopback, and the device with that index. Throws Error.
  explicit SenderLog(int ignored_device);

  // By the time of day with which a capture stamps the packet. Nothing for a time at which two CPUs sent.
  std::map<ripplemap::Micros, std::optional<int>> Finish();

 private:
  void Read();

  const ripplemap::Descriptor socket_;
  std::map<ripplemap::Micros, std::optional<int>> cpus_;
  std::jthread thread_;
};

}  // namespace ripplemesh
