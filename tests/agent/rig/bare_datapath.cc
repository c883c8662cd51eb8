#include "tests/agent/rig/bare_datapath.h"

#include <net/if.h>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/plan_loader.h"
#include "roles/agent/kernel/wire_address.h"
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
  datapath_->SetRoom(kHoldLimitUs);
}

BareDatapath::~BareDatapath() {
  VisitNode(TestNetwork::kServer, [&] { datapath_.reset(); });
}

void BareDatapath::Plan(uint32_t request_odds, uint32_t reply_odds) {
  Plan(Rig::Plan(request_odds, reply_odds));
}

void BareDatapath::Plan(const pb::HostPlan& plan) {
  instance_ = LoadPlan(plan, programs()).at(0);
  ports_.clear();
  for (const pb::InstancePlan::Socket& socket : plan.instances(0).listeners()) ports_.insert(socket.port());
}

void BareDatapath::Earn(uint32_t requests) { Earn(instance(), requests, 0); }

void BareDatapath::Earn(InstanceState state, uint32_t requests, uint32_t port_offset) {
  constexpr uint32_t kRequestBytes = 1000;
  const uint64_t steady = MonotonicNow();
  const BudgetTime now = {steady, steady + programs().control().wall_offset_us};
  const CreditKey client{ToWire(Address::Parse(TestNetwork::kClientV4).value()), instance_};
  int32_t credit = programs().credits().Find(client).value_or(0);
  AccountAdvance(&state.account, now);
  AccountEarn(&state.account, &credit, now, {.requests = requests, .bytes = requests * kRequestBytes});
  for (uint32_t index = 0; index < kAlikeBudgets; ++index) AlikeAdvance(&state.alike, index, now);
  for (Budget& size : state.alike.sizes) BudgetEarn(&size, now, requests);
  for (const uint16_t number : ports_) {
    BudgetEarn(&state.alike.ports[AlikeTakePort(&state.alike, number + port_offset, now)], now, requests);
  }
  programs().instances().Set(instance_, {.state = state});
  programs().credits().Set(client, credit);
}

void BareDatapath::EarnByOwnCalls(uint32_t requests) {
  InstanceState state = instance();
  state.alike = {};
  Earn(state, requests, kOwnCalls);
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
  programs().events().Read([&](const Event& event) { events.push_back(event); });
  return events;
}

uint64_t BareDatapath::Overruns() {
  datapath_->overruns().Poll(MonotonicNow());
  return datapath_->overruns().total();
}

InstanceState BareDatapath::instance() { return programs().instances().Find(instance_).value().state; }

}  // namespace ripplemap
