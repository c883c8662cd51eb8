#pragma once

#include "roles/chart/servers.h"

namespace ripplemap::chart {

// Gives each server of a cluster of that size a new pod, and returns once all are healthy. It never stops a
// role that runs while another server is away. Throws Error, with what to do, if it can't go on.
void RestartServers(Release& release, const Size& size);

}  // namespace ripplemap::chart
