#include "mesh/bench/feed.h"

#include <gtest/gtest.h>

#include "formats/records/resolve.h"
#include "formats/records/seal_time.h"
#include "mesh/bench/traffic.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

TEST(Feed, SendsFullBatchesAsTheyFillAndTheLastWithTheSeal) {
  Batch host{.header = {.piece = {1000, "busy"}}};
  for (Micros time = 0; time < kSpanLength; time += 100)
    host.flows.push_back({.start = SpanStart(1000) + time});
  const SpanFeed feed = EncodeFeed({host});
  ASSERT_EQ(feed.parts.size(), 4);
  EXPECT_EQ(feed.records, host.flows.size());
  EXPECT_LT(feed.parts[0].due, kSpanLength);
  EXPECT_FALSE(feed.parts[2].sealed);
  EXPECT_TRUE(feed.parts[3].sealed);
  EXPECT_EQ(feed.parts[3].due, kSpanLength + SealDelay("busy"));
}

TEST(Feed, SimulatedTrafficComesBackWithItsOwnersAndWithEachTrialOnItsMessage) {
  Traffic traffic({.services = 20, .hosts = 5, .requests_per_s = 10'000, .channel_limit = 0});
  traffic.StartTrialsEverywhere();
  const SpanFeed feed = EncodeFeed(traffic.NextRecords());
  std::vector<std::vector<Batch>> hosts(5);
  for (const SpanFeed::Part& part : feed.parts) {
    const BatchHeader header = {.piece = {7, "h"}, .sensor = part.sensor};
    hosts[part.host].push_back(DecodeBatch(AssembleBatch(header, part.records)));
  }
  uint64_t requests = 0;
  uint64_t trials = 0;
  for (HostId host = 0; host < hosts.size(); ++host) {
    uint64_t digest = 0;
    for (const Batch& batch : hosts[host]) digest += Digest(batch);
    EXPECT_EQ(digest, feed.digests[host]);
    const HostSpan span = ResolveHostSpan(traffic.catalog(), host, 7, hosts[host]);
    for (const Channel& channel : span.channels) {
      if (!channel.inbound) continue;
      EXPECT_EQ(std::ranges::count(span.owners.at(channel.owner).services, channel.service), 1);
      requests += channel.requests.size();
      for (const Trial& trial : channel.trials) {
        trials += std::ranges::any_of(channel.requests, [&](const Message& request) {
          return request.at == trial.at && request.name == trial.name;
        });
      }
    }
  }
  EXPECT_EQ(requests, feed.requests);
  EXPECT_GT(trials, 100);
}

}  // namespace
}  // namespace ripplemesh::bench
