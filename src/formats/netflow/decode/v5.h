#pragma once

#include <vector>

#include "formats/netflow/decode/decoder.h"

namespace ripplemap::netflow {

inline constexpr size_t kV5HeaderLength = 24;
inline constexpr size_t kV5RecordLength = 48;

// Reads a NetFlow v5 message from just after its version.
void ReadV5(Cursor bytes, Message& message, std::vector<Flow>& flows);

}  // namespace ripplemap::netflow
