// A message wakes a loop, which then runs timers that it has overslept.
#include "engine/attribution/test_races.h"

namespace ripplemap {
namespace {

TEST_F(HostRacesTest, ANeighboursReplyThatWakesATimerProvesNothing) {
  traffic_ = {.calls_follow_requests = false,
              .server_flips = true,
              .hold = kLongHold,
              .timer = 1900,
              .oversleep = 1000};
  auto highest = Run(60);
  EXPECT_LT(highest[kCall], kNoProof);
  EXPECT_LT(highest[kWait], kNoProof);
}

// kSide's jobs come due at times of their own.
TEST_F(HostRacesTest, AJobOfAPollingLoopIsNotTakenForTheCallOfARequestThatWakesIt) {
  traffic_.requests_per_s = 100;
  for (const Offset period : {5, 10, 50}) {
    races_ = {};
    TestTraffic jobs{.requests_per_s = 100, .random = std::mt19937(2)};
    const auto change = [&](HostSpan& span) {
      Channel& calls = span.channels[1];
      calls.requests = jobs.Next().channels[1].requests;
      calls.replies.clear();
      RunByPollingLoop(span, period * kMillisecond, calls.requests);
    };
    EXPECT_LT(Run(400, change)[kCall], kNoProof) << period;
  }
}

TEST_F(HostRacesTest, AnAnswerOfAPollingLoopProvesNothing) {
  traffic_ = {.calls_follow_requests = false, .server_flips = true, .hold = kLongHold};
  auto highest = Run(100, AnswerByPollingLoop);
  EXPECT_LT(highest[kCall], kNoProof);
  EXPECT_LT(highest[kWait], kNoProof);
}

// kSide's request leaves a job that makes the call. The loop looks for due jobs every 10 ms, and whenever
// kFront's request wakes it, before it answers that.
TEST_F(HostRacesTest, ANeighboursJobThatARequestWakesIsNotTakenForItsCall) {
  const auto change = [](HostSpan& span) { AddEarlierNeighbour(span, 10'000); };
  EXPECT_LT(Run(20, change)[kCall], kNoProof);
}

// The same, with a client in another of the host's processes.
TEST_F(HostRacesTest, ALocalClientOfAnotherOwnerHidesNoNeighbourInStep) {
  const auto change = [](HostSpan& span) {
    AddEarlierNeighbour(span, 10'000);
    AddLocalClient(span, span.owners.size());
    span.owners.push_back({.name = "client"});
  };
  EXPECT_LT(Run(20, change)[kCall], kNoProof);
}

TEST_F(HostRacesTest, TheRequestOfANeighbourThatIsTheClientIsNoWorkInStep) {
  const auto change = [](HostSpan& span) {
    AddEarlierNeighbour(span, 10'000);
    AddLocalClient(span, 1);
  };
  EXPECT_GT(Run(20, change)[kCall], kProof);
}

// A timer that keeps step with the requests leaves kSide's job. The records are those of a true
// call.
TEST_F(KnownIssue, ANeighboursTimerThatARequestWakesIsNotTakenForItsCall) {
  const auto change = [](HostSpan& span) {
    std::vector<Message>& calls = span.channels[1].requests;
    calls.clear();
    for (const Trial& request : span.channels[0].trials) calls.push_back({.at = request.at - 200});
    RunByPollingLoop(span, 10 * kMillisecond, calls);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(Run(20, change)[kCall], kNoProof), "kNoProof");
}

TEST_F(KnownIssue, AnAnswerOfAPollingLoopWithOneClientIsNoWait) {
  traffic_ = {.least_gap = 5000, .server_flips = true, .hold = kLongHold};
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(Run(100, AnswerByPollingLoop)[kWait], kNoProof), "kNoProof");
}

// Each request has a loop of its own, which only its reply wakes. The records are then those of a true wait.
TEST_F(KnownIssue, AnAnswerOfALoopThatPollsForOneRequestIsNoWait) {
  traffic_ = {.server_flips = true, .hold = kLongHold, .oversleep = 10'000};
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(Run(20)[kWait], kNoProof), "kNoProof");
}

}  // namespace
}  // namespace ripplemap
