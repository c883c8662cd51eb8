#include "engine/mapper/saved_state.h"
#include "engine/mapper/seen/flow_key.h"
#include "engine/mapper/test_estate.h"
#include "plumbing/base/agent_port.h"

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

TEST_F(Dedication, CallsStandOnlyOnEvidenceFromUnderTheDeclarationAndWhileItDoes) {
  Prove(kFrontDrivesStore);
  Pass(5 * kMinute);
  EXPECT_THAT(Edges(), ElementsAre("front drives store"));
  EXPECT_THAT(briefings_[kApp].settled(), ElementsAre(kFrontDrivesStore));

  Declare(true);
  EXPECT_THAT(Edges(), ElementsAre("front drives store"));
  EXPECT_THAT(briefings_[kApp].settled(), testing::IsEmpty());
  Prove(kFrontDrivesStore);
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

TEST_F(Dedication, ATestThatBeganBeforeTheDeclarationMakesNoCall) {
  evidence_ = {MarksFor(kFrontDrivesStore, 3)};
  Pass(kMinute);
  Declare(true);
  mapper_->Restore(mapper_->Save());
  Prove(kFrontDrivesStore);
  Pass(3 * kMinute);
  EXPECT_THAT(Edges(), ElementsAre("front drives store"));
}

// The service's shard is neither its host's nor its callee's.
class DeclaredCall : public EstateTest {
 protected:
  static constexpr ClaimKey kDrives = ClaimOf(kSide, ClaimKind::kDrives, kStore);

  DeclaredCall() {
    data_.mutable_services(kFront)->set_hosts(0, "edge");
    data_.mutable_hosts(kApp)->set_dedicated(true);
    Apply();
    sensor_ = Sensor::kConnections;
    flows_[kApp] = {CallsBy({}, kStore)};
    Pass(kMinute);
    Prove(kDrives);
    EXPECT_TRUE(HasCall());
  }

  void Apply() {
    data_.set_version(data_.version() + 1);
    mapper_->SetCatalog(catalog_ = std::make_shared<const Catalog>(data_));
  }
  bool HasCall(const std::string& edge = "side calls store") const {
    return std::ranges::count(Edges(), edge) > 0;
  }
  pb::HostSummary::Flow& CallLocally(uint32_t port, uint32_t requests) {
    pb::HostSummary::Flow& flow = flows_[kApp].emplace_back(CallsBy({}, kNoService, requests));
    flow.set_address(BytesOf(*Address::Parse("127.0.0.1")));
    flow.set_port(port);
    return flow;
  }
  void TakeClients(uint32_t port, uint32_t requests) {
    pb::HostSummary::Flow& flow = CallLocally(port, requests);
    flow.set_inbound(true);
    flow.set_address(BytesOf(*Address::Parse("10.0.0.1")));
    flow.set_client_address(BytesOf(*Address::Parse("192.0.2.7")));
  }
  void NameCaller(const std::string& program) {
    sensor_ = Sensor::kOwners;
    flows_[kApp].emplace_back(CallsBy({}, kStore)).mutable_owner()->set_name(program);
  }

  pb::Catalog data_ = TestCatalog();
};

TEST_F(DeclaredCall, GoesIfAnUnlistedPortIsBusy) {
  TakeClients(22, 20);
  Pass(10 * kMinute);
  EXPECT_TRUE(HasCall());
  TakeClients(9000, 600);
  Pass(3 * kMinute);
  EXPECT_FALSE(HasCall());
}

TEST_F(DeclaredCall, GoesIfTheHostSendsDatagramsToItself) {
  CallLocally(9000, 600).set_udp(true);
  Pass(3 * kMinute);
  EXPECT_FALSE(HasCall());
}

TEST_F(DeclaredCall, GoesIfTheHostKeepsAConnectionToItself) {
  CallLocally(9000, 0).set_open_connections(1);
  Pass(3 * kMinute);
  EXPECT_FALSE(HasCall());
}

TEST_F(DeclaredCall, StaysThroughRipplemapsOwnTrafficAndAnOperatorsLook) {
  CallLocally(kAgentMetricsPort, 60).set_open_connections(1);
  TakeClients(kAgentMetricsPort, 600);
  CallLocally(9100, 2);
  Pass(kMinute);
  flows_[kApp].pop_back();
  Pass(10 * kMinute);
  EXPECT_TRUE(HasCall());
}

TEST_F(DeclaredCall, ReturnsOnlyWithEvidenceFromAfterAContradiction) {
  CallLocally(9000, 600);
  Pass(3 * kMinute);
  flows_[kApp].pop_back();
  mapper_->Restore(mapper_->Save());
  Pass(10 * kMinute);
  EXPECT_FALSE(HasCall());
  Prove(kDrives);
  EXPECT_TRUE(HasCall());
}

TEST_F(DeclaredCall, GoesIfTheKernelNamesOnlyAnotherProgram) {
  flows_[kApp].clear();
  NameCaller("relay");
  Pass(3 * kMinute);
  EXPECT_THAT(Edges(), ElementsAre("side drives store"));
  EXPECT_EQ(map_.removed().at(0).grounds(), "withdrawn");
}

TEST_F(DeclaredCall, StaysIfTheKernelNamesTheServiceWhateverElseRuns) {
  flows_[kApp] = {CallsBy({kSide}, kStore)};
  NameCaller("backup");
  CallLocally(9000, 600);
  Pass(3 * kMinute);
  EXPECT_TRUE(HasCall());
}

TEST_F(DeclaredCall, StaysIfTheServiceLeavesAHostOfItsEvidence) {
  data_.mutable_services(kFront)->set_hosts(0, "data");
  data_.mutable_services(kSide)->add_hosts("edge");
  data_.mutable_hosts(kEdge)->set_dedicated(true);
  Apply();
  flows_[kEdge] = flows_[kApp];
  Pass(kMinute);
  data_.mutable_services(kSide)->mutable_hosts()->DeleteSubrange(0, 1);
  data_.mutable_hosts(kApp)->set_retired(true);
  Apply();
  flows_.erase(kApp);
  Pass(5 * kMinute);
  EXPECT_TRUE(HasCall());
}

TEST_F(DeclaredCall, IsStaleUntilItIsProvedAgainIfAnEarlierReleaseMadeIt) {
  google::protobuf::Arena arena;
  pb::MapperState& state = *DecodeStates({{mapper_->Save()}}, *catalog_, arena).at(0);
  state.clear_dedications();
  state.clear_dedication_rules();
  mapper_->Restore(WithChecksum(state));
  mapper_->KeepDrawnMap();
  pb::Map redrawn;
  mapper_->DrawChanges([&](SectionKey, pb::Map& section) { redrawn.MergeFrom(section); });
  EXPECT_THAT(EdgesOf(redrawn), testing::Contains("side calls store, stale"));
  Pass(3 * kMinute);
  EXPECT_TRUE(HasCall("side calls store, stale"));
  EXPECT_TRUE(HasCall("side drives store, stale"));
  EXPECT_THAT(briefings_[kApp].settled(), testing::Not(testing::Contains(kDrives)));
  Prove(kDrives);
  Pass(5 * kMinute);
  EXPECT_TRUE(HasCall("side drives store"));
  EXPECT_TRUE(HasCall());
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
