// What the BPF programs record of hand-built frames.
#include <algorithm>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "roles/agent/kernel/wire_address.h"
#include "tests/agent/packet_fixture.h"
#include "tests/agent/rig/sockets.h"

namespace ripplemap {
namespace {

TEST_F(PacketTest, ARequestInASynCountsOnceItsServerHasTakenIt) {
  path_.Plan(0, 0);
  const Frame syn = {.payload_bytes = 100};
  path_.Receive(syn);
  EXPECT_EQ(Messages(), "");
  const Frame taken = syn.Answer(TH_SYN | TH_ACK);
  path_.Send(taken);
  path_.Send(taken);
  path_.Receive(taken.Answer(TH_ACK));
  path_.Send(taken.Then(kData, 10));
  EXPECT_EQ(Messages(), fmt::format("request 2, reply {}", taken.sequence + 1));
  EXPECT_EQ(path_.instance().requests, 1U);
}

TEST_F(PacketTest, ARequestInASynThatItsServerIgnoresCountsWhenItIsSentAgain) {
  path_.Receive({.payload_bytes = 100});
  const Frame ignored = Frame{}.Answer(TH_SYN | TH_ACK);
  path_.Send(ignored);
  EXPECT_EQ(Messages(), "");
  path_.Receive(ignored.Answer(kData, 100));
  EXPECT_EQ(Messages(), "request 2");
}

TEST_F(PacketTest, EachKindOfPacketGivesItsEvent) {
  struct Case {
    const char* name;
    Frame frame;
    std::optional<EventKind> event;
  };
  Descriptor datagrams;
  ripplemesh::VisitNode(TestNetwork::kServer, [&] { datagrams = Listen(Rig::kPort, SOCK_DGRAM); });
  const Frame v6 = {.from = TestNetwork::kClientV6, .to = TestNetwork::kServerV6};
  Frame v6_options = v6;
  v6_options.ip_options = true;
  v6_options.sequence = 2;
  const std::vector<Case> cases = {
      {"SYN", {}, kEventStart},
      {"the same SYN", {}, std::nullopt},
      {"IPv6 SYN", v6, kEventStart},
      {"SYN with IP options", {.sequence = 2, .ip_options = true}, kEventStart},
      {"SYN behind an extension header", v6_options, kEventStart},
      {"SYN with data", {.sequence = 3, .payload_bytes = 100}, kEventStart},
      {"SYN for another host", {.to = "10.9.0.77"}, std::nullopt},
      {"SYN-ACK", {.flags = TH_SYN | TH_ACK}, std::nullopt},
      {"data for no socket", {.flags = TH_ACK, .payload_bytes = 100}, std::nullopt},
      {"FIN", {.flags = TH_FIN | TH_ACK}, kEventEnd},
      {"RST", {.flags = TH_RST}, kEventEnd},
      {"datagram", {.payload_bytes = 30, .udp = true}, kEventRequest},
      {"empty datagram", {.udp = true}, kEventRequest},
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

TEST_F(PacketTest, DatagramsThatAcknowledgeALongReplyAreNoRequests) {
  Descriptor datagrams;
  ripplemesh::VisitNode(TestNetwork::kServer, [&] { datagrams = Listen(Rig::kPort, SOCK_DGRAM); });
  AllowHolds(1, 0);
  const Frame request = {.payload_bytes = 180, .udp = true};
  const auto requests_in_exchange = [&](size_t reply_bytes) {
    SleepFor(3 * kMillisecond);
    path_.Receive(request);
    for (int piece = 0; piece < 4; ++piece) {
      path_.Send(request.Answer(0, reply_bytes));
      path_.Receive(Frame{.payload_bytes = 35, .udp = true});
    }
    return std::ranges::count_if(
        path_.Events(), [](const Event& event) { return event.kind == kEventRequest && !event.extra_turn; });
  };
  for (int i = 0; i < 3; ++i) EXPECT_EQ(requests_in_exchange(1200), 1);
  EXPECT_EQ(path_.instance().trials, 3U);
  SleepFor(kOpeningUs);
  EXPECT_EQ(requests_in_exchange(1200), 1);
  EXPECT_EQ(path_.instance().requests, 2U);
  EXPECT_EQ(requests_in_exchange(100), 5);
}

TEST_F(PacketTest, AResetCompletesAConnectionOnlyIfItAcknowledgesTheServersAnswer) {
  const auto completes = [&](bool answered, uint8_t flags) {
    const Frame syn{.from_port = ++port_};
    const Frame answer = syn.Answer(TH_SYN | TH_ACK);
    path_.Receive(syn);
    if (answered) path_.Send(answer);
    path_.Receive(answer.Answer(flags));
    return std::ranges::count(path_.Events(), kEventEstablished, &Event::kind) > 0;
  };
  EXPECT_TRUE(completes(true, TH_RST | TH_ACK)) << "a balancer's check";
  EXPECT_FALSE(completes(true, TH_RST)) << "a half-open scan";
  EXPECT_FALSE(completes(false, TH_RST | TH_ACK)) << "the firewall dropped its SYN";
}

TEST_F(PacketTest, OnlyANewConnectionsPromptTurnsAreExtra) {
  Frame request = NewRequest();
  uint16_t bytes = 100;
  const auto is_extra = [&] {
    path_.Receive(request);
    const bool extra = path_.Events().back().extra_turn;
    const Frame reply = request.Answer(kData, 100);
    path_.Send(reply);
    request = reply.Answer(kData, ++bytes);  // one as long as the last would be a request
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

TEST_F(PacketTest, AMessageToAClientThatHasClosedIsNoAnswer) {
  const Frame request = NewRequest();
  path_.Receive(request);
  const Frame answer = request.Answer(kData, 48);
  path_.Send(answer);
  EXPECT_FALSE(path_.Events().back().extra_turn);
  const Frame quit = answer.Answer(kData | TH_FIN, 6);
  path_.Receive(quit);
  SleepFor(kMillisecond);
  path_.Send(quit.Answer(kData, 9));
  const Event goodbye = path_.Events().back();
  EXPECT_TRUE(goodbye.kind == kEventReply && goodbye.extra_turn);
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

// How many requests are recorded in the second of two rounds of these messages.
class QueryTest : public PacketTest {
 protected:
  size_t RequestsAmong(const std::vector<size_t>& lengths) {
    Frame last = Open(NewSyn());
    for (int round = 0; round < 2; ++round) {
      path_.Events();
      for (const size_t bytes : lengths) {
        last = last.Answer(kData, bytes);
        last.to_port == Rig::kPort ? path_.Receive(last) : path_.Send(last);
      }
    }
    return std::ranges::count_if(
        path_.Events(), [](const Event& event) { return event.kind == kEventRequest && !event.ping; });
  }
};

// Redis's "GET user:12345" has 30 bytes, and a Unix time in reply has 17.
TEST_F(QueryTest, ARowOfThemAsLongAsPingsIsRecorded) {
  EXPECT_EQ(RequestsAmong({90, 120, 30, 17, 30, 17, 30, 17}), 4);
}

TEST_F(QueryTest, AGrpcCallAsLongAsAPingLeavesThePingsUnrecorded) {
  EXPECT_LE(RequestsAmong({90, 120, 30, 17, 52, 120, 30, 17, 30, 120, 30, 17}), 3);
}

// The reply is as long as a ping would be under another version of TLS.
TEST_F(PacketTest, AServersPingsAreNoMessagesButItsRepliesAre) {
  Frame last = Open(NewSyn());
  for (int call = 0; call < 2; ++call) {
    Messages();
    for (const size_t bytes : {83, 52, 39, 59}) {
      last = last.Answer(kData, bytes);
      last.to_port == Rig::kPort ? path_.Receive(last) : path_.Send(last);
    }
  }
  EXPECT_EQ(Messages(), "request 124, reply 1164");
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

TEST_F(PacketTest, AHostMayHaveThousandsOfAddresses) {
  ShellIn(TestNetwork::kServer,
          "for i in $(seq 4200); do echo address add 10.96.$((i / 256)).$((i % 256))/32 dev lo; done | ip "
          "-batch -");
  ripplemesh::VisitNode(TestNetwork::kServer, [&] { path_.datapath().interfaces().Refresh(); });
  path_.Receive(Frame{.to = "10.96.16.104"});
  EXPECT_EQ(path_.Events().size(), 1U);
}

}  // namespace
}  // namespace ripplemap
