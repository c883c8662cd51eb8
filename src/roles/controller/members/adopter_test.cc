#include "roles/controller/members/adopter.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "engine/catalog/renamings.h"
#include "roles/controller/members/test_adopter.h"

namespace ripplemap::controller {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(Adopting, AServiceIsWatchedUntilRulesAllowEveryInstance) {
  EXPECT_THAT(On(0), ElementsAre("db", "web"));
  EXPECT_TRUE(Service("db").watched_only());
  Apply(R"(adopt { host: "A.example.com" holds: ALLOW })");
  EXPECT_FALSE(Service("db").watched_only());
  EXPECT_TRUE(Service("web").watched_only());
}

TEST_F(Adopting, TheFirstRuleCountsButAnExemptionAlwaysDoes) {
  Apply(R"(adopt { port: 5432 name: "{name}-{host}" holds: ALLOW labels { key: "team" value: "pay" } }
           adopt { unit: "d*" name: "other" holds: EXEMPT labels { key: "team" value: "ops" } }
           adopt { host: "*" ignore: true })");
  EXPECT_THAT(On(0), ElementsAre("db-a"));
  EXPECT_EQ(Service("db-a").labels().at("team"), "pay");
  EXPECT_TRUE(Service("db-a").has_budget_ppm() && Service("db-a").budget_ppm() == 0);
}

TEST_F(Adopting, ARuleWatchesAProgramByAPortThatNobodyCalls) {
  Apply(R"(adopt { port: 50051 holds: WATCH })" + kAllow);
  RunOnA(Unit("web", 80) + R"(programs { id: "db" name: "db" unit: "db.service" program { unit: "db.service" }
                                         ports { port: 8080 } traces { ports: 50051 } })");
  EXPECT_TRUE(Service("db").watched_only());
  EXPECT_FALSE(Service("web").watched_only());
}

TEST(AdoptionRules, OtherLimitsFitByAnIdlePortTooButNothingIsAllowedByOne) {
  const auto judge = [](const std::string& rules) {
    const auto catalog = FromText<pb::Catalog>(rules);
    return AdoptionRules(catalog)
        .Judge("a", FromText<pb::Sighted>("ports { port: 8080 } traces { ports: 50051 }"))
        .value_or(pb::Catalog::AdoptionRule());
  };
  EXPECT_TRUE(judge("adopt { port: 50051 ignore: true }" + kAllow).ignore());
  const auto verdict = judge("adopt { port: 50051 holds: ALLOW longest_request_ms: 30000 }");
  EXPECT_EQ(verdict.longest_request_ms(), 30000);
  EXPECT_EQ(verdict.holds(), pb::Catalog::AdoptionRule::UNSAID);
}

TEST_F(Adopting, AnExemptionThatFitsNothingIsFound) {
  const auto file =
      FromText<pb::Catalog>(R"(adopt { unit: "db" holds: EXEMPT } adopt { unit: "bd" holds: ALLOW }
                                             adopt { host: "b" port: 5432 holds: EXEMPT })");
  pb::Catalog published = catalog().data();
  *published.mutable_leases() = desk_.Since(0).value_or(pb::Leases());
  EXPECT_THAT(AdoptionRules(file).IdleExemptions(published),
              ElementsAre(testing::Property(&AdoptionRules::Rule::port, 5432U)));
}

TEST_F(Adopting, AnExemptionThatFitsNoLongerIsAProblemInStatus) {
  Apply(R"(adopt { port: 5432 holds: EXEMPT } adopt { host: "*" holds: ALLOW })");
  EXPECT_THAT(desk_.Problems(), IsEmpty());
  says_["a"] = R"(settled: true addresses: "10.0.0.1")" + Unit("db", 5433);
  Pass(kMinute);
  EXPECT_THAT(desk_.Problems(),
              ElementsAre(testing::Pair("agents", testing::HasSubstr("exemption of 5432"))));
}

TEST_F(Adopting, AHostIsSparedBeforeItsExemptProgramIsAdopted) {
  Apply(R"(adopt { host: "b" port: 1521 holds: EXEMPT } adopt { unit: "vault" holds: EXEMPT })");
  EXPECT_FALSE(catalog().NodeOf(0)->spared());
  EXPECT_TRUE(catalog().NodeOf(1)->spared());
  says_["a"] += R"(newcomers { unit: "vault.service" })";
  Pass(kSecond);
  EXPECT_TRUE(catalog().NodeOf(0)->spared());
  EXPECT_THAT(On(0), ElementsAre("db", "web"));
}

TEST_F(Adopting, AnExemptionSparesEachHostThatFitsItsPatternAtOnce) {
  Apply(R"(adopt { host: "b*" unit: "vault" holds: EXEMPT })");
  EXPECT_FALSE(catalog().NodeOf(0)->spared());
  EXPECT_TRUE(catalog().NodeOf(1)->spared());
}

