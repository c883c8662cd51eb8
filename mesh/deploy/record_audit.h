#pragma once

#include <filesystem>

#include "mesh/deploy/deployment.h"
#include "mesh/deploy/report.h"
#include "plumbing/base/time.h"

namespace ripplemesh {

// Waits until the traffic between two Unix times has been sealed, and reads it back from the collectors.
// To each agent's entry in `survey` it adds `incomplete_spans`. For an audited host it also adds
// `stored_connections` and `stored_requests`, which the host is recorded as making to the mesh's services.
// The processes' own counts should match the first, and come near the second.
void AuditRecords(const Deployment& deployment, const std::filesystem::path& client_config,
                  ripplemap::Micros from, ripplemap::Micros until, Json& survey);

}  // namespace ripplemesh
