// The rules that say who may call a service.
#pragma once

#include <string>

#include "questions/perimeter/nft_guards.h"

namespace ripplemap::perimeter::nft {

// The chain service_ID. Empty if the service has no port.
std::string ServiceChain(const Guards& guards, ServiceId id);

}  // namespace ripplemap::perimeter::nft
