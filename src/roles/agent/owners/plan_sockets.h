#pragma once

#include <vector>

#include "formats/records/batch.h"
#include "proto/plan.pb.h"

namespace ripplemap {

using PlanSockets = google::protobuf::RepeatedPtrField<pb::InstancePlan::Socket>;

// One for each protocol.
std::vector<ListenerRecord> ReadSockets(const PlanSockets& sockets);
void AddSocket(const ListenerRecord& socket, PlanSockets& sockets);

}  // namespace ripplemap
