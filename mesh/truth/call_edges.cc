#include "mesh/truth/call_edges.h"

#include <algorithm>
#include <map>

#include "mesh/truth/processes.h"

namespace ripplemesh {
namespace {

// 100 a minute, less a margin so that rounding can't exclude a rate that is exactly that.
constexpr double kEnoughPerS = 100.0 / 60 - 1e-9;

void MovePast(const Step& step, CallPlace& place) {
  if (const auto* work = std::get_if<WorkStep>(&step)) {
    place.own_work_ms += work->median_ms;
  } else if (const auto* batch = std::get_if<BatchStep>(&step)) {
    place.own_work_ms += batch->period_ms / 2;
  } else if (const auto* group = std::get_if<CallsStep>(&step)) {
    CallPlace next{.position = place.position + 1, .after_reply = place.after_reply};
    for (const Call& call : group->calls) {
      if (call.wait) next.predecessors.push_back(call.service);
    }
    if (!next.predecessors.empty()) place = std::move(next);
  } else {
    place.after_reply = true;
  }
}

// Sums one service's calls by callee.
class EdgeSums {
 public:
  explicit EdgeSums(const Timing& timing) : timing_(timing) {}

  void AddEndpoint(const Endpoint& endpoint, double requests) {
    requests_ += requests;
    CallPlace place;
    for (const Step& step : endpoint.steps) {
      if (const auto* group = std::get_if<CallsStep>(&step)) {
        for (const Call& call : group->calls) AddCall(call, place, requests * call.probability * call.count);
      }
      MovePast(step, place);
    }
  }

  void AppendEdges(uint32_t from, double instance_requests, std::vector<CallEdge>& edges) {
    for (auto& [to, sum] : sums_) {
      if (to == from) continue;
      CallEdge& edge = edges.emplace_back(std::move(sum.edge));
      edge.from = from;
      edge.to = to;
      edge.caller_instance_requests = instance_requests;
      edge.calls_per_request = requests_ > 0 ? edge.requests / requests_ : 0;
      edge.markable = instance_requests >= kEnoughPerS;
      edge.due = edge.markable && edge.requests >= kEnoughPerS;
    }
  }

 private:
  struct Sum {
    CallEdge edge;
    double most_requests = -1;
  };

  void AddCall(const Call& call, const CallPlace& place, double requests) {
    Sum& sum = sums_[call.service];
    sum.edge.requests += requests;
    sum.edge.connections += requests * (1 - call.reuse);
    if (requests <= sum.most_requests) return;
    sum.most_requests = requests;
    sum.edge.place = place;
    sum.edge.place.awaited = call.wait;
    sum.edge.lag = timing_.LagOf(call);
  }

  const Timing& timing_;
  double requests_ = 0;
  std::map<uint32_t, Sum> sums_;
};

}  // namespace

std::vector<CallEdge> CallEdges(const Mesh& snapshot, const Traffic& traffic, const Timing& timing) {
  std::vector<CallEdge> edges;
  uint32_t endpoint_id = 0;
  for (uint32_t from = 0; from < snapshot.services.size(); ++from) {
    EdgeSums sums(timing);
    for (const Endpoint& endpoint : snapshot.services[from].endpoints) {
      sums.AddEndpoint(endpoint, traffic.Requests(endpoint_id++));
    }
    sums.AppendEdges(from, traffic.BusiestInstanceRequests(from), edges);
  }
  const Processes processes(snapshot);
  for (CallEdge& edge : edges) {
    edge.own_owner = processes.HasOwnOwner(snapshot.services[edge.from]);
    edge.exported = std::ranges::all_of(snapshot.services[edge.from].hosts,
                                        [&](uint32_t host) { return snapshot.hosts[host].exported; });
    edge.caller_multiplexed = snapshot.services[edge.from].multiplex;
    edge.callee_multiplexed = snapshot.services[edge.to].multiplex;
  }
  return edges;
}

}  // namespace ripplemesh
