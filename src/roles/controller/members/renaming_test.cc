// What a service keeps when its name changes.
#include <gtest/gtest-spi.h>

#include <random>

#include "engine/catalog/renamings.h"
#include "proto/recording.pb.h"
#include "roles/controller/members/test_adopter.h"

namespace ripplemap::controller {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::string kHostA = R"(settled: true addresses: "10.0.0.1")";
const std::string kHostB = R"(settled: true addresses: "10.0.0.2")";
const std::string kWebIsShop = R"(adopt { unit: "web" name: "shop" })";
const std::string kSplitOffB = R"(adopt { host: "b" unit: "web" name: "trial" })";

class Renamed : public Adopting {
 protected:
  ServiceId Id(const std::string& name) const {
    const pb::Catalog data = catalog().data();
    return std::ranges::find(data.services(), name, &pb::Catalog::Service::name) - data.services().begin();
  }
  std::vector<std::string> Heirs(const std::string& name) const {
    const Catalog now = catalog();
    std::vector<std::string> names;
    for (const ServiceId id : HeirsOf(now, Id(name))) names.push_back(now.service(id).name());
    return names;
  }
  void Retire(const std::string& host) {
    says_.erase(host);
    pb::Catalog next = catalog().data();
    RetireHost(host, next);
    desk_.SetCatalog(Catalog(NextVersion(catalog().data(), next)));
    Pass(kMinute);
  }
  // Spare rows are dropped whenever a new one is saved.
  void SaveANewRow() {
    says_["b"] += Unit("new", 1000);
    Pass(kMinute);
  }
};

TEST_F(Renamed, AFormerNameKeepsItsHeirThroughStopsFurtherNamesAndItsRetirement) {
  Apply(kWebIsShop);
  EXPECT_THAT(Heirs("web"), ElementsAre("shop"));
  EXPECT_THAT([&] { Choose("web", kFullBudgetPpm); }, FailsWith(R"("web" has been renamed to "shop")"));
  RunOnA("");
  FailOver();
  Apply(R"(adopt { unit: "web" name: "store" })");
  EXPECT_THAT(Heirs("shop"), ElementsAre("store"));
  for (int day = 0; day < 10; ++day) Pass(kDay);
  SaveANewRow();
  ASSERT_EQ(catalog().FindService("web"), kNoService);
  EXPECT_THAT(Heirs("web"), ElementsAre("store"));
  EXPECT_THAT(Heirs("store"), IsEmpty());
}

TEST_F(Renamed, ANameThatComesBackHasNoHeir) {
  Apply(kWebIsShop);
  Apply(kAllow);
  EXPECT_THAT(Heirs("web"), IsEmpty());
  EXPECT_THAT(Heirs("shop"), ElementsAre("web"));
}

TEST_F(Renamed, ARuleAlsoRenamesAnInstanceThatIsStopped) {
  says_["b"] = kHostB;
  Pass(kMinute);
  Apply(kWebIsShop);
  EXPECT_TRUE(IsReplaced(catalog(), Id("web")));
}

TEST_F(Renamed, ARuleAlsoRenamesAnInstanceThatIsUnheard) {
  says_.erase("b");
  Pass(kHour);
  Apply(kWebIsShop);
  EXPECT_THAT(Heirs("web"), ElementsAre("shop"));
}

TEST_F(Renamed, AnHeirsExemptionSparesTheHostOfAnUnheardInstance) {
  says_.erase("b");
  Pass(kHour);
  Apply(kWebIsShop);
  EXPECT_FALSE(Spares(1));
  Choose("shop", 0);
  EXPECT_TRUE(Spares(1));
  Choose("shop", kFullBudgetPpm);
  EXPECT_FALSE(Spares(1));
}

TEST_F(Renamed, AnHeirsExemptionSparesTheHostOfAStoppedInstanceAfterItsOldNameIsRetired) {
  says_["b"] = kHostB;
  RunOnA(Unit("db", 5432));
  Apply(R"(adopt { host: "b" unit: "web" name: "db" })");
  Choose("db", 0);
  EXPECT_TRUE(Spares(1));
  for (int day = 0; day < 10; ++day) Pass(kDay);
  SaveANewRow();
  ASSERT_EQ(catalog().FindService("web"), kNoService);
  EXPECT_TRUE(Spares(1));
}

TEST_F(Renamed, AnHeirsLimitReachesALeaseThatStillHasTheOldName) {
  const auto follows_on_b = [&] {
    pb::Recording recording = FromText<pb::Recording>("follows { until_us: 1000 }");
    recording.mutable_follows(0)->add_services(Id("web"));
    pb::HostPlan plan;
    plan.set_host(1);
    plan.add_recording(recording.SerializeAsString());
    const Catalog now = catalog();
    PlanLimits(now, policy_, {}).Apply(plan);
    return recording.ParseFromString(plan.recording(0)) && recording.follows(0).until_us() != 0;
  };
  Apply(kAllow);
  says_["b"] = R"(addresses: "10.0.0.2")";  // a new agent, which has yet to find its programs
  Apply(kAllow + R"(adopt { host: "b" unit: "web" name: "db" })");
  ASSERT_THAT(On(1), ElementsAre("web"));
  Choose("db", 100);
  EXPECT_EQ(BudgetOn(1, Id("web")), 100U);
  EXPECT_TRUE(follows_on_b());
  Choose("db", 0);
  EXPECT_EQ(BudgetOn(1, Id("web")), 0U);
  EXPECT_FALSE(follows_on_b());
  EXPECT_EQ(BudgetOn(0, Id("web")), kFullBudgetPpm);
}

TEST_F(Renamed, AnHeirsLimitLeavesAloneWhatKeptTheOldNameOnItsHost) {
  const std::string rules = kAllow + R"(adopt { unit: "db" name: "web" })";
  Apply(rules);
  Apply(rules + R"(adopt { host: "a" unit: "web" name: "trial" })");
  Choose("trial", 0);
  EXPECT_EQ(BudgetOn(0, Id("web")), kFullBudgetPpm);
}

TEST_F(Renamed, TheOldNameTakesALimitWhileAnHeirIsNoServiceYet) {
  const std::string survey = says_.extract("b").mapped();
  Pass(kHour);
  Apply(kAllow + R"(adopt { unit: "web" name: "{name}-{host}" })");
  ASSERT_EQ(catalog().FindService("web-b"), kNoService);
  Choose("web", 0);
  EXPECT_TRUE(Spares(1));
  says_["b"] = survey;
  Pass(kMinute);
  EXPECT_EQ(Budget("web-b"), 0U);
}

// A row has heirs only if all of its programs leave.
TEST_F(Renamed, KnownIssueAnHeirsExemptionMissesAnUnheardProgramThatLeftASharedRow) {
  const std::string rest = R"(adopt { command: "kv" name: "store" })";
  Apply(rest);
  says_["b"] += Command("kv", 9000) + Command("kv", 9001);
  Pass(kMinute);
  says_.erase("b");
  Pass(kHour);
  Apply(R"(adopt { port: 9001 name: "db" })" + rest);
  Choose("db", 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(Spares(1)), "Spares");
}

// An instance inherits only from the names under which it has run.
TEST_F(Renamed, KnownIssueAnUnheardInstanceThatIsSplitOffLosesTheExemptionOfANameItNeverRanUnder) {
  says_.erase("b");
  Pass(kHour);
  Apply(kWebIsShop);
  Choose("shop", 0);
  Apply(kSplitOffB + kWebIsShop);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(Spares(1)), "Spares");
}

