// Decides whether an install or an upgrade can carry on with the data that is there.
#pragma once

#include "roles/chart/volumes.h"

namespace ripplemap::chart {

// The volumes that have, or will have, the cluster's data, by server. Throws Error, with what to do, if a
// cluster of that layout and storage class would lack any of it. It changes nothing, but to remove volumes
// that were given up.
std::map<size_t, Volume> InheritVolumes(Release& release, const Layout& layout,
                                        const std::string& storage_class,
                                        const std::vector<Candidate>& nodes);

}  // namespace ripplemap::chart
