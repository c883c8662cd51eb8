// Turns what truly passed a host into what its agent would report.
#pragma once

#include <vector>

#include "engine/span/host_span.h"
#include "mesh/model/mesh.h"

namespace ripplemesh::sim {

// By time, and then by name, so that the order of simulation leaves no trace.
void SortMessages(std::vector<ripplemap::Message>& messages);

// Drops the messages on multiplexed connections that follow another in their direction with no silence
// between. Both lists must be sorted.
void MergeBursts(ripplemap::Channel& channel);

// Changes a channel's times from true ones to those of the host's record clock, and keeps its lists sorted.
// The span starts `elapsed` after the traffic did.
void ApplyClock(const Host& host, ripplemap::Micros elapsed, ripplemap::Channel& channel);
void ApplyClock(const Host& host, ripplemap::Micros elapsed, std::vector<ripplemap::CallTrace>& traces);

}  // namespace ripplemesh::sim
