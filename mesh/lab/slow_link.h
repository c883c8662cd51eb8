#pragma once

#include <chrono>
#include <string>
#include <thread>

#include "plumbing/base/descriptor.h"

namespace ripplemesh {

// A TUN device that gives back, in order, every packet routed into it, a fixed time later. It stands in
// for netem, which many kernels lack. The device lasts as long as this object.
class SlowLink {
 public:
  // Throws Error if the kernel has no TUN devices.
  SlowLink(const std::string& device, std::chrono::nanoseconds delay);

 private:
  void Relay(const std::stop_token& stop) const;

  std::chrono::nanoseconds delay_;
  ripplemap::Descriptor tun_;
  std::jthread relay_;
};

}  // namespace ripplemesh
