#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "engine/catalog/test_leases.h"
#include "engine/health/call_counts.h"
#include "engine/health/health_book.h"
#include "engine/health/health_meter.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr ServiceId kCaller = 0;
constexpr ServiceId kCallee = 1;
constexpr uint16_t kKept = 9999;  // the port of a connection that is older than the records
constexpr uint64_t kSecondsInDay = kDay / kSecond;

Channel Calls(uint32_t owner = 1) { return {.service = kCallee, .owner = owner, .peers = {{.host = 1}}}; }

void AddCall(Channel& channel, Offset at, std::optional<Offset> latency, uint16_t port) {
  ++channel.peers[0].requests;
  const bool opens = port != kKept && std::ranges::count(channel.requests, port, &Message::connection) == 0;
  channel.requests.push_back(
      {.at = at, .connection = port, .turn = opens ? TurnKind::kOpening : TurnKind::kRequest});
  if (!latency) return;
  const Message reply = {.at = at + *latency, .connection = port};
  channel.replies.insert(std::ranges::upper_bound(channel.replies, reply.at, {}, &Message::at), reply);
}

double LatencyUs(const pb::CallCounts& counts, double share) {
  return LatencyInSeconds(counts, share).value_or(-1) * kSecond;
}

pb::CallCounts Timed(const Channel& channel) { return CallTimer().Count(channel, 1); }

TEST(LatencyBucket, IsTheLastThatStartsAtOrBelowTheLatency) {
  for (Micros latency = 1; latency < kMinute; latency += latency / 50 + 1) {
    const double place = std::log2(static_cast<double>(latency)) * kBucketsPerDoubling;
    ASSERT_EQ(LatencyBucket(latency), std::min(static_cast<uint32_t>(place), kLatencyBuckets - 1)) << latency;
  }
}

TEST(CallTimer, PercentilesAreThoseOfTheCalls) {
  std::mt19937 random(3);
  std::lognormal_distribution<double> law(8, 1);
  Channel channel = Calls();
  std::vector<Offset> latencies;
  for (uint16_t i = 0; i < 2000; ++i)
    AddCall(channel, i * 1000, latencies.emplace_back(static_cast<Offset>(law(random))), i);
  std::ranges::sort(latencies);
  const pb::CallCounts counts = Timed(channel);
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
  EXPECT_FALSE(LatencyInSeconds(Timed(channel), 0.5));
}

TEST(CallTimer, NorHaveThoseOfAPipelineThatStaysFull) {
  Channel channel = Calls();
  for (int i = 0; i < 100; ++i) AddCall(channel, i * 1000, 3500, 7);
  EXPECT_FALSE(LatencyInSeconds(Timed(channel), 0.5));
}

TEST(CallTimer, ASampleStandsForAllRequests) {
  Channel channel = Calls();
  for (uint16_t i = 0; i < 100; ++i) AddCall(channel, i * 10'000, 5000, i);
  channel.recorded_until = kWholeSpan / 5;
  channel.peers[0] = {.requests = 500, .doubtful = 20, .pings = 30};
  const pb::CallCounts counts = Timed(channel);
  EXPECT_EQ(TimedRequests(counts), 500);
  EXPECT_DOUBLE_EQ(counts.latency_s(), 2.5);
  EXPECT_EQ(std::tuple(counts.requests(), counts.doubtful_requests(), counts.other_messages()),
            std::tuple(500, 20, 30));
}

TEST(CallTimer, AHandshakesTurnsAreNoRequests) {
  Channel channel = Calls();
  channel.peers[0] = {.requests = 1000, .extra_turns = 600};
  EXPECT_EQ(Timed(channel).requests(), 400);
  EXPECT_EQ(Timed(channel).other_messages(), 600);
}

// A few slow calls lie far apart, a few get no reply, and a busy channel is only sampled.
TEST(CallTimer, APercentileIsWithinAFifthOrUnknown) {
  std::mt19937 random(1);
  int known = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    std::lognormal_distribution<double> law(7, 0.2 + trial % 7 * 0.15);
    const int calls = trial % 10 == 0 ? 1000 : 238;
    Channel channel = Calls();
    std::vector<Offset> latencies;
    for (uint16_t i = 0; i < calls; ++i) {
      const bool lost = i < trial % 4;
      latencies.push_back(lost ? kSecond : static_cast<Offset>(law(random)));
      if (i < 238) AddCall(channel, i * 1000, lost ? std::nullopt : std::optional(latencies.back()), i);
    }
    channel.peers[0].requests = calls;
    std::ranges::sort(latencies);
    for (const double share : {0.5, 0.9, 0.99}) {
      const double latency = LatencyUs(Timed(channel), share);
      if (latency < 0) continue;
      ++known;
      EXPECT_NEAR(latency / latencies[static_cast<size_t>(share * calls)], 1, 0.2001)
          << trial << " " << share;
    }
  }
  EXPECT_GT(known, 5500);
}

