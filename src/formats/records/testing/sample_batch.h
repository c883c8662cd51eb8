// For tests only.
#pragma once

#include <cstddef>

#include "formats/records/batch.h"

namespace ripplemap {

// A batch with that many flows, and some reply trials and census. The same arguments give the same batch.
Batch SampleBatch(const BatchHeader& header, size_t flows = 20);

// Whether the two have the same header and the same records, in any order.
bool SameBatch(const Batch& a, const Batch& b);

}  // namespace ripplemap
