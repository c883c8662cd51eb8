// What stand-in processes send each other.
#pragma once

#include <cstdint>

namespace ripplemesh {

struct Request {
  // In place of an endpoint: one turn of a handshake, which is answered at once.
  static constexpr uint32_t kHandshake = UINT32_MAX;
  // Likewise: it only makes a message longer, and gets no answer.
  static constexpr uint32_t kPadding = kHandshake - 1;

  uint32_t endpoint = 0;  // its position in the service
  uint32_t id = 0;        // tells requests apart, on one connection and in the logs
};

// The ID of its request.
using Reply = uint32_t;

// A request over UDP, which is sent back as its own reply.
struct Datagram {
  uint32_t id = 0;
  uint32_t endpoint = 0;
  uint64_t padding = 0;  // agents don't hold shorter ones
};

}  // namespace ripplemesh
