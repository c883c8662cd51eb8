// Decides whether an install or an upgrade can carry on with the data that is there.
#pragma once

#include "roles/chart/volumes.h"

namespace ripplemap::chart {

// What the servers' claims ask for. Both are empty where the volumes are nodes' folders.
struct Storage {
  std::string storage_class;
  std::string size;
};

// Throws Error, with what to do, if a volume with data was offered to a claim that has taken another.
void RequireNonePassedOver(const Release& release, const std::vector<Volume>& volumes);

// The volumes that have, or will have, the cluster's data, by server. Throws Error, with what to do, if a
// cluster of that layout and storage would lack any of it. It changes nothing, but to remove volumes
// that were given up.
std::map<size_t, Volume> InheritVolumes(Release& release, const Layout& layout, const Storage& storage,
                                        const std::vector<Candidate>& nodes);

}  // namespace ripplemap::chart
