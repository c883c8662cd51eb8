#include "questions/query/browse.h"

#include <algorithm>

#include "questions/query/declared.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {
namespace {

// The calls, and those of the steps that are `drives` edges.
std::vector<Call> WithDrives(std::span<const Call> calls, std::span<const Call> steps) {
  std::vector<Call> all(calls.begin(), calls.end());
  std::ranges::copy_if(steps, std::back_inserter(all),
                       [](const Call& step) { return step.standing == Standing::kDriven; });
  return all;
}

// The `limit` busiest of the proved calls, or of those that are only seen. Sets `count` to how many there
// are.
std::vector<Call> Busiest(std::span<const Call> all, bool proved, size_t limit, uint32_t& count) {
  std::vector<Call> calls;
  std::ranges::copy_if(all, std::back_inserter(calls),
                       [&](const Call& call) { return (call.edge != nullptr) == proved; });
  std::ranges::stable_sort(calls, std::greater(), [](const Call& call) { return call.calls_per_s.low; });
  count = calls.size();
  calls.resize(std::min(limit, calls.size()));
  return calls;
}

// Each of these two lists at most `limit`, and returns how many there are.
uint32_t ListProved(std::span<const Call> calls, size_t limit,
                    google::protobuf::RepeatedPtrField<pb::Edge>& out) {
  uint32_t count = 0;
  for (const Call& call : Busiest(calls, /*proved=*/true, limit, count))
    (*out.Add() = *call.edge).set_calls_per_s(call.calls_per_s.point().value_or(0));
  return count;
}

uint32_t ListSeen(const Graph& graph, ServiceId id, bool incoming, size_t limit,
                  google::protobuf::RepeatedPtrField<pb::ServiceView::SeenCall>& out) {
  uint32_t count = 0;
  for (const Call& call :
       Busiest(incoming ? graph.Callers(id) : graph.Callees(id), /*proved=*/false, limit, count)) {
    pb::ServiceView::SeenCall& seen = *out.Add();
    seen.set_from(graph.name(incoming ? call.other : id));
    seen.set_to(graph.name(incoming ? id : call.other));
    seen.set_calls_per_s(call.calls_per_s.point().value_or(0));
  }
  return count;
}

uint32_t ListDepends(std::span<const Arc> arcs, size_t limit,
                     google::protobuf::RepeatedPtrField<pb::Edge>& out) {
  std::vector<const pb::Edge*> edges;
  for (const Arc& arc : arcs) {
    if (arc.kind == Kind::kDepends) edges.push_back(arc.edge);
  }
  std::ranges::stable_sort(edges, std::greater(), &pb::Edge::gain);
  for (size_t i = 0; i < std::min(limit, edges.size()); ++i) *out.Add() = *edges[i];
  return edges.size();
}

void AddOrder(std::span<const Arc> arcs, size_t limit, pb::ServiceView& view) {
  for (const Arc& arc : arcs) {
    if (arc.kind != Kind::kPrecedes) continue;
    if (view.order_count() < limit) *view.add_order() = *arc.edge;
    view.set_order_count(view.order_count() + 1);
  }
}

}  // namespace

pb::ServiceView ViewService(const Graph& graph, const std::string& name, size_t limit) {
  const ServiceId id = graph.Require(name);
  pb::ServiceView view;
  view.set_version(graph.map().version());
  *view.mutable_service() = graph.entry(id);
  view.set_requests_per_s(graph.requests_per_s(id));
  if (id < graph.catalog().service_count()) {
    for (const uint16_t port : graph.catalog().PortsOf(id)) view.add_ports(port);
  }
  view.set_caller_count(
      ListProved(WithDrives(graph.Callers(id), graph.StepsInto(id)), limit, *view.mutable_callers()));
  view.set_callee_count(
      ListProved(WithDrives(graph.Callees(id), graph.StepsFrom(id)), limit, *view.mutable_callees()));
  view.set_seen_caller_count(ListSeen(graph, id, /*incoming=*/true, limit, *view.mutable_seen_callers()));
  view.set_seen_callee_count(ListSeen(graph, id, /*incoming=*/false, limit, *view.mutable_seen_callees()));
  view.set_dependent_count(ListDepends(graph.Incoming(id), limit, *view.mutable_dependents()));
  view.set_dependency_count(ListDepends(graph.Outgoing(id), limit, *view.mutable_dependencies()));
  AddOrder(graph.Incoming(id), limit, view);
  AddOrder(graph.Outgoing(id), limit, view);
  for (const std::span<const Call> steps : {graph.StepsInto(id), graph.StepsFrom(id)}) {
    for (const Call& step : steps) {
      if (step.declared == nullptr) continue;
      if (view.declared_count() < limit) *view.add_declared() = DescribeDeclared(graph, step);
      view.set_declared_count(view.declared_count() + 1);
    }
  }
  ServiceSet self(graph.size());
  self[id] = true;
  *view.mutable_unknowns() = FindUnknowns(graph, Touching(graph, self));
  return view;
}

}  // namespace ripplemap::query