TEST_F(Renamed, ASplitLeavesSeveralHeirs) {
  Apply(R"(adopt { unit: "web" name: "{name}-{host}" })");
  EXPECT_THAT(Heirs("web"), testing::UnorderedElementsAre("web-a", "web-b"));
  EXPECT_EQ(PresentNameOf(catalog(), Id("web"), 1), Id("web-b"));
}

TEST_F(Renamed, AServiceThatStopsIsNotTakenForTheInstanceThatWasSplitOff) {
  Apply(kSplitOffB);
  RunOnA("");
  EXPECT_EQ(PresentNameOf(catalog(), Id("web")), Id("web"));
  Retire("a");
  SaveANewRow();
  EXPECT_EQ(PresentNameOf(catalog(), Id("web")), Id("web"));
}

TEST_F(Renamed, AUnitThatTurnsOutToHoldTwoServersIsSplitIntoThem) {
  RunOnA(R"(programs { id: "pg-5432" name: "pg-5432" unit: "db.service" command: "pg" ports { port: 5432 } }
            programs { id: "aid-90" name: "aid-90" unit: "db.service" command: "aid" ports { port: 90 } })");
  EXPECT_THAT(Heirs("db"), testing::UnorderedElementsAre("pg-5432", "aid-90"));
  RunOnA(R"(programs { id: "db" name: "db" unit: "db.service" program { unit: "db.service" } command: "pg"
                       ports { port: 5432 } })");
  EXPECT_THAT(Heirs("pg-5432"), ElementsAre("db"));
  EXPECT_THAT(Heirs("aid-90"), IsEmpty());
}

