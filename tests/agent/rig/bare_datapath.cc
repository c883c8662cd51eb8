#include "tests/agent/rig/bare_datapath.h"

#include <net/if.h>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/plan_loader.h"
#include "tests/agent/rig/rig.h"

namespace ripplemap {

using ripplemesh::VisitNode;

BareDatapath::BareDatapath(const Datapath::Options& options) {
  VisitNode(TestNetwork::kServer, [&] {
    datapath_.emplace(options);
    wire_ = static_cast<int>(if_nametoindex("wire"));
  });
  const Micros now = MonotonicNow();
  programs().control().wall_offset_us = kMinute + kSecond - now % kMinute;
  programs().control().lease_until_us = now + kHour;
}

BareDatapath::~BareDatapath() {
  VisitNode(TestNetwork::kServer, [&] { datapath_.reset(); });
}

void BareDatapath::Plan(uint32_t start_odds, uint32_t reply_odds) {
  LoadPlan(Rig::Plan(start_odds, reply_odds), programs());
}

void BareDatapath::Earn(uint32_t requests) {
  Instance state = instance();
  const uint64_t steady = MonotonicNow();
  const BudgetTime now = {steady, steady + programs().control().wall_offset_us};
  BudgetAdvance(&state.budget, now);
  BudgetEarn(&state.budget, now, requests);
  programs().budgets().Set(Rig::kPort, state);
}

FrameRun BareDatapath::Receive(const Frame& frame, int repeats) { return Receive(frame.Bytes(), repeats); }

FrameRun BareDatapath::Receive(const std::string& bytes, int repeats) {
  return Run(programs().entries().ingress, bytes, repeats);
}

FrameRun BareDatapath::Send(const Frame& frame, int repeats) {
  return Run(programs().entries().egress, frame.Bytes(), repeats);
}

FrameRun BareDatapath::Run(ProgramHandle program, const std::string& bytes, int repeats) const {
  FrameRun run;
  VisitNode(TestNetwork::kServer, [&] { run = RunOnFrame(program.fd, bytes, wire_, repeats); });
  return run;
}

std::vector<Event> BareDatapath::Events() {
  std::vector<Event> events;
  programs().ReadEvents([&](const Event& event) { events.push_back(event); });
  return events;
}

Instance BareDatapath::instance() { return programs().budgets().Find(Rig::kPort).value_or(Instance{}); }

}  // namespace ripplemap
