#include "engine/mapper/gains/gain_flow.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "engine/span/test_catalog.h"

namespace ripplemap {
namespace {

using testing::HasSubstr;

constexpr float kRequests = 3000;  // to the front, in 30 s

// The front, and a far busier job on another host, call the store. The store calls the names.
class Gains : public testing::Test {
 protected:
  Gains() {
    Serve(kApp, kFront, kRequests, kNoHost);
    Call(kApp, kFront, kStore, kRequests);
    Call(kEdge, kNoService, kStore, 100 * kRequests);
    Serve(kData, kStore, 101 * kRequests, kApp);
    Call(kData, kStore, kNames, 202 * kRequests);
    Serve(kData, kNames, 202 * kRequests, kData);
  }

  pb::HostCalls::Instance& Serve(HostId host, ServiceId service, float requests, HostId client) {
    pb::HostCalls::Instance& instance = *(instances_[service] = told_[host].add_instances());
    instance.set_service(service);
    instance.set_requests(requests);
    instance.set_sure_requests(requests);
    instance.set_metered(requests);
    instance.set_most_queued(requests);
    instance.add_clients(client);
    return instance;
  }
  pb::HostCalls::Calls& Call(HostId host, ServiceId caller, ServiceId callee, float count) {
    pb::HostCalls::Calls& calls = *told_[host].add_calls();
    calls.add_callers(caller);
    calls.add_callees(callee);
    calls.add_counts(count);
    calls.add_messages(count);
    calls.add_waiters(1);
    calls.add_tried(false);
    calls.add_summoned(false);
    return calls;
  }
  // Each request makes `made` calls, and waits for `awaited` of them.
  void Trace(ServiceId service, HostId client, float requests, ServiceId callee, float made, float awaited) {
    pb::HostCalls::Sample& sample = *instances_.at(service)->add_samples();
    sample.set_client(client);
    sample.set_requests(requests);
    pb::HostCalls::Sample::Calls& calls = *sample.add_calls();
    calls.set_callee(callee);
    calls.set_made(requests * made);
    calls.set_possible(requests * awaited);
    calls.set_likely(requests * awaited);
    calls.set_sure(requests * awaited);
    calls.set_most(std::ceil(awaited));
  }
  void TraceAll(float calls_for_front) {
    Trace(kFront, kNoHost, kRequests, kStore, 1, 1);
    Trace(kStore, kApp, kRequests, kNames, calls_for_front, calls_for_front);
    Trace(kStore, kEdge, 100 * kRequests, kNames, 2, 2);
  }
  // Each host tells the same, for that long.
  Gain On(ServiceId dependency, Micros time = kMinute) {
    for (const Micros end = now_ + time; now_ < end; now_ += 30 * kSecond) {
      for (const HostId host : {kApp, kEdge, kData}) {
        pb::HostReport report;
        report.set_host(host);
        (*report.mutable_calls() = told_[host]).set_spans(6);
        graph_.Add(report, now_, now_);
      }
      graph_.Advance(catalog_, now_);
    }
    return GainFlow(graph_, catalog_, kFront).On(dependency);
  }

  const Catalog catalog_{TestCatalog()};
  std::map<HostId, pb::HostCalls> told_;
  std::map<ServiceId, pb::HostCalls::Instance*> instances_;
  CallGraph graph_;
  Micros now_ = SpanStart(kFirstSpan);
};

TEST_F(Gains, WithoutTracesEveryCallBelowMayBeTheFronts) {
  EXPECT_NEAR(On(kStore).high(), 1, 0.1);
  const Gain gain = On(kNames);
  EXPECT_EQ(gain.low(), 0);
  EXPECT_GE(gain.high(), 202);
}

TEST_F(Gains, TracesTellOneClientsRequestsFromAnothers) {
  TraceAll(0.25);
  const Gain gain = On(kNames);
  EXPECT_NEAR(gain.estimate(), 0.25, 0.01);
  EXPECT_THAT(gain.low(), testing::AllOf(testing::Gt(0.1), testing::Lt(0.25)));
  EXPECT_THAT(gain.high(), testing::AllOf(testing::Gt(0.25), testing::Lt(0.35)));
}

TEST_F(Gains, ACallWhoseReplyIsIgnoredPassesNothingOn) {
  Trace(kFront, kNoHost, kRequests, kStore, 1, 0);
  EXPECT_LT(On(kStore).high(), 0.01);
  EXPECT_TRUE(GainFlow(graph_, catalog_, kFront).IsUnawaited(kStore, 0.05));
}

// As when the head of an answer leaves before the call, and its body after the reply.
TEST_F(Gains, KnownIssueACallThatIsNeitherLinkedNorIgnoredIsNotShownToBeUnawaited) {
  Trace(kFront, kNoHost, kRequests, kStore, 1, 0);
  pb::HostCalls::Sample::Calls& calls = *instances_.at(kFront)->mutable_samples(0)->mutable_calls(0);
  calls.set_possible(kRequests);
  calls.set_most(1);
  EXPECT_LT(On(kStore).estimate(), 0.01);
  const bool is_unawaited = GainFlow(graph_, catalog_, kFront).IsUnawaited(kStore, 0.05);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_unawaited), "is_unawaited");
}

