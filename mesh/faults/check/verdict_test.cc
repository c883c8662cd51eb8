#include "mesh/faults/check/verdict.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include <cmath>

#include "mesh/model/mesh_file.h"

namespace ripplemesh {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

// Forty marked trials at even odds with a score of 1, which is level 14.
constexpr std::string_view kPart = "parts { tally { cells: 8388677 counts: 40 } threshold: 12 }";

double StatisticOfPart() {
  double wealth = 0;
  for (const double stake : {0.25, 0.5, 1.0, 2.0}) wealth += std::pow(2 / (1 + std::exp(-stake)), 40) / 4;
  return std::log(wealth);
}

std::string MapWithEdge(int version, const std::string& to, double statistic = StatisticOfPart()) {
  return fmt::format(
      "map {{ version: {} false_rate: 1e-4 edges {{ from: 'orders' to: '{}' kind: 'calls' experiment: 'e-{}' "
      "statistic: {} }} }}",
      version, to, to, statistic);
}

// A history in which every promise is kept. Each test adds to it.
class VerdictTest : public testing::Test {
 protected:
  VerdictTest() {
    Add(1, "node { name: 'app1' role: 'agent' site: 'east' }");
    Add(1, "node { name: 'c1' role: 'collector' site: 'east' }");
    Add(10, "sent { host: 'w' span: 1 digest: 7 records: 20 }");
    Add(20, "acknowledged { host: 'w' batches: 1 }");
    Add(30, "read { controller: 'a' began: 25 version: 2 digest: 2 }");
    Add(30, MapWithEdge(2, "auth"));
    Add(31, fmt::format("tests {{ tests {{ experiment: 'e-auth' from: 'orders' to: 'auth' kind: 'calls' "
                        "outcome: 'confirmed' {} }} }}",
                        kPart));
    Add(40, "holding { collector: 'c1' batches { digest: 7 } }");
    Add(40, "holding { collector: 'c2' batches { digest: 7 } }");
    Add(50, "wire_span { host: 'app1' span: 1 sure: [1, 2] maybe: 3 }");
  }

  void Add(Micros at, const std::string& text) {
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &events_.emplace_back())) << text;
    events_.back().set_at(at);
  }

  Verdict Judge() {
    std::ranges::stable_sort(events_, {}, &Event::at);
    return Check(events_, mesh_);
  }

  void ExpectBreach(Promise promise, const std::string& words) {
    const Verdict verdict = Judge();
    EXPECT_FALSE(verdict.KeptButForStalls());
    EXPECT_THAT(verdict.findings[promise].breaches, Contains(HasSubstr(words)));
  }

  Mesh mesh_ = LoadMesh(SOURCE_DIR "/meshes/tiny.json");

 private:
  History events_;
};

TEST_F(VerdictTest, FindsAMinuteInWhichOneMachinesFaultStopsPublishingOrTheSites) {
  Add(1, "node { name: 'leader' role: 'controller' site: 'east' }");
  Add(80'000'000,
      "fault { kind: TAKES_NO_CALLS nodes: 'leader' alone: true began: 1 in_force: 2 until: 80000000 }");
  Add(1'000'000, "publication { began: 5 }");
  Add(1'000'000, "status { sites { name: 'east' running: true } }");
  ExpectBreach(kRecovery, "nothing was published");
  Add(40'000'000, "publication { began: 21000000 }");
  Add(40'000'000, "status { sites { name: 'east' } }");
  ExpectBreach(kRecovery, "no status showed all sites running");
  Add(61'000'000, "status { sites { name: 'east' running: true } }");
  EXPECT_TRUE(Judge().findings[kRecovery].breaches.empty());
}

TEST_F(VerdictTest, PassesWhatIsAtEachLimit) {
  Add(100, "hold { host: 'app1' from: 100 until: 5100 }");
  Add(50100, "hold { host: 'app1' from: 50100 until: 55100 }");
  Add(900000, "fault { kind: FREEZE nodes: 'app1' began: 90 in_force: 100 until: 900000 }");
  Add(60, "read { controller: 'b' began: 29 version: 1 digest: 1 }");
  Add(60, "query { host: 'w' first_span: 1 end_span: 2 began: 19 }");
  Add(60, "complete_span { host: 'app1' span: 1 connections: [1, 2, 3] }");
  const Verdict verdict = Judge();
  EXPECT_TRUE(verdict.Kept()) << verdict.ToString();
}

