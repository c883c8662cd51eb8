#include "plumbing/base/packed_addresses.h"

#include <algorithm>

#include "plumbing/base/error.h"

namespace ripplemap {

std::string PackAddresses(const std::vector<Address>& addresses) {
  std::string packed;
  for (size_t i = 0; i < addresses.size(); ++i) {
    const auto& bytes = addresses[i].bytes;
    const auto* from = i == 0 ? bytes.begin() : std::ranges::mismatch(bytes, addresses[i - 1].bytes).in1;
    packed += static_cast<char>(bytes.end() - from);
    packed.append(from, bytes.end());
  }
  return packed;
}

std::vector<Address> UnpackAddresses(std::string_view packed) {
  std::vector<Address> addresses;
  Address address;
  while (!packed.empty()) {
    const auto count = static_cast<uint8_t>(packed.front());
    if (count > address.bytes.size() || count >= packed.size()) throw Error("a list of addresses is damaged");
    std::ranges::copy(packed.substr(1, count), address.bytes.end() - count);
    addresses.push_back(address);
    packed.remove_prefix(size_t{1} + count);
  }
  return addresses;
}

}  // namespace ripplemap
