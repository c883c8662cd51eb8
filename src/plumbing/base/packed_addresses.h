// A list of addresses in about two bytes each, if they are sorted and lie close together. Each entry is a
// count, and then that many bytes, which replace the end of the address before it. Two lists can be joined
// end to end.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "plumbing/base/address.h"

namespace ripplemap {

std::string PackAddresses(const std::vector<Address>& addresses);
// Throws Error if the bytes are no such list.
std::vector<Address> UnpackAddresses(std::string_view packed);

}  // namespace ripplemap
