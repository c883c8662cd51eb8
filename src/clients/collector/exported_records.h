#pragma once

#include <span>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemap {

// An exporter may send to several collectors, and each may store a host's span in several pieces. Given the
// batches of each, best first, this leaves every connection in one: listed if any piece lists it, or else
// counted with the least doubt. It empties the pieces that have nothing left, but for the first.
void KeepEachRecordOnce(std::span<std::vector<Batch>> pieces);

}  // namespace ripplemap
