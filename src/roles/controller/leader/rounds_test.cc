// A leader's rounds over three controllers' shards, with the real mapper, under faults.
#include "roles/controller/leader/rounds.h"
#include "roles/controller/leader/site_health.h"

#include <random>

#include "engine/span/channel_key.h"
#include "engine/span/claim_key.h"
#include "engine/stats/tally.h"
#include "plumbing/base/packed_addresses.h"
#include "plumbing/base/testing.h"
#include "questions/source/packing.h"
#include "roles/collector/testing/test_site.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/history.h"
#include "roles/controller/archive/rate_writer.h"
#include "roles/controller/shard/local_shards.h"
#include "roles/controller/testing/fakes.h"
#include "roles/detector/divide_report.h"

namespace ripplemap::controller {
namespace {

constexpr int kHosts = 6;
constexpr uint32_t kNoShard = 99;

struct FaultyLink final : ShardLink {
  FaultyLink(Archive& archive, const Clock& clock) : shards(archive, clock, metrics) {}

  pb::ShardReply Step(const pb::ShardRequest& request, const std::stop_token& stop) override {
    if (down) throw Error("connection refused");
    if (request.grant() > 0 && request.shard() == broken_shard) throw Error("the mapper failed");
    for (; (frozen || (holds_rounds && request.has_round_at_us())) && !stop.stop_requested(); --stuck_calls) {
      ++stuck_calls;
      SleepFor(10 * kMillisecond);
    }
    pb::ShardReply reply = shards.Step(request, stop);
    if (request.save() && lose_next_save.exchange(false)) throw Error("deadline exceeded");
    if (request.has_opening()) ++openings;
    if (request.checkpoint()) ++checkpoints;
    return reply;
  }

  Metrics metrics;
  LocalShards shards;
  std::atomic<bool> down = false;
  std::atomic<bool> frozen = false;
  std::atomic<bool> lose_next_save = false;
  std::atomic<uint32_t> broken_shard = kNoShard;
  std::atomic<bool> holds_rounds = false;
  std::atomic<int> checkpoints = 0;
  std::atomic<int> openings = 0;
  std::atomic<int> stuck_calls = 0;
};

// Service N calls the next. Each report has one trial that tells nothing, so a test shows how many it
// counted.
pb::HostReport ReportOf(HostId host, SpanId span, bool with_proof) {
  constexpr uint16_t kEven = 32768;
  const ServiceId callee = (host + 1) % kHosts;
  pb::HostReport report;
  report.set_host(host);
  report.set_span(span);
  pb::Evidence& evidence = *report.add_evidence();
  evidence.set_claim(ClaimOf(host, ClaimKind::kCalls, callee));
  evidence.set_input(KeyOf(host, /*inbound=*/true));
  evidence.set_output(KeyOf(callee, /*inbound=*/false));
  Tally tally;
  tally.Add({.odds = kEven}, 0);
  if (with_proof) tally.Add({.odds = kEven, .marked = true}, kTopLevel, 200);
  tally.Store(*evidence.mutable_tally());
  pb::Wish& wish = *report.mutable_wishes()->add_list();
  wish.set_caller(host);
  wish.set_service(host);
  wish.mutable_rule()->set_share(1);
  wish.mutable_rule()->set_odds(kEven);
  return report;
}

class Sharding : public testing::Test {
 protected:
  Sharding() {
    for (const ArchiveMember& member : machines_.members)
      links_[member.name] = std::make_shared<FaultyLink>(archive_, clock_);
    Elect(3);
  }

  FaultyLink& link(size_t i) { return static_cast<FaultyLink&>(*links_.at(machines_.members[i].name)); }

  void Elect(uint32_t shards, size_t backlog_bytes = kMebibyte) {
    rounds_.reset();
    etcd_.EndAllLeases();
    board_.emplace(clock_);
    overruns_.emplace(clock_);
    const Rounds::Parts parts{.registry = registry_,
                              .archive = archive_,
                              .board = *board_,
                              .overruns = *overruns_,
                              .clock = clock_,
                              .metrics = metrics_,
                              .links = links_,
                              .shards = shards,
                              .on_new_plans = [] {},
                              .wake = [] {},
                              .backlog_bytes = backlog_bytes};
    rounds_.emplace(parts, registry_.Campaign("c0").value_or(Claim()), [] {
      return Founding{SmallCatalog(kHosts), 1e-4};
    });
    received_.clear();
  }

