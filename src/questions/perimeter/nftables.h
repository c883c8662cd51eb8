// A perimeter as a table of nftables rules.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "questions/perimeter/perimeter.h"
#include "questions/perimeter/ruleset.h"

namespace ripplemap::perimeter {

inline constexpr char kDefaultRuleName[] = "perimeter";

// What a file of rules is for.
struct Target {
  std::string name = kDefaultRuleName;
  HostId host = kNoHost;       // or else it is for all the hosts inside
  bool trial = false;          // it refuses nothing, and notes whom it would
  bool lifts_stopped = false;  // on a host where no member runs, it leaves the stopped ones unguarded

  // A trial has a table of its own, so that it leaves the rules in force.
  std::string TableName() const { return "ripplemap_" + name + (trial ? "_trial" : ""); }
};

// The comment of a table for one host is this, and then the host's first address.
inline constexpr std::string_view kHostComment = "for the host at ";
// A table for several hosts has their addresses in the sets of this name.
inline constexpr std::string_view kOwnSet = "own";
// In a trial, the start of the sets' names, and the chain that counts what they had no room for.
inline constexpr std::string_view kNotedSet = "noted_";
inline constexpr std::string_view kUnnotedChain = "unnoted";

// A script for `nft -f` that replaces the table in one step. The catalog must have every service that the
// perimeter names. Throws Error if the target's hosts can't share a file.
std::string WriteNftables(const Perimeter& perimeter, const Target& target);

// The ports at which such a script guards the service, as it spells them.
std::set<std::string> PortsGuardedBy(std::string_view script, ServiceId id);

// A script that deletes the table, if it is there.
std::string LiftNftables(const Target& target);

// What the hosts' own files do, as one table that tells the hosts apart by marks. To write and read each file
// would cost the square of the perimeter's size.
Ruleset ModelOf(const Perimeter& perimeter);

// Why the rules would leave out a service that the request names, or limit no call at all; or "".
std::string WhyUnguarded(const Perimeter& perimeter);

// Whether loading the rules turns connection tracking on.
bool NeedsTracking(const Perimeter& perimeter);

// Those of the socket's protocols that the rules limit.
std::vector<Destination> GuardedAt(const Perimeter& perimeter, const ServiceSocket& socket);

// Where the instance on `host` listens at whatever address the host has. Their address is all zero.
std::vector<Destination> WildcardsOf(const Catalog& catalog, ServiceId id, HostId host);

// Whether it is the own address of a container, to which its host routes calls.
bool IsRouted(const Catalog& catalog, const ServiceSocket& socket);

}  // namespace ripplemap::perimeter
