#include "roles/controller/members/adopter.h"

#include <gmock/gmock.h>

#include "engine/catalog/test_leases.h"
#include "roles/controller/registry/settings.h"
#include "roles/controller/sources/adoption.h"
#include "roles/controller/sources/lease_desk.h"

namespace ripplemap::controller {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string Unit(const std::string& name, int port) {
  return fmt::format(
      R"(programs {{ id: "{0}" name: "{0}" unit: "{0}.service" program {{ unit: "{0}.service" }}
                                    ports {{ port: {1} }} }})",
      name, port);
}

// Hosts a and b have joined, and the leader keeps the leases.
class Adopting : public testing::Test {
 protected:
  Adopting() {
    desk_.SetCatalog(Catalog(FromText<pb::Catalog>(R"(version: 1
        hosts { name: "a" site: "s" source: "agents" key: "1" }
        hosts { name: "b" site: "s" source: "agents" key: "2" })")));
    Pass(kMinute);
  }
  void Pass(Micros time) {
    for (int step = 0; step < 4; ++step) {
      now_ += time / 4;
      for (const auto& [host, text] : says_) adopter_->Hear(host, FromText<pb::HostSurvey>(text), now_);
      pb::SourceReport report = adopter_->Step(catalog(), policy_, now_);
      report.set_whole(std::exchange(is_new_term_, false));
      desk_.Report(report);
      pb::Catalog next = catalog().data();
      AdoptEntries(desk_.EntriesToAdopt(), next);
      for (pb::Catalog::Host& host : *next.mutable_hosts()) {
        if (adopter_->silences().contains(host.name()))
          host.set_silent_since_us(adopter_->silences().at(host.name()));
      }
      if (next.DebugString() != catalog().data().DebugString())
        desk_.SetCatalog(Catalog(NextVersion(catalog().data(), next)));
    }
  }
  void FailOver() {
    adopter_ = std::make_unique<Adopter>(catalog(), now_);
    is_new_term_ = true;
  }
  void Apply(const std::string& file) {
    desk_.SetCatalog(Catalog(MergeCatalog(catalog().data(), FromText<pb::Catalog>(file))));
    Pass(kMinute);
  }
  Catalog catalog() const { return *desk_.catalog(); }
  std::set<std::string> On(HostId host) const {
    const Catalog now = catalog();
    std::set<std::string> names;
    for (const ServiceId id : now.ServicesOn(host)) names.insert(now.service(id).name());
    return names;
  }
  pb::Workload Service(const std::string& name) const {
    return *catalog().WorkloadOf(catalog().FindService(name));
  }

  Micros now_ = 100 * kDay;
  pb::Policy policy_;
  std::map<std::string, std::string> says_ = {
      {"a", R"(settled: true addresses: "10.0.0.1")" + Unit("web", 80) + Unit("db", 5432)},
      {"b", R"(settled: true addresses: "10.0.0.2")" + Unit("web", 80)}};
  LeaseDesk desk_{LeaseBook(), [this] { return now_; }};
  std::unique_ptr<Adopter> adopter_ = std::make_unique<Adopter>(catalog(), now_);
  bool is_new_term_ = true;
};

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

TEST_F(Adopting, AnExemptionThatFitsNothingIsFound) {
  const auto file =
      FromText<pb::Catalog>(R"(adopt { unit: "db" holds: EXEMPT } adopt { unit: "bd" holds: ALLOW }
                                             adopt { host: "b" port: 5432 holds: EXEMPT })");
  EXPECT_THAT(AdoptionRules(file).IdleExemptions(desk_.Since(0).value_or(pb::Leases())),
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
  EXPECT_NE(catalog().NodeOf(0)->doubt(), "");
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

}  // namespace
}  // namespace ripplemap::controller
