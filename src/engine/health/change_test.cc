// From a host's messages to the judgement of an edge.
#include "engine/health/change.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "engine/catalog/test_leases.h"
#include "engine/health/health_book.h"
#include "engine/health/health_meter.h"

namespace ripplemap {
namespace {

constexpr ServiceId kCaller = 0;
constexpr ServiceId kCallee = 1;
constexpr Micros kNever = -1;

class ChangeTest : public testing::Test {
 protected:
  // One call on the connection with this port, this long from now.
  void Call(Micros after, Micros latency, uint16_t port, TurnKind turn = TurnKind::kRequest) {
    requests_.emplace(now_ + after, Message{.connection = port, .turn = turn});
    if (latency != kNever) replies_.emplace(now_ + after + latency, Message{.connection = port});
  }
  // Ten calls a second, on a pool.
  void CallSteadily(Micros length, Micros latency = kMillisecond) {
    for (Micros at = 0; at < length; at += kSecond / 10) Call(at, latency, at / (kSecond / 10) % 8);
    Pass(length);
  }
  // Each of so many clients asks again as soon as it is answered.
  void Poll(Micros length, uint16_t clients, Micros patience) {
    for (uint16_t port = 0; port < clients; ++port) {
      for (Micros at = port * kSecond; at < length; at += patience + kMillisecond) Call(at, patience, port);
    }
  }

  void Pass(Micros length, bool reported = true) {
    for (const Micros end = now_ + length; now_ < end; now_ += kSpanLength) {
      Channel channel = {.inbound = outside_, .service = kCallee, .owner = 1, .udp = udp_};
      Take(requests_, channel.requests);
      Take(replies_, channel.replies);
      channel.peers = {
          {.host = outside_ ? kNoHost : 1, .requests = static_cast<uint32_t>(channel.requests.size())}};
      channel.uses = {{.doubt = doubt_}};
      span_.span = SpanOf(now_);
      span_.channels.assign(channel.requests.size() + channel.replies.size() > 0, channel);
      if (reported) {
        meter_.Add(span_, {.ended = &ended_});
        if (const auto window = meter_.TakeWindow(span_.span)) book_.Add(0, *window, now_);
      }
      book_.Advance(now_);
      ended_.clear();
    }
  }

  const pb::Change& change() const { return *book_.Find(outside_ ? kOutsideClients : kCaller, kCallee); }
  pb::Change::Kind kind() const { return change().kind(); }

  HostSpan span_ = {.host = 0, .sensor = Sensor::kOwners, .owners = {{}, {.services = {kCaller}}}};
  EndedPorts ended_;
  Doubt doubt_ = Doubt::kConfirmed;
  bool udp_ = false;
  bool outside_ = false;
  ChangeBook book_;

 private:
  void Take(std::multimap<Micros, Message>& from, std::vector<Message>& to) const {
    for (; !from.empty() && from.begin()->first < now_ + kSpanLength; from.erase(from.begin()))
      to.emplace_back(from.begin()->second).at = static_cast<Offset>(from.begin()->first - now_);
  }