TEST_F(Adopting, AnOperatorsBudgetFollowsAServiceThroughRenamesAndFailovers) {
  Apply(R"(adopt { unit: "db" name: "ledger" })");
  (*policy_.mutable_budget_ppm())["ledger"] = 100;
  Apply(R"(adopt { unit: "db" name: "books" holds: ALLOW })");
  FailOver();
  Apply(R"(adopt { unit: "db" name: "accounts" holds: ALLOW })");
  EXPECT_EQ(Service("accounts").budget_ppm(), 100U);
  policy_.Clear();
  Pass(kMinute);
  EXPECT_FALSE(Service("accounts").has_budget_ppm());
}

TEST_F(Adopting, TheFileWinsItsSocketsAndItsNames) {
  Apply(
      R"(hosts { name: "a" site: "s" addresses: "10.0.0.9" } services { name: "web" port: 80 hosts: "a" })");
  EXPECT_THAT(On(0), ElementsAre("db", "web"));
  EXPECT_THAT(On(1), ElementsAre("web-adopted"));
  EXPECT_THAT(catalog().host(0).addresses(), ElementsAre("10.0.0.9"));
}

TEST_F(Adopting, ANewLeaderAndARestartedAgentEndNothing) {
  says_ = {{"a", R"(addresses: "10.0.0.1")" + Unit("shop", 80)}};
  FailOver();
  Pass(30 * kSecond);
  EXPECT_THAT(On(0), ElementsAre("db", "shop"));
  EXPECT_THAT(On(1), ElementsAre("web"));
  EXPECT_THAT(catalog().host(1).addresses(), ElementsAre("10.0.0.2"));
}

TEST_F(Adopting, AnAddressOfTwoHostsIsNeithersUntilOneIsSilent) {
  says_["b"] = R"(addresses: "10.0.0.1")";
  Pass(kMinute);
  EXPECT_EQ(catalog().FindHost(Address::FromV4(0x0a000001)), kNoHost);
  says_.erase("a");
  Pass(4 * kMinute);
  EXPECT_EQ(catalog().FindHost(Address::FromV4(0x0a000001)), 1U);
  EXPECT_THAT(On(0), IsEmpty()) << "its successor shows that it is gone";
}

TEST_F(Adopting, SilenceEndsNoInstanceAndPutsOnlyItsHostInDoubt) {
  says_.erase("a");
  for (int term = 0; term < 2; ++term) {
    Pass(kDay);
    EXPECT_THAT(On(0), ElementsAre("db", "web"));
    EXPECT_TRUE(catalog().IsUnheardOn(catalog().FindService("web"), 0));
    EXPECT_FALSE(catalog().IsUnheardOn(catalog().FindService("web"), 1));
    FailOver();
  }
  says_["a"] = R"(addresses: "10.0.0.1")";
  Pass(8 * kSecond);
  EXPECT_THAT(On(0), ElementsAre("db", "web")) << "it has yet to look for programs";
  RunOnA(Unit("db", 5432));
  EXPECT_THAT(On(0), ElementsAre("db"));
  EXPECT_FALSE(catalog().IsUnheardOn(catalog().FindService("db"), 0));
}

TEST_F(Adopting, AnUnheardInstanceKeepsNoOtherFromBeingAllowed) {
  const std::string survey = says_.extract("a").mapped();
  Pass(kHour);
  Apply(R"(adopt { host: "b" holds: ALLOW })");
  EXPECT_EQ(Budget("web"), kFullBudgetPpm);
  EXPECT_EQ(Budget("db"), 0U);
  says_["a"] = survey;
  Pass(kSecond);
  EXPECT_EQ(Budget("web"), 0U);
}

