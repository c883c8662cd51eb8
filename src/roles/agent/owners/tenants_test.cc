#include "roles/agent/owners/tenants.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "plumbing/base/durable_file.h"
#include "plumbing/base/file.h"

namespace ripplemap {
namespace {

class TenantsTest : public testing::Test {
 protected:
  TenantsTest() {
    pb::InstancePlan::Socket& socket = *instance_.add_listeners();
    socket.set_address("10.0.0.1");
    socket.set_port(80);
    Apply();
  }
  void Apply() { tenants_->SetPlan(plan_, now_); }
  void Restart() {
    tenants_->Save();
    tenants_.emplace(file_);
  }
  bool IsStranger(const std::string& unit, bool answered = true, bool running = true, bool udp = false) {
    const OwnerRecord owner = {.unit = unit, .listeners = {{.port = 80, .udp = udp}}};
    return std::ranges::any_of(
        tenants_->Judge({owner, {.place = unit}, answered, running, udp && answered}, now_),
        &Tenants::Standing::stranger);
  }

  TemporaryFolder folder_;
  std::filesystem::path file_ = folder_.path() / "tenants";
  std::optional<Tenants> tenants_{file_};
  pb::HostPlan plan_;
  pb::InstancePlan& instance_ = *plan_.add_instances();
  Micros now_ = kDay;
};

TEST_F(TenantsTest, TheFirstToAnswerStaysTheTenantThroughRestartsAndNewPlans) {
  EXPECT_FALSE(IsStranger("shop"));
  Restart();
  EXPECT_TRUE(IsStranger("billing")) << "before any plan";
  tenants_->SetPlan({}, now_);
  Apply();
  EXPECT_TRUE(IsStranger("billing", /*answered=*/false));
  EXPECT_FALSE(IsStranger("shop"));
}

TEST_F(TenantsTest, TheCatalogAgreesByNamingTheWorkload) {
  IsStranger("shop");
  instance_.mutable_program()->set_unit("shop-next");
  Apply();
  EXPECT_TRUE(IsStranger("billing"));
  EXPECT_FALSE(IsStranger("shop-next"));
  instance_.clear_program();
  Apply();
  EXPECT_FALSE(IsStranger("shop-next"));
}

TEST_F(TenantsTest, OrByGivingTheSocketToAnotherService) {
  IsStranger("shop");
  instance_.set_service(1);
  Apply();
  now_ += kDay;
  EXPECT_FALSE(IsStranger("shop", true, /*running=*/false));
  EXPECT_FALSE(IsStranger("billing"));
  EXPECT_TRUE(IsStranger("shop"));
}

TEST_F(TenantsTest, TheCatalogMayComeAheadOfTheDeployment) {
  IsStranger("shop");
  instance_.set_service(1);
  Apply();
  EXPECT_FALSE(IsStranger("shop"));
  EXPECT_FALSE(IsStranger("billing"));
  EXPECT_TRUE(IsStranger("shop"));
}

TEST_F(TenantsTest, OneThatOnlyHoldsTheSocketGivesWayToOneThatAnswers) {
  EXPECT_FALSE(IsStranger("supervisor", /*answered=*/false));
  EXPECT_FALSE(tenants_->Knows(0));
  EXPECT_TRUE(IsStranger("billing", /*answered=*/false));
  EXPECT_FALSE(IsStranger("shop"));
  EXPECT_TRUE(tenants_->Knows(0));
}

TEST_F(TenantsTest, AUdpSocketWithATcpServicesNumberIsNoStranger) {
  IsStranger("shop");
  for (const char* client : {"one", "other"}) EXPECT_FALSE(IsStranger(client, false, true, /*udp=*/true));
}

TEST_F(TenantsTest, AUdpServerIsAStrangerAtTheSocketOfAServiceOfBothProtocols) {
  IsStranger("resolver");
  EXPECT_FALSE(IsStranger("resolver", true, true, /*udp=*/true));
  EXPECT_TRUE(IsStranger("vault", true, true, /*udp=*/true));
}

TEST_F(TenantsTest, AUdpServerOnATcpServicesNumberIsAStrangerWhicheverAnswersFirst) {
  EXPECT_FALSE(IsStranger("stats", true, true, /*udp=*/true));
  EXPECT_FALSE(IsStranger("shop"));
  EXPECT_TRUE(IsStranger("stats", true, true, /*udp=*/true));
  Restart();
  Apply();
  EXPECT_TRUE(IsStranger("stats", true, true, /*udp=*/true));
  EXPECT_FALSE(IsStranger("shop", true, true, /*udp=*/true));
}

TEST_F(TenantsTest, SoItIsBesideATcpServerThatHasSentNothing) {
  tenants_->Reserve({.unit = "shop", .listeners = {{.port = 80}}}, now_);
  EXPECT_TRUE(IsStranger("stats", true, true, /*udp=*/true));
  EXPECT_FALSE(IsStranger("shop", true, true, /*udp=*/true));
}

TEST_F(TenantsTest, AServiceThatListsBothProtocolsMayHaveAProgramForEach) {
  instance_.mutable_listeners(0)->set_protocol(pb::Catalog::Listener::TCP);
  const pb::InstancePlan::Socket first = instance_.listeners(0);
  *instance_.add_listeners() = first;
  instance_.mutable_listeners(1)->set_protocol(pb::Catalog::Listener::UDP);
  Apply();
  EXPECT_FALSE(IsStranger("stunnel"));
  EXPECT_FALSE(IsStranger("unbound", true, true, /*udp=*/true));
}

TEST_F(TenantsTest, ALaterTcpServerIsAStrangerOnAUdpServicesNumber) {
  IsStranger("stats", true, true, /*udp=*/true);
  now_ += kHour;
  EXPECT_TRUE(IsStranger("shop"));
  EXPECT_FALSE(IsStranger("stats", true, true, /*udp=*/true));
}

TEST_F(TenantsTest, AUdpNeighbourThatAnEarlierReleaseSavedAsATenantIsAStranger) {
  constexpr auto kSocket = R"({{"service": 0, "address": "10.0.0.1", "port": 80, "udp": {}, "is_hosts": true,
      "answered": true, "exact": false, "has_namesake": false, "tenants": [{{"place": "{}", "program": "",
      "container": "", "folder": 1, "arguments": 1, "started_ns": 1}}]}})";
  WriteFile(file_, fmt::format(R"({{"format": 3, "sockets": [{}, {}]}})", fmt::format(kSocket, false, "shop"),
                               fmt::format(kSocket, true, "stats")));
  tenants_.emplace(file_);
  Apply();
  EXPECT_TRUE(IsStranger("stats", true, true, /*udp=*/true));
  EXPECT_TRUE(IsStranger("billing"));
  EXPECT_FALSE(IsStranger("shop"));
}

