// A host's plan travels as bytes: its bare plan, and then each shard's share, end to end. Only the host's
// collector parses them.
#pragma once

#include <string>

#include "engine/catalog/catalog.h"
#include "proto/plan.pb.h"

namespace ripplemap {

// One shard's rules for one host: a serialized HostPlan that lacks what BarePlan() has.
struct PlanShare {
  HostId host = kNoHost;
  std::string bytes;
};

// A serialized HostPlan with all of the host's instances, and no rules.
std::string BarePlan(const Catalog& catalog, HostId host);

// Gives each instance one entry. Malformed bytes give a plan that
// holds nothing.
pb::HostPlan JoinShares(const std::string& bytes);

// Of two rules for the same messages, keeps the one that holds more, with the larger of their budgets.
void KeepKeener(const pb::TrialRule& other, pb::TrialRule& rule);

}  // namespace ripplemap
