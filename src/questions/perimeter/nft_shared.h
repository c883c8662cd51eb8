// The rules for calls to a shared address that is not the host's own.
//
// Such a call may be translated here. If it is also masqueraded, as a container's is, its server takes it for
// this host's. So a suspect, which is not admitted but which the records may know by another address, is
// judged after NAT. Its priority carries a tag past the translation. If it has then come to this host, it is
// refused. If it goes on, routing would reset the tag, so the packet is noted, and is dropped if it leaves
// with its own source. No other packet is changed, and no packet mark.
#pragma once

#include <string>

#include "questions/perimeter/nft_guards.h"

namespace ripplemap::perimeter::nft {

// With the chains `passing`, which such calls enter, and `suspect`, for those that no service admits. Empty
// if no shared address is guarded. Tables with different names leave each other's suspects alone.
std::string SharedChains(const Guards& guards, const std::string& name);

}  // namespace ripplemap::perimeter::nft
