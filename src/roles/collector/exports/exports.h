#pragma once

#include <functional>
#include <string>
#include <vector>

#include "plumbing/node/node.h"
#include "proto/collector.pb.h"
#include "roles/collector/exports/log_copier.h"
#include "roles/collector/exports/outbox.h"

namespace ripplemap {

// What a collector has learned from its peers.
struct ExportLosses {
  bool disk = false;                     // this run began on an empty or old one
  std::vector<pb::WaitingExports> logs;  // that it no longer has, as far as they recall
};

// Takes the hosts whose exports are arriving, and how many records wait on this disk alone.
using ExportReporter = std::function<ExportLosses(std::vector<std::string>, const pb::WaitingExports&)>;

// How long a record of these exporters may take to be stored. It is 0 if there are none.
Micros LongestExportWait(const pb::FlowExports& config);

// Takes the IPFIX and NetFlow exports that a collector's config allows, until the node stops. It follows the
// controllers' catalog, which says whose traffic each flow is. It calls `report` every second.
void ServeFlowExports(const Node& node, const Outbox::Append& append, const ExportReporter& report,
                      CopyPeers peers);

}  // namespace ripplemap
