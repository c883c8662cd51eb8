// Pulses through the real programs and the real delay line.
#include <gmock/gmock.h>
#include <poll.h>

#include "engine/pulse/pulser_io.h"
#include "plumbing/base/packed_addresses.h"
#include "roles/agent/pulse_logs.h"
#include "tests/agent/packet_fixture.h"
#include "tests/agent/rig/cpu_limit.h"
#include "tests/agent/rig/sockets.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

constexpr uint32_t kOdds = 1300;

PulseRule Coins() { return PulseRulesOf(Rig::PulsePlan(kOdds).instances(0)).latest; }

// Sets the injector's clock forward to the start of the next such slot, which it returns.
uint64_t EnterSlot(BareDatapath& path, bool marked) {
  volatile uint64_t& offset_us = path.programs().control().wall_offset_us;
  const PulseRule coins = Coins();
  uint64_t slot = SlotOf(MonotonicNow() + offset_us) + 1;
  while ((PulseHold(&coins, slot) != 0) != marked) ++slot;
  offset_us = slot * kPulseSpanUs / kSlotsPerSpan + 1 - MonotonicNow();
  return slot;
}

PulseLog LogOf(const std::vector<Event>& events, uint64_t slot) {
  PulseLogs logs;
  std::map<uint64_t, uint16_t> held_us;
  for (const Event& event : events) {
    logs.Add(event);
    if (event.kind == kEventRelease) held_us[event.time_ns] = event.detail;
  }
  const auto span = static_cast<SpanId>(slot / kSlotsPerSpan);
  return logs.Take(span, [&](uint64_t time_ns) { return held_us[time_ns]; })[Coins().service];
}

class PulsePacketTest : public PacketTest {
 protected:
  PulsePacketTest() { path_.Plan(plan_); }

  // What became of a request in a marked slot.
  std::string Fate() {
    const Frame request = NewRequest();
    const uint64_t slot = EnterSlot(path_, true);
    const bool held = path_.Receive(request).verdict == kHeld;
    const bool took_part = LogOf(path_.Events(), slot).took_part[slot % kSlotsPerSpan];
    return fmt::format("{}, {}", took_part ? "trial" : "no trial", held ? "held" : "passed");
  }

  pb::HostPlan plan_ = Rig::PulsePlan(kOdds);
};

TEST_F(PulsePacketTest, TakesPartOnlyOnceItCanPayAndLogsShamsToo) {
  EXPECT_EQ(Fate(), "no trial, passed");
  path_.Earn(1000);
  EXPECT_EQ(Fate(), "trial, held");
  const Frame request = NewRequest();
  const uint64_t slot = EnterSlot(path_, false);
  EXPECT_EQ(path_.Receive(request).verdict, kPassed);
  const PulseLog log = LogOf(path_.Events(), slot);
  EXPECT_TRUE(log.took_part[slot % kSlotsPerSpan]);
  EXPECT_TRUE(log.marks.empty());
  EXPECT_EQ(log.requests, 1U);
  EXPECT_EQ(log.odds, kOdds);
  EXPECT_EQ(log.coin_id, Coins().coin_id);
}

TEST_F(PulsePacketTest, TakesNoPartWithoutALeaseAnOrderOrABudget) {
  path_.Earn(1000);
  const uint64_t lease = path_.programs().control().lease_until_us;
  path_.datapath().RenewLease(0);
  EXPECT_EQ(Fate(), "no trial, passed");
  path_.programs().control().lease_until_us = lease;
  path_.Plan(0, 0);
  EXPECT_EQ(Fate(), "no trial, passed");
  plan_.mutable_instances(0)->set_budget_ppm(0);
  path_.Plan(plan_);
  EXPECT_EQ(Fate(), "no trial, passed");
  path_.Plan(Rig::PulsePlan(kOdds));
  EXPECT_EQ(Fate(), "trial, held");
}

TEST_F(PulsePacketTest, ALeaseThatEndsWithinAMarkedSlotEndsItsHolds) {
  path_.Earn(1000);
  const std::array requests = {NewRequest(), NewRequest()};
  EnterSlot(path_, true);
  ASSERT_EQ(path_.Receive(requests[0]).verdict, kHeld);
  path_.datapath().RenewLease(0);
  EXPECT_EQ(path_.Receive(requests[1]).verdict, kPassed);
}

TEST_F(PulsePacketTest, SparesExemptClientsAndItsOwn) {
  path_.Earn(1000);
  const std::string client = PackAddresses({Address::Parse(TestNetwork::kClientV4).value()});
  plan_.set_spared_clients(client);
  path_.Plan(plan_);
  EXPECT_EQ(Fate(), "no trial, passed");
  // Where slots are crowded they are trials even so.
  std::vector<Frame> crowd;
  for (int i = 0; i < 2 * kCrowdThatBearsALoss; ++i) crowd.push_back(NewRequest());
  EnterSlot(path_, false);
  for (const Frame& request : crowd) path_.Receive(request);
  EXPECT_EQ(Fate(), "trial, passed");
  plan_.clear_spared_clients();
  plan_.mutable_instances(0)->mutable_own_clients()->set_addresses(client);
  path_.Plan(plan_);
  path_.Earn(1000);
  EXPECT_EQ(Fate(), "no trial, passed");
}

