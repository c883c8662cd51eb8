// What a perimeter's NetworkPolicies would have done to recorded traffic.
#pragma once

#include "questions/perimeter/network_policy.h"
#include "questions/traffic/traffic.h"

namespace ripplemap::perimeter {

// Reads the policies back from their text, and tries each record with every pod that had its addresses at the
// time. It is unknown if they cut only some of those, or if no lease names the pod.
void AddPolicyDryRun(const NetworkPolicies& policies, const traffic::Traffic& traffic,
                     pb::Perimeter::DryRun& run);

}  // namespace ripplemap::perimeter