TEST_F(Adopting, WhatRelease050EndedForSilenceIsUnheardUntilItsAgentSpeaks) {
  says_.erase("a");
  LeaseBook old(catalog());
  old.Apply(FromText<pb::Leases>(R"(workloads { name: "db" source: "agents" } sources { name: "agents" }
      hosts { name: "a" site: "s" addresses: "10.0.0.1" source: "agents" unheard_workloads: "db" })"));
  std::destroy_at(&desk_);
  std::construct_at(&desk_, std::move(old), [this] { return now_; });
  FailOver();
  Pass(kHour);
  EXPECT_THAT(On(0), ElementsAre("db"));
  EXPECT_TRUE(catalog().IsUnheardOn(catalog().FindService("db"), 0));
  EXPECT_THAT(desk_.Problems(), IsEmpty());
  RunOnA(Unit("web", 80));
  EXPECT_THAT(On(0), ElementsAre("web"));
}

TEST_F(Adopting, ACommandRetiresAHostAtOnceThoughItWasJustHeard) {
  says_.erase("a");
  pb::Catalog next = catalog().data();
  RetireHost("a", next);
  desk_.SetCatalog(Catalog(NextVersion(catalog().data(), next)));
  AdoptEntries(desk_.EntriesToAdopt(), next);
  EXPECT_TRUE(next.hosts(0).retired()) << "the source has yet to hear of it";
  for (int term = 0; term < 2; ++term) {
    Pass(kSecond);
    EXPECT_EQ(catalog().FindHost("a"), kNoHost);
    EXPECT_THAT(catalog().HostsOf(catalog().FindService("web")), ElementsAre(1));
    EXPECT_THAT(StoppedInstances(catalog(), catalog().FindService("web")), IsEmpty());
    EXPECT_THAT(desk_.Problems(), IsEmpty());
    FailOver();
  }
}

TEST_F(Adopting, NoCommandRetiresWhatTheFileLists) {
  Apply(R"(hosts { name: "c" site: "s" addresses: "10.0.0.3" })");
  pb::Catalog next = catalog().data();
  EXPECT_THAT([&] { RetireHost("c", next); }, FailsWith("apply --retire"));
  EXPECT_THAT([&] { RetireHost("d", next); }, FailsWith("no host \"d\""));
}

TEST_F(Adopting, WorkloadsOfDifferentKindsNeverShareAName) {
  Apply(R"(adopt { unit: "web" holds: ALLOW })");
  const std::string plain = R"(programs { id: "x-90" name: "x-90" ports { port: 90 } })";
  says_["b"] += Container("db", "ports { port: 5432 }") + Unit("x-90", 90);
  Pass(kMinute);
  for (int term = 0; term < 2; ++term) {
    RunOnA(Unit("db", 5432) + Unit("web", 80) + Container("web", "ports { port: 81 }") + plain);
    EXPECT_THAT(On(0), ElementsAre("db", "web", "web-container", "x-90-process"));
    EXPECT_THAT(On(1), ElementsAre("db-container", "web", "x-90"));
    EXPECT_FALSE(Service("web").watched_only());
    FailOver();
  }
  Apply(R"(adopt { container: "db" name: "db" })");
  EXPECT_THAT(On(1), testing::Contains("db"));
}

TEST_F(Adopting, WorkloadsThatSharedANameArePartedWithTheirLimit) {
  Apply(kAllow + R"(adopt { container: "db" name: "db" })");
  says_["b"] += Container("db", "ports { port: 5432 }");
  Choose("db", 100);
  Apply(kAllow);
  EXPECT_THAT(On(1), ElementsAre("db-container", "web"));
  EXPECT_EQ(Budget("db-container"), 100U);
}

TEST_F(Adopting, TwoWorkloadsAtOneSocketAreBothAdopted) {
  says_["a"] = R"(addresses: "10.0.0.1")" + Unit("web", 80) + Unit("vault", 80);
  Pass(kMinute);
  EXPECT_THAT(On(0), ElementsAre("db", "vault", "web"));
}

TEST_F(Adopting, AStoppedInstanceKeepsItsSocketsAndStoppingMakesNoVersion) {
  RunOnA(R"(programs { id: "dns" name: "dns" program { unit: "dns.service" }
                       ports { port: 53 udp: true address: "10.0.0.1" } })");
  const uint32_t version = catalog().data().version();
  RunOnA("");
  EXPECT_EQ(catalog().data().version(), version);
  const ServiceSocket socket = {Address::FromV4(0x0a000001), 53, pb::Catalog::Listener::UDP};
  EXPECT_THAT(StoppedInstances(catalog(), catalog().FindService("dns")),
              ElementsAre(testing::Pair(0, ElementsAre(socket))));
}

TEST_F(Adopting, WorkloadsThatComeAndGoUnderOneNameDoNotGrowTheTable) {
  Apply(R"(adopt { container: "run*" name: "job" } adopt { container: "run3" holds: EXEMPT })");
  for (int run = 0; run < 40; ++run) RunOnA(Container(fmt::format("run{}", run), "ports { port: 90 }"));
  EXPECT_LE(RowsOf(catalog(), catalog().FindService("job"), 0).size(), kMostWorkloads + 1);
  EXPECT_EQ(Budget("job"), 0U);
}

TEST_F(Adopting, AContainerHasTheAddressOfItsWorkloadUntilAnotherIsSeenThere) {
  Apply(
      R"(hosts { name: "a" site: "s" addresses: "10.0.0.1" } services { name: "shop" port: 8080 hosts: "a" })");
  const auto at = [](int last) { return ElementsAre(ServiceSocket{Address::FromV4(0xac110000 + last), 80}); };
  const auto sockets = [&](const char* name) {
    return ContainerSockets(catalog(), catalog().FindService(name), 0);
  };
  for (const int last : {2, 4}) {
    RunOnA(Container("box",
                     fmt::format(R"(ports {{ port: 8080 }} addresses: "172.17.0.{}" own_ports: 80)", last)) +
           Container("cache", fmt::format(R"(addresses: "172.17.0.{}" own_ports: 80)", last + 1)));
    EXPECT_THAT(sockets("shop"), at(last));
    EXPECT_THAT(sockets("cache"), at(last + 1));
  }
  RunOnA("");
  Pass(2 * kHour);
  EXPECT_THAT(sockets("shop"), at(4));
  EXPECT_THAT(sockets("cache"), at(5));
  RunOnA(Container("cache", R"(addresses: "172.17.0.4" own_ports: 80)"));
  EXPECT_THAT(sockets("shop"), IsEmpty());
  EXPECT_THAT(sockets("cache"), at(4));
  RunOnA(Container("next", R"(addresses: "172.17.0.4" own_ports: 80)"));
  EXPECT_THAT(sockets("cache"), IsEmpty());
}