TEST_F(Renamed, WhatRelease060RenamedGetsItsHeir) {
  Apply(kWebIsShop);
  pb::Catalog old = catalog().data();
  for (pb::Catalog::Instance& row : *old.mutable_services(static_cast<int>(Id("web")))->mutable_instances()) {
    row.clear_heirs();
    row.clear_heirs_version();
  }
  desk_.SetCatalog(Catalog(NextVersion(catalog().data(), old)));
  FailOver();
  Pass(kMinute);
  EXPECT_THAT(Heirs("web"), ElementsAre("shop"));
}

TEST_F(Renamed, OneOfTwoServersOfAProgramKeepsTheirExemption) {
  const auto named = [](const std::string& second) {
    return fmt::format(R"(adopt {{ port: 9000 name: "store" }} adopt {{ port: 9001 name: "{}" }})", second) +
           kAllow;
  };
  Apply(named("store"));
  RunOnA(Command("kv", 9000) + Command("kv", 9001));
  Choose("store", 0);
  Apply(named("sessions"));
  EXPECT_EQ(Budget("sessions"), 0U);
  EXPECT_EQ(Service("sessions").labels().at("budget_of"), "store");
  RunOnA(Command("kv", 9001));
  EXPECT_THAT(Heirs("store"), IsEmpty()) << "its own server has only stopped";
}

TEST_F(Renamed, AnInstanceKeepsTheExemptionOfAnotherHostsUntilItGetsABudget) {
  const std::string rules = kAllow + R"(adopt { host: "a" unit: "web" holds: EXEMPT })";
  Apply(rules);
  Apply(rules + kSplitOffB);
  FailOver();
  Pass(kMinute);
  EXPECT_EQ(Budget("trial"), 0U);
  Choose("trial", kFullBudgetPpm);
  EXPECT_EQ(Budget("trial"), kFullBudgetPpm);
  EXPECT_EQ(Budget("web"), 0U);
  Apply(rules);
  Apply(rules + kSplitOffB);
  EXPECT_EQ(Budget("trial"), 0U) << "that budget is older than this inheritance";
}

TEST_F(Renamed, AnInstanceThatNeverSharedAnExemptionGetsNone) {
  Apply(kAllow + kSplitOffB);
  Apply(kAllow + kSplitOffB + R"(adopt { host: "a" unit: "web" holds: EXEMPT })");
  const std::string survey = std::exchange(says_["b"], kHostB);
  Pass(kMinute);
  says_["b"] = survey;
  Pass(kMinute);
  EXPECT_EQ(Budget("trial"), kFullBudgetPpm);
}

TEST_F(Renamed, ALimitThatWasInheritedOnARetiredHostOutlastsTheNextName) {
  Apply(R"(adopt { unit: "db" name: "ledger" })");
  Choose("ledger", 100);
  Apply(kAllow + R"(adopt { unit: "db" name: "books" })");
  says_["b"] += Unit("db", 5432);
  Retire("a");
  Apply(kAllow + R"(adopt { unit: "db" name: "accounts" })");
  EXPECT_EQ(Budget("accounts"), 100U);
}

TEST_F(Renamed, ListingAnInstanceNeedsAnHeirOfAnotherHostsExemption) {
  const std::string rules = R"(adopt { host: "a" unit: "web" holds: EXEMPT })";
  Apply(rules);
  const std::string listing =
      R"(hosts { name: "b" site: "s" addresses: "10.0.0.2" } services { name: "shop" port: 80 hosts: "b" })";
  EXPECT_THAT([&] { Apply(rules + listing); }, FailsWith("--heir web=NAME"));
}