  // As a detector does, it sends whatever the leader lacks. No step may take back an edge.
  void Step() {
    pb::SyncRequest request;
    request.set_term(rounds_->progress().head.term());
    request.set_clock_us(clock_.Now());
    for (HostId host = 0; host < kHosts; ++host) request.add_held()->set_host(host);
    for (const pb::HostReport& report : reports_) {
      if (!received_.empty() && report.span() > received_[report.host()])
        *request.add_reports() = detector::DivideReport(report, rounds_->shards().size());
    }
    const pb::SyncReply reply = rounds_->dispatcher().Sync("d1", request);
    for (const auto& assignment : reply.assignments()) received_[assignment.host()] = assignment.received();
    rounds_->Step(settings_);
    const uint32_t calls = head().summary().calls();
    EXPECT_GE(calls, std::exchange(calls_, calls));
  }

  bool ShardsKeepUp() {
    const auto busy = [](const auto& shard) {
      return (shard.concluding || shard.saving) && shard.failure.empty();
    };
    return std::ranges::count_if(rounds_->shards(), busy) <=
           link(0).stuck_calls + link(1).stuck_calls + link(2).stuck_calls;
  }

  // Time stands still while a shard works, so no limit runs out on a slow machine.
  bool ComesTo(const std::function<bool()>& condition) {
    return Eventually([&] {
      if (ShardsKeepUp()) clock_.Advance(200 * kMillisecond);
      Step();
      return condition();
    });
  }

  void Report(const std::set<HostId>& proved = {}) {
    span_ = std::max(span_ + 1, SpanOf(clock_.Now()));
    for (HostId host = 0; host < kHosts; ++host) {
      reports_.push_back(ReportOf(host, span_, proved.contains(host)));
      if (!proved_.contains(host)) ++trials_[fmt::format("s{}", host)];
    }
    proved_.insert(proved.begin(), proved.end());
    ComesTo([&] { return SpanOf(clock_.Now()) > span_; });
  }

  pb::Head head() { return registry_.Read().head.value; }
  bool ComesToCalls(uint32_t count) {
    return ComesTo([&] { return calls_ == count; });
  }

  bool Marks(const std::string& host) {
    board_->Vouch({}, clock_.Steady());
    const pb::PlanPush push = board_->MakePush("east").value_or(pb::PlanPush());
    return push.plans().contains(host) &&
           std::ranges::any_of(ParseMessage<pb::HostPlan>(push.plans().at(host)).instances(),
                               &pb::InstancePlan::has_on_requests);
  }

  // A test may also have counted reports that came along with its proof.
  void ExpectEveryReportCountedOnce(bool exactly) {
    History history(archive_);
    const pb::Map map = ReadNewestMap(archive_, head());
    EXPECT_EQ(std::ranges::count(map.edges(), "calls", &pb::Edge::kind), kHosts);
    for (const pb::Edge& edge : map.edges()) {
      if (edge.kind() != "calls") continue;
      const std::vector<pb::TestRecord> tests = history.GetTests(head(), {&edge.experiment(), 1});
      ASSERT_EQ(tests.size(), 1) << edge.from();
      const Tally tally(tests[0].parts(0).tally());
      ASSERT_EQ(tally.entries().size(), 2);
      EXPECT_EQ(tally.entries()[1].count, 200);
      EXPECT_GE(tally.entries()[0].count, trials_[edge.from()]);
      EXPECT_LE(tally.entries()[0].count, exactly ? trials_[edge.from()] : reports_.size() / kHosts);
    }
    int edges = 0;
    const pb::VersionList list = history.ListVersions(head(), kNewestVersion, kMaxVersionsListed);
    for (const auto& version : list.versions())
      edges += static_cast<int>(version.added() - version.removed());
    EXPECT_EQ(edges, map.edges_size());
  }

