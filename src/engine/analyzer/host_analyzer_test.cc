#include "engine/analyzer/host_analyzer.h"

#include <gmock/gmock.h>
#include <tbb/task_arena.h>

#include <functional>
#include <map>

#include "engine/analyzer/traffic_summary.h"
#include "engine/core/test_traffic.h"
#include "engine/span/claim_key.h"
#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

constexpr ClaimKey kCall = ClaimOf(kFront, ClaimKind::kCalls, kStore);
constexpr ClaimKey kWait = ClaimOf(kFront, ClaimKind::kWaits, kStore);
constexpr ClaimKey kDependency = ClaimOf(kFront, ClaimKind::kDepends, kStore);
constexpr double kProof = 20;
constexpr double kNoProof = 5;

class Analyzing : public testing::Test {
 protected:
  pb::HostReport Analyze(HostSpan span) {
    return analyzer_.Analyze(catalog_, briefing_, std::move(span), share_);
  }

  // The highest statistic that any one test of each claim reaches.
  std::map<ClaimKey, double> Run(int spans) {
    std::map<std::tuple<ClaimKey, uint32_t, uint32_t, pb::Reading>, Tally> tallies;
    std::map<ClaimKey, double> highest;
    for (int i = 0; i < spans; ++i) {
      const pb::HostReport report = Analyze(change_(traffic_.Next()));
      if (report.has_wishes()) wishes_ = report.wishes();
      for (const pb::Evidence& evidence : report.evidence()) {
        Tally& tally = tallies[{evidence.claim(), evidence.input(), evidence.output(), evidence.reading()}];
        tally.Add(evidence.tally());
        highest[evidence.claim()] = std::max(highest[evidence.claim()], RippleStatistic(tally));
      }
    }
    return highest;
  }

  TestTraffic traffic_;
  std::function<HostSpan(HostSpan)> change_ = std::identity();
  Catalog catalog_{TestCatalog()};
  pb::Briefing briefing_;
  pb::Wishes wishes_;
  HostAnalyzer analyzer_;
  double share_ = 1;
};

TEST_F(Analyzing, HeldRequestsProveACall) { EXPECT_GT(Run(4)[kCall], kProof); }

TEST_F(Analyzing, WithAShareOfTheWorkTestsTakeTurnsAndAllThatIsCountedStaysWhole) {
  share_ = 0.25;
  HostAnalyzer unshared;
  int turns = 0;
  for (int i = 0; i < 200; ++i) {
    const HostSpan span = traffic_.Next();
    pb::HostReport whole = unshared.Analyze(catalog_, briefing_, span);
    pb::HostReport shared = Analyze(span);
    turns += shared.evidence().empty() ? 0 : 1;
    for (pb::HostReport* report : {&whole, &shared}) {
      report->clear_evidence();
      report->clear_wishes();
    }
    ASSERT_EQ(shared.DebugString(), whole.DebugString());
  }
  EXPECT_NEAR(turns, 50, 20);
  EXPECT_GT(Run(16)[kCall], kProof);
}

TEST_F(Analyzing, AHotHostGivesTheSameReportsOnManyThreadsAsOnOne) {
  traffic_.requests_per_s = 12'000;
  traffic_.server_flips = true;
  HostAnalyzer unsplit;
  pb::HostReport report;
  for (int i = 0; i < 3; ++i) {
    HostSpan span = traffic_.Next();
    span.channels[0].trials.resize(500);  // about as many as plans ask for
    span.reply_trials.resize(500);
    report = tbb::task_arena(4).execute([&] { return Analyze(span); });
    const pb::HostReport expected =
        tbb::task_arena(1).execute([&] { return unsplit.Analyze(catalog_, briefing_, span); });
    EXPECT_TRUE(report.SerializeAsString() == expected.SerializeAsString());
  }
  EXPECT_GT(report.evidence_size(), 1);
}

TEST_F(Analyzing, AWideLagOnlyTakesLonger) {
  traffic_.lag = 30 * kMillisecond;
  EXPECT_GT(Run(40)[kCall], kProof);
}

