// The rules that limit what sealed hosts and their containers may call.
#pragma once

#include <string>

#include "questions/perimeter/nft_selector.h"

namespace ripplemap::perimeter::nft {

// Limits the host, and the calls that it forwards from its containers' known addresses and named links.
void Seal(const Perimeter& perimeter, HostId host, HostPart& part);
// The sets and chains for all the parts that are sealed.
std::string EgressChains(const Guards& guards, const Selector& selector);

}  // namespace ripplemap::perimeter::nft
