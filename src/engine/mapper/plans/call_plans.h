// Rules for the callers of instances that have no agent.
#pragma once

#include <map>
#include <span>

#include "engine/catalog/catalog.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Those whose replies a wish is for.
std::span<const HostId> ServersOf(const pb::Wish& wish, const Catalog& catalog);

// What the wishes of one host ask of callers' agents, by the host of each. The plans have only `calls`.
std::map<HostId, pb::HostPlan> PlanCalls(HostId wisher, std::span<const pb::Wish* const> wishes,
                                         const Catalog& catalog);

}  // namespace ripplemap