TEST_F(Adopting, AContainersOwnSocketIsKnownToTakeDatagrams) {
  RunOnA(Container("dns", R"(addresses: "172.17.0.2" own_ports: 53 own_udp_ports: 53)"));
  EXPECT_THAT(ContainerSockets(catalog(), catalog().FindService("dns"), 0),
              testing::Contains(ServiceSocket{Address::FromV4(0xac110002), 53, pb::Catalog::Listener::UDP}));
}

TEST_F(Adopting, AnAddressThatTwoHostsContainersHaveNamesEachOnItsOwnHost) {
  const Destination box = {Address::FromV4(0xac110002), 80};
  const std::string at_it = R"(addresses: "172.17.0.2" own_ports: 80)";
  RunOnA(Container("cache", at_it));
  const ServiceId cache = catalog().FindService("cache");
  EXPECT_EQ(catalog().FindServer(1, box).service, cache);
  EXPECT_TRUE(catalog().IsContainers(box.address)) << "b may have one there that is yet to be adopted";
  EXPECT_THAT(catalog().CallerAddresses(cache, 0, 1), testing::Contains(Address::FromV4(0x0a000001)));
  says_["b"] += Container("queue", at_it);
  Pass(kMinute);
  EXPECT_EQ(catalog().FindServer(0, box).service, cache);
  EXPECT_EQ(catalog().FindService(1, box), catalog().FindService("queue"));
  EXPECT_EQ(catalog().FindServer(kNoHost, box).service, kNoService);
  EXPECT_FALSE(catalog().ChangesHands(box.address, kNoHost));
  EXPECT_THAT(catalog().ClientAddresses(0, 1), ElementsAre(Address::FromV4(0x0a000001)));
}

TEST_F(Adopting, AServiceThatIsListedLateHasItsEarlierNames) {
  Apply(
      R"(hosts { name: "a" site: "s" addresses: "10.0.0.1" } services { name: "books" port: 5432 hosts: "a" })");
  const ServiceId books = catalog().FindService("books");
  EXPECT_THAT(RowsOf(catalog(), books, 0),
              ElementsAre(testing::Pair(testing::_, testing::Field(&InstanceRow::seen_as, "db.service"))));
  EXPECT_EQ(PresentNameOf(catalog(), catalog().FindService("db"), 0), books);
}

TEST_F(Adopting, AnotherWorkloadAtItsPortIsNotItsNewName) {
  RunOnA(Unit("shop", 5432));
  EXPECT_EQ(PresentNameOf(catalog(), catalog().FindService("db"), 0), catalog().FindService("db"));
}

TEST_F(Adopting, WhatIsGoneIsRetiredAfterEightDaysThoughLeadersChangeAndCanComeBack) {
  const auto gone = says_.extract("a");
  for (int day = 0; day < 8; ++day) {
    FailOver();
    Pass(kDay);
  }
  EXPECT_NE(catalog().FindService("db"), kNoService);
  EXPECT_NE(catalog().FindHost("a"), kNoHost);
  for (const Micros end = now_ + 8 * kHour; now_ < end;) Pass(20 * kMinute);
  EXPECT_EQ(catalog().FindService("db"), kNoService);
  EXPECT_EQ(catalog().FindHost("a"), kNoHost);
  EXPECT_THAT(desk_.Problems(), IsEmpty());
  says_["a"] = gone.mapped();
  Pass(kMinute);
  EXPECT_THAT(On(0), ElementsAre("db", "web"));
}

TEST_F(Adopting, ListingALimitedServiceNeedsAnHeirUnlessItKeepsItsName) {
  const std::string file =
      R"(adopt { unit: "db" holds: EXEMPT } hosts { name: "a" site: "s" addresses: "10.0.0.1" })";
  Apply(file);
  Choose("web", 100);
  EXPECT_THAT([&] { Apply(file + R"(services { name: "books" port: 5432 hosts: "a" })"); },
              FailsWith("--heir db=NAME"));
  const std::string listing =
      R"(services { name: "db" port: 5432 hosts: "a" } services { name: "shop" port: 80 hosts: "a" })";
  EXPECT_THAT([&] { Apply(file + listing); }, FailsWith("--heir web=NAME"));
  Apply(file + listing, {{"web", "shop"}});
  EXPECT_EQ(Budget("shop"), 100U);
  EXPECT_EQ(Budget("db"), 0U);
  Apply(file + listing + kAllow);
  EXPECT_EQ(Budget("web"), 100U);
}

