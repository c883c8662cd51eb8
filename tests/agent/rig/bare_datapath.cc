#include "tests/agent/rig/bare_datapath.h"

#include <net/if.h>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/plan_loader.h"
#include "roles/agent/kernel/wire_address.h"
#include "tests/agent/rig/rig.h"

namespace ripplemap {

using ripplemesh::VisitNode;

BareDatapath::BareDatapath(Datapath::Options options) : options_(std::move(options)) { Restart(); }

void BareDatapath::Restart() {
  VisitNode(TestNetwork::kServer, [&] {
    datapath_.emplace(options_);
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
  for (const RuleKey& key : programs().rules().Keys(kMaxRules)) {
    TrialRule rule = programs().rules().Find(key).value();
    const pb::InstancePlan& first = plan.instances(0);
    if (key.instance != instance_) continue;
    rule.odds = (key.kind == kTrialOnRequest ? first.on_requests() : first.on_replies(0).rule()).odds();
    programs().rules().Set(key, rule);
  }
  programs().RefreshRules();
}

void BareDatapath::Earn(uint32_t requests) {
  constexpr uint32_t kRequestBytes = 1000;
  InstanceState state = instance();
  const uint64_t steady = MonotonicNow();
  const BudgetTime now = {steady, steady + programs().control().wall_offset_us};
  const CreditKey client{ToWire(Address::Parse(TestNetwork::kClientV4).value()), instance_};
  Balance balance = programs().credits().Find(client).value_or(Balance{});
  CreditEarn(&balance.message_credit, requests);
  for (uint32_t size_class = 0; size_class <= kPushClass; ++size_class) {
    AccountAdvance(&state.account, now, size_class);
    if (size_class > 0) BudgetEarn(&state.account.sizes[size_class], now, requests);
  }
  AccountEarn(&state.account, &balance.credit, now,
              {.requests = requests, .messages = requests, .bytes = requests * kRequestBytes});
  programs().instances().Set(instance_, {.state = state});
  programs().credits().Set(client, balance);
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
