#include "engine/analyzer/chain_tests.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <functional>
#include <random>

#include "engine/depends/steps.h"
#include "engine/span/claim_key.h"
#include "engine/span/test_catalog.h"

namespace ripplemap {
namespace {

using enum Witness;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kThreshold = 12;
constexpr uint16_t kHold = 2500;

// Writes the records of scripted requests, and has the two hosts test them. Times are from a request's start.
class Chains : public testing::Test {
 protected:
  struct Call {
    ServiceId callee = kStore;
    Offset called = 100;
    Offset replied = 1000;
    Witness witness = kReleased;
    Coin coin;
    uint32_t reply = 0;  // if it is a scripted answer
    Carrier carrier = Carrier::kNetwork;
    bool listed = true;
    Offset patience = kSecond;
    bool strayed = false;   // another request's answer followed from its reply
    bool bypassed = false;  // these four are as in CallTrace
    bool mingled = false;
    bool worked_through = false;
    Witness after_hint = kUnknown;
  };
  struct Request {
    ServiceId service = kFront;
    Offset answered = 0;
    std::vector<Call> calls;
    HostId client = kEdge;
    Carrier carrier = Carrier::kNetwork;
    bool closed = true;
    bool continued = false;  // by a second message
    Offset came = 0;
    uint16_t connection = 0;
    TurnKind turn = TurnKind::kRequest;
    bool unasked = false;
  };

  static HostId HostOf(ServiceId service) { return service <= kSide ? kApp : kData; }
  static uint32_t OwnerOf(ServiceId service) { return service % 2 + 1; }

  bool Happens(double chance) { return std::bernoulli_distribution(chance)(random_); }
  Offset Between(Offset low, Offset high) { return std::uniform_int_distribution(low, high)(random_); }
  // As in a busy event loop.
  Witness SeldomReleased() { return Happens(0.1) ? kReleased : kLinked; }
  Coin Flip() {
    if (share_tried_ < 1 && !Happens(share_tried_)) return {};
    const bool marked = Happens(1.0 / 64);
    marks_ += marked ? 1 : 0;
    return {.odds = 1024, .hold_us = kHold, .marked = marked, .held_us = marked ? kHold : uint16_t{0}};
  }
  // A call whose reply is due then.
  Call Due(Offset due, Witness witness, ServiceId callee = kStore, Offset called = 100) {
    const Coin coin = Flip();
    return {
        .callee = callee, .called = called, .replied = due + coin.held_us, .witness = witness, .coin = coin};
  }

  // Returns the name of its answer.
  uint32_t Serve(const Request& request) {
    HostSpan& span = spans_[HostOf(request.service)];
    const uint32_t owner = OwnerOf(request.service);
    const uint32_t answer = ++last_name_;
    if (request.carrier == Carrier::kNetwork) {
      Channel& served = ChannelOf(span, true, request.service, owner);
      const Message message{.at = now_ + request.answered,
                            .name = answer,
                            .connection = request.connection,
                            .peer = static_cast<uint16_t>(request.client),
                            .unshown = true};
      served.requests.push_back({.at = now_ + request.came,
                                 .connection = request.connection,
                                 .peer = message.peer,
                                 .turn = request.turn});
      served.replies.push_back(message);
      if (request.continued) served.replies.emplace_back(message).name = ++last_name_;
    }
    for (const Call& call : request.calls) {
      const uint32_t reply = call.reply != 0 ? call.reply : ++last_name_;
      if (call.carrier == Carrier::kNetwork) {
        Channel& calls = ChannelOf(span, false, call.callee, owner);
        ++calls.peers[HostOf(call.callee)].requests;
        calls.requests.push_back(
            {.at = now_ + call.called, .peer = static_cast<uint16_t>(HostOf(call.callee))});
        calls.replies.push_back(
            {.at = now_ + call.replied, .name = reply, .peer = static_cast<uint16_t>(HostOf(call.callee))});
      }
      if (call.coin.flipped()) {
        span.reply_trials.push_back({call.callee, HostOf(call.callee), call.coin, reply});
        spans_[HostOf(call.callee)].tried_replies.push_back(reply);
      }
      if (!call.listed) continue;
      span.traces.push_back({.owner = owner,
                             .unix_server = OwnerOf(call.callee),
                             .reply = reply,
                             .answer = answer,
                             .called = now_ + call.called,
                             .replied = now_ + call.replied,
                             .resumed = now_ + call.replied + 20,
                             .answered = now_ + request.answered,
                             .patience = call.patience,
                             .call = call.carrier,
                             .request = request.carrier,
                             .witness = WitnessOf(call, request.answered),
                             .closed = request.closed,
                             .unasked = request.unasked,
                             .bypassed = call.bypassed,
                             .mingled = call.mingled,
                             .worked_through = call.worked_through,
                             .after_hint = call.after_hint});
    }
    return answer;
  }