TEST_F(Adopting, ANamesakesBudgetDoesNotEndAWatch) {
  Apply(
      R"(hosts { name: "c" site: "s" addresses: "10.0.0.3" } services { name: "web" port: 80 hosts: "c" })");
  Choose("web", 100);
  EXPECT_EQ(Budget("web-adopted"), 0U);
  Choose("web-adopted", 50);
  EXPECT_EQ(Budget("web-adopted"), 50U);
}

TEST_F(Adopting, OneHostsShortLongestRequestDoesNotReplaceAnothersDefault) {
  Apply(R"(adopt { host: "a" longest_request_ms: 2 })");
  EXPECT_EQ(Service("web").longest_request_ms(), 0U);
  EXPECT_EQ(Service("db").longest_request_ms(), 2U);
}

TEST_F(Adopting, AnExemptionNeedsNoAgentAndEndsOnlyByAnOrder) {
  Apply(R"(adopt { host: "*" port: 5432 name: "web" })" + kAllow);
  Apply(R"(adopt { port: 5432 holds: EXEMPT name: "web" })" + kAllow);
  says_.erase("a");
  for (int day = 0; day < 10; ++day) {
    FailOver();
    Pass(kDay);
    EXPECT_TRUE(SparesA());
    EXPECT_EQ(Budget("web"), 0U);
  }
  Apply(kAllow);
  EXPECT_FALSE(SparesA());
  EXPECT_EQ(Budget("web"), kFullBudgetPpm);
}

TEST_F(Adopting, WhatTakesAnExemptProgramsPortIsExemptUntilItGetsABudgetOfItsOwn) {
  Apply(kAllow);
  Choose("db", 0);
  RunOnA(Unit("web", 80) + Unit("shop", 5432));
  EXPECT_EQ(Budget("web"), kFullBudgetPpm);
  EXPECT_EQ(Budget("shop"), 0U);
  EXPECT_EQ(Service("shop").labels().at("budget_of"), "db");
  Choose("shop", kFullBudgetPpm);
  EXPECT_EQ(Budget("shop"), kFullBudgetPpm);
}

TEST_F(Adopting, AnExemptionWithNoRowStandsUntilItsProgramIsReported) {
  const std::string vault = kAllow + R"(adopt { command: "vault" holds: EXEMPT })";
  const std::string programs = Command("pay", 8080) + Command("shop", 81);
  RunOnA(programs);
  Apply(vault + R"(adopt { command: "pay" holds: EXEMPT })");
  says_.erase("a");
  pb::Catalog old = catalog().data();
  SetInstances({}, old);  // as 0.4.0 left it
  desk_.SetCatalog(Catalog(NextVersion(catalog().data(), old)));
  for (const Micros time : {kSecond, kHour, kDay, 20 * kDay}) {
    FailOver();
    Pass(time);
    EXPECT_TRUE(SparesA());
    EXPECT_EQ(Budget("pay-8080"), 0U);
  }
  RunOnA(programs);
  EXPECT_EQ(Budget("pay-8080"), 0U);
  EXPECT_EQ(Budget("shop-81"), kFullBudgetPpm);
  Apply(vault);
  EXPECT_EQ(Budget("pay-8080"), kFullBudgetPpm);
  EXPECT_FALSE(SparesA());
}

// A new process has started beside an exempt one, and beside another that was always there.
class Overlapping : public Adopting {
 protected:
  Overlapping() {
    Apply(kAllow);
    RunOnA(Command("pay", 7000) + Command("pay", 8080));
    Choose("pay-8080", 0);
    RunOnA(rest_ + Command("pay", 8080));
  }
  const std::string rest_ = Command("pay", 7000) + Command("pay", 8081) + Command("shop", 81);
};

TEST_F(Overlapping, TheNewProcessIsExemptAtOnceAndUntilItGetsABudget) {
  EXPECT_EQ(Budget("pay-8081"), 0U);
  FailOver();
  RunOnA(rest_);
  EXPECT_EQ(Budget("pay-8081"), 0U);
  EXPECT_EQ(Budget("pay-7000"), kFullBudgetPpm);
  EXPECT_EQ(Budget("shop-81"), kFullBudgetPpm);
  Choose("pay-8081", kFullBudgetPpm);
  EXPECT_EQ(Budget("pay-8081"), kFullBudgetPpm);
}

