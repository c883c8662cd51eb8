#include "engine/mapper/seen/inventory.h"

#include "engine/mapper/test_clients.h"

namespace ripplemap {
namespace {

using Tunnels = EstateTest;

TEST_F(Tunnels, IdleConnectionsToManyAddressesAddUpUntilTheyCarryARequest) {
  constexpr uint32_t kPeers = 200;
  flows_[kApp].clear();
  for (uint32_t peer = 1; peer <= kPeers; ++peer) {
    pb::HostSummary::Flow& flow = flows_[kApp].emplace_back(CallsBy({}, kNoService, /*requests=*/0));
    flow.mutable_owner()->set_name("tunnel");
    flow.set_address(std::string(16, static_cast<char>(peer)));
    flow.set_port(7000);
    flow.set_open_connections(1);
  }
  Pass(2 * kMinute);
  uint32_t connections = 0;
  for (const pb::Unexplained& entry : map_.unexplained()) {
    EXPECT_EQ(entry.owner(), "tunnel");
    connections += entry.open_connections();
  }
  EXPECT_EQ(connections, kPeers);
  EXPECT_EQ(map_.unexplained_size(), 33);

  flows_[kApp].back().set_requests(1);
  Pass(kMinute);
  EXPECT_EQ(map_.unexplained_size(), 34);
}

class Limits : public Clients {
 protected:
  static pb::HostSummary::Flow CallsOutside(const std::vector<ServiceId>& owner, uint32_t server) {
    return At(Address::FromV4(0x0b000000 + server).ToString(), 443, CallsBy(owner, kNoService));
  }
  void Visit(uint32_t server, uint32_t port, bool udp = false) {
    flows_[kData].push_back(At(Address::FromV4(server).ToString(), port, VisitTo(kNoService)));
    flows_[kData].back().set_udp(udp);
  }
  bool HasPort(uint32_t port) const {
    return std::ranges::count(map_.unexplained(), port, &pb::Unexplained::port) > 0;
  }
};

TEST_F(Limits, OneOwnersOutsideServersPushOutNoOtherOwners) {
  for (uint32_t server = 1; server <= 5000; ++server) flows_[kApp].push_back(CallsOutside({kFront}, server));
  Pass(kMinute);
  Restart();
  flows_[kApp].push_back(CallsOutside({kSide}, 9000));
  flows_[kApp].emplace_back(CallsOutside({}, 9001)).mutable_owner()->set_name("backup");
  Pass(kMinute);
  EXPECT_THAT(Seen(), testing::IsSupersetOf({"app > 11.0.35.40", "app > 11.0.35.41", "app > ::"}));
  EXPECT_EQ(map_.unexplained_size(), HostTraffic::kMostServers + 4);
}

TEST_F(Limits, ProgramsBeyondCountingShareANameAndMakeNoSuspects) {
  flows_[kApp].clear();
  for (size_t job = 0; job < HostTraffic::kMostRowsOfPrograms + 100; ++job)
    flows_[kApp].emplace_back(CallsBy({}, kStore)).mutable_owner()->set_name("job-" + std::to_string(job));
  Pass(kMinute);
  EXPECT_EQ(map_.unexplained_size(), HostTraffic::kMostRowsOfPrograms + 1);
  for (const pb::Unexplained& entry : map_.unexplained()) ASSERT_EQ(entry.candidates_size(), 0);
}

TEST_F(Limits, OutsideClientsOfAllInstancesMergeIntoRangesAndNoneIsDropped) {
  flows_[kApp].clear();
  for (uint32_t client = 0; client < 3 * kMostRanges; ++client)
    flows_[client % 5 == 0 ? kApp : kData].push_back(
        VisitTo(kStore, Address::FromV4(0x0b000000 + client).ToString()));
  flows_[kData].push_back(VisitTo(kStore, "203.0.113.7"));
  Pass(2 * kMinute);
  Restart();
  Pass(kMinute);
  EXPECT_LE(map_.unexplained_size(), kMostRanges);
  EXPECT_THAT(Seen(), testing::Contains("203.0.113.7 > store"));
  size_t covered = 0;
  for (const pb::Unexplained& entry : map_.unexplained()) {
    const size_t slash = entry.client_address().find('/');
    covered +=
        slash == std::string::npos ? 1 : 1 << (32 - std::stoi(entry.client_address().substr(slash + 1)));
  }
  EXPECT_EQ(covered, 3 * kMostRanges + 1);
}

TEST_F(Limits, AnUnlistedSocketMakesWayOnlyForItsOwnKind) {
  Visit(0x0a000002, 9100);
  Visit(0x0a000002, 514, /*udp=*/true);
  Visit(0x0a000002, 50051);
  Visit(0x0a000002, 40000, /*udp=*/true);
  Pass(kMinute);
  flows_[kData].clear();
  for (uint32_t port = 40001; port <= 40000 + HostTraffic::kMostSockets; ++port)
    Visit(0x0a000002, port, /*udp=*/true);
  Pass(kMinute);
  for (const uint32_t port : {9100, 514, 50051, 40001}) EXPECT_TRUE(HasPort(port)) << port;
  EXPECT_FALSE(HasPort(40000));
}

TEST_F(Limits, CallsThatAHostForwardsPushOutNoOtherPort) {
  Visit(0x0a000002, 9100);
  Pass(kMinute);
  flows_[kData].clear();
  for (uint32_t far = 0; far < 2 * HostTraffic::kMostSockets; ++far) Visit(0x0c000000 + far, 443);
  Pass(kMinute);
  EXPECT_TRUE(HasPort(9100));
  EXPECT_EQ(map_.unexplained_size(), HostTraffic::kMostSockets + 1);
}

// The map is hours old, so nothing but a change draws it again.
class Rates : public Clients {
 protected:
  Rates() {
    flows_[kApp].push_back(RequestsTo(kFront));
    Prove();
    Pass(5 * kHour + 7 * kMinute);
  }
  int VersionsIn(int minutes) {
    int versions = 0;
    for (; minutes > 0; --minutes) {
      map_.clear_published();
      Pass(kMinute);
      versions += map_.has_published();
    }
    return versions;
  }
};

TEST_F(Rates, FollowAChangeWithinTwoSummaries) {
  flows_[kApp][0].set_requests(1100);
  Pass(kMinute);
  flows_[kApp][0].set_requests(1800);
  Pass(kMinute);
  EXPECT_EQ(map_.edges(0).calls_per_s(), 30);
  EXPECT_EQ(map_.edges(0).calls_per_request(), 3);
}

TEST_F(Rates, ThatMoveALittleAreDrawnWithoutAVersion) {
  mapper_->DrawRates([](SectionKey, pb::Map&) {});
  flows_[kApp][0].set_requests(720);
  EXPECT_EQ(VersionsIn(2), 0);
  pb::Map moved;
  mapper_->DrawRates([&](SectionKey, pb::Map& section) { moved.MergeFrom(section); });
  EXPECT_EQ(moved.edges().at(0).calls_per_s(), 12);
  EXPECT_EQ(moved.requests_per_s_size(), 1);
}

TEST_F(Rates, ThatLeapAllDayMakeFewVersions) {
  int versions = 0;
  for (int turn = 0; turn < 24 * 20; ++turn) {
    flows_[kApp][0].set_requests(turn % 2 == 0 ? 6000 : 600);
    versions += VersionsIn(3);
  }
  EXPECT_LT(versions, 100);
}

TEST_F(Rates, OfANewCallAreUnknownAndThenWhole) {
  flows_[kApp].push_back(CallsBy({kSide}, kNames, 35));
  Pass(kMinute);
  EXPECT_EQ(map_.unexplained().at(0).requests_per_s(), 0);
  flows_[kApp].back().set_requests(60);
  Pass(kMinute);
  EXPECT_EQ(map_.unexplained().at(0).requests_per_s(), 1);
}

TEST_F(Rates, OfACallThatHasStoppedAreGone) {
  flows_[kApp] = {RequestsTo(kFront)};
  Pass(kMinute);
  EXPECT_EQ(map_.edges(0).calls_per_s(), 0);
  EXPECT_EQ(map_.edges(0).calls_per_request(), 0);
}

// As when a port for metrics is called in some of the spans.
TEST_F(Rates, AreUnknownAndNotLowWhileSomeCallsHaveNoOwner) {
  flows_[kApp][0].set_requests(366);
  flows_[kApp].push_back(CallsBy({}, kStore, 234));
  Pass(5 * kMinute);
  EXPECT_EQ(map_.edges(0).calls_per_request(), 0);
  flows_[kApp][0].set_requests(600);
  flows_[kApp].pop_back();
  Pass(kHour);
  EXPECT_EQ(map_.edges(0).calls_per_request(), 1);
}

TEST_F(Rates, AreUnknownWhileAnInstanceGoesUncounted) {
  edited_.mutable_services(kFront)->add_hosts("edge");
  flows_[kEdge] = flows_[kApp];
  Apply();
  EXPECT_EQ(map_.edges(0).calls_per_s(), 20);
  flows_.erase(kEdge);
  Pass(2 * kMinute);
  EXPECT_EQ(map_.edges(0).calls_per_s(), 0);
  EXPECT_EQ(map_.requests_per_s().at("front"), 0);
}

TEST_F(Rates, AreUnknownWhileManyCallsHaveNoOwner) {
  flows_[kApp].push_back(CallsBy({}, kStore));
  flows_[kApp][0].set_requests(300);
  Pass(2 * kMinute);
  EXPECT_EQ(map_.edges(0).calls_per_s(), 0);
}

TEST_F(Rates, OfAnOutsideClientAddUpOverTheInstances) {
  for (const HostId host : {kApp, kData}) flows_[host].push_back(VisitTo(kStore));
  Pass(2 * kMinute);
  EXPECT_EQ(map_.unexplained().at(0).requests_per_s(), 20);
}

TEST_F(Clients, OneThatWasListedSinceTheCheckpointOutlivesAFailover) {
  Pass(kMinute);
  mapper_->SaveChanges();
  const std::string checkpoint = mapper_->Save();
  SeeOnce(VisitTo(kStore));
  const std::string changes = mapper_->SaveChanges();
  mapper_ = std::make_unique<Mapper>(catalog_, MapperOptions());
  mapper_->Restore(std::vector<std::string_view>{checkpoint, changes});
  Apply();
  EXPECT_THAT(Seen(), testing::Contains("11.0.0.1 > store"));
}

TEST_F(Clients, AtAContainersOwnAddressAreItsServicesOnceItsAgentHasToldThat) {
  SeeOnce(At("172.17.0.2", 80, VisitTo(kNoService)));
  EXPECT_THAT(Seen(), testing::Contains("11.0.0.1 > 172.17.0.2"));
  pb::Catalog::Instance& row = *edited_.mutable_services(kStore)->add_instances();
  row.add_hosts("data");
  row.add_container_sockets()->set_address("172.17.0.2");
  row.mutable_container_sockets(0)->set_port(80);
  Apply();
  EXPECT_THAT(Seen(), testing::Contains("11.0.0.1 > store"));
}

TEST_F(Clients, ThatBeganAsAJoinedHostLostAnAddressAreInDoubtUntilTheyCallAgain) {
  edited_.mutable_hosts(kData)->set_source("agents");
  edited_.mutable_hosts(kData)->add_addresses("10.9.0.100");
  Apply();
  const auto lose_it = [&] {
    edited_.mutable_hosts(kData)->mutable_addresses()->RemoveLast();
    edited_.set_version(edited_.version() + 1);
    mapper_->SetCatalog(catalog_ = std::make_shared<const Catalog>(edited_));
  };
  flows_[kApp] = {At("10.9.0.100", 8003, CallsBy({kFront}, kStore))};
  Pass(kMinute);
  flows_.clear();
  lose_it();
  Pass(2 * kMinute);
  EXPECT_THAT(Doubts(), testing::Contains("app NAME"));
  flows_[kApp] = {At("10.9.0.100", 8003, CallsBy({kFront}, kStore))};
  Pass(2 * kMinute);
  EXPECT_THAT(Doubts(), testing::Not(testing::Contains("app NAME")));
}

TEST_F(Clients, OfAServiceThatIsListedLateAreListedOnce) {
  const std::string server = catalog_->host(kData).addresses(0);
  const auto late = static_cast<ServiceId>(catalog_->service_count());
  flows_[kData] = {At(server, 9000, VisitTo(kNoService)), At(server, 9000, VisitTo(kNoService, "11.0.0.2"))};
  Pass(kMinute);
  flows_[kData].clear();
  AddService("late", 9000);
  Apply();
  SeeOnce(VisitTo(late));
  EXPECT_THAT(Seen(), testing::IsSupersetOf({"11.0.0.1 > late", "11.0.0.2 > late"}));
  EXPECT_EQ(std::ranges::count(Seen(), "11.0.0.1 > late"), 1);
}

}  // namespace
}  // namespace ripplemap
