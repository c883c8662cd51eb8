#include "mesh/estate/senders.h"

#include <future>

#include "mesh/bench/live_feed.h"
#include "mesh/bench/observer.h"
#include "mesh/machines/plan.h"
#include "mesh/model/mesh_catalog.h"
#include "mesh/sim/traffic/portion.h"
#include "plumbing/base/clock.h"

namespace ripplemesh::estate {
namespace {

using namespace ripplemap;

// By service's name. It uses up a span.
Json CountConnections(bench::Traffic& traffic, HostId host) {
  std::map<std::string, uint64_t> counts;
  for (const Batch& batch : traffic.NextRecords()) {
    std::map<uint32_t, uint64_t> by_port;
    for (const FlowRecord& flow : batch.flows)
      by_port[flow.ends.server_port] += flow.direction == Direction::kInbound;
    for (const ServiceId id : traffic.catalog().ServicesOn(host++)) {
      const auto& service = traffic.catalog().service(id);
      counts[service.name()] += by_port[service.port()];
    }
  }
  return counts;
}

void Send(const Run& run, bench::Traffic& traffic, bench::Agents& agents, Json& spans) {
  const Timetable& times = run.plan.times;
  bench::LiveFeed live(traffic, agents);
  bench::SpanFeed feed = live.Next();
  const Micros start = SystemClock().Steady() + SpanStart(run.first_span) - SystemClock().Now();
  Micros late = 0;  // how far a slow simulation has put off the sending
  for (SpanId span = 0; span < times.end(); ++span) {
    run.SleepUntil(span);
    auto next = std::async(std::launch::async, [&] { return live.Next(); });
    late = std::max(late, bench::Overdue(start + SpanStart(span)));
    const SpanId sent_in = span + SpanOf(late + kSpanLength / 2);
    if (times.faults && sent_in + 1 >= times.site_loss()) agents.StopTiming(run.plan.sites.back());
    agents.SendPaced(feed, run.first_span + span, start + SpanStart(span) + late, kSpanLength);
    if (span + 1 == times.end()) agents.Drain();
    const bench::Agents::Tally tally = agents.TakeTally();
    spans.push_back({{"sent_in", sent_in},
                     {"requests", feed.requests},
                     {"connections", feed.connections},
                     {"records", feed.records},
                     {"bytes", feed.bytes},
                     {"failovers", tally.failovers},
                     {"late_us", late},
                     {"own_wait_us", tally.sender_late},
                     {"latencies_us", tally.latencies}});
    feed = next.get();
  }
}

Json Play(const Run& run, const Mesh& mesh, const sim::Divider& divider, const bench::Testbed& testbed,
          uint32_t index) {
  Json result = {{"index", index}, {"spans", Json::array()}};
  try {
    const sim::Portion portion = divider.Take(index);
    bench::Traffic traffic(mesh, portion, divider.ConnectionsPerRequest(), run.plan.seed);
    result["connections"] = CountConnections(traffic, portion.first_host);
    bench::Agents agents(testbed, traffic.catalog(), "", portion.first_host, portion.end_host);
    fmt::print(stderr, "Portion {} has {} hosts, and is ready {} s before the start\n", index,
               portion.end_host - portion.first_host,
               (SpanStart(run.first_span) - SystemClock().Now()) / kSecond);
    Send(run, traffic, agents, result["spans"]);
    // Reading would disturb the other senders' last spans.
    run.SleepUntil(run.plan.times.end() + 2);
    result["records_verified"] = bench::Observer(testbed).Verify(agents);
  } catch (const Error& error) {
    fmt::print(stderr, "Portion {} failed: {}\n", index, error.what());
    result["error"] = error.what();
  }
  return result;
}

}  // namespace

Json SendPortions(const Run& run) {
  Json results = Json::array();
  const std::vector<std::string>& senders = run.plan.senders;
  if (std::ranges::none_of(senders, std::bind_front(&Run::IsHere, &run))) return results;
  const Mesh mesh = ReadMesh(run.folder);
  const sim::Divider divider(mesh, senders.size());
  const bench::Testbed testbed({.folder = PlanCluster(run.folder)}, Catalog(MeshCatalog(mesh)),
                               bench::Cores(0));
  std::vector<std::future<Json>> playing;
  for (uint32_t index = 0; index < senders.size(); ++index) {
    if (!run.IsHere(senders[index])) continue;
    playing.push_back(
        std::async(std::launch::async, [&, index] { return Play(run, mesh, divider, testbed, index); }));
  }
  for (std::future<Json>& portion : playing) results.push_back(portion.get());
  return results;
}

}  // namespace ripplemesh::estate
