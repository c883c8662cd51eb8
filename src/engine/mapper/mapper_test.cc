// From evidence to claims.
#include "engine/mapper/mapper.h"

#include <cmath>

#include "engine/mapper/question.h"
#include "engine/mapper/test_estate.h"
#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using MapperTest = EstateTest;

TEST(ThresholdsTest, KeepChanceClaimsWellWithinTheFalseRate) {
  for (const double rate : {1e-2, 1e-4, 1e-9}) {
    for (const uint64_t opened : {0, 4, 100'000'000}) {
      for (const uint64_t published : {0, 1, 50'000}) {
        const double chance = std::exp(-Thresholds::For(rate, opened, published).ripple);
        EXPECT_LE(chance * static_cast<double>(opened), 0.1001 * rate * static_cast<double>(published + 1));
        EXPECT_LT(chance, rate);
      }
    }
  }
}

TEST(ThresholdsTest, RiseAsTheFalseRateFalls) {
  const Thresholds lax = Thresholds::For(1e-4, 1000, 10);
  const Thresholds strict = Thresholds::For(1e-6, 1000, 10);
  EXPECT_NEAR(strict.ripple - lax.ripple, std::log(100), 1e-9);
  EXPECT_GT(strict.attribution, lax.attribution);
}

TEST_F(MapperTest, RefusesAFalseRateThatIsNoChance) {
  for (const double rate : {0.0, 1.0, -1.0, std::nan("")})
    EXPECT_THAT([&] { NewMapper(TestCatalog(), {rate}); }, FailsWith("false rate"));
}

TEST_F(MapperTest, TheFirstRoundHasAMapAndEveryHostsPlan) {
  const RoundResult round = mapper().Round(SpanStart(kFirstSpan));
  EXPECT_TRUE(round.map.has_value());
  EXPECT_EQ(round.plans.size(), 3);
  const RoundResult next = mapper().Round(SpanStart(kFirstSpan + 1));
  EXPECT_FALSE(next.map.has_value());
  EXPECT_THAT(next.plans, IsEmpty());
}

TEST_F(MapperTest, ALinkAloneClaimsNothing) {
  Pass(kHour);
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(MapperTest, ACompanionIsPublishedOnlyOnceItsLeadIsAndRestsOnIt) {
  AddEvidence(pb::Evidence::COMPANION, kEnoughMarks, 2, kNames);
  Pass(kMinute);
  EXPECT_THAT(Edges(), IsEmpty());
  AddEvidence(pb::Evidence::START_RIPPLE, kEnoughMarks, 2, 0, kNames);
  AddEvidence(pb::Evidence::FIRST_CALL, kEnoughMarks, 2, 0, kNames);
  Pass(kMinute);
  AddEvidence(pb::Evidence::COMPANION, 1, 2, kNames);
  Pass(kMinute);
  ASSERT_EQ(tests().size(), 2);
  EXPECT_EQ(tests()[1].to(), "store");
  EXPECT_EQ(tests()[1].parts(0).bet(), pb::TestRecord::TOGETHER);
  EXPECT_THAT(tests()[1].parts(0).name(), testing::EndsWith("calls to names"));
  EXPECT_THAT(tests()[1].rests_on(), ElementsAre(tests()[0].experiment()));
}

TEST_F(MapperTest, MarksThatMoveNothingOverruleACompanion) {
  AddEvidence(pb::Evidence::START_RIPPLE, kEnoughMarks, 2, 0, kNames);
  AddEvidence(pb::Evidence::FIRST_CALL, kEnoughMarks, 2, 0, kNames);
  AddEvidence(pb::Evidence::FIRST_CALL, kEnoughMarks, -2);
  Pass(kMinute);
  AddEvidence(pb::Evidence::COMPANION, kEnoughMarks, 2, kNames);
  Pass(kMinute);
  ASSERT_EQ(tests().size(), 1);
  EXPECT_EQ(tests()[0].to(), "names");
}

TEST_F(MapperTest, PublishesAProvedCallWithItsRecord) {
  Prove();
  ASSERT_EQ(Edges(), kProved);
  ASSERT_EQ(tests().size(), 1);
  const pb::Edge& edge = map().edges(0);
  EXPECT_EQ(edge.experiment(), tests().front().experiment());
  EXPECT_EQ(edge.statistic(), tests().front().statistic());
  EXPECT_EQ(edge.calls_per_request(), 1);
  EXPECT_EQ(edge.lag_ms(), 0.5);
  EXPECT_THAT(tests().front().hosts(), ElementsAre("app"));
}

TEST_F(MapperTest, EvidenceAddsUpOverSpans) {
  AddProofOfCall(1);
  Pass();
  EXPECT_THAT(Edges(), IsEmpty());
  for (int span = 0; span < kEnoughMarks; ++span) {
    AddProofOfCall(1);
    Pass(kSpanLength);
  }
  EXPECT_EQ(Edges(), kProved);
}

TEST_F(MapperTest, AReportCountsOnceAndAnOlderOneNotAtAll) {
  EXPECT_EQ(mapper().LastAbsorbed(kApp), -1);
  AddProofOfCall(1);
  pb::HostReport report = NextReport(kApp);
  EXPECT_TRUE(mapper().Absorb(report));
  const std::string once = mapper().Save();
  EXPECT_FALSE(mapper().Absorb(report));
  report.set_span(kFirstSpan - 1);
  EXPECT_FALSE(mapper().Absorb(report));
  EXPECT_EQ(mapper().Save(), once);
  EXPECT_EQ(mapper().LastAbsorbed(kApp), kFirstSpan);
}

TEST_F(MapperTest, ManyReportsAtOnceCountAsTheyWouldOneByOne) {
  AddProofOfCall(1);
  std::vector<pb::HostReport> reports(4, NextReport(kApp));  // the second is a repeat
  reports[2].set_span(kFirstSpan + 1);
  reports[3].set_host(3);
  reports.push_back(NextReport(kData));
  const std::vector<Absorption> outcomes = mapper().AbsorbAll(reports);
  Estate other;
  for (size_t i = 0; i < reports.size(); ++i) {
    EXPECT_EQ(outcomes[i].flaw.empty(), i != 3);
    EXPECT_EQ(outcomes[i].counted, i != 3 && other.mapper().Absorb(reports[i]));
  }
  EXPECT_EQ(mapper().Save(), other.mapper().Save());
}

TEST_F(MapperTest, ALargeEstateGetsFewerVersions) {
  pb::Catalog catalog = TestCatalog();
  for (int i = 0; i < 40000; ++i) {
    pb::Catalog::Service& service = *catalog.add_services();
    service.set_name(fmt::format("gone-{}", i));
    service.set_port(1);
    service.set_retired(true);
  }
  ChangeCatalog(catalog);
  Pass(kSpanLength);
  AddProofOfCall();
  Pass(2 * kSpanLength);
  EXPECT_EQ(tests().size(), 1);
  EXPECT_TRUE(Edges().empty());
  Pass(kSpanLength);
  EXPECT_EQ(Edges(), kProved);
}

TEST_F(MapperTest, AReportFromTheFarFutureDoesNotShutOutItsHost) {
  Pass();
  pb::HostReport report = NextReport(kApp);
  report.set_span(report.span() + kDay / kSpanLength);
  EXPECT_FALSE(mapper().Absorb(report));
  Prove();
  EXPECT_EQ(Edges(), kProved);
}

TEST_F(MapperTest, RefusesAMalformedReportWhole) {
  using Damage = void (*)(pb::HostReport&);
  const std::vector<Damage> damages = {
      [](pb::HostReport& report) { report.set_host(3); },
      [](pb::HostReport& report) { report.mutable_evidence(1)->set_caller(kStore); },
      [](pb::HostReport& report) { report.mutable_hops()->add_tags(1); },
      [](pb::HostReport& report) { report.mutable_summary()->mutable_links(0)->set_information(NAN); },
      [](pb::HostReport& report) { report.mutable_evidence(1)->set_caller(4); },
      [](pb::HostReport& report) { report.mutable_evidence(1)->set_callee(kNoService); },
      [](pb::HostReport& report) { report.mutable_evidence(1)->mutable_tally()->add_cells(0); },
      [](pb::HostReport& report) { report.mutable_summary()->mutable_flows(0)->set_server(3); },
      [](pb::HostReport& report) { report.mutable_summary()->mutable_links(0)->add_doors(4); },
  };
  const std::string before = mapper().Save();
  for (const Damage damage : damages) {
    AddProofOfCall();
    pb::HostReport report = NextReport(kApp);
    damage(report);
    EXPECT_THROW(mapper().Absorb(report), Error);
    EXPECT_EQ(mapper().Save(), before);
  }
}

TEST_F(MapperTest, ARippleAloneIsUnresolvedAndNamesItsDoor) {
  traffic(kApp).mutable_links(0)->set_clear(false);
  traffic(kApp).mutable_links(0)->add_doors(kSide);
  AddEvidence(pb::Evidence::START_RIPPLE, kEnoughMarks);
  Pass();
  EXPECT_THAT(Edges(), IsEmpty());
  ASSERT_EQ(map().unresolved_size(), 1);
  EXPECT_EQ(map().unresolved(0).to(), "store");
  EXPECT_THAT(map().unresolved(0).suspects(), ElementsAre("side"));
}

TEST_F(MapperTest, AttributionAloneClaimsNothing) {
  AddEvidence(pb::Evidence::FIRST_CALL, kEnoughMarks);
  Pass();
  EXPECT_THAT(Edges(), IsEmpty());
  EXPECT_THAT(map().unresolved(), IsEmpty());
}

TEST_F(MapperTest, AnEffectOnAMinorityOfCallsNeverPasses) {
  for (int span = 0; span < 1000; ++span) {
    AddEvidence(pb::Evidence::START_RIPPLE, kEnoughMarks);
    AddEvidence(pb::Evidence::FIRST_CALL, 4);
    AddEvidence(pb::Evidence::FIRST_CALL, 6, -2);
    Pass(kSpanLength);
  }
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(MapperTest, ACallThatBeginsLaterIsNotBuriedByOldEvidence) {
  AddEvidence(pb::Evidence::START_RIPPLE, 100 * kEnoughMarks, -2);
  AddEvidence(pb::Evidence::FIRST_CALL, 100 * kEnoughMarks, -2);
  Pass();
  Prove();
  EXPECT_EQ(Edges(), kProved);
}

TEST_F(MapperTest, ALaterCallAlsoNeedsItsSequenceAndThenIsPreceded) {
  AddLink(kFront, kStore, kNames);
  AddEvidence(pb::Evidence::START_RIPPLE, kEnoughMarks);
  AddEvidence(pb::Evidence::LATER_CALL, kEnoughMarks, 2, kNames);
  Pass();
  EXPECT_THAT(Edges(), IsEmpty());
  AddProofOfSequence();
  Pass();
  ASSERT_THAT(Edges(), ElementsAre("front calls store", "front reaches store", "names precedes store"));
  EXPECT_THAT(tests().back().rests_on(), ElementsAre(tests().front().experiment()));
}

TEST_F(MapperTest, AReplysMarksCountOnlyOnceRequestsMoveTheCallsAfterIt) {
  constexpr int kHalfOfAProof = 9;
  AddLink(kFront, kStore, kNames);
  AddEvidence(pb::Evidence::START_RIPPLE, kEnoughMarks);
  AddEvidence(pb::Evidence::LATER_CALL, kEnoughMarks, 2, kNames);
  AddEvidence(pb::Evidence::SEQUENCE, kHalfOfAProof, 2, kNames);
  AddEvidence(pb::Evidence::SEQUENCE, kEnoughMarks, 2, kSide);
  Pass();
  EXPECT_THAT(Edges(), IsEmpty());
  AddEvidence(pb::Evidence::LATER_CALL, kHalfOfAProof, 2, kSide);
  Pass();
  EXPECT_EQ(Edges(), kProved);
}

TEST_F(MapperTest, ANeighbourBehindAPoolBlocksTheClaim) {
  AddPool(kApp, kSide, kApp);
  Prove();
  EXPECT_THAT(Edges(), IsEmpty());
  ASSERT_EQ(map().unresolved_size(), 1);
  EXPECT_THAT(map().unresolved(0).suspects(), ElementsAre("side"));
}

TEST_F(MapperTest, SoDoesAPooledWayOutAndBackIn) {
  AddPool(kApp, kNames, kData);
  AddPool(kData, kSide, kApp);
  Pass();
  Prove();
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(MapperTest, EvidenceFromBeforeANeighbourWasSuspectedProvesNothing) {
  AddEvidence(pb::Evidence::FIRST_CALL, kEnoughMarks, 2);
  Pass(kMinute);
  AddPool(kApp, kSide, kApp);
  Pass(kMinute);
  AddEvidence(pb::Evidence::START_RIPPLE, kEnoughMarks, 2);
  Pass(kMinute);
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(MapperTest, APoolThatNoMarkCanGetToDoesNot) {
  AddPool(kEdge, kSide, kApp);
  Prove();
  EXPECT_EQ(Edges(), kProved);
}

TEST_F(MapperTest, ANewNeighbourInTheCatalogVoidsOpenEvidence) {
  AddEvidence(pb::Evidence::FIRST_CALL, kEnoughMarks);
  Pass();
  pb::Catalog catalog = TestCatalog();
  catalog.mutable_services(kNames)->add_hosts("app");
  ChangeCatalog(catalog);
  AddEvidence(pb::Evidence::START_RIPPLE, kEnoughMarks);
  Pass();
  EXPECT_THAT(Edges(), IsEmpty());
  EXPECT_EQ(map().catalog().version(), 2);
}

class CoverageTest : public EstateTest {
 protected:
  std::set<std::string> Unexplained() const {
    std::set<std::string> rows;
    for (const pb::Unexplained& row : map().unexplained())
      rows.insert(row.host() + row.client_address() + " " + row.transport() + " " + row.to());
    return rows;
  }
  // Empty if the service is being tested.
  std::string WhyUntested(const std::string& service) const {
    const auto row = std::ranges::find(map().untested(), service, &pb::Untested::service);
    return row == map().untested().end() ? "" : row->reason();
  }
};

TEST_F(CoverageTest, AChannelIsUnexplainedUntilAnEdgeAccountsForIt) {
  Pass();
  EXPECT_THAT(Unexplained(), ElementsAre("app tcp store", "edge tcp front"));
  Prove();
  EXPECT_THAT(Unexplained(), ElementsAre("edge tcp front"));
}

TEST_F(CoverageTest, ListsAHostThatHasSentNoRecords) {
  pb::Catalog catalog = TestCatalog();
  pb::Catalog::Host& host = *catalog.add_hosts() = catalog.hosts(0);
  host.set_name("new");
  host.clear_addresses();
  host.add_addresses("192.0.2.77");
  ChangeCatalog(catalog);
  Pass();
  EXPECT_THAT(map().unheard_hosts(), ElementsAre("new"));
}

TEST_F(CoverageTest, ListsPoolsAndClientsOutsideTheCatalog) {
  AddPool(kApp, kNames, kData);
  pb::HostSummary::Other& outsider = *traffic(kData).add_other();
  outsider.set_kind(static_cast<uint32_t>(OtherTraffic::Kind::kUdp));
  outsider.set_inbound(true);
  outsider.set_service(kNames);
  outsider.set_peer(kNoHost);
  outsider.set_peer_address("192.0.2.7");
  outsider.set_count(1);
  Pass();
  EXPECT_THAT(Unexplained(), testing::IsSupersetOf({"app pooled names", "192.0.2.7 udp names"}));
}

TEST_F(CoverageTest, AStallIsSoonNoLongerCalledAPool) {
  AddPool(kApp, kStore, kData);
  AddPool(kApp, kNames, kData);
  Pass(2 * kSpanLength);
  EXPECT_THAT(WhyUntested("names"), testing::HasSubstr("stay open"));
  traffic(kApp).clear_other();
  Pass(10 * kMinute);
  EXPECT_THAT(Unexplained(), Not(Contains("app pooled store")));
  EXPECT_THAT(Unexplained(), Contains("app pooled names")) << "nothing else shows this channel";
}

TEST_F(CoverageTest, OneConnectionStaysListedForHoursButNotForEver) {
  AddFlow(kEdge, kNames, kData, 1);
  Pass(kSpanLength);
  traffic(kEdge).mutable_flows()->RemoveLast();
  Pass(20 * kHour);
  EXPECT_THAT(Unexplained(), Contains("edge tcp names"));
  Pass(kDay);
  EXPECT_THAT(Unexplained(), Not(Contains("edge tcp names")));
}

TEST_F(CoverageTest, SaysWhyEachServiceIsUntested) {
  using testing::HasSubstr;
  AddFlow(kEdge, kNames, kData, 1);
  pb::Policy policy;
  (*policy.mutable_budget_ppm())["store"] = 0;
  mapper().SetPolicy(policy);
  Pass();
  EXPECT_EQ(WhyUntested("front"), "");
  EXPECT_THAT(WhyUntested("side"), HasSubstr("no new connections"));
  EXPECT_THAT(WhyUntested("store"), HasSubstr("exempt"));
  EXPECT_THAT(WhyUntested("names"), HasSubstr("too few connections"));
  traffic(kApp).set_tick_us(10000);
  Pass();
  EXPECT_THAT(WhyUntested("front"), HasSubstr("too coarse"));
}

TEST_F(CoverageTest, AServiceWhoseHostFallsSilentIsUntested) {
  Pass();
  set_reporting(kApp, false);
  Pass(15 * kMinute);
  EXPECT_THAT(WhyUntested("front"), testing::HasSubstr("no complete records"));
}

}  // namespace
}  // namespace ripplemap