TEST_F(Gains, ACallThatIsTooRareForTheSampleIsNotShownToBeUnawaited) {
  told_[kApp].mutable_calls(0)->set_counts(0, 1);
  Trace(kFront, kNoHost, kRequests, kStore, 0, 0);
  EXPECT_LT(On(kStore).estimate(), 0.01);
  EXPECT_FALSE(GainFlow(graph_, catalog_, kFront).IsUnawaited(kStore, 0.05));
}

TEST_F(Gains, BecomeUnknownAgainOnceNothingIsTraced) {
  TraceAll(0.25);
  ASSERT_LT(On(kNames).high(), 1);
  instances_.at(kStore)->clear_samples();
  EXPECT_GE(On(kNames, 10 * kHour).high(), 200);
}

TEST_F(Gains, FollowAChangeWithinMinutes) {
  Trace(kFront, kNoHost, kRequests, kStore, 1, 1);
  ASSERT_NEAR(On(kStore, kHour).estimate(), 1, 0.01);
  told_[kApp].mutable_calls(0)->set_counts(0, 3 * kRequests);
  instances_.at(kFront)->clear_samples();
  Trace(kFront, kNoHost, kRequests, kStore, 3, 3);
  const Gain gain = On(kStore, 3 * kMinute);
  EXPECT_NEAR(gain.estimate(), 3, 0.1);
  EXPECT_GE(gain.high(), 3);
}

TEST_F(Gains, AServerOutsideTheCatalogMayLeadToAnyServiceThatStrangersCall) {
  TraceAll(0.25);
  Call(kApp, kFront, kNoService, 0);
  EXPECT_GE(On(kNames).high(), 202);
}

TEST_F(Gains, ABrokersWorkerMayDoAnyOfItsWorkForTheFront) {
  TraceAll(0);
  Serve(kApp, kSide, 0, kNoHost);
  Call(kApp, kSide, kNames, kRequests);
  ASSERT_LT(On(kNames).high(), 0.1);
  Call(kApp, kSide, kStore, kRequests);
  EXPECT_GE(On(kNames).high(), 1);
}

TEST_F(Gains, AllowForRequestsThatShareACall) {
  told_[kApp].mutable_calls(0)->set_counts(0, kRequests / 10);
  told_[kApp].mutable_calls(0)->set_messages(0, kRequests / 10);
  told_[kApp].mutable_calls(0)->set_waiters(0, 30);
  EXPECT_GE(On(kStore).high(), 3);
}

TEST_F(Gains, HaveNoUpperEndWhereCallsAreNotCounted) {
  TraceAll(0.25);
  told_[kData].mutable_calls(0)->set_counts(0, -1);
  const Gain gain = On(kNames);
  EXPECT_FALSE(gain.has_high());
  EXPECT_THAT(gain.why_no_high(), HasSubstr("Unix socket"));
  EXPECT_NEAR(gain.estimate(), 0.25, 0.01);
}

TEST_F(Gains, TakeNoHarmFromCountsThatAreNoNumbers) {
  TraceAll(0.25);
  Call(kApp, kFront, kStore, NAN);
  Trace(kStore, kApp, INFINITY, kNames, 1, 1);
  EXPECT_NEAR(On(kNames).estimate(), 0.25, 0.01);
}

}  // namespace
}  // namespace ripplemap
