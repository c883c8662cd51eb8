#pragma once

#include "engine/core/stream.h"
#include "engine/span/claim_key.h"
#include "engine/stats/tally.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Adds one test's tally to the report. Returns null, and adds nothing, if it is empty.
pb::Evidence* AddEvidence(ClaimKey claim, ChannelKey input, ChannelKey output, const Tally& tally,
                          pb::HostReport& report);

// Adds what people are shown of a claim's best test: its lag, and where outputs fell after marks and shams.
void DescribeTest(const Stream& input, const Stream& output, Offset lag, pb::Evidence& evidence);

}  // namespace ripplemap
