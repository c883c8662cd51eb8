// Rates move all the time, and versions are kept for ever. So the rates that have moved since the newest
// version are stored beside it, in files that are soon replaced.
#pragma once

#include "questions/source/map_layers.h"

namespace ripplemap {

// A section's rates, with only the names that say what each is of.
pb::Map RatesOf(const pb::Map& section);

// Puts those of `stored.rates()` in the place of the map's own. It adds and removes nothing. Throws Error if
// a file is damaged.
void ApplyRates(const pb::StoredMap& stored, const FileReader& read, pb::Map& map);

}  // namespace ripplemap