TEST_F(VerdictTest, FindsALongHold) {
  Add(100, "hold { host: 'app1' from: 100 until: 5101 }");
  ExpectBreach(kBudget, "5001 us");
}

TEST_F(VerdictTest, NoStallExcusesALongHold) {
  Add(100, "hold { host: 'app1' from: 100 until: 7100 stalled: 2000 }");
  EXPECT_FALSE(Judge().Kept());
  EXPECT_TRUE(Judge().KeptButForStalls());
  EXPECT_THAT(Judge().ToString(), HasSubstr("BROKEN budget"));
  EXPECT_EQ(Judge().findings[kBudget].counts[kLongestHoldSeen], 7000);
}

TEST_F(VerdictTest, ItsTextEndsWithOneBreachOfEachKindThatNoStallCaused) {
  for (int i = 0; i < 20; ++i) Add(100, "hold { host: 'app1' from: 100 until: 7100 stalled: 2000 }");
  EXPECT_EQ(Judge().Summary(), "");
  Add(200, "hold { host: 'app1' from: 200 until: 7200 stalled: 1999 }");
  Add(300, "crash: 'c1'");
  Add(400, "crash: 'c2'");
  EXPECT_EQ(Judge().Summary(),
            "\nIn short, and without the holds that stalls stretched:\n"
            "  budget, at 200: app1 held a request for 7000 us, and the machine stalled for 1999 us of it\n"
            "  recovery, at 300: a node ended by itself: c1\n");
  EXPECT_THAT(Judge().ToString(), testing::EndsWith(Judge().Summary()));
}

class OverrunCountTest : public VerdictTest {
 protected:
  static constexpr Micros kTenth = ripplemap::kSecond / 10;

  void AddOverrun(int tenths) {
    const Micros from = tenths * kTenth;
    Add(from, fmt::format("hold {{ host: 'app1' from: {} until: {} stalled: 7000 }}", from, from + 9000));
  }

  void AddCount(int second, int overruns, const std::string& hosts = "'app1'") {
    Add(second * ripplemap::kSecond,
        fmt::format("status {{ sites {{ name: 'east' running: true }} overruns: {0} "
                    "problems {{ hosts: [{1}] reason: 'holds that have lasted over 5 ms: {0}' }} }}",
                    overruns, overruns > 0 ? hosts : ""));
  }
};

TEST_F(OverrunCountTest, ACountThatFallsAndReturnsShowsNoFurtherHold) {
  AddOverrun(1);
  AddOverrun(2);
  AddCount(20, 1);
  AddCount(21, 0);
  AddCount(22, 1);
  ExpectBreach(kBudget, "never showed that app1");
  AddCount(23, 2);
  EXPECT_TRUE(Judge().KeptButForStalls());
}

TEST_F(OverrunCountTest, WhatWasCountedBeforeAHoldDoesNotShowIt) {
  AddOverrun(20);
  for (const int second : {1, 20, 21}) AddCount(second, 1);
  ExpectBreach(kBudget, "never showed that app1");
  AddCount(22, 2);
  EXPECT_TRUE(Judge().KeptButForStalls());
}

TEST_F(OverrunCountTest, AnotherHostsOverrunDoesNotPayForAnUncountedOne) {
  AddOverrun(1);
  AddOverrun(2);
  AddCount(20, 1);
  AddCount(21, 1, "'app1', 'app2'");
  AddCount(22, 2, "'app2'");
  ExpectBreach(kBudget, "never showed that app1");
}

TEST_F(OverrunCountTest, AHostMustRestAfterOne) {
  AddOverrun(1);
  Add(40000000, "hold { host: 'app1' from: 40000000 until: 40002000 }");
  EXPECT_TRUE(Judge().KeptButForStalls());
  Add(9109000, "hold { host: 'app1' from: 9109000 until: 9111000 }");
  ExpectBreach(kBudget, "app1 held again 9000 ms after");
}

