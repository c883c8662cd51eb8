#pragma once

#include <vector>

#include "engine/mapper/claims/claims.h"
#include "engine/mapper/claims/dedication.h"
#include "engine/mapper/claims/identities.h"
#include "engine/mapper/claims/ledger.h"
#include "engine/mapper/seen/heirs.h"
#include "engine/mapper/seen/inventory.h"
#include "engine/mapper/seen/stays.h"
#include "proto/plan.pb.h"

namespace ripplemap {

struct ReviewSources {
  const Catalog& catalog;
  const Heirs& heirs;
  const pb::Policy& policy;
  const Inventory& inventory;
  Stays& stays;
  const Identities& identities;
  const Dedications& dedications;
  Micros now;
  Micros elapsed;  // since the last review
};

// The test that removes a claim after complete records without its calls. They must cover a day or more.
pb::TestRecord SilenceRecord(ClaimKey key, Micros silent_for, const Catalog& catalog, double threshold,
                             Micros now);

// Goes over all that is published, and marks claims as stale or due for another test. It removes those that a
// day of complete records has shown to be gone, and those for which TestRecord::grounds has a name.
void ReviewClaims(const ReviewSources& sources, Ledger& ledger, Claims& claims,
                  std::vector<pb::TestRecord>& records);

// Removes that `waits` as unawaited, if it is published and no hold has lately proved it.
void EndWait(ClaimKey key, const Catalog& catalog, Micros now, Ledger& ledger, Claims& claims,
             std::vector<pb::TestRecord>& records);

}  // namespace ripplemap
