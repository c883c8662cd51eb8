#include "mesh/estate/run.h"

#include <future>

#include "mesh/estate/senders.h"
#include "mesh/estate/servers.h"
#include "mesh/estate/watcher.h"
#include "mesh/machines/archive.h"
#include "mesh/machines/plan.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/config/config.h"
#include "questions/client/control_client.h"
#include "roles/cluster/setup.h"

namespace ripplemesh::estate {

using namespace ripplemap;

void Run::SleepUntil(SpanId spans) const {
  if (!SleepFor(SpanStart(first_span + spans) - SystemClock().Now(), stop)) throw Error("interrupted");
}

std::unique_ptr<Control> Run::Connect(Micros patience) const {
  const pb::Config config = LoadConfig(ClientConfigFile(PlanCluster(folder), "reader"));
  return ConnectToControllers(config, LoadCredentials(config.tls()), {.patience = patience});
}

void RunMachine(const Run& run) {
  constexpr Micros kLinger = 15 * kMinute;
  if (std::filesystem::exists(run.results()))
    throw Error("{} has the data of an earlier run", run.data.native());
  const auto is_here = std::bind_front(&Run::IsHere, &run);
  if (std::ranges::none_of(run.plan.senders, is_here) &&
      std::ranges::none_of(run.plan.nodes, is_here, &ClusterNode::address))
    throw Error("{} has nothing for {}", run.folder.native(), fmt::join(run.addresses, ", "));
  std::filesystem::create_directories(run.results());
  Servers servers(run);
  std::future<Json> sent = std::async(std::launch::async, SendPortions, std::cref(run));
  std::future<Json> watched;
  if (run.IsHere(run.plan.senders.front()))
    watched = std::async(std::launch::async, WatchCluster, std::cref(run));
  Json results = {{"nodes", servers.Follow()}};
  results["portions"] = sent.get();
  if (watched.valid()) results["statuses"] = watched.get();
  WriteFile(run.results() / kResultsFile, results.dump());
  PackShare(run.results(), servers.logs(), run.out);
  if (!results["nodes"].empty() && !std::ranges::all_of(run.plan.senders, is_here))
    SleepFor(kLinger, run.stop);
}

}  // namespace ripplemesh::estate
