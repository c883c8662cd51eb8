#include "engine/attribution/host_races.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <map>
#include <set>

#include "engine/budget/trial.h"
#include "engine/core/test_traffic.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ClaimKey kCall = ClaimOf(kFront, ClaimKind::kCalls, kStore);
constexpr ClaimKey kWait = ClaimOf(kFront, ClaimKind::kWaits, kStore);
constexpr double kProof = 20;
constexpr double kNoProof = 5;

class HostRacesTest : public testing::Test {
 protected:
  // The highest statistic that any one test of each claim reaches, once `change` has had its way with each
  // span.
  template <typename Change>
  std::map<ClaimKey, double> Run(int spans, const Change& change) {
    std::map<std::pair<ClaimKey, uint32_t>, Tally> tallies;
    std::map<ClaimKey, double> highest;
    for (int i = 0; i < spans; ++i) {
      HostSpan span = traffic_.Next();
      span.owners[1].services = {kFront, kSide};
      if (catalog_.ServicesOn(kApp).size() == 1) {
        for (Channel& channel : span.channels) channel.owner = kUnknownOwner;
      }
      change(span);
      pb::HostReport report;
      races_.Analyze(catalog_, span, StreamMaker(span, 1), {}, report);
      for (const pb::Evidence& evidence : report.evidence()) {
        Tally& tally = tallies[{evidence.claim(), evidence.input()}];
        tally.Add(evidence.tally());
        for (const Tally::Entry& entry : tally.entries()) odds_.insert(entry.odds());
        highest[evidence.claim()] = std::max(highest[evidence.claim()], RippleStatistic(tally));
      }
    }
    return highest;
  }
  std::map<ClaimKey, double> Run(int spans) {
    return Run(spans, [](HostSpan&) {});
  }

  // kSide then stands for a program outside the catalog.
  void LeaveFrontAlone() {
    pb::Catalog catalog = TestCatalog();
    catalog.mutable_services(kSide)->set_hosts(0, "data");
    catalog_ = Catalog(catalog);
  }

  // Makes the records of a client on the host whose connections stay open until its calls have ended.
  static void AsLocalConnections(HostSpan& span) {
    span.sensor = Sensor::kConnections;
    span.channels[0].peers[0].host = kApp;
    Channel local = span.channels[0];
    local.inbound = false;
    local.trials.clear();
    span.channels.push_back(local);
  }

  TestTraffic traffic_{.hold = kLongHold};
  Catalog catalog_{TestCatalog()};
  HostRaces races_;
  std::set<double> odds_;  // in all tallies
};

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

TEST_F(HostRacesTest, HeldRepliesProveACallAndItsWait) {
  traffic_.server_flips = true;
  traffic_.calls_follow_requests = false;
  auto highest = Run(8);
  EXPECT_GT(highest[kCall], kProof);
  EXPECT_GT(highest[kWait], kProof);
}

