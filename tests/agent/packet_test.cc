// Runs the real BPF programs on hand-built frames.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <linux/pkt_cls.h>
#include <net/if.h>
#include <netinet/in.h>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/kernel_clocks.h"
#include "plumbing/base/packed_addresses.h"
#include "roles/agent/kernel/plan_loader.h"
#include "roles/agent/kernel/wire_address.h"
#include "tests/agent/rig/bare_datapath.h"
#include "tests/agent/rig/rig.h"
#include "tests/agent/rig/sockets.h"

namespace ripplemap {
namespace {

constexpr int kPassed = TC_ACT_UNSPEC;
constexpr int kHeld = TC_ACT_REDIRECT;
constexpr uint32_t kEven = 32768;
constexpr int kManyFlips = 100;  // that all show the same face has a chance of 1e-30
const Frame kV6 = {.from = TestNetwork::kClientV6, .to = TestNetwork::kServerV6};
constexpr uint8_t kData = TH_ACK | TH_PUSH;

class PacketTest : public testing::Test {
 protected:
  explicit PacketTest(Sensor sensor = Sensor::kOwners) : path_({.sensor = sensor}) {}

  Frame NewSyn() { return {.from_port = ++port_}; }
  // Makes a handshake, and returns the server's part of it. Answer() then gives the first request.
  Frame Open(const Frame& syn) {
    path_.Receive(syn);
    Frame answer = syn.Answer(TH_SYN | TH_ACK);
    path_.Send(answer);
    path_.Receive(answer.Answer(TH_ACK));
    return answer;
  }
  Frame NewRequest() { return Open(NewSyn()).Answer(kData, 100); }
  // Calls `attempt` until it says that a packet was held, and returns that.
  template <typename Attempt>
  Frame FindHeld(Attempt attempt) {
    for (int i = 0; i < kManyFlips; ++i) {
      const auto [frame, run] = attempt();
      if (run.verdict != kHeld) continue;
      // It never enters the line, so the hold must not fall overdue, however slow the test is.
      LineState line = path_.programs().line_state().Find(0).value();
      for (LaneRoute& route : line.routes) route.primed_ns += kHour * kNanosPerMicro;
      path_.programs().line_state().Set(0, line);
      return frame;
    }
    throw Error("nothing was held");
  }
  Frame HeldRequest() {
    return FindHeld([&] {
      const Frame request = NewRequest();
      return std::pair(request, path_.Receive(request));
    });
  }
  Frame HeldReply() {
    return FindHeld([&] {
      const Frame request = NewRequest();
      path_.Receive(request);
      return std::pair(request.Answer(kData, 10), path_.Send(request.Answer(kData, 10)));
    });
  }
  void AllowHolds(uint32_t request_odds, uint32_t reply_odds) {
    path_.Plan(request_odds, reply_odds);
    path_.Earn(1000000);
  }
  // Those since the last call, as "request 2, reply 1001".
  std::string Messages() {
    std::vector<std::string> messages;
    for (const Event& event : path_.Events()) {
      if (event.kind != kEventRequest && event.kind != kEventReply) continue;
      messages.push_back(fmt::format("{} {}", event.kind == kEventRequest ? "request" : "reply", event.name));
    }
    return fmt::format("{}", fmt::join(messages, ", "));
  }

  TestNetwork network_;
  BareDatapath path_;
  uint16_t port_ = 40000;
};

class ConnectionPacketTest : public PacketTest {
 protected:
  ConnectionPacketTest() : PacketTest(Sensor::kConnections) {}

