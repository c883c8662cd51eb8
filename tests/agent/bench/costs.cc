#include "tests/agent/bench/costs.h"

#include <bpf/bpf.h>
#include <net/if.h>

#include <algorithm>
#include <ctime>
#include <map>
#include <numeric>
#include <random>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/descriptor.h"
#include "plumbing/base/kernel_clocks.h"
#include "tests/agent/rig/bare_datapath.h"
#include "tests/agent/rig/load_process.h"
#include "tests/agent/rig/rig.h"

namespace ripplemap {
namespace {

constexpr uint32_t kSomeOdds = 10000;
constexpr uint8_t kData = TH_ACK | TH_PUSH;

// As for a busy service, whose trials spend most of its budget.
pb::HostPlan BusyPlan() {
  pb::HostPlan plan = Rig::Plan(kSomeOdds, 0);
  plan.mutable_instances(0)->mutable_on_requests()->set_share(kTrialChanceScale / 10);
  return plan;
}

double Median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

Micros CpuTime(pid_t process) {
  clockid_t clock{};
  clock_getcpuclockid(process, &clock);
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec / 1000;
}

std::string Memory(pid_t process) {
  return RunProgram({"grep", "-E", "VmHWM|Rss", fmt::format("/proc/{}/status", process)});
}

// The kernel's count, summed over the process's BPF programs.
double ProgramTotal(pid_t process, std::string_view field) {
  return std::stod(RunProgram(
      {"sh", "-c",
       fmt::format("cat /proc/{}/fdinfo/* 2>/dev/null | awk '/^{}:/ {{ sum += $2 }} END {{ print sum }}'",
                   process, field)}));
}

}  // namespace

// A repeat would be no new request, so each packet is timed alone. A frame that is not IP shows what the
// timing itself costs. The highest hundredth of each kind is left out, as interrupted.
void MeasurePackets(int connections) {
  constexpr int kExchanges = 200000;
  const TestNetwork network;
  BareDatapath path;
  pb::HostPlan plan = BusyPlan();
  plan.mutable_instances(0)->mutable_on_requests()->set_odds(1);  // a held frame would never come back
  path.Plan(plan);
  std::map<std::string, std::vector<double>> nanos;
  ripplemesh::VisitNode(TestNetwork::kServer, [&] {
    const int wire = static_cast<int>(if_nametoindex("wire"));
    const auto run = [&](const std::string& kind, Frame frame) {
      const Programs::Entries& entries = path.programs().entries();
      const int program = frame.to == TestNetwork::kServerV4 ? entries.ingress.fd : entries.egress.fd;
      nanos[kind].push_back(RunOnFrame(program, frame.Bytes(), wire).nanos);
      return frame;
    };
    std::vector<Frame> latest;
    for (int i = 0; i < connections; ++i) {
      const Frame syn = run("a SYN coming in", {.from_port = static_cast<uint16_t>(1 + i)});
      latest.push_back(run("a SYN-ACK leaving", syn.Answer(TH_SYN | TH_ACK)));
      run("a handshake's last ACK", latest.back().Answer(TH_ACK));
    }
    std::mt19937 random(1);
    for (int exchange = 0; exchange < kExchanges; ++exchange) {
      Frame& last = latest[random() % latest.size()];
      last = run("a request coming in", last.Answer(kData, 100));
      last = run("a reply leaving", last.Answer(kData, 200));
      run("a bare ACK", latest[random() % latest.size()].Answer(TH_ACK));
      nanos[""].push_back(
          RunOnFrame(path.programs().entries().ingress.fd, std::string(kShortestPacketBytes, 0), wire).nanos);
      if (exchange % 1000 == 0) path.Events();
    }
  });
  const auto mean = [](std::vector<double>& values) {
    std::ranges::sort(values);
    values.resize(values.size() - values.size() / 100);
    return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
  };
  const double timing = mean(nanos.extract("").mapped());
  fmt::print("the timing, taken off the others: {:.0f} ns\n", timing);
  for (auto& [kind, values] : nanos) fmt::print("{}: {:.0f} ns\n", kind, mean(values) - timing);
}

bool MeasureProcess(double rate, Micros duration, bool keep_alive) {
  Rig rig;
  rig.collector().SetPlan(BusyPlan());
  rig.StartAgent();
  SleepFor(kSpanLength - SystemClock().Now() % kSpanLength);
  const SpanId first = SpanOf(SystemClock().Now());
  const Micros cpu_before = CpuTime(rig.agent().pid());
  const auto load = StartLoad(
      TestNetwork::kClient,
      {TestNetwork::kServerV4, Rig::kPort, rate, {keep_alive ? Answer::kShort : Answer::kShortAndWait}});
  SleepFor(duration);
  const LoadClient::Totals totals = load->Finish();
  const Micros cpu = CpuTime(rig.agent().pid()) - cpu_before;
  rig.AwaitSeal();

  uint64_t recorded = 0;
  uint64_t incomplete = 0;
  for (const Batch& batch : rig.collector().batches()) {
    if (batch.header.piece.span < first) continue;
    for (const ChannelRecord& channel : batch.channels) {
      recorded += channel.server_port == Rig::kPort ? channel.request_count : 0;
    }
    incomplete += batch.header.seal && batch.header.seal->lossy() ? 1 : 0;
  }
  const pb::AgentHealth health = rig.collector().health();
  fmt::print("requests: {} ({} a second); failed: {}; recorded: {}; incomplete spans: {}\n", totals.answered,
             totals.answered * kSecond / duration, totals.failed, recorded, incomplete);
  fmt::print("holds: {}; over 5 ms: {}; longest: {} us\nCPU: {:.2f}% of a core\n{}", health.holds(),
             health.overruns(), health.longest_hold_us(),
             100.0 * static_cast<double>(cpu) / static_cast<double>(duration), Memory(rig.agent().pid()));
  return recorded == totals.answered && totals.failed == 0 && incomplete == 0;
}

void MeasureRedis(int rounds) {
  constexpr const char* kPort = "6379";
  Rig rig;
  pb::HostPlan plan = BusyPlan();
  plan.set_channel_limit(5000);
  pb::InstancePlan& instance = *plan.mutable_instances(0);
  instance.mutable_listeners(0)->set_port(std::stoi(kPort));
  instance.mutable_on_requests()->set_share(kTrialChanceScale / 100);
  rig.collector().SetPlan(plan);
  const Process redis({.arguments = ripplemesh::CommandInNode(
                           TestNetwork::kServer, {"chrt", "-f", "2", "redis-server", "--port", kPort,
                                                  "--protected-mode", "no", "--save", ""}),
                       .log = "/dev/null"});
  ShellIn(TestNetwork::kServer, "timeout 10 sh -c 'until redis-cli ping; do sleep 0.1; done'");
  // Redis has one thread, so its CPU time for each request is what limits it. That includes both hooks when
  // the wire runs them on its CPU.
  const auto nanos_each = [&] {
    constexpr int kRequests = 100000;
    const Micros before = CpuTime(redis.pid());
    ShellIn(TestNetwork::kClient,
            fmt::format("chrt -f 2 redis-benchmark -h {} -t get -c 50 --threads 2 -n {}",
                        TestNetwork::kServerV4, kRequests));
    return static_cast<double>(CpuTime(redis.pid()) - before) * kNanosPerMicro / kRequests;
  };
  std::vector<double> alone;
  std::vector<double> losses;
  for (int round = 0; round < rounds; ++round) {
    alone.push_back(nanos_each());
    rig.StartAgent();
    losses.push_back(100 * (1 - alone.back() / nanos_each()));
    rig.agent().Stop();
  }
  std::ranges::sort(losses);
  fmt::print(
      "alone: {:.0f} requests a second of CPU\nlost with the agent: median {:.1f}%, quartiles {:.1f}% and "
      "{:.1f}%\n",
      1e9 / Median(alone), Median(losses), losses[losses.size() / 4], losses[losses.size() * 3 / 4]);

  // The counting itself adds a reading of the clock to each packet's time.
  rig.StartAgent();
  const Descriptor counting(CheckSystem(bpf_enable_stats(BPF_STATS_RUN_TIME), "timing BPF programs"));
  nanos_each();
  const pid_t agent = rig.agent().pid();
  fmt::print("by the kernel's counters: {:.0f} ns a packet\n",
             ProgramTotal(agent, "run_time_ns") / ProgramTotal(agent, "run_cnt"));
}

// Probes stand in for holds, at a hundred a second.
void MeasureHolds(const std::string& program, double rate, Micros duration) {
  pb::AgentConfig config;
  config.set_whole_records(true);
  Rig rig(TestNetwork::Wire::kEthernet, config);
  if (!program.empty()) rig.UseProgram(program);
  rig.collector().SetPlan(Rig::Plan(kSomeOdds, 0));
  LoadProcess load(TestNetwork::kClient, {TestNetwork::kServerV4, Rig::kPort, rate, {Answer::kShort}});
  rig.LaunchAgent();
  rig.Await("the agent", [&] { return rig.collector().health().boot() != 0; });
  const Micros cpu_before = CpuTime(rig.agent().pid());
  std::map<std::string, int> seconds;
  for (Micros time = 0; time < duration; time += kSecond) {
    SleepFor(kSecond);
    const pb::AgentHealth health = rig.collector().health();
    ++seconds[health.marking() ? fmt::format("{} us", health.hold_us() / 250 * 250)
                               : health.why_not_marking()];
  }
  const Micros cpu = CpuTime(rig.agent().pid()) - cpu_before;
  const LoadClient::Totals totals = load.Finish();
  rig.AwaitSeal();
  for (const Batch& batch : rig.collector().batches()) {
    for (const ChannelRecord& channel : batch.channels) {
      for (const Trial& trial : channel.trials) {
        if (trial.coin.marked)
          fmt::print(stderr, "{} {}\n", trial.coin.hold_us, trial.coin.held_us - trial.coin.hold_us);
      }
    }
  }
  const pb::AgentHealth health = rig.collector().health();
  fmt::print("requests: {}; holds: {}; over 5 ms: {}; CPU: {:.2f}% of a core\n", totals.answered,
             health.holds(), health.overruns(),
             100.0 * static_cast<double>(cpu) / static_cast<double>(duration));
  for (const auto& [state, count] : seconds) fmt::print("{} s: {}\n", count, state);
}

}  // namespace ripplemap