  // A request with one call, and then this much work.
  void ServeAfter(Offset work, Witness witness) {
    const Call call = Due(1000, witness);
    Serve({.answered = call.replied + work, .calls = {call}});
  }

  void Run(const std::function<void()>& script, int spans = 60) {
    for (; spans > 0; --spans, ++span_) {
      for (const HostId host : {kApp, kData}) {
        spans_[host] = {.host = host, .span = span_, .sensor = Sensor::kOwners, .owners = {{}}};
        for (const ServiceId service : catalog_.ServicesOn(host))
          spans_[host].owners.push_back({.services = {service}, .followed_until = kWholeSpan});
      }
      for (now_ = 0; now_ < kWholeSpan; now_ += 50 * kMillisecond) script();
      for (const HostId host : {kApp, kData}) {
        for (Channel& channel : spans_[host].channels) {
          for (auto* messages : {&channel.requests, &channel.replies})
            std::ranges::stable_sort(*messages, {}, &Message::at);
        }
        pb::HostReport report;
        report.set_span(span_);
        hosts_[host].Analyze(catalog_, briefings_[host], spans_[host], report, sparing_);
        for (const pb::Evidence& evidence : report.evidence())
          steps_[FromOf(evidence.claim())].Add(evidence, span_);
        for (const pb::Relay& relay : report.relays()) *briefings_.at(relay.server()).add_relays() = relay;
      }
    }
  }

  bool Depends(ServiceId from, ServiceId to) { return steps_[from].Prove(to, kThreshold).has_value(); }

  // The callers and callees of the replies that a host would have held.
  std::vector<LinkedCalls::Pair> Wished(HostId host, ServiceId top) {
    Steps::Needs needs;
    steps_[top].AddNeeds({.top = top,
                          .threshold = kThreshold,
                          .now = SpanStart(span_),
                          .asked = {},
                          .is_exempt = [](ServiceId) { return false; }},
                         needs);
    pb::Briefing briefing;
    for (const auto& [caller, callees] : needs) {
      for (const auto& [callee, need] : callees) {
        pb::Briefing::OpenStep& step = *briefing.add_steps();
        step.set_step(ClaimOf(caller, ClaimKind::kDepends, callee));
        step.set_chance(static_cast<float>(need.chance));
        step.set_worth(static_cast<float>(need.worth));
      }
    }
    pb::Wishes wishes;
    hosts_[host].AddWishes(catalog_, briefing, HostCallRates(), wishes);
    std::vector<LinkedCalls::Pair> pairs;
    for (const pb::Wish& wish : wishes.list()) pairs.emplace_back(wish.caller(), wish.service());
    return pairs;
  }

  // A released call, where a timer is due that long after the reply.
  Call DueBefore(Offset timer, ServiceId callee = kStore) {
    Call call = Due(1000, kReleased, callee);
    call.patience = timer;
    return call;
  }

  // store asks names with that timeout, and front answers this long after the call to store, or at once.
  void AskThroughStore(Offset timeout, Offset rest, bool absorbs) {
    const Call lookup = DueBefore(timeout, kNames);
    const Offset answered = lookup.replied + 200;
    Call call = Due(answered + 100, kReleased);
    call.reply = Serve({.service = kStore, .answered = answered, .calls = {lookup}, .client = kApp});
    Serve({.answered = (absorbs ? 0 : call.replied) + rest, .calls = {call}});
  }

  // front answers, and then makes a call. Another request comes meanwhile.
  void ServeAndForget(Offset next_answered, uint16_t next_connection, TurnKind turn = TurnKind::kRequest) {
    Serve({.answered = 300, .calls = {{.called = 400, .replied = 8000}}, .turn = turn});
    Serve({.answered = next_answered, .came = 1000, .connection = next_connection, .turn = turn});
  }

  // side serves front within the host, and works long after its call to store.
  Call AskSide(Call call, Carrier carrier = Carrier::kUnix) {
    const Offset answered = call.replied + 10'000;
    const uint32_t answer =
        Serve({.service = kSide, .answered = answered, .calls = {call}, .client = kApp, .carrier = carrier});
    return {.callee = kSide, .replied = answered, .witness = kLinked, .reply = answer, .carrier = carrier};
  }

