#include "mesh/truth/traffic.h"

#include <algorithm>

#include "mesh/model/semantics.h"

namespace ripplemesh {
namespace {

constexpr double kMsPerSecond = 1000;

double ClosedRate(const Mesh& mesh, const Timing& timing, uint32_t client) {
  if (timing.MeanRunMs(client) == 0) return 0;  // all that it waits for is absent from the snapshot
  std::vector<double> alone(mesh.clients.size());
  alone[client] = mesh.clients[client].users * kMsPerSecond / timing.MeanRunMs(client);
  const Traffic unhindered(mesh, alone);
  double overload = 1;
  for (uint32_t service = 0; service < mesh.services.size(); ++service) {
    if (const auto workers = mesh.services[service].workers) {
      overload = std::max(overload, unhindered.BusyWorkers(service, timing) / *workers);
    }
  }
  return alone[client] / overload;
}

std::vector<double> OpenRates(const Mesh& mesh) {
  std::vector<double> rates;
  for (const Client& client : mesh.clients) {
    rates.push_back(client.rate * (client.signal ? MeanGain(mesh.signals[*client.signal]) : 1));
  }
  return rates;
}

std::vector<double> ClientRates(const Mesh& mesh, const Timing& timing) {
  std::vector<double> rates = OpenRates(mesh);
  for (uint32_t client = 0; client < rates.size(); ++client) {
    if (mesh.clients[client].users > 0) rates[client] = ClosedRate(mesh, timing, client);
  }
  return rates;
}

}  // namespace

Traffic::Traffic(const Mesh& snapshot, const Timing& timing)
    : Traffic(snapshot, ClientRates(snapshot, timing)) {}

Traffic::Traffic(const Mesh& snapshot) : Traffic(snapshot, OpenRates(snapshot)) {}

Traffic::Traffic(const Mesh& snapshot, const std::vector<double>& client_rates)
    : mesh_(snapshot), graph_(snapshot), per_instance_(graph_.size() * snapshot.sites.size()) {
  for (size_t i = 0; i < client_rates.size(); ++i) {
    const Client& client = mesh_.clients[i];
    const double per_host = client_rates[i] / static_cast<double>(client.hosts.size());
    for (const uint32_t host : client.hosts) Spread(client.steps, mesh_.hosts[host].site, per_host);
  }
  for (const uint32_t id : graph_.CallersFirst()) {
    std::vector<double> in_site(mesh_.sites.size());
    for (const uint32_t host : mesh_.services[graph_.ServiceOf(id)].hosts) {
      const uint32_t site = mesh_.hosts[host].site;
      in_site[site] += per_instance_[Slot(id, site)];
    }
    for (uint32_t site = 0; site < in_site.size(); ++site)
      Spread(graph_.endpoint(id).steps, site, in_site[site]);
  }
}

void Traffic::Spread(const std::vector<Step>& steps, uint32_t site, double rate) {
  if (rate == 0) return;
  ForEachCall(steps, [&](const Call& call) {
    const std::vector<uint32_t> servers = EligibleHosts(mesh_, mesh_.services[call.service], site);
    const double each = rate * call.probability * call.count / static_cast<double>(servers.size());
    connections_ += rate * call.probability * call.count * (1 - call.reuse);
    std::vector<bool> counted(mesh_.sites.size());
    for (const uint32_t server : servers) {
      const uint32_t server_site = mesh_.hosts[server].site;
      if (counted[server_site]) continue;
      counted[server_site] = true;
      per_instance_[Slot(graph_.Target(call), server_site)] += each;
    }
  });
}

double Traffic::Requests(uint32_t endpoint) const {
  double total = 0;
  for (const uint32_t host : mesh_.services[graph_.ServiceOf(endpoint)].hosts) {
    total += per_instance_[Slot(endpoint, mesh_.hosts[host].site)];
  }
  return total;
}

double Traffic::TotalRequests() const {
  double total = 0;
  for (uint32_t id = 0; id < graph_.size(); ++id) total += Requests(id);
  return total;
}

double Traffic::InstanceRequests(uint32_t service, uint32_t host) const {
  double total = 0;
  for (uint32_t endpoint = 0; endpoint < mesh_.services[service].endpoints.size(); ++endpoint) {
    total += per_instance_[Slot(graph_.Id(service, endpoint), mesh_.hosts[host].site)];
  }
  return total;
}

double Traffic::ServiceRequests(uint32_t service) const {
  double total = 0;
  for (const uint32_t host : mesh_.services[service].hosts) total += InstanceRequests(service, host);
  return total;
}

double Traffic::BusiestInstanceRequests(uint32_t service) const {
  double most = 0;
  for (const uint32_t host : mesh_.services[service].hosts) {
    most = std::max(most, InstanceRequests(service, host));
  }
  return most;
}

double Traffic::BusyWorkers(uint32_t service, const Timing& timing) const {
  double most = 0;
  for (const uint32_t host : mesh_.services[service].hosts) {
    const uint32_t site = mesh_.hosts[host].site;
    double busy = 0;
    for (uint32_t endpoint = 0; endpoint < mesh_.services[service].endpoints.size(); ++endpoint) {
      const uint32_t id = graph_.Id(service, endpoint);
      busy += per_instance_[Slot(id, site)] * timing.MeanBusyMs(id, site) / kMsPerSecond;
    }
    most = std::max(most, busy);
  }
  return most;
}

}  // namespace ripplemesh
