#include "tests/agent/bench/costs.h"

#include <net/if.h>

#include <ctime>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "tests/agent/rig/bare_datapath.h"
#include "tests/agent/rig/rig.h"

namespace ripplemap {
namespace {

constexpr int kRepeats = 20000;  // their events fit in the ring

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

}  // namespace

void MeasurePackets() {
  const TestNetwork network;
  BareDatapath path;
  path.Plan(0, 0);
  const auto report = [&](const char* name, uint64_t nanos) {
    fmt::print("{}: {} ns\n", name, nanos);
    path.Events();
  };
  const Frame syn;
  path.Receive(syn);
  report("data in", path.Receive(Frame{.flags = TH_ACK, .payload_bytes = 1000}, kRepeats).nanos);
  report("data out", path.Send(syn.Answer(TH_ACK, 1000), kRepeats).nanos);
  report("datagram in", path.Receive(Frame{.udp = true}, kRepeats).nanos);
  report("SYN out", path.Send(syn.Answer(TH_SYN), kRepeats).nanos);
  report("FIN out", path.Send(syn.Answer(TH_ACK | TH_FIN), kRepeats).nanos);

  // A repeat would be no new request, so these are timed one by one, clock readings included.
  const auto singly = [&](const std::function<std::string(uint16_t)>& frame_from) {
    uint64_t total = 0;
    ripplemesh::VisitNode(TestNetwork::kServer, [&] {
      const int wire = static_cast<int>(if_nametoindex("wire"));
      for (uint16_t port = 1; port <= kRepeats; ++port)
        total += RunOnFrame(path.programs().entries().ingress.fd, frame_from(port), wire).nanos;
    });
    return total / kRepeats;
  };
  path.Plan(1, 0);
  path.Earn(kRepeats);
  report("SYN in, with a trial, singly",
         singly([](uint16_t port) { return Frame{.from_port = port}.Bytes(); }));
  report("a frame that is not IP, singly",
         singly([](uint16_t) { return std::string(kShortestPacketBytes, 0); }));
}

bool MeasureProcess(double rate, Micros duration) {
  Rig rig;
  rig.collector().SetPlan(Rig::Plan(1000, 0));
  rig.StartAgent();
  SleepFor(kSpanLength - SystemClock().Now() % kSpanLength);
  const SpanId first = SpanOf(SystemClock().Now());
  const Micros cpu_before = CpuTime(rig.agent().pid());
  const auto load =
      StartLoad(TestNetwork::kClient, {TestNetwork::kServerV4, Rig::kPort, rate, {Answer::kShortAndWait}});
  SleepFor(duration);
  const LoadClient::Totals totals = load->Finish();
  const Micros cpu = CpuTime(rig.agent().pid()) - cpu_before;
  rig.AwaitSeal();

  uint64_t recorded = 0;
  uint64_t incomplete = 0;
  for (const Batch& batch : rig.collector().batches()) {
    if (batch.header.piece.span < first) continue;
    for (const FlowRecord& flow : batch.flows) recorded += flow.ends.server_port == Rig::kPort ? 1 : 0;
    incomplete += batch.header.seal && batch.header.seal->lossy() ? 1 : 0;
  }
  const pb::AgentHealth health = rig.collector().health();
  fmt::print("connections: {} ({} a second); failed: {}; recorded: {}; incomplete spans: {}\n",
             totals.answered, totals.answered * kSecond / duration, totals.failed, recorded, incomplete);
  fmt::print("holds: {}; over 5 ms: {}; longest: {} us\nCPU: {:.2f}% of a core\n{}", health.holds(),
             health.overruns(), health.longest_hold_us(),
             100.0 * static_cast<double>(cpu) / static_cast<double>(duration), Memory(rig.agent().pid()));
  return recorded == totals.answered && totals.failed == 0 && incomplete == 0;
}

}  // namespace ripplemap
