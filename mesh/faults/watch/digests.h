// Fingerprints that are the same in every process.
#pragma once

#include <cstdint>

#include "formats/records/batch.h"
#include "mesh/faults/history/history.h"

namespace ripplemesh {

uint32_t ConnectionKey(const ripplemap::Endpoints& ends);
uint64_t DigestOf(const google::protobuf::Message& message);
history::Batch Describe(const ripplemap::Batch& batch, bool complete);

}  // namespace ripplemesh
