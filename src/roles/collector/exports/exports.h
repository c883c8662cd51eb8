// A collector's part in flow exports. docs/internals/collector.md describes their path.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "clients/collector/collector_set.h"
#include "plumbing/node/node.h"
#include "proto/collector.pb.h"
#include "roles/collector/exports/outbox.h"

namespace ripplemap {

// What the exports need of the collector that they run in.
struct ExportHost {
  Outbox::Append append;
  std::function<pb::Inventory(const pb::ListRequest&)> list_own;
  // Takes the hosts whose exports are arriving, and returns whether this run began on an empty or old disk.
  std::function<bool(std::vector<std::string>)> report;
  std::function<void(std::optional<SpanId>)> report_unlisted;  // as CollectorState.unlisted_exports_span
  CollectorSet site;                                           // itself too
  Micros restore_after = 0;
};

// Until the node stops, it takes the IPFIX and NetFlow exports that the config allows, if any, and judges the
// flows that earlier runs and lost peers have left. It follows the controllers' catalog, which says whose
// traffic each flow is.
void ServeFlowExports(const Node& node, const ExportHost& host);

}  // namespace ripplemap