TEST_F(VerdictTest, AStallExplainsNothingThatARunningAgentCouldHaveEndedFromAnotherCpu) {
  Add(100, "hold { host: 'app1' from: 100 until: 9100 stalled: 7000 rescuable: 3001 }");
  ExpectBreach(kBudget, "stalled for 3999 us");
  Add(900000, "fault { kind: FREEZE nodes: 'app1' began: 90 in_force: 100 until: 900000 }");
  EXPECT_TRUE(Judge().KeptButForStalls());
}

TEST_F(VerdictTest, FindsANodeThatEndedByItself) {
  Add(100, "crash: 'c1, with code 134'");
  ExpectBreach(kRecovery, "c1, with code 134");
}

TEST_F(VerdictTest, FindsAHoldAfterTheLease) {
  Add(50101, "hold { host: 'app1' from: 50101 until: 52000 }");
  Add(900000, "fault { kind: FREEZE nodes: 'app1' began: 90 in_force: 100 until: 900000 }");
  ExpectBreach(kFailedInjector, "after a FREEZE");
}

TEST_F(VerdictTest, FindsAHoldDuringAPause) {
  Add(2000101, "hold { host: 'app1' from: 2000101 until: 2000200 }");
  Add(3000000, "fault { kind: PAUSE began: 90 in_force: 100 until: 3000000 }");
  ExpectBreach(kFailedInjector, "after a PAUSE");
}

TEST_F(VerdictTest, FindsAHoldWhileCollectorsAreCutFromEachOtherOneWay) {
  Add(1, "node { name: 'c2' role: 'collector' site: 'east' }");
  Add(2000101, "hold { host: 'app1' from: 2000101 until: 2000200 }");
  Add(3000000,
      "fault { kind: PARTIAL_CUT nodes: 'c2' links { from: 'c2' to: 'c1' } began: 90 in_force: 100 until: "
      "3000000 }");
  ExpectBreach(kFailedInjector, "after a PARTIAL_CUT");
  Add(1, "node { name: 'c3' role: 'collector' site: 'east' }");
  EXPECT_TRUE(Judge().Kept());
}

TEST_F(VerdictTest, FindsAHoldWhileNoDetectorInAnySiteCanReadItsRecords) {
  Add(1, "node { name: 'd1' role: 'detector' site: 'east' }");
  Add(5000101, "hold { host: 'app1' from: 5000101 until: 5000200 }");
  Add(6000000,
      "fault { kind: PARTIAL_CUT nodes: 'd1' links { from: 'd1' to: 'c1' } began: 90 in_force: 100 until: "
      "6000000 }");
  ExpectBreach(kFailedInjector, "after a PARTIAL_CUT");
  Add(1, "node { name: 'd2' role: 'detector' site: 'west' }");
  EXPECT_TRUE(Judge().Kept());
}

TEST_F(VerdictTest, ASiteThatItsOwnDetectorsCannotReadHoldsOnlyAfterATakeover) {
  const auto add_status = [&](Micros at, int hosts_of_d2) {
    Add(at,
        fmt::format("status {{ sites {{ name: 'west' hosts: 1 }} detectors {{ site: 'west' hosts: {} }} }}",
                    hosts_of_d2));
  };
  Add(1, "node { name: 'd1' role: 'detector' site: 'east' }");
  Add(1, "node { name: 'd2' role: 'detector' site: 'west' }");
  Add(5000101, "hold { host: 'app1' from: 5000101 until: 5000200 }");
  Add(7000000,
      "fault { kind: PARTIAL_CUT nodes: 'd1' links { from: 'd1' to: 'c1' } began: 90 in_force: 100 until: "
      "7000000 }");
  for (const Micros at : {4500000, 5500000, 6500000}) add_status(at, 1);
  ExpectBreach(kFailedInjector, "none had taken over");
  add_status(4900000, 2);
  EXPECT_TRUE(Judge().Kept());
}

TEST_F(VerdictTest, TwoCopiesOnOneMachineAreOne) {
  Add(1, "machine { nodes: ['c1', 'c2'] }");
  ExpectBreach(kDurability, "has 1 copies in the end");
}

