#include "engine/catalog/lease_book.h"
#include "engine/catalog/test_leases.h"
#include "engine/mapper/test_estate.h"

namespace ripplemap {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// front is a workload with one pod.
class Moving : public EstateTest {
 protected:
  Moving() {
    pb::Catalog data = TestCatalog();
    *data.mutable_services(kFront) =
        FromText<pb::Catalog::Service>(R"(name: "front" source: "k" leased: true)");
    book_.SetCatalog(Catalog(data));
    mapper_ = std::make_unique<Mapper>(book_.catalog(), MapperOptions());
    Tell(R"(workloads { name: "front" source: "k" kubernetes {} })");
    MoveTo(kApp);
  }

  void Tell(const std::string& leases, const std::string& doubt = "") {
    book_.Apply(
        FromText<pb::Leases>(fmt::format(R"(sources {{ name: "k" doubt: "{}" }} {})", doubt, leases)));
    mapper_->SetCatalog(book_.catalog());
  }
  // The last pod's lease is forgotten at once.
  void MoveTo(HostId host) {
    Tell(fmt::format(
        R"(instances {{ id: "p" pod_uid: "{0}" source: "k" workload: "front" host: "{1}" addresses: "10.244.0.{0}" }})",
        ++pods_, host == kNoHost ? "" : catalog_->host(host).name()));
  }

  LeaseBook book_;
  int pods_ = 0;
};

TEST_F(Moving, EvidenceAddsUpOverInstances) {
  int pods = 0;
  for (; pods < 10 && Edges().empty(); ++pods) {
    MoveTo(kData);
    MoveTo(kApp);
    evidence_ = {MarksFor(kFrontCallsStore, 1)};
    Pass(kMinute);
  }
  EXPECT_GT(pods, 2);
  EXPECT_THAT(Edges(), Contains("front calls store"));
}

TEST_F(Moving, AnEdgeStaysFreshAndExplainsTheCallsFromItsOldHost) {
  Prove();
  MoveTo(kData);
  std::swap(flows_[kApp], flows_[kData]);
  Pass(kHour);
  EXPECT_THAT(Edges(), Contains("front calls store"));
  EXPECT_THAT(map_.unexplained(), IsEmpty());
}

TEST_F(Moving, AVanishedCallGoesThoughNoInstanceLastsADay) {
  Prove();
  flows_[kApp].clear();
  for (int hour = 0; hour < 26; ++hour) {
    ASSERT_EQ(Edges().empty(), hour > 24) << hour;
    MoveTo(hour % 2 == 0 ? kData : kApp);
    Pass(kHour);
  }
}

TEST_F(Moving, ADayWithoutRecordsIsNoSilenceOnTheNextHostEither) {
  Prove();
  Pass(25 * kHour);
  flows_.clear();
  Pass(25 * kHour);
  MoveTo(kData);
  flows_ = {{kApp, {}}, {kData, {}}};
  Pass(kHour);
  EXPECT_THAT(map_.removed(), IsEmpty());
}

TEST_F(Moving, AJobKeepsItsEdgesBetweenItsRuns) {
  Prove();
  flows_[kApp].clear();
  MoveTo(kNoHost);
  Pass(3 * kDay);
  EXPECT_THAT(Edges(), Contains("front calls store, stale"));
}

TEST_F(Moving, AJobLosesACallThatADayOfItsRunsDidNotMake) {
  Prove();
  flows_[kApp].clear();
  for (int hour = 0; hour < 28; ++hour) {
    if (hour != 25 && hour != 26) {
      ASSERT_EQ(Edges().empty(), hour > 24) << hour;
    }
    MoveTo(kNoHost);
    Pass(kHour - kMinute);
    MoveTo(hour % 2 == 0 ? kData : kApp);
    Pass(kMinute);
  }
  EXPECT_EQ(tests_.back().outcome(), "removed");
}

TEST_F(Moving, ARareJobLosesACallAfterThreeRecordedRuns) {
  Prove();
  flows_ = {{kApp, {}}};
  MoveTo(kNoHost);
  Pass(kDay);
  for (const HostId host : {kApp, kData, kData, kApp, kApp}) {
    ASSERT_THAT(map_.removed(), IsEmpty());
    MoveTo(host);
    Pass(kMinute);
    MoveTo(kNoHost);
    Pass(kDay);
  }
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(Moving, AJobKeepsACallThatOneRunADayMakes) {
  Prove();
  const auto calls = std::exchange(flows_[kApp], {});
  for (int hour = 0; hour < 72; ++hour) {
    MoveTo(kNoHost);
    Pass(kHour - kMinute);
    MoveTo(kApp);
    if (hour % 24 == 23) flows_[kApp] = calls;
    Pass(kMinute);
    flows_[kApp].clear();
  }
  EXPECT_THAT(map_.removed(), IsEmpty());
}

TEST_F(Moving, APodsCallsStayListedWhenItsNodeHasGone) {
  Pass(kMinute);
  flows_.erase(kApp);
  pb::Catalog data = book_.catalog()->data();
  data.set_version(2);
  data.mutable_hosts(kApp)->set_retired(true);
  for (const ServiceId id : book_.catalog()->listed().ServicesOn(kApp))
    data.mutable_services(static_cast<int>(id))->set_retired(true);
  book_.SetCatalog(Catalog(data));
  MoveTo(kNoHost);
  Pass(kHour);
  ASSERT_EQ(map_.unexplained_size(), 1);
  EXPECT_EQ(map_.unexplained(0).from(), "front");
}

TEST_F(Moving, WhileItsSourceIsInDoubtItIsNeitherHeldNorRemoved) {
  Prove();
  flows_[kApp].clear();
  Tell("", "connection refused");
  Pass(2 * kDay);
  EXPECT_THAT(map_.removed(), IsEmpty());
  EXPECT_THAT(map_.untested(),
              Contains(testing::Property(&pb::Untested::reason, HasSubstr("connection refused"))));
  EXPECT_EQ(JoinShares(BarePlan(*book_.catalog(), kApp)).instances().rbegin()->budget_ppm(), 0U);
}

TEST_F(Moving, ACalleesRuleFollowsItsCallersNewAddress) {
  *wishes_.add_list() = FromText<pb::Wish>(
      fmt::format("kind: ON_REPLIES caller: {} service: {} servers: {} rule {{ share: 1 odds: 1 }}",
                  ServiceId{kFront}, ServiceId{kStore}, HostId{kData}));
  Pass(5 * kMinute);
  plans_.clear();
  MoveTo(kApp);
  Pass(kMinute);
  ASSERT_THAT(plans_, ElementsAre(testing::Key(kData)));
  EXPECT_THAT(plans_[kData].instances(0).on_replies().at(0).client_addresses(), ElementsAre("10.244.0.2"));
}

}  // namespace
}  // namespace ripplemap
