#include "engine/budget/calls.h"

#include <gtest/gtest.h>

namespace {

constexpr uint64_t kPeriod = kServingPeriodUs;

TEST(Serving, RequestsAreExposedUntilTheyAreAnsweredAndLaterOnesAreNot) {
  Serving serving{};
  const Ticket first = OpenRequest(&serving, kPeriod - 1);
  const Ticket second = OpenRequest(&serving, kPeriod);
  ExposeAll(&serving);
  Ticket later = OpenRequest(&serving, kPeriod);
  CloseRequest(&serving, OpenRequest(&serving, kPeriod));
  EXPECT_EQ(CountServing(&serving, kPeriod).open, 3);
  EXPECT_EQ(CountServing(&serving, kPeriod).exposed, 2);
  CloseRequest(&serving, first);
  CloseRequest(&serving, second);
  EXPECT_EQ(CountServing(&serving, kPeriod).exposed, 0);

  ExposeOne(&serving, &later);
  ExposeOne(&serving, &later);
  EXPECT_EQ(CountServing(&serving, kPeriod).exposed, 1);
  CloseRequest(&serving, later);
  EXPECT_EQ(CountServing(&serving, kPeriod).open, 0);
  EXPECT_EQ(CountServing(&serving, kPeriod).exposed, 0);
}

TEST(Serving, AnUnansweredRequestIsForgottenAndItsLateAnswerClosesNoOther) {
  Serving serving{};
  const Ticket lost = OpenRequest(&serving, kPeriod - 1);
  ExposeAll(&serving);
  EXPECT_EQ(CountServing(&serving, 2 * kPeriod - 1).exposed, 1);
  EXPECT_EQ(CountServing(&serving, 2 * kPeriod).exposed, 0);
  OpenRequest(&serving, 2 * kPeriod);
  ExposeAll(&serving);
  CloseRequest(&serving, lost);
  EXPECT_EQ(CountServing(&serving, 2 * kPeriod).exposed, 1);
}

}  // namespace