  Frame HeldSyn() {
    return FindHeld([&] {
      const Frame syn = NewSyn();
      return std::pair(syn, path_.Receive(syn));
    });
  }
};

TEST_F(PacketTest, EachKindOfPacketGivesItsEvent) {
  struct Case {
    const char* name;
    Frame frame;
    std::optional<EventKind> event;
  };
  Descriptor datagrams;
  ripplemesh::VisitNode(TestNetwork::kServer, [&] { datagrams = Listen(Rig::kPort, SOCK_DGRAM); });
  Frame v6_options = kV6;
  v6_options.ip_options = true;
  v6_options.sequence = 2;
  const std::vector<Case> cases = {
      {"SYN", {}, kEventStart},
      {"the same SYN", {}, std::nullopt},
      {"IPv6 SYN", kV6, kEventStart},
      {"SYN with IP options", {.sequence = 2, .ip_options = true}, kEventStart},
      {"SYN behind an extension header", v6_options, kEventStart},
      {"SYN with data", {.sequence = 3, .payload_bytes = 100}, kEventStart},
      {"SYN for another host", {.to = "10.9.0.77"}, std::nullopt},
      {"SYN-ACK", {.flags = TH_SYN | TH_ACK}, std::nullopt},
      {"data for no socket", {.flags = TH_ACK, .payload_bytes = 100}, std::nullopt},
      {"FIN", {.flags = TH_FIN | TH_ACK}, kEventEnd},
      {"RST", {.flags = TH_RST}, kEventEnd},
      {"datagram", {.payload_bytes = 30, .udp = true}, kEventRequest},
      {"datagram for no socket", {.to_port = 9, .payload_bytes = 30, .udp = true}, std::nullopt},
  };
  for (const Case& test : cases) {
    SCOPED_TRACE(test.name);
    EXPECT_EQ(path_.Receive(test.frame).verdict, kPassed);
    const std::vector<Event> events = path_.Events();
    ASSERT_EQ(events.size(), test.event ? 1U : 0U);
    if (!test.event) continue;
    EXPECT_EQ(events[0].kind, *test.event);
    EXPECT_EQ(FromWire(events[0].tuple.client).ToString(), test.frame.from);
    EXPECT_EQ(events[0].tuple.server_port, test.frame.to_port);
  }
}

TEST_F(PacketTest, OnlyANewConnectionsPromptTurnsAreExtra) {
  Frame request = NewRequest();
  const auto is_extra = [&] {
    path_.Receive(request);
    const bool extra = path_.Events().back().extra_turn;
    const Frame reply = request.Answer(kData, 100);
    path_.Send(reply);
    request = reply.Answer(kData, 100);
    return extra;
  };
  // A stall of the test's own looks like a client's pause.
  for (bool prompt = false; !prompt;) {
    request = NewRequest();
    const Micros began = MonotonicNow();
    EXPECT_FALSE(is_extra());
    const bool extra = is_extra();
    prompt = MonotonicNow() - began < kOpeningPromptUs;
    EXPECT_TRUE(extra || !prompt);
  }
  SleepFor(kOpeningPromptUs + kMillisecond);
  EXPECT_FALSE(is_extra());
  EXPECT_FALSE(is_extra());
}

TEST_F(PacketTest, ALateEndOfATlsHandshakeIsExtra) {
  const Frame hello = NewRequest();
  path_.Receive(hello);
  path_.Send(hello.Answer(kData, 1000));
  SleepFor(kOpeningPromptUs + kMillisecond);
  path_.Receive(hello.Answer(kData, 1000).Answer(kData, 80));
  EXPECT_TRUE(path_.Events().back().extra_turn);
}

TEST_F(PacketTest, AnyMessageAfterTheAnswerMayBeAGoodbye) {
  const auto goodbye = [&](const Frame& frame) {
    SleepFor(kMillisecond);
    path_.Send(frame);
    return path_.Events().back().extra_turn != 0;
  };
  const Frame request = NewRequest();
  path_.Receive(request);
  const Frame head = request.Answer(kData, 24);
  const Frame body = head.Then(kData, 500);
  EXPECT_FALSE(goodbye(head));
  EXPECT_TRUE(goodbye(body));
  const Frame alert = body.Answer(kData, 24);
  path_.Receive(alert);
  EXPECT_TRUE(goodbye(alert.Answer(kData, 24)));
  EXPECT_TRUE(goodbye(alert.Answer(kData, 24).Then(kData, 69)));

  const Frame last_request = NewRequest();
  path_.Receive(last_request);
  const Frame answer = last_request.Answer(kData, 500);
  EXPECT_FALSE(goodbye(answer));
  Frame after_fin = answer.Then(kData, 24);
  after_fin.ack += 1;
  EXPECT_TRUE(goodbye(after_fin));
}

TEST_F(PacketTest, ACutOffHeaderPassesUnseen) {
  const std::string frame = Frame{}.Bytes();
  EXPECT_EQ(path_.Receive(frame.substr(0, frame.size() - 1)).verdict, kPassed);
  EXPECT_TRUE(path_.Events().empty());
}

TEST_F(PacketTest, AMessageStartsAtATurnOrAfterASilence) {
  const Frame request = NewRequest();
  path_.Receive(request.Then(TH_ACK));
  EXPECT_EQ(Messages(), "") << "a bare ACK";
  Frame unfinished = request;
  unfinished.flags = TH_ACK;
  path_.Receive(unfinished, 2);
  const Frame rest = request.Then(kData, 50);
  path_.Receive(rest);
  const Frame reply = rest.Answer(kData, 20);
  path_.Send(reply);
  SleepFor(kMillisecond);
  path_.Send(reply);
  const Frame push = reply.Then(kData, 20);
  path_.Send(push);
  EXPECT_EQ(Messages(), "request 2, reply 1001, reply 1021");
  path_.Receive(push.Answer(kData, 100).Then(kData, 100));
  EXPECT_EQ(Messages(), "request 152") << "its first packet was lost";
}

TEST_F(PacketTest, ThePingsAroundGrpcCallsAreNoMessages) {
  Frame last = Open(NewSyn());
  for (int call = 0; call < 2; ++call) {
    Messages();
    for (const size_t bytes : {90, 30, 17, 120, 30, 17}) {
      last = last.Answer(kData, bytes);
      last.to_port == Rig::kPort ? path_.Receive(last) : path_.Send(last);
    }
  }
  EXPECT_EQ(Messages(), "request 139, reply 1198");
}

TEST_F(PacketTest, TheAnswerToAServersPingIsAnExtraTurn) {
  Frame last = Open(NewSyn());
  const auto exchange = [&](size_t request_bytes, size_t reply_bytes) {
    path_.Receive(last = last.Answer(kData, request_bytes));
    path_.Send(last = last.Answer(kData, reply_bytes));
    const std::vector<Event> events = path_.Events();
    return std::ranges::any_of(events, [](const Event& event) { return event.extra_turn; });
  };
  exchange(90, 120);
  SleepFor(kOpeningPromptUs + kMillisecond);
  EXPECT_FALSE(exchange(90, 30));
  EXPECT_TRUE(exchange(17, 30));
  EXPECT_FALSE(exchange(17, 30));
}

TEST_F(PacketTest, TheFiftiethRequestIsTheFirstTrial) {
  path_.Plan(1, 0);
  for (int i = 0; i < 49; ++i) path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, 0U);
  path_.Receive(NewRequest());
  const Event event = path_.Events().back();
  EXPECT_EQ(event.odds, 1);
  EXPECT_GE(event.hold_us, kShortestHoldUs);
}

TEST_F(PacketTest, ABusyConnectionsEarningsAreLateButNeverStale) {
  path_.Plan(0, 0);
  Frame last = Open(NewSyn());
  const auto exchange = [&] {
    path_.Receive(last = last.Answer(kData, 100));
    path_.Send(last = last.Answer(kData, 10));
  };
  constexpr uint32_t kRequests = 3000;
  for (uint32_t i = 0; i < kRequests; ++i) exchange();
  const uint32_t busy = path_.instance().account.bytes.in_window.seen;
  EXPECT_GT(busy, 100 * kRequests / 8);
  EXPECT_LE(busy, 100 * kRequests);
  SleepFor(kBudgetTickUs);
  exchange();
  EXPECT_LE(path_.instance().account.bytes.in_window.seen, busy + 100);
}

TEST_F(PacketTest, AHeldRequestIsNotHeldAgainNorIsItsReply) {
  AllowHolds(kEven, kEven);
  const Frame request = HeldRequest();
  const InstanceState before = path_.instance();
  path_.Send(request.Answer(kData, 10));
  path_.Receive(request);
  EXPECT_EQ(path_.instance().requests, before.requests);
  EXPECT_EQ(path_.instance().trials, before.trials);
}

TEST_F(PacketTest, WhatWaitsBehindAHeldRequestIsPaidForOrEndsTheHold) {
  AllowHolds(kEven, 0);
  const Frame request = HeldRequest();
  SleepFor(kMillisecond);
  const Frame follower = request.Then(kData, 300);
  EXPECT_EQ(path_.Receive(follower).verdict, kHeld);
  EXPECT_EQ(path_.instance().account.requests.in_window.held, 2U);
  EXPECT_EQ(path_.instance().account.bytes.in_window.held, 400U);

  Frame last = follower;
  for (int i = 0; i < 10; ++i) path_.Receive(last = last.Then(kData, 300));
  EXPECT_EQ(path_.instance().account.requests.in_window.held, 4U) << "all that one client can pay for";
  EXPECT_EQ(path_.programs().counters().cut_holds, 1U);
}

TEST_F(PacketTest, AClientWhoseReplyWasSentAgainIsLeftAloneForAWhile) {
  AllowHolds(0, 0);
  const Frame request = NewRequest();
  path_.Receive(request);
  for (int sending = 0; sending < 2; ++sending) path_.Send(request.Answer(kData, 1400));
  path_.Plan(1, 0);
  path_.Earn(kResendDebt - 2);
  path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, 0U);
  path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, 1U);
}

