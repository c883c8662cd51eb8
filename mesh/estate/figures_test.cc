#include "mesh/estate/figures.h"

#include <gmock/gmock.h>

namespace ripplemesh::estate {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Two phases of 10 s.
Plan TwoSendersAndACollector() {
  return {.times = {.calm = 4}, .nodes = {{"c", "collector"}}, .senders = {"a", "b"}};
}

Json Sender(int index, const std::vector<int>& sent_in) {
  Json portion = {{"index", index}, {"records_verified", 7}};
  for (const int span : sent_in) {
    Json sent = Json::parse(R"({"requests": 500, "connections": 0, "records": 0, "bytes": 0, "failovers": 0,
                                "late_us": 0, "own_wait_us": 0})");
    sent["sent_in"] = span;
    sent["latencies_us"].push_back(1000 * (span + 1));
    portion["spans"].push_back(sent);
  }
  return {{"nodes", Json::object()}, {"portions", Json::array({portion})}};
}

Json Server() {
  return Json::parse(R"({"portions": [], "nodes": {"c": {
      "cpu_s": [9, 10, 14, 24, 34], "peak_mib": [1, 1, 1, 1, 1], "crashes": []}}})");
}

TEST(EstateFigures, ALateSendersLoadCountsWhenItWasSent) {
  Json sums = SumUp(TwoSendersAndACollector(), {Server(), Sender(0, {0, 1, 2, 3}), Sender(1, {0, 2, 4, 6})});
  EXPECT_EQ(sums["cold"]["requests_per_s"], 150);
  EXPECT_EQ(sums["warm"]["requests_per_s"], 150);
  EXPECT_EQ(sums["cold"]["ack_max_ms"], 1);
  EXPECT_EQ(sums["warm"]["ack_max_ms"], 3);
  EXPECT_EQ(sums["cold"]["cores"], 0.5);
  EXPECT_EQ(sums["warm"]["collector"]["cores"], 2);
  EXPECT_EQ(sums["records_verified"], 14);
  EXPECT_TRUE(sums["failures"].empty());
}

TEST(EstateFigures, NameEachCrashLossAndSilence) {
  Json server = Server();
  server["nodes"]["c"]["crashes"].push_back(139);
  Json sender = Sender(0, {0});
  sender["portions"][0]["error"] = "came back changed";
  EXPECT_THAT(SumUp(TwoSendersAndACollector(), {server, sender})["failures"].get<std::vector<std::string>>(),
              ElementsAre(HasSubstr("139"), HasSubstr("1 of 2 portions"), HasSubstr("came back changed")));
  EXPECT_EQ(SumUp(TwoSendersAndACollector(), {})["failures"][0], "c left no results");
}

}  // namespace
}  // namespace ripplemesh::estate
