#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "engine/health/call_counts.h"
#include "engine/health/health_book.h"
#include "engine/health/health_meter.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr ServiceId kCaller = 0;
constexpr ServiceId kCallee = 1;
constexpr uint64_t kSecondsInDay = kDay / kSecond;

Channel Calls(uint32_t owner = 1) { return {.service = kCallee, .owner = owner, .peers = {{.host = 1}}}; }

void AddCall(Channel& channel, Offset at, std::optional<Offset> latency, uint16_t port) {
  ++channel.peers[0].requests;
  channel.requests.push_back({.at = at, .connection = port});
  if (!latency) return;
  const Message reply = {.at = at + *latency, .connection = port};
  channel.replies.insert(std::ranges::upper_bound(channel.replies, reply.at, {}, &Message::at), reply);
}

double LatencyUs(const pb::CallCounts& counts, double share) {
  return LatencyInSeconds(counts, share).value_or(-1) * kSecond;
}

TEST(CallTimer, PercentilesAreThoseOfTheCalls) {
  std::mt19937 random(3);
  std::lognormal_distribution<double> law(8, 1);
  Channel channel = Calls();
  std::vector<Offset> latencies;
  for (uint16_t i = 0; i < 2000; ++i)
    AddCall(channel, i * 1000, latencies.emplace_back(static_cast<Offset>(law(random))), i);
  std::ranges::sort(latencies);
  const pb::CallCounts counts = CallTimer().Count(channel, 1);
  EXPECT_EQ(counts.requests(), 2000);
  for (const int rank : {1000, 1800, 1980})
    EXPECT_NEAR(LatencyUs(counts, rank / 2000.0) / latencies[rank], 1, 0.05);
}

TEST(CallTimer, AReplyInTheNextSpanCountsUnlessRecordsAreMissingBetween) {
  Channel first = Calls();
  AddCall(first, 4'000'000, std::nullopt, 7);
  Channel second = Calls();
  second.replies = {{.at = 2'000'000, .connection = 7}};
  const auto count = [&](SpanId next) {
    CallTimer timer;
    timer.Count(first, 1);
    return timer.Count(second, next);
  };
  EXPECT_DOUBLE_EQ(count(2).latency_s(), 3);
  EXPECT_EQ(TimedRequests(count(3)), 0);
  first.recorded_until = 4'500'000;
  EXPECT_EQ(TimedRequests(count(2)), 0);
}

