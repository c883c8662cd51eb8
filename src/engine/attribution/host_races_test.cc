// What races prove, and the messages that end them.
#include "engine/attribution/test_races.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Sends each call through kSide, except every `hidden_every`-th, whose way there is not recorded.
void CallThroughSide(HostSpan& span, size_t hidden_every) {
  Channel side{.inbound = true, .service = kSide, .owner = 1, .peers = {{.host = kApp}}};
  const std::vector<Message>& calls = span.channels[1].requests;
  for (size_t i = 1; i <= calls.size(); ++i) {
    if (i % hidden_every != 0)
      side.requests.push_back({.at = calls[i - 1].at - 100, .connection = static_cast<uint16_t>(i)});
  }
  span.channels.push_back(side);
  side.inbound = false;
  span.channels.push_back(side);
}

TEST_F(HostRacesTest, HeldRequestsProveACall) { EXPECT_GT(Run(8)[kCall], kProof); }

// `verify` starts from the tallies, so they must hold the coins themselves.
TEST_F(HostRacesTest, EveryTallyHasTheOddsOfItsTrials) {
  Run(40);
  EXPECT_THAT(odds_, ElementsAre(1.0 / 32));
}

TEST_F(HostRacesTest, HeldRepliesProveAWaitButNoCall) {
  traffic_.server_flips = true;
  traffic_.calls_follow_requests = false;
  auto highest = Run(12);
  EXPECT_LT(highest[kCall], kNoProof);
  EXPECT_GT(highest[kWait], kProof);
}

TEST_F(HostRacesTest, TheEndsOfConnectionsProveNoWait) {
  traffic_.server_flips = true;
  auto highest = Run(20, [](HostSpan& span) { span.sensor = Sensor::kConnections; });
  EXPECT_GT(highest[kCall], kProof);
  EXPECT_FALSE(highest.contains(kWait));
}

TEST_F(HostRacesTest, ANeighboursCallStaysUnresolved) {
  EXPECT_LT(Run(100, [](HostSpan& span) { CallThroughSide(span, SIZE_MAX); })[kCall], kNoProof);
  pb::HostSummary summary;
  races_.AddUnresolved(summary);
  const auto ripple = std::ranges::find(summary.ripples(), kCall, &pb::HostSummary::Ripple::claim);
  ASSERT_NE(ripple, summary.ripples().end());
  EXPECT_THAT(ripple->sharers(), ElementsAre(kFront, kSide));
}

TEST_F(HostRacesTest, AFewUnrecordedDoorsNeverAddUp) {
  EXPECT_LT(Run(2000, [](HostSpan& span) { CallThroughSide(span, 100); })[kCall], kNoProof);
}

// An exporter sees a held connection late, while the neighbour's end of it takes the injector's stamp.
TEST_F(HostRacesTest, ALocalCallIsADoorThoughItsOtherEndIsStampedEarlierOrMissing) {
  for (const HostId server : {HostId{kApp}, kNoHost}) {
    races_ = {};
    const auto through_side = [server](HostSpan& span) {
      span.sensor = Sensor::kConnections;
      CallThroughSide(span, SIZE_MAX);
      for (Channel& side : std::span(span.channels).subspan(2)) {
        side.replies = side.requests;
        for (Message& end : side.replies) end.at += 2000;
      }
      span.channels[3].peers[0].host = server;
      for (Message& request : span.channels[2].requests) request.at -= 20;
      if (server == kNoHost) span.channels.erase(span.channels.begin() + 2);
    };
    EXPECT_LT(Run(40, through_side)[kCall], kNoProof) << server;
  }
}

