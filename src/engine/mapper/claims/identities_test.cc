#include "engine/mapper/shards.h"
#include "engine/mapper/test_estate.h"
#include "engine/stats/recompute.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Identifying : public EstateTest {
 protected:
  void Tell(HostId host, pb::IdentityDoubt::Kind kind, ServiceId service) {
    doubts_[host].set_kind(kind);
    doubts_[host].set_service(service);
    doubts_[host].set_owner("billing");
  }
  std::string WhyUntested(const std::string& service) const {
    const auto entry = std::ranges::find(map_.untested(), service, &pb::Untested::service);
    return entry == map_.untested().end() ? "" : entry->reason();
  }
  void Change(const std::function<void(pb::Catalog&)>& edit) {
    pb::Catalog next = catalog_->data();
    next.set_version(next.version() + 1);
    edit(next);
    catalog_ = std::make_shared<const Catalog>(next);
  }
  void SwapPorts(int one, int other) {
    Change([&](pb::Catalog& next) {
      const uint32_t port = next.services(one).port();
      next.mutable_services(one)->set_port(next.services(other).port());
      next.mutable_services(other)->set_port(port);
    });
  }
  pb::Doubt DoubtOfOnlyCall() const {
    EXPECT_EQ(map_.unexplained_size(), 1);
    return map_.unexplained().at(0).doubt();
  }
  bool IsFresh() const {
    return Edges() == std::vector<std::string>{"front calls store", "front reaches store"};
  }
  bool IsStale() const {
    return Edges() == std::vector<std::string>{"front calls store, stale", "front reaches store, stale"};
  }
};

TEST_F(Identifying, NothingIsProvedOfEitherEndWhileAStrangerHasItsSocket) {
  for (const auto& [host, service] : {std::pair{kApp, kFront}, {kData, kStore}}) {
    Tell(host, pb::IdentityDoubt::STRANGER, service);
    Pass(kMinute);
    mapper_->Restore(mapper_->Save());
    Prove();
    EXPECT_THAT(Edges(), IsEmpty());
    EXPECT_THAT(WhyUntested(catalog_->service(service).name()), HasSubstr("another workload, billing"));
    doubts_.clear();
    Pass(kMinute);
  }
  Prove();
  EXPECT_TRUE(IsFresh());
}

TEST_F(Identifying, AUdpNeighbourStopsOnlyTheProofOfCallsToTheService) {
  Tell(kData, pb::IdentityDoubt::NEIGHBOUR, kStore);
  Pass(kMinute);
  Prove();
  EXPECT_THAT(Edges(), IsEmpty());
  for (const pb::HostReport& part : SplitReport(ReportOf(kData), 3)) EXPECT_EQ(part.doubts_size(), 1);
  doubts_.clear();
  Tell(kApp, pb::IdentityDoubt::NEIGHBOUR, kFront);
  Pass(3 * kMinute);
  Prove();
  EXPECT_TRUE(IsFresh());
}

