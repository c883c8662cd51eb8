#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/drives/clock_fit.h"
#include "engine/span/host_span.h"

namespace ripplemap {

// An injector stamps a swap by its own clock, and a flow exporter stamps the host's calls by another. Both
// stamp the first packet of a new connection, so those connections tie each holder's clock to the records.
// Where the holder is a client's agent, the fit takes in the way to the host too.
//
// A swap is placed only by connections that began before it, so its coin can't affect its time.
class HolderClocks {
 public:
  // Puts the span's swaps in order, and gives them the times of its records. If a holder's clock is in doubt,
  // an answer that passed unheld is taken to have done so at once.
  void Place(HostSpan& span);

 private:
  absl::flat_hash_map<HostId, ClockFit> fits_;
};

}  // namespace ripplemap
