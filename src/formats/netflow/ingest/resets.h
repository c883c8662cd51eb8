#pragma once

#include <map>
#include <utility>

#include "formats/netflow/ingest/parts.h"

namespace ripplemap::netflow {

// Within one address, softflowd keeps each direction as a flow of its own, so a client's reset ends only the
// client's. The server's lingers, takes in the next connection from that port, and would pass for one that
// stayed open. This remembers such resets, up to a limit. Not thread safe.
class Resets {
 public:
  // Notes a client's record, and returns the record's end, or for a server's the reset that came before that.
  Micros EndOf(const Half& half, const Endpoints& ends);
  void ForgetBefore(Micros instant);

 private:
  std::map<std::pair<Endpoints, Micros>, Micros> starts_;  // of connections, by the time of their reset
};

}  // namespace ripplemap::netflow
