// Who called whom in a batch, without the times. It is much quicker to read than the records.
#pragma once

#include <string_view>
#include <vector>

#include "formats/records/rows.h"

namespace ripplemap {

struct FlowCount {
  FlowRecord flow;  // its addresses, server's port, direction, kind and refusal
  uint32_t count = 0;
};

struct Outline {
  Batch batch;  // its header, census, owners and channels. Only whether a channel has any reply is kept
  std::vector<FlowCount> flows;
};

// These throw Error as the full decoders do.
Outline DecodeOutline(std::string_view bytes);
std::vector<FlowCount> OutlineFlows(const StoredRows& table);

}  // namespace ripplemap