TEST_F(Adopting, AnExemptProgramsTwinIsHeldIfItCameWithItOrARuleAllowsItsPort) {
  Apply(kAllow + R"(adopt { port: 6379 holds: EXEMPT } adopt { port: 6381 holds: ALLOW })");
  RunOnA(Command("redis", 6379) + R"(newcomers { command: "redis" own_ports: 6380 })");
  RunOnA(Command("redis", 6379) + Command("redis", 6380) + Command("redis", 6381) + Command("redis", 6382));
  EXPECT_EQ(Budget("redis-6380"), kFullBudgetPpm);
  EXPECT_EQ(Budget("redis-6381"), kFullBudgetPpm);
  EXPECT_EQ(Budget("redis-6382"), 0U);
}

std::string Pay(const std::string& unit, int port) {
  std::string program = Unit(unit, port);
  return program.insert(program.rfind('}'), R"(command: "pay")");
}

std::string PayInContainer(const std::string& name, int address) {
  return fmt::format(R"(programs {{ id: "{0}" name: "{0}" container: "{0}" program {{ container: "{0}" }}
                                    command: "pay" addresses: "172.17.0.{1}" own_ports: 80 }})",
                     name, address);
}

TEST_F(Adopting, AnExemptProgramsNewUnitOrContainerIsExemptAtOnceUnlessItCameWithItOrARuleNamesIt) {
  Apply(kAllow + R"(adopt { unit: "blue" holds: EXEMPT } adopt { unit: "trial" holds: ALLOW })");
  RunOnA(Pay("blue", 8080) + R"(newcomers { command: "pay" container: "peer" own_ports: 80 })");
  RunOnA(Pay("blue", 8080) + Pay("green", 8081) + Pay("trial", 8082) + PayInContainer("peer", 2) +
         PayInContainer("next", 3) + Unit("shop", 81));
  for (const char* name : {"blue", "green", "next"}) EXPECT_EQ(Budget(name), 0U) << name;
  Choose("green", kFullBudgetPpm);
  for (const char* name : {"green", "trial", "peer", "shop"}) EXPECT_EQ(Budget(name), kFullBudgetPpm) << name;
}

std::string WithScript(std::string program, const std::string& script) {
  return program.insert(program.rfind('}'), fmt::format(R"(traces {{ commands: "python {}" }})", script));
}

TEST_F(Adopting, AnExemptScriptIsKnownOnAnotherPortUnlessItIsSeenToBeAnother) {
  Apply(kAllow);
  RunOnA(WithScript(Command("python3", 9000), "pay.py"));
  Choose("python3-9000", 0);
  RunOnA(WithScript(Command("python3", 9001), "pay.py") + WithScript(Command("python3", 9002), "shop.py") +
         Command("python3", 9003));
  EXPECT_EQ(Budget("python3-9001"), 0U);
  EXPECT_EQ(Budget("python3-9002"), kFullBudgetPpm);
  EXPECT_EQ(Budget("python3-9003"), 0U);
}

TEST_F(Adopting, AnExemptScriptsNewUnitIsExemptAtOnceUnlessItCameWithItOrARuleNamesIt) {
  const auto app = [](const std::string& unit, int port, const std::string& script = "app.py") {
    std::string program = WithScript(Unit(unit, port), script);
    return program.insert(program.rfind('}'), R"( command: "python3")");
  };
  Apply(kAllow + R"(adopt { unit: "trial" holds: ALLOW })");
  const std::string first = app("blue", 8080) + app("peer", 7000);
  RunOnA(first);
  Choose("blue", 0);
  RunOnA(first + app("green", 8081) + app("trial", 8082) + app("shop", 81, "shop.py"));
  EXPECT_EQ(Budget("green"), 0U);
  Choose("green", kFullBudgetPpm);
  for (const char* name : {"green", "trial", "peer", "shop"}) EXPECT_EQ(Budget(name), kFullBudgetPpm) << name;
}

// As Overlapping, but each process has a unit of its own, and a rule allows the new one.
class OverlappingUnits : public Adopting {
 protected:
  OverlappingUnits() {
    Apply(kAllow + R"(adopt { unit: "green" holds: ALLOW })");
    RunOnA(Pay("other", 7000) + Pay("blue", 8080));
    Choose("blue", 0);
    RunOnA(rest_ + Pay("blue", 8080));
  }
  const std::string rest_ = Pay("other", 7000) + Pay("green", 8081) + Command("shop", 81);
};

TEST_F(OverlappingUnits, TheExemptionFollowsOnceTheOldProcessStops) {
  says_["a"] = "";  // its agent has restarted
  Pass(kSecond);
  says_["a"] = rest_;
  Pass(kSecond);
  EXPECT_EQ(Budget("green"), kFullBudgetPpm);
  RunOnA(rest_);
  const uint32_t version = catalog().data().version();
  Pass(kHour);
  EXPECT_EQ(catalog().data().version(), version);
  EXPECT_EQ(Budget("green"), 0U);
  EXPECT_EQ(Budget("other"), kFullBudgetPpm);
  EXPECT_EQ(Budget("shop-81"), kFullBudgetPpm);
  Choose("green", kFullBudgetPpm);
  EXPECT_EQ(Budget("green"), kFullBudgetPpm);
}