TEST_F(HostRacesTest, AConnectionThatIsKeptForHalfASecondIsNotTakenForOneCall) {
  const auto through_side = [](HostSpan& span) {
    span.sensor = Sensor::kConnections;
    Channel side{.inbound = true, .service = kSide, .owner = 1, .peers = {{.host = kApp}}};
    for (const Message& call : span.channels[1].requests) {
      if (!side.replies.empty() && call.at < side.replies.back().at) continue;
      side.requests.push_back({.at = call.at - 100, .connection = call.connection});
      side.replies.push_back({.at = call.at + 500'000, .connection = call.connection});
    }
    span.channels.push_back(side);
    side.inbound = false;
    span.channels.push_back(side);
  };
  EXPECT_LT(Run(200, through_side)[kCall], kNoProof);
}

// kSide has its news over a connection to another host that is open for 100 ms, or for good. That host has
// them from kFront, whose client is slow to close.
TEST_F(HostRacesTest, AConnectionToAnotherHostMayBringAMarkBackBeforeItEnds) {
  for (const bool pool : {false, true}) {
    for (const bool inbound : {false, true}) {
      races_ = {};
      const auto change = [=](HostSpan& span) {
        span.sensor = Sensor::kConnections;
        for (Message& end : span.channels[0].replies) end.at += 5000;
        const ServiceId service = inbound ? kSide : kNames;
        if (pool) return span.other.push_back({.inbound = inbound, .service = service, .count = 1});
        Channel news{.inbound = inbound, .service = service, .owner = 1, .peers = {{.host = kEdge}}};
        for (Offset at = 0; at < kWholeSpan; at += 100'000) {
          const auto connection = static_cast<uint16_t>(at / 1000);
          news.requests.push_back({.at = at, .connection = connection});
          news.replies.push_back({.at = at + 100'000, .connection = connection});
        }
        span.channels.push_back(news);
      };
      EXPECT_LT(Run(40, change)[kCall], kNoProof) << pool << inbound;
    }
  }
}

TEST_F(HostRacesTest, ABrokerOutsideTheCatalogStopsTheRaceButARareLookupDoesNot) {
  const auto with_outside_calls = [](uint32_t count) {
    return [count](HostSpan& span) {
      span.other.push_back({.kind = OtherTraffic::Kind::kOutside, .count = count, .owner = 1});
    };
  };
  EXPECT_THAT(Run(8, with_outside_calls(200)), IsEmpty());
  EXPECT_THAT(Run(8, with_outside_calls(0)), IsEmpty());
  EXPECT_GT(Run(8, with_outside_calls(2))[kCall], kProof);
}

TEST_F(HostRacesTest, NothingIsProvedIfMarksHoldNothing) {
  traffic_.server_flips = true;
  traffic_.holds_work = false;
  for (const auto& [claim, statistic] : Run(200)) EXPECT_LT(statistic, kNoProof);
}

// kSide connects to kFront, which calls nobody and has its answer ready `answer_after` the start of kSide's
// own call. That takes 2 ms. kSide reads the answer after the call, or `during` it.
void ConnectAndCallOn(HostSpan& span, Offset answer_after, bool during) {
  constexpr Offset kCallTime = 2000;
  Channel& calls = span.channels[1];
  Channel& local = span.channels.back();
  local.replies = calls.replies = calls.requests;
  for (Message& end : calls.replies) end.at += kCallTime;
  for (size_t i = 0; i < local.replies.size(); ++i) {
    Message& end = local.replies[i];
    const bool held = i % 20 == 0;
    end.at += std::max(answer_after + (held ? kUsualHold : 0), during ? 0 : kCallTime) + 50;
    const Coin coin = {.odds = 2048, .hold_us = kUsualHold, .marked = true, .held_us = kUsualHold};
    if (held)
      span.reply_trials.push_back({.service = kFront, .server = kApp, .coin = coin, .name = end.name});
  }
  std::ranges::sort(local.replies, {}, &Message::at);
  span.channels[0].replies = local.replies;
}

// The slower answer gives the records of a service that makes the call, and then answers.
TEST_F(HostRacesTest, ALocalClientsCallIsListedButNotTakenForTheServices) {
  for (const Offset answer_after : {100, 3000}) {
    for (const bool during : {false, true}) {
      races_ = {};
      const auto change = [=](HostSpan& span) {
        AsLocalConnections(span);
        ConnectAndCallOn(span, answer_after, during);
      };
      EXPECT_THAT(Run(100, change), IsEmpty()) << answer_after << during;
      pb::HostSummary summary;
      races_.AddUnresolved(summary);
      EXPECT_EQ(std::ranges::count(summary.ripples(), kCall, &pb::HostSummary::Ripple::claim), 1);
    }
  }
}

TEST_F(HostRacesTest, NorIsThatOfAClientThatMayBeTheHostsContainer) {
  const auto change = [](HostSpan& span) {
    AsLocalConnections(span);
    ConnectAndCallOn(span, 3000, false);
    span.channels.pop_back();
    span.reply_trials.clear();
    span.channels[0].peers[0].host = kNoHost;
    span.channels[0].peers[0].may_be_guest = true;
  };
  EXPECT_THAT(Run(100, change), IsEmpty());
}

// Every second connection comes from this host, and the others from another.
void MixClients(HostSpan& span) {
  span.sensor = Sensor::kConnections;
  Channel& requests = span.channels[0];
  requests.peers = {{.host = kEdge}, {.host = kApp}};
  Channel local{.service = kFront, .owner = 1, .peers = {{.host = kApp}}};
  for (const auto list : {&Channel::requests, &Channel::replies}) {
    for (Message& message : requests.*list) {
      if (message.connection % 2 == 0) continue;
      (local.*list).push_back(message);
      message.peer = 1;
    }
  }
  span.channels.push_back(local);
}

TEST_F(HostRacesTest, AnotherHostsConnectionsProveACallBesideLocalOnes) {
  EXPECT_GT(Run(40, MixClients)[kCall], kProof);
}

// The remote client connects to kFront, and at once to kSide, which makes the call.
TEST_F(HostRacesTest, LocalConnectionsDoNotVouchForThoseThatReachANeighbourToo) {
  const auto change = [](HostSpan& span) {
    MixClients(span);
    for (Message& end : span.channels[0].replies) end.at += 3000;
    Channel side{.inbound = true, .service = kSide, .owner = 1, .peers = {{.host = kEdge}}};
    for (Message start : span.channels[0].requests) {
      if (start.peer != 0) continue;
      start.at += 20;
      side.requests.push_back(start);
      start.at += 3000;
      side.replies.push_back(start);
    }
    span.channels.push_back(side);
  };
  EXPECT_LT(Run(100, change)[kCall], kNoProof);
}

TEST_F(HostRacesTest, NoBetIsLostWhileAnOlderConnectionEndsEveryRace) {
  const auto connections = [](HostSpan& span) { span.sensor = Sensor::kConnections; };
  ASSERT_GT(Run(20, connections)[kCall], kProof);
  const auto with_pool = [&](HostSpan& span) {
    connections(span);
    span.other.push_back({.kind = OtherTraffic::Kind::kOpen, .service = kStore, .peer = kData, .count = 1});
  };
  EXPECT_THAT(Run(2, with_pool), IsEmpty());
}

TEST_F(HostRacesTest, CallsWithAKnownOwnerAreLeftToTheCore) {
  EXPECT_THAT(Run(8, [](HostSpan& span) { span.owners[1].services = {kFront}; }), IsEmpty());
}

}  // namespace
}  // namespace ripplemap
