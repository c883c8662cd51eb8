#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Picks out the calls of one host that the mapper has not lately been told of. They go out with their own
// span's report, so all that an analyzer takes with it when it is lost is counts.
class Sightings {
 public:
  // A call is told again after this long, so the mapper's time for it is never further behind.
  static constexpr Micros kRetoldAfter = 5 * kMinute;
  // These take 2 MiB. A call that finds no room is told whenever it is seen.
  static constexpr size_t kMostRemembered = 100'000;

  // As in pb::HostReport::sightings. The span need not be complete.
  pb::HostSummary FindNew(const HostSpan& span);
  void NoteTold(const pb::HostSummary& summary, SpanId span);

 private:
  // Whether it was not told lately. From here on it counts as told.
  bool Tell(size_t fingerprint, SpanId span);
  void Remember(size_t fingerprint, SpanId span);

  absl::flat_hash_map<size_t, SpanId> told_;
  SpanId swept_ = 0;
};

// Puts in doubt what the catalog has named, for a span whose own catalog is lost.
void DoubtNames(pb::HostSummary& sightings);

}  // namespace ripplemap
