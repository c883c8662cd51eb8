// Hand-built Ethernet frames, and a way to run a BPF program on them.
#pragma once

#include <netinet/tcp.h>

#include <cstdint>
#include <string>

#include "plumbing/base/time.h"
#include "tests/agent/rig/network.h"

namespace ripplemap {

struct Frame {
  std::string from = TestNetwork::kClientV4;
  std::string to = TestNetwork::kServerV4;
  uint16_t from_port = 40000;
  uint16_t to_port = 8000;
  uint8_t flags = TH_SYN;
  uint32_t sequence = 1;
  uint32_t ack = 0;
  size_t payload_bytes = 0;
  bool udp = false;
  bool ip_options = false;  // IPv4 options, or an IPv6 extension header

  // The next one that goes the other way, which acknowledges this.
  Frame Answer(uint8_t answer_flags, size_t bytes = 0) const;
  // The next one that goes the same way.
  Frame Then(uint8_t next_flags, size_t bytes = 0) const;
  std::string Bytes() const;
};

struct FrameRun {
  int verdict = 0;
  uint32_t nanos = 0;  // for each repeat
};

// The kernel doesn't act on the verdict. Throws Error.
FrameRun RunOnFrame(int program, const std::string& frame, int ifindex, int repeats = 1);

}  // namespace ripplemap
