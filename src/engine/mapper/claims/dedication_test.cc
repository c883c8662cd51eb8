#include "engine/mapper/seen/flow_key.h"
#include "engine/mapper/test_estate.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

constexpr ClaimKey kFrontDrivesStore = ClaimOf(kFront, ClaimKind::kDrives, kStore);

// An exporter records kApp, which has only kFront.
class Dedication : public EstateTest {
 protected:
  Dedication() {
    sensor_ = Sensor::kConnections;
    flows_[kApp] = {CallsBy({}, kStore)};
    Declare(false);
  }

  void Declare(bool dedicated) {
    pb::Catalog data = TestCatalog();
    data.set_version(catalog_->data().version() + 1);
    data.mutable_services(kSide)->set_hosts(0, "edge");
    data.mutable_hosts(kApp)->set_dedicated(dedicated);
    mapper_->SetCatalog(catalog_ = std::make_shared<const Catalog>(data));
    Pass(3 * kMinute);
  }
};

TEST_F(Dedication, CallsStandOnlyWhileTheDeclarationDoes) {
  Prove(kFrontDrivesStore);
  Pass(5 * kMinute);
  EXPECT_THAT(Edges(), ElementsAre("front drives store"));
  EXPECT_THAT(briefings_[kApp].settled(), ElementsAre(kFrontDrivesStore));

  Declare(true);
  ASSERT_THAT(Edges(), ElementsAre("front calls store", "front reaches store", "front drives store"));
  EXPECT_EQ(map_.edges(0).grounds(), "dedicated");
  EXPECT_EQ(map_.edges(0).experiment(), map_.edges(2).experiment());
  EXPECT_FALSE(map_.edges(2).has_grounds());

  Declare(false);
  EXPECT_THAT(Edges(), ElementsAre("front drives store"));
  EXPECT_EQ(map_.removed().at(0).grounds(), "withdrawn");
}

TEST_F(Dedication, TheCallComesWithItsDrives) {
  Declare(true);
  Pass(30 * kSecond);  // so that the next minute has no review
  Prove(kFrontDrivesStore);
  EXPECT_THAT(Edges(), ElementsAre("front calls store", "front reaches store", "front drives store"));
}

TEST_F(Dedication, AnotherServerThatTheHostCallsContradictsIt) {
  Declare(true);
  Prove(kFrontDrivesStore);
  Pass(3 * kMinute);
  EXPECT_EQ(Edges().size(), 3);
  pb::HostSummary::Flow& sidecar = flows_[kApp].emplace_back(CallsBy({}, kNoService));
  sidecar.set_address(BytesOf(*Address::Parse("127.0.0.1")));
  sidecar.set_port(15001);
  Pass(3 * kMinute);
  EXPECT_THAT(Edges(), ElementsAre("front drives store"));
}

TEST_F(Dedication, ADrivesGoesByADayOfSilence) {
  Prove(kFrontDrivesStore);
  flows_[kApp].clear();
  Pass(23 * kHour);
  EXPECT_THAT(Edges(), ElementsAre("front drives store, stale"));
  Pass(2 * kHour);
  EXPECT_THAT(Edges(), testing::IsEmpty());
  EXPECT_EQ(tests_.back().parts().at(0).bet(), pb::TestRecord::SILENT);
}

TEST_F(Dedication, ACallThatTheKernelNamesReplacesADrives) {
  Prove(kFrontDrivesStore);
  sensor_ = Sensor::kOwners;
  flows_[kApp] = {CallsBy({kFront}, kStore)};
  Pass(23 * kHour);
  Prove();
  Pass(2 * kHour);
  EXPECT_THAT(Edges(), UnorderedElementsAre("front calls store", "front reaches store"));
}

TEST_F(Dedication, AnExportedHostGetsItsRuleForSwapsAndNoOther) {
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
      "list { kind: SWAPS caller: 0 service: 0 rule { share: 7 } }", &wishes_));
  Pass(kMinute);
  const pb::InstancePlan& instance = plans_[kApp].instances().at(0);
  EXPECT_EQ(instance.swap().share(), 7);
  EXPECT_FALSE(instance.has_on_requests());
  EXPECT_FALSE(instance.own_clients().all());
}

}  // namespace
}  // namespace ripplemap