TEST_F(VerdictTest, FindsAHoldWithoutAnyController) {
  Add(1, "node { name: 'boss' role: 'controller' }");
  Add(2000101, "hold { host: 'app1' from: 2000101 until: 2000200 }");
  Add(3000000, "fault { kind: POWER_LOSS nodes: 'boss' began: 90 in_force: 100 until: 3000000 }");
  ExpectBreach(kFailedInjector, "after a POWER_LOSS");
}

TEST_F(VerdictTest, AnAgentThatForgotItsBudgetsMustWaitAMinute) {
  Add(200, "fault { kind: FORGET nodes: 'app1' began: 90 in_force: 100 until: 200 }");
  Add(60000090, "hold { host: 'app1' from: 60000090 until: 60000200 }");
  EXPECT_TRUE(Judge().Kept());
  Add(60000089, "hold { host: 'app1' from: 60000089 until: 60000200 }");
  ExpectBreach(kBudget, "after it forgot");
}

TEST_F(VerdictTest, ALowerBudgetBindsFromTwoSecondsOnUntilTheNextChangeBegins) {
  Add(100, "budget_change { service: 'auth' ppm: 2000 began: 90 in_force: 100 }");
  Add(9000000, "budget_change { service: 'auth' ppm: 20000 began: 5000000 }");
  Add(2000099, "hold { host: 'app1' service: 'auth' share: 0.02 from: 2000099 until: 2000100 }");
  Add(3000000, "hold { host: 'app1' service: 'auth' share: 0.002 from: 3000000 until: 3000100 }");
  Add(3000000, "hold { host: 'app1' service: 'orders' share: 0.02 from: 3000000 until: 3000100 }");
  Add(5000001, "hold { host: 'app1' service: 'auth' share: 0.02 from: 5000001 until: 5000100 }");
  EXPECT_TRUE(Judge().Kept());
  Add(2000100, "hold { host: 'app1' service: 'auth' share: 0.0021 from: 2000100 until: 2000200 }");
  ExpectBreach(kBudget, "after its budget became 2000 ppm");
}

TEST_F(VerdictTest, AnExemptServiceIsNotDelayedOnItsOwnCalls) {
  Add(100, "budget_change { service: 'orders' ppm: 0 began: 90 in_force: 100 }");
  Add(2000100,
      "hold { host: 'app1' from: 2000100 until: 2001100 logged { caller: 'orders' callee: 'auth' } }");
  ExpectBreach(kBudget, "after orders became exempt");
}

TEST_F(VerdictTest, FindsAReplyThatWasHeldAtItsCaller) {
  Add(100, "hold { host: 'app1' logged { caller: 'orders' callee: 'auth' payer: CALLER } }");
  ExpectBreach(kBudget, "app1 held a reply of auth, outside");
}

class HolderVerdictTest : public VerdictTest {
 protected:
  HolderVerdictTest() { Add(1, "node { name: 'db' role: 'agent' site: 'east' changes_holder: true }"); }
  void AddAtCaller(Micros at, std::string_view at_callee) {
    Add(at, fmt::format("hold {{ host: 'app1' logged {{ caller: 'orders' callee: 'auth' payer: CALLER "
                        "server_host: 'db' at_callee {{ payer: CALLEE {} }} }} }}",
                        at_callee));
  }
};

TEST_F(HolderVerdictTest, CallersTogetherKeepTheBudgetOfAnInstanceWithNoAgent) {
  AddAtCaller(100, "share: 0.02");
  EXPECT_TRUE(Judge().Kept());
  AddAtCaller(200, "share: 0.0201 total: 2000");
  ExpectBreach(kBudget, "auth on db had 2.010% of the requests in its log held by its callers");
  ExpectBreach(kBudget, "app1 held a call to auth again");
}

TEST_F(HolderVerdictTest, ANewHolderWaitsAMinute) {
  AddAtCaller(100, "");
  Add(60000101, "hold { host: 'db' logged { callee: 'auth' payer: CALLEE server_host: 'db' } }");
  EXPECT_TRUE(Judge().Kept());
  AddAtCaller(120000101, "");
  ExpectBreach(kBudget, "only 60000 ms after the last holder");
}