  const std::set<HostId> all_ = {0, 1, 2, 3, 4, 5};
  ManualClock clock_{SpanStart(SpanOf(SystemClock().Now()))};
  FakeMachines machines_;
  Archive archive_{machines_.members, &machines_[0]};
  FakeEtcd etcd_;
  Registry registry_{etcd_};
  Metrics metrics_;
  ShardLinks links_;
  pb::StoredSettings settings_;
  std::optional<PlanBoard> board_;
  std::optional<OverrunBook> overruns_;
  std::optional<Rounds> rounds_;
  std::vector<pb::HostReport> reports_;
  std::map<HostId, SpanId> received_;
  std::set<HostId> proved_;
  std::map<std::string, uint64_t> trials_;  // by caller, up to its proof
  SpanId span_ = 0;
  uint32_t calls_ = 0;
};

class RestoredMap : public Sharding {
 protected:
  void EndPast(HostId host, SpanId first_kept = 0, SpanId first_held = 0) {
    pb::HostReport report;
    report.set_host(host);
    pb::SyncRequest request;
    request.set_term(head().term());
    request.set_clock_us(clock_.Now());
    pb::DividedReport& late = *request.add_late_reports() = detector::DivideReport(report, 3);
    late.set_late(true);
    late.set_ends_past(true);
    late.set_first_kept_span(first_kept);
    late.set_first_held_span(first_held);
    rounds_->dispatcher().Sync("d1", request);
  }

  bool PassTwoCheckpoints() {
    const Micros until = clock_.Steady() + 2 * ShardDriver::kCheckpointPeriod;
    return ComesTo([&] { return clock_.Steady() > until; });
  }

  // Returns the restored version.
  uint32_t Restore(Micros unread_since) {
    for (const HostId host : all_) EndPast(host);
    EXPECT_TRUE(PassTwoCheckpoints());
    rounds_.reset();
    pb::Head restored = head();
    restored.set_term(restored.term() + 1);
    restored.mutable_map()->mutable_unread_since()->set_seconds(unread_since / kSecond);
    EXPECT_TRUE(registry_.Install(registry_.Read(), Registered<pb::Head>::Of(restored)));
    Elect(3);
    return restored.version();
  }