TEST_F(PacketTest, AGreetingIsNoTrial) {
  AllowHolds(0, 1);
  const Frame greeting = Open(NewSyn()).Then(kData, 70);
  path_.Send(greeting);
  EXPECT_EQ(path_.instance().trials, 0U);
  path_.Receive(greeting.Answer(kData, 100));
  path_.Send(greeting.Answer(kData, 100).Answer(kData, 10));
  EXPECT_EQ(path_.instance().trials, 1U);
}

TEST_F(PacketTest, RepliesThatOpenLikeALongOneGetNoTrial) {
  path_.Plan(0, 1);
  const auto is_trial = [&](size_t first_bytes, size_t more_bytes) {
    const uint64_t before = path_.instance().trials;
    const Frame request = NewRequest();
    path_.Receive(request);
    Frame reply = request.Answer(TH_ACK, first_bytes);
    path_.Send(reply);
    for (size_t sent = 0; sent < more_bytes; sent += 1000) path_.Send(reply = reply.Then(TH_ACK, 1000));
    path_.Send(reply.Then(TH_ACK | TH_FIN));
    return path_.instance().trials > before;
  };
  // While nothing is earned nothing is held, so this one teaches for certain.
  EXPECT_FALSE(is_trial(200, 10000));
  path_.Earn(1000000);
  EXPECT_FALSE(is_trial(205, 0));
  EXPECT_TRUE(is_trial(400, 5000));
  EXPECT_TRUE(is_trial(400, 0));
}

