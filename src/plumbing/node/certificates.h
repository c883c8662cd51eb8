// When a node's certificates expire.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "plumbing/base/time.h"
#include "proto/config.pb.h"

namespace ripplemap {

// By file name.
using Expiries = std::map<std::string, Micros>;

// Reads every certificate that the config names, the authorities' too. Throws Error if one can't be read.
Expiries ReadExpiries(const pb::Config& config);

// A sentence for each that has expired, or will within kRenewalNotice.
std::vector<std::string> ExpiryWarnings(const Expiries& expiries, Micros now);

}  // namespace ripplemap