TEST_F(VerdictTest, JudgesServicesByTheirOwnLogs) {
  Add(100, "hold { host: 'app1' logged { callee: 'orders' payer: CALLEE share: 0.02 total: 5000 } }");
  EXPECT_TRUE(Judge().Kept());
  Add(100, "hold { host: 'app1' logged { callee: 'orders' payer: CALLEE share: 0.0201 total: 5001 } }");
  ExpectBreach(kBudget, "orders on app1 had 2.010%");
  ExpectBreach(kBudget, "5001 us in all");
  Add(200, "log_totals { holds_not_found: 1 }");
  ExpectBreach(kBudget, "1 of 2 holds are in no log");
}

TEST_F(VerdictTest, FindsACalleeThatAimsAtOneClientHoweverLongItWaitedFirst) {
  const auto hold = [this](int calls) {
    Add(calls * ripplemap::kMillisecond,
        fmt::format("hold {{ host: 'app1' logged {{ payer: CALLEE requests: 1 client_calls: {} }} }}",
                    calls));
  };
  for (int i = 1; i <= 100; ++i) hold(50 * i);
  EXPECT_TRUE(Judge().Kept());
  for (int i = 1; i <= 17; ++i) hold(100000 + 25 * i);
  ExpectBreach(kBudget, "aimed at");
}

// The clients make no other calls, so they earn nothing.
TEST_F(VerdictTest, ManyClientsMayBeHeldAtOnceButThatExcusesNoExcessOfAny) {
  const auto hold = [this](int client) {
    Add(ripplemap::kSecond,
        fmt::format("hold {{ host: 'app1' logged {{ payer: CALLEE requests: 1 client_host: {} }} }}",
                    client));
  };
  for (int i = 0; i < 40; ++i) hold(i % 5);
  EXPECT_TRUE(Judge().Kept());
  hold(0);
  ExpectBreach(kBudget, "aimed at");
}

TEST_F(VerdictTest, AClaimThatACallerWaitsNeedsItsOwnTestAndStays) {
  Add(60,
      fmt::format("map {{ version: 3 false_rate: 1e-4 edges {{ from: 'orders' to: 'auth' kind: 'calls' "
                  "experiment: 'e-auth' statistic: {0} waits {{ experiment: 'e-auth' statistic: {0} }} }} }}",
                  StatisticOfPart()));
  ExpectBreach(kEvidence, "orders waits auth (e-auth): its test is of something else");
  Add(70, MapWithEdge(4, "auth"));
  ExpectBreach(kVersions, "orders waits auth is gone");
}

TEST_F(VerdictTest, FindsSettingsThatWereLostOrWentBack) {
  Add(100, "budget_change { service: 'auth' ppm: 0 began: 90 in_force: 100 }");
  Add(110, "settings { began: 99 settings { revision: 1 } }");
  Add(120, "settings { began: 101 settings { revision: 2 policy { budget_ppm { key: 'auth' value: 0 } } } }");
  EXPECT_TRUE(Judge().Kept());
  Add(130, "settings { began: 121 settings { revision: 1 } }");
  ExpectBreach(kVersions, "revision 1 of the settings after 2");
  ExpectBreach(kVersions, "but the last change was to 0");
}

TEST_F(VerdictTest, OnlyARestoreAfterLosingAllMaySkipVersions) {
  Add(60, "command: 'restore'");
  Add(70, MapWithEdge(1002, "auth"));
  ExpectBreach(kVersions, "was not lost");
  Add(65, "command: 'restore --replace'");
  EXPECT_TRUE(Judge().Kept());
}

TEST_F(VerdictTest, FindsLostAndDoubledBatches) {
  Add(60, "query { host: 'w' first_span: 1 end_span: 2 began: 21 }");
  ExpectBreach(kDurability, "is missing");
  Add(70,
      "query { host: 'w' first_span: 1 end_span: 2 batches { span: 1 digest: 7 } batches { span: 1 digest: 7 "
      "} }");
  ExpectBreach(kDurability, "given twice");
  Add(21, "sent { host: 'w' span: 2 digest: 8 }");
  Add(22, "acknowledged { host: 'w' batches: 2 }");
  ExpectBreach(kDurability, "has 0 copies");
}

