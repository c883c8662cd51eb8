// Agents come and go beside real servers that list the interfaces for each connection, and so wait for the
// kernel's lock on those.
#include <csignal>
#include <sstream>

#include "mesh/audit/unstepped_clock.h"
#include "tests/agent/rig/cpu_limit.h"
#include "tests/agent/rig/load_process.h"
#include "tests/agent/rig/lock_watch.h"
#include "tests/agent/rig/resend_watch.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

constexpr Micros kTimeout = 2 * kSecond;

struct Software {
  const char* server;
  const char* request;  // with kTimeout, which the real stack's probes allow
};

constexpr std::array<Software, 2> kSoftware = {{
    {R"js(exec node -e "http.createServer((_, reply) => dns.lookup('localhost', {hints: dns.ADDRCONFIG},
                        () => reply.end(JSON.stringify(os.networkInterfaces())))).listen(3000)")js",
     "curl -fsS --noproxy '*' --max-time 2 http://10.9.0.2:3000"},
    {R"(chmod a+x . && install -d -o postgres db && bin=$(ls -d /usr/lib/postgresql/*/bin | tail -n 1) &&
        as='setpriv --reuid=postgres --regid=postgres --clear-groups' && $as $bin/initdb --no-sync --no-locale db &&
        echo host all all samenet trust >db/pg_hba.conf && exec $as $bin/postgres -D db -h '*' -k '' -F)",
     "psql 'host=10.9.0.2 user=postgres connect_timeout=2' -c 'select 1'"},
}};

// A server, and a client that makes one request after another from when it first answers. It logs a line for
// each, with a "!" and the time if that failed.
class ServedClient {
 public:
  explicit ServedClient(const Software& software)
      : server_(Start(kServer, software.server)),
        client_(
            Start(kClient, fmt::format("until {0}; do sleep 0.1; done >/dev/null 2>&1; "
                                       "while sleep 0.02; do {0} >/dev/null && echo || date +!%s%6N; done",
                                       software.request))) {}

  std::string Log(const char* node) const { return ReadFile(folder_.path() / node); }
  void AwaitRequests() const {
    const auto made = [&] { return std::ranges::count(Log(kClient), '\n'); };
    AwaitCount(made, made() + 10);
  }
  // When each failed request ended.
  std::vector<Micros> Failures() const {
    std::vector<Micros> times;
    std::istringstream log(Log(kClient));
    for (std::string line; std::getline(log, line);) {
      if (line.starts_with('!')) times.push_back(std::stoll(line.substr(1)) - ripplemesh::ClockStep());
    }
    return times;
  }

 private:
  Process Start(const char* node, const std::string& script) const {
    const std::string in_folder = fmt::format("cd {} && {}", folder_.path().string(), script);
    return Process({.arguments = ripplemesh::CommandInNode(node, {"sh", "-c", in_folder}),
                    .log = folder_.path() / node});
  }

  TemporaryFolder folder_;
  Process server_;
  Process client_;
};

// How much of a failed request's time those stalls took.
Micros TimeBefore(Micros failure, const std::vector<ripplemesh::Stall>& stalls) {
  return TimeStalled(stalls, failure - kTimeout, failure);
}

// The parameter says whether there are agents. If the control fails too, the machine is to blame.
using StartsAndStopsTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(Beside, StartsAndStopsTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Agents" : "NoAgent"; });

TEST_P(StartsAndStopsTest, NoRequestFailsAndNoSegmentIsResent) {
  const CpuLimit all_cpus(4);
  std::optional<CpuLimit> loads_cpu(1);
  const int cpu = sched_getcpu();
  Rig rig;
  // The other programs wait for CPUs, which draws probes. Without SACK they send none, and a loss still
  // shows.
  ShellIn(kServer, fmt::format("nft 'table inet f {{ chain c {{ type filter hook input priority 0; "
                               "tcp dport != {} reset tcp option sack-perm; }}; }}'",
                               Rig::kPort));
  ResendWatch resends(kClient);
  rig.StopService();
  LoadProcess load(kClient, {TestNetwork::kServerV4, Rig::kPort, 1500}, LoadProcess::kServing);
  loads_cpu.reset();
  // A starting agent keeps its own CPU, and that stall must excuse no resend.
  CpuLimit::KeepOff(cpu);
  LockWatch lock;
  const std::array<ServedClient, 2> clients = {ServedClient(kSoftware[0]), ServedClient(kSoftware[1])};
  rig.collector().SetPlan(Rig::Plan(300, 6000));

  for (const int signal : {SIGTERM, SIGKILL, SIGTERM, SIGKILL, SIGTERM}) {
    for (const ServedClient& client : clients) client.AwaitRequests();
    if (!GetParam()) continue;
    rig.StartAgent();
    rig.agent().Signal(signal);
    rig.Await("the agent's end", [&] { return rig.agent().Wait(kSecond).has_value(); });
    std::filesystem::remove_all(rig.data_folder());
  }

  for (const ServedClient& client : clients) client.AwaitRequests();
  EXPECT_EQ(load.Finish().failed, 0U);
  const ResendWatch::Result resent = resends.Finish();
  EXPECT_EQ(resent.unexplained, 0) << resent.details;
  std::vector<ripplemesh::Stall> pauses = resent.stalls;
  std::erase_if(pauses, [](const ripplemesh::Stall& stall) { return stall.until - stall.from <= kSecond; });
  const std::vector<ripplemesh::Stall> kept_by_others = lock.Finish();
  for (const ServedClient& client : clients) {
    for (const Micros failure : client.Failures()) {
      EXPECT_TRUE(TimeBefore(failure, pauses) > 0 || TimeBefore(failure, kept_by_others) > kTimeout / 2)
          << client.Log(kClient) << client.Log(kServer);
    }
  }
}

}  // namespace
}  // namespace ripplemap
