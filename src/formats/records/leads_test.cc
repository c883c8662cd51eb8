// Which end leads some calls, who answers at an unlisted port, and which refusals count.
#include <random>

#include "formats/records/test_records.h"

namespace ripplemap {
namespace {

using namespace test_records;

// s0 has the port 8000 on h0, and calls s1 on h1.
class Turns : public testing::Test {
 protected:
  Turns() {
    calls_.requests.clear();
    served_.requests.clear();
  }

  // Calls `visit` at random times, this far apart on average.
  void Every(Offset mean_gap, const auto& visit) {
    std::exponential_distribution<> gap(1.0 / mean_gap);
    for (auto at = static_cast<Offset>(gap(random_)); at < kWholeSpan - 50'000; at += 1 + gap(random_))
      visit(at);
  }
  static void Add(std::vector<Message>& messages, Offset at, uint16_t connection = 1) {
    messages.insert(std::ranges::upper_bound(messages, at, {}, &Message::at),
                    {.at = at, .connection = connection});
  }
  // Both records are then of s0's clients: `served_` of one that asks, and `calls_` of one that may be
  // needed.
  void Serve() {
    calls_ = served_ = {
        .client = At("10.0.0.3"), .server = At("10.0.0.1"), .server_port = 8000, .inbound = true, .owner = 1};
    calls_.client = At("10.0.0.4");
  }
  static void Ask(ChannelRecord& record, Offset at, Offset wait, uint16_t connection = 1) {
    Add(record.requests, at, connection);
    Add(record.replies, at + wait, connection);
  }
  // A busy owner is judged in only some spans.
  Lead Find(bool inbound = false) {
    Lead lead = Lead::kUntimed;
    for (SpanId span = 0; span < 100 && lead == Lead::kUntimed; ++span) lead = FindIn(span, inbound);
    return lead;
  }
  Lead FindIn(SpanId number, bool inbound = false) {
    calls_.request_count = calls_.requests.size();
    Batch batch = WithOwners({{.command = "s0", .listeners = {{.port = 8000}}}}, {calls_, served_});
    batch.counted_flows = counted_flows_;
    batch.header.piece.span = number;
    const HostSpan span = Resolve({batch});
    if (inbound) return std::ranges::max(span.channels.at(0).uses, {}, &Channel::Use::lead).lead;
    const auto calls = std::ranges::find(span.channels, false, &Channel::inbound);
    if (calls != span.channels.end()) return calls->uses.at(0).lead;
    return std::ranges::find(span.other, false, &OtherTraffic::inbound)->lead;
  }

  std::mt19937 random_{1};
  std::vector<CensusRecord> counted_flows_;
  ChannelRecord calls_ = Call("10.0.0.2", 8001, 1);
  ChannelRecord served_ = Request("10.0.0.1", 8000, 1);
};

TEST_F(Turns, AQuietOwnerIsJudgedInEverySpanAndABusyOneAboutOnceAMinute) {
  const auto judged = [&] {
    int count = 0;
    for (SpanId span = 0; span < 240; ++span) count += FindIn(span) != Lead::kUntimed ? 1 : 0;
    return count;
  };
  Every(100'000, [&](Offset at) { Ask(calls_, at, 500); });
  EXPECT_EQ(judged(), 240);
  Every(1000, [&](Offset at) { Ask(served_, at, 500); });
  EXPECT_NEAR(judged(), 20, 12);
}

TEST_F(Turns, AClientLeadsItsPoolEvenIfEachQueryFollowsTheLastAtOnce) {
  Every(50'000, [&](Offset at) {
    for (int query = 0; query < 4; ++query, at += 1050) {
      Add(calls_.requests, at);
      Add(calls_.replies, at + 1000);
    }
  });
  EXPECT_EQ(Find(), Lead::kClient);
}

TEST_F(Turns, APrimaryLeadsItsStandbyThoughThatServesReadsToo) {
  Every(50'000, [&](Offset at) {
    Add(calls_.replies, at);
    Add(calls_.requests, at + 100);
    Add(calls_.requests, at + 900);
  });
  Every(5'000, [&](Offset at) {
    Add(served_.requests, at, at);
    Add(served_.replies, at + 3000, at);
  });
  EXPECT_EQ(Find(), Lead::kServer);
  calls_.server_port = 5432;
  EXPECT_EQ(Find(), Lead::kServer) << "the catalog need not have the server";
}

TEST_F(Turns, AStandbysOwnLongQueriesDoNotExplainItsWaits) {
  Every(50'000, [&](Offset at) {
    Add(calls_.replies, at);
    Add(calls_.requests, at + 100);
  });
  for (Offset at = 0; at < kWholeSpan - kSecond; at += kSecond / 2) {
    Add(served_.requests, at, at / 1000);
    Add(served_.replies, at + kSecond, at / 1000);
  }
  EXPECT_EQ(Find(), Lead::kServer);
}

