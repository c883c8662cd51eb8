#include "engine/core/pair_tester.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

TEST(PairTesterTest, ExpectsLittleOfACallThatWasMadeOnlyAtTheStart) {
  Stream requests{.key = KeyOf(0, true), .until = kWholeSpan};
  Stream calls{.key = KeyOf(1, false), .until = kWholeSpan};
  for (Offset at = 0; at < kWholeSpan; at += 300'000) {
    requests.inputs.push_back(at);
    calls.outputs.push_back(at + 500);
  }
  PairTester tester;
  tester.Learn(requests, &calls, LearningWork(1000, 1));
  const double at_first = tester.Information(kLongHold);
  ASSERT_GT(at_first, 1);
  for (int span = 1; span < 100; ++span) tester.Learn(requests, nullptr, LearningWork(1000, 1));
  EXPECT_NEAR(tester.Information(kLongHold) / at_first, 0.01, 0.002);
}

}  // namespace
}  // namespace ripplemap
