// Recognises the traffic that Kubernetes itself makes, which no operator needs to explain.
#pragma once

#include "engine/mapper/seen/seen_entries.h"

namespace ripplemap {

inline constexpr const char* kNodePortOwner = "a NodePort's client";

// A kubelet's call to one of its pods, or the overlay's packets between two nodes. `recorded` says that the
// client's host has an agent at work.
bool IsProbeOrTunnel(const Catalog& catalog, const SeenEntries::Seen& seen, bool recorded);

// Whether it has no owner, and goes from a node to one of Ripplemap's servers. An agent leaves out its own
// messages, so only the server records those, and its own connections seem to have carried none.
bool MayBeAgents(const Catalog& catalog, HostId client, const FlowKey& key);

// Whether a client that a pod recorded came in at a NodePort. It then has a node's address, or one that is
// not in the catalog, such as that of a node's overlay.
bool CameByNodePort(const Catalog& catalog, const SeenEntries::Seen& seen);

// Whether it came by a NodePort, or is that of a node's own programs or of Ripplemap's pods.
bool IsExpected(const Catalog& catalog, const SeenEntries::Seen& seen);

}  // namespace ripplemap
