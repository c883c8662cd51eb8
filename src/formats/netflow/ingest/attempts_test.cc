// A connection that fails to open is one refusal, however many records tell of it.
#include "formats/netflow/ingest/testing/assembler_fixture.h"

namespace ripplemap::netflow {
namespace {

class Refusing : public Assembly {
 protected:
  // Sends `records` from one port at each of the times, in ms. Returns how many refusals are stored.
  size_t RefusalsOf(const std::vector<int>& times, std::vector<Export> records = {{.flags = TH_SYN}}) {
    const Micros origin = SpanStart(SpanOf(now_) + 7);
    for (const int time : times) {
      for (Export& record : records) record.start = origin + time * kMillisecond;
      RunUntil(records[0].start + records[0].length);
      for (const size_t exporter : {0, 1}) Send(exporter, records);
    }
    return RefusalsSince(origin);
  }

  size_t RefusalsSince(Micros time) {
    RunUntil(now_ + 3 * kMinute);
    const auto is_one = [&](const FlowRecord& flow) { return flow.refused && flow.start >= time; };
    size_t count = 0;
    for (const auto& [key, batch] : batches_) count += std::ranges::count_if(batch.flows, is_one);
    for (const Batch& batch : further_) count += std::ranges::count_if(batch.flows, is_one);
    return count;
  }
};

TEST_F(Refusing, ResentSynsAreOneAttempt) {
  EXPECT_EQ(RefusalsOf({0, 1021, 2045, 3069, 4093, 5117, 7133, 11'325, 19'517, 35'645, 69'181}), 1);
  EXPECT_EQ(Counted("ignored_records", "no connection"), 20);
  EXPECT_EQ(RefusalsOf({0, 1003, 3019, 7211, 15'403, 31'531, 65'067}), 1);
  EXPECT_EQ(RefusalsOf({0, 3001, 9002}), 1);
}

TEST_F(Refusing, SoAreThePartsThatAnActiveTimeoutCutsThemInto) {
  for (const auto& [first, last] : {std::pair(0, 5), {7, 11}, {19, 19}, {35, 35}}) {
    RunUntil(kT + last * kSecond);
    Send(0, {{.start = kT + first * kSecond, .length = (last - first) * kSecond, .flags = TH_SYN},
             {.start = kT, .length = last * kSecond, .flags = TH_SYN, .client_port = 2}});
  }
  EXPECT_EQ(RefusalsSince(kT), 2);
  EXPECT_TRUE(Complete("b", kSpan));
}

TEST_F(Refusing, AHandshakeThatEndsWellIsNoRefusalHoweverLongItTook) {
  const std::vector<int> syns = {0, 1003, 3019, 7211, 15'403, 31'531, 65'067};
  for (size_t lost = 1; lost < syns.size(); ++lost) {
    const Micros origin = SpanStart(SpanOf(now_) + 7) + 4 * kSecond;
    for (size_t i = 0; i <= lost; ++i) {
      const Micros start = origin + syns[i] * kMillisecond;
      RunUntil(start + 19 * kSecond);  // as late as its delay allows
      Send(0, {{.start = start, .flags = i < lost ? uint8_t{TH_SYN} : kWhole}});
    }
    EXPECT_EQ(RefusalsSince(origin), 0) << lost;
    EXPECT_EQ(Sealed("b", SpanOf(origin + syns[lost] * kMillisecond)).flows.size(), 1) << lost;
    EXPECT_TRUE(Complete("b", SpanOf(origin)));
  }
}

TEST_F(Refusing, AnAttemptIsInDoubtWhileItGoesOnAndFailsInTheSpanInWhichItIsOver) {
  RunUntil(kT + 16 * kSecond);
  Send(0, {{.start = kT, .length = 15 * kSecond, .flags = TH_SYN}});
  EXPECT_THAT(Sealed("b", kSpan).flows, testing::IsEmpty());
  EXPECT_EQ(Sealed("b", kSpan).census.at(0).doubt, Doubt::kHandshake);
  EXPECT_EQ(Sealed("b", kSpan + 7).flows.at(0).kind, StartKind::kFailure);
  EXPECT_EQ(RefusalsSince(kT), 1);
}

TEST_F(Refusing, AResetEndsAnAttemptWhicheverRecordComesFirst) {
  const Export ask = {.flags = TH_SYN};
  const Export reset = {.flags = TH_RST | TH_ACK, .reverse = true};
  EXPECT_EQ(RefusalsOf({0, 1003, 2011}, {ask, reset}), 3);
  EXPECT_EQ(RefusalsOf({0, 1003, 2011}, {reset, ask}), 3);
  EXPECT_EQ(RefusalsOf({0, 1003, 2011}, {{.flags = TH_SYN | TH_RST}}), 3);
}

TEST_F(Refusing, APortThatIsUsedAgainOutOfStepWithResendsMakesAnotherAttempt) {
  EXPECT_EQ(RefusalsOf({0, 303, 611, 907, 1213}), 5);
  EXPECT_EQ(RefusalsOf({0, 5003, 10'011}), 3);
  EXPECT_EQ(RefusalsOf({0, 30'003, 60'011}, {{.length = 19 * kSecond, .flags = TH_SYN}}), 3);
}

}  // namespace
}  // namespace ripplemap::netflow
