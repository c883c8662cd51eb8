#include "plumbing/base/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cstring>

namespace ripplemap {
namespace {
constexpr size_t kV4Offset = 12;
}  // namespace

std::optional<Address> Address::Parse(std::string_view text) {
  const std::string terminated(text);
  if (in_addr v4{}; inet_pton(AF_INET, terminated.c_str(), &v4) == 1) return FromV4(ntohl(v4.s_addr));
  if (Address v6; inet_pton(AF_INET6, terminated.c_str(), v6.bytes.data()) == 1) return v6;
  return std::nullopt;
}

bool Address::IsLoopback() const {
  if (IsV4()) return bytes[kV4Offset] == IN_LOOPBACKNET;
  return std::memcmp(bytes.data(), &in6addr_loopback, bytes.size()) == 0;
}

bool Address::IsGroup() const {
  return IsV4() ? IN_MULTICAST(ToV4()) || ToV4() == INADDR_BROADCAST : bytes[0] == UINT8_MAX;
}

std::string Address::ToString() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (IsV4()) return inet_ntop(AF_INET, &bytes[kV4Offset], text.data(), text.size());
  return inet_ntop(AF_INET6, bytes.data(), text.data(), text.size());
}

}  // namespace ripplemap
