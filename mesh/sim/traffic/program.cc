#include "mesh/sim/traffic/program.h"

#include <algorithm>
#include <cmath>

#include "mesh/model/semantics.h"
#include "mesh/sim/traffic/portion.h"

namespace ripplemesh::sim {
namespace {

using ripplemap::kNoService;
using ripplemap::ServiceId;

// More than any exponential draw.
constexpr double kCertainHazard = 100;

uint32_t Size(const auto& list) { return static_cast<uint32_t>(list.size()); }

// Where each endpoint's ops will begin, by service and endpoint.
std::vector<std::vector<uint32_t>> LayOutEndpoints(const Mesh& mesh) {
  std::vector<std::vector<uint32_t>> entries;
  uint32_t next = 0;
  for (const Service& service : mesh.services) {
    entries.emplace_back();
    for (const Endpoint& endpoint : service.endpoints) {
      entries.back().push_back(next);
      next += Size(endpoint.steps) + 1;
    }
  }
  return entries;
}

}  // namespace

Program::Program(const Mesh& mesh, const Portion* portion)
    : portion_(portion), site_count_(mesh.sites.size()) {
  AddLinks(mesh);
  const auto entries = LayOutEndpoints(mesh);
  for (ServiceId id = 0; id < mesh.services.size(); ++id) {
    const uint32_t first_call = Size(calls_);
    AddInstances(mesh, id);
    for (const Endpoint& endpoint : mesh.services[id].endpoints) AddSteps(endpoint.steps, id, entries);
    AddRoutes(ProcessName(mesh.services[id]), first_call);
  }
  for (const Client& client : mesh.clients) AddClient(mesh, client, entries, false);
  if (portion != nullptr) AddStandIns(mesh, entries);
  for (CallSite& site : calls_) site.callee_moves = !mesh.services[site.service].moves.empty();
  ops_.emplace_back();  // so that even a finished task has a next op to prefetch
}

bool Program::Simulates(ripplemap::HostId host) const { return portion_ == nullptr || portion_->Has(host); }

Range Program::Targets(const Route& route) const {
  Range targets = Targets(route.callee, processes_[route.caller].site);
  if (route.only_server == ripplemap::kNoHost) return targets;
  while (processes_[targets.first].host != route.only_server) ++targets.first;
  return {targets.first, 1};
}

void Program::AddClient(const Mesh& mesh, const Client& client,
                        const std::vector<std::vector<uint32_t>>& entries, bool stand_in) {
  const uint32_t first_call = Size(calls_);
  clients_.push_back({.entry = Size(ops_), .processes = {Size(processes_), Size(client.hosts)}});
  AddSteps(client.steps, kNoService, entries);
  for (const uint32_t host : client.hosts) {
    processes_.push_back(
        {.host = host, .site = mesh.hosts[host].site, .elsewhere = !stand_in && !Simulates(host)});
  }
  AddRoutes(ProcessName(client), first_call);
}

void Program::AddStandIns(const Mesh& mesh, const std::vector<std::vector<uint32_t>>& entries) {
  for (const Portion::Caller& caller : portion_->callers) {
    AddClient(mesh, caller.client, entries, true);
    routes_.back().only_server = caller.server;
  }
  std::vector<uint32_t> in_order;
  for (const auto& of_service : entries)
    in_order.insert(in_order.end(), of_service.begin(), of_service.end());
  for (CallSite& call : calls_) {
    const size_t endpoint = std::ranges::lower_bound(in_order, call.entry) - in_order.begin();
    call.answers = Size(ops_) + kOpsOfAnswer * site_count_ * endpoint;
  }
  for (const WorkStep& answer : portion_->answers) AddSteps({answer}, kNoService, entries);
}

void Program::AddLinks(const Mesh& mesh) {
  for (uint32_t a = 0; a < site_count_; ++a) {
    for (uint32_t b = 0; b < site_count_; ++b)
      one_way_.push_back(FromMilliseconds(SiteRoundTripMs(mesh, a, b) / 2));
  }
  if (!mesh.hosts.empty()) loopback_ = FromMilliseconds(RoundTripMs(mesh, 0, 0) / 2);
}

void Program::AddInstances(const Mesh& mesh, ServiceId id) {
  const Service& service = mesh.services[id];
  const Range all{Size(processes_), Size(service.hosts) + Size(service.moves)};
  for (uint32_t site = 0; site < site_count_; ++site) {
    Range local{.first = Size(processes_)};
    for (const auto& [host, from_s, until_s] : StaysOf(service)) {
      if (mesh.hosts[host].site != site) continue;
      processes_.push_back({.host = host,
                            .service = id,
                            .site = site,
                            .workers = service.workers.value_or(0),
                            .from = FromSeconds(from_s),
                            .until = FromSeconds(until_s),
                            .elsewhere = !Simulates(host)});
      ++local.count;
    }
    const auto is_local = [&](uint32_t host) { return mesh.hosts[host].site == site; };
    targets_.push_back(std::ranges::all_of(EligibleHosts(mesh, service, site), is_local) ? local : all);
  }
}

void Program::AddSteps(const std::vector<Step>& steps, ServiceId caller,
                       const std::vector<std::vector<uint32_t>>& entries) {
  for (const Step& step : steps) {
    Op& op = ops_.emplace_back(Op{.calls = {.first = Size(calls_)}});
    if (const auto* work = std::get_if<WorkStep>(&step)) {
      op.kind = Op::Kind::kWork;
      op.time = FromMilliseconds(work->median_ms);
      op.sigma = static_cast<float>(work->sigma);
    } else if (const auto* batch = std::get_if<BatchStep>(&step)) {
      op.kind = Op::Kind::kBatch;
      op.time = std::max<Nanos>(1, FromMilliseconds(batch->period_ms));
    } else if (const auto* group = std::get_if<CallsStep>(&step)) {
      op.kind = Op::Kind::kCalls;
      op.calls.count = Size(group->calls);
      double hazard = 0;
      for (const Call& call : group->calls) {
        hazards_.push_back(hazard += std::min(-std::log1p(-call.probability), kCertainHazard));
        calls_.push_back({.from = FromSeconds(call.from_s),
                          .until = FromSeconds(call.until_s),
                          .reuse = call.reuse,
                          .service = call.service,
                          .entry = entries[call.service][call.endpoint],
                          .count = call.count,
                          .wait = call.wait,
                          .caller = caller});
      }
    } else {
      op.kind = Op::Kind::kReply;
    }
  }
  ops_.push_back({.kind = Op::Kind::kEnd});
}

// For the processes and the calls that have just been added.
void Program::AddRoutes(const std::string& name, uint32_t first_call) {
  std::vector<ServiceId> callees;
  for (CallSite& site : std::span(calls_).subspan(first_call)) {
    site.route = static_cast<uint32_t>(std::ranges::find(callees, site.service) - callees.begin());
    if (site.route == callees.size()) callees.push_back(site.service);
  }
  for (ProcessId id = Size(names_); id < processes_.size(); ++id) {
    names_.push_back(name);
    processes_[id].first_route = Size(routes_);
    if (processes_[id].elsewhere) continue;
    for (const ServiceId callee : callees) routes_.push_back({.caller = id, .callee = callee});
  }
}

}  // namespace ripplemesh::sim
