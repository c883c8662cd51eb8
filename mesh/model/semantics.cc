#include "mesh/model/semantics.h"

#include <algorithm>
#include <cmath>
#include <iterator>

namespace ripplemesh {
namespace {

using ripplemap::Micros;

constexpr double kLoopbackRoundTripMs = 0.05;
constexpr double kPerMillion = 1e-6;

}  // namespace

double SiteRoundTripMs(const Mesh& mesh, uint32_t site_a, uint32_t site_b) {
  for (const Link& link : mesh.links) {
    if (std::minmax(link.site_a, link.site_b) == std::minmax(site_a, site_b)) return link.round_trip_ms;
  }
  return mesh.local_round_trip_ms;
}

double RoundTripMs(const Mesh& mesh, uint32_t host_a, uint32_t host_b) {
  if (host_a == host_b) return std::min(kLoopbackRoundTripMs, mesh.local_round_trip_ms);
  return SiteRoundTripMs(mesh, mesh.hosts[host_a].site, mesh.hosts[host_b].site);
}

Micros ClockError(const RecordClock& clock, Micros elapsed) {
  const auto elapsed_us = static_cast<double>(elapsed);
  double error_ms = clock.offset_ms;
  for (const RecordClock::Jump& jump : clock.steps) {
    if (jump.at_s * ripplemap::kSecond <= elapsed_us) error_ms += jump.by_ms;
  }
  return std::llround(error_ms * ripplemap::kMillisecond + clock.drift_ppm * kPerMillion * elapsed_us);
}

Micros RecordTime(const Host& host, Micros epoch, Micros elapsed) {
  const Micros reading = epoch + elapsed + ClockError(host.clock, elapsed);
  const Micros tick = host.timestamp_resolution_us;
  if (tick == 1) return reading;
  const Micros rest = reading % tick;
  return reading - (rest < 0 ? rest + tick : rest);
}

std::vector<uint32_t> EligibleHosts(const Mesh& mesh, const Service& callee, uint32_t site) {
  if (!callee.prefer_local_site) return callee.hosts;
  std::vector<uint32_t> local;
  std::ranges::copy_if(callee.hosts, std::back_inserter(local),
                       [&](uint32_t host) { return mesh.hosts[host].site == site; });
  return local.empty() ? callee.hosts : local;
}

void Export(Host& host) {
  host.exported = true;
  host.sensor = ripplemap::Sensor::kConnections;
  host.timestamp_resolution_us = std::max<uint32_t>(host.timestamp_resolution_us, ripplemap::kMillisecond);
}

void ExportAll(Mesh& mesh) { std::ranges::for_each(mesh.hosts, Export); }

std::optional<ripplemap::Sensor> ParseSensor(std::string_view name) {
  const auto* found = std::ranges::find(kSensorNames, name);
  if (found == kSensorNames.end()) return std::nullopt;
  return static_cast<ripplemap::Sensor>(found - kSensorNames.begin());
}

std::vector<Stay> StaysOf(const Service& service) {
  std::vector<Stay> stays;
  stays.reserve(service.hosts.size() + service.moves.size());
  for (const uint32_t host : service.hosts) stays.push_back({host});
  for (const Move& move : service.moves) {
    std::ranges::find(stays, move.from, &Stay::host)->until_s = move.at_s;
    stays.push_back({move.to, move.at_s});
  }
  return stays;
}

bool HasMoves(const Mesh& mesh) {
  return std::ranges::any_of(mesh.services, [](const Service& service) { return !service.moves.empty(); });
}

double MeanGain(const Signal& signal) {
  const auto* bursts = std::get_if<Signal::Bursts>(&signal.shape);
  if (bursts == nullptr) return 1;
  return (bursts->gain * bursts->mean_on_s + bursts->mean_off_s) / (bursts->mean_on_s + bursts->mean_off_s);
}

}  // namespace ripplemesh
