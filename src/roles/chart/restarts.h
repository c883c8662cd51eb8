#pragma once

#include "roles/chart/servers.h"

namespace ripplemap::chart {

// Gives a new pod to each server of a cluster of that size whose pod lacks the digest, and returns once all
// are healthy. So a second run goes on where the first was cut short. It never stops a role that runs while
// another server is away. Throws Error, with what to do, if it can't go on.
void RestartServers(Release& release, const Size& size, const std::string& digest);

}  // namespace ripplemap::chart