TEST_F(Analyzing, MillisecondStampsAreEnough) {
  traffic_.tick = kMillisecond;
  EXPECT_GT(Run(8)[kCall], kProof);
}

TEST_F(Analyzing, HeldRepliesProveACallAndItsWait) {
  traffic_ = {.calls_follow_requests = false, .server_flips = true, .hold = kLongHold};
  auto highest = Run(4);
  EXPECT_GT(highest[kCall], kProof);
  EXPECT_GT(highest[kWait], kProof);
}

TEST_F(Analyzing, AnAnswerThatOnlyComesWhenTheReplyDoesIsNoWait) {
  traffic_ = {.waits = false, .server_flips = true, .hold = kLongHold};
  EXPECT_LT(Run(200)[kWait], kNoProof);
}

// The kernel times a hold a little short.
TEST_F(Analyzing, AnAnswerThatLeavesJustBeforeTheReplyIsNoWait) {
  traffic_ = {.requests_per_s = 100, .waits = false, .server_flips = true, .hold = kLongHold};
  change_ = [](HostSpan span) {
    for (Message& answer : span.channels[0].replies) answer.at -= 350;
    for (ReplyTrial& trial : span.reply_trials) trial.coin.held_us -= trial.coin.marked ? 60 : 0;
    return span;
  };
  EXPECT_LT(Run(200)[kWait], kNoProof);
}

TEST_F(Analyzing, AnAnswerBehindTheRepliesWorkOnAnEventLoopIsNoWait) {
  for (const Offset timer : {300, 4000}) {
    for (const double slow_share : {0.0, 0.02}) {
      analyzer_ = {};
      traffic_ = {.waits = false,
                  .server_flips = true,
                  .hold = kLongHold,
                  .work = timer + 1500,
                  .slow_share = slow_share,
                  .timer = timer};
      EXPECT_LT(Run(100)[kWait], kNoProof) << timer << " " << slow_share;
    }
  }
}

// The timer is due `due` after the reply usually comes. Unless a reply wakes the loop, it sleeps `oversleep`
// longer. One that comes too early makes it sleep again, for whole milliseconds.
TEST_F(Analyzing, AnAnswerWhoseTimerTheReplyWakesIsNoWait) {
  for (const auto& [hold, due, oversleep] : {std::tuple{kUsualHold, 900, 1000},
                                             {kLongHold, 1900, 1000},
                                             {kUsualHold, 0, 1200},
                                             {kLongHold, 0, 2000},
                                             {kLongHold, 900, 1100}}) {
    analyzer_ = {};
    traffic_ = {
        .server_flips = true, .hold = static_cast<uint16_t>(hold), .timer = due, .oversleep = oversleep};
    EXPECT_LT(Run(60)[kWait], kNoProof) << hold << " " << due;
  }
}

// The loop sleeps until the reply wakes it, so a slow callee does slow its answers.
TEST_F(Analyzing, APollingLoopWaitsForTheReplyThatWakesIt) {
  traffic_ = {.least_gap = 5000, .server_flips = true, .hold = kLongHold};
  change_ = [](HostSpan span) {
    AnswerByPollingLoop(span);
    return span;
  };
  EXPECT_GT(Run(20)[kWait], kProof);
}

// The holds move the calls just as they do where kFront makes them. No timing can tell whose they are.
TEST_F(Analyzing, CallsOfASharedOrUnknownOwnerAreNotTested) {
  for (const Owner& owner : {Owner{.services = {kFront, kSide}}, Owner{.name = "helper"}, Owner{}}) {
    analyzer_ = {};
    traffic_ = {.server_flips = true, .hold = kLongHold};
    change_ = [&](HostSpan span) {
      span.channels[1].owner = span.owners.size();
      span.owners.push_back(owner);
      return span;
    };
    EXPECT_THAT(Run(20), testing::IsEmpty());
    EXPECT_EQ(wishes_.list_size(), 0);
  }
}

