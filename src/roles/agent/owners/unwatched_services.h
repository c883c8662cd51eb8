#pragma once

#include <set>

#include "plumbing/base/time.h"
#include "proto/plan.pb.h"
#include "roles/agent/kernel/programs.h"

namespace ripplemap {

// How long one answer from behind an unwatched interface casts doubt on the spans that follow.
inline constexpr Micros kGuestAnswerMemory = 10 * kMinute;

// Throws Error, naming the socket, if one of the plan's services runs where the programs don't see all its
// traffic: in a virtual machine, or in a container with no veth that they watch. Other guests are no reason
// for doubt, since the catalog doesn't count them as this host. Call it in the agent's network namespace.
void CheckServicesAreWatched(const Programs& programs, const std::set<int>& ways_to_containers,
                             const pb::HostPlan& plan, Micros now);

// Whether the host has an interface to virtual machines or containers that the programs don't watch.
bool HasUnwatchedGuests(const Programs& programs);

}  // namespace ripplemap
