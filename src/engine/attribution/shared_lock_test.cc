// A lock passes a hold on to other work that keeps step with the requests.
#include "engine/attribution/test_races.h"

namespace ripplemap {
namespace {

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

TEST_F(HostRacesTest, APromptCallOfAHostsOnlyServiceIsProved) {
  LeaveFrontAlone();
  EXPECT_GT(Run(8)[kCall], kProof);
  races_ = {};
  traffic_.lag = 5000;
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
  traffic_.lag = 300;
  EXPECT_GT(Run(20, with_local_client(kHoldLimitUs))[kCall], kProof);
}

TEST_F(HostRacesTest, ANeighbourThatKeepsStepFromLongBeforeIsNotTakenForTheCaller) {
  traffic_.lag = 5000;
  EXPECT_LT(Run(20, ShareLock(250'000, 4000))[kCall], kNoProof);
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

// kSide has answered long before its job makes the call.
TEST_F(HostRacesTest, WithConnectionsAJobThatANeighbourLeftLongBeforeIsNotTakenForTheCaller) {
  traffic_.lag = 5000;
  const auto change = [](HostSpan& span) {
    ShareLock(250'000, 4000)(span);
    span.sensor = Sensor::kConnections;
    span.channels.back().replies = span.channels.back().requests;
    for (Message& end : span.channels.back().replies) end.at += 1000;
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

// kSide has a slow timer for each client, so together they keep no period.
TEST_F(HostRacesTest, ANeighboursManyTimersInStepAreNotTakenForTheCaller) {
  traffic_.lag = 5000;
  EXPECT_LT(Run(40, ShareLockWithNoInput)[kCall], kNoProof);
}

// kSide's timer fires in step with the requests, which come like clockwork.
TEST_F(HostRacesTest, AnUnlistedProgramsSlowTimerIsNotTakenForTheHostsOnlyService) {
  LeaveFrontAlone();
  traffic_ = {.requests_per_s = 2, .regular = true, .lag = 5000, .hold = kLongHold};
  EXPECT_LT(Run(200, ShareLockWithNoInput)[kCall], kNoProof);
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

TEST_F(HostRacesTest, AnUnlistedConsumerOfAQueueIsNotTakenForTheHostsOnlyService) {
  LeaveFrontAlone();
  traffic_.lag = 5000;
  EXPECT_LT(Run(40, ShareLockWithConsumer)[kCall], kNoProof);
}

// Its records are those of a neighbour's timers in step behind a lock.
TEST_F(KnownIssue, ASharedProcessesCallIsProvedWithWorkBeforeAndAfterIt) {
  traffic_ = {.lag = 2000, .server_flips = true, .hold = kLongHold, .work = 2000};
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(Run(60)[kCall], kProof), "kProof");
}

// Its records are those of an unlisted program's timers in step behind a lock.
TEST_F(KnownIssue, ALateCallOfAHostsOnlyServiceIsProvedWithoutOwners) {
  LeaveFrontAlone();
  traffic_.lag = 5000;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(Run(20)[kCall], kProof), "kProof");
}

}  // namespace
}  // namespace ripplemap