TEST_F(PulsePacketTest, OneClientGetsFourHoldsInARowAtMost) {
  path_.Earn(1000000);
  for (int i = 0; i < 20; ++i) {
    Fate();
    path_.programs().line_state().Set(0, {.layout = kStateLayout});  // as if it had come back
  }
  EXPECT_EQ(path_.instance().holds, 4U);
}

TEST_F(PulsePacketTest, PassesUnsureClientsThoughTheyEarn) {
  path_.Earn(1000);
  pb::OwnClients& unsure = *plan_.mutable_instances(0)->mutable_own_clients()->mutable_unsure();
  unsure.set_addresses(PackAddresses({Address::Parse(TestNetwork::kClientV4).value()}));
  path_.Plan(plan_);
  EXPECT_EQ(Fate(), "no trial, passed");
  EXPECT_EQ(path_.instance().account.requests.in_window.seen, 1001U);
  unsure.set_addresses(PackAddresses({Address::FromV4(0x0b000001)}));
  unsure.set_all(true);
  path_.Plan(plan_);
  EXPECT_EQ(Fate(), "no trial, passed");
  unsure.set_all(false);
  path_.Plan(plan_);
  EXPECT_EQ(Fate(), "trial, held");
}

TEST_F(PulsePacketTest, NeitherTheReplyNorTheNextRequestOfAHeldOneIsHeld) {
  *plan_.mutable_instances(0)->mutable_on_replies() = Rig::Plan(0, kEven).instances(0).on_replies();
  path_.Plan(plan_);
  path_.Earn(100000);
  const Frame request = NewRequest();
  EnterSlot(path_, true);
  ASSERT_EQ(path_.Receive(request).verdict, kHeld);
  path_.programs().line_state().Set(0, {.layout = kStateLayout});  // as if it had come back
  const Frame reply = request.Answer(kData, 10);
  path_.Send(reply);
  EXPECT_EQ(path_.instance().trials, 0U);
  EnterSlot(path_, true);
  EXPECT_EQ(path_.Receive(reply.Answer(kData, 100)).verdict, kPassed);
}

// It has three times as many requests as the line has lanes, each from a client of its own.
TEST(PulseBurstTest, IsHeldWholeAndEachHoldIsTimed) {
  constexpr uint32_t kBurst = 3 * kLaneCount;
  const CpuLimit one_cpu(1);
  const TestNetwork network;
  Descriptor listener;
  VisitNode(kServer, [&] { listener = Listen(Rig::kPort); });
  ShellIn(kClient, "ip route add local 10.9.1.0/24 dev lo");
  ShellIn(kServer, fmt::format("ip route add 10.9.1.0/24 via {}", TestNetwork::kClientV4));
  BareDatapath path;
  path.Plan(Rig::PulsePlan(kOdds));
  uint64_t slot = 0;
  std::vector<Descriptor> clients;
  const auto add_client = [&](int type) {
    const Address own = Address::FromV4(0x0a090101 + clients.size());
    clients.push_back(Connect(TestNetwork::kServerV4, Rig::kPort, type, 0, own));
  };
  VisitNode(kClient, [&] {
    Connect(TestNetwork::kServerV4, Rig::kPort);
    const Descriptor first(accept(listener.get(), nullptr, nullptr));
    while (clients.size() < kBurst) add_client(SOCK_STREAM);
    path.Earn(1000000);
    path.Events();
    slot = EnterSlot(path, true);
    for (const Descriptor& client : clients) CheckSystem(send(client.get(), "request", 7, 0), "send");
  });
  std::vector<Descriptor> served;
  while (served.size() < kBurst)
    served.emplace_back(CheckSystem(accept(listener.get(), nullptr, nullptr), "accept"));
  for (const Descriptor& socket : served) {
    pollfd ready{.fd = socket.get(), .events = POLLIN};
    EXPECT_EQ(poll(&ready, 1, 1000), 1);
  }

  const std::vector<Event> events = path.Events();
  const PulseLog log = LogOf(events, slot);
  ASSERT_EQ(log.marks.size(), 1U);
  EXPECT_EQ(log.marks[0].requests, kBurst);
  EXPECT_EQ(log.marks[0].held, kBurst);
  EXPECT_GT(log.marks[0].held_us, kBurst * kShortestHoldUs);
  EXPECT_EQ(path.instance().account.requests.in_window.held, kBurst);
  EXPECT_EQ(std::ranges::count(events, kEventRelease, &Event::kind), kBurst);
  const auto is_held = [&](const Event& event) {
    return event.kind == kEventRequest && event.marked != 0 && event.odds == 0;
  };
  EXPECT_EQ(std::ranges::count_if(events, is_held), kBurst);
  EXPECT_EQ(path.programs().counters().failed_holds, 0U);
  EXPECT_EQ(ShellIn(kClient, "awk '/^Tcp: [0-9]/ { printf $13 }' /proc/net/snmp"), "0") << "retransmissions";
}

}  // namespace
}  // namespace ripplemap
