// Recorded flows, summed by who connected to whom.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "plumbing/base/address.h"

namespace ripplemap::traffic {

struct Channel {
  Address client;
  Address server;
  uint16_t port = 0;
  bool pooled = false;  // its connections were already open

  friend auto operator<=>(const Channel&, const Channel&) = default;
};

// TCP only.
struct Traffic {
  std::map<Channel, uint64_t> connections;   // as their servers recorded them, if the source tells
  std::map<Channel, uint64_t> outbound;      // as clients on other hosts did; mostly the same connections
  std::map<Address, std::string> reporters;  // the host that reported each address as its own
  std::vector<std::string> gaps;             // what the records lack, for people
};

}  // namespace ripplemap::traffic
