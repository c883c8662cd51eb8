#include "mesh/sim/method/mesh_source.h"

#include <cmath>

#include "mesh/model/mesh_catalog.h"
#include "mesh/model/semantics.h"
#include "mesh/sim/method/method.h"

namespace ripplemesh {
namespace {

namespace pb = ripplemap::pb;

constexpr const char* kSource = "mesh";
constexpr uint32_t kFirstPodAddress = 0x64400001;  // 100.64.0.1

ripplemap::Micros InstantAt(double seconds) {
  return kSimulationEpoch + std::llround(seconds * ripplemap::kSecond);
}

}  // namespace

MeshSource::MeshSource(const Mesh& mesh) : book_(ripplemap::Catalog(MeshCatalog(mesh))) {
  if (!HasMoves(mesh)) return;
  pb::Catalog catalog = book_.catalog()->data();
  catalog.clear_services();
  pb::Leases leases;
  for (const Host& host : mesh.hosts) {
    pb::SourceHost& node = *leases.add_hosts();
    node.set_name(host.name);
    node.set_source(kSource);
    node.set_kubernetes(true);
  }
  uint32_t pods = 0;
  for (const Service& service : mesh.services) {
    pb::Catalog::Service& entry = *catalog.add_services();
    entry.set_name(service.name);
    entry.set_source(kSource);
    entry.set_leased(true);
    pb::Workload& workload = *leases.add_workloads();
    workload.set_name(service.name);
    workload.set_source(kSource);
    workload.mutable_kubernetes();
    workload.add_ports()->set_port(service.port);
    for (const Stay& stay : StaysOf(service)) {
      pb::WorkloadInstance pod;
      pod.set_id(std::to_string(pods));
      pod.set_pod_uid(pod.id());
      pod.set_source(kSource);
      pod.set_workload(service.name);
      pod.set_host(mesh.hosts[stay.host].name);
      pod.add_addresses(ripplemap::Address::FromV4(kFirstPodAddress + pods++).ToString());
      pod.set_start_us(InstantAt(stay.from_s));
      to_come_.emplace(pod.start_us(), pod);
      if (std::isinf(stay.until_s)) continue;
      pod.set_end_us(InstantAt(stay.until_s));
      to_come_.emplace(pod.end_us(), pod);
    }
  }
  book_.SetCatalog(ripplemap::Catalog(catalog));
  book_.Apply(leases);
}

std::shared_ptr<const ripplemap::Catalog> MeshSource::At(ripplemap::Micros now) {
  if (book_.serial() == 0) return book_.catalog();
  pb::Leases changes;
  pb::SourceState& source = *changes.add_sources();
  source.set_name(kSource);
  source.set_vouched_until_us(now);
  while (!to_come_.empty() && to_come_.begin()->first <= now)
    *changes.add_instances() = std::move(to_come_.extract(to_come_.begin()).mapped());
  book_.Apply(changes);
  return book_.catalog();
}

}  // namespace ripplemesh