TEST_F(TenantsTest, APublishedPortStaysWithTheContainerThatAnsweredThereLast) {
  const ListenerRecord published = {*Address::Parse("10.0.0.1"), 80};
  const auto in = [](const char* id, uint64_t start) {
    return Workload{.program = "node server.js", .launch = {.container = id, .started_ns = start}};
  };
  const OwnerRecord owner = {.listeners = {published}};
  tenants_->Judge({owner, in("aaaaaaaaaaaa", 1), true, true}, now_);
  Restart();
  EXPECT_EQ(tenants_->SocketsOf(in("aaaaaaaaaaaa", 2)), std::set{published});
  EXPECT_TRUE(tenants_->SocketsOf(in("bbbbbbbbbbbb", 3)).empty());
  tenants_->Judge({owner, in("bbbbbbbbbbbb", 3), true, true}, now_);
  EXPECT_TRUE(tenants_->SocketsOf(in("aaaaaaaaaaaa", 2)).empty());
}

TEST_F(TenantsTest, ADamagedFileIsLearnedAnew) {
  WriteFile(file_, R"({"format": 1, "sockets": [{"service")");
  tenants_.emplace(file_);
  Apply();
  EXPECT_FALSE(IsStranger("shop"));
  Restart();
  EXPECT_TRUE(IsStranger("billing"));
}

TEST_F(TenantsTest, AnInterpreterWhoseScriptIsUnreadPassesOnlyIfItIsStartedAsBefore) {
  uint64_t starts = 0;
  const auto passes = [&](uint64_t folder, uint64_t arguments) {
    const OwnerRecord owner = {.command = "java", .listeners = {{.port = 80}}};
    const Workload workload = {.program = "java?", .launch = {"", folder, arguments, ++starts}};
    return !tenants_->Judge({owner, workload, true, true}, now_).at(0).stranger;
  };
  EXPECT_TRUE(passes(1, 1));
  EXPECT_TRUE(passes(1, 1));
  EXPECT_FALSE(passes(2, 1));
  EXPECT_FALSE(passes(1, 2));
  instance_.mutable_program()->set_command("java");
  Apply();
  EXPECT_TRUE(passes(1, 2));
}