TEST_F(PacketTest, PacketsFollowAHeldReplyEvenAfterTheLeaseEnds) {
  AllowHolds(0, kEven);
  const Frame reply = HeldReply();
  path_.datapath().RenewLease(0);
  path_.Events();
  EXPECT_EQ(path_.Send(reply.Then(TH_ACK | TH_FIN)).verdict, kHeld);
  EXPECT_TRUE(path_.Events().empty()) << "the connection ends only when its FIN leaves the line";
  EXPECT_EQ(path_.instance().holds, 1U);
}

TEST_F(PacketTest, NoTrialWithoutALeaseOrARuleOrForAnOddPacketOrASparedClient) {
  AllowHolds(kEven, 0);
  Frame odd = NewRequest();
  odd.ip_options = true;
  path_.Receive(odd);
  path_.datapath().RenewLease(0);
  path_.Receive(NewRequest());
  path_.datapath().RenewLease(MonotonicNow() + kHour);
  EXPECT_LE(path_.programs().control().lease_until_us, MonotonicNow() + Datapath::kLease);
  path_.programs().control().lease_until_us = MonotonicNow() + kHour;
  pb::HostPlan sparing = Rig::Plan(kEven, kEven);
  sparing.set_spared_clients(PackAddresses({Address::Parse(TestNetwork::kClientV4).value()}));
  path_.Plan(sparing);
  const Frame spared = NewRequest();
  path_.Receive(spared);
  path_.Send(spared.Answer(kData, 10));
  LoadPlan({}, path_.programs());
  path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().requests, 3U);
  EXPECT_EQ(path_.instance().trials, 0U);
}

