#include "roles/agent/survey_batches.h"

#include <gmock/gmock.h>

#include <random>

#include "formats/records/codec.h"

namespace ripplemap {
namespace {

TEST(SurveyBatches, ABusyHostsFlowsPushNoOwnerOut) {
  std::mt19937 random(1);
  SurveyBatches waiting;
  size_t bytes = 0;
  size_t flows = 0;
  for (int index = 0; bytes < 4 * SurveyBatches::kMostWholeBytes; ++index) {
    Batch batch;
    batch.header.piece.host = "h";
    if (index < 2)
      batch.owners = {{.unit = index == 0 ? "shop.service" : "ledger.service", .listeners = {{.port = 80}}}};
    for (int flow = 0; flow < 5000; ++flow)
      batch.flows.push_back({.ends = {.client = Address::FromV4(random()), .server = Address::FromV4(1)}});
    const std::string encoded = EncodeBatch(batch);
    bytes += encoded.size();
    flows += batch.flows.size();
    waiting.Add(encoded);
  }
  std::vector<std::string> units;
  size_t kept = 0;
  for (const Batch& batch : waiting.Decode()) {
    for (const OwnerRecord& owner : batch.owners) units.push_back(owner.unit);
    kept += batch.flows.size();
  }
  EXPECT_THAT(units, testing::ElementsAre("shop.service", "ledger.service"));
  EXPECT_THAT(kept, testing::AllOf(testing::Gt(0U), testing::Lt(flows / 3)));
}

}  // namespace
}  // namespace ripplemap
