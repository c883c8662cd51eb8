#include "mesh/truth/relations.h"

#include <optional>
#include <utility>

#include "mesh/model/endpoint_graph.h"
#include "mesh/model/semantics.h"
#include "mesh/truth/processes.h"

namespace ripplemesh {
namespace {

using Sets = std::vector<ServiceSet>;

Sets EmptySets(size_t count, const Mesh& mesh) { return {count, ServiceSet(mesh.services.size())}; }

size_t TotalSize(const Sets& sets) {
  size_t total = 0;
  for (const ServiceSet& set : sets) total += set.size();
  return total;
}

Sets FindCalls(const Mesh& mesh, const EndpointGraph& graph, Kind kind) {
  Sets calls = EmptySets(mesh.services.size(), mesh);
  for (uint32_t id = 0; id < graph.size(); ++id) {
    ForEachCall(graph.endpoint(id).steps, [&](const Call& call) {
      if (kind == kCalls || call.wait) calls[graph.ServiceOf(id)].Add(call.service);
    });
  }
  return calls;
}

void ForEachWait(const std::vector<Step>& steps, bool after_reply_too, const auto& visit) {
  const auto is_reply = [](const Step& step) { return std::holds_alternative<ReplyStep>(step); };
  const std::span waited(steps.begin(),
                         after_reply_too ? steps.end() : std::ranges::find_if(steps, is_reply));
  ForEachCall(waited, [&](const Call& call) {
    if (call.wait) visit(call);
  });
}

Sets FindBackgroundCalls(const Mesh& mesh) {
  const Processes processes(mesh);
  Sets calls = EmptySets(mesh.services.size(), mesh);
  for (const Client& client : mesh.clients) {
    for (const uint32_t host : client.hosts) {
      const std::optional<uint32_t> caller = processes.SoleService(host, ProcessName(client));
      ForEachCall(client.steps, [&](const Call& call) {
        if (caller && *caller != call.service) calls[*caller].Add(call.service);
      });
    }
  }
  return calls;
}

Sets FindReaches(const Mesh& mesh, const EndpointGraph& graph) {
  Sets reaches = EmptySets(mesh.services.size(), mesh);
  Sets below = EmptySets(graph.size(), mesh);
  for (const uint32_t id : graph.CalleesFirst()) {
    ForEachCall(graph.endpoint(id).steps, [&](const Call& call) {
      below[id].Add(call.service);
      below[id].AddAll(below[graph.Target(call)]);
    });
    reaches[graph.ServiceOf(id)].AddAll(below[id]);
  }
  return reaches;
}

// Those that a request leads one of the service's neighbours to call, or the service itself.
Sets FindDrives(const Mesh& mesh, const EndpointGraph& graph) {
  Sets drives = EmptySets(mesh.services.size(), mesh);
  std::vector<std::vector<uint32_t>> endpoints(mesh.services.size());
  for (uint32_t id = 0; id < graph.size(); ++id) endpoints[graph.ServiceOf(id)].push_back(id);
  std::vector<uint32_t> last_reached_by(graph.size(), UINT32_MAX);
  for (uint32_t from = 0; from < mesh.services.size(); ++from) {
    const std::vector<uint32_t>& hosts = mesh.services[from].hosts;
    for (std::vector<uint32_t> due = std::move(endpoints[from]); !due.empty();) {
      const uint32_t id = due.back();
      due.pop_back();
      if (std::exchange(last_reached_by[id], from) == from) continue;
      const bool beside =
          std::ranges::find_first_of(hosts, mesh.services[graph.ServiceOf(id)].hosts) != hosts.end();
      ForEachCall(graph.endpoint(id).steps, [&](const Call& call) {
        if (beside) drives[from].Add(call.service);
        due.push_back(graph.Target(call));
      });
    }
  }
  return drives;
}

// Two passes. Upwards: which services must have answered when an endpoint answers. Downwards: which
// must have answered before some request to an endpoint can start.
class PrecedesFinder {
 public:
  PrecedesFinder(const Mesh& mesh, const EndpointGraph& graph)
      : mesh_(mesh),
        graph_(graph),
        answered_with_(EmptySets(graph.size(), mesh)),
        answered_before_(EmptySets(graph.size(), mesh)) {}

  Sets Find() && {
    for (const uint32_t id : graph_.CalleesFirst()) {
      answered_with_[id].Add(graph_.ServiceOf(id));
      for (const Step& step : graph_.endpoint(id).steps) {
        if (std::holds_alternative<ReplyStep>(step)) break;
        AddAwaited(step, answered_with_[id]);
      }
    }
    for (const Client& client : mesh_.clients) {
      ServiceSet last_run(mesh_.services.size());
      if (client.arrivals == Client::Arrivals::kClosed) {
        for (const Step& step : client.steps) AddAwaited(step, last_run);
      }
      PassDown(client.steps, std::move(last_run), std::nullopt);
    }
    Sets precedes = EmptySets(mesh_.services.size(), mesh_);
    for (const uint32_t id : graph_.CallersFirst()) {
      const uint32_t service = graph_.ServiceOf(id);
      PassDown(graph_.endpoint(id).steps, answered_before_[id], service);
      answered_before_[id].ForEach([&](uint32_t earlier) { precedes[earlier].Add(service); });
    }
    return precedes;
  }

 private:
  void AddAwaited(const Step& step, ServiceSet& answered) const {
    const auto* group = std::get_if<CallsStep>(&step);
    if (group == nullptr) return;
    for (const Call& call : group->calls) {
      if (call.wait) answered.AddAll(answered_with_[graph_.Target(call)]);
    }
  }

