// A perimeter as a table of nftables rules, which is the same for every host.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "questions/perimeter/perimeter.h"

namespace ripplemap::perimeter {

// The packet priority with which the rules tag a call to a shared address while it is translated. Unlike the
// packet mark, it means nothing to routing or to other firewalls.
inline constexpr std::string_view kSuspectTag = "fffe:fffe";
// These tell other calls to the same server from it. The mark is set only on a packet that has none.
inline constexpr std::string_view kBystanderTag = "fffe:fffd";
inline constexpr std::string_view kBystanderMark = "0x00000068";

// A script for `nft -f` that replaces the table "ripplemap_NAME" in one step. The catalog must have every
// service that the perimeter names.
std::string WriteNftables(const Perimeter& perimeter, const std::string& name);

// Where the instance on `host` listens at whatever address the host has. Their address is all zero.
std::vector<Destination> WildcardsOf(const Catalog& catalog, ServiceId id, HostId host);

// Whether it is the own address of a container, to which its host routes calls.
bool IsRouted(const Catalog& catalog, const ServiceSocket& socket);

}  // namespace ripplemap::perimeter