  Micros now_ = kDay;
  std::multimap<Micros, Message> requests_;
  std::multimap<Micros, Message> replies_;
  HealthMeter meter_;
};

TEST_F(ChangeTest, AFullPoolIsUnansweredThoughItSendsNothingMore) {
  CallSteadily(3 * kMinute);
  EXPECT_EQ(kind(), pb::Change::NONE);
  for (uint16_t port = 0; port < 8; ++port) Call(0, 20 * kMinute, port);
  Pass(kMinute);
  EXPECT_EQ(kind(), pb::Change::UNANSWERED);
  EXPECT_EQ(change().windows(), 6);
  EXPECT_EQ(Waiting(change().now()), 8);
  EXPECT_FLOAT_EQ(change().now().oldest_s(), 60);
  Pass(18 * kMinute);
  EXPECT_EQ(kind(), pb::Change::UNANSWERED);
}

TEST_F(ChangeTest, AHangOutlastsAGapInTheRecordsAndEndsWithAnAnswer) {
  CallSteadily(3 * kMinute);
  Call(0, kNever, 0);
  Pass(kWindow * 2);
  Pass(kSpanLength, /*reported=*/false);
  Pass(kMinute + kSpanLength);
  EXPECT_EQ(Waiting(change().now()), 0);
  EXPECT_EQ(kind(), pb::Change::UNANSWERED);
  CallSteadily(kWindow);
  EXPECT_EQ(kind(), pb::Change::NONE);
}

TEST_F(ChangeTest, ARequestWhoseClientGaveUpIsUnansweredAndNoLongerWaiting) {
  CallSteadily(3 * kMinute);
  for (uint16_t port = 100; port < 110; ++port)
    Call(0, kNever, ended_.emplace_back(port), TurnKind::kOpening);
  CallSteadily(kWindow);
  EXPECT_EQ(kind(), pb::Change::UNANSWERED);
  EXPECT_EQ(change().now().unanswered(), 10);
  EXPECT_EQ(Waiting(change().now()), 0);
}

TEST_F(ChangeTest, OneStuckRequestAmongManyIsCountedButIsNoChange) {
  CallSteadily(3 * kMinute);
  Call(0, kNever, 100);
  CallSteadily(kMinute);
  EXPECT_EQ(Waiting(change().now()), 1);
  EXPECT_EQ(kind(), pb::Change::NONE);
}

TEST_F(ChangeTest, LongPollsAreNoChangeUntilTheyOutlastTheirUsualTime) {
  Poll(10 * kMinute, 5, 25 * kSecond);
  for (int window = 0; window < 55; ++window) {
    Pass(kWindow);
    ASSERT_EQ(kind(), pb::Change::NONE) << window;
  }
  for (uint16_t port = 100; port < 120; ++port) Call(0, 25 * kSecond, port);
  for (int window = 0; window < 6; ++window) {
    Pass(kWindow);
    ASSERT_EQ(kind(), pb::Change::NONE) << "more clients are no trouble";
  }
  for (uint16_t port = 0; port < 5; ++port) Call(kWindow, kNever, port);
  Pass(2 * kMinute);
  EXPECT_EQ(kind(), pb::Change::UNANSWERED);
}

TEST_F(ChangeTest, MessagesThatGoOneWayNeverHang) {
  for (int window = 0; window < 100; ++window) {
    CallSteadily(kWindow, kNever);
    ASSERT_EQ(kind(), pb::Change::NONE) << window;
  }
}

TEST_F(ChangeTest, GoodbyesThatComeLateAreNoFailure) {
  for (int window = 0; window < 20; ++window) {
    for (uint16_t port = 0; port < 40; ++port) {
      Call(port * kSecond / 10, kMillisecond, ended_.emplace_back(port), TurnKind::kOpening);
      Call(port * kSecond / 10 + kSecond / 20, kNever, port,
           window < 18 ? TurnKind::kExtra : TurnKind::kRequest);
    }
    Pass(kWindow);
    ASSERT_EQ(change().now().unanswered(), window < 18 ? 0 : 40);
    ASSERT_EQ(kind(), pb::Change::NONE) << window;
  }
}

TEST_F(ChangeTest, DatagramsAndOutsideClientsGoUnansweredToo) {
  udp_ = outside_ = true;
  CallSteadily(3 * kMinute);
  CallSteadily(kWindow * 2, kNever);
  EXPECT_EQ(kind(), pb::Change::UNANSWERED);
  EXPECT_GT(change().now().unanswered(), 0);
}

TEST_F(ChangeTest, AUnixServerThatWritesNothingIsKnownByItsPath) {
  span_.owners.push_back({.services = {kCallee}});
  span_.unix_writes = {{.path = "/run/app", .client = 1, .server = 2, .requests = 50, .replies = 50}};
  Pass(3 * kMinute);
  EXPECT_EQ(kind(), pb::Change::NONE);
  span_.unix_writes = {{.path = "/run/app", .client = 1, .requests = 50}};
  Pass(kWindow);
  EXPECT_EQ(kind(), pb::Change::UNANSWERED);
}

TEST_F(ChangeTest, AClientThatBacksOffStaysRefused) {
  CallSteadily(3 * kMinute);
  span_.refusals[kCallee] = 1;
  Pass(kSpanLength);
  span_.refusals.clear();
  Pass(2 * kMinute + kSpanLength);
  EXPECT_EQ(kind(), pb::Change::REFUSED);
  Pass(10 * kMinute);
  EXPECT_EQ(kind(), pb::Change::STOPPED);
}

TEST_F(ChangeTest, AFullPoolStillHangsAfterItsDetectorHasForgottenTheWaits) {
  CallSteadily(3 * kMinute);
  for (uint16_t port = 0; port < 8; ++port) Call(0, kNever, port);
  Pass(kMinute);
  ASSERT_EQ(kind(), pb::Change::UNANSWERED);
  Pass(kSpanLength, /*reported=*/false);
  Pass(50 * kMinute + kSpanLength);
  EXPECT_EQ(kind(), pb::Change::UNANSWERED);
  CallSteadily(kMinute);
  EXPECT_EQ(kind(), pb::Change::NONE);
}

TEST_F(ChangeTest, AnIncidentDoesNotBecomeThePastUnlessItLasts) {
  CallSteadily(3 * kMinute);
  CallSteadily(kWindow, 2 * kMillisecond);
  EXPECT_EQ(kind(), pb::Change::NONE);
  CallSteadily(kWindow, 6 * kMillisecond);
  EXPECT_TRUE(change().slight());
  for (int incident = 0; incident < 2; ++incident) {
    CallSteadily(30 * kMinute, 100 * kMillisecond);
    EXPECT_EQ(kind(), pb::Change::SLOW);
    EXPECT_FALSE(change().slight());
    CallSteadily(kMinute);
    EXPECT_EQ(kind(), pb::Change::NONE);
  }
  CallSteadily(70 * kMinute, 100 * kMillisecond);
  EXPECT_EQ(kind(), pb::Change::NONE);
  EXPECT_NEAR(MeanWaitInSeconds(change().usual()), 0.1, 0.001);
}

TEST_F(ChangeTest, OldRequestsAreNoChangeWhileAsManyAsEverAreAnswered) {
  CallSteadily(3 * kMinute);
  for (uint16_t port = 100; port < 109; ++port) Call(0, kNever, port);
  CallSteadily(2 * kWindow);
  EXPECT_EQ(kind(), pb::Change::UNANSWERED);
  CallSteadily(2 * kWindow);
  EXPECT_EQ(kind(), pb::Change::NONE);
}

TEST_F(ChangeTest, QuickErrorsDoNotMakeTheUsualAnswersSlow) {
  CallSteadily(3 * kMinute, 300 * kMillisecond);
  CallSteadily(3 * kHour);
  CallSteadily(kMinute, 300 * kMillisecond);
  EXPECT_EQ(kind(), pb::Change::NONE);
}

TEST_F(ChangeTest, CallsThatComeIntoDoubtHaveNotStopped) {
  CallSteadily(3 * kMinute);
  doubt_ = Doubt::kName;
  CallSteadily(kMinute);
  EXPECT_EQ(kind(), pb::Change::NONE);
}

TEST_F(ChangeTest, OnlySteadyCallsStopAndASilentHostTellsNothing) {
  CallSteadily(3 * kMinute);
  Pass(kMinute, /*reported=*/false);
  EXPECT_EQ(book_.Find(kCaller, kCallee), nullptr);
  Pass(kMinute, /*reported=*/false);
  Pass(kWindow);
  EXPECT_EQ(kind(), pb::Change::STOPPED);
  book_ = {};
  for (int minute = 0; minute < 10; ++minute) {
    CallSteadily(kWindow);
    Pass(5 * kWindow);
    ASSERT_EQ(kind(), pb::Change::NONE);
  }
  span_.refusals[kCallee] = 50;
  Pass(kWindow);
  EXPECT_EQ(kind(), pb::Change::REFUSED);
  span_.refusals.clear();
  Pass(kWindow);
  EXPECT_EQ(kind(), pb::Change::NONE) << "its silence is usual";
}

TEST_F(ChangeTest, ThePastSurvivesAFailover) {
  CallSteadily(3 * kMinute);
  const std::string saved = book_.Save();
  book_ = {};
  book_.Load(saved, 1, 2);
  EXPECT_EQ(book_.Find(kCaller, kCallee), nullptr);
  book_.Load(saved, 0, 2);
  CallSteadily(kWindow, 100 * kMillisecond);
  EXPECT_EQ(kind(), pb::Change::SLOW);
}

TEST(RankEdges, GoesByChangeAndNotByTraffic) {
  auto counts = FromText<pb::HealthCounts>(R"(
      edges { callee: 4 day { requests: 9000 } }
      edges { callee: 3 day { requests: 900 } change { kind: STOPPED share: 1 } }
      edges { callee: 2 day { requests: 90 } now { refusals: 50 } }
      edges { callee: 1 day { requests: 9 } change { kind: SLOW share: 1 now { answered: 1 waited_s: 1 } } }
      edges { callee: 0 day { requests: 1 } change { kind: UNANSWERED share: 0.1 } })");
  RankEdges(FromText<pb::HealthRequest>("limit: 5"), counts);
  for (int place = 0; place < 5; ++place) EXPECT_EQ(counts.edges(place).callee(), place);
}

}  // namespace
}  // namespace ripplemap
