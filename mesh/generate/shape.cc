#include "mesh/generate/shape.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "mesh/generate/draft.h"
#include "mesh/truth/call_edges.h"
#include "mesh/truth/processes.h"
#include "mesh/truth/relations.h"
#include "mesh/truth/snapshot.h"

namespace ripplemesh {
namespace {

double Quantile(const std::vector<double>& sorted, double rank) {
  if (sorted.empty()) return 0;
  return sorted[std::min(sorted.size() - 1, static_cast<size_t>(rank * static_cast<double>(sorted.size())))];
}

template <typename Item, typename Test>
double ShareOf(const std::vector<Item>& items, Test test) {
  return static_cast<double>(std::ranges::count_if(items, test)) /
         static_cast<double>(std::max<size_t>(items.size(), 1));
}

void MeasureServices(const Mesh& mesh, Shape& shape) {
  const EndpointGraph graph(mesh);
  shape.services = static_cast<double>(mesh.services.size());
  shape.hosts = static_cast<double>(mesh.hosts.size());
  for (const Service& service : mesh.services) shape.instances += static_cast<double>(service.hosts.size());
  for (uint32_t id = 0; id < graph.size(); ++id)
    shape.endpoints_per_service += graph.endpoint(id).name == kHealthEndpoint ? 0 : 1 / shape.services;
  const Processes processes(mesh);
  shape.shared_process_share =
      ShareOf(mesh.services, [&](const Service& s) { return !processes.HasOwnOwner(s); });
  shape.multiplexed_share = ShareOf(mesh.services, &Service::multiplex);
  shape.handshake_share = ShareOf(mesh.services, [](const Service& s) { return s.handshake_turns > 0; });
  shape.limited_share = ShareOf(mesh.services, [](const Service& s) { return s.workers.has_value(); });
  std::vector<double> depth(graph.size(), 1);
  for (const uint32_t id : graph.CalleesFirst()) {
    ForEachCall(graph.endpoint(id).steps,
                [&](const Call& call) { depth[id] = std::max(depth[id], 1 + depth[graph.Target(call)]); });
    shape.depth = std::max(shape.depth, depth[id]);
  }
}

void MeasureRates(const Mesh& mesh, const Traffic& traffic, Shape& shape) {
  std::vector<double> rates;
  for (uint32_t service = 0; service < mesh.services.size(); ++service)
    rates.push_back(traffic.ServiceRequests(service));
  std::ranges::sort(rates);
  shape.rate = traffic.TotalRequests();
  shape.rate_p10 = Quantile(rates, 0.1);
  shape.rate_median = Quantile(rates, 0.5);
  shape.rate_p99 = Quantile(rates, 0.99);
  shape.rate_most = Quantile(rates, 1);
  shape.connections = traffic.TotalConnections();
}

void MeasureDegrees(const Mesh& mesh, const std::vector<CallEdge>& edges, Shape& shape) {
  std::vector<double> callees(mesh.services.size());
  std::vector<double> callers(mesh.services.size());
  for (const CallEdge& edge : edges) {
    ++callees[edge.from];
    ++callers[edge.to];
  }
  shape.edges = static_cast<double>(edges.size());
  shape.entry_share = ShareOf(callers, [](double count) { return count == 0; });
  shape.leaf_share = ShareOf(callees, [](double count) { return count == 0; });
  std::erase(callees, 0);
  std::ranges::sort(callees);
  shape.callees_median = Quantile(callees, 0.5);
  shape.callees_mean = shape.edges / static_cast<double>(callees.size());
  shape.callees_p99 = Quantile(callees, 0.99);
  std::ranges::sort(callers, std::greater());
  shape.callers_most = callers.front();
  const auto top = static_cast<ptrdiff_t>((callers.size() + 99) / 100);
  shape.top_callee_share = std::accumulate(callers.begin(), callers.begin() + top, 0.0) / shape.edges;
}

void MeasureEdges(const Mesh& mesh, std::vector<CallEdge> edges, Shape& shape) {
  shape.colocated_share = ShareOf(edges, [&](const CallEdge& edge) {
    const std::vector<uint32_t>& hosts = mesh.services[edge.from].hosts;
    return std::ranges::find_first_of(hosts, mesh.services[edge.to].hosts) != hosts.end();
  });
  shape.sidecar_share = ShareOf(
      edges, [&](const CallEdge& e) { return mesh.services[e.from].hosts == mesh.services[e.to].hosts; });
  shape.pooled_share = ShareOf(edges, [](const CallEdge& e) { return e.connections < e.requests / 2; });
  shape.waited_share =
      ShareOf(edges, [](const CallEdge& e) { return e.place.awaited && !e.place.after_reply; });
  shape.markable_share = ShareOf(edges, &CallEdge::markable);
  shape.due_share = ShareOf(edges, [](const CallEdge& e) { return e.due; });
  std::erase_if(edges, [](const CallEdge& e) { return !e.due; });
  shape.later_share = ShareOf(edges, [](const CallEdge& e) { return e.place.position > 1; });
  shape.spread_over_5_ms = ShareOf(edges, [](const CallEdge& e) { return e.lag.spread_ms > 5; });
  shape.spread_over_20_ms = ShareOf(edges, [](const CallEdge& e) { return e.lag.spread_ms > 20; });
  shape.width_over_5_ms = ShareOf(edges, [](const CallEdge& e) { return e.lag.width_ms > 5; });
  shape.width_over_20_ms = ShareOf(edges, [](const CallEdge& e) { return e.lag.width_ms > 20; });
}

struct Row {
  std::string_view name;
  double Shape::*figure;
  std::string_view kestrel;
  bool share = false;
};

constexpr auto kRows = std::to_array<Row>({
    {"services", &Shape::services, "4000"},
    {"instances", &Shape::instances, "11000"},
    {"hosts", &Shape::hosts, "1500"},
    {"endpoints a service", &Shape::endpoints_per_service, "2"},
    {"entry services", &Shape::entry_share, "13%", true},
    {"leaf services", &Shape::leaf_share, "39%", true},
    {"services with limited workers", &Shape::limited_share, "33%", true},
    {"multiplexed services", &Shape::multiplexed_share, "20%", true},
    {"services with handshakes", &Shape::handshake_share, "33%", true},
    {"services that share a process", &Shape::shared_process_share, "some", true},
    {"connections a second", &Shape::connections, "2000000"},
    {"requests a second", &Shape::rate, "10000000"},
    {"  service at the 10th percentile", &Shape::rate_p10, "1"},
    {"  median service", &Shape::rate_median, "30"},
    {"  service at the 99th percentile", &Shape::rate_p99, "10000 or more"},
    {"  busiest service", &Shape::rate_most, "40000 or more"},
    {"calls edges", &Shape::edges, "22000"},
    {"  due", &Shape::due_share, "67%", true},
    {"  with a markable caller", &Shape::markable_share, "", true},
    {"  pooled", &Shape::pooled_share, "85%", true},
    {"  waited for before the reply", &Shape::waited_share, "", true},
    {"  with a host in common", &Shape::colocated_share, "often", true},
    {"  with all hosts in common", &Shape::sidecar_share, "some", true},
    {"  into the top 1% of services", &Shape::top_callee_share, "48%", true},
    {"decoys", &Shape::decoys, "more than edges"},
    {"services in the longest chain", &Shape::depth, "8"},
    {"callees of a caller, median", &Shape::callees_median, "4"},
    {"  mean", &Shape::callees_mean, "9"},
    {"  99th percentile", &Shape::callees_p99, "about 100"},
    {"most callers of one service", &Shape::callers_most, "hundreds"},
    {"due edges after an earlier call", &Shape::later_share, "", true},
    {"due edges whose lag spreads over 5 ms", &Shape::spread_over_5_ms, "33%", true},
    {"  over 20 ms", &Shape::spread_over_20_ms, "20%", true},
    {"  over 5 ms, 10th to 90th percentile", &Shape::width_over_5_ms, "", true},
    {"  over 20 ms, 10th to 90th percentile", &Shape::width_over_20_ms, "", true},
});

}  // namespace

Shape MeasureShape(const Mesh& mesh) {
  const Mesh snapshot = Snapshot(mesh, 0);
  const Timing timing(snapshot);
  const Traffic traffic(snapshot, timing);
  const std::vector<CallEdge> edges = CallEdges(snapshot, traffic, timing);
  Shape shape{.decoys = static_cast<double>(Relations(snapshot).DecoyCount())};
  MeasureServices(snapshot, shape);
  MeasureRates(snapshot, traffic, shape);
  MeasureDegrees(snapshot, edges, shape);
  MeasureEdges(snapshot, edges, shape);
  return shape;
}

std::string FormatShape(const Shape& shape) {
  constexpr std::string_view kLine = "{:<40}{:>10}{:>18}\n";
  std::string text = fmt::format(kLine, "", "this mesh", "Kestrel");
  for (const Row& row : kRows) {
    const double figure = shape.*row.figure;
    const std::string value = row.share     ? fmt::format("{:.0f}%", 100 * figure)
                              : figure < 10 ? fmt::format("{:.2g}", figure)
                                            : fmt::format("{:.0f}", figure);
    text += fmt::format(kLine, row.name, value, row.kestrel);
  }
  return text;
}

}  // namespace ripplemesh