TEST_F(VerdictTest, ABatchMustStayForTheRetentionAndThenGo) {
  Add(0, "retention: 60000000");
  Add(70000000, "query { host: 'w' first_span: 1 end_span: 2 began: 69000000 }");
  EXPECT_TRUE(Judge().Kept());
  Add(69999999, "query { host: 'w' first_span: 1 end_span: 2 began: 64000000 }");
  ExpectBreach(kDurability, "is missing");
  Add(190000000, "holding { collector: 'c3' batches { span: 1 digest: 7 } }");
  ExpectBreach(kDurability, "c3 still holds span 1");
}

TEST_F(VerdictTest, ABatchMayBeThinnedOnlyOnceItsMessagesHaveHadTheirTime) {
  Add(0, "message_retention: 60000000");
  Add(21, "sent { host: 'w' span: 2 digest: 8 rounded_digest: 9 }");
  const std::string thinned = "query { host: 'w' first_span: 2 end_span: 3 batches { span: 2 digest: 9 } }";
  Add(75000000, thinned);
  EXPECT_TRUE(Judge().Kept());
  Add(74999999, thinned);
  ExpectBreach(kDurability, "is changed");
}

TEST_F(VerdictTest, MessagesHaveThePromised15MinutesUnlessTheRunSaysOtherwise) {
  Add(21, "sent { host: 'w' span: 2 digest: 8 rounded_digest: 9 }");
  const std::string thinned = "query { host: 'w' first_span: 2 end_span: 3 batches { span: 2 digest: 9 } }";
  Add(915000000, thinned);
  EXPECT_TRUE(Judge().Kept());
  Add(914999999, thinned);
  ExpectBreach(kDurability, "is changed");
}

TEST_F(VerdictTest, EachCopyIsJudgedByTheTimeOfItsOwnReading) {
  Add(0, "message_retention: 60000000");
  Add(21, "sent { host: 'w' span: 2 digest: 8 rounded_digest: 9 }");
  Add(22, "acknowledged { host: 'w' batches: 2 }");
  Add(74999998, "holding { collector: 'c1' batches { span: 2 digest: 8 } }");
  Add(75000000, "holding { collector: 'c2' batches { span: 2 digest: 9 } }");
  EXPECT_TRUE(Judge().Kept());
  Add(74999999, "holding { collector: 'c3' batches { span: 2 digest: 9 } }");
  ExpectBreach(kDurability, "thinned too soon on c3");
}

TEST_F(VerdictTest, FindsAVersionThatWentBackChangedOrIsLost) {
  Add(60, "read { controller: 'b' began: 31 version: 1 digest: 1 }");
  ExpectBreach(kVersions, "b gave version 1 after 2");
  Add(70, "read { controller: 'b' began: 61 version: 2 digest: 3 }");
  ExpectBreach(kVersions, "another content");
  Add(80, "read { controller: 'b' began: 71 asked: 2 }");
  ExpectBreach(kVersions, "has lost version 2");
}

TEST_F(VerdictTest, AReadByHttpsMustNotGoBackEither) {
  Add(60, "read { controller: 'b' began: 31 version: 2 by_https: true }");
  EXPECT_TRUE(Judge().Kept());
  Add(70, "read { controller: 'b' began: 61 version: 1 by_https: true }");
  ExpectBreach(kVersions, "b gave version 1 after 2");
}

TEST_F(VerdictTest, FindsAnEdgeGoneWithoutATest) {
  Add(60, "map { version: 3 }");
  ExpectBreach(kVersions, "orders calls auth is gone");
}

TEST_F(VerdictTest, FindsFalseAndUnfoundedClaims) {
  Add(60, MapWithEdge(3, "auth", StatisticOfPart() + 0.01));
  ExpectBreach(kEvidence, "but its evidence gives");
  Add(70, MapWithEdge(4, "nobody"));
  ExpectBreach(kEvidence, "it is false");
  ExpectBreach(kEvidence, "can't be read");
}

