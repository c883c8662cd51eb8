#pragma once

#include <span>

#include "formats/records/host_owners.h"

namespace ripplemap {

// Fills the span's `traces`, by rising `replied`, and its owners' `followed_until`. Rows of an unknown owner
// are left out.
void AddTraces(const HostOwners& owners, std::span<const Batch> batches, HostSpan& span);

}  // namespace ripplemap
