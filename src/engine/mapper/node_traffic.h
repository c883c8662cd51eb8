// Recognises the traffic that Kubernetes itself makes, which no operator needs to explain.
#pragma once

#include "engine/mapper/seen_entries.h"

namespace ripplemap {

// A kubelet's call to one of its pods, or the overlay's packets between two nodes.
bool IsProbeOrTunnel(const Catalog& catalog, const SeenEntries::Seen& seen);

// Whether a client that a pod recorded came in at a NodePort. It then has a node's address, or one that is
// not in the catalog, such as that of a node's overlay.
bool CameByNodePort(const Catalog& catalog, const SeenEntries::Seen& seen);

}  // namespace ripplemap
