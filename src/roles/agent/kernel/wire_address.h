#pragma once

#include <bit>

#include "plumbing/base/address.h"
#include "roles/agent/kernel/bpf/shared.h"

namespace ripplemap {

inline WireAddress ToWire(const Address& address) { return std::bit_cast<WireAddress>(address); }
inline Address FromWire(const WireAddress& address) { return std::bit_cast<Address>(address); }

}  // namespace ripplemap
