#include <gmock/gmock.h>

#include <sstream>

#include "plumbing/base/error.h"
#include "questions/traffic/discover.h"
#include "questions/traffic/sources.h"
#include "roles/collector/testing/site_fixture.h"

namespace ripplemap::traffic {
namespace {

Traffic Read(const std::string& text) {
  std::istringstream lines(text);
  return ReadFlowLines(lines, "flows");
}

// A connection in both directions, one in its reply's direction only, and a datagram.
constexpr char kFlows[] = R"(
{"src": "10.0.0.1", "dst": "10.0.0.2", "src_port": 40000, "dst_port": 50051, "protocol": 6}
{"src": "10.0.0.2", "dst": "10.0.0.1", "src_port": 50051, "dst_port": 40000, "protocol": 6}
{"src": "10.0.0.2", "dst": "10.0.0.1", "src_port": 50051, "dst_port": 40001, "protocol": 6}
{"src": "10.0.0.1", "dst": "10.0.0.3", "src_port": 40002, "dst_port": 53, "protocol": 17}
)";

TEST(FlowLines, AreOrientedAndCountedOnce) {
  const Channel channel = {*Address::Parse("10.0.0.1"), *Address::Parse("10.0.0.2"), 50051};
  EXPECT_THAT(Read(kFlows).connections, testing::ElementsAre(testing::Pair(channel, 2)));
}

TEST(FlowLines, ErrorsNameTheLineAndField) {
  EXPECT_THAT([] { Read("\n{\"src\": \"x\", \"protocol\": 6}"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("flows: line 2: src")));
}

using Collected = SiteFixture;

TEST_F(Collected, CallsToAServerThatSendsNoRecordsAreKept) {
  agent_.SendSpan(span_);
  ASSERT_TRUE(Acknowledged());
  ASSERT_TRUE(AllCaughtUp());
  const Traffic traffic = ReadCollectors({{"site", links_}}, SpanStart(span_), SpanStart(span_ + 1));
  const Batch& batch = agent_.sent().back();
  for (const FlowRecord& flow : batch.flows) {
    const Channel channel = {flow.ends.client, flow.ends.server, flow.ends.server_port};
    EXPECT_EQ(traffic.outbound.contains(channel), flow.direction == Direction::kOutbound);
  }
  const CensusRecord& pool = batch.census.at(0);
  EXPECT_EQ(traffic.outbound.at({pool.client, pool.server, pool.server_port, /*pooled=*/true}), pool.count);
}

TEST(Discover, AddsOnlyWhatTheCatalogLacks) {
  Traffic traffic = Read(kFlows);
  traffic.reporters[*Address::Parse("10.0.0.2")] = "app1";
  traffic.connections[{*Address::Parse("10.0.0.2"), *Address::Parse("192.0.2.1"), 443}] = 9;
  const pb::Catalog draft = DiscoverCatalog(traffic, {});
  ASSERT_EQ(draft.services_size(), 1);
  EXPECT_EQ(draft.services(0).name(), "port-50051");
  EXPECT_THAT(draft.services(0).hosts(), testing::ElementsAre("app1"));
  EXPECT_EQ(DiscoverCatalog(traffic, draft).DebugString(), draft.DebugString());
}

}  // namespace
}  // namespace ripplemap::traffic
