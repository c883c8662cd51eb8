#pragma once

#include <endian.h>

#include <array>
#include <bit>
#include <compare>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace ripplemap {

// An IP address. IPv4 addresses are kept in their IPv4-mapped IPv6 form.
struct Address {
  static constexpr uint64_t kV4Prefix = 0xffff;

  std::array<uint8_t, 16> bytes{};

  static Address FromV4(uint32_t host_order) {
    // One 16-byte value, since copying an address that was just written in pieces stalls the processor.
    using Halves = uint64_t __attribute__((vector_size(16)));
    return std::bit_cast<Address>(Halves{0, htobe64(kV4Prefix << 32 | host_order)});
  }
  static std::optional<Address> Parse(std::string_view text);

  bool IsV4() const { return *this == FromV4(ToV4()); }
  // In host order. Meaningful only if IsV4().
  uint32_t ToV4() const { return be32toh((std::bit_cast<std::array<uint32_t, 4>>(bytes).back())); }
  bool IsLoopback() const;
  // Multicast, or 255.255.255.255.
  bool IsGroup() const;
  std::string ToString() const;

  friend bool operator==(const Address& a, const Address& b) { return std::memcmp(&a, &b, sizeof a) == 0; }
  friend auto operator<=>(const Address&, const Address&) = default;
  template <typename H>
  friend H AbslHashValue(H state, const Address& address) {
    return H::combine_contiguous(std::move(state), address.bytes.data(), address.bytes.size());
  }
};

}  // namespace ripplemap
