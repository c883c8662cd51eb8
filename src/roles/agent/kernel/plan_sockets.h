#pragma once

#include <vector>

#include "formats/records/batch.h"
#include "proto/plan.pb.h"

namespace ripplemap {

using PlanSockets = google::protobuf::RepeatedPtrField<pb::InstancePlan::Socket>;

// Throws Error if it is none.
Address ReadAddress(const std::string& text);
// One for each protocol. Throws Error on a bad address or port.
std::vector<ListenerRecord> ReadSockets(const PlanSockets& sockets);
void AddSocket(const ListenerRecord& socket, PlanSockets& sockets);

}  // namespace ripplemap
