#pragma once

#include <algorithm>

#include "plumbing/base/address.h"

namespace ripplemap {

// The first address of its IPv4 /16 or IPv6 /48. Not every node tells its range, but pods lie close together.
inline Address PodNetworkOf(Address address) {
  std::fill(address.bytes.begin() + (address.IsV4() ? 14 : 6), address.bytes.end(), 0);
  return address;
}

}  // namespace ripplemap
