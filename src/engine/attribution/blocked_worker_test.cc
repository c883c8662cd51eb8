// A shared worker that blocks on a held message keeps a neighbour's work back.
#include "engine/attribution/test_races.h"

namespace ripplemap {
namespace {

// One worker blocks until kFront's request is in, answers it, and only then turns to kSide's.
TEST_F(HostRacesTest, ACallThatWaitsForTheWorkerOfAHeldRequestIsNotTakenForItsOwn) {
  const auto change = [](HostSpan& span) {
    AddEarlierNeighbour(span, 50);
    span.channels[0].replies = span.channels[1].requests;
    for (Message& answer : span.channels[0].replies) answer.at -= 150;
  };
  EXPECT_LT(Run(20, change)[kCall], kNoProof);
}

// One worker blocks until kSide's reply is in, answers, and only then turns to kFront's request.
TEST_F(HostRacesTest, AnAnswerThatWaitsForTheWorkerOfAHeldReplyProvesNothing) {
  traffic_ = {.calls_follow_requests = false, .server_flips = true, .hold = kLongHold, .work = 300};
  auto highest = Run(20, [](HostSpan& span) { AddEarlierNeighbour(span, 50); });
  EXPECT_LT(highest[kCall], kNoProof);
  EXPECT_LT(highest[kWait], kNoProof);
}

// One worker blocks until a message to kFront is in, which it never answers, and then turns to kSide's
// request.
TEST_F(HostRacesTest, ACallThatWaitsForTheWorkerOfAnUnansweredMessageIsNotTakenForItsOwn) {
  for (const bool says_goodbye : {false, true}) {
    races_ = {};
    const auto change = [=](HostSpan& span) {
      AddEarlierNeighbour(span, 50);
      for (Message& reply : span.channels[0].replies) reply.name = kNameOfGoodbye;
      if (!says_goodbye) span.channels[0].replies.clear();
    };
    EXPECT_LT(Run(20, change)[kCall], kNoProof) << says_goodbye;
  }
}

// kSide answers just before each of kFront's requests. Its worker then makes the call, blocks until the reply
// is in, and turns to kFront.
TEST_F(HostRacesTest, ACallThatANeighbourMakesAfterItsAnswerIsNotTakenForTheNextRequests) {
  const auto change = [](HostSpan& span) {
    AddEarlierNeighbour(span, 0);
    Channel& side = span.channels.back();
    side.replies = side.requests;
    for (Message& answer : side.replies) answer.at += 1000;
  };
  traffic_ = {.lag = 2000, .calls_follow_requests = false, .server_flips = true, .hold = kLongHold};
  EXPECT_LT(Run(40, change)[kCall], kNoProof);
}

// kSide's timer makes the call, and the worker blocks on it while kFront's request waits for its answer. In
// step behind a lock, the call moves with the held requests as well.
TEST_F(HostRacesTest, ACallOfATimerThatBlocksTheWorkerIsNotTakenForTheServices) {
  for (const bool in_step : {false, true}) {
    races_ = {};
    traffic_ = {.lag = 5000, .calls_follow_requests = in_step, .server_flips = true, .hold = kLongHold};
    EXPECT_LT(Run(40)[kCall], kNoProof) << in_step;
  }
}

TEST_F(HostRacesTest, ANeighboursUnansweredRequestsHideNoCallUnlessTheyKeepStep) {
  TestTraffic side{.lag = 20'000, .random = std::mt19937(2)};
  const auto change = [&](HostSpan& span) {
    span.channels.push_back(side.Next().channels[0]);
    span.channels.back().service = kSide;
  };
  EXPECT_GT(Run(8, change)[kCall], kProof);
}

TEST_F(HostRacesTest, WithConnectionsAnAnswerThatWaitsForTheWorkerOfAHeldReplyProvesNothing) {
  traffic_ = {.calls_follow_requests = false, .server_flips = true, .hold = kLongHold, .work = 300};
  const auto change = [](HostSpan& span) {
    AddEarlierNeighbour(span, 50);
    span.sensor = Sensor::kConnections;
  };
  EXPECT_LT(Run(40, change)[kCall], kNoProof);
}

// The neighbour's client is slower to close.
TEST_F(HostRacesTest, WithConnectionsABlockedWorkersAnswerMayBeSeenLast) {
  traffic_ = {.calls_follow_requests = false, .server_flips = true, .hold = kLongHold, .work = 300};
  const auto change = [](HostSpan& span) {
    AddEarlierNeighbour(span, 900);
    span.sensor = Sensor::kConnections;
  };
  EXPECT_LT(Run(40, change)[kCall], kNoProof);
}

TEST_F(HostRacesTest, AnAnswerBehindTheRepliesWorkIsNoWait) {
  traffic_ = {.waits = false, .server_flips = true, .work = 5500, .timer = 4000};
  EXPECT_LT(Run(60)[kWait], kNoProof);
}

// Replaces the channel's messages.
void CheckTwiceASecond(Channel& channel) {
  channel.requests.clear();
  channel.replies.clear();
  for (Offset at = 0; at < kWholeSpan; at += kSecond / 2) {
    channel.requests.push_back({.at = at});
    channel.replies.push_back({.at = at + 200});
  }
}

TEST_F(HostRacesTest, AOneWayDatagramProvesACallUnlessANeighboursRequestIsWaiting) {
  const auto one_way = [](bool waiting) {
    return [=](HostSpan& span) {
      AddEarlierNeighbour(span, 50);
      if (!waiting) CheckTwiceASecond(span.channels.back());
      span.channels[0].udp = true;
      span.channels[0].replies.clear();
    };
  };
  EXPECT_GT(Run(20, one_way(false))[kCall], kProof);
  races_ = {};
  EXPECT_LT(Run(60, one_way(true))[kCall], kNoProof);
}

TEST_F(KnownIssue, AOneWayStreamProvesACallBesideANeighboursHealthCheck) {
  const auto change = [](HostSpan& span) {
    AddEarlierNeighbour(span, 50);
    CheckTwiceASecond(span.channels.back());
    span.channels[0].replies.clear();
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(Run(20, change)[kCall], kProof), "kProof");
}

}  // namespace
}  // namespace ripplemap