  // store asks names, and front gets its answer.
  Call AskStore(bool asks_names) {
    const Call lookup = Due(1000, kReleased, kNames, 300);
    const Offset answered = lookup.replied + 5000;
    Call call = Due(answered + 100, kReleased);
    call.reply = Serve({.service = kStore,
                        .answered = answered,
                        .calls = asks_names ? std::vector{lookup} : std::vector<Call>(),
                        .client = kApp});
    return call;
  }

  void ServeBehindAWrongWitness(Offset spread);

  const Catalog catalog_{TestCatalog()};
  std::map<ServiceId, Steps> steps_;
  double share_tried_ = 1;
  int marks_ = 0;
  std::set<ServiceId> sparing_;

 private:
  static Witness WitnessOf(const Call& call, Offset answered) {
    if (answered < call.replied) return call.strayed ? kUnknown : kIgnored;
    return call.replied + call.patience < answered ? std::min(call.witness, kLinked) : call.witness;
  }

  static Channel& ChannelOf(HostSpan& span, bool inbound, ServiceId service, uint32_t owner) {
    for (Channel& channel : span.channels) {
      if (channel.inbound == inbound && channel.service == service && channel.owner == owner) return channel;
    }
    return span.channels.emplace_back(
        Channel{.inbound = inbound, .service = service, .owner = owner, .peers = {{kApp}, {kData}, {kEdge}}});
  }

