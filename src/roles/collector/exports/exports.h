#pragma once

#include <functional>
#include <string>
#include <vector>

#include "plumbing/node/node.h"
#include "roles/collector/exports/outbox.h"

namespace ripplemap {

// Takes the IPFIX and NetFlow exports that a collector's config allows, until the node stops. It follows the
// controllers' catalog, which says whose traffic each flow is. Every second it tells `on_hosts` whose exports
// are arriving.
void ServeFlowExports(const Node& node, const Outbox::Append& append,
                      const std::function<void(std::vector<std::string>)>& on_hosts);

}  // namespace ripplemap