// Services 0 and 1 are on ports 80 and 81, and both run `node server.js`.
class Namesakes : public TenantsTest {
 protected:
  Namesakes() {
    pb::InstancePlan& other = *plan_.add_instances() = instance_;
    other.set_service(1);
    other.mutable_listeners(0)->set_port(81);
    Apply();
  }
  bool Passes(const Launch& launch, std::initializer_list<uint16_t> ports = {80}) {
    OwnerRecord owner = {.container = launch.container, .command = "node"};
    for (const uint16_t port : ports) owner.listeners.push_back({.port = port});
    return std::ranges::none_of(
        tenants_->Judge({owner, {.program = "node server.js", .launch = launch}, true, true}, now_),
        &Tenants::Standing::stranger);
  }
  Launch In(const char* container) { return {.container = container, .started_ns = ++starts_}; }
  Launch From(uint64_t folder, uint64_t arguments) { return {"", folder, arguments, ++starts_}; }

  uint64_t starts_ = 0;
};

TEST_F(Namesakes, AContainerThatMayBeEitherServiceIsNeither) {
  Passes(In("aaaaaaaaaaaa"));
  EXPECT_TRUE(Passes(In("a2a2a2a2a2a2"))) << "an upgrade, while no other service has the line";
  Passes(In("bbbbbbbbbbbb"), {81});
  Restart();
  EXPECT_FALSE(Passes(In("bbbbbbbbbbbb")));
  EXPECT_FALSE(Passes(In("cccccccccccc")));
  EXPECT_TRUE(Passes(In("a2a2a2a2a2a2"))) << "a restart";

  instance_.mutable_program()->set_command("node");
  Apply();
  EXPECT_FALSE(Passes(In("cccccccccccc")));
  instance_.mutable_program()->Clear();
  instance_.mutable_program()->set_container("cccccccccccc");
  Apply();
  EXPECT_TRUE(Passes(In("cccccccccccc")));
}

TEST_F(Namesakes, FoldersTellThemApartThoughOneTakesTheOthersArguments) {
  Passes(From(1, 80));
  Passes(From(2, 81), {81});
  EXPECT_FALSE(Passes(From(2, 80)));
  EXPECT_FALSE(Passes(From(3, 80)));
  EXPECT_TRUE(Passes(From(1, 99)));
}

TEST_F(Namesakes, InOneFolderOnlyTheirArgumentsDo) {
  Passes(From(1, 80));
  Passes(From(1, 81), {81});
  EXPECT_FALSE(Passes(From(1, 99)));
  EXPECT_TRUE(Passes(From(1, 80)));
}

TEST_F(Namesakes, OfTwinsOnlyTheProcessItselfIsKnown) {
  const Launch first = From(1, 1);
  Passes(first);
  Passes(From(1, 1), {81});
  EXPECT_TRUE(Passes(first));
  EXPECT_FALSE(Passes(From(1, 1)));
}

TEST_F(Namesakes, AProcessThatHasBothServicesCanBeUpgraded) {
  Passes(In("aaaaaaaaaaaa"), {80, 81});
  EXPECT_TRUE(Passes(In("cccccccccccc"), {80, 81}));
}

TEST_F(Namesakes, OneOnAnotherHostIsRememberedUntilTheCatalogNamesTheCommand) {
  Passes(In("aaaaaaaaaaaa"));
  plan_.add_namesakes(0);
  Apply();
  plan_.clear_namesakes();
  Restart();
  Apply();
  EXPECT_TRUE(Passes(In("aaaaaaaaaaaa")));
  EXPECT_FALSE(Passes(In("bbbbbbbbbbbb")));
  instance_.mutable_program()->set_command("server.js");
  Apply();
  EXPECT_TRUE(Passes(In("bbbbbbbbbbbb")));
}

TEST_F(Namesakes, TenantsSavedWithoutLaunchesLearnThem) {
  constexpr auto kSocket =
      R"({{"service": {}, "address": "10.0.0.1", "port": {}, "udp": false, "is_hosts": true,
      "answered": true, "exact": false, "tenants": [{{"place": "", "program": "node server.js"}}]}})";
  WriteFile(file_, fmt::format(R"({{"format": 2, "sockets": [{}, {}]}})", fmt::format(kSocket, 0, 80),
                               fmt::format(kSocket, 1, 81)));
  tenants_.emplace(file_);
  EXPECT_TRUE(IsStranger("billing"));
  EXPECT_TRUE(Passes(In("aaaaaaaaaaaa")));
  EXPECT_TRUE(Passes(In("bbbbbbbbbbbb"), {81}));
  EXPECT_FALSE(Passes(In("bbbbbbbbbbbb")));
}

TEST_F(TenantsTest, AFileThatCannotBeReadIsNotTakenForEmpty) {
  std::filesystem::create_directory(folder_.path() / "unreadable");
  EXPECT_THROW(Tenants(folder_.path() / "unreadable"), Unreadable);
}

}  // namespace
}  // namespace ripplemap