TEST_F(HostRacesTest, HeldRepliesProveACallButNoWaitFromTheEndsOfRemoteConnections) {
  traffic_.server_flips = true;
  traffic_.calls_follow_requests = false;
  EXPECT_THAT(Run(20, AsLocalConnections), IsEmpty());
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

// kSide gets a request `ahead` of each of kFront's. It makes the call once it has had a lock that kFront
// takes on its request.
auto ShareLock(Offset ahead, Offset needs_lock_after) {
  return [=](HostSpan& span) {
    const Channel& front = span.channels[0];
    Channel& calls = span.channels[1];
    for (Message& call : calls.requests) {
      const auto request = std::ranges::find(front.requests, call.connection, &Message::connection);
      if (front.trials[request - front.requests.begin()].coin.held_us > needs_lock_after)
        call.at = request->at + needs_lock_after;
    }
    std::ranges::stable_sort(calls.requests, {}, &Message::at);
    Channel side{.inbound = true, .service = kSide, .owner = 1, .peers = {{.host = kEdge}}};
    for (const Message& request : front.requests) {
      if (request.at > ahead)
        side.requests.push_back({.at = request.at - ahead, .connection = request.connection});
    }
    span.channels.push_back(side);
  };
}

TEST_F(HostRacesTest, ANeighbourInStepBehindALockIsNotTakenForTheCaller) {
  for (const Offset ahead : {-40, 30'000}) {
    for (const Offset needs_lock_after : {300, 4000}) {
      races_ = {};
      traffic_.lag = needs_lock_after + 1000;
      EXPECT_LT(Run(60, ShareLock(ahead, needs_lock_after))[kCall], kNoProof)
          << ahead << " " << needs_lock_after;
    }
  }
}

TEST_F(HostRacesTest, ALateCallIsProvedWithNoNeighbourAndNoOtherWorkInStep) {
  LeaveFrontAlone();
  traffic_.lag = 5000;
  EXPECT_GT(Run(20)[kCall], kProof);
  races_ = {};
  EXPECT_LT(Run(60, ShareLock(30'000, 4000))[kCall], kNoProof);
}

// kSide sends the request, and makes the call as soon as it gets the processor back.
TEST_F(HostRacesTest, ALocalClientThatGoesOnIsNotTakenForTheCallerButOneThatWaitsHidesNoCall) {
  const auto with_local_client = [](Offset goes_on_after) {
    return [=](HostSpan& span) {
      ShareLock(500, goes_on_after)(span);
      span.channels[0].peers[0].host = kApp;
    };
  };
  traffic_.lag = 3000;
  EXPECT_LT(Run(60, with_local_client(100))[kCall], kNoProof);
  LeaveFrontAlone();
  races_ = {};
  EXPECT_LT(Run(60, with_local_client(100))[kCall], kNoProof);
  races_ = {};
  EXPECT_GT(Run(20, with_local_client(kHoldLimitUs))[kCall], kProof);
}

TEST_F(HostRacesTest, ANeighbourThatKeepsStepFromLongBeforeIsNotTakenForTheCaller) {
  traffic_.lag = 5000;
  EXPECT_LT(Run(20, ShareLock(250'000, 4000))[kCall], kNoProof);
}

// kSide gets a request 2 ms before each of kFront's, and answers `after` the reply to its call.
void AddEarlierNeighbour(HostSpan& span, Offset after) {
  constexpr Offset kAhead = 2000;
  Channel side{.inbound = true, .service = kSide, .owner = 1, .peers = {{.host = kEdge}}};
  for (const Message& request : span.channels[0].requests)
    side.requests.push_back({.at = std::max(request.at - kAhead, 0), .connection = request.connection});
  for (const Message& reply : span.channels[1].replies)
    side.replies.push_back({.at = reply.at + after, .connection = reply.connection});
  span.channels.push_back(side);
}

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
// is in, and turns to kFront. If the call is kFront's after all, it follows kFront's held requests.
TEST_F(HostRacesTest, ACallThatANeighbourMakesAfterItsAnswerIsNotTakenForTheNextRequests) {
  const auto change = [](HostSpan& span) {
    AddEarlierNeighbour(span, 0);
    Channel& side = span.channels.back();
    side.replies = side.requests;
    for (Message& answer : side.replies) answer.at += 1000;
  };
  traffic_ = {.lag = 2000, .calls_follow_requests = false, .server_flips = true, .hold = kLongHold};
  EXPECT_LT(Run(40, change)[kCall], kNoProof);
  races_ = {};
  traffic_.calls_follow_requests = true;
  EXPECT_GT(Run(40, change)[kCall], kProof);
}

TEST_F(HostRacesTest, ANeighboursUnansweredRequestHidesNoCall) {
  EXPECT_GT(Run(8, [](HostSpan& span) { AddEarlierNeighbour(span, 5000); })[kCall], kProof);
}

TEST_F(HostRacesTest, WithConnectionsAnAnswerThatWaitsForTheWorkerOfAHeldReplyProvesNothing) {
  traffic_ = {.calls_follow_requests = false, .server_flips = true, .hold = kLongHold, .work = 300};
  const auto change = [](HostSpan& span) {
    AddEarlierNeighbour(span, 50);
    span.sensor = Sensor::kConnections;
  };
  EXPECT_LT(Run(40, change)[kCall], kNoProof);
}

TEST_F(HostRacesTest, AnUnlistedProgramInStepFromLongBeforeIsNotTakenForTheHostsOnlyService) {
  LeaveFrontAlone();
  traffic_.lag = 5000;
  EXPECT_LT(Run(20, ShareLock(250'000, 4000))[kCall], kNoProof);
}

TEST_F(HostRacesTest, WithConnectionsANeighbourInStepFromLongBeforeIsNotTakenForTheCaller) {
  traffic_.lag = 5000;
  const auto change = [](HostSpan& span) {
    ShareLock(250'000, 4000)(span);
    span.sensor = Sensor::kConnections;
    span.channels.back().replies = span.channels.back().requests;
    for (Message& end : span.channels.back().replies) end.at += 300'000;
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

TEST_F(HostRacesTest, WithConnectionsANeighboursPoolMayHideWorkInStep) {
  traffic_.lag = 5000;
  const auto change = [](HostSpan& span) {
    ShareLock(500, 4000)(span);
    span.sensor = Sensor::kConnections;
    span.channels.pop_back();
    span.other.push_back({.inbound = true, .service = kSide, .count = 1});
  };
  EXPECT_LT(Run(40, change)[kCall], kNoProof);
}

TEST_F(HostRacesTest, TheConnectionsOfAnUnlistedProgramCountAsItsInputs) {
  LeaveFrontAlone();
  traffic_.lag = 5000;
  const auto change = [](HostSpan& span) {
    ShareLock(250'000, 4000)(span);
    const auto count = static_cast<uint32_t>(span.channels.back().requests.size());
    span.channels.pop_back();
    span.other.push_back({.kind = OtherTraffic::Kind::kOutside, .inbound = true, .count = count});
  };
  EXPECT_LT(Run(20, change)[kCall], kNoProof);
}

// A broker's message tells kSide of each request.
TEST_F(HostRacesTest, ANeighbourThatPushesKeepInStepIsNotTakenForTheCaller) {
  traffic_.lag = 5000;
  const auto change = [](HostSpan& span) {
    ShareLock(250'000, 4000)(span);
    Channel& pushes = span.channels.back();
    pushes.inbound = false;
    pushes.service = kNames;
    pushes.replies = std::exchange(pushes.requests, {});
  };
  EXPECT_LT(Run(20, change)[kCall], kNoProof);
}

// Until then the calls went to another callee.
TEST_F(HostRacesTest, ANeighbourThatFallsInStepAfterAQuietHourIsNotTakenForTheCaller) {
  traffic_.lag = 5000;
  Run(kHour / kSpanLength, [](HostSpan& span) { span.channels[1].service = kNames; });
  EXPECT_LT(Run(40, ShareLock(250'000, 4000))[kCall], kNoProof);
}

void ShareLockWithNoInput(HostSpan& span) {
  ShareLock(0, 4000)(span);
  span.channels.pop_back();
}

TEST_F(HostRacesTest, ANeighboursTimerInStepWithRegularRequestsIsNotTakenForTheCaller) {
  for (const double requests_per_s : {1, 3, 5, 10, 17, 25, 50, 100}) {
    races_ = {};
    traffic_ = {.requests_per_s = requests_per_s, .regular = true, .lag = 5000, .hold = kLongHold};
    EXPECT_LT(Run(200, ShareLockWithNoInput)[kCall], kNoProof) << requests_per_s;
  }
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

TEST_F(HostRacesTest, AnAnswerOfAPollingLoopThatOtherRequestsWakeTooProvesNothing) {
  traffic_ = {.calls_follow_requests = false, .server_flips = true, .hold = kLongHold};
  auto highest = Run(100, AnswerByPollingLoop);
  EXPECT_LT(highest[kCall], kNoProof);
  EXPECT_LT(highest[kWait], kNoProof);
}

// kSide asks a broker for each event, and has it at once. Its job for the event runs 254 ms later.
void ShareLockWithConsumer(HostSpan& span) {
  ShareLock(250'000, 4000)(span);
  Channel& queue = span.channels.back();
  queue.inbound = false;
  queue.service = kNames;
  queue.replies = queue.requests;
  for (Message& event : queue.replies) event.at += 500;
}

TEST_F(HostRacesTest, ANeighbourThatAQueueKeepsInStepIsNotTakenForTheCaller) {
  traffic_.lag = 5000;
  EXPECT_LT(Run(40, ShareLockWithConsumer)[kCall], kNoProof);
}

// kSide has a slow timer for each client, so together they keep no period.
TEST_F(HostRacesTest, ANeighboursManyTimersInStepAreNotTakenForTheCaller) {
  traffic_.lag = 5000;
  EXPECT_LT(Run(40, ShareLockWithNoInput)[kCall], kNoProof);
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

using KnownIssue = HostRacesTest;

// Its records are those of a neighbour's timers in step behind a lock.
TEST_F(KnownIssue, ASharedProcessesCallIsProvedWithWorkBeforeAndAfterIt) {
  traffic_ = {.lag = 2000, .server_flips = true, .hold = kLongHold, .work = 2000};
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(Run(60)[kCall], kProof), "kProof");
}

TEST_F(KnownIssue, AOneWayStreamProvesACallBesideANeighboursHealthCheck) {
  const auto change = [](HostSpan& span) {
    AddEarlierNeighbour(span, 50);
    CheckTwiceASecond(span.channels.back());
    span.channels[0].replies.clear();
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(Run(20, change)[kCall], kProof), "kProof");
}

// kSide's timer fires in step with the requests, which come like clockwork.
TEST_F(KnownIssue, AnUnlistedProgramsSlowTimerIsNotTakenForTheHostsOnlyService) {
  LeaveFrontAlone();
  traffic_ = {.requests_per_s = 2, .regular = true, .lag = 5000, .hold = kLongHold};
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(Run(200, ShareLockWithNoInput)[kCall], kNoProof), "kNoProof");
}

TEST_F(KnownIssue, AnUnlistedConsumerOfAQueueIsNotTakenForTheHostsOnlyService) {
  LeaveFrontAlone();
  traffic_.lag = 5000;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(Run(40, ShareLockWithConsumer)[kCall], kNoProof), "kNoProof");
}

// kSide has answered long before its job makes the call.
TEST_F(KnownIssue, WithConnectionsAJobThatANeighbourLeftLongBeforeIsNotTakenForTheCaller) {
  traffic_.lag = 5000;
  const auto change = [](HostSpan& span) {
    ShareLock(250'000, 4000)(span);
    span.sensor = Sensor::kConnections;
    span.channels.back().replies = span.channels.back().requests;
    for (Message& end : span.channels.back().replies) end.at += 1000;
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(Run(40, change)[kCall], kNoProof), "kNoProof");
}

// kSide's request leaves a job that makes the call. The loop looks for due jobs every 10 ms, and whenever
// kFront's request wakes it, before it answers that.
TEST_F(KnownIssue, ANeighboursJobThatARequestWakesIsNotTakenForItsCall) {
  const auto change = [](HostSpan& span) { AddEarlierNeighbour(span, 10'000); };
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(Run(20, change)[kCall], kNoProof), "kNoProof");
}

// Only its own reply wakes the loop, as with one client. The records are then those of a true wait.
TEST_F(KnownIssue, AnAnswerOfALoopThatPollsEvery10MsIsNoWait) {
  traffic_ = {.server_flips = true, .hold = kLongHold, .oversleep = 10'000};
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(Run(20)[kWait], kNoProof), "kNoProof");
}

TEST_F(HostRacesTest, AnAnswerBehindTheRepliesWorkIsNoWait) {
  traffic_ = {.waits = false, .server_flips = true, .work = 5500, .timer = 4000};
  EXPECT_LT(Run(60)[kWait], kNoProof);
}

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

// The last channel is the local client's. No call moves.
void HoldAnswers(HostSpan& span) {
  for (size_t i = 0; i < span.channels.back().replies.size(); i += 20) {
    span.reply_trials.push_back({.service = kFront,
                                 .server = kApp,
                                 .coin = {.odds = 2048, .hold_us = kUsualHold, .marked = true},
                                 .name = span.channels.back().replies[i].name});
  }
}

TEST_F(HostRacesTest, ALocalClientsConnectionsCountOnlyOnceItsAnswersAreShownNotToMoveTheCalls) {
  EXPECT_THAT(Run(40, AsLocalConnections), IsEmpty());
  const auto hold_answers = [&](HostSpan& span) {
    AsLocalConnections(span);
    HoldAnswers(span);
  };
  EXPECT_GT(Run(40, hold_answers)[kCall], kProof);
}

// kSide is the client, and has its own client's connection open all the while. kFront's connection ends
// within a millisecond of the call, so for all that its end tells, the answer may have come first.
TEST_F(HostRacesTest, AQuickServiceBehindANeighbourIsProvedToCallOnceItsAnswersAreShownNotToMoveTheCalls) {
  const auto behind_side = [](HostSpan& span) {
    Channel side{.inbound = true, .service = kSide, .owner = 1, .peers = {{.host = kEdge}}};
    for (const Message& request : span.channels[0].requests)
      side.requests.push_back({.at = std::max(request.at - 100, 0), .connection = request.connection});
    span.channels[0].replies = span.channels[1].replies = side.replies = span.channels[1].requests;
    for (Message& end : span.channels[1].replies) end.at += 400;
    for (Message& end : span.channels[0].replies) end.at += 500;
    for (Message& end : side.replies) end.at += 600;
    span.channels.push_back(side);
    AsLocalConnections(span);
  };
  EXPECT_THAT(Run(40, behind_side), IsEmpty());
  const auto hold_answers = [&](HostSpan& span) {
    behind_side(span);
    HoldAnswers(span);
  };
  EXPECT_GT(Run(20, hold_answers)[kCall], kProof);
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
