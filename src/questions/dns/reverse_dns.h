#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "plumbing/base/address.h"

namespace ripplemap {

// Returns a thread-safe function that gives each address its name in the DNS, or "", and remembers that for
// ten minutes. A call asks about the first thousand addresses that it doesn't remember, for two seconds at
// most. `resolver` is "system" or ADDRESS[:PORT]; for "" the function is empty. Throws Error for any other.
std::function<std::vector<std::string>(std::span<const Address>)> ReverseDns(const std::string& resolver);

}  // namespace ripplemap
