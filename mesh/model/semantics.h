// What a mesh's fields mean, for everything that runs, simulates or scores one. Hosts, sites and services
// are positions in the mesh. Times count from the start of the traffic.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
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

// When a service has an instance on a host.
struct Stay {
  uint32_t host = 0;
  double from_s = 0;
  double until_s = std::numeric_limits<double>::infinity();
};
// Those on its first hosts, and then one for each move.
std::vector<Stay> StaysOf(const Service& service);
bool HasMoves(const Mesh& mesh);

// Services and clients that have the same one on a host run in one process there.
template <typename ServiceOrClient>
const std::string& ProcessName(const ServiceOrClient& program) {
  return program.process.empty() ? program.name : program.process;
}

// The sensors' names in mesh files and on the command line, in the order of ripplemap::Sensor.
inline constexpr std::array<std::string_view, 3> kSensorNames = {"connections", "requests", "owners"};
inline std::string_view SensorName(ripplemap::Sensor sensor) {
  return kSensorNames[static_cast<size_t>(sensor)];
}
std::optional<ripplemap::Sensor> ParseSensor(std::string_view name);

// Has a flow exporter record the host, with stamps of a millisecond unless the host's are coarser.
void Export(Host& host);
void ExportAll(Mesh& mesh);

inline bool ExistsAt(const Call& call, double elapsed_s) {
  return call.from_s <= elapsed_s && elapsed_s < call.until_s;
}

// The long-run mean of the factor by which a signal multiplies a rate.
double MeanGain(const Signal& signal);

}  // namespace ripplemesh