TEST(CallTimer, OverlappingRequestsHaveNoLatency) {
  Channel channel = Calls();
  for (int i = 0; i < 100; ++i) AddCall(channel, i / 2 * 10'000 + i % 2 * 400, 1000, 7);
  EXPECT_FALSE(LatencyInSeconds(CallTimer().Count(channel, 1), 0.5));
}

TEST(CallTimer, NorHaveThoseOfAPipelineThatStaysFull) {
  Channel channel = Calls();
  for (int i = 0; i < 100; ++i) AddCall(channel, i * 1000, 3500, 7);
  EXPECT_FALSE(LatencyInSeconds(CallTimer().Count(channel, 1), 0.5));
}

TEST(CallTimer, ASampleStandsForAllRequestsAndHandshakesAreLeftOut) {
  Channel channel = Calls();
  for (uint16_t i = 0; i < 100; ++i) {
    AddCall(channel, i * 10'000, 200, i);
    AddCall(channel, i * 10'000 + 300, 5000, i);
  }
  channel.recorded_until = kWholeSpan / 5;
  channel.peers[0] = {.requests = 1000, .extra_turns = 500};
  const pb::CallCounts counts = CallTimer().Count(channel, 1);
  EXPECT_EQ(counts.requests(), 500);
  EXPECT_EQ(TimedRequests(counts), 500);
  EXPECT_DOUBLE_EQ(counts.latency_s(), 2.5);
}

// Who is given the refusals, after these owners have called.
ServiceId Refused(const std::vector<uint32_t>& owners) {
  HostSpan span{
      .span = 1, .sensor = Sensor::kOwners, .owners = {{}, {.services = {kCaller}}, {.name = "cron"}}};
  for (const uint32_t owner : owners) AddCall(span.channels.emplace_back(Calls(owner)), 0, 100, 1);
  HealthMeter meter;
  std::optional<pb::HealthPeriod> period = meter.Add(span);
  span.channels.clear();
  span.refusals[kCallee] = 2;
  while (!period) {
    ++span.span;
    period = meter.Add(span);
  }
  const auto refusals = [](const pb::EdgeCounts& edge) { return edge.counts().refusals(); };
  const pb::EdgeCounts refused = std::ranges::max(period->edges(), {}, refusals);
  EXPECT_EQ(refusals(refused), 10);
  return refused.caller();
}

TEST(HealthMeter, ARefusalIsAServicesOnlyIfNothingElseOnItsHostMakesThatCall) {
  EXPECT_EQ(Refused({1}), kCaller);
  EXPECT_EQ(Refused({1, 2}), kNoService);
  EXPECT_EQ(Refused({}), kNoService);
}

class HealthBookTest : public testing::Test {
 protected:
  // Each of the hosts makes `per_s` calls a second.
  void Pass(Micros time, uint64_t per_s, HostId hosts = 2) {
    for (const Micros end = now_ + time; now_ < end;) {
      book_.Advance(now_);
      book_.Advance(now_ += kHealthPeriod);
      pb::HealthPeriod period;
      period.set_start_us(now_ - kHealthPeriod);
      period.set_covered_us(kHealthPeriod);
      for (const ServiceId caller : {2, 3}) {
        pb::EdgeCounts& edge = *period.add_edges();
        edge.set_caller(caller);
        edge.mutable_counts()->set_requests(per_s * kHealthPeriod / kSecond);
        edge.mutable_counts()->set_first_bucket(per_s);
        edge.mutable_counts()->add_buckets(edge.counts().requests());
      }
      for (HostId host = 0; host < hosts; ++host) book_.Add(host, period);
    }
  }

  static pb::HealthCounts Read(const HealthBook& book, uint32_t limit = 10) {
    pb::HealthRequest request;
    request.set_limit(limit);
    return book.Read(request);
  }

  Micros now_ = 100 * kDay;
  HealthBook book_{0, 1};
};

TEST_F(HealthBookTest, NowFollowsAChangeAtOnceAndTheDayForgetsItAfterADay) {
  Pass(10 * kHour, 10);
  Pass(10 * kHour, 30);
  pb::HealthCounts::Edge edge = Read(book_).edges(0);
  EXPECT_EQ(edge.now().requests(), 60 * kSecondsInDay);
  EXPECT_EQ(edge.day().requests(), 40 * kSecondsInDay);
  EXPECT_LT(LatencyInSeconds(edge.day(), 0.1), BucketStartInSeconds(11));
  Pass(14 * kHour, 30);
  edge = Read(book_).edges(0);
  EXPECT_EQ(edge.day().requests(), 60 * kSecondsInDay);
  EXPECT_GT(LatencyInSeconds(edge.day(), 0.001), BucketStartInSeconds(30));
  EXPECT_EQ(edge.total().requests(), (20 * 10 + 60 * 24) * 3600);
  Pass(kDay, 0, 0);
  EXPECT_EQ(Read(book_).edge_count(), 0);
}

TEST_F(HealthBookTest, ARateIsUnknownAtFirstAndWhileAHostIsSilent) {
  Pass(kHealthPeriod, 10);
  EXPECT_FALSE(Read(book_).edges(0).has_now());
  Pass(kMinute, 10);
  EXPECT_TRUE(Read(book_).edges(0).has_now());
  EXPECT_FALSE(Read(book_).edges(0).has_day());
  Pass(2 * kMinute, 10, 1);
  EXPECT_FALSE(Read(book_).edges(0).has_now());
  Pass(10 * kMinute, 10, 1);
  EXPECT_EQ(Read(book_).edges(0).now().requests(), 10 * kSecondsInDay);
}

TEST_F(HealthBookTest, TheDaySurvivesASplitAndAJoinButCountersBeginAgain) {
  Pass(9 * kHour, 10);
  HealthBook joined(0, 1);
  for (const uint32_t shard : {0, 1}) {
    HealthBook half(shard, 2);
    half.Load(book_.Save());
    half.Advance(now_ + kHour);
    EXPECT_EQ(Read(half).edge_count(), 1);
    joined.Load(half.Save());
  }
  const pb::HealthCounts counts = Read(joined, 1);
  EXPECT_EQ(counts.edge_count(), 2);
  ASSERT_EQ(counts.edges_size(), 1);
  EXPECT_EQ(counts.edges(0).day().requests(), 20 * kSecondsInDay);
  EXPECT_EQ(counts.edges(0).total().requests(), 0);
  EXPECT_THROW(joined.Load("\x08\x02"), Error);
}

}  // namespace
}  // namespace ripplemap
