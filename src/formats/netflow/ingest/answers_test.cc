// A client is confirmed only by its server's answer.
#include "formats/netflow/ingest/testing/assembler_fixture.h"

namespace ripplemap::netflow {
namespace {
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kStranger = 0x0b000001;
constexpr uint8_t kData = TH_ACK | TH_PUSH;
// A client's flags, and its server's.
const std::vector<std::pair<uint8_t, uint8_t>> kExchanges = {
    {kWhole, kWhole}, {kData, TH_ACK}, {kData, kData}, {TH_SYN | TH_ACK, TH_SYN | TH_ACK}};

// The doubt of each record that is no refusal.
std::vector<Doubt> DoubtsOf(const Batch& batch, uint32_t client) {
  std::vector<Doubt> doubts;
  const Unanswered unanswered(std::span(&batch, 1));
  for (const FlowRecord& flow : batch.flows) {
    if (flow.ends.client.ToV4() == client && !flow.refused)
      doubts.push_back(unanswered.MayHave(flow) ? Doubt::kHandshake : Doubt::kConfirmed);
  }
  for (const CensusRecord& record : batch.census) {
    if (record.client.ToV4() == client && !Unanswered::IsMark(record)) doubts.push_back(record.doubt);
  }
  return doubts;
}

TEST_F(Assembly, NoFlagsOfAStrangersConfirmIt) {
  RunUntil(kT + 10 * kSecond);
  for (uint8_t flags = 0; flags < 64; ++flags) {
    Send(0, {{.start = kT + flags * 41'000, .flags = flags, .client = kStranger + flags},
             {.start = kT + flags * 41'000, .flags = flags, .client = kStranger + 64 + flags},
             {.flags = TH_RST | TH_ACK, .reverse = true, .client = kStranger + 64 + flags}});
  }
  Send(0, {{}, {.reverse = true}});
  for (uint32_t client = kStranger; client < kStranger + 128; ++client)
    EXPECT_THAT(DoubtsOf(Sealed("b", kSpan), client), testing::Each(Doubt::kHandshake)) << client - kStranger;
  EXPECT_THAT(DoubtsOf(Sealed("b", kSpan), kStranger + kData), ElementsAre(Doubt::kHandshake));
  EXPECT_THAT(DoubtsOf(Sealed("b", kSpan), kA), ElementsAre(Doubt::kConfirmed));
  EXPECT_TRUE(Complete("b", kSpan));
}

// A forged handshake's record is the same as a true one's.
TEST_F(Assembly, AnExporterThatNeverShowsAnAnswerConfirmsNobodyButItsCallsAreTested) {
  RunUntil(kT + 10 * kSecond);
  Send(0, {{}, {.flags = kData, .client = kStranger}});
  const Batch batch = Sealed("b", kSpan);
  EXPECT_THAT(DoubtsOf(batch, kStranger), ElementsAre(Doubt::kHandshake));
  EXPECT_THAT(DoubtsOf(batch, kA), ElementsAre(Doubt::kHandshake));
  EXPECT_FALSE(Unanswered(std::span(&batch, 1)).Has(batch.flows.at(0)));
}

TEST_F(Assembly, APoolSaysWhetherItsAnswerCouldHaveGoneUnseen) {
  RunUntil(kT + 10 * kSecond);
  Send(2, {{.flags = kData}});
  Send(0, {{.flags = kData, .client = kStranger}, {}, {.reverse = true}});
  EXPECT_TRUE(Sealed("a", kSpan).census.at(0).answered);
  EXPECT_FALSE(Sealed("b", kSpan).census.at(0).answered);
}

TEST_F(Assembly, AnyAnswerConfirmsAClientEvenInTheNextSpan) {
  RunUntil(kT + 10 * kSecond);
  uint32_t client = kStranger;
  for (const Micros start : {kT + 1003 * kMillisecond, kT + kSpanLength - 3000}) {
    for (const auto& [asks, answers] : kExchanges) {
      Send(0, {{.start = start, .flags = asks, .client = ++client}});
      Send(1, {{.start = start + 4000, .flags = answers, .reverse = true, .client = client}});
    }
  }
  for (; client > kStranger; --client)
    EXPECT_THAT(DoubtsOf(Sealed("b", kSpan), client), ElementsAre(Doubt::kConfirmed)) << client - kStranger;
  EXPECT_EQ(Counted("ignored_records", "no connection"), 0);
}

TEST_F(Assembly, ATwoWayRecordShowsWhetherItWasAnswered) {
  Extend(0, {{0x8000 | 6, 1}});
  RunUntil(kT + 10 * kSecond);
  Send(0,
       {{.flags = kData, .more_fields = Bytes(TH_ACK, 1)}, {.more_fields = Bytes(0, 1), .client = kStranger}},
       257);
  EXPECT_THAT(DoubtsOf(Sealed("b", kSpan), kA), ElementsAre(Doubt::kConfirmed));
  EXPECT_THAT(DoubtsOf(Sealed("b", kSpan), kStranger), ElementsAre(Doubt::kHandshake));
}

TEST_F(Assembly, AcknowledgementsAloneAreStoredIfBothEndsSendThemAndOtherwiseCounted) {
  RunUntil(kT + 10 * kSecond);
  Send(0, {{.flags = TH_ACK}, {.flags = TH_ACK, .reverse = true}, {.flags = TH_ACK, .client = kStranger}});
  EXPECT_THAT(DoubtsOf(Sealed("b", kSpan), kA), ElementsAre(Doubt::kConfirmed));
  EXPECT_THAT(DoubtsOf(Sealed("b", kSpan), kStranger), IsEmpty());
  EXPECT_EQ(Counted("ignored_records", "no connection"), 1);
}

TEST_F(Assembly, AnAnswerFromAnUnlistedAddressConfirmsItsClient) {
  RunUntil(kT + 10 * kSecond);
  for (const bool reverse : {false, true})
    Send(0, {{.reverse = reverse, .client = kStranger, .server = 0x0a090002}});
  EXPECT_THAT(DoubtsOf(Sealed("b", kSpan), kStranger), ElementsAre(Doubt::kConfirmed));
}

// The span is not open, since the collector has restarted or else since the delay has passed.
class LateAnswers : public Assembly, public testing::WithParamInterface<bool> {
 protected:
  void CloseTheSpan() {
    RunUntil(kT + (GetParam() ? 10 : 40) * kSecond);
    if (!GetParam()) return;
    Close();
    Start(true);
  }

  std::vector<Doubt> AllDoubtsOf(uint32_t client) {
    RunUntil(kT + 2 * kMinute);
    std::vector<Doubt> doubts;
    for (const auto& [key, batch] : batches_)
      std::ranges::copy(DoubtsOf(batch, client), std::back_inserter(doubts));
    for (const Batch& batch : further_)
      std::ranges::copy(DoubtsOf(batch, client), std::back_inserter(doubts));
    return doubts;
  }
};

TEST_P(LateAnswers, ConfirmTheirClientsAndNoOthers) {
  CloseTheSpan();
  uint32_t client = kStranger;
  Send(0, {{.client = client}, {.flags = TH_RST | TH_ACK, .reverse = true, .client = client}});
  for (const Micros start : {kT + 1003 * kMillisecond, kT + kSpanLength - 3000}) {
    for (const auto& [asks, answers] : kExchanges) {
      Send(0, {{.start = start, .flags = asks, .client = ++client},
               {.start = start + 4000, .flags = answers, .reverse = true, .client = client}});
    }
  }
  for (; client > kStranger; --client)
    EXPECT_THAT(AllDoubtsOf(client), AllOf(Not(IsEmpty()), testing::Each(Doubt::kConfirmed)))
        << client - kStranger;
  EXPECT_THAT(AllDoubtsOf(kStranger), ElementsAre(Doubt::kHandshake));
}

TEST_P(LateAnswers, ConfirmAClientThatIsStoredAlready) {
  RunUntil(kT + 2 * kSecond);
  Send(0, {{.client = kStranger}});
  CloseTheSpan();
  Send(0, {{.reverse = true, .client = kStranger}});
  EXPECT_THAT(AllDoubtsOf(kStranger), ElementsAre(Doubt::kHandshake, Doubt::kConfirmed));
}

TEST_P(LateAnswers, MakeNoPieceIfTheyAreOfNoConnection) {
  CloseTheSpan();
  batches_.erase({"b", kSpan});
  Send(0, {{.flags = TH_ACK, .reverse = true}});
  RunUntil(kT + kMinute);
  EXPECT_FALSE(batches_.contains({"b", kSpan}));
  EXPECT_EQ(Counted("ignored_records", "no connection"), 1);
}

INSTANTIATE_TEST_SUITE_P(Restarted, LateAnswers, testing::Bool());

}  // namespace
}  // namespace ripplemap::netflow
