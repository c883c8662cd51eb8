#include "engine/mapper/test_estate.h"
#include "engine/stats/recompute.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Removing : public EstateTest {
 protected:
  Removing() {
    Prove();
    flows_[kApp].clear();
  }
  bool Kept() const { return map_.edges_size() == 2 && map_.removed().empty(); }
  void Retire(ServiceId service) {
    pb::Catalog next = TestCatalog();
    next.set_version(2);
    next.mutable_services(static_cast<int>(service))->set_retired(true);
    mapper_->SetCatalog(std::make_shared<const Catalog>(next));
  }
};

TEST_F(Removing, AVanishedCallIsStaleSoonAndGoesAfterADay) {
  Pass(30 * kMinute);
  EXPECT_THAT(Edges(), ElementsAre("front calls store, stale", "front reaches store, stale"));
  Pass(23 * kHour + 30 * kMinute);
  EXPECT_TRUE(Kept());
  Pass(20 * kMinute);
  EXPECT_THAT(Edges(), IsEmpty());
  ASSERT_EQ(map_.removed_size(), 2);
  EXPECT_EQ(tests_.at(1).experiment(), map_.removed(0).experiment());
  EXPECT_GT(RecomputeStatistic(tests_.at(1)), tests_.at(1).threshold());
  const Micros counted = static_cast<Micros>(tests_.at(1).parts(0).tally().counts(0)) * kSpanLength;
  EXPECT_TRUE(counted > kDay && counted < kDay + 20 * kMinute) << counted;
}

TEST_F(Removing, OneCallADayKeepsTheEdge) {
  for (int day = 0; day < 3; ++day) {
    Pass(kDay - kMinute);
    flows_[kApp] = {CallsBy({kFront}, kStore, 1)};
    Pass(kMinute);
    flows_[kApp].clear();
  }
  EXPECT_TRUE(Kept());
}

TEST_F(Removing, TimeWithoutRecordsDoesNotCount) {
  flows_.erase(kApp);
  Pass(kDay);
  flows_[kApp] = {};
  Pass(23 * kHour);
  EXPECT_TRUE(Kept());
}

TEST_F(Removing, CallsThatCouldBeItsOwnKeepTheEdge) {
  for (const std::vector<ServiceId>& owner : {std::vector<ServiceId>{}, {kFront, kSide}}) {
    flows_[kApp] = {CallsBy(owner, kStore)};
    Pass(25 * kHour);
    EXPECT_TRUE(Kept());
  }
}

TEST_F(Removing, ANeighboursCallsDoNot) {
  flows_[kApp] = {CallsBy({kSide}, kStore)};
  Pass(25 * kHour);
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(Removing, AnIdleConnectionKeepsItOnlyIfRequestsWouldNotShow) {
  flows_[kApp] = {CallsBy({kFront}, kStore, 0)};
  flows_[kApp][0].set_open_connections(1);
  sensor_ = Sensor::kConnections;
  Pass(25 * kHour);
  EXPECT_TRUE(Kept());
  sensor_ = Sensor::kOwners;
  Pass(25 * kHour);
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(Removing, AReachStaysWhileAnotherPathMayLeadThere) {
  flows_[kApp] = {CallsBy({kFront}, kSide), CallsBy({kSide}, kStore)};
  Pass(25 * kHour);
  EXPECT_THAT(Edges(), ElementsAre("front reaches store, stale"));
}

TEST_F(Removing, ARetiredCallersEdgesGoAfterADay) {
  flows_[kApp] = {CallsBy({}, kStore)};
  Retire(kFront);
  Pass(23 * kHour);
  EXPECT_TRUE(Kept());
  Pass(2 * kHour);
  EXPECT_THAT(Edges(), IsEmpty());
  EXPECT_EQ(map_.removed(0).grounds(), kRetired);
  EXPECT_EQ(tests_.back().catalog(), 2);
}

TEST_F(Removing, RecordsFromBeforeTheCallerCameToItsHostDoNotCount) {
  flows_[kApp] = {CallsBy({kFront}, kStore)};
  Pass(25 * kHour);
  pb::Catalog next = TestCatalog();
  next.set_version(2);
  next.mutable_services(kFront)->set_hosts(0, "data");
  catalog_ = std::make_shared<const Catalog>(next);
  mapper_->SetCatalog(catalog_);
  flows_.erase(kData);
  Pass(25 * kHour);
  EXPECT_TRUE(Kept());

  flows_[kData] = {};
  Pass(12 * kHour);
  mapper_->Restore(mapper_->Save());
  Pass(12 * kHour);
  EXPECT_TRUE(Kept());
  Pass(20 * kMinute);
  EXPECT_THAT(Edges(), IsEmpty());
}

}  // namespace
}  // namespace ripplemap