TEST_F(Analyzing, AWaitIsProvedOnAHostThatBearsNoLongHold) {
  traffic_.server_flips = true;
  EXPECT_GT(Run(8)[kWait], kProof);
}

// Whenever the callee stalls, so does something else that the answer does wait for.
TEST_F(Analyzing, AnAnswerThatQueuesBehindRepliesAndSharesTheirStallsIsNoWait) {
  traffic_ = {.waits = false, .server_flips = true, .work = 5500, .slow_share = 0.02, .timer = 4000};
  change_ = [](HostSpan span) {
    for (Message& answer : span.channels[0].replies) {
      const auto reply = std::ranges::find(span.channels[1].replies, answer.connection, &Message::connection);
      if (reply->at > answer.at) answer.at = reply->at + 5500;
    }
    std::ranges::stable_sort(span.channels[0].replies, {}, &Message::at);
    return span;
  };
  EXPECT_LT(Run(20)[kWait], kNoProof);
}

TEST_F(Analyzing, AGoodbyeIsNoAnswer) {
  traffic_.server_flips = true;
  change_ = [](HostSpan span) {
    for (Message& reply : span.channels[0].replies) reply.name = kNameOfGoodbye;
    return span;
  };
  EXPECT_LT(Run(20)[kWait], kNoProof);
}

TEST_F(Analyzing, AMessageThatFollowsTheAnswerUnaskedIsNoAnswer) {
  traffic_.server_flips = true;
  change_ = [](HostSpan span) {
    Channel& in = span.channels[0];
    for (const Message& request : in.requests)
      in.replies.push_back({.at = request.at + 100, .connection = request.connection});
    std::ranges::stable_sort(in.replies, {}, &Message::at);
    return span;
  };
  EXPECT_LT(Run(20)[kWait], kNoProof);
}

// Adds the rows of a credulous kernel, which links every reply to the answer on a connection of the same
// number.
HostSpan WithTraces(HostSpan span, bool closed = true) {
  const auto on = [](const std::vector<Message>& messages, const Message& other) {
    return *std::ranges::find(messages, other.connection, &Message::connection);
  };
  for (const Channel& calls : std::span(span.channels).subspan(1)) {
    span.owners[calls.owner].followed_until = kWholeSpan;
    for (const Message& reply : calls.replies) {
      const Message answer = on(span.channels[0].replies, reply);
      span.traces.push_back({.owner = calls.owner,
                             .reply = reply.name,
                             .answer = answer.name,
                             .called = on(calls.requests, reply).at,
                             .replied = reply.at,
                             .answered = answer.at,
                             .witness = answer.at < reply.at ? Witness::kIgnored : Witness::kLinked,
                             .closed = closed});
    }
  }
  return span;
}

// Each call polls for an update, which is pushed to a subscriber that acknowledged the last.
TEST_F(Analyzing, APushAfterAnAcknowledgementIsNoAnswer) {
  traffic_ = {.requests_per_s = 100, .least_gap = 5000, .server_flips = true, .hold = kLongHold};
  change_ = [](HostSpan span) { return WithTraces(std::move(span), false); };
  EXPECT_GT(Run(20)[kDependency], kProof);

  analyzer_ = {};
  traffic_.calls_follow_requests = false;
  change_ = [](HostSpan span) {
    span = WithTraces(std::move(span), false);
    Channel& in = span.channels[0];
    for (Message& push : in.replies) push.connection = 1;
    in.trials.clear();
    in.requests = in.replies;
    for (Message& acknowledgement : in.requests) acknowledgement.at += 100;
    return span;
  };
  auto highest = Run(20);
  EXPECT_GT(highest[kCall], kProof);
  EXPECT_LT(highest[kWait], kNoProof);
  EXPECT_LT(highest[kDependency], kNoProof);
}