// Of `first`, and of the spans after it, of which the third has `later`.
pb::CallCounts CountOn(const Channel& first, const Channel& later = Calls()) {
  CallTimer timer;
  pb::CallCounts counts;
  SpanId span = 1;
  for (const Channel& channel : {first, Calls(), later}) AddCounts(timer.Count(channel, span++), counts);
  return counts;
}

TEST(CallTimer, AbandonedRequestsLeaveOnlyThePercentilesThatTheyCannotMove) {
  Channel channel = Calls();
  for (uint16_t i = 0; i < 80; ++i)
    AddCall(channel, i * 10'000, i % 8 == 0 ? std::nullopt : std::optional(2000), i);
  const pb::CallCounts counts = CountOn(channel);
  EXPECT_NEAR(LatencyUs(counts, 0.5), 2000, 400);
  EXPECT_FALSE(LatencyInSeconds(counts, 0.9));
  EXPECT_FALSE(AreAllTimed(counts));
}

TEST(CallTimer, AReplyAfterTwelveSecondsIsTimed) {
  Channel first = Calls();
  AddCall(first, 0, std::nullopt, 7);
  Channel third = Calls();
  third.replies = {{.at = 2'000'000, .connection = 7}};
  EXPECT_DOUBLE_EQ(CountOn(first, third).latency_s(), 12);
}

TEST(CallTimer, TheTcpHandshakeIsNoPartOfALatency) {
  Channel channel = Calls();
  AddCall(channel, 0, 30'000, 7);
  channel.requests[0].handshake_us = 10'000;
  EXPECT_DOUBLE_EQ(Timed(channel).latency_s(), 0.02);
}

// A client's message, and how long after it each of the server's comes.
struct Turn {
  uint32_t bytes = 0;
  std::vector<Offset> replies;
};
constexpr uint32_t kHello = 517;
constexpr uint32_t kAlert = 24;

// Of twenty new connections, whose turns make one request each.
pb::CallCounts CountOpenings(const std::vector<Turn>& turns) {
  Channel channel = Calls();
  for (uint16_t port = 0; port < 20; ++port) {
    Message request = {.at = port * 200'000, .name = 1, .connection = port, .turn = TurnKind::kOpening};
    for (const Turn& turn : turns) {
      if (turn.bytes == kAlert) request.turn = TurnKind::kGoodbye;
      channel.requests.push_back(request);
      for (const Offset after : turn.replies)
        channel.replies.push_back({.at = request.at + after, .connection = port});
      request.at += (turn.replies.empty() ? 0 : turn.replies.back()) + 500;
      request.name += turn.bytes;
      request.turn = TurnKind::kExtra;
    }
  }
  channel.peers[0].requests = channel.requests.size();
  channel.peers[0].extra_turns = channel.requests.size() - 20;
  return CountOn(channel);
}

TEST(CallTimer, AGoodbyeIsNoRequest) {
  for (const Turn& goodbye : {Turn{kAlert}, Turn{kAlert, {100}}})
    EXPECT_NEAR(LatencyUs(CountOpenings({{200, {100'000}}, goodbye}), 0.9), 1e5, 2e4);
}

TEST(CallTimer, NeitherAHandshakeNorWhatFollowsItAtOnceIsTimed) {
  for (std::vector<Turn> turns : {std::vector<Turn>{{kHello, {3000}}, {93, {500}}, {200}},  // TLS 1.2, hung
                                  {{kHello, {3000}}, {280, {500}}},                         // only tickets
                                  {{kHello, {3000}}, {200, {500, 100'000}}},        // and then a reply
                                  {{kHello, {30'000}}, {93, {500}}, {200, {300}}},  // or no TLS at all
                                  {{kHello, {3000}}, {280}}}) {
    EXPECT_EQ(TimedRequests(CountOpenings(turns)), 0);
    turns.push_back({kAlert, {100}});
    EXPECT_EQ(TimedRequests(CountOpenings(turns)), 0);
  }
}

TEST(CallTimer, AReplyThatGoesOnMuchLaterIsNotTimed) {
  EXPECT_EQ(TimedRequests(CountOpenings({{200, {500, 100'000}}})), 0);
  EXPECT_EQ(TimedRequests(CountOpenings({{200, {50'000, 51'000}}})), 20);
}

// One connection's exchanges for a while. `next` gives each one's pause and latency.
pb::CallCounts CountOnOneConnection(const auto& next) {
  std::vector<Channel> spans(12, Calls());
  for (Micros now = 0; now < 11 * kSpanLength;) {
    const auto [pause, latency] = next();
    now += pause;
    AddCall(spans[SpanOf(now)], static_cast<Offset>(now % kSpanLength), std::nullopt, kKept);
    now += latency;
    spans[SpanOf(now)].replies.push_back({.at = static_cast<Offset>(now % kSpanLength), .connection = kKept});
  }
  CallTimer timer;
  pb::CallCounts counts;
  for (SpanId span = 0; span < std::ssize(spans); ++span) AddCounts(timer.Count(spans[span], span), counts);
  return counts;
}

TEST(CallTimer, APushAfterAnAcknowledgementIsNoReply) {
  std::mt19937 random(1);
  for (const auto& [least, spread] : {std::pair(100, 1), {5000, 1}, {2000, 3000}, {15'000, 1}}) {
    EXPECT_EQ(TimedRequests(CountOnOneConnection([&, least = least, spread = spread] {
                const Micros pause = least + static_cast<Micros>(random() % spread);
                return std::pair(pause, 20'000 - pause);
              })),
              0);
  }
}

TEST(CallTimer, APoolAPollerAndARowOfQueriesAreTimed) {
  std::mt19937 random(1);
  const auto up_to = [&](Micros most) { return static_cast<Micros>(random() % most); };
  const auto median = [](const auto& next) { return LatencyUs(CountOnOneConnection(next), 0.5); };
  EXPECT_NEAR(median([&] { return std::pair(up_to(60'000), 15'000 + up_to(3000)); }), 16'500, 2000);
  EXPECT_NEAR(median([&] { return std::pair(50'000, 2000); }), 2000, 400);
  int queries = 0;
  EXPECT_NEAR(median([&] { return std::pair(++queries % 4 == 0 ? up_to(90'000) : 100, 2000); }), 2000, 400);
}

// What a period of such spans has for one caller.
pb::CallCounts Metered(HostSpan span, ServiceId caller = kCaller) {
  HealthMeter meter;
  std::optional<pb::HealthPeriod> period;
  for (span.span = 0; !period; ++span.span) period = meter.Add(span);
  const auto found = std::ranges::find(period->edges(), caller, &pb::EdgeCounts::caller);
  return found == period->edges().end() ? pb::CallCounts() : found->counts();
}

HostSpan SpanWithCall() {
  HostSpan span{.sensor = Sensor::kOwners,
                .owners = {{}, {.services = {kCaller}}, {.services = {5}}},
                .services = {kCaller, 5}};
  AddCall(span.channels.emplace_back(Calls()), 0, 100, 1);
  return span;
}

TEST(HealthMeter, CallsAndRefusalsToANameInDoubtAreUnsure) {
  HostSpan span = SpanWithCall();
  span.refusals[kCallee] = 2;
  span.owned_refusals[{kCallee, 1}] = 2;
  EXPECT_EQ(Metered(span).requests(), 6);
  EXPECT_EQ(Metered(span).unsure_requests() + Metered(span).unsure_refusals(), 0);
  span.channels[0].uses = {{.doubt = Doubt::kName}};
  span.unvouched = {kCallee};
  EXPECT_EQ(Metered(span).unsure_requests(), 6);
  EXPECT_EQ(Metered(span).unsure_refusals(), 12);
}

TEST(HealthMeter, OpenConnectionsHideRequestsOnlyInFlowRecords) {
  HostSpan span = SpanWithCall();
  span.other = {{.service = kCallee, .count = 1}};
  EXPECT_EQ(Metered(span).unsure_requests(), 0);
  span.sensor = Sensor::kConnections;
  EXPECT_FALSE(IsSure(1000, Metered(span).unsure_requests()));
}

TEST(HealthMeter, RefusalsOfNoOneCallerAreUnsureForEach) {
  HostSpan span = SpanWithCall();
  AddCall(span.channels.emplace_back(Calls(2)), 0, 100, 2);
  span.refusals[kCallee] = 2;
  EXPECT_EQ(Metered(span).refusals(), 0);
  EXPECT_EQ(Metered(span).unsure_refusals(), 12);
}

TEST(HealthMeter, ARefusalIsAServicesOnlyIfItsOwnProcessWasRefused) {
  HostSpan span = SpanWithCall();
  span.owners.push_back({.name = "cron"});
  span.refusals[kCallee] = 3;
  span.owned_refusals = {{{kCallee, 1}, 1}, {{kCallee, 3}, 2}};
  EXPECT_EQ(Metered(span).refusals(), 6);
  EXPECT_EQ(Metered(span).unsure_refusals(), 0);
  EXPECT_EQ(Metered(span, kNoService).refusals(), 12);
  span.owned_refusals.clear();
  EXPECT_EQ(Metered(span).refusals(), 0);
  EXPECT_EQ(Metered(span, kNoService).refusals(), 18);
}

TEST(HealthMeter, SpansBeforeAnOutageKeepTheirOwnTime) {
  HealthMeter meter;
  HostSpan span = SpanWithCall();
  for (span.span = 0; span.span < 5; ++span.span) EXPECT_FALSE(meter.Add(span));
  span.span = 30;
  const pb::HealthPeriod before = meter.Add(span).value();
  EXPECT_EQ(before.start_us() + before.covered_us(), kHealthPeriod);
  EXPECT_EQ(before.edges(0).counts().requests(), 5);
}

class HealthBookTest : public testing::Test {
 protected:
  // Each of the hosts makes `per_s` calls a second.
  void Pass(Micros time, uint64_t per_s, HostId hosts = 2) {
    for (const Micros end = now_ + time; now_ < end;) {
      Advance(book_);
      now_ += kHealthPeriod;
      Advance(book_);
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
      for (HostId host = 0; host < hosts; ++host) book_.Add(host, period, now_);
      last_ = period;
    }
    Advance(book_);
  }

  void Advance(HealthBook& book) const {
    book.Advance(now_, catalog_, [this](HostId) { return SpanOf(now_); });
  }

  // Services 2 and 3 run on these hosts.
  static std::shared_ptr<const Catalog> CatalogWith(const std::string& hosts) {
    std::string text =
        R"(hosts { name: "a" addresses: "10.0.0.1" } hosts { name: "b" addresses: "10.0.0.2" })";
    for (const int port : {1, 2, 3, 4})
      text += fmt::format(R"(services {{ name: "s{0}" port: {0} hosts: [{1}] }})", port, hosts);
    return std::make_shared<Catalog>(FromText<pb::Catalog>(text));
  }

  static pb::HealthCounts Read(const HealthBook& book, uint32_t limit = 10) {
    pb::HealthRequest request;
    request.set_limit(limit);
    return book.Read(request);
  }

  Micros now_ = 100 * kDay;
  HealthBook book_{0, 1};
  pb::HealthPeriod last_;
  std::shared_ptr<const Catalog> catalog_ = CatalogWith("'a', 'b'");
};

TEST_F(HealthBookTest, NowFollowsAChangeAtOnceAndTheDayForgetsItAfterADay) {
  Pass(kHealthPeriod, 0);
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
  Pass(kHealthPeriod, 10, 1);
  EXPECT_FALSE(Read(book_).edges(0).has_now());
  Pass(kMinute, 10);
  EXPECT_TRUE(Read(book_).edges(0).has_now());
  EXPECT_FALSE(Read(book_).edges(0).has_day());
  Pass(2 * kMinute, 10, 1);
  EXPECT_FALSE(Read(book_).edges(0).has_now());
  Pass(10 * kMinute, 10, 1);
  EXPECT_FALSE(Read(book_).edges(0).has_now());
  EXPECT_EQ(Read(book_).edges(0).silent_hosts().at(0), 1);
  catalog_ = CatalogWith("'a'");
  Advance(book_);
  EXPECT_EQ(Read(book_).edges(0).now().requests(), 10 * kSecondsInDay);
}

TEST_F(HealthBookTest, ARateEndsSoonAfterAnAgentsRecordsButOutlastsAnExportersPause) {
  for (const Sensor sensor : {Sensor::kOwners, Sensor::kConnections}) {
    Pass(kMinute, 10);
    pb::Window window;
    window.set_until_us(now_);
    for (const HostId host : {0, 1}) {
      book_.SetSensor(host, sensor);
      book_.Add(host, window, now_);
    }
    now_ += kHealthPeriod;
    Advance(book_);
    EXPECT_TRUE(Read(book_).edges(0).has_now());
    now_ += kSpanLength;
    Advance(book_);
    EXPECT_EQ(Read(book_).edges(0).has_now(), sensor == Sensor::kConnections);
    EXPECT_EQ(Read(book_).edges(0).silent_hosts().empty(), sensor == Sensor::kConnections);
  }
}

TEST_F(HealthBookTest, AnAdoptedCallerMayRunOnAtASilentHostUntilThatIsGone) {
  pb::Catalog data = CatalogWith("'a'")->data();
  for (const int caller : {2, 3}) {
    *data.mutable_services(caller) =
        FromText<pb::Catalog::Service>(fmt::format(R"(name: "adopted{}" leased: true)", caller));
  }
  *data.mutable_leases() =
      FromText<pb::Leases>(R"(workloads { name: "adopted2" } workloads { name: "adopted3" }
                              hosts { name: "b" unheard_workloads: ["adopted2", "adopted3"] })");
  catalog_ = std::make_shared<Catalog>(data);
  Pass(kMinute, 10);
  EXPECT_TRUE(Read(book_).edges(0).has_now());
  Pass(kHour, 10, 1);
  EXPECT_FALSE(Read(book_).edges(0).has_now());
  EXPECT_EQ(Read(book_).edges(0).silent_hosts().at(0), 1);
  data.mutable_hosts(1)->clear_addresses();
  catalog_ = std::make_shared<Catalog>(data);
  Advance(book_);
  EXPECT_EQ(Read(book_).edges(0).now().requests(), 10 * kSecondsInDay);
}

TEST_F(HealthBookTest, TheDayLeavesOutTheTimeInWhichAHostWasSilent) {
  for (const HostId reporting : {0, 1}) {
    Pass(4 * kMinute, 10);
    Pass(30 * kMinute, 10, reporting);
  }
  Pass(kMinute, 10);
  EXPECT_EQ(Read(book_).edges(0).day().requests(), 20 * kSecondsInDay);
}

TEST_F(HealthBookTest, ANewEdgesDayHasTheTimeBeforeItsFirstCall) {
  Pass(kHour - kHealthPeriod, 12);
  last_.set_start_us(std::exchange(now_, now_ + kHealthPeriod));
  last_.mutable_edges(0)->set_callee(1);
  for (const HostId host : {0, 1}) book_.Add(host, last_, now_);
  Pass(kHour, 12);
  EXPECT_EQ(Read(book_).edges(2).day().requests(), kSecondsInDay / 10);
}

TEST_F(HealthBookTest, AfterAFailoverARateWaitsForEveryHost) {
  Pass(kMinute, 10);
  last_.mutable_edges(0)->set_caller(kNoService);
  HealthBook next(0, 1);
  for (int i = 0; i < 30; ++i) {
    last_.set_start_us(std::exchange(now_, now_ + kHealthPeriod));
    Advance(next);
    next.Add(0, last_, now_);
    for (const int edge : {0, 1}) EXPECT_FALSE(Read(next).edges(edge).has_now());
  }
  next.Add(1, last_, now_);
  Advance(next);
  for (const int edge : {0, 1}) EXPECT_EQ(Read(next).edges(edge).now().requests(), 20 * kSecondsInDay);
}

TEST_F(HealthBookTest, OpensTheFirstFormat) {
  pb::SavedHealth saved;
  saved.set_format(1);
  for (const char* text : {"covered_us: 600000000 edges { counts { requests: 3600 } }",
                           "start_us: 14400000000 covered_us: 600000000"})
    saved.add_periods(FromText<pb::HealthPeriod>(text).SerializeAsString());
  book_.Load(saved.SerializeAsString());
  EXPECT_EQ(Read(book_).edges(0).day().requests(), 3 * kSecondsInDay);
}

TEST_F(HealthBookTest, TheDaySurvivesASplitAndAJoinButCountersBeginAgain) {
  Pass(9 * kHour, 10);
  HealthBook joined(0, 1);
  for (const uint32_t shard : {0, 1}) {
    HealthBook half(shard, 2);
    half.Load(book_.Save());
    half.Advance(now_ + kHour, catalog_, [](HostId) { return -1; });
    EXPECT_EQ(Read(half).edge_count(), 1);
    joined.Load(half.Save());
  }
  const pb::HealthCounts counts = Read(joined, 1);
  EXPECT_EQ(counts.edge_count(), 2);
  ASSERT_EQ(counts.edges_size(), 1);
  EXPECT_EQ(counts.edges(0).day().requests(), 20 * kSecondsInDay);
  EXPECT_EQ(counts.edges(0).total().requests(), 0);
  EXPECT_THROW(joined.Load("\x08\x03"), Error);
}

TEST_F(HealthBookTest, ACallerThatMovesToAnotherHostCountsOnce) {
  Pass(kMinute, 0);
  const auto report = [&](HostId host, uint64_t per_s) {
    last_.set_start_us(now_ - kHealthPeriod);
    for (pb::EdgeCounts& edge : *last_.mutable_edges()) edge.mutable_counts()->set_requests(30 * per_s);
    Advance(book_);
    book_.Add(host, last_, now_);
    return Read(book_).edges(0).now().requests();
  };
  now_ += kHealthPeriod;
  report(0, 40);
  EXPECT_EQ(report(1, 0), 40 * kSecondsInDay);
  now_ += kHealthPeriod;
  EXPECT_EQ(report(1, 40), 40 * kSecondsInDay);
  EXPECT_EQ(report(0, 0), 40 * kSecondsInDay);
}

TEST_F(HealthBookTest, ALatePeriodIsOfNowOnlyIfItsHostIsUsuallyThatLate) {
  Pass(kMinute, 10);
  now_ += 7 * kMinute;
  Advance(book_);
  for (const Micros heard : {now_ - 7 * kMinute, now_}) {
    for (const HostId host : {0, 1}) book_.Add(host, last_, heard);
    EXPECT_EQ(Read(book_).edges(0).has_now(), heard == now_);
  }
}

TEST_F(HealthBookTest, RefusalsAreUnknownWhileAnAgentMissesTimeouts) {
  Pass(10 * kMinute, 10);
  HealthMeter meter;
  for (const bool old_agent : {false, true, true, false}) {
    std::optional<pb::HealthPeriod> idle;
    for (; !idle; now_ += kSpanLength) idle = meter.Add({.span = SpanOf(now_), .old_agent = old_agent});
    for (const HostId host : {0, 1}) book_.Add(host, idle.value(), now_);
    Advance(book_);
    ASSERT_TRUE(Read(book_).edges(0).has_now());
    EXPECT_EQ(AreRefusalsKnown(Read(book_).edges(0).now()), !old_agent);
  }
  EXPECT_FALSE(AreRefusalsKnown(Read(book_).edges(0).day()));
}

TEST_F(HealthBookTest, APeriodThatIsReadAgainAfterAFailoverIsInNoCounterTwice) {
  Pass(kMinute, 10);
  HealthBook next(0, 1);
  Advance(next);
  next.Add(0, last_, now_);
  EXPECT_EQ(Read(next).edges(0).total().requests(), 0);
  last_.set_start_us(now_);
  next.Add(0, last_, now_);
  EXPECT_EQ(Read(next).edges(0).total().requests(), 300);
}

}  // namespace
}  // namespace ripplemap
