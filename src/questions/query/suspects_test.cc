// A suspect needs a path that could be real, and each such path makes one.
#include <gmock/gmock.h>

#include "questions/query/blast_radius.h"
#include "questions/query/dependencies.h"
#include "questions/query/export.h"
#include "questions/query/test_maps.h"

namespace ripplemap::query {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class SuspectsTest : public testing::Test {
 protected:
  SuspectsTest() : map_(WatchedShop()) {}

  // `dependencies` must say the same from the other end.
  std::vector<std::string> Of(const std::string& failed) const {
    const Graph graph = GraphOf(map_);
    const pb::BlastRadius answer = FindBlastRadius(graph, failed);
    for (const ServiceId id :
         graph.Find(failed) == kNoService ? std::span<const ServiceId>() : graph.services()) {
      EXPECT_EQ(std::ranges::count(FindDependencies(graph, graph.name(id)).suspects(), failed),
                std::ranges::count(answer.suspects(), graph.name(id)))
          << graph.name(id) << " on " << failed;
    }
    return {answer.suspects().begin(), answer.suspects().end()};
  }
  void Answers(const char* host, const char* owner, uint32_t port) {
    pb::UnlistedServer& server = *map_.add_unlisted_servers();
    server.set_host(host);
    server.set_owner(owner);
    server.set_port(port);
  }

  pb::Map map_;
};

TEST_F(SuspectsTest, AServerThatLeadsMayWaitForItsClientAndAPoolsServerDoesNot) {
  AddEdge(map_, "web", "ledger");
  AddSeen(map_, "admin", "ledger");
  pb::Edge& standby = AddEdge(map_, "reports", "ledger");
  EXPECT_THAT(Of("reports"), IsEmpty());
  standby.set_lead(pb::SERVER_LEADS);
  EXPECT_THAT(Of("reports"), UnorderedElementsAre("ledger", "web", "admin"));
  EXPECT_THAT(Of("web"), IsEmpty());
  AddEdge(map_, "reports", "auth");
  EXPECT_THAT(Of("auth"), Contains("web")) << "a worker's own callees count too";
}

TEST_F(SuspectsTest, AWaitThatIsPassedOnLeadsBackOnlyBehindOneThatDoes) {
  AddEdge(map_, "admin", "ledger");
  AddEdge(map_, "web", "ledger").set_lead(pb::PASSED_ON);
  pb::Unexplained& polls = AddSeen(map_, "reports", "web");
  EXPECT_THAT(Of("web"), IsEmpty());
  polls.set_lead(pb::SERVER_LEADS);
  EXPECT_THAT(Of("reports"), UnorderedElementsAre("web", "ledger", "admin"));
}

TEST_F(SuspectsTest, AReverseTunnelIsFollowedToItsFarEnd) {
  On("edge1", "", AddCallTo(map_, "web", "10.0.0.3", 15432));
  On("db1", "ssh", AddSeen(map_, "", "ledger"));
  pb::Unexplained& tunnel = On("db1", "ssh", AddCallTo(map_, "", "10.0.0.3", 22));
  Answers("cron1", "sshd", 22);
  Answers("cron1", "sshd", 15432);
  EXPECT_THAT(Of("ledger"), IsEmpty());
  tunnel.set_lead(pb::SERVER_LEADS);
  EXPECT_THAT(Of("ledger"), ElementsAre("web"));
  map_.mutable_unexplained()->DeleteSubrange(1, 1);
  EXPECT_THAT(Of("db1"), ElementsAre("web")) << "the tunnel goes with its host";
}

TEST_F(SuspectsTest, AnUntimedConnectionIsAWarningAndNoSuspect) {
  AddEdge(map_, "web", "ledger");
  AddSeen(map_, "reports", "ledger").set_lead(pb::UNTIMED);
  EXPECT_THAT(Of("reports"), IsEmpty());
  EXPECT_THAT(FindBlastRadius(GraphOf(map_), "reports").unknowns().warnings(),
              Contains(HasSubstr("reports -> ledger")));
}

TEST_F(SuspectsTest, SoIsAConsumerThatNobodyWaitsForAndABusyClientThatServesAUnixSocket) {
  AddEdge(map_, "web", "ledger");
  AddEdge(map_, "reports", "ledger").set_lead(pb::SERVER_LEADS);
  (*map_.mutable_serving())["ledger"] = pb::RELAYS;
  EXPECT_THAT(Of("reports"), IsEmpty());
  EXPECT_THAT(FindBlastRadius(GraphOf(map_), "reports").unknowns().warnings(),
              Contains(HasSubstr("reports -> ledger")));
  map_.clear_serving();
  pb::Unexplained& requests = On("app2", "", AddSeen(map_, "orders", "reports"));
  requests.set_transport("unix");
  requests.set_lead(pb::UNTIMED);
  EXPECT_THAT(Of("reports"), IsEmpty());
}

TEST_F(SuspectsTest, AProgramPassesOnOnlyTheCallsThatItTakes) {
  On("edge1", "", AddCallTo(map_, "web", "127.0.0.1", 6432));
  On("edge1", "backup", AddSeen(map_, "", "auth"));
  On("edge1", "pooler", AddSeen(map_, "", "ledger"));
  EXPECT_THAT(Of("auth"), ElementsAre("web")) << "any program may have the port";
  Answers("edge1", "pooler", 6432);
  EXPECT_THAT(Of("auth"), IsEmpty());
  EXPECT_THAT(Of("ledger"), ElementsAre("web"));
  map_.clear_unix_hosts();
  EXPECT_THAT(Of("auth"), ElementsAre("web")) << "the pooler may call the other unseen";
}

TEST_F(SuspectsTest, ACallToAServicesUnlistedPortMayNeedThatService) {
  On("edge1", "", AddCallTo(map_, "web", "10.0.1.1", 9999));
  Answers("db1", "", 9999);
  map_.mutable_unlisted_servers(0)->add_services("ledger");
  EXPECT_THAT(Of("ledger"), ElementsAre("web"));
}

TEST_F(SuspectsTest, TwoHostsLoopbacksAreTwoServersInAnExport) {
  On("edge1", "", AddCallTo(map_, "web", "127.0.0.1", 8500));
  for (const char* host : {"app1", "app2"}) On(host, "", AddCallTo(map_, "orders", "127.0.0.1", 8500));
  const std::string dot = ToDot(GraphOf(map_), std::vector<std::string>{"seen"});
  for (const char* call :
       {R"("web" -> "127.0.0.1 port 8500 on edge1")", R"("orders" -> "127.0.0.1 port 8500 on app1")",
        R"("orders" -> "127.0.0.1 port 8500 on app2")"})
    EXPECT_THAT(dot, HasSubstr(call));
}

}  // namespace
}  // namespace ripplemap::query
