// The wire shows which packets were held. Only the applications know whose calls those were, for which
// requests they were made, and how many requests there really were.
#pragma once

#include <vector>

#include "mesh/deploy/deployment.h"
#include "mesh/faults/watch/tapped_hold.h"
#include "mesh/process/request_log.h"

namespace ripplemesh {

// One call, as both of its ends logged it. Hosts are positions in the mesh.
struct LoggedExchange {
  uint32_t client_host = 0;
  uint32_t server_host = 0;
  LogEntry call;
  LogEntry served;
};

// From the logs that the deployment's processes left when they stopped. Throws if one can't be read.
std::vector<LoggedExchange> ReadExchanges(const Deployment& deployment);

// Sorts the holds by time, and fills in `logged` for each one that it finds in the logs.
history::LogTotals AuditByLogs(const Deployment& deployment, std::vector<LoggedExchange> exchanges,
                               const std::vector<Stall>& stalls, std::vector<TappedHold>& holds);

}  // namespace ripplemesh
