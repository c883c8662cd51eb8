#pragma once

#include <span>

#include "formats/records/batch.h"

namespace ripplemap {

// Fills `span.refusals`.
void AddRefusals(const Catalog& catalog, std::span<const Batch> batches, HostSpan& span);

}  // namespace ripplemap
