// Puts the hosts' own parts of the rules into one table.
#pragma once

#include <map>
#include <string>

#include "questions/perimeter/nft_hosts.h"

namespace ripplemap::perimeter::nft {

struct Selector {
  std::string declarations;
  Lines arriving;
  Lines routed;
  Lines spared;           // come first in each chain that limits egress
  std::string if_sealed;  // a condition that ends with a space, or nothing
};

// For a file. nft can't tell where it loads one, so every part applies on each of the file's hosts. Throws
// Error if one host's part would be wrong on another.
Selector Merged(const Guards& guards);

// For the model, which no kernel loads. Each part applies only with the marks that it adds for its hosts.
Selector Numbered(const Guards& guards, std::map<Address, Marks>& marks);

}  // namespace ripplemap::perimeter::nft