  bool ComesToBeUnmarked() {
    return ComesTo([&] { return !head().map().has_unread_since(); });
  }
};

TEST_F(RestoredMap, IsMarkedUntilEveryHostsPastIsReadAgainAndSaved) {
  const uint32_t restored = Restore(kSecond);
  for (HostId host = 1; host < kHosts; ++host) EndPast(host);
  Report(all_);
  ASSERT_TRUE(PassTwoCheckpoints());
  ASSERT_GT(head().version(), restored);
  EXPECT_TRUE(ReadNewestMap(archive_, head()).has_unread_since());
  EndPast(0);
  Step();
  EXPECT_TRUE(head().map().has_unread_since());
  EXPECT_TRUE(ComesToBeUnmarked());
}

TEST_F(RestoredMap, StaysMarkedUntilTheRecordsThatExpiredUnreadAreADayOld) {
  Restore(clock_.Now() - kDay);
  for (const HostId host : all_) EndPast(host, SpanOf(clock_.Now() - kDay + 150 * kSecond));
  ASSERT_TRUE(PassTwoCheckpoints());
  EXPECT_TRUE(head().map().has_unread_since());
  Elect(3);
  ASSERT_TRUE(PassTwoCheckpoints());
  EXPECT_TRUE(head().map().has_unread_since());
  EXPECT_TRUE(ComesToBeUnmarked());
}

TEST_F(RestoredMap, IsNotKeptMarkedByRecordsThatWereReadBeforeTheyExpired) {
  const Micros saved_at = clock_.Now();
  Restore(saved_at);
  for (const HostId host : all_) EndPast(host, SpanOf(saved_at), SpanOf(clock_.Now()));
  EXPECT_TRUE(ComesToBeUnmarked());
}

TEST_F(RestoredMap, StaysMarkedIfTheCollectorsBeganAnewToo) {
  Report(all_);
  Restore(clock_.Now());
  for (const HostId host : all_) EndPast(host, /*first_kept=*/0, /*first_held=*/SpanOf(clock_.Now()));
  ASSERT_TRUE(PassTwoCheckpoints());
  EXPECT_TRUE(head().map().has_unread_since());
}

TEST_F(Sharding, VersionsExpireByTheRunningTimeAndTheirEdgesKeepTheirProofs) {
  ASSERT_TRUE(ComesTo([&] { return head().version() > 0; }));
  Report(all_);
  ASSERT_TRUE(ComesToCalls(kHosts));
  rounds_.reset();
  pb::Head aged = head();
  EXPECT_GT(aged.ran_us(), 0);
  EXPECT_FALSE(aged.has_horizon());
  aged.set_term(aged.term() + 1);
  aged.set_ran_us(aged.ran_us() + kDefaultHistoryDays * kDay);
  ASSERT_TRUE(registry_.Install(registry_.Read(), Registered<pb::Head>::Of(aged)));
  Elect(3);
  ASSERT_TRUE(ComesTo([&] { return head().has_horizon(); }));
  History history(archive_);
  EXPECT_FALSE(history.FindVersion(head(), aged.version() - 1));
  EXPECT_TRUE(history.FindVersion(head(), aged.version()));
  const pb::Map map = ReadNewestMap(archive_, head());
  for (const pb::Edge& edge : map.edges())
    EXPECT_EQ(history.GetTests(head(), {&edge.experiment(), 1}).size(), 1);
}

TEST_F(Sharding, NoCheckpointBeginsWhileAnotherShardIsStillAtItsRound) {
  ASSERT_TRUE(ComesTo([&] { return link(0).checkpoints > 0 && ShardsKeepUp(); }));
  link(1).holds_rounds = true;
  const int before = link(0).checkpoints;
  clock_.Advance(ShardDriver::kCheckpointPeriod);
  ASSERT_TRUE(
      Eventually([&] { return std::ranges::none_of(rounds_->shards(), &ShardDriver::Status::stopped); }));
  for (int i = 0; i < 50; ++i) {
    Step();
    SleepFor(10 * kMillisecond);
  }
  EXPECT_EQ(link(0).checkpoints, before);
  link(1).holds_rounds = false;
  EXPECT_TRUE(ComesTo([&] { return link(0).checkpoints > before; }));
}

TEST_F(Sharding, EachControllerRunsOneAndOnlyAChangedPartIsStoredAgain) {
  ASSERT_TRUE(ComesTo([&] { return head().version() > 0; }));
  const pb::StoredMap before = head().map();
  Report({0});
  ASSERT_TRUE(ComesToCalls(1));
  const pb::StoredMap after = head().map();
  for (int i = 0; i < 3; ++i) {
    EXPECT_EQ(link(i).openings, 1);
    EXPECT_EQ(after.parts(i).SerializeAsString() == before.parts(i).SerializeAsString(), i != 0);
  }
}

TEST_F(Sharding, ARateThatMovesIsStoredBesideTheVersionInAFileThatGoes) {
  const auto rates = [&](const pb::StoredMap& stored) {
    const pb::Map map = ReadMap(archive_, stored);
    return map.edges().empty() || map.unexplained().empty()
               ? std::pair(0.0, 0.0)
               : std::pair(map.edges(0).calls_per_s(), map.unexplained(0).requests_per_s());
  };
  const auto report = [&](uint32_t per_s) {
    span_ = std::max(span_ + 1, SpanOf(clock_.Now()));
    pb::HostSummary& summary = *reports_.emplace_back(ReportOf(0, span_, calls_ == 0)).mutable_summary();
    summary.set_spans(1);
    for (const ServiceId callee : {1, 2}) {
      pb::HostSummary::Flow& flow = *summary.add_flows();
      flow.set_service(callee);
      flow.mutable_owner()->add_services(0);
      flow.set_requests(per_s * kSpanLength / kSecond);
    }
    ComesTo([&] { return SpanOf(clock_.Now()) > span_; });
  };
  // A young map gets a version each minute anyway, so one may come along with a change.
  int beside = 0;
  for (const uint32_t per_s : {1000, 1200, 1000, 1200}) {
    const std::pair<double, double> wanted(per_s, per_s);
    for (int i = 0; i < kMinute / kSpanLength && (i < 3 || rates(WithCurrentRates(head())) != wanted); ++i)
      report(per_s);
    const pb::StoredMap current = WithCurrentRates(head());
    ASSERT_EQ(rates(current), wanted);
    EXPECT_EQ(head().summary().requests_per_s(), 2.0 * per_s) << "`status` must use the rates of `coverage`";
    beside += rates(head().map()) != wanted;
    for (const std::string& id : current.rates()) {
      EXPECT_TRUE(id.starts_with("state/"));
      EXPECT_EQ(std::ranges::count(WorkingBlobsOf(head()), id), 1);
    }
  }
  EXPECT_GT(beside, 0);
}

TEST_F(Sharding, ANewLeaderKnowsWhichHostsPastsAreYetToBeRead) {
  ASSERT_TRUE(ComesTo([&] { return received_.size() == kHosts; }));
  pb::SyncRequest request;
  request.set_term(head().term());
  request.set_clock_us(clock_.Now());
  pb::HostReport last;
  last.set_late(true);
  (*request.add_late_reports() = detector::DivideReport(last, 3)).set_ends_past(true);
  (*request.add_late_reports() = detector::DivideReport(last, 3)).set_swept_at_us(kHour);
  request.mutable_late_reports(1)->set_swept_site("west");
  rounds_->dispatcher().Sync("d1", request);
  Report();
  ASSERT_TRUE(ComesTo([&] { return rounds_->dispatcher().Sync("d1", {}).assignments(0).saved() == span_; }));
  Elect(3);
  Step();
  const pb::SyncReply reply = rounds_->dispatcher().Sync("d1", {});
  ASSERT_EQ(reply.assignments_size(), kHosts);
  for (const auto& assignment : reply.assignments()) {
    EXPECT_EQ(assignment.saved(), span_);
    EXPECT_EQ(assignment.past_unread(), assignment.host() != 0);
  }
  EXPECT_EQ(reply.swept_at_us_size(), 1);
  EXPECT_EQ(reply.swept_at_us().at("west"), kHour);
}

TEST_F(Sharding, ANewLeaderSparesTheAddressesThatAnExemptHostsAgentHadFound) {
  settings_ = head().settings();
  pb::Settings& settings = *settings_.mutable_settings();
  settings.set_revision(settings.revision() + 1);
  (*settings.mutable_policy()->mutable_budget_ppm())["s0"] = 0;
  const Address found = Address::Parse("10.7.0.1").value();
  pb::AgentState agent;
  agent.set_host("h0");
  agent.mutable_health()->set_exempt_addresses(PackAddresses({found}));
  board_->NoteAddresses({agent}, clock_.Steady());
  for (int term = 0; term < 2; ++term) {
    const uint64_t sequence = head().sequence();
    Report({static_cast<HostId>(term + 1)});
    ASSERT_TRUE(ComesTo([&] { return head().sequence() > sequence; }));
    Elect(3);
  }
  ASSERT_TRUE(ComesTo([&] { return board_->catalog() != nullptr; }));
  board_->Vouch(settings.policy(), clock_.Steady());
  const pb::PlanPush push = board_->MakePush("east").value_or(pb::PlanPush());
  EXPECT_THAT(UnpackAddresses(ParseMessage<pb::HostPlan>(push.plans().at("h1")).spared_clients()),
              testing::Contains(found));
}

TEST_F(Sharding, ANewLeaderCountsTheOverrunsOfASiteWhoseCollectorsAreLost) {
  Report();
  pb::AgentHealth health;
  health.set_overruns(3);
  overruns_->Note("h0", health);
  ASSERT_TRUE(ComesTo([&] { return !head().overruns().empty(); }));
  for (int term = 0; term < 2; ++term) {
    Elect(3);
    const uint64_t sequence = head().sequence();
    Report({static_cast<HostId>(term + 1)});
    ASSERT_TRUE(ComesTo([&] { return head().sequence() > sequence; }));
  }
  Elect(3);
  pb::ClusterStatus status;
  DescribeOverruns(*overruns_, status);
  EXPECT_EQ(status.overruns(), 3);
  EXPECT_EQ(status.problems(0).subject(), "host h0");
}

TEST_F(Sharding, AVersionIsDatedByMostMachinesClocks) {
  for (const std::string name : {"a", "b", "c"})
    rounds_->dispatcher().clocks().NoteDetector(name, {.machine = name}, clock_.Now() + kHour);
  ASSERT_TRUE(ComesTo([&] { return head().version() > 0; }));
  EXPECT_GT(head().summary().published().seconds() * kSecond, clock_.Now() + 50 * kMinute);
}

TEST_F(Sharding, AFrozenControllerHoldsUpOnlyItsOwnCallers) {
  Report();
  ASSERT_TRUE(ComesTo([&] { return Marks("h0"); }));
  link(1).frozen = true;  // which has shard 0, and so s0 and s3
  Report(all_);
  EXPECT_TRUE(ComesToCalls(4));
  EXPECT_TRUE(ComesTo([&] { return !Marks("h0") && Marks("h1"); }));
  link(1).frozen = false;
  EXPECT_TRUE(ComesToCalls(kHosts));
  ExpectEveryReportCountedOnce(/*exactly=*/true);
}

TEST_F(Sharding, AShardThatFailsEverywhereStopsOnlyItsOwnCallers) {
  Report();
  ASSERT_TRUE(ComesTo([&] { return head().version() > 0; }));
  for (size_t i = 0; i < 3; ++i) link(i).broken_shard = 1;
  Report(all_);
  EXPECT_TRUE(ComesToCalls(4));
  EXPECT_TRUE(ComesTo([&] { return rounds_->shards()[1].stopped; }));
  EXPECT_THAT(rounds_->shards()[1].failure, testing::HasSubstr("the mapper failed"));
  Elect(3);
  for (size_t i = 0; i < 3; ++i) link(i).broken_shard = kNoShard;
  EXPECT_TRUE(ComesToCalls(kHosts));
  ExpectEveryReportCountedOnce(/*exactly=*/true);
}

TEST_F(Sharding, AShardMovesWithItsEvidenceAndGoesHomeLater) {
  Report();
  link(1).down = true;
  Report();
  Report(all_);
  EXPECT_TRUE(ComesToCalls(kHosts));
  ExpectEveryReportCountedOnce(/*exactly=*/true);
  link(1).down = false;
  EXPECT_TRUE(ComesTo([&] { return link(1).openings == 2; }));
}

TEST_F(Sharding, ANewSplitKeepsAllEvidence) {
  Report({0});
  for (const uint32_t shards : {1, 5, 2}) {
    Elect(shards);
    Report();
    ASSERT_TRUE(ComesTo([&] { return std::cmp_equal(head().shards_size(), shards) && calls_ == 1; }));
  }
  Report({1, 2, 3, 4, 5});
  EXPECT_TRUE(ComesToCalls(kHosts));
  ExpectEveryReportCountedOnce(/*exactly=*/false);
}

TEST_F(Sharding, ANewSplitSavesTheDaysHealthAtOnce) {
  const auto has_health = [&](int shards) {
    const pb::Head saved = head();
    return saved.shards_size() == shards && std::ranges::all_of(saved.shards(), &pb::SavedShard::health_size);
  };
  ASSERT_TRUE(ComesTo([&] {
    clock_.Advance(kSpanLength);
    return has_health(3);
  }));
  Elect(2);
  ASSERT_TRUE(ComesTo([&] { return head().shards_size() == 2; }));
  EXPECT_TRUE(has_health(2));
}

TEST_F(Sharding, NoSequenceOfFaultsLosesAReportOrCountsOneTwice) {
  std::mt19937 random(1);
  for (int step = 0; step < 18; ++step) {
    const size_t victim = random() % 3;
    const auto fault = random() % 4;
    link(victim).down = fault == 0;
    link(victim).frozen = fault == 1;
    link(victim).lose_next_save = fault == 2;
    if (fault == 3) Elect(3);
    Report(step % 3 == 2 ? std::set<HostId>{static_cast<HostId>(step / 3)} : std::set<HostId>());
    link(victim).down = link(victim).frozen = false;
  }
  EXPECT_TRUE(ComesToCalls(kHosts));
  ExpectEveryReportCountedOnce(/*exactly=*/false);
}

TEST_F(Sharding, AStateIsNeverNamedWithACatalogThatItWasNotSavedUnder) {
  LocalShards shards(archive_, clock_, metrics_);
  pb::ShardRequest request;
  request.set_grant(1);
  request.set_save(true);
  *request.mutable_settings() = head().settings();
  request.mutable_opening()->set_shards(1);
  shards.Step(request, {});
  request.clear_opening();
  EXPECT_EQ(shards.Step(request, {}).release().saved().changes_size(), 1);

  const pb::Blob catalog = MakeBlob(kCatalogBlob, SmallCatalog(kHosts + 1).SerializeAsString());
  archive_.Write({catalog});
  request.mutable_settings()->set_catalog(catalog.id());
  const pb::SavedShard saved = shards.Step(request, {}).release().saved();
  EXPECT_EQ(saved.state_catalog(), catalog.id());
  EXPECT_EQ(saved.changes_size(), 0) << "only a whole state has the clients that a moved port takes along";
}

TEST_F(Sharding, AControllerServesOnlyTheNewestGrant) {
  LocalShards shards(archive_, clock_, metrics_);
  const auto ask = [&](uint64_t term, uint64_t grant, bool opening) {
    pb::ShardRequest request;
    request.set_term(term);
    request.set_grant(grant);
    *request.mutable_settings() = head().settings();
    if (opening) request.mutable_opening()->set_shards(1);
    shards.Step(request, {});
  };
  ask(1, 5, /*opening=*/true);
  ask(2, 1, /*opening=*/true);
  EXPECT_THAT([&] { ask(1, 5, /*opening=*/false); }, FailsWith("has ended"));
  EXPECT_THAT([&] { ask(1, 6, /*opening=*/true); }, FailsWith("has ended"));
  EXPECT_NO_THROW(ask(2, 1, /*opening=*/false));
  clock_.Advance(LocalShards::kIdleLife);
  shards.Sweep();
  EXPECT_THAT([&] { ask(2, 1, /*opening=*/false); }, FailsWith("has ended"));
}

// Shard 1 has s1 and s4.
TEST_F(Sharding, AShardThatFailsForOverThreeMinutesLosesNoReport) {
  Report();
  ASSERT_TRUE(ComesTo([&] { return head().version() > 0; }));
  for (size_t i = 0; i < 3; ++i) link(i).broken_shard = 1;
  Report(all_);
  ASSERT_TRUE(ComesToCalls(4));
  for (const Micros end = clock_.Steady() + 3 * kMinute; clock_.Steady() <= end;) Report();
  for (size_t i = 0; i < 3; ++i) link(i).broken_shard = kNoShard;
  EXPECT_TRUE(ComesToCalls(kHosts));
}

TEST_F(Sharding, ReportsThatWereTooManyToKeepAreAskedForAgain) {
  Elect(3, /*backlog_bytes=*/0);
  Report();
  ASSERT_TRUE(ComesTo([&] { return head().version() > 0; }));
  for (size_t i = 0; i < 3; ++i) link(i).broken_shard = 1;
  Report(all_);
  const SpanId missed = span_;
  for (const Micros end = clock_.Steady() + 3 * kMinute; clock_.Steady() <= end;) Report();
  for (size_t i = 0; i < 3; ++i) link(i).broken_shard = kNoShard;
  EXPECT_THAT([&] { ComesTo([] { return false; }); }, FailsWith("made anew"));
  Elect(3);
  Step();
  EXPECT_LT(received_.at(1), missed);
}

TEST(ShardPlacement, ALargeEstateGivesEachHomeSeveralShards) {
  EXPECT_EQ(ShardsFor(3, 0), 3);
  EXPECT_EQ(ShardsFor(3, 15'000), 3);
  EXPECT_EQ(ShardsFor(3, 40'000), 9);
  ASSERT_EQ(ShardsFor(5, 40'000), 8);
  const HurriedClock clock;
  ShardPlacement placement(clock, {"a", "b", "c", "d", "e"}, /*leader=*/"b", 8);
  std::string homes;
  for (uint32_t shard = 0; shard < 8; ++shard) homes += placement.Place(shard);
  EXPECT_EQ(homes, "acdeacde");
}

}  // namespace
}  // namespace ripplemap::controller
