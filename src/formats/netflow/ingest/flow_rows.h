// The form in which decoded flows are stored, before anything is concluded from them. It keeps every field
// that is read after decoding, each time to the microsecond, and the exporter and arrival of each flow.
// docs/internals/formats.md describes the bytes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "formats/netflow/decode/flow.h"

namespace ripplemap::netflow {

// Encodes flows into one buffer, which it uses again after each Take. Not thread safe.
class FlowRowWriter {
 public:
  // `exporter` is a position in the config.
  void Add(size_t exporter, Micros arrived, const Flow& flow);

  size_t flows() const { return flows_; }
  size_t bytes() const { return used_; }
  // Returns the rows, and starts afresh. `due` is the span in which they are to be judged.
  std::string Take(SpanId due);

 private:
  // What the next row is told apart from.
  struct Last {
    size_t exporter = SIZE_MAX;
    Micros arrived = 0;
    Micros start = 0;
    Address source;
    Address destination;
    uint16_t source_port = 0;
    uint16_t destination_port = 0;
  };

  std::string buffer_;
  size_t used_ = 0;
  size_t flows_ = 0;
  Last last_;
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, uint32_t> shapes_;
};

struct FlowRowsHead {
  SpanId due = 0;
  size_t flows = 0;
};

// These two throw Error unless the bytes are what a FlowRowWriter gave.
FlowRowsHead ReadFlowRowsHead(std::string_view rows);
// Visits the flows in their order, together with the others of their message. The visitor may change them.
void ReadFlowRows(std::string_view rows,
                  const std::function<void(size_t exporter, Micros arrived, std::span<Flow> flows)>& visit);

}  // namespace ripplemap::netflow
