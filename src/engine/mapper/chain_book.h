#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <utility>
#include <vector>

#include "engine/mapper/claims.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// The mapper's part in `precedes` and indirect `reaches`. It passes probes on to their hosts, and tells each
// host which of the claims that it has had evidence for are settled. Nothing here is saved: a lost probe is
// a bet that was never made.
class ChainBook {
 public:
  void Add(const pb::Probe& probe);
  void NoteEvidence(ClaimKey claim, HostId host, const Claims& claims);
  // The claim has become settled or unsettled.
  void NoteTurned(ClaimKey claim);

  absl::btree_set<HostId> TakeBriefingsDue() { return std::exchange(due_, {}); }
  void Brief(const Claims& claims, Micros now, pb::Briefing& briefing);

 private:
  absl::flat_hash_map<HostId, std::vector<pb::Probe>> probes_;
  absl::btree_set<std::pair<HostId, ClaimKey>> claims_of_hosts_;
  absl::btree_set<std::pair<ClaimKey, HostId>> hosts_of_claims_;
  absl::btree_set<HostId> due_;
};

}  // namespace ripplemap
