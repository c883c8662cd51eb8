#include "engine/mapper/test_estate.h"

namespace ripplemap {
namespace {

using PulseOrdersTest = EstateTest;

TEST_F(PulseOrdersTest, TheOddsFollowALoweredBudget) {
  mapper_ = std::make_unique<Mapper>(catalog_, MapperOptions{.pulse_secret = {{1, 2}}});
  const auto chance = [&] { return plans_.at(kApp).instances(0).pulses().rbegin()->odds() / 65536.0; };
  Pass(kMinute);
  EXPECT_GT(chance(), 0.005);
  pb::Policy policy;
  (*policy.mutable_budget_ppm())["front"] = 5000;
  mapper_->SetPolicy(policy);
  Pass(kMinute);
  EXPECT_GT(chance(), 0.004);
  EXPECT_LE(chance(), 0.005);
}

}  // namespace
}  // namespace ripplemap