TEST_F(Adopting, AWatchedInstanceIsNotHeldWhileItIsUnheardNorWhenItsAgentReturnsToANewLeader) {
  Apply(R"(adopt { host: "b" holds: ALLOW })");
  const ServiceId web = catalog().FindService("web");
  says_.erase("a");
  Pass(2 * kMinute);
  EXPECT_EQ(BudgetOn(0, web), 0U);
  EXPECT_EQ(BudgetOn(1, web), kFullBudgetPpm);
  FailOver();
  says_["a"] = R"(addresses: "10.0.0.1")";
  Pass(10 * kSecond);
  EXPECT_EQ(BudgetOn(0, web), 0U);
}

TEST_F(Adopting, ANewRuleReachesAProgramThatItsAgentHasYetToFindAgain) {
  Apply(kAllow);
  says_["a"] = R"(addresses: "10.0.0.1")";
  Pass(kSecond);
  EXPECT_EQ(Budget("db"), kFullBudgetPpm);
  Apply(R"(adopt { unit: "db" holds: WATCH } adopt { host: "a" unit: "web" ignore: true })" + kAllow);
  EXPECT_EQ(Budget("db"), 0U);
  EXPECT_THAT(On(0), ElementsAre("db"));
}

TEST_F(Adopting, AProgramWhoseOwnerIsNoLongerKnownIsNotHeld) {
  Apply(R"(adopt { unit: "db" holds: WATCH })" + kAllow);
  RunOnA(R"(programs { id: "a-5432" name: "a-5432" ports { port: 5432 } })");
  EXPECT_EQ(Budget("a-5432"), 0U);
}

TEST_F(Renamed, TheLimitThatABudgetLeavesInForceIsKnownAtOnce) {
  Apply(kAllow + R"(adopt { host: "a" unit: "web" holds: EXEMPT })");
  Choose("web", kFullBudgetPpm);
  EXPECT_EQ(ImposedOn("web", policy_, catalog().data(), nullptr).imposed_ppm, 0U);
  EXPECT_EQ(ImposedOn("db", policy_, catalog().data(), nullptr).imposed_ppm, kFullBudgetPpm);

  pb::Catalog pods = PodCatalog();
  pb::Workload& workload = *pods.mutable_leases()->mutable_workloads(0);
  workload.add_origins("earlier");
  (*policy_.mutable_budget_ppm())["earlier"] = 100;
  const Limit limit = ImposedOn(workload.name(), policy_, pods, [&] { return pods; });
  EXPECT_EQ(limit.imposed_ppm, 100U);
  EXPECT_THAT(limit.inherited_from, ElementsAre("earlier"));
}

// Each host has two units, and two servers of one program that are in none. An operator names, limits and
// allows them at random, while programs stop, hosts fall silent and leaders change. The model is of each
// program: it is under every exemption that its service had when it last took part in it, until an operator
// lifts that.
class Estate : public Adopting, public testing::WithParamInterface<int> {
 protected:
  struct Program {
    HostId host = 0;
    uint16_t port = 0;
    bool runs = true;
    bool allowed = true;
    bool exempt = false;  // by a rule of its own
    std::string ruled;    // its name by the rules
    std::string name;     // the last under which it ran
    bool spared = false;  // its service was exempt when it last ran
  };
  static constexpr std::array kHosts = {"a", "b"};

  Estate() {
    for (const HostId host : {0, 1}) {
      for (const uint16_t port : {80, 5432, 9000, 9001})
        programs_.push_back({.host = host, .port = port, .ruled = AnyName()});
    }
  }
  std::string AnyName() { return fmt::format("s{}", random_() % 4); }

  void Order() {
    std::string file;
    for (const Program& one : programs_) {
      file += fmt::format(R"(adopt {{ host: "{}" port: {} name: "{}" holds: {} }})", kHosts[one.host],
                          one.port, one.ruled,
                          one.exempt    ? "EXEMPT"
                          : one.allowed ? "UNSAID"
                                        : "WATCH");
    }
    Apply(file + kAllow);
  }
  void Report(HostId host) {
    std::string& survey = says_[kHosts[host]] = host == 0 ? kHostA : kHostB;
    for (const Program& one : programs_) {
      if (one.host != host || !one.runs) continue;
      survey += one.port < 9000 ? Unit(one.port == 80 ? "web" : "db", one.port) : Command("kv", one.port);
    }
    surveyed_[host] = true;
  }
  void Choose(const std::string& name, bool exempt) {
    Adopting::Choose(name, exempt ? 0 : kFullBudgetPpm);
    for (Program& one : programs_)
      one.spared = one.name == name ? exempt : one.spared && (exempt || !Had(one, name));
    chosen_.insert(name);
  }
  // Lifting the limit of a name frees all that have theirs from it.
  bool Had(const Program& one, const std::string& name) const { return heirs_.contains({name, one.name}); }

