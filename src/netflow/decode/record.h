// The meaning of a data record's fields.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "netflow/decode/flow.h"
#include "netflow/decode/layout.h"

namespace ripplemap::netflow {

// What options records have said about an observation domain.
struct Options {
  Micros boot = 0;                        // 0 until known
  std::map<uint64_t, uint32_t> sampling;  // by sampler; sampler 0 stands for all
};

void AppendFlow(const Record& record, const Header& header, const Options& options, std::vector<Flow>& flows);
// Appends a flow for each record in the set.
void ReadFlows(Cursor& set, Layout& layout, const Header& header, const Options& options,
               std::vector<Flow>& flows);

// Returns whether the sampling changed.
bool ReadOptions(const Record& record, Options& options);

}  // namespace ripplemap::netflow
