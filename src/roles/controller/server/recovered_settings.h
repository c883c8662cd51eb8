// Which settings and catalog a cluster has after a restore.
#pragma once

#include <vector>

#include "roles/controller/archive/release.h"

namespace ripplemap::controller {

// `draft` has the settings that were saved with its map, and `present` are the newest that are known of
// each origin, or else one empty entry. Later settings of the same cluster stay whole. Those of a cluster
// that began anew can only make the saved ones stricter. The catalog keeps the saved IDs, and loses no entry
// that an operator has not retired. The revision becomes at least the draft's term, so that no request meant
// for lost settings can succeed. `reply` is told what of the catalogs is lost. `founding` is the catalog in
// the controller's config, which stands in for a new cluster's first one once that is no longer kept.
void RecoverSettings(std::vector<pb::StoredSettings> present, Archive& archive, pb::Catalog saved,
                     Draft& draft, pb::RestoreReply& reply, const pb::Catalog& founding = {});

// For a cluster that has lost changes which were made after its backup, if there were any.
void PauseForLostSettings(Draft& draft, pb::RestoreReply& reply);

}  // namespace ripplemap::controller
