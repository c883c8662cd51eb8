#include "engine/analyzer/call_sampler.h"

#include <gtest/gtest.h>

#include "engine/span/test_catalog.h"

namespace ripplemap {
namespace {

// One request to the front, which is answered at 20 ms.
class Sampling : public testing::Test {
 protected:
  static constexpr uint32_t kAnswer = 1;
  static constexpr Offset kAnswered = 20'000;

  CallTrace& Call(ServiceId callee, Offset start, Offset end, Witness witness,
                  TurnKind turn = TurnKind::kRequest) {
    Channel& channel = span_.channels[callee == kStore ? 1 : 2];
    channel.requests.push_back({.at = start, .turn = turn});
    channel.replies.push_back({.at = end, .name = ++name_});
    return span_.traces.emplace_back(CallTrace{.owner = 1,
                                               .reply = name_,
                                               .answer = kAnswer,
                                               .called = start,
                                               .replied = end,
                                               .answered = kAnswered,
                                               .witness = witness,
                                               .closed = true});
  }
  std::vector<pb::HostCalls::Sample> Samples() const {
    CallSampler sampler;
    sampler.Add(span_, std::vector(span_.traces.size(), passing_));
    pb::HostCalls::Instance instance;
    instance.set_service(kFront);
    sampler.Take(instance);
    return {instance.samples().begin(), instance.samples().end()};
  }
  pb::HostCalls::Sample Sample() const { return Samples().empty() ? pb::HostCalls::Sample() : Samples()[0]; }

  uint32_t name_ = kAnswer;
  Passing passing_ = Passing::kAll;
  HostSpan span_{.host = kApp,
                 .owners = {{}, {.services = {kFront}, .followed_until = kSecond}},
                 .channels = {{.inbound = true,
                               .service = kFront,
                               .owner = 1,
                               .peers = {{.host = kEdge}},
                               .requests = {{.at = 0}},
                               .replies = {{.at = kAnswered, .name = kAnswer}}},
                              {.service = kStore, .owner = 1, .peers = {{.host = kData}}},
                              {.service = kNames, .owner = 1, .peers = {{.host = kData}}}}};
};

TEST_F(Sampling, CallsInARowAllCount) {
  Call(kStore, 100, 2000, Witness::kReleased);
  Call(kStore, 2100, 4000, Witness::kLinked);
  Call(kStore, 4100, 30'000, Witness::kIgnored);
  EXPECT_EQ(Sample().ShortDebugString(),
            "client: 2 requests: 1 calls { callee: 2 made: 3 possible: 2 likely: 2 sure: 1 most: 2 }");
}

TEST_F(Sampling, OnlyHoldsShowWhetherAReleasedCallPassesADelayOn) {
  Call(kStore, 100, 2000, Witness::kReleased);
  passing_ = Passing::kUnknown;
  EXPECT_EQ(Sample().calls(0).ShortDebugString(), "callee: 2 made: 1 possible: 1 likely: 1 most: 1");
}

TEST_F(Sampling, ARequestThatASidecarPassesOnCountsOnce) {
  Call(kStore, 100, 2000, Witness::kReleased);
  Channel& served = span_.channels[0];
  served.peers = {{.host = kEdge, .requests = 1}, {.host = kApp, .requests = 1}};
  served.uses = {{.peer = kEdge, .requests = 1, .redirected = true}};
  served.requests.push_back({.at = 50, .peer = 1});
  served.replies[0].peer = 1;
  const auto requests = [&] { return Samples().at(0).requests() + Samples().at(1).requests(); };
  EXPECT_EQ(requests(), 2) << "a redirect alone is no sidecar";
  span_.channels.push_back({.service = kFront, .peers = {{.host = kApp, .requests = 1}}});
  EXPECT_EQ(requests(), 1);
}

TEST_F(Sampling, TheQuickerOfTwoCallsPassesOnOnlyWhatOutlastsTheOther) {
  Call(kStore, 100, 9000, Witness::kReleased);
  Call(kNames, 110, 8500, Witness::kUnknown);
  const pb::HostCalls::Sample::Calls quicker = Sample().calls(1);
  EXPECT_EQ(quicker.possible(), 1);
  EXPECT_FLOAT_EQ(quicker.likely(), 0.8);
  EXPECT_EQ(quicker.sure(), 0);
}

TEST_F(Sampling, AHandshakeItsRequestAndThePiecesOfTheReplyAreOneCall) {
  Call(kStore, 100, 300, Witness::kReleased, TurnKind::kOpening);
  CallTrace piece = Call(kStore, 400, 600, Witness::kUnknown, TurnKind::kExtra);
  span_.channels[1].replies.push_back({.at = piece.replied = 5000, .name = piece.reply = ++name_});
  piece.witness = Witness::kReleased;
  span_.traces.push_back(piece);
  EXPECT_EQ(Sample().calls(0).ShortDebugString(), "callee: 2 made: 1 possible: 1 likely: 1 sure: 1 most: 1");
}

TEST_F(Sampling, ACallWithoutATraceMayBeForAnyRequestThatWasOpenAllThroughIt) {
  Call(kStore, 100, 2000, Witness::kUnknown);
  Call(kStore, 15'000, 25'000, Witness::kUnknown);
  Call(kStore, 90'000, 92'000, Witness::kUnknown);
  span_.traces.clear();
  EXPECT_EQ(Sample().calls(0).possible(), 1);
  // The calls of a request that takes seconds can come in any later span.
  span_.channels[0].requests.push_back({.at = 200'000, .connection = 1});
  EXPECT_EQ(Sample().calls(0).possible(), 4);
}

TEST_F(Sampling, DeliveriesCountOnlyForAServiceThatTakesNoRequests) {
  Call(kStore, 100, 2000, Witness::kReleased).request = Carrier::kDelivery;
  const auto sampled_calls = [&] {
    int calls = 0;
    for (const pb::HostCalls::Sample& sample : Samples()) calls += sample.calls_size();
    return calls;
  };
  EXPECT_EQ(sampled_calls(), 0);
  span_.channels.erase(span_.channels.begin());
  EXPECT_EQ(sampled_calls(), 1);
}

TEST_F(Sampling, LeavesOutRequestsThatMayEndAfterTheFollowing) {
  Call(kStore, 100, 2000, Witness::kReleased);
  span_.channels[0].requests.push_back({.at = kSecond - kAnswered / 2});
  EXPECT_EQ(Sample().requests(), 1);
  span_.owners[1].followed_until = 0;
  EXPECT_EQ(Sample().requests(), 0);
}

}  // namespace
}  // namespace ripplemap
