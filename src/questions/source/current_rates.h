// Rates move all the time, and versions are kept for ever. So the rates that have moved since the newest
// version are stored beside it, in files that are soon replaced.
#pragma once

#include "proto/map.pb.h"

namespace ripplemap {

// A section's rates, with only the names that say what each is of.
pb::Map RatesOf(const pb::Map& section);

// Puts what RatesOf gave in the place of the section's own rates. It adds and removes nothing.
void ApplyRates(const pb::Map& rates, pb::Map& section);

// Makes all of the section's rates unknown.
void ForgetRates(pb::Map& section);

}  // namespace ripplemap