TEST_F(OverlappingUnits, ANewAgentThatSawItStopIsBelieved) {
  says_["a"] = rest_;
  Pass(kSecond);
  EXPECT_EQ(Budget("green"), 0U);
}

TEST_F(OverlappingUnits, ANewLeaderKnowsWhichCameFirst) {
  FailOver();
  RunOnA(rest_);
  EXPECT_EQ(Budget("green"), 0U);
  EXPECT_EQ(Budget("other"), kFullBudgetPpm);
}

TEST_F(Adopting, AListedServiceKeepsItsExemptionOnAnUnlistedPort) {
  Apply(
      kAllow +
      R"(hosts { name: "a" site: "s" addresses: "10.0.0.1" } services { name: "books" port: 70 hosts: "a" })");
  Choose("books", 0);
  RunOnA(Unit("ledger", 70));
  RunOnA(Unit("ledger", 71));
  EXPECT_EQ(Budget("ledger"), 0U);
}

TEST_F(Adopting, CallsToOnePortAreNamedByTheirAddress) {
  RunOnA(R"(addresses: "10.0.0.5" programs { id: "x" name: "x" ports { port: 90 address: "::" } }
            programs { id: "y" name: "y" ports { port: 90 address: "10.0.0.5" } })");
  EXPECT_EQ(catalog().FindService(0, {Address::FromV4(0x0a000001), 90}), catalog().FindService("x"));
  EXPECT_EQ(catalog().FindService(0, {Address::FromV4(0x0a000005), 90}), catalog().FindService("y"));
  EXPECT_THAT(On(0), ElementsAre("x", "y"));
}

// Its callees see only a call from its host.
TEST_F(Adopting, KnownIssueAnExemptionWithNoHostSparesNoProgramThatIsYetToBeSeen) {
  Apply(R"(adopt { unit: "vault" holds: EXEMPT })");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(SparesA()), "SparesA");
}

TEST_F(Adopting, AnExemptionWithNoHostSparesNoListedHostThatHasNoAgent) {
  const std::string file =
      R"(hosts { name: "c" site: "s" addresses: "10.0.0.3" } services { name: "store" port: 70 hosts: "c" })";
  Apply(file);
  Apply(file + R"(adopt { unit: "vault" holds: EXEMPT })");
  EXPECT_THAT(ExemptHosts(catalog(), policy_), IsEmpty());
}

TEST_F(Adopting, AnExemptionWithNoHostSparesAHostWhoseProgramsAreUnknown) {
  const std::string survey = says_.extract("a").mapped();
  Apply(kAllow);
  EXPECT_FALSE(SparesA());
  Apply(kAllow + R"(adopt { unit: "vault" holds: EXEMPT })");
  EXPECT_TRUE(SparesA());
  FailOver();
  Pass(kSecond);
  EXPECT_TRUE(SparesA());
  EXPECT_FALSE(catalog().NodeOf(1)->spared());
  says_["a"] = R"(addresses: "10.0.0.1")";  // a new agent has yet to find anything
  Pass(10 * kSecond);
  EXPECT_TRUE(SparesA());
  says_["a"] = survey;
  Pass(kMinute);
  EXPECT_FALSE(SparesA());
}

// Both hosts have an app.service.
class OneUnitName : public Adopting {
 protected:
  void Run(const std::string& host, const std::string& command, int port) {
    std::string app = Unit("app", port);
    app.insert(app.rfind('}'), fmt::format("command: {:?}", command));
    says_[host] = fmt::format(R"(settled: true addresses: "10.0.0.{}" {})", host == "a" ? 1 : 2, app);
    Pass(kMinute);
  }
};

TEST_F(OneUnitName, UnrelatedProgramsAreTwoServicesForGood) {
  Run("b", "wiki", 8080);
  Run("a", "payroll", 9090);
  for (int term = 0; term < 2; ++term) {
    EXPECT_THAT(On(0), ElementsAre("app-payroll"));
    EXPECT_THAT(On(1), ElementsAre("app"));
    FailOver();
    Run("a", "wages", 9090);
  }
}

TEST_F(OneUnitName, OneProgramIsOneServiceInAnyVersionAndOnAnyPort) {
  Run("a", "wiki-1.4", 8080);
  Run("b", "wiki-v2", 9090);
  EXPECT_THAT(On(1), ElementsAre("app"));
  Run("b", "rewritten", 9091);
  EXPECT_THAT(On(1), ElementsAre("app"));
}

TEST_F(OneUnitName, ARuleJoinsThemByNamingThem) {
  Run("a", "wiki", 8080);
  Run("b", "payroll", 8080);
  EXPECT_THAT(On(1), ElementsAre("app-payroll"));
  Apply(R"(adopt { unit: "app" name: "app" })");
  EXPECT_THAT(On(1), ElementsAre("app"));
}

