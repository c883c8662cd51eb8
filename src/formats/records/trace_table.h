// The table that stores a batch's call traces, and the owners that were followed. Most rows name a reply and
// an answer that the batch's channels list too, so they are stored as steps through those lists.
#pragma once

#include <string>
#include <string_view>

#include "formats/records/batch.h"

namespace ripplemap {

inline constexpr size_t kMaxBatchTraces = 32768;

// Empty if the batch has neither.
std::string EncodeTraces(const Batch& batch);
// The batch must have its channels already. Throws Error.
void DecodeTraces(std::string_view bytes, Batch& batch);

}  // namespace ripplemap
