// A perimeter as a table of nftables rules, which is the same for every host.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "questions/perimeter/perimeter.h"

namespace ripplemap::perimeter {

// The packet priority of a call that has come through a bridge from another machine, until it is noted.
inline constexpr std::string_view kMachineTag = "fffe:0";

// A script for `nft -f` that replaces the table "ripplemap_NAME" in one step. The catalog must have every
// service that the perimeter names.
std::string WriteNftables(const Perimeter& perimeter, const std::string& name);

// Where the instance on `host` listens at whatever address the host has. Their address is all zero.
std::vector<Destination> WildcardsOf(const Catalog& catalog, ServiceId id, HostId host);

// Whether it is the own address of a container, to which its host routes calls.
bool IsRouted(const Catalog& catalog, const ServiceSocket& socket);

}  // namespace ripplemap::perimeter