TEST_F(Identifying, ACallersEvidenceThatCameAheadOfTheNewsIsDropped) {
  Tell(kData, pb::IdentityDoubt::STRANGER, kStore);
  Prove();
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(Identifying, EveryShardHearsOfAStranger) {
  Tell(kData, pb::IdentityDoubt::STRANGER, kStore);
  for (const pb::HostReport& part : SplitReport(ReportOf(kData), 3)) EXPECT_EQ(part.doubts_size(), 1);
}

TEST_F(Identifying, SilenceRemovesNothingWhileTheCallersProcessIsInDoubt) {
  Prove();
  flows_[kApp].clear();
  for (const auto kind : {pb::IdentityDoubt::UNFOUND, pb::IdentityDoubt::STRANGER}) {
    Tell(kApp, kind, kFront);
    Pass(25 * kHour);
    EXPECT_TRUE(IsStale());
    EXPECT_THAT(WhyUntested("front"), HasSubstr(" on app"));
  }
  doubts_.clear();
  Pass(5 * kMinute);
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(Identifying, WhatACallerProvedUnderTheWrongNameIsStaleAtOnceAndGoesByARecord) {
  Prove();
  SwapPorts(kFront, kSide);
  mapper_->SetCatalog(catalog_);
  Pass(kMinute);  // its summary still has calls under the old name
  EXPECT_TRUE(IsStale());
  flows_[kApp] = {CallsBy({kSide}, kStore)};
  Pass(15 * kMinute);
  EXPECT_THAT(Edges(), IsEmpty());
  EXPECT_EQ(map_.removed(0).grounds(), kUnconfirmed);
  EXPECT_EQ(tests_.at(1).experiment(), map_.removed(0).experiment());
}

TEST_F(Identifying, SoIsWhatWasProvedOfACallee) {
  Prove();
  Change([](pb::Catalog& next) { next.mutable_services(kStore)->set_port(9000); });
  mapper_->SetCatalog(catalog_);
  flows_[kApp].clear();
  Pass(kMinute);
  EXPECT_TRUE(IsStale());
  Pass(15 * kMinute);
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(Identifying, ACorrectionThatCameWhileTheMapperWasDownCountsToo) {
  Prove();
  const std::string saved = mapper_->Save();
  SwapPorts(kFront, kSide);
  mapper_ = std::make_unique<Mapper>(catalog_, MapperOptions());
  mapper_->Restore(saved);
  Pass(kMinute);
  EXPECT_TRUE(IsStale());
}

TEST_F(Identifying, ATrueCallOutlastsACorrection) {
  Prove();
  SwapPorts(kFront, kSide);
  mapper_->SetCatalog(catalog_);
  Pass(kHour);
  EXPECT_TRUE(IsFresh());
  EXPECT_THAT(map_.removed(), IsEmpty());
}

TEST_F(Identifying, EvidenceFromBeforeACorrectionProvesNothing) {
  evidence_ = {MarksFor(kFrontCallsStore, 3)};
  Pass(kMinute);
  SwapPorts(kFront, kSide);
  mapper_->SetCatalog(catalog_);
  pb::HostReport behind = ReportOf(kApp);
  behind.set_span(span_ + 1);
  *behind.add_evidence() = MarksFor(kFrontCallsStore, 10);
  ASSERT_TRUE(mapper_->Absorb(behind));
  evidence_ = {MarksFor(kFrontCallsStore, 2)};
  Pass(kMinute);
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(Identifying, AServiceThatGrowsOrShrinksIsNotCorrected) {
  Prove();
  Change([](pb::Catalog& next) {
    next.mutable_services(kStore)->add_hosts("edge");
    next.mutable_services(kFront)->add_listeners()->set_port(9100);
    next.mutable_services(kFront)->mutable_program()->set_unit("front");
  });
  mapper_->SetCatalog(catalog_);
  Change([](pb::Catalog& next) { next.mutable_services(kStore)->mutable_hosts()->RemoveLast(); });
  mapper_->SetCatalog(catalog_);
  Pass(kMinute);
  EXPECT_TRUE(IsFresh());
}

TEST_F(Identifying, CallsAreInDoubtWhileAStrangerAnswersThem) {
  Pass(5 * kMinute);
  Tell(kData, pb::IdentityDoubt::STRANGER, kStore);
  Pass(2 * kMinute);
  EXPECT_EQ(DoubtOfOnlyCall(), pb::NAME);
  doubts_.clear();
  Pass(2 * kMinute);
  EXPECT_EQ(DoubtOfOnlyCall(), pb::CONFIRMED);
}

TEST_F(Identifying, AStrangersOwnClientStaysInDoubtThoughItsReportCameFirst) {
  Tell(kData, pb::IdentityDoubt::STRANGER, kStore);
  Pass(5 * kMinute);
  doubts_.clear();
  flows_[kApp].clear();
  mapper_->Restore(mapper_->Save());
  Pass(kHour);
  EXPECT_EQ(DoubtOfOnlyCall(), pb::NAME);
}

TEST_F(Identifying, AKnownClientStaysConfirmedWhileTheServiceHasAnotherInstance) {
  Change([](pb::Catalog& next) { next.mutable_services(kStore)->add_hosts("edge"); });
  mapper_->SetCatalog(catalog_);
  Pass(5 * kMinute);
  Tell(kData, pb::IdentityDoubt::STRANGER, kStore);
  Pass(5 * kMinute);
  EXPECT_EQ(DoubtOfOnlyCall(), pb::CONFIRMED);
}

TEST_F(Identifying, AServiceThatGetsARetiredOnesIdGetsNothingElseOfIt) {
  Prove();
  const auto calls = std::exchange(flows_[kApp], {});
  Change([](pb::Catalog& next) { next.mutable_services(kStore)->set_retired(true); });
  mapper_->SetCatalog(catalog_);
  Pass(2 * kDay);
  ASSERT_FALSE(map_.removed().empty());
  const std::string saved = mapper_->Save();
  Change([](pb::Catalog& next) {
    next.mutable_services(kStore)->set_retired(false);
    next.mutable_services(kStore)->set_name("cache");
  });
  mapper_->SetCatalog(catalog_);
  Pass(kMinute);
  EXPECT_THAT(map_.removed(), IsEmpty());
  EXPECT_NO_THROW(mapper_->SaveChanges());
  mapper_->Restore(saved);
  flows_[kApp] = calls;
  Pass(kMinute);
  EXPECT_THAT(map_.removed(), IsEmpty());
  Prove();
  EXPECT_THAT(Edges(), ElementsAre("front calls cache", "front reaches cache"));
}

}  // namespace
}  // namespace ripplemap
