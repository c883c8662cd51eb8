#include "mesh/deploy/scripts.h"

#include <algorithm>
#include <random>

#include "mesh/model/endpoint_graph.h"
#include "mesh/model/semantics.h"
#include "mesh/truth/snapshot.h"
#include "mesh/truth/traffic.h"

namespace ripplemesh {
namespace {

// Calls made and answered. At this rate a thread is mostly idle, so that its waits end on time.
constexpr double kCallsPerThreadPerS = 5000;
constexpr double kMaxThreads = 32;

uint32_t ThreadsFor(double calls_per_s) {
  return static_cast<uint32_t>(std::min(1 + calls_per_s / kCallsPerThreadPerS, kMaxThreads));
}

double CallsPerRun(const std::vector<Step>& steps) {
  double calls = 0;
  ForEachCall(steps, [&](const Call& call) { calls += call.probability * call.count; });
  return calls;
}

class ScriptWriter {
 public:
  explicit ScriptWriter(const Deployment& deployment)
      : deployment_(deployment), mesh_(deployment.mesh), seeds_(deployment.seed) {
    for (size_t i = 0; i < mesh_.signals.size(); ++i) signal_seeds_.push_back(seeds_());
  }

  void AddService(const Service& service, double calls_per_s) {
    for (const uint32_t host : service.hosts) {
      Script& script =
          Join(ProcessName(service), host, calls_per_s / static_cast<double>(service.hosts.size()));
      script.instances.push_back({.port = service.port,
                                  .workers = service.workers,
                                  .endpoints = service.endpoints,
                                  .udp = deployment_.udp_services.contains(service.name)});
      for (const Endpoint& endpoint : service.endpoints) AddTargets(endpoint.steps, host, script);
    }
  }

  void AddClient(const Client& client, double seconds) {
    const double calls_per_s = client.rate * CallsPerRun(client.steps);
    ScriptSource source{.client = client, .until_s = seconds};
    if (client.signal) {
      source.signal = mesh_.signals[*client.signal];
      source.signal_seed = signal_seeds_[*client.signal];
    }
    for (const uint32_t host : client.hosts) {
      Script& script =
          Join(ProcessName(client), host, calls_per_s / static_cast<double>(client.hosts.size()));
      script.sources.push_back(source);
      AddTargets(client.steps, host, script);
      ++source.position;
    }
  }

  std::vector<NamedScript> Take() { return std::move(scripts_); }

 private:
  struct Process {
    size_t script = 0;
    double calls_per_s = 0;
  };

  // Adds to the load of the process, which may be new, and returns its script.
  Script& Join(const std::string& name, uint32_t host, double calls_per_s) {
    const auto [entry, is_new] = processes_.try_emplace({host, name}, Process{.script = scripts_.size()});
    if (is_new) scripts_.push_back({.name = name, .host = host, .script = {.seed = seeds_()}});
    Process& process = entry->second;
    process.calls_per_s += calls_per_s;
    Script& script = scripts_[process.script].script;
    script.threads = ThreadsFor(process.calls_per_s);
    return script;
  }

  void AddTargets(const std::vector<Step>& steps, uint32_t caller_host, Script& script) const {
    ForEachCall(steps, [&](const Call& call) {
      const Service& callee = mesh_.services[call.service];
      ScriptTarget target{.port = callee.port,
                          .multiplex = callee.multiplex,
                          .handshake_turns = callee.handshake_turns,
                          .udp = deployment_.udp_services.contains(callee.name)};
      for (const uint32_t host : EligibleHosts(mesh_, callee, mesh_.hosts[caller_host].site)) {
        target.addresses.push_back(deployment_.host_addresses[host]);
      }
      script.targets.emplace(call.service, std::move(target));
    });
  }

  const Deployment& deployment_;
  const Mesh& mesh_;

  std::mt19937_64 seeds_;
  std::vector<uint64_t> signal_seeds_;
  std::vector<NamedScript> scripts_;
  std::map<std::pair<uint32_t, std::string>, Process> processes_;  // by host and name
};

}  // namespace

std::vector<NamedScript> ScriptsFor(const Deployment& deployment, double seconds, size_t hosts_here) {
  const Mesh& mesh = deployment.mesh;
  const Mesh snapshot = Snapshot(mesh, 0);
  const Traffic traffic(snapshot, Timing(snapshot));
  const EndpointGraph graph(mesh);
  std::vector<double> calls_per_s(mesh.services.size());
  for (uint32_t id = 0; id < graph.size(); ++id) {
    calls_per_s[graph.ServiceOf(id)] += traffic.Requests(id) * (1 + CallsPerRun(graph.endpoint(id).steps));
  }
  ScriptWriter writer(deployment);
  for (size_t i = 0; i < mesh.services.size(); ++i) writer.AddService(mesh.services[i], calls_per_s[i]);
  for (const Client& client : mesh.clients) writer.AddClient(client, seconds);
  std::vector<NamedScript> scripts = writer.Take();
  const double requests_per_s =
      traffic.TotalRequests() * static_cast<double>(hosts_here) / static_cast<double>(mesh.hosts.size());
  for (NamedScript& named : scripts) {
    named.script.machine_requests_per_s = requests_per_s;
    if (deployment.request_logs.empty()) continue;
    const std::filesystem::path folder = deployment.request_logs / std::to_string(named.host);
    std::filesystem::create_directories(folder);
    named.script.log_file = folder / std::to_string(&named - scripts.data());
  }
  return scripts;
}

}  // namespace ripplemesh
