// Joins the trials of an agent that only injects to an exporter's records of the same connections.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "formats/records/batch.h"

namespace ripplemap {

// The trial of each flow that has one. Both point into the batches.
using LoneTrials = absl::flat_hash_map<const FlowRecord*, const FlowRecord*>;

// A trial goes to the inbound flow with the same ends and the nearest start, or else is left out.
LoneTrials MatchLoneTrials(SpanId span, std::span<const Batch> batches);

// How far the exporter's clock is ahead of the injector's, by the connections that weren't held.
std::optional<Offset> ExporterLead(const LoneTrials& trials);

}  // namespace ripplemap