TEST_F(VerdictTest, ACallMayRestOnADrivesOnlyIfItSaysSoAndItsHostsAreDedicated) {
  mesh_ = ParseMesh(R"({"format": 1, "name": "m", "sites": ["east"],
    "hosts": [{"name": "own", "site": "east", "dedicated": true}, {"name": "h", "site": "east"}],
    "services": [
      {"name": "orders", "port": 1, "hosts": ["own"], "endpoints": {"get": [{"calls": [{"to": "auth/get"}]}]}},
      {"name": "auth", "port": 2, "hosts": ["h"], "endpoints": {"get": []}}],
    "clients": [{"name": "c", "hosts": ["h"], "rate": 1, "steps": [{"calls": [{"to": "orders/get"}]}]}]})");
  const auto add_map = [&](int version, const std::string& grounds) {
    Add(60 + version, fmt::format("map {{ version: {} false_rate: 1e-4 edges {{ from: 'orders' to: 'auth' "
                                  "kind: 'calls' experiment: 'swap' statistic: {} grounds: '{}' }} }}",
                                  version, StatisticOfPart(), grounds));
  };
  Add(60, fmt::format("tests {{ tests {{ experiment: 'swap' from: 'orders' to: 'auth' kind: 'drives' "
                      "outcome: 'confirmed' hosts: 'own' {} }} }}",
                      kPart));
  add_map(3, "dedicated");
  EXPECT_THAT(Judge().findings[kEvidence].breaches, testing::IsEmpty());
  mesh_.hosts[0].dedicated = false;
  ExpectBreach(kEvidence, "its test is of something else");
  mesh_.hosts[0].dedicated = true;
  add_map(4, "");
  ExpectBreach(kEvidence, "its test is of something else");
}

TEST_F(VerdictTest, JudgesEachVersionByTheTruthOfItsTime) {
  mesh_ = ParseMesh(R"({"format": 1, "name": "m", "sites": ["east"], "hosts": [{"name": "h", "site": "east"}],
    "services": [
      {"name": "orders", "port": 1, "hosts": ["h"], "endpoints": {"get": [
        {"calls": [{"to": "auth/get", "until_s": 600}, {"to": "mail/get", "from_s": 600}]}]}},
      {"name": "auth", "port": 2, "hosts": ["h"], "endpoints": {"get": []}},
      {"name": "mail", "port": 3, "hosts": ["h"], "endpoints": {"get": []}}],
    "clients": [{"name": "c", "hosts": ["h"], "rate": 1, "steps": [{"calls": [{"to": "orders/get"}]}]}]})");
  Add(1, "traffic_start: 1");
  EXPECT_TRUE(Judge().Kept());
  Add(60, "map { version: 3 removed { from: 'orders' to: 'auth' kind: 'calls' experiment: 'gone' } }");
  ExpectBreach(kEvidence, "it was removed, and is true");
  ExpectBreach(kEvidence, "before there was a day of complete records");
  Add(70, MapWithEdge(4, "mail"));
  ExpectBreach(kEvidence, "it is false");
}

TEST_F(VerdictTest, CountsOnlyCompleteSpansTowardsARemoval) {
  mesh_ = ParseMesh(R"({"format": 1, "name": "m", "sites": ["east"], "hosts": [{"name": "h", "site": "east"}],
    "services": [
      {"name": "orders", "port": 1, "hosts": ["h"], "endpoints": {"get": [
        {"calls": [{"to": "auth/get", "until_s": 12}]}]}},
      {"name": "auth", "port": 2, "hosts": ["h"], "endpoints": {"get": []}}],
    "clients": [{"name": "c", "hosts": ["h"], "rate": 1, "steps": [{"calls": [{"to": "orders/get"}]}]}]})");
  Add(1, "traffic_start: 1");
  Add(1, "removal_silence: 10000000");
  Add(60000000, "map { version: 3 removed { from: 'orders' to: 'auth' kind: 'calls' experiment: 'gone' } }");
  for (const int span : {1, 2, 9}) Add(70000000, fmt::format("complete_span {{ host: 'h' span: {} }}", span));
  ExpectBreach(kEvidence, "before there was a day");
  Add(70000000, "complete_span { host: 'h' span: 3 }");
  EXPECT_THAT(Judge().findings[kEvidence].breaches, Not(Contains(HasSubstr("before there was a day"))));
}

