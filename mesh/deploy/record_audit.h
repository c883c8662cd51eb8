#pragma once

#include <filesystem>

#include "mesh/deploy/deployment.h"
#include "mesh/deploy/report.h"
#include "plumbing/base/time.h"

namespace ripplemesh {

// Waits until the traffic between two Unix times has been sealed, and reads it back from the collectors.
// To each agent's entry in `survey` it adds `stored_connections`, the connections to the mesh's services
// that its host is recorded as opening, and `incomplete_spans`. The processes' own counts should match the
// first.
void AuditRecords(const Deployment& deployment, const std::filesystem::path& client_config,
                  ripplemap::Micros from, ripplemap::Micros until, Json& survey);

}  // namespace ripplemesh