TEST_F(PacketTest, AnInstanceKeepsItsAccountWhileItKeepsAListener) {
  AllowHolds(0, 0);
  pb::HostPlan plan = Rig::Plan(0, 0);
  plan.mutable_instances(0)->add_listeners()->set_port(81);
  path_.Plan(plan);
  plan.mutable_instances(0)->mutable_listeners()->DeleteSubrange(0, 1);
  path_.Plan(plan);
  EXPECT_EQ(path_.instance().account.requests.in_window.seen, 1000000U);
}

TEST_F(PacketTest, AnInstanceHasOneAccountWhetherOrNotItsContainerIsKnown) {
  pb::HostPlan listed = Rig::Plan(0, 0);
  listed.mutable_instances(0)->mutable_listeners(0)->set_address(TestNetwork::kServerV4);
  pb::HostPlan inside = listed;
  inside.mutable_instances(0)->mutable_listeners(0)->set_address("172.17.0.2");
  const std::vector<uint32_t> account = LoadPlan(inside, listed, path_.programs());
  LoadPlan({}, path_.programs());  // as after a restart
  EXPECT_EQ(LoadPlan(listed, path_.programs()), account);
  EXPECT_EQ(LoadPlan(inside, listed, path_.programs()), account);
}

TEST_F(PacketTest, ALineThatIsDownLosesNoPacket) {
  AllowHolds(kEven, 0);
  ShellIn(TestNetwork::kServer, "for lane in $(seq 0 7); do ip link set rmap-line$lane down; done");
  HeldRequest();  // redirected, but straight back to its interface
  EXPECT_EQ(path_.programs().counters().failed_holds, 1U);
}

TEST_F(PacketTest, ARingKeepsItsEventsWhereverItWrapsAndCountsWhatItDrops) {
  constexpr int kFitting = 60000;
  for (uint16_t lap = 1; lap <= 6; ++lap) {
    path_.Receive(Frame{.from_port = lap, .flags = TH_RST}, kFitting);
    const std::vector<Event> events = path_.Events();
    ASSERT_EQ(events.size(), kFitting);
    for (const Event& event : events) ASSERT_EQ(event.tuple.client_port, lap);
  }
  path_.Receive(Frame{.flags = TH_RST}, kEventSlots);
  const size_t kept = path_.Events().size();
  EXPECT_LT(kept, kEventSlots);
  EXPECT_EQ(kept + path_.programs().counters().dropped_events, kEventSlots);
}

TEST_F(ConnectionPacketTest, ARepeatedSynNeitherEarnsNorIsHeld) {
  AllowHolds(kEven, 0);
  const Frame syn = HeldSyn();
  const InstanceState before = path_.instance();
  path_.Send(syn.Answer(TH_RST | TH_ACK));
  // If the server still has an old connection from that port, the client resets it and sends its SYN again.
  path_.Send(syn.Answer(TH_ACK));
  path_.Receive(Frame{.from_port = syn.from_port, .flags = TH_RST, .sequence = 7777});
  for (int i = 0; i < kManyFlips; ++i) EXPECT_EQ(path_.Receive(syn).verdict, kPassed);
  EXPECT_EQ(path_.instance().requests, before.requests);
  EXPECT_EQ(path_.instance().trials, before.trials);
}

