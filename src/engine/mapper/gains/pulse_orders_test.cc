#include "engine/mapper/plans/planner.h"
#include "engine/mapper/test_estate.h"

namespace ripplemap {
namespace {

class PulseOrdersTest : public testing::Test {
 protected:
  // The chance of a mark at `front` a minute later, if each of some other shards has one of the demands.
  double Chance(const std::vector<pb::PulseDemand>& demands) {
    for (const PlanShare& share : mapper_.Decide(now_ += kMinute).shares) {
      if (share.host == kApp) share_ = share.bytes;
    }
    std::string bytes = BarePlan(*catalog_, kApp) + share_;
    for (const pb::PulseDemand& demand : demands) {
      Planner other({.index = kFront + 1, .count = 8});
      other.SetCatalog(*catalog_);
      other.SetDemand(kFront, demand, *catalog_);
      bytes += other.TakeShares(*catalog_, now_).at(kApp).bytes;
    }
    const auto orders = JoinShares(bytes).instances(0).pulses();
    return orders.empty() ? 0 : orders.rbegin()->odds() / 65536.0;
  }

  std::shared_ptr<const Catalog> catalog_ = std::make_shared<const Catalog>(TestCatalog());
  Mapper mapper_{catalog_, {.pulse_secret = {{1, 2}}}};
  Micros now_ = SpanStart(kFirstSpan);
  std::string share_;
};

pb::PulseDemand Demand(pb::PulseDemand::Level level, uint32_t most_odds = 0) {
  pb::PulseDemand demand;
  demand.set_level(level);
  demand.set_most_odds(most_odds);
  return demand;
}

TEST_F(PulseOrdersTest, TheOddsFollowALoweredBudget) {
  EXPECT_GT(Chance({Demand(pb::PulseDemand::URGENT)}), 0.005);
  pb::Policy policy;
  (*policy.mutable_budget_ppm())["front"] = 5000;
  mapper_.SetPolicy(policy);
  const double chance = Chance({Demand(pb::PulseDemand::URGENT)});
  EXPECT_GT(chance, 0.004);
  EXPECT_LE(chance, 0.005);
}

TEST_F(PulseOrdersTest, AServicePulsesOnlyWhileSomeShardAsksAndWithinEveryShardsLimit) {
  const pb::PulseDemand limit = Demand(pb::PulseDemand::NONE, 128);
  EXPECT_EQ(Chance({}), 0);
  EXPECT_EQ(Chance({limit}), 0);
  EXPECT_EQ(Chance({limit, Demand(pb::PulseDemand::SPARE, 256), Demand(pb::PulseDemand::SPARE)}),
            128 / 65536.0);
}

}  // namespace
}  // namespace ripplemap
