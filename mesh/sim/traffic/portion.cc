#include "mesh/sim/traffic/portion.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "mesh/model/semantics.h"
#include "plumbing/base/error.h"

namespace ripplemesh::sim {
namespace {

// A host with no traffic costs its sender as much as this many requests a second.
constexpr double kIdleLoad = 2000;

// The log-normal law with the samples' mean and variance.
WorkStep Fit(const std::vector<float>& samples_ms) {
  const double sum = std::accumulate(samples_ms.begin(), samples_ms.end(), 0.0);
  if (sum == 0) return {};
  const auto count = static_cast<double>(samples_ms.size());
  const double squares = std::inner_product(samples_ms.begin(), samples_ms.end(), samples_ms.begin(), 0.0);
  const double ratio = std::max(1.0, squares * count / (sum * sum));
  return {.median_ms = sum / count / std::sqrt(ratio), .sigma = std::sqrt(std::log(ratio))};
}

std::vector<uint32_t> CutEvenly(const std::vector<double>& loads, uint32_t parts) {
  double left = std::accumulate(loads.begin(), loads.end(), 0.0);
  std::vector<uint32_t> bounds = {0};
  for (uint32_t host = 0; parts > 1; --parts) {
    double taken = loads[host++];
    while (host + parts <= loads.size() && taken + loads[host] / 2 < left / parts) taken += loads[host++];
    left -= taken;
    bounds.push_back(host);
  }
  bounds.push_back(loads.size());
  return bounds;
}

}  // namespace

Divider::Divider(const Mesh& mesh, uint32_t portions) : mesh_(mesh), rates_(mesh) {
  if (portions > mesh.hosts.size())
    throw ripplemap::Error("{} hosts can't be divided in {}", mesh.hosts.size(), portions);
  const Timing timing(mesh);
  const size_t endpoints = EndpointGraph(mesh).size();
  for (uint32_t endpoint = 0; endpoint < endpoints; ++endpoint) {
    for (uint32_t site = 0; site < mesh.sites.size(); ++site)
      answers_.push_back(Fit(timing.ReplyMs(endpoint, site)));
  }
  std::vector<double> loads(mesh.hosts.size(), kIdleLoad);
  ForEachStream([&](const Stream& stream) {
    loads[stream.from] += stream.rate;
    loads[stream.to] += stream.rate;
  });
  bounds_ = CutEvenly(loads, portions);
}

void Divider::ForEachStream(const std::function<void(const Stream&)>& visit) const {
  const auto run = [&](const std::vector<Step>& steps, const std::string& process, const Client* client,
                       uint32_t host, double rate) {
    ForEachCall(steps, [&](const Call& call) {
      const auto servers = EligibleHosts(mesh_, mesh_.services[call.service], mesh_.hosts[host].site);
      const double each = rate * call.probability * call.count / static_cast<double>(servers.size());
      if (each == 0) return;
      for (const uint32_t server : servers) visit({process, client, call, host, server, each});
    });
  };
  uint32_t id = 0;
  for (const Service& service : mesh_.services) {
    for (const Endpoint& endpoint : service.endpoints) {
      for (const uint32_t host : service.hosts)
        run(endpoint.steps, ProcessName(service), nullptr, host, rates_.RequestsAt(id, host));
      ++id;
    }
  }
  for (const Client& client : mesh_.clients) {
    const double each = client.rate / static_cast<double>(client.hosts.size());
    for (const uint32_t host : client.hosts) run(client.steps, ProcessName(client), &client, host, each);
  }
}

Portion Divider::Take(uint32_t index) const {
  Portion portion{.first_host = bounds_.at(index), .end_host = bounds_.at(index + 1), .answers = answers_};
  ForEachStream([&](const Stream& stream) {
    if (portion.Has(stream.from) || !portion.Has(stream.to)) return;
    const Call call{.service = stream.call.service,
                    .endpoint = stream.call.endpoint,
                    .wait = false,
                    .reuse = stream.call.reuse};
    Client client{
        .name = stream.process, .hosts = {stream.from}, .steps = {CallsStep{{call}}}, .rate = stream.rate};
    if (stream.client != nullptr) client.signal = stream.client->signal;
    portion.callers.push_back({std::move(client), stream.to});
  });
  return portion;
}

double Divider::ShareOfLinksKept() const {
  double all = 0;
  double kept = 0;
  ForEachStream([&](const Stream& stream) {
    if (stream.client != nullptr) return;
    ++all;
    if (std::ranges::upper_bound(bounds_, stream.from) == std::ranges::upper_bound(bounds_, stream.to))
      ++kept;
  });
  return kept / std::max(all, 1.0);
}

}  // namespace ripplemesh::sim
