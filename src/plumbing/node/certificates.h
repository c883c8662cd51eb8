// When a node's certificates expire.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "plumbing/pki/certificate.h"

namespace ripplemap {

// By file name.
using Expiries = std::map<std::string, Validity>;

// A sentence for each that has expired, or is nearly spent.
std::vector<std::string> ExpiryWarnings(const Expiries& expiries, Micros now);

}  // namespace ripplemap
