#pragma once

#include "plumbing/node/node.h"
#include "roles/collector/exports/outbox.h"

namespace ripplemap {

// Takes the IPFIX and NetFlow exports that a collector's config allows, until the node stops. It follows the
// controllers' catalog, which says whose traffic each flow is.
void ServeFlowExports(const Node& node, const Outbox::Append& append);

}  // namespace ripplemap
