#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace ripplemap {

// Where a server listens: "10.0.0.1:7400", "[fd00::1]:7400" or "name.example:7400".
struct Endpoint {
  std::string host;
  uint16_t port = 0;

  static std::optional<Endpoint> Parse(std::string_view text);
  std::string ToString() const;
};

// Consecutive TCP ports that are free on loopback now. They lie below the kernel's range for outgoing
// connections, so a server that restarts finds its port still free. No process is given them again
// while this one lives.
std::vector<uint16_t> FreePorts(size_t count);

}  // namespace ripplemap