  std::mt19937_64 random_{1};
  std::array<HostSpan, 2> spans_;
  std::array<ChainTests, 2> hosts_;
  std::array<pb::Briefing, 2> briefings_;
  SpanId span_ = kFirstSpan;
  Offset now_ = 0;
  uint32_t last_name_ = 0;
};

TEST_F(Chains, AFewMarksProveAReleasedWaitBeforeLongWork) {
  const auto script = [&] { ServeAfter(20'000, kReleased); };
  Run(script, 2);
  for (marks_ = 0; !Depends(kFront, kStore) && marks_ < 100;) Run(script, 1);
  EXPECT_LE(marks_, 8);
}

TEST_F(Chains, ALinkAloneProvesAWaitIfTheAnswerFollowsAtOnce) {
  Run([&] { ServeAfter(500, kLinked); });
  EXPECT_TRUE(Depends(kFront, kStore));
}

TEST_F(Chains, ALinkBeforeLongWorkIsOnlyTracedAndSoonNeedsNoMoreMarks) {
  Run([&] { ServeAfter(5000, SeldomReleased()); });
  EXPECT_FALSE(Depends(kFront, kStore));
  EXPECT_THAT(steps_[kFront].Traces(), ElementsAre(Steps::Trace{.origin = kStore}));
  EXPECT_THAT(Wished(kApp, kFront), IsEmpty());
}

TEST_F(Chains, AReplyThatASlowerRivalCouldHaveReplacedIsNotTraced) {
  const auto script = [&] {
    Serve({.answered = 40'000, .calls = {Due(1000, kReleased), Due(20'000, kUnknown, kNames)}});
  };
  Run(script, 3);
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

TEST_F(Chains, HoldsRefuteATraceWhoseAnswersComeNoLater) {
  const auto script = [&] {
    Serve({.answered = 40'000 + Between(0, 500), .calls = {Due(Between(1000, 20'000), SeldomReleased())}});
  };
  Run(script, 3);
  EXPECT_THAT(steps_[kFront].Traces(), ElementsAre(Steps::Trace{.origin = kStore}));
  EXPECT_THAT(Wished(kApp, kFront), ElementsAre(LinkedCalls::Pair(kFront, kStore)));
  Run(script, 12);
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

TEST_F(Chains, APaddedAnswerDependsOnACallWithNoTimeoutButPassesNoShortDelay) {
  Run([&] { Serve({.answered = 40'000 + Between(0, 500), .calls = {Due(1000, kReleased)}}); });
  EXPECT_TRUE(Depends(kFront, kStore));
  EXPECT_LT(steps_[kFront].PassingShare(kStore), 0.01);
  Run([&] { ServeAfter(40'000 + Between(0, 500), kReleased); }, 200);
  EXPECT_GT(steps_[kFront].PassingShare(kStore), 0.99);
}

TEST_F(Chains, ACallThatAnswersOftenOvertakeIsNotTraced) {
  Run([&] { ServeAfter(Happens(0.25) ? -800 : 5000, SeldomReleased()); });
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

// The job's length hides any hold, so only the timer tells the two apart.
TEST_F(Chains, ALongCallAfterAWaitThatATimerMayEndProvesNothing) {
  const auto script = [&](Offset timer) {
    const Call first = DueBefore(timer);
    const Call job = Due(Between(130'000, 170'000), kReleased, kNames, first.replied + 200);
    Serve({.answered = job.replied + 200, .calls = {first, job}});
  };
  Run([&] { script(Between(0, 100'000)); }, 200);
  EXPECT_FALSE(Depends(kFront, kStore));
  EXPECT_THAT(steps_[kFront].Traces(), testing::Not(testing::Contains(Steps::Trace{.origin = kStore})));
  Run([&] { script(kSecond); });
  EXPECT_TRUE(Depends(kFront, kStore));
}

TEST_F(Chains, APaddedClientHidesAShorterTimeoutBelowIt) {
  Run([&] { AskThroughStore(20'000, 40'000, true); }, 200);
  EXPECT_TRUE(Depends(kStore, kNames));
  EXPECT_TRUE(Depends(kFront, kStore));
  EXPECT_FALSE(Depends(kFront, kNames));
  Run([&] { AskThroughStore(60'000, 40'000, true); });
  EXPECT_TRUE(Depends(kFront, kNames));
}

TEST_F(Chains, AClientThatAnswersAtOnceDoesNot) {
  Run([&] { AskThroughStore(1000, 200, false); });
  EXPECT_TRUE(Depends(kFront, kNames));
}

TEST_F(Chains, AReplyThatNeverReleasesItsRequestIsNotTraced) {
  Run([&] { ServeAfter(5000, kLinked); });
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

TEST_F(Chains, AReplyThatIsLinkedOnlyNowAndThenIsNotTraced) {
  Run([&] { ServeAfter(5000, Happens(0.3) ? SeldomReleased() : kUnknown); });
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

TEST_F(Chains, AnAnswerThatKeepsStepWithAReplyIsExposedByItsMarks) {
  Run([&] { Serve({.answered = 1300, .calls = {Due(1000, kReleased)}}); }, 200);
  EXPECT_FALSE(steps_[kFront].IsAhead(kStore));
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

TEST_F(Chains, AWitnessOfAFewCallsAmongManyIsNotBelieved) {
  Run(
      [&] {
        Call call = Due(1000, kReleased);
        call.listed = Happens(0.05);
        Serve({.answered = call.replied + 5000, .calls = {call}});
      },
      600);
  EXPECT_FALSE(Depends(kFront, kStore));
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

TEST_F(Chains, AWitnessIsNotBelievedWhereAnswersOftenOvertakeTheReply) {
  Run([&] { ServeAfter(Happens(0.2) ? -800 : 5000, kReleased); });
  EXPECT_FALSE(Depends(kFront, kStore));
}

TEST_F(Chains, AWitnessProvesAWaitThatALaterCallFollows) {
  Run([&] {
    const Call first = Due(1000, kReleased);
    const Call second = Due(first.replied + 30'000, kLinked, kNames, first.replied + 200);
    Serve({.answered = second.replied + 200, .calls = {first, second}});
  });
  EXPECT_TRUE(Depends(kFront, kStore));
}

// The second call waits for a job, which ends at the same time however late the first reply is.
TEST_F(Chains, APromptLaterCallPassesOnNoWait) {
  Run([&] {
    const Call first = Due(1000, kLinked);
    const Call second = Due(6000, kLinked, kNames, first.replied + 200);
    Serve({.answered = second.replied + 200, .calls = {first, second}});
  });
  EXPECT_TRUE(Depends(kFront, kNames));
  EXPECT_FALSE(Depends(kFront, kStore));
}

// The second reply and the answer both come at a tick, which swallows every hold on the first reply.
TEST_F(Chains, BackgroundCallsThatEndAtTheAnswersTickProveNothing) {
  Run(
      [&] {
        const Call first = Due(1000, kLinked);
        Serve({.answered = 10'200, .calls = {first, Due(10'000, kLinked, kNames, first.replied + 200)}});
      },
      200);
  EXPECT_FALSE(Depends(kFront, kStore));
  EXPECT_FALSE(Depends(kFront, kNames));
}

TEST_F(Chains, TheFasterOfTwoCallsIsProvedIfTheOtherEndsSoonAfterIt) {
  Run([&] {
    Call faster = Due(1000, kLinked);
    const Call slower{.callee = kNames, .called = 120, .replied = 1500, .witness = kLinked};
    if (!faster.coin.marked) faster.witness = kUnknown;
    Serve({.answered = std::max(faster.replied, slower.replied) + 200, .calls = {faster, slower}});
  });
  EXPECT_TRUE(Depends(kFront, kStore));
}

TEST_F(Chains, APushIsNoAnswer) {
  Run([&] {
    const Call call = Due(1000, kLinked);
    Serve({.answered = call.replied + 200, .calls = {call}, .closed = Happens(0.1)});
  });
  EXPECT_FALSE(Depends(kFront, kStore));
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

TEST_F(Chains, NorIsOneThatFollowsAnAcknowledgementThatNobodyAwaited) {
  Run([&] {
    const Call call = Due(1000, kReleased);
    Serve({.answered = call.replied + 200, .calls = {call}, .unasked = true});
  });
  EXPECT_FALSE(Depends(kFront, kStore));
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

TEST_F(Chains, NorIsAHintThatTheRestOfTheAnswerBypasses) {
  Run([&] {
    Call call = Due(1000, kReleased);
    call.bypassed = true;
    Serve({.answered = call.replied + 200, .calls = {call}});
  });
  EXPECT_FALSE(Depends(kFront, kStore));
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

TEST_F(Chains, AReplyThatTheMessageAfterAHintFollowsIsOnlyTraced) {
  Run([&] {
    Call page = Due(12'000, kUnknown);
    page.strayed = true;
    page.after_hint = kReleased;
    Serve({.answered = 1200, .calls = {page}});
  });
  EXPECT_FALSE(Depends(kFront, kStore));
  EXPECT_THAT(steps_[kFront].Traces(), ElementsAre(Steps::Trace{.origin = kStore}));
}

TEST_F(Chains, SoIsOneThatOneOfTwoLikeMessagesFollows) {
  Run([&] {
    Call call = Due(1000, kReleased);
    call.bypassed = true;
    call.after_hint = kReleased;
    Serve({.answered = call.replied + 200, .calls = {call}});
  });
  EXPECT_FALSE(Depends(kFront, kStore));
  EXPECT_THAT(steps_[kFront].Traces(), ElementsAre(Steps::Trace{.origin = kStore}));
}

// A hold joins the two replies into one message, so only shams are seen to be mingled.
TEST_F(Chains, AMingledReplyProvesItsOwnStepButCarriesNoWay) {
  Run(
      [&] {
        Call call = AskStore(true);
        call.mingled = !call.coin.marked && Happens(0.95);
        Serve({.answered = call.replied + 3000, .calls = {call}});
      },
      200);
  EXPECT_TRUE(Depends(kFront, kStore));
  EXPECT_FALSE(Depends(kFront, kNames));
  EXPECT_THAT(steps_[kFront].Traces(),
              testing::Not(testing::Contains(testing::Field(&Steps::Trace::origin, kNames))));
}

TEST_F(Chains, APaddedClientAboveAShorterTimeoutIsNotEvenTraced) {
  share_tried_ = 0;
  Run([&] { AskThroughStore(20'000, 40'000, true); });
  EXPECT_THAT(steps_[kFront].Traces(), ElementsAre(Steps::Trace{.origin = kStore}));
}

// Something that no link shows sends each answer at its own time, while the reply's work goes on.
void Chains::ServeBehindAWrongWitness(Offset spread) {
  Call call = Due(1000, kReleased);
  call.worked_through = true;
  Serve({.answered = 40'000 + Between(0, spread), .calls = {call}});
}

TEST_F(Chains, HoldsThatMakeNoAnswerLaterRefuteAWitnessOfUnbrokenWork) {
  Run([&] { ServeBehindAWrongWitness(500); }, 200);
  steps_.clear();
  Run([&] { ServeBehindAWrongWitness(500); });
  EXPECT_FALSE(Depends(kFront, kStore));
}

TEST_F(Chains, KnownIssueAWrongWitnessGivesAFalseEdgeWhereTimesVaryWidely) {
  Run([&] { ServeBehindAWrongWitness(100'000); });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(Depends(kFront, kStore)), "Depends");
}

// side sleeps until a tick, which also sets front's answer off. The ticks hide any hold.
TEST_F(Chains, AServerThatSleepsHandsOnNoCoinUntilDelaysAreSeenToPass) {
  Run(
      [&] {
        const Offset tick = Between(10'000, 40'000);
        const uint32_t answer = Serve({.service = kSide,
                                       .answered = tick,
                                       .calls = {Due(1000, kReleased)},
                                       .client = kApp,
                                       .carrier = Carrier::kUnix});
        Serve({.answered = tick + 200,
               .calls = {{.callee = kSide,
                          .replied = tick,
                          .witness = kLinked,
                          .reply = answer,
                          .carrier = Carrier::kUnix}}});
      },
      15);
  EXPECT_FALSE(Depends(kFront, kSide));
}

TEST_F(Chains, AHoldBehindAUnixSocketProvesBothSteps) {
  const auto script = [&] {
    const Call call = AskSide(Due(1000, kReleased));
    Serve({.answered = call.replied + 200, .calls = {call}});
  };
  Run(script, 3);
  steps_[kFront].Settle(kStore);
  EXPECT_THAT(Wished(kApp, kFront), ElementsAre(LinkedCalls::Pair(kSide, kStore)));
  steps_[kFront].Restart(kStore);
  Run(script);
  EXPECT_TRUE(Depends(kFront, kSide));
  EXPECT_EQ(steps_[kFront].Prove(kStore, kThreshold).value().through, Steps::Through{kSide});
}

TEST_F(Chains, SoDoesOneBehindAServiceThatHoldsNoReplyToItsNeighbours) {
  const auto script = [&] {
    const Call call = AskSide(Due(1000, kReleased), Carrier::kNetwork);
    Serve({.answered = call.replied + 200, .calls = {call}});
  };
  Run(script);
  EXPECT_FALSE(Depends(kFront, kSide));
  sparing_ = {kSide};
  Run(script);
  EXPECT_TRUE(Depends(kFront, kSide));
  EXPECT_TRUE(Depends(kFront, kStore));
}

TEST_F(Chains, AnAnswerThatKeepsStepWithAUnixServerIsExposedByHoldsBehindIt) {
  Run([&] { Serve({.answered = 11'200, .calls = {AskSide(Due(1000, kReleased))}}); }, 200);
  EXPECT_TRUE(Depends(kSide, kStore));
  EXPECT_FALSE(Depends(kFront, kSide));
  EXPECT_LT(steps_[kFront].Nearest(kSide).value().statistic(), 0)
      << "its marks must lose, and not go missing";
  EXPECT_FALSE(Depends(kFront, kStore));
}

// side waits for store only in the requests that don't come from front.
TEST_F(Chains, AMarkThatLosesBehindAUnixSocketCountsAgainstTheChain) {
  Run(
      [&] {
        const Call below = Due(1000, kLinked);
        const bool of_front = Happens(0.1);
        const Offset answered = of_front ? 1200 : below.replied + 200;
        const Call call{
            .callee = kSide,
            .replied = answered,
            .reply =
                Serve({.service = kSide, .answered = answered, .calls = {below}, .carrier = Carrier::kUnix}),
            .carrier = Carrier::kUnix};
        if (of_front) Serve({.answered = answered + 200, .calls = {call}});
      },
      100);
  EXPECT_LT(steps_[kFront].Nearest(kStore).value().statistic(), 0);
}

TEST_F(Chains, AWayIsRelayedOnlyToTheClientThatGotItsAnswer) {
  Run([&] {
    const bool of_front = Happens(0.5);
    const Call call = AskStore(of_front);
    Serve({.service = of_front ? kFront : kSide, .answered = call.replied + 3000, .calls = {call}});
  });
  EXPECT_TRUE(Depends(kFront, kNames));
  EXPECT_TRUE(Depends(kSide, kStore));
  EXPECT_THAT(steps_[kSide].Origins(), ElementsAre(kStore));
  EXPECT_THAT(Wished(kData, kFront), IsEmpty());
}

// Each step gets about three marks in a span, among 2,000 ways.
TEST_F(Chains, ABusyChainIsRelayedWithAllOfItsTrials) {
  share_tried_ = 0.1;
  Run(
      [&] {
        for (int request = 0; request < 20; ++request) AskThroughStore(kSecond, 300, false);
      },
      10);
  EXPECT_TRUE(Depends(kFront, kNames));
}

// Most of front's requests wait for store, but not those for which store asks names.
TEST_F(Chains, AStepIsTestedOnTheRequestsThatRunFromEndToEnd) {
  Run(
      [&] {
        const bool reaches_names = Happens(0.1);
        const Call call = AskStore(reaches_names);
        const Offset answered = call.replied - (reaches_names ? call.coin.held_us : 0) + 200;
        Call linked = call;
        linked.witness = kLinked;
        Serve({.answered = answered, .calls = {linked}});
      },
      600);
  EXPECT_TRUE(Depends(kFront, kStore));
  EXPECT_TRUE(steps_[kFront].IsAhead(kNames));
  EXPECT_FALSE(Depends(kFront, kNames));
}

TEST_F(Chains, OnlyAServiceThatTakesNoRequestsIsAConsumer) {
  Run([&] {
    for (const ServiceId service : {kFront, kSide}) {
      const Call call = Due(1000, kReleased);
      Serve({.service = service,
             .answered = call.replied + 5000,
             .calls = {call},
             .carrier = Carrier::kDelivery});
    }
    if (Happens(0.005)) Serve({.service = kSide, .answered = 100});
  });
  EXPECT_TRUE(Depends(kFront, kStore));
  EXPECT_FALSE(Depends(kSide, kStore));
}

TEST_F(Chains, AWitnessOfABlockingCallBesideASlowerOneProvesNothing) {
  Run([&] {
    const Call slower{.callee = kNames, .called = 50, .replied = 20'000};
    Serve({.answered = 20'200, .calls = {slower, Due(1000, kReleased)}});
  });
  EXPECT_FALSE(Depends(kFront, kStore));
}

TEST_F(Chains, ACallIsIgnoredOnceLaterRequestsHaveGoneOnWithoutIt) {
  Run([&] { Serve({.answered = 300, .calls = {{.called = 400, .replied = 8000}}}); });
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
  Run([&] { ServeAndForget(1300, 0); }, 1);
  EXPECT_THAT(steps_[kFront].Traces(), ElementsAre(Steps::Trace{.origin = kStore, .ignored = true}));
}

TEST_F(Chains, NotIfTheNextRequestOnItsConnectionWaits) {
  Run([&] { Happens(0.02) ? ServeAndForget(8300, 0) : ServeAndForget(1300, 1); });
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

TEST_F(Chains, AnyNextRequestCountsWhereEachHasAConnectionOfItsOwn) {
  Run([&] { ServeAndForget(8300, 1, TurnKind::kOpening); }, 3);
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
  steps_.clear();  // which would remember for hours that half of the requests waited
  Run([&] { ServeAndForget(1300, 1, TurnKind::kOpening); }, 3);
  EXPECT_THAT(steps_[kFront].Traces(), ElementsAre(Steps::Trace{.origin = kStore, .ignored = true}));
}

TEST_F(Chains, ACalleeIsNotIgnoredWhileOneOfItsRepliesComesInTime) {
  Run([&] {
    std::vector<Call> calls(9, {.called = 1100, .replied = 8000});
    calls.insert(calls.begin(), {.witness = kUnknown});
    Serve({.answered = 1500, .calls = calls});
    Serve({.answered = 2300, .came = 2000});
  });
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

TEST_F(Chains, NorIsItWhileARareRequestWaitsForIt) {
  Run([&] { Happens(0.005) ? ServeAfter(200, kReleased) : ServeAndForget(1300, 0); });
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

TEST_F(Chains, NorWhileRequestsSitThroughARareCallOfNoRequest) {
  int turn = 0;
  const auto script = [&](Offset answered) {
    ServeAndForget(1300, 0);
    if (++turn % 50 != 0) return;
    const Call batch = {.called = 20'000, .replied = 30'000, .listed = false};
    Serve({.answered = answered, .calls = {batch}, .came = 15'000, .connection = 1});
    for (const uint16_t port : {2, 3, 4}) Serve({.answered = answered, .came = 16'000, .connection = port});
  };
  Run([&] { script(17'000); }, 3);
  EXPECT_THAT(steps_[kFront].Traces(), ElementsAre(Steps::Trace{.origin = kStore, .ignored = true}));
  Run([&] { script(31'000); });
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

TEST_F(Chains, NorIfThatCallPassesForAnEarlierRequests) {
  int turn = 0;
  Run([&] {
    ServeAndForget(1300, 0);
    if (++turn % 50 != 0) return;
    const Call batch = {.called = 20'000, .replied = 30'000, .strayed = true};
    Serve({.answered = 15'500, .calls = {batch}, .came = 15'000, .connection = 1});
    for (const uint16_t port : {2, 3, 4, 5}) Serve({.answered = 31'000, .came = 16'000, .connection = port});
  });
  EXPECT_THAT(steps_[kFront].Traces(), IsEmpty());
}

// front forgets a call for each request. Other requests have no calls, and take some time.
class Forgetful : public Chains {
 protected:
  // Returns when the reply comes.
  Offset Forget(size_t calls = 1) {
    const Offset came = Between(0, 25'000);
    const Offset replied = came + Between(15'000, 20'000);
    std::vector<Call> forgotten;
    while (forgotten.size() < calls) {
      const auto later = static_cast<Offset>(forgotten.size());
      forgotten.push_back({.called = came + 200 + later, .replied = replied + later});
    }
    Serve({.answered = came + 100, .calls = forgotten, .came = came});
    Serve({.answered = came + 1100, .came = came + 1000});
    return replied;
  }
  bool IsIgnoredAfter(const std::function<void()>& script, int spans = 60) {
    Run(script, spans);
    return steps_[kFront].Traces() == std::vector{Steps::Trace{.origin = kStore, .ignored = true}};
  }
  void Sleep() {
    const Offset came = Between(0, 45'000);
    Serve({.answered = came + 4000, .came = came, .connection = 1});
  }
};

TEST_F(Forgetful, RequestsThatOnlySleepThroughTheCallsLeaveThemIgnored) {
  EXPECT_TRUE(IsIgnoredAfter([&] {
    Forget();
    Sleep();
  }));
}

TEST_F(Forgetful, NotRequestsOnOtherConnectionsThatEndWithTheReplies) {
  EXPECT_FALSE(IsIgnoredAfter([&] {
    const Offset replied = Forget();
    Serve({.answered = replied + 300, .came = replied - 10'000, .connection = 1});
  }));
}

TEST_F(Forgetful, NorIfTheyWorkForLongAfterThat) {
  EXPECT_FALSE(IsIgnoredAfter([&] {
    const Offset replied = Forget();
    Serve({.answered = replied + 4000, .came = replied - 1000, .connection = 1});
  }));
}

TEST_F(Forgetful, NorThreeInAHundredAmongThoseThatSleep) {
  EXPECT_FALSE(IsIgnoredAfter([&] {
    const Offset replied = Forget();
    Sleep();
    if (Happens(0.09)) Serve({.answered = replied + 300, .came = replied - 10'000, .connection = 2});
  }));
}

TEST_F(Forgetful, NorRequestsThatEndWithACallback) {
  EXPECT_FALSE(IsIgnoredAfter([&] {
    const Offset callback = Forget() - 10'000;
    Serve({.answered = callback + 100, .came = callback - 2500, .connection = 1});
    Serve({.answered = callback + 150, .client = kData, .came = callback});
  }));
}

// As a blocking read from Redis does, of a result that the forgotten call's reply brings.
TEST_F(Forgetful, KnownIssueAWaitInARequestsOwnCallToAnotherServerIsNotSeen) {
  Run([&] {
    const Offset replied = Forget();
    const Call blocked = {.callee = kNames, .called = replied - 9900, .replied = replied + 300};
    Serve({.answered = replied + 400, .calls = {blocked}, .came = replied - 10'000, .connection = 1});
  });
  const auto ignored =
      std::ranges::count(steps_[kFront].Traces(), Steps::Trace{.origin = kStore, .ignored = true});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ignored, 0), "ignored");
}

TEST_F(Forgetful, FiftyForgottenCallsHideNoneThatARequestHasInTime) {
  EXPECT_FALSE(IsIgnoredAfter(
      [&] {
        Forget(50);
        Serve({.answered = 1500, .calls = {{.witness = kUnknown}}, .connection = 1});
      },
      10));
}

TEST_F(Forgetful, NorOneOfARequestThatOutlastsTheRecords) {
  EXPECT_FALSE(IsIgnoredAfter([&] {
    Forget(10);
    if (Happens(0.2)) Serve({.answered = 7 * kSecond, .calls = {{.witness = kUnknown}}, .connection = 1});
  }));
}

TEST_F(Forgetful, OneAwaitedCallIsRememberedThroughMany) {
  int turn = 0;
  EXPECT_FALSE(IsIgnoredAfter([&] {
    Forget(10);
    if (++turn % 600 == 0 && turn < 6000) Serve({.answered = 1200, .calls = {Call()}, .connection = 1});
  }));
}

TEST_F(Chains, ACallIsIgnoredOnlyIfAllOfTheAnswerLeavesFirst) {
  Run([&] {
    for (const ServiceId service : {kFront, kSide}) {
      Serve({.service = service, .answered = 300, .calls = {Call()}, .continued = service == kSide});
      Serve({.service = service, .answered = 700, .came = 500});
    }
  });
  EXPECT_THAT(steps_[kFront].Traces(), ElementsAre(Steps::Trace{.origin = kStore, .ignored = true}));
  EXPECT_THAT(steps_[kSide].Traces(), IsEmpty());
}

}  // namespace
}  // namespace ripplemap