// One program on host a is exempted, and then all that can happen to it does, but for an order that lifts
// that.
class Drifting : public Adopting, public testing::WithParamInterface<int> {
 protected:
  std::string Program() const {
    return fmt::format(
        R"(programs {{ id: "{0}" name: "{0}" command: "{1}" ports {{ port: {2} }} {3} }})",
        unit_.empty() ? fmt::format("{}-{}", command_, port_) : unit_, command_, port_,
        unit_.empty() ? "" : fmt::format(R"(unit: "{0}.service" program {{ unit: "{0}.service" }})", unit_));
  }
  ServiceId Current() const { return catalog().FindService(0, {Address::FromV4(0x0a000001), port_}); }
  void Run() { RunOnA(Unit("web", 80) + Program()); }
  void Drift(int step) {
    switch (random_() % 9) {
      case 0:
        unit_ = fmt::format("pay{}", step);
        return Run();
      case 1:
        unit_.clear();
        return Run();
      case 2:
        ++port_;
        return Run();
      case 3:
        command_ = fmt::format("pay-v{}", step);
        return Run();
      case 4:
        return Apply(fmt::format(R"(adopt {{ port: {} name: "named{}" }})", port_, random_() % 3) + rules_);
      case 5:
        says_.erase("a");
        return Pass(random_() % 2 == 0 ? kHour : 20 * kDay);
      case 6:
        says_["a"] = R"(addresses: "10.0.0.1")";
        return Pass(kMinute);  // its agent has restarted
      case 7:
        RunOnA(Unit("web", 80));
        return Pass(random_() % 2 == 0 ? kHour : 20 * kDay);  // it is idle
      default:
        FailOver();
        return Pass(kSecond);
    }
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  std::string rules_ = kAllow;
  std::string unit_ = "pay";
  std::string command_ = "payd";
  uint16_t port_ = 9000;
};

TEST_P(Drifting, OnlyAnOperatorWidensWhatMayBeHeld) {
  Run();
  const std::array subjects = {"", R"(unit: "pay")", "port: 9000", R"(command: "payd")"};
  if (const std::string subject = subjects[GetParam() % subjects.size()]; subject.empty()) {
    Choose("pay", 0);
  } else {
    rules_ += "adopt { holds: EXEMPT " + subject + " }";
  }
  Apply(rules_);
  for (int step = 0; step < 30; ++step) {
    Drift(step);
    ASSERT_TRUE(SparesA()) << step;
    ASSERT_TRUE(Current() == kNoService || ripplemap::BudgetOf(policy_, catalog(), Current()) == 0) << step;
    ASSERT_EQ(Budget("web"), kFullBudgetPpm) << step;
  }
  Run();
  EXPECT_EQ(ripplemap::BudgetOf(policy_, catalog(), Current()), 0U);
  policy_.Clear();
  Apply(kAllow);
  EXPECT_EQ(ripplemap::BudgetOf(policy_, catalog(), Current()), kFullBudgetPpm);
  EXPECT_FALSE(SparesA());
}
INSTANTIATE_TEST_SUITE_P(Seeds, Drifting, testing::Range(0, 40));

class Unheard : public Adopting {
 protected:
  Unheard() {
    says_.erase("a");
    Pass(5 * kMinute);
  }
  bool IsVouchedAsDb(Micros ago) const {
    const Catalog then = catalog().During(now_ - ago, now_ - ago + kSecond);
    const ServiceId id = then.FindService(0, {Address::FromV4(0x0a000001), 5432});
    return id == then.FindService("db") && then.WhyUnvouched(id).empty() && !then.IsUnheardOn(id, 0);
  }
};

TEST_F(Unheard, AProgramThatWasReplacedEndsAtItsLastSighting) {
  RunOnA(Unit("shop", 5432));
  EXPECT_FALSE(IsVouchedAsDb(3 * kMinute));
  EXPECT_TRUE(IsVouchedAsDb(6 * kMinute + 10 * kSecond));
}

TEST_F(Unheard, AProgramThatIsStillThereGoesOn) {
  RunOnA(Unit("db", 5432));
  RunOnA("");
  EXPECT_TRUE(IsVouchedAsDb(4 * kMinute));
}

TEST_F(Unheard, ItsNameIsInDoubtMeanwhileFromItsLastSightingOn) {
  for (int term = 0; term < 2; ++term) {
    EXPECT_FALSE(IsVouchedAsDb(kMinute));
    EXPECT_FALSE(IsVouchedAsDb(4 * kMinute + 50 * kSecond));
    EXPECT_TRUE(IsVouchedAsDb(5 * kMinute + 10 * kSecond));
    FailOver();
    Pass(kSecond);
  }
}

}  // namespace
}  // namespace ripplemap::controller
