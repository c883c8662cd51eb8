#pragma once

#include "formats/netflow/decode/flow.h"
#include "formats/netflow/ingest/span_records.h"

namespace ripplemap::netflow {

// The direction of a record that tells most: the client's, if the record has it.
struct Half {
  bool of_client = false;
  bool udp = false;
  Senders senders;
  uint8_t flags = 0;
  bool pushed = false;  // either end sent data, by the record's flags
  bool closed = false;  // by its flags or by the exporter's word, or else no later record continues it
  bool has_end = false;
  bool coarse = false;  // its start may be over a millisecond off
  size_t exporter = 0;
  Micros start = 0;
  Micros end = 0;
};

// Stands for a connection in the tables that may hold millions, at a fifth of its bytes. Among ten million,
// two share one with a chance of 1 in 370,000.
uint64_t Fingerprint(const Endpoints& ends, uint64_t more = 0);

// `from_client` says whether the record's source is the client.
Half HalfOf(size_t exporter, const Flow& flow, bool from_client, Micros now);

}  // namespace ripplemap::netflow
