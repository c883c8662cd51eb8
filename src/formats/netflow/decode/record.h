// The meaning of a data record's fields.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "formats/netflow/decode/flow.h"
#include "formats/netflow/decode/layout.h"
#include "formats/netflow/decode/sampling.h"

namespace ripplemap::netflow {

// What is known about an observation domain.
struct Options {
  Micros boot = 0;              // 0 until known
  bool merges_flags = false;    // a record has had the flags of several packets
  bool out_is_reverse = false;  // a record has shown that elements 23 and 24 count the way back
  Samplers sampling;
  CountScale scale;
  uint32_t presumed_sampling = 1;  // while `sampling` is empty
  std::map<uint32_t, uint64_t>
      missed;  // by PlaceOf: packets and flows that the exporter admits to having dropped
};

void AppendFlow(const Record& record, const Header& header, const Options& options, std::vector<Flow>& flows);
// Appends a flow for each record in the set.
void ReadFlows(Cursor& set, Layout& layout, const Header& header, Options& options, std::vector<Flow>& flows);

// Some exporters give only the flags of a record's first packet. Until the domain has shown that it merges
// them, this adds ACK and PSH where the counts show more than a handshake. Returns false if a record may be
// of a whole connection or of half a handshake, and has no counts to tell.
bool CompleteFlags(std::span<Flow> flows, Options& options);

// Whether these data records, read with a template that has the slots of `blank`, say too little to tell
// which connections they were of.
bool LackEnds(const Record& blank, std::span<const Flow> flows);

struct OptionsNews {
  bool sampling_changed = false;
  bool more_missed = false;
};
OptionsNews ReadOptions(const Record& record, Micros now, Options& options);

}  // namespace ripplemap::netflow
