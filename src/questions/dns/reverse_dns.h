#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "plumbing/base/address.h"

namespace ripplemap {

// "" for an address that has no name, and nothing if its lookup did not finish.
using ReverseNames = std::vector<std::optional<std::string>>;

// Returns a thread-safe function that gives each address its name in the DNS, and remembers that for ten
// minutes. A call asks about a thousand addresses at most, for two seconds at most, and last about those that
// have failed. `resolver` is "system" or ADDRESS[:PORT]; for "" the function is empty. Throws Error for any
// other.
std::function<ReverseNames(std::span<const Address>)> ReverseDns(const std::string& resolver);

}  // namespace ripplemap
