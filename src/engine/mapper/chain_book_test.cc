#include "engine/mapper/shards.h"
#include "engine/mapper/test_estate.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ClaimKey kFrontReachesNames = ClaimOf(kFront, ClaimKind::kReaches, kNames);

// kFront, on kApp, calls kStore, whose host tests what those requests lead to. Reports are split as in a
// cluster.
class Chains : public EstateTest {
 protected:
  static constexpr uint32_t kShards = 3;
  static constexpr float kDoubt = 1.0 / 64;

  Chains() {
    mapper_ = std::make_unique<Mapper>(catalog_, MapperOptions{.shard = kFront % kShards, .shards = kShards});
    flows_[kApp].clear();
    ReportOrigin(kDoubt);
    ++span_;
  }

  static pb::Origin OriginWith(float doubt) {
    pb::Origin origin;
    origin.set_client(kApp);
    origin.set_service(kStore);
    origin.set_caller(kFront);
    origin.set_doubt(doubt);
    return origin;
  }
  void Send(const pb::HostReport& report) {
    mapper_->Absorb(SplitReport(report, kShards)[kFront % kShards]);
    RoundResult result = mapper_->Round(SpanStart(span_ + 1));
    tests_.insert(tests_.end(), result.tests.begin(), result.tests.end());
    for (const pb::Briefing& briefing : result.briefings) briefings_[briefing.host()] = briefing;
  }
  void ReportOrigin(float doubt) {
    pb::HostReport report = ReportOf(kApp);
    *report.mutable_origins()->add_list() = OriginWith(doubt);
    Send(report);
  }
  void ReportProof(ChannelKey input = KeyOf(kStore, true)) {
    pb::HostReport report = ReportOf(kData);
    pb::Evidence& evidence = *report.add_evidence() = MarksFor(kFrontReachesNames, 10);
    evidence.set_input(input);
    *evidence.add_origins() = OriginWith(kDoubt);
    Send(report);
  }
};

TEST_F(Chains, EvidenceWaitsForItsClientsReport) {
  ASSERT_EQ(briefings_[kData].origins_size(), 1);
  EXPECT_EQ(briefings_[kData].origins(0).caller(), kFront);
  ReportProof();
  EXPECT_THAT(tests_, IsEmpty());
  ReportOrigin(kDoubt);
  ASSERT_EQ(tests_.size(), 1);
  EXPECT_EQ(tests_[0].kind(), "reaches");
  EXPECT_THAT(briefings_[kData].settled(), ElementsAre(kFrontReachesNames));
}

TEST_F(Chains, EvidenceIsDroppedIfTheDoubtHasRisen) {
  ReportProof();
  ReportOrigin(2 * kDoubt);
  EXPECT_THAT(tests_, IsEmpty());
  EXPECT_EQ(briefings_[kData].origins(0).doubt(), 2 * kDoubt);
}

TEST_F(Chains, HeldRepliesCountOnlyFromAServiceThatIsReached) {
  ReportProof(KeyOf(kSide, false));
  ReportOrigin(kDoubt);
  EXPECT_THAT(tests_, IsEmpty());
}

}  // namespace
}  // namespace ripplemap