// Each reply is passed on as a hint, and the real answer comes later.
TEST_F(Analyzing, AMessageAfterWhichTheServerGoesOnProvesNoWait) {
  traffic_ = {.requests_per_s = 100, .least_gap = 5000, .server_flips = true, .hold = kLongHold};
  change_ = [](HostSpan span) {
    std::vector<Message>& answers = span.channels[0].replies;
    for (const Message& hint : std::vector(answers))
      answers.push_back({.at = hint.at + 12'000, .name = kNameOfGoodbye, .connection = hint.connection});
    std::ranges::stable_sort(answers, {}, &Message::at);
    return span;
  };
  EXPECT_LT(Run(20)[kWait], kNoProof);
}

// Each reply sets off a write, which ends at the tick of a timer. With `held`, some of its replies are held.
// Only the requests on connections for which `waits` is true wait for it: that timer answers the others.
HostSpan WithWrites(HostSpan span, bool held, const std::function<bool(uint16_t)>& waits) {
  Channel writes = span.channels[1];
  writes.service = kNames;
  writes.requests = span.channels[1].replies;
  for (Message& write : writes.requests) write.at += 100;
  writes.replies = span.channels[1].requests;
  span.channels[0].replies.clear();
  for (Message& reply : writes.replies) {
    const bool marked = held && reply.name % 32 == 0;
    const Coin coin{.odds = 2048,
                    .hold_us = kLongHold,
                    .marked = marked,
                    .held_us = static_cast<uint16_t>(marked ? kLongHold : 0)};
    if (held)
      span.reply_trials.push_back({.service = kNames, .server = kData, .coin = coin, .name = reply.name});
    reply.at += 10'000 + coin.held_us;
    span.channels[0].replies.emplace_back(reply).at += waits(reply.connection) ? 50 : 50 - coin.held_us;
  }
  std::ranges::stable_sort(span.reply_trials, {}, &ReplyTrial::service);
  span.channels.push_back(writes);
  return span;
}

TEST_F(Analyzing, AWriteThatEndsOnTheAnswersTickIsNoWait) {
  const auto statistic = [&](bool held, bool waits) {
    analyzer_ = {};
    traffic_ = {.requests_per_s = 100, .least_gap = 20'000, .server_flips = true, .hold = kLongHold};
    change_ = [=](HostSpan span) {
      return WithTraces(WithWrites(std::move(span), held, [=](uint16_t) { return waits; }));
    };
    auto highest = Run(100);
    EXPECT_LT(highest[kDependency], kNoProof);
    return highest[ClaimOf(kFront, ClaimKind::kDepends, kNames)];
  };
  EXPECT_LT(statistic(false, false), kNoProof);
  EXPECT_LT(statistic(true, false), kNoProof);
  EXPECT_GT(statistic(true, true), kProof);
}

// Most requests ask no store, and do wait for their write.
TEST_F(Analyzing, AWriteThatOnlyOtherRequestsWaitForIsNoWait) {
  traffic_ = {.requests_per_s = 100, .least_gap = 20'000, .server_flips = true, .hold = kLongHold};
  change_ = [](HostSpan span) {
    const auto only_writes = [](uint16_t connection) { return connection % 5 != 0; };
    span = WithWrites(std::move(span), true, only_writes);
    for (std::vector<Message>* list : {&span.channels[1].requests, &span.channels[1].replies})
      std::erase_if(*list, [&](const Message& message) { return only_writes(message.connection); });
    return WithTraces(std::move(span));
  };
  auto highest = Run(200);
  EXPECT_LT(highest[kDependency], kNoProof);
  EXPECT_GT(highest[ClaimOf(kFront, ClaimKind::kDepends, kNames)], kProof);
}

// Another request comes on the connection while a timer's answer oversleeps.
TEST_F(Analyzing, AnAnswerThatALaterRequestOvertakesIsNotMissing) {
  traffic_ = {.server_flips = true, .hold = kLongHold, .oversleep = 900};
  change_ = [](HostSpan span) {
    Channel& in = span.channels[0];
    for (const Message& call : span.channels[1].requests)
      in.requests.push_back({.at = call.at + 1500, .connection = call.connection});
    std::ranges::stable_sort(in.requests, {}, &Message::at);
    return span;
  };
  EXPECT_LT(Run(60)[kWait], kNoProof);
}

// The server held the neighbour's replies, whose names are those of kFront's.
TEST_F(Analyzing, ATrialIsNotJoinedToAnotherOwnersReply) {
  traffic_ = {.waits = false, .server_flips = true};
  change_ = [](HostSpan span) {
    span.owners.push_back({.services = {kSide}});
    span.channels.push_back(span.channels[1]);
    span.channels.back().owner = 2;
    for (Message& reply : span.channels[1].replies) {
      const auto trial = std::ranges::find(span.reply_trials, reply.name, &ReplyTrial::name);
      reply.at -= trial->coin.held_us;
    }
    std::ranges::stable_sort(span.channels[1].replies, {}, &Message::at);
    return span;
  };
  EXPECT_LT(Run(20)[kWait], kNoProof);
}

TEST_F(Analyzing, NothingIsProvedIfMarksHoldNothing) {
  traffic_.server_flips = true;
  traffic_.holds_work = false;
  for (const auto& [claim, statistic] : Run(200)) EXPECT_LT(statistic, kNoProof);
}

TEST_F(Analyzing, SettledClaimsAskForNoMarks) {
  Run(2);
  EXPECT_GT(wishes_.list_size(), 0);
  briefing_.add_settled(kCall);
  briefing_.add_settled(kWait);
  briefing_.add_settled(WithKind(kCall, ClaimKind::kDepends));
  EXPECT_THAT(Run(2), testing::IsEmpty());
  EXPECT_EQ(wishes_.list_size(), 0);
}

TEST_F(Analyzing, ANewCallIsSummarizedAtOnce) {
  EXPECT_TRUE(Analyze(traffic_.Next()).has_summary());
  EXPECT_FALSE(Analyze(traffic_.Next()).has_summary());
  HostSpan span = traffic_.Next();
  span.channels.push_back({.service = kNames,
                           .owner = 1,
                           .udp = true,
                           .peers = {{.host = kData, .requests = 4, .extra_turns = 3}}});
  const pb::HostSummary summary = Analyze(std::move(span)).summary();
  EXPECT_EQ(summary.spans(), 2);
  const auto flow = std::ranges::find(summary.flows(), kNames, &pb::HostSummary::Flow::service);
  ASSERT_NE(flow, summary.flows().end());
  EXPECT_THAT(flow->owner().services(), testing::ElementsAre(kFront));
  EXPECT_TRUE(flow->udp());
  EXPECT_EQ(flow->requests(), 1);
  EXPECT_EQ(flow->other_messages(), 3);
}

// A program on the service's host calls it as often as its clients do.
TEST_F(Analyzing, ARequestThatASidecarOrTheServiceItselfPassesOnCountsOnce) {
  const auto requests = [&](const Owner& caller, bool redirected) {
    HostSpan span = traffic_.Next();
    span.owners = {{}, caller};
    span.channels = {{.inbound = true,
                      .service = kFront,
                      .uses = {{.peer = kNoHost, .requests = 20, .redirected = redirected},
                               {.peer = span.host, .requests = 20}}},
                     {.service = kFront, .owner = 1, .peers = {{.host = span.host, .requests = 20}}}};
    TrafficSummary traffic;
    traffic.Add(span);
    const pb::HostSummary summary = traffic.Take();
    const auto& flow = *std::ranges::find(summary.flows(), true, &pb::HostSummary::Flow::inbound);
    EXPECT_EQ(flow.requests() + flow.other_messages(), 40);
    return flow.requests();
  };
  EXPECT_EQ(requests({.name = "envoy"}, true), 20);
  EXPECT_EQ(requests({.services = {kFront}}, false), 20);
  EXPECT_EQ(requests({.name = "cron"}, false), 40);
  EXPECT_EQ(requests({.services = {kNames}}, true), 40);
}

}  // namespace
}  // namespace ripplemap
