#include "tests/agent/bench/protocols.h"

#include <algorithm>
#include <map>
#include <sstream>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/kernel_clocks.h"
#include "tests/agent/rig/bare_datapath.h"
#include "tests/agent/rig/cpu_limit.h"
#include "tests/agent/rig/rig.h"

namespace ripplemap {
namespace {

// Both ends run at real-time priority, so that a request is seldom late for any reason but a hold.
constexpr const char* kPromptly = "chrt -r 2";
constexpr int kSpareSeconds = 15;
constexpr int kCpus = 2;
constexpr uint32_t kOdds = 16384;

struct Case {
  const char* name;
  const char* client;
  int rate;
  const char* server;  // a shell command, in a folder that has the program `protocols`
};
constexpr const char* kHttp = "./protocols serve http";
constexpr const char* kGrpc = "./protocols serve grpc";
constexpr const char* kRedis = "redis-server --port 8000 --protected-mode no --save ''";
constexpr Case kCases[] = {
    {"http", "http", 100, kHttp},
    {"postgres", "postgres", 100,
     "sh -c 'install -d -o postgres db; chmod a+x .; cd db; bin=$(ls -d /usr/lib/postgresql/*/bin | tail -1);"
     " as=\"setpriv --reuid postgres\"; $as $bin/initdb -N .; echo host all all all trust >>pg_hba.conf;"
     " exec $as $bin/postgres -D . -h 10.9.0.2 -p 8000 -k .'"},
    {"redis", "redis", 50, kRedis},
    {"grpc", "grpc", 50, kGrpc},
    {"nats", "nats", 100, "nats-server -p 8000"},
    {"dns", "dns", 100, "dnsmasq -k -C /dev/null -R -x pid -p 8000 --address=/name.test/10.0.0.1"},
    {"redis-1000", "redis", 1000, kRedis},
    {"redis-10000", "redis", 10000, kRedis},
    {"redis-nagle-1000", "redis-nagle", 1000, kRedis},
    {"redis-nagle-10000", "redis-nagle", 10000, kRedis},
    {"grpc-1000", "grpc", 1000, kGrpc},
    {"grpc-10000", "grpc", 10000, kGrpc},
    {"100-continue", "100-continue", 200, kHttp},
    {"one-shot-tls", "one-shot-tls", 100, "./protocols serve https"},
    {"upload", "upload", 50, kHttp},
};

// Times are by the time of day.
struct LoggedRequest {
  int port = 0;
  Micros made = 0;
  Micros answered = 0;
  bool delayed = false;
};
struct Hold {
  int port = 0;
  bool reply = false;
  Micros released = 0;
};

std::vector<LoggedRequest> ParseLog(const std::string& text) {
  std::vector<LoggedRequest> requests;
  std::istringstream lines(text);
  for (LoggedRequest request; lines >> request.port >> request.made >> request.answered;) {
    requests.push_back(request);
  }
  if (requests.empty()) throw Error("the client failed: {}", text);
  std::ranges::sort(requests, {}, &LoggedRequest::made);
  return requests;
}

// A request counts as delayed if it was open, on the held connection, when the hold ended. That errs high.
// Returns the highest share of the requests made so far that were delayed, at any hold.
double MarkDelayed(const std::map<uint64_t, Hold>& holds, std::vector<LoggedRequest>& requests) {
  double highest = 0;
  double delayed = 0;
  for (const auto& [time, hold] : holds) {
    const auto end = std::ranges::upper_bound(requests, hold.released, {}, &LoggedRequest::made);
    const auto begin = std::ranges::lower_bound(requests, hold.released - kSecond, {}, &LoggedRequest::made);
    for (LoggedRequest& request : std::span(begin, end)) {
      if (request.answered < hold.released || (request.port != 0 && request.port != hold.port)) continue;
      delayed += std::exchange(request.delayed, true) ? 0 : 1;
    }
    highest = std::max(highest, delayed / static_cast<double>(end - requests.begin()));
  }
  return highest;
}

// The sum over both nodes of one of the kernel's counters.
int CountOf(const char* counter) {
  int sum = 0;
  for (const char* node : {TestNetwork::kClient, TestNetwork::kServer}) {
    sum += std::stoi(ShellIn(node, fmt::format("nstat -asz {} | awk 'END {{ print $2 }}'", counter)));
  }
  return sum;
}

Process Start(const char* node, const std::filesystem::path& folder, const std::string& command) {
  const std::string line = fmt::format("cd {} && exec {} {}", folder.native(), kPromptly, command);
  std::filesystem::remove(folder / node);
  return Process({.arguments = ripplemesh::CommandInNode(node, {"sh", "-c", line}), .log = folder / node});
}

bool Measure(const Case& test, const ProtocolOptions& options, const std::filesystem::path& folder) {
  const CpuLimit limit(kCpus);
  const TestNetwork network;
  TestNetwork::KeepWireInOrder();
  const Process server = Start(TestNetwork::kServer, folder, test.server);
  ShellIn(TestNetwork::kServer,
          "timeout 30 sh -c 'until ss -Hltn | grep -q :8000; do sleep 0.1; done'; sleep 1");
  BareDatapath path;
  path.datapath().SetRoom(options.hold_us);
  Process client = Start(TestNetwork::kClient, folder,
                         fmt::format("./protocols ask {} {} {}", test.client, test.rate, options.seconds));

  std::map<uint64_t, Hold> holds;
  uint64_t messages = 0;
  const Micros deadline = MonotonicNow() + (options.seconds + kSpareSeconds) * kSecond;
  const Micros wall_offset = ReadClocks().wall_offset;
  for (bool replies = false, ended = false; !ended; replies = !replies) {
    path.Plan(replies ? 0 : kOdds, replies ? kOdds : 0);
    ended = client.Wait(kSecond).has_value();
    if (MonotonicNow() > deadline) throw Error("{}: the client could not keep up", test.name);
    for (const Event& event : path.Events()) {
      messages += event.kind == kEventRequest ? 1 : 0;
      if (event.marked != 0) {
        holds[event.time_ns].port = event.tuple.client_port;
        holds[event.time_ns].reply = event.kind == kEventReply;
      }
      if (event.kind != kEventRelease) continue;
      holds[event.time_ns].released = static_cast<Micros>(event.time_ns / 1000) + event.detail + wall_offset;
    }
  }

  std::vector<LoggedRequest> requests = ParseLog(ReadFile(folder / TestNetwork::kClient));
  const double highest = MarkDelayed(holds, requests);
  const auto each = [&](auto count) {
    return static_cast<double>(count) / static_cast<double>(requests.size());
  };
  const auto replies = std::ranges::count_if(holds, [](const auto& hold) { return hold.second.reply; });
  fmt::print("| {} | {} | {:.2f} | {:.2f} | {} + {} | {:.2f}% | {:.2f}% | {} | {} | {} |\n", test.name,
             requests.size(), each(messages), each(path.instance().requests), holds.size() - replies, replies,
             100 * each(std::ranges::count(requests, true, &LoggedRequest::delayed)), 100 * highest,
             path.programs().counters().cut_holds, CountOf("TcpRetransSegs"), CountOf("TcpExtTCPOFOQueue"));
  std::fflush(stdout);
  return highest * int{kBudgetPpmScale} <= int{kBudgetMaxPpm};
}

}  // namespace

bool MeasureProtocols(const ProtocolOptions& options) {
  const TemporaryFolder folder;
  RunProgram({"env", "GO111MODULE=off", "GOPATH=/usr/share/gocode", "CGO_ENABLED=0", "go", "build", "-o",
              folder.path() / "protocols", std::filesystem::path(BENCH_DIR) / "protocols.go"});
  fmt::print(
      "| case | requests | messages each | earned each | holds on requests + replies | delayed | at the "
      "worst "
      "hold | cut short | resent | out of order |\n");
  bool kept = true;
  for (const Case& test : kCases) {
    if (options.cases.empty() || std::ranges::count(options.cases, test.name) > 0)
      kept &= Measure(test, options, folder.path());
  }
  return kept;
}

}  // namespace ripplemap