  void PassDown(const std::vector<Step>& steps, ServiceSet answered, std::optional<uint32_t> owner) {
    for (const Step& step : steps) {
      if (owner && std::holds_alternative<ReplyStep>(step)) answered.Add(*owner);
      const auto* group = std::get_if<CallsStep>(&step);
      if (group == nullptr) continue;
      for (const Call& call : group->calls) {
        const uint32_t target = graph_.Target(call);
        answered_before_[target].AddAll(answered);
        if (call.count > 1) answered_before_[target].AddAll(answered_with_[target]);
      }
      AddAwaited(step, answered);
    }
  }

  const Mesh& mesh_;
  const EndpointGraph& graph_;
  Sets answered_with_;
  Sets answered_before_;
};

// For each host, the services that anything on it calls.
Sets FindChannels(const Mesh& mesh) {
  Sets channels = EmptySets(mesh.hosts.size(), mesh);
  const auto add = [&](const std::vector<uint32_t>& hosts, const std::vector<Step>& steps) {
    ForEachCall(steps, [&](const Call& call) {
      for (const uint32_t host : hosts) channels[host].Add(call.service);
    });
  };
  for (const Client& client : mesh.clients) add(client.hosts, client.steps);
  for (const Service& service : mesh.services) {
    for (const Endpoint& endpoint : service.endpoints) add(service.hosts, endpoint.steps);
  }
  return channels;
}

}  // namespace

Relations::Relations(const Mesh& snapshot) {
  const EndpointGraph graph(snapshot);
  true_[kCalls] = FindCalls(snapshot, graph, kCalls);
  true_[kWaits] = FindCalls(snapshot, graph, kWaits);
  background_ = FindBackgroundCalls(snapshot);
  true_[kReaches] = FindReaches(snapshot, graph);
  true_[kPrecedes] = PrecedesFinder(snapshot, graph).Find();
  true_[kDrives] = FindDrives(snapshot, graph);
  FindDepends(snapshot, graph);
  for (Pairs& pairs : true_) {
    for (uint32_t service = 0; service < pairs.size(); ++service) pairs[service].Remove(service);
  }
  FindContention(snapshot);
  FindDecoys(snapshot);
}

void Relations::FindDepends(const Mesh& mesh, const EndpointGraph& graph) {
  true_[kDepends] = direct_ = blocked_on_ = EmptySets(mesh.services.size(), mesh);
  Sets chains = EmptySets(graph.size(), mesh);
  for (const uint32_t id : graph.CalleesFirst()) {
    ForEachWait(graph.endpoint(id).steps, false, [&](const Call& call) {
      direct_[graph.ServiceOf(id)].Add(call.service);
      chains[id].Add(call.service);
      chains[id].AddAll(chains[graph.Target(call)]);
    });
    true_[kDepends][graph.ServiceOf(id)].AddAll(chains[id]);
  }
  // Workers join a service's endpoints, so what they can be blocked on may go round in a cycle.
  Sets workers = EmptySets(mesh.services.size(), mesh);
  for (size_t before = SIZE_MAX; std::exchange(before, TotalSize(chains)) != TotalSize(chains);) {
    for (const uint32_t id : graph.CalleesFirst()) {
      const uint32_t service = graph.ServiceOf(id);
      if (!mesh.services[service].workers) continue;
      ForEachWait(graph.endpoint(id).steps, true, [&](const Call& call) {
        workers[service].Add(call.service);
        workers[service].AddAll(chains[graph.Target(call)]);
      });
    }
    for (const uint32_t id : graph.CalleesFirst()) {
      chains[id].AddAll(workers[graph.ServiceOf(id)]);
      ForEachWait(graph.endpoint(id).steps, false,
                  [&](const Call& call) { chains[id].AddAll(chains[graph.Target(call)]); });
    }
  }
  for (uint32_t id = 0; id < graph.size(); ++id) blocked_on_[graph.ServiceOf(id)].AddAll(chains[id]);
  for (uint32_t service = 0; service < blocked_on_.size(); ++service) blocked_on_[service].Remove(service);
}

size_t Relations::Count(Kind kind) const { return TotalSize(true_[kind]); }

size_t Relations::DecoyCount() const { return TotalSize(decoys_); }

// A request that takes one of a service's limited workers moves whatever queues behind it there.
void Relations::FindContention(const Mesh& mesh) {
  const Sets channels = FindChannels(mesh);
  contended_ = EmptySets(mesh.services.size(), mesh);
  for (uint32_t from = 0; from < contended_.size(); ++from) {
    ServiceSet moved(mesh.services.size());
    const auto queue_at = [&](uint32_t service) {
      if (!mesh.services[service].workers) return;
      moved.AddAll(true_[kReaches][service]);
      moved.AddAll(true_[kPrecedes][service]);
    };
    queue_at(from);
    true_[kReaches][from].ForEach(queue_at);
    for (const uint32_t host : mesh.services[from].hosts) {
      channels[host].ForEach([&](uint32_t callee) {
        if (callee != from && moved.Has(callee)) contended_[from].Add(callee);
      });
    }
  }
}

void Relations::FindDecoys(const Mesh& mesh) {
  const Sets channels = FindChannels(mesh);
  decoys_ = true_[kReaches];
  for (uint32_t from = 0; from < decoys_.size(); ++from) {
    decoys_[from].AddAll(true_[kPrecedes][from]);
    for (const uint32_t host : mesh.services[from].hosts) decoys_[from].AddAll(channels[host]);
    true_[kCalls][from].ForEach([&](uint32_t callee) { decoys_[callee].Add(from); });
  }
  for (uint32_t from = 0; from < decoys_.size(); ++from) {
    decoys_[from].Remove(from);
    true_[kCalls][from].ForEach([&](uint32_t callee) { decoys_[from].Remove(callee); });
    background_[from].ForEach([&](uint32_t callee) { decoys_[from].Remove(callee); });
  }
}

}  // namespace ripplemesh
