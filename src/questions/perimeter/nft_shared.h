// The rules for calls to a shared address that is not the host's own.
#pragma once

#include <string>

#include "questions/perimeter/nft_guards.h"

namespace ripplemap::perimeter::nft {

// With the chains `passing`, which such calls enter, and `suspect`, for those that no service admits. Empty
// if no shared address is guarded.
std::string SharedChains(const Guards& guards);

}  // namespace ripplemap::perimeter::nft
