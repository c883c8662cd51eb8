// What a mesh's fields mean, for everything that runs, simulates or scores one. Hosts, sites and services
// are positions in the mesh. Times count from the start of the traffic.
#pragma once

#include <cstdint>
#include <vector>

#include "mesh/model/mesh.h"
#include "plumbing/base/time.h"

namespace ripplemesh {

double SiteRoundTripMs(const Mesh& mesh, uint32_t site_a, uint32_t site_b);

// Between two hosts. A host reaches itself in a fixed, shorter time.
double RoundTripMs(const Mesh& mesh, uint32_t host_a, uint32_t host_b);

// How far ahead the clock is after `elapsed`: its offset, its drift and its jumps so far.
ripplemap::Micros ClockError(const RecordClock& clock, ripplemap::Micros elapsed);

// The time that `host` stamps on a record, `elapsed` after traffic began at the true instant `epoch`.
ripplemap::Micros RecordTime(const Host& host, ripplemap::Micros epoch, ripplemap::Micros elapsed);

// The hosts of the instances among which a caller in `site` picks, each with equal chance. Never empty.
std::vector<uint32_t> EligibleHosts(const Mesh& mesh, const Service& callee, uint32_t site);

inline bool ExistsAt(const Call& call, double elapsed_s) {
  return call.from_s <= elapsed_s && elapsed_s < call.until_s;
}

// The long-run mean of the factor by which a signal multiplies a rate.
double MeanGain(const Signal& signal);

}  // namespace ripplemesh