TEST_F(Turns, ABrokerLeadsAResponderThatAlsoPublishes) {
  Every(25'000, [&](Offset at) { Add(calls_.requests, at); });
  Every(200'000, [&](Offset at) {
    Add(calls_.replies, at);
    Add(calls_.requests, at + 300);
  });
  EXPECT_EQ(Find(), Lead::kServer);
}

TEST_F(Turns, AWorkerIsLedBesideItsOwnQueriesOnTheSameConnectionOrAnother) {
  for (const uint16_t connection : {1, 2}) {
    calls_.requests = calls_.replies = {};
    Every(10'000, [&](Offset at) {
      Add(calls_.requests, at, connection);
      Add(calls_.replies, at + 100, connection);
    });
    Every(200'000, [&](Offset at) {
      Add(calls_.replies, at);
      Add(calls_.requests, at + 2000);
    });
    EXPECT_EQ(Find(), Lead::kServer) << connection;
  }
}

TEST_F(Turns, SoIsOneWhoseOnlyJobComesEarlyInTheSpan) {
  Add(calls_.replies, 300'000);
  Add(calls_.requests, 302'000);
  EXPECT_EQ(Find(), Lead::kServer);
}

TEST_F(Turns, ADispatcherLeadsAWorkerThatPollsOnNewConnections) {
  uint16_t port = 1;
  Every(100'000, [&](Offset at) {
    Add(calls_.replies, at, port);
    Add(calls_.requests, at + 10'000, ++port);
  });
  EXPECT_EQ(Find(), Lead::kServer);
}

TEST_F(Turns, ASubscriberThatNeverSpeaksCanKeepNobodyWaiting) {
  Every(50'000, [&](Offset at) { Add(calls_.replies, at); });
  EXPECT_EQ(Find(), Lead::kClient);
}

// A detector gets no list of new connections, so their first requests must tell.
TEST_F(Turns, AGreetingOnANewConnectionIsNoSummons) {
  uint16_t port = 40000;
  Every(100'000, [&](Offset at) {
    Add(calls_.replies, at + 200, ++port);
    Ask(calls_, at + 300, 600, port);
  });
  for (Message& request : calls_.requests) request.turn = TurnKind::kOpening;
  EXPECT_EQ(Find(), Lead::kClient);
}

TEST_F(Turns, OnePushToAClientThatOftenSpeaksLeavesTheLeadOpenAndTheServerShowsTheWait) {
  const auto respond = [&] {
    for (Offset at = 0; at < kWholeSpan; at += 2'000) Add(calls_.requests, at);
    Add(calls_.replies, 3'000'500);
    Add(calls_.requests, 3'000'800);
  };
  respond();
  EXPECT_EQ(Find(), Lead::kUnshown);
  Serve();
  respond();
  Ask(served_, 3'000'400, 500);
  EXPECT_EQ(Find(/*inbound=*/true), Lead::kServer);
}

TEST_F(Turns, ARequestFromTheSpanBeforeExplainsAWaitThoughItsClientAlsoOpensConnections) {
  counted_flows_ = {{served_.client, served_.server, served_.server_port, Direction::kInbound, false, 1}};
  Add(calls_.replies, 40'000);
  Add(served_.replies, 40'100);
  Ask(calls_, 41'000, 500, 2);
  EXPECT_EQ(Find(), Lead::kPassedOn);
}

TEST_F(Turns, APushWhoseResponseComesInALaterSpanLeavesTheLeadOpen) {
  Add(calls_.replies, 300'000);
  EXPECT_EQ(Find(), Lead::kUnshown);
}

TEST_F(Turns, ADispatcherRelaysWhatAPollingWorkerBringsAndASlowServerDoesNot) {
  for (const bool waits : {true, false}) {
    Serve();
    for (Offset at = 0; at < kWholeSpan; at += 50'000) Ask(calls_, at, 200);
    for (Offset at = 510'000; at < kWholeSpan - kSecond; at += kSecond) {
      Ask(calls_, at + 43'000, 200);
      Ask(served_, at, waits ? 43'150 : 30'000);
    }
    EXPECT_EQ(Find(/*inbound=*/true), waits ? Lead::kPassedOn : Lead::kClient);
  }
}

TEST_F(Turns, AnAnswerThatQueuesBehindAnothersSlowQueriesIsNoRelay) {
  Serve();
  for (Offset at = 100'000; at < kWholeSpan - kSecond; at += kSecond / 2) {
    for (const Offset query : {0, 3'300, 6'600}) Ask(calls_, at + query, 3'000);
    Ask(served_, at + 1'000, 8'550);
  }
  EXPECT_EQ(Find(/*inbound=*/true), Lead::kClient);
}

TEST_F(Turns, AClientThatPostsAJobAndOnlyThenWaitsIsKeptWaiting) {
  Serve();
  Every(10'000, [&](Offset at) { Ask(calls_, at, 50, 2); });
  for (Offset at = 500'000; at < kWholeSpan - kSecond; at += kSecond) {
    Ask(served_, at, 50);
    Add(calls_.replies, at + 60);
    Ask(served_, at + 200, 3'000);
    Ask(calls_, at + 3'150, 40);
    Add(calls_.requests, at + 3'400);
  }
  EXPECT_EQ(Find(/*inbound=*/true), Lead::kServer);
}

TEST_F(Turns, AStreamToASubscriberThatNeverSpeaksIsNoRelay) {
  Serve();
  Every(100'000, [&](Offset at) {
    Add(served_.requests, at);
    Add(calls_.replies, at + 100);
  });
  EXPECT_EQ(Find(/*inbound=*/true), Lead::kUntimed);
}

TEST_F(Turns, APrimaryKeepsOthersWaitingOnlyIfItsAnswersFollowTheStandbys) {
  for (const bool synchronous : {true, false}) {
    Serve();
    Every(50'000, [&](Offset at) {
      Add(served_.requests, at, at);
      Add(calls_.replies, at + 200);
      Add(calls_.requests, at + 900);
      Add(served_.replies, at + (synchronous ? 1000 : 250), at);
    });
    EXPECT_EQ(Find(/*inbound=*/true), synchronous ? Lead::kServer : Lead::kPassedOn);
  }
}

TEST_F(Turns, ABusyPoolOnlyPassesOnItsOwnClientsWaits) {
  Every(2'000, [&](Offset at) {
    Add(served_.requests, at, at);
    Add(calls_.requests, at + 100, at);
    Add(calls_.replies, at + 20'000, at);
    Add(served_.replies, at + 20'100, at);
  });
  EXPECT_EQ(Find(), Lead::kPassedOn);
}

TEST(UnlistedServers, AreNamedByWhoTookTheRequests) {
  const HostSpan span = Resolve(
      {WithOwners({{.command = "pooler", .listeners = {{.port = 6432}}}}, {Request("10.0.0.1", 6432, 1)})});
  ASSERT_EQ(span.unlisted_servers.size(), 1);
  EXPECT_EQ(span.unlisted_servers.begin()->port, 6432);
  EXPECT_EQ(span.owners[span.unlisted_servers.begin()->owner].name, "pooler");
}

TEST(Refusals, AreNoFailuresIfTheSameClientThenGetsThroughByTheOtherIpVersion) {
  Batch batch = WithOwners({{.command = "client"}, {.command = "other"}}, {Call("127.0.0.1", 8001, 1)});
  batch.channels[0].request_count = 5;
  batch.counted_refusals = {{.client = At("::1"), .server = At("::1"), .server_port = 8001, .count = 7}};
  CensusRecord& owned = batch.census.emplace_back(batch.counted_refusals[0]);
  owned.owner = 1;
  owned.doubt = Doubt::kHandshake;
  EXPECT_THAT(Resolve({batch}).refusals, testing::ElementsAre(std::pair(1, 2)));
  batch.channels[0].request_count = 7;
  EXPECT_THAT(Resolve({batch}).refusals, testing::IsEmpty());
  EXPECT_THAT(Resolve({batch}).owned_refusals, testing::IsEmpty());
  owned.owner = 2;
  EXPECT_THAT(Resolve({batch}).refusals, testing::ElementsAre(std::pair(1, 7)));
}

}  // namespace
}  // namespace ripplemap