TEST_F(ConnectionPacketTest, OnlyTheFirstReplyIsATrialAndNeverAGreeting) {
  AllowHolds(0, 1);
  Frame last = Open(NewSyn()).Then(kData, 70);
  path_.Send(last);
  EXPECT_EQ(path_.instance().trials, 0U);
  for (int exchange = 0; exchange < 2; ++exchange) {
    path_.Receive(last = last.Answer(kData, 100));
    path_.Send(last = last.Answer(kData, 10));
    EXPECT_EQ(path_.instance().trials, 1U);
  }
  EXPECT_EQ(Messages(), "");
}

TEST_F(PacketTest, ANewInterfaceIsWatchedAndReportedAsAGap) {
  const auto refresh = [&] {
    bool missed = false;
    ripplemesh::VisitNode(TestNetwork::kServer, [&] { missed = path_.datapath().interfaces().Refresh(); });
    return missed;
  };
  ShellIn(TestNetwork::kServer, "ip link add extra type veth peer name other");
  EXPECT_FALSE(refresh());
  ShellIn(TestNetwork::kServer, "ip address add 10.8.0.1/24 dev extra");
  EXPECT_TRUE(refresh());
  EXPECT_FALSE(refresh());
  path_.Receive(Frame{.to = "10.8.0.1"});
  EXPECT_EQ(path_.Events().size(), 1U);
}

TEST_F(PacketTest, HeartbeatsPayForNoHoldOnALongerRequest) {
  path_.Plan(1, 0);
  for (int i = 0; i < 500; ++i) path_.Receive(Open(NewSyn()).Answer(kData, 6));
  const uint64_t on_heartbeats = path_.instance().trials;
  EXPECT_GT(on_heartbeats, 0U);
  for (int i = 0; i < 49; ++i) path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, on_heartbeats);
  path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, on_heartbeats + 1);
}

TEST_F(PacketTest, ARequestThatCrossesTwoPortsEarnsOnceAndEachHoldLeavesRoomForTheOther) {
  constexpr uint16_t kSecondPort = 81;
  constexpr uint32_t kRequests = 200;
  pb::HostPlan plan = Rig::Plan(kEven, 0);
  plan.mutable_instances(0)->mutable_on_requests()->set_longest_hold_us(kLongestHoldUs);
  plan.mutable_instances(0)->add_listeners()->set_port(kSecondPort);
  path_.Plan(plan);
  for (uint32_t i = 0; i < kRequests; ++i) {
    for (const uint16_t port : {Rig::kPort, kSecondPort}) {
      path_.Receive(Open({.from_port = ++port_, .to_port = port}).Answer(kData, 100));
      LineState line = path_.programs().line_state().Find(0).value();
      std::ranges::fill(line.injector.lanes, Lane{});  // nothing comes back from the line here
      path_.programs().line_state().Set(0, line);
    }
  }
  EXPECT_GT(path_.instance().holds, 0U);
  EXPECT_LE(path_.instance().holds, kRequests / 50);
  for (const Event& event : path_.Events()) EXPECT_LE(event.hold_us, kPairedHoldUs);
}

TEST_F(PacketTest, PingsDoNotMakeALongRequestCountAsMany) {
  // Whether a request of 1,000 bytes can be a trial, behind an unanswered message of `asked` bytes.
  const auto is_trial = [&](size_t asked, size_t answered) {
    AllowHolds(0, 0);
    Frame last = Open(NewSyn());
    path_.Receive(last = last.Answer(kData, 1000));
    path_.Send(last = last.Answer(kData, answered));
    path_.Receive(last = last.Answer(kData, 1000));
    SleepFor(kMillisecond);
    path_.Receive(last = last.Then(kData, asked));
    SleepFor(3 * kMillisecond);
    path_.Plan(1, 0);
    const uint64_t before = path_.instance().trials;
    path_.Receive(last.Then(kData, 1000));
    return path_.instance().trials > before;
  };
  EXPECT_TRUE(is_trial(17, 17));
  EXPECT_TRUE(is_trial(39, 52)) << "in TLS, after a window update";
  EXPECT_FALSE(is_trial(17, 20)) << "this server sends no pings";
  EXPECT_FALSE(is_trial(39, 17));
}

