#include "engine/budget/calls.h"

#include <gtest/gtest.h>

namespace {

constexpr uint64_t kPeriod = kServingPeriodUs;

Ticket OpenRequest(Serving* serving, uint64_t now) { return ReopenRequest(serving, now, serving->round); }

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

  for (int hold = 0; hold < 2; ++hold) {
    CloseRequest(&serving, later);
    later = ReopenRequest(&serving, kPeriod, ExposedRound(&serving));
  }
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

TEST(Serving, ARequestThatIsFoundOpenAgainIsStillExposed) {
  Serving serving{};
  const Ticket forgotten = OpenRequest(&serving, 0);
  ExposeAll(&serving);
  CloseRequest(&serving, forgotten);
  ReopenRequest(&serving, 9 * kPeriod, forgotten.round);
  EXPECT_EQ(CountServing(&serving, 9 * kPeriod).exposed, 1);
}

}  // namespace