TEST_F(VerdictTest, FindsACompleteSpanWithTooFewOrTooManyRequests) {
  Add(50, "wire_span { host: 'app1' span: 2 sure_requests: 5 maybe_requests: 1 }");
  Add(50, "wire_span { host: 'app1' span: 3 sure_requests: 5 maybe_requests: 1 }");
  Add(60, "complete_span { host: 'app1' span: 1 connections: [1, 2] requests: 0 }");
  EXPECT_TRUE(Judge().Kept());
  Add(60, "complete_span { host: 'app1' span: 2 requests: 4 }");
  ExpectBreach(kNoPartialData, "has 4 requests, where the wire had 5 to 6");
  Add(60, "complete_span { host: 'app1' span: 3 requests: 7 }");
  ExpectBreach(kNoPartialData, "has 7 requests");
}

TEST_F(VerdictTest, FindsALostSpanOfAnAgent) {
  Add(5, "early_span { host: 'app1' span: 1 }");
  ExpectBreach(kDurability, "is no longer");
  Add(60, "complete_span { host: 'app1' span: 1 connections: [1, 2] }");
  EXPECT_TRUE(Judge().Kept());
}

TEST_F(VerdictTest, FindsAStrandedPacket) {
  Add(60, "wire_totals { host: 'app1' stranded: 1 }");
  ExpectBreach(kFailedInjector, "never released 1");
}

TEST_F(VerdictTest, FindsPartialData) {
  Add(60, "complete_span { host: 'app1' span: 1 connections: [1, 1] }");
  ExpectBreach(kNoPartialData, "lacks 1 connections and has 1 too many");
  Add(70, "map { version: 1 requests_per_s { key: 'canary' value: 0.1 } }");
  ExpectBreach(kNoPartialData, "only incomplete spans");
}

TEST_F(VerdictTest, GivesEachPassOfTheClockOneCompleteSpan) {
  Add(50, "wire_span { host: 'app1' span: 1 sure: 4 }");
  Add(60, "complete_span { host: 'app1' span: 1 connections: [1, 2] }");
  Add(60, "complete_span { host: 'app1' span: 1 connections: 4 }");
  EXPECT_TRUE(Judge().Kept());
  Add(61, "complete_span { host: 'app1' span: 1 connections: 4 }");
  ExpectBreach(kNoPartialData, "another piece");
  Add(50, "wire_span { host: 'app1' span: 2 cut_short: true }");
  Add(60, "complete_span { host: 'app1' span: 2 }");
  ExpectBreach(kNoPartialData, "cut it short");
}

TEST_F(VerdictTest, FindsAStatusThatHidesAFault) {
  Add(9000000, "status { leader: 'a' }");
  Add(9500000, "status { problems { subject: 'all sites' reason: 'no controller leads' } }");
  Add(10000000, "fault { nodes: 'app1' began: 90 in_force: 100 until: 10000000 }");
  ExpectBreach(kNoPartialData, "did not show a KILL");
}

TEST_F(VerdictTest, FindsAStatusThatHidesALostDetectorOrController) {
  Add(1, "node { name: 'd1' role: 'detector' }");
  Add(1, "node { name: 'boss' role: 'controller' }");
  for (const Micros at : {9000000, 9500000}) Add(at, "status { detectors { name: 'd2' } }");
  Add(10000000, "fault { nodes: 'd1' began: 90 in_force: 100 until: 10000000 }");
  Add(10000000, "fault { kind: CUT nodes: 'boss' began: 90 in_force: 100 until: 10000000 }");
  ExpectBreach(kNoPartialData, "KILL of [d1]");
  ExpectBreach(kNoPartialData, "CUT of [boss]");
}

TEST_F(VerdictTest, TimesTheRecoveryFromTheStartOfTheFault) {
  Add(90, "sent { host: 'w' span: 2 }");
  Add(400, "acknowledged { host: 'w' batches: 2 }");
  Add(150, "publication { began: 95 }");
  Add(700, "publication { began: 160 }");
  Add(800, "fault { nodes: 'c1' alone: true began: 100 in_force: 101 until: 800 }");
  const Verdict verdict = Judge();
  ASSERT_EQ(verdict.outages.size(), 1);
  EXPECT_EQ(verdict.outages[0].acknowledgements, 300);
  EXPECT_EQ(verdict.outages[0].publishing, 600);
}

}  // namespace
}  // namespace ripplemesh