TEST_F(PacketTest, ALineWithoutItsExitTakesNoPacketAndIsMended) {
  AllowHolds(kEven, 0);
  ripplemesh::VisitNode(TestNetwork::kServer, [&] {
    BestHooks().Detach(static_cast<int>(if_nametoindex(DelayLine::kExitName)), Hook::kEgress,
                       path_.programs().entries().line_exit.id);
  });
  HeldRequest();  // redirected, but straight back to its interface
  EXPECT_EQ(path_.programs().counters().failed_holds, 1U);
  ripplemesh::VisitNode(TestNetwork::kServer, [&] { path_.datapath().MendLine(); });
  HeldRequest();
  EXPECT_EQ(path_.programs().counters().failed_holds, 1U);
}

TEST_F(PacketTest, NeitherHalfOfASplitInstanceInheritsItsEarningsAndBothKeepItsHolds) {
  pb::HostPlan whole = Rig::Plan(kEven, 0);
  whole.mutable_instances(0)->add_listeners()->set_port(81);
  path_.Plan(whole);
  path_.Earn(1000000);
  HeldRequest();
  pb::HostPlan split = Rig::Plan(kEven, 0);
  split.add_instances()->add_listeners()->set_port(81);
  for (const uint32_t id : LoadPlan(split, path_.programs())) {
    EXPECT_THAT(path_.programs().instances().Find(id).value().state.account.requests.in_window,
                testing::FieldsAre(0, 1));
  }
}

TEST_F(PacketTest, AHostMayHaveThousandsOfAddresses) {
  ShellIn(TestNetwork::kServer,
          "for i in $(seq 4200); do echo address add 10.96.$((i / 256)).$((i % 256))/32 dev lo; done | ip "
          "-batch -");
  ripplemesh::VisitNode(TestNetwork::kServer, [&] { path_.datapath().interfaces().Refresh(); });
  path_.Receive(Frame{.to = "10.96.16.104"});
  EXPECT_EQ(path_.Events().size(), 1U);
}

// The client's host is exempt. The call is from an address that neither the catalog nor its interfaces have.
TEST(KnownIssue, AnExemptHostsUnlistedContainerIsHeldElsewhere) {
  const TestNetwork network;
  BareDatapath path({.sensor = Sensor::kConnections});
  pb::HostPlan plan = Rig::Plan(kEven, 0);
  plan.set_spared_clients(PackAddresses({Address::Parse(TestNetwork::kClientV4).value()}));
  path.Plan(plan);
  path.Earn(1000000);
  path.Receive(Frame{.from = "10.9.0.99"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(path.instance().trials, 0U), "");
}

TEST_F(PacketTest, AHeldPacketOfTwoRepliesIsChargedAsTwo) {
  AllowHolds(0, kEven);
  FindHeld([&] {
    const Frame first = NewRequest();
    path_.Receive(first);
    SleepFor(kMillisecond);
    const Frame second = first.Then(kData, 100);
    path_.Receive(second);
    const Frame both_replies = second.Answer(kData, 20);
    return std::pair(both_replies, path_.Send(both_replies));
  });
  EXPECT_EQ(path_.instance().account.requests.in_window.held, 2U);
}

TEST_F(PacketTest, AMalformedPlanIsRefused) {
  pb::HostPlan plan = Rig::Plan(1, 1);
  plan.mutable_instances(0)->mutable_on_replies(0)->add_client_addresses("nowhere");
  EXPECT_THROW(LoadPlan(plan, path_.programs()), Error);
}

}  // namespace
}  // namespace ripplemap
