#include "clients/collector/flow_lines.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "formats/records/coarse_starts.h"
#include "formats/records/testing/sample_catalog.h"

namespace ripplemap {
namespace {

Batch OneOfEach(const std::string& host) {
  const Endpoints ends = {*Address::Parse("10.0.0.3"), *Address::Parse("10.0.0.1"), 40000, 8001};
  const Coin coin = {.odds = 16384, .hold_us = 3500, .marked = true};
  return {.header = {.piece = {1, host, 255}},
          .flows = {{ends, 5 * kSecond + 7, FlowRecord::kStillOpen, Direction::kInbound,
                     StartKind::kConnection, coin}},
          .replies = {{ends, 5 * kSecond, 40, coin}},
          .census = {{ends.client, ends.server, 53, Direction::kInbound, true, 2}}};
}

TEST(FlowLines, PrintsAFlowWithItsNames) {
  const Catalog catalog = SampleCatalog();
  EXPECT_EQ(FlowLines(OneOfEach("h0"), true, {.catalog = &catalog}),
            R"({"kind":"connection","host":"h0","direction":"inbound","src":"10.0.0.3","dst":"10.0.0.1",)"
            R"("dst_port":8001,"src_port":40000,"start":"1970-01-01T00:00:05.000007Z",)"
            R"("trial":{"odds":0.25,"hold_us":3500,"marked":true},"duration_us":null,"src_host":"h2",)"
            R"("dst_host":"h0","service":"s1","source":"agent","span":1,"boot":"00000000000000ff","batch":0,)"
            R"("complete":true})"
            "\n");
}

TEST(FlowLines, PrintsAChannelWithItsOwnerAndMarksARefusedFlow) {
  const Batch batch = {.flows = {{.refused = true}},
                       .owners = {{.command = "dig"}},
                       .channels = {{.udp = true, .owner = 1, .request_count = 7}}};
  const std::string lines = FlowLines(batch, true, {.everything = true});
  EXPECT_THAT(lines, testing::HasSubstr(R"("refused":true)"));
  EXPECT_THAT(lines, testing::HasSubstr(R"("count":7,"requests":7,"trials":0,"marks":0,)"
                                        R"("owner":{"unit":"","container":"","command":"dig"})"));
}

TEST(FlowLines, ACoarseStartDoesNotPassForAFineOne) {
  const Batch batch = {
      .header = {.source = Source::kExporter}, .flows = {{}}, .notes = std::string(kCoarseStarts)};
  EXPECT_EQ(FlowLines(batch, true, {}), "");
  EXPECT_THAT(FlowLines(batch, true, {.everything = true}), testing::HasSubstr(R"("coarse":true)"));
}

TEST(FlowLines, AFlowWhoseDirectionIsUnknownHasAKindOfItsOwn) {
  const Batch batch = {.channels = {{.udp = true, .request_count = 7, .recorded_until = 0}}};
  EXPECT_THAT(FlowLines(batch, true, {.everything = true}), testing::HasSubstr(R"("kind":"undirected")"));
}

TEST(FlowLines, KeepsToOneService) {
  const Catalog catalog = SampleCatalog();
  EXPECT_EQ(std::ranges::count(FlowLines(OneOfEach("h0"), true, {&catalog, 1, true}), '\n'), 2);
  EXPECT_EQ(FlowLines(OneOfEach("h0"), true, {&catalog, 2, true}), "");
}

TEST(FlowLines, AHostNameStaysText) {
  EXPECT_EQ(std::ranges::count(FlowLines(OneOfEach("a\"\n\xff"), true, {.everything = true}), '\n'), 3);
}

}  // namespace
}  // namespace ripplemap