  void Act() {
    Program& one = programs_[random_() % programs_.size()];
    switch (random_() % 13) {
      case 0:
      case 1:
        one.ruled = AnyName();  // a merger
        return Order();
      case 10:
        one.ruled = fmt::format("new{}", random_());  // a split
        return Order();
      case 2:
        for (const std::string from = one.ruled, to = AnyName(); Program & other : programs_)
          other.ruled = other.ruled == from ? to : other.ruled;
        return Order();
      case 3:
        one.allowed = !one.allowed;
        return Order();
      case 4:
        one.exempt |= std::ranges::count(programs_, true, &Program::exempt) < 2;
        return Order();
      case 5:
        if (IsSeen(one)) Choose(one.name, random_() % 2 == 0);
        return;
      case 6:
        one.runs = !one.runs;
        return Report(one.host);
      case 7:
        says_.erase(kHosts[one.host]);
        surveyed_[one.host] = false;
        return;
      case 8:
        says_[kHosts[one.host]] = fmt::format(R"(addresses: "10.0.0.{}")", one.host + 1);  // a new agent
        surveyed_[one.host] = false;
        return;
      case 9:
        return FailOver();
      default:
        return Report(one.host);
    }
  }
  bool IsSeen(const Program& one) const { return one.runs && surveyed_[one.host]; }

  void FollowInModel() {
    for (Program& one : programs_) {
      if (!IsSeen(one)) continue;
      if (one.name != one.ruled) {
        for (const auto& [from, to] : std::set(heirs_)) {
          if (to == one.name) heirs_.emplace(from, one.ruled);
        }
        heirs_.emplace(one.name, one.ruled);
      }
      one.name = one.ruled;
      one.spared |= one.exempt;
    }
    for (Program& one : programs_) {
      one.spared |= IsSeen(one) && std::ranges::any_of(programs_, [&](const Program& other) {
                      return other.spared && IsSeen(other) && other.name == one.name;
                    });
    }
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  std::vector<Program> programs_;
  std::array<bool, 2> surveyed_ = {};
  std::set<std::string> chosen_;                         // the names that have a budget of their own
  std::set<std::pair<std::string, std::string>> heirs_;  // a name, and one that a program has had after it
};

TEST_P(Estate, NoExemptionOrWatchIsEverLost) {
  Report(0);
  Report(1);
  Order();
  FollowInModel();
  int held = 0;
  for (int step = 0; step < 60; ++step) {
    Act();
    Pass(random_() % 2 == 0 ? 4 * kSecond : 2 * kMinute);
    FollowInModel();
    const Catalog now = catalog();
    for (const Program& one : programs_) {
      const ServiceId service = now.FindService(one.host, {Address::FromV4(0x0a000001 + one.host), one.port});
      SCOPED_TRACE(fmt::format("step {}, {} at {}:{}", step, one.name, kHosts[one.host], one.port));
      // A program is under the exemption of its name by the rules, whether or not it has run under that.
      // Those that share a row are a known issue.
      const bool is_exempt = one.port < 9000 && !one.name.empty() &&
                             now.FindService(one.ruled) != kNoService &&
                             ChosenBudget(policy_, one.ruled) == 0;
      ASSERT_TRUE(!is_exempt || Spares(one.host));
      ASSERT_TRUE(!IsSeen(one) || (service != kNoService && now.service(service).name() == one.name));
      if (service == kNoService) continue;
      ASSERT_TRUE(!IsSeen(one) || HeirsOf(now, service).empty());
      if (BudgetOn(one.host, service) == 0) continue;
      ++held;
      ASSERT_FALSE(one.spared || one.exempt || is_exempt);
      ASSERT_TRUE(one.allowed || chosen_.contains(now.service(service).name()));
    }
  }
  EXPECT_GT(held, 0);
  Report(0);
  Report(1);
  Pass(kMinute);
  const uint32_t version = catalog().data().version();
  Pass(kHour);
  EXPECT_EQ(catalog().data().version(), version) << "a steady estate makes no versions";
}
INSTANTIATE_TEST_SUITE_P(Seeds, Estate, testing::Range(0, 40));

}  // namespace
}  // namespace ripplemap::controller
