// The rules that limit what sealed hosts and their containers may call.
#pragma once

#include <string>

#include "questions/perimeter/nft_guards.h"

namespace ripplemap::perimeter::nft {

std::string ForbiddenSet(const Guards& guards, const Family& family);
// Adds the rules for forwarded calls, and returns the sets and chains that they need.
std::string ContainerEgress(const Guards& guards, Lines& rules);
// The chain `leaving`, and the base chain that takes the host's own calls there.
std::string HostEgress();
// A second table, since only the bridge family sees a bridge's ports. It tags the calls that come from other
// machines.
std::string BridgeTable(const std::string& name);
// The rule that takes that table's tag off.
std::string UntagMachine();

}  // namespace ripplemap::perimeter::nft
