#pragma once

#include <absl/container/btree_map.h>

#include "engine/drives/holder_clocks.h"
#include "engine/drives/instance_tests.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Tests `drives` on a host whose records name no program: do requests to service A there change when the host
// calls B, by a way that doesn't pass through A's answer?
//
// A plain hold can't tell, since it delays A's answer too, and A's client may go on to call a neighbour that
// calls B. So each trial is a swap. It is held once, and a fair coin chooses whether the request waits or its
// answer. The client is answered equally late either way. The test then guesses the coins from the times of
// the host's calls, with the lag law and the bet of every other test. journal/drives.md has the argument.
//
// A swap is never left out for anything that follows its coin. If its answer was not wholly held, it gets
// the score that counts most against the claim, among those that a whole hold could have given it.
class DriveTests {
 public:
  // `tick` is the step of the span's clock. Its times need not be spread over that, as the holders' are
  // finer.
  void Analyze(const Catalog& catalog, const pb::Briefing& briefing, HostSpan& span, Offset tick,
               pb::HostReport& report);
  void AddWishes(pb::Wishes& wishes) const;

 private:
  HolderClocks clocks_;
  absl::btree_map<ServiceId, SpanId> callees_;  // when the host last called each
  absl::btree_map<ServiceId, InstanceTests> instances_;
};

}  // namespace ripplemap
