// The meaning of a data record's fields.
#pragma once

#include <cstdint>
#include <vector>

#include "formats/netflow/decode/flow.h"
#include "formats/netflow/decode/layout.h"
#include "formats/netflow/decode/sampling.h"

namespace ripplemap::netflow {

// What options records have said about an observation domain.
struct Options {
  Micros boot = 0;  // 0 until known
  Samplers sampling;
};

void AppendFlow(const Record& record, const Header& header, const Options& options, std::vector<Flow>& flows);
// Appends a flow for each record in the set.
void ReadFlows(Cursor& set, Layout& layout, const Header& header, const Options& options,
               std::vector<Flow>& flows);

// Returns whether the sampling changed.
bool ReadOptions(const Record& record, Options& options);

}  // namespace ripplemap::netflow
