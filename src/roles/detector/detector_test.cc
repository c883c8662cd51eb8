// Detectors against the leader's real dispatcher, with scripted sites and a manual clock.
#include <gtest/gtest-spi.h>

#include <gmock/gmock.h>

#include <array>
#include <numeric>
#include <set>

#include "formats/records/seal_time.h"
#include "roles/controller/leader/dispatcher.h"
#include "roles/controller/leader/plan_board.h"
#include "roles/controller/testing/fakes.h"
#include "roles/detector/rereader.h"
#include "roles/detector/scanner.h"

namespace ripplemap::detector {
namespace {

using controller::Dispatcher;
using testing::ElementsAre;

constexpr SpanId kStart = 1000;

// Has every span that has been sealed by now, except those that a test holds back.
struct ScriptedSite final : Site {
  explicit ScriptedSite(const Clock& time, std::vector<std::string> names)
      : clock(time), hosts(std::move(names)) {}

  Listing List(SpanId first, SpanId end, const std::vector<std::string>& wanted) override {
    if (down) throw Error("no collector answers");
    EXPECT_LE(end - first, SiteClient::kMaxListedSpans);
    pb::Inventory inventory;
    for (SpanId span = std::max(first, kStart); span < std::min(end, std::max(End(), set_back_at)); ++span) {
      if (span >= off.first && span < off.second) continue;
      for (const std::string& host : hosts) {
        if (!unsealed.contains({host, span})) ++(*inventory.mutable_seals())[span];
        if (std::ranges::count(wanted, host) == 0) continue;
        pb::Piece& piece = *inventory.add_pieces();
        piece.set_host(host);
        piece.set_span(span);
        piece.set_source(static_cast<uint32_t>(source));
        piece.add_batches(0);
        piece.set_sealed_batches(unsealed.contains({host, span}) ? 0 : 1);
        piece.set_lossy(lossy.contains({host, span}));
        piece.set_content(source == Source::kExporter ? 1 : 0);
        if (span >= set_back_to && span < std::min(End(), set_back_at))
          (*inventory.add_pieces() = piece).set_boot(1);
      }
    }
    for (const auto& [added_at, piece] : further) {
      if (piece.span() >= first && piece.span() < end) *inventory.add_pieces() = piece;
    }
    Listing listing;
    listing.Merge(0, inventory);
    listing.unreachable = unreachable;
    listing.unreachable_machines = unreachable.size();
    return listing;
  }

  Listing ListChanges(Micros within) override {
    Listing listing = {.unreachable = unreachable, .unreachable_machines = unreachable.size()};
    for (SpanId span = End() - 1 - within / kSpanLength; span < End(); ++span)
      listing.changed_minutes.insert(span - span % Pass::kWindowSpans);
    for (const auto& [added_at, piece] : further) {
      if (clock.Now() - added_at <= within)
        listing.changed_minutes.insert(piece.span() - piece.span() % Pass::kWindowSpans);
    }
    return listing;
  }

  // Another piece of the first host's span arrives.
  void AddPiece(SpanId span, bool complete) {
    pb::Piece& piece = further.emplace_back(clock.Now(), pb::Piece()).second;
    piece.set_host(hosts[0]);
    piece.set_span(span);
    piece.set_boot(further.size() + 1);
    piece.set_source(static_cast<uint32_t>(source));
    piece.add_batches(0);
    piece.set_sealed_batches(1);
    piece.set_lossy(!complete);
    piece.set_content(source == Source::kExporter ? 1 : 0);
  }

  HostSpan ReadHostSpan(const Listing& listing, const Catalog& catalog, HostId host, SpanId span) override {
    EXPECT_EQ(listing.StateOf(span, catalog.host(host).name()), SpanState::kComplete);
    if (unreadable.contains({catalog.host(host).name(), span})) throw Error("no copy can be read");
    ++reads;
    on_read();
    if (host == 0) catalog_versions.push_back(catalog.data().version());
    return {
        .host = host,
        .span = span,
        .owners = {{}},
        .channels = {
            {.inbound = true, .service = 0, .peers = {{}}, .requests = std::vector<Message>(connections)}}};
  }

  HostSpan ReadRecorded(const Listing& /*listing*/, const Catalog& /*catalog*/, HostId host, SpanId span,
                        Source from) override {
    HostSpan records = {.host = host, .span = span, .owners = {{}}};
    if (has_visitors)
      records.other.push_back({.kind = OtherTraffic::Kind::kOutside,
                               .inbound = true,
                               .service = 0,
                               .peer_address = Address::FromV4(from == source ? span : span + kStart),
                               .count = 1});
    return records;
  }

  std::vector<pb::AgentState> Agents() override {
    std::vector<pb::AgentState> agents(down || forgot_agents ? 0 : hosts.size());
    for (size_t i = 0; i < agents.size(); ++i) {
      agents[i].set_host(hosts[i]);
      agents[i].set_last_sealed_span(End() - 1);
    }
    return agents;
  }

  // The agents start again, and seal a second piece of each span that they pass again.
  void SetClocksBack(Micros step) {
    set_back_at = End();
    sealed_after += step;
    set_back_to = End();
  }

  SpanId End() const { return std::min(cut_at, SpanOf(clock.Now() - sealed_after)); }

  ReplyTrialsByClient ReadReplyTrials(const Catalog& /*catalog*/, SpanId /*span*/,
                                      std::span<const HostId> /*clients*/) override {
    return {};
  }

  const Clock& clock;
  std::vector<std::string> hosts;
  Source source = Source::kAgent;
  std::vector<std::pair<Micros, pb::Piece>> further;  // with the time of arrival
  std::vector<std::string> unreachable;
  bool down = false;
  bool forgot_agents = false;
  bool has_visitors = false;                           // a new client in each span, for each source
  SpanId cut_at = std::numeric_limits<SpanId>::max();  // no span has arrived from this one on
  std::pair<SpanId, SpanId> off;                       // nothing was recorded from the first until the second
  SpanId set_back_at = 0, set_back_to = 0;
  std::function<void()> on_read = [] {};
  size_t connections = 0;
  Micros sealed_after = kSealGrace;
  std::set<std::pair<std::string, SpanId>> unsealed, lossy, unreadable;
  std::atomic<int> reads = 0;
  std::vector<uint32_t> catalog_versions;  // for each of host 0's spans
};

// Host 0 is in site east, and host 1 in west.
class Detecting : public testing::Test {
 protected:
  struct Detector {
    Detector(const Sites& sites, const Clock& clock)
        : workload(clock), scanner(sites, workload, clock, metrics, [] {}) {
      for (const auto& [name, site] : sites) rereaders.emplace_back(name, *site, workload, clock);
    }
    Metrics metrics;
    Workload workload;
    Scanner scanner;
    std::vector<Rereader> rereaders;
  };

  Detecting() {
    sites_["east"] = std::make_unique<ScriptedSite>(clock_, std::vector<std::string>{"h0"});
    sites_["west"] = std::make_unique<ScriptedSite>(clock_, std::vector<std::string>{"h1"});
    ChangeLeader();
    detectors_.try_emplace("d1", sites_, clock_);
  }

  ScriptedSite& site(const std::string& name) { return static_cast<ScriptedSite&>(*sites_.at(name)); }

  // The new leader has only what was saved.
  void ChangeLeader() {
    pb::Catalog catalog = controller::SmallCatalog(2);
    catalog.mutable_hosts(1)->set_site("west");
    counted_ = saved_;
    late_ = {};
    leader_.emplace(clock_, ++term_, 1, std::make_shared<const Catalog>(catalog), LastCounted());
  }

  void Save() {
    saved_ = counted_;
    leader_->SetSaved(LastCounted());
  }

  std::vector<SpanId> LastCounted() const {
    std::vector<SpanId> last;
    for (const auto& spans : counted_) last.push_back(spans.empty() ? -1 : kStart + spans.back());
    return last;
  }

  // Until `after` past the end of the given span, counted from kStart.
  void RunThrough(SpanId span, Micros after = 4 * kSecond) {
    while (clock_.Now() < SpanStart(kStart + span + 1) + after) {
      clock_.Advance(250 * kMillisecond);
      for (auto& [name, detector] : detectors_) {
        detector.scanner.Step();
        for (Rereader& rereader : detector.rereaders) rereader.Step();
        if (!leader_up_) continue;
        pb::SyncRequest request = detector.workload.MakeRequest();
        request.set_clock_us(clock_.Now());
        detector.workload.TakeReply(leader_->Sync(name, std::move(request)));
      }
      leader_->Rebalance();
      for (const pb::DividedReport& report : leader_->TakeReports())
        (report.late() ? late_ : counted_)[report.host()].push_back(report.span() - kStart);
    }
  }

  static std::vector<SpanId> AllThrough(SpanId last) {
    std::vector<SpanId> spans(last + 1);
    std::iota(spans.begin(), spans.end(), 0);
    return spans;
  }

  ManualClock clock_{SpanStart(kStart)};
  Sites sites_;
  uint64_t term_ = 0;
  std::optional<Dispatcher> leader_;
  bool leader_up_ = true;
  std::map<std::string, Detector> detectors_;
  std::array<std::vector<SpanId>, 2> counted_, saved_, late_;
};

TEST_F(Detecting, ReportsASpanAsSoonAsItIsSealedEverywhere) {
  RunThrough(2, kSealGrace + kSealSpread);
  EXPECT_EQ(counted_[0], AllThrough(2));
  EXPECT_EQ(counted_[1], AllThrough(2));
}

TEST_F(Detecting, WaitsBrieflyForAnotherSitesReplyTrials) {
  site("west").unsealed.insert({"h1", kStart + 2});
  RunThrough(2, Scanner::kLongestWait - 250 * kMillisecond);
  EXPECT_EQ(counted_[0], AllThrough(1));
  RunThrough(2, Scanner::kLongestWait);
  EXPECT_EQ(counted_[0], AllThrough(2));
}

TEST_F(Detecting, WaitsJustAsLongForAHostThatIsNotItsOwn) {
  site("west").hosts.emplace_back("other");
  site("west").unsealed.insert({"other", kStart + 2});
  RunThrough(2, Scanner::kLongestWait - 250 * kMillisecond);
  EXPECT_EQ(counted_[0], AllThrough(1));
  RunThrough(2, Scanner::kLongestWait);
  EXPECT_EQ(counted_[0], AllThrough(2));
}

TEST_F(Detecting, NeverReadsAnIncompleteSpan) {
  site("east").unsealed.insert({"h0", kStart + 1});
  site("east").lossy.insert({"h0", kStart + 3});
  RunThrough(4);
  EXPECT_THAT(counted_[0], ElementsAre(0, 2, 4));
}

TEST_F(Detecting, AnIncompleteSpanStillTellsWhoCalled) {
  site("east").has_visitors = true;
  site("east").unsealed.insert({"h0", kStart + 1});
  site("east").lossy = {{"h0", kStart + 3}, {"h0", kStart + 4}, {"h0", kStart + 5}};
  RunThrough(5);
  EXPECT_EQ(counted_[0], AllThrough(4));
  EXPECT_EQ(site("east").reads, 2);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre(0));
}

TEST_F(Detecting, TheLastRecordsOfADeadAgentAreReadInTheEnd) {
  site("east").has_visitors = true;
  site("east").unsealed.insert({"h0", kStart + 2});
  site("east").cut_at = kStart + 3;
  RunThrough(2 + Pass::kLongestBacklog + 2 * Pass::kWindowSpans);
  EXPECT_EQ(counted_[0], AllThrough(2));
}

TEST_F(Detecting, ABacklogThatComesLateIsAnalysedFromItsStart) {
  site("east").cut_at = kStart + 2;
  RunThrough(28);
  site("east").cut_at = std::numeric_limits<SpanId>::max();
  RunThrough(30);
  EXPECT_EQ(counted_[0], AllThrough(30));
  EXPECT_EQ(site("east").reads, 31);
}

TEST_F(Detecting, ABacklogTooOldToTestStillTellsWhoCalled) {
  site("east").has_visitors = true;
  RunThrough(1);
  detectors_.clear();
  RunThrough(300);
  detectors_.try_emplace("d2", sites_, clock_);
  RunThrough(306);
  EXPECT_EQ(counted_[0], AllThrough(306));
  EXPECT_LT(site("east").reads, 150);
}

TEST_F(Detecting, AHostThatWasOffForADayIsAnalysedAgain) {
  RunThrough(1);
  site("east").off = site("west").off = {kStart + 2, kStart + 2 + Pass::kLongestUnread};
  clock_.Advance(kDay);
  RunThrough(Pass::kLongestUnread + 100);
  EXPECT_EQ(counted_[0].size(), 101);
}

TEST_F(Detecting, AHostWithASlowClockIsAnalysed) {
  site("west").sealed_after = 15 * kMinute;
  RunThrough(220);
  EXPECT_EQ(counted_[1], AllThrough(40));
}

TEST_F(Detecting, ALateSpanIsStillTaken) {
  site("east").unsealed.insert({"h0", kStart + 1});
  RunThrough(1);
  site("east").unsealed.clear();
  RunThrough(2);
  EXPECT_EQ(counted_[0], AllThrough(2));
}

TEST_F(Detecting, FollowsSpansThatAreAlwaysSealedMinutesLate) {
  site("west").sealed_after = 8 * kMinute;
  RunThrough(130);
  EXPECT_EQ(counted_[0], AllThrough(130));
  EXPECT_EQ(counted_[1], AllThrough(34));
  EXPECT_LT(detectors_.at("d1").scanner.lag(), kSpanLength);
}

TEST_F(Detecting, AnUnreadableSpanIsTriedAgainAndInTheEndSkipped) {
  site("east").unreadable = {{"h0", kStart + 1}, {"h0", kStart + 5}};
  RunThrough(3);
  EXPECT_THAT(counted_[0], ElementsAre(0));
  site("east").unreadable.erase({"h0", kStart + 1});
  RunThrough(20);
  EXPECT_EQ(counted_[0].size(), 20);
  EXPECT_EQ(counted_[1], AllThrough(20));
}

TEST_F(Detecting, ALostSiteStallsNoOtherAndCatchesUp) {
  RunThrough(1);
  site("west").down = true;
  RunThrough(60, kSealGrace + kSealSpread);
  EXPECT_EQ(counted_[0], AllThrough(60));
  site("west").down = false;
  RunThrough(62);
  EXPECT_EQ(counted_[1], AllThrough(62));
}

TEST_F(Detecting, ANewLeaderGetsTheUnsavedReportsWithoutAnyRereading) {
  RunThrough(1);
  Save();
  RunThrough(5);
  ChangeLeader();
  RunThrough(6);
  EXPECT_EQ(counted_[0], AllThrough(6));
  EXPECT_EQ(site("east").reads, 7);
}

TEST_F(Detecting, ALongTimeWithoutALeaderLosesNothing) {
  RunThrough(1);
  leader_up_ = false;
  RunThrough(50);
  ChangeLeader();
  leader_up_ = true;
  RunThrough(54);
  EXPECT_EQ(counted_[0], AllThrough(54));
}

TEST_F(Detecting, ADeadDetectorsWorkIsDoneOnceEvenIfTheLeaderThenDies) {
  RunThrough(1);
  Save();
  RunThrough(4);
  detectors_.clear();
  detectors_.try_emplace("d2", sites_, clock_);
  RunThrough(8);
  EXPECT_EQ(counted_[0], AllThrough(8));
  ChangeLeader();
  RunThrough(10);
  EXPECT_EQ(counted_[0], AllThrough(10));
}

TEST_F(Detecting, AHostThatMovesIsCountedOnce) {
  site("east").connections = site("west").connections = 60'000;
  RunThrough(2);
  detectors_.try_emplace("d2", sites_, clock_);
  RunThrough(6);
  EXPECT_EQ(detectors_.at("d2").workload.view().cursors.size(), 1);
  EXPECT_EQ(counted_[0], AllThrough(6));
  EXPECT_EQ(counted_[1], AllThrough(6));
}

TEST_F(Detecting, ABacklogIsReadWithTheCatalogOfItsTime) {
  pb::Catalog before = controller::SmallCatalog(2);
  before.mutable_hosts(1)->set_site("west");
  before.set_version(7);
  pb::Catalog after = before;
  after.set_version(8);
  after.mutable_applied()->set_seconds(SpanStart(kStart + 2) / kSecond + 1);
  clock_.Advance(4 * kSpanLength);
  leader_->SetCatalog(std::make_shared<const Catalog>(after), {before});
  RunThrough(4);
  EXPECT_THAT(site("east").catalog_versions, ElementsAre(7, 7, 7, 8, 8));
}

TEST_F(Detecting, HoldsStopWhereRecordsCannotBeReadThoughTheDetectorLives) {
  RunThrough(2);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre());
  site("east").unreadable = {{"h0", kStart + 3}, {"h0", kStart + 4}, {"h0", kStart + 5}};
  RunThrough(5);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre(0));
  EXPECT_THAT(leader_->UnreadHosts("west"), ElementsAre());
  EXPECT_EQ(detectors_.at("d1").metrics.Problems()["records"], "no copy can be read");
  site("east").unreadable.clear();
  RunThrough(6);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre());
}

TEST_F(Detecting, ADetectorThatHasLostItsHostsKeepsNoProblemOfTheirs) {
  site("east").down = true;
  RunThrough(2);
  Detector& detector = detectors_.at("d1");
  ASSERT_TRUE(detector.metrics.Problems().contains("records"));
  pb::Catalog catalog = controller::SmallCatalog(2);
  for (auto& service : *catalog.mutable_services()) service.set_retired(true);
  for (auto& host : *catalog.mutable_hosts()) host.set_retired(true);
  catalog.set_version(9);
  leader_->SetCatalog(std::make_shared<const Catalog>(catalog));
  RunThrough(4);
  EXPECT_FALSE(detector.metrics.Problems().contains("records"));
}

TEST_F(Detecting, HoldsOutlastOneIncompleteSpanButNotTwo) {
  site("east").lossy = {{"h0", kStart + 2}, {"h0", kStart + 3}};
  RunThrough(3, kSealGrace + kSealSpread);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre());
  RunThrough(3, kSealGrace + kSealSpread + 3 * kSecond);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre(0));
}

TEST_F(Detecting, ANewLeaderAllowsNoHoldUntilADetectorVouches) {
  RunThrough(2, 3 * kSecond);
  ChangeLeader();
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre(0));
  RunThrough(2, 3 * kSecond + 1);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre());
}

TEST_F(Detecting, HoldsStopInTimeForThePlansToGetOutWithinFiveSeconds) {
  RunThrough(2);
  clock_.Advance(5 * kSecond - controller::PlanBoard::kFreshness);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre(0));
  EXPECT_FALSE(leader_->HasDetectors());
}

TEST_F(Detecting, LagGrowsWhileAReadIsStuck) {
  RunThrough(1);
  Micros lag = 0;
  site("east").on_read = [&] {
    clock_.Advance(kMinute);
    lag = detectors_.at("d1").scanner.lag();
  };
  RunThrough(2);
  EXPECT_GE(lag, kMinute);
}

TEST_F(Detecting, ASecondCollectorsPieceIsReadThoughTheFirstsWasIncomplete) {
  site("east").source = Source::kExporter;
  site("east").has_visitors = true;
  site("east").lossy = {{"h0", kStart + 2}, {"h0", kStart + 3}};
  RunThrough(20);
  EXPECT_THAT(late_[0], ElementsAre());
  site("east").AddPiece(kStart + 2, /*complete=*/true);
  site("east").AddPiece(kStart + 4, /*complete=*/true);  // the twin of one that was tested
  RunThrough(50);
  EXPECT_THAT(late_[0], ElementsAre(2));
  EXPECT_EQ(counted_[0], AllThrough(50));
}

TEST_F(Detecting, AnExportersPieceIsReadAfterAnAgentsIncompleteOneOfTheSameSize) {
  site("east").has_visitors = true;
  site("east").lossy = {{"h0", kStart + 2}, {"h0", kStart + 3}};
  const auto add_exported = [&](SpanId span) {
    site("east").AddPiece(span, /*complete=*/true);
    site("east").further.back().second.set_source(static_cast<uint32_t>(Source::kExporter));
  };
  RunThrough(20);
  add_exported(kStart + 2);
  add_exported(kStart + 4);  // the agent's is complete
  RunThrough(50);
  EXPECT_THAT(late_[0], ElementsAre(2));

  add_exported(kStart + 3);
  detectors_.clear();
  detectors_.try_emplace("d2", sites_, clock_);
  RunThrough(70);
  EXPECT_THAT(late_[0], testing::Contains(3));
}

TEST_F(Detecting, BothSourcesAreReadWhereNeitherIsComplete) {
  site("east").has_visitors = true;
  site("east").lossy = {{"h0", kStart + 2}, {"h0", kStart + 22}};
  RunThrough(20);
  for (const SpanId span : {kStart + 2, kStart + 4, kStart + 22}) {  // the last comes before its turn
    site("east").AddPiece(span, /*complete=*/false);
    site("east").further.back().second.set_source(static_cast<uint32_t>(Source::kExporter));
  }
  RunThrough(50);
  EXPECT_THAT(late_[0], testing::UnorderedElementsAre(2, 22));
}

TEST_F(Detecting, ARecordThatIsAnHourLateIsReadAndOutlastsTheLeader) {
  site("east").has_visitors = true;
  RunThrough(720);
  Save();
  site("east").AddPiece(kStart + 1, /*complete=*/false);
  RunThrough(730);
  EXPECT_THAT(late_[0], ElementsAre(1));
  ChangeLeader();
  RunThrough(731);
  EXPECT_THAT(late_[0], ElementsAre(1));
}

TEST_F(Detecting, ANewDetectorReadsOnceAllThatHasLatelyComeBehindItsPosition) {
  site("east").has_visitors = true;
  RunThrough(30);
  site("east").AddPiece(kStart + 1, /*complete=*/false);
  detectors_.clear();
  detectors_.try_emplace("d2", sites_, clock_);
  RunThrough(50);
  EXPECT_THAT(late_[0], testing::UnorderedElementsAreArray(AllThrough(30)));
}

TEST_F(Detecting, ANewDetectorReadsASlowClocksFirstPieceOfAnOldSpan) {
  site("east").has_visitors = true;
  site("east").off = {kStart, kStart + 400};
  RunThrough(420);
  detectors_.clear();
  detectors_.try_emplace("d2", sites_, clock_);
  RunThrough(440);
  late_ = {};
  site("east").AddPiece(kStart + 1, /*complete=*/true);
  RunThrough(460);
  EXPECT_THAT(late_[0], ElementsAre(1));
}

TEST_F(Detecting, RecordsThatAHostSendsToItsFormerSiteAreRead) {
  site("east").has_visitors = true;
  RunThrough(20);
  pb::Catalog moved = controller::SmallCatalog(2);
  for (auto& host : *moved.mutable_hosts()) host.set_site("west");
  moved.set_version(9);
  leader_->SetCatalog(std::make_shared<const Catalog>(moved));
  RunThrough(23);
  site("east").cut_at = kStart + 24;
  site("west").hosts.emplace_back("h0");
  for (SpanId span = 0; span < 23; ++span) site("west").unsealed.insert({"h0", kStart + span});
  RunThrough(40);
  EXPECT_THAT(late_[0], testing::UnorderedElementsAre(21, 22, 23));
  EXPECT_EQ(counted_[0].back(), 40);
}

TEST_F(Detecting, ANewMapGetsTheClientsOfTheTimeBeforeIt) {
  site("east").has_visitors = true;
  detectors_.clear();
  RunThrough(720);
  detectors_.try_emplace("d2", sites_, clock_);
  RunThrough(760);
  std::set<SpanId> told(late_[0].begin(), late_[0].end());
  told.insert(counted_[0].begin(), counted_[0].end());
  EXPECT_THAT(told, testing::ElementsAreArray(AllThrough(760)));
}

using KnownIssue = Detecting;

TEST_F(KnownIssue, ANewMapGetsTheEarlierClientsThoughItsDetectorRestarts) {
  site("east").has_visitors = true;
  detectors_.clear();
  RunThrough(720);
  detectors_.try_emplace("d2", sites_, clock_);
  RunThrough(721);
  detectors_.clear();
  detectors_.try_emplace("d3", sites_, clock_);
  RunThrough(760);
  EXPECT_THAT(counted_[0], testing::Contains(760));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(late_[0], testing::Contains(300)), "300");
}

TEST_F(Detecting, AStoppedAgentsBacklogIsReadThoughTheCollectorsHaveForgottenIt) {
  site("east").has_visitors = site("east").forgot_agents = true;
  site("east").cut_at = kStart + 5;
  RunThrough(1);
  detectors_.clear();
  RunThrough(720);
  detectors_.try_emplace("d2", sites_, clock_);
  RunThrough(740);
  EXPECT_THAT(late_[0], testing::IsSupersetOf({2, 3, 4}));
}

TEST_F(Detecting, ADeadAgentsUnsealedSpanIsReadThoughAllHaveForgottenIt) {
  site("east").has_visitors = site("east").forgot_agents = true;
  site("east").unsealed.insert({"h0", kStart + 2});
  site("east").cut_at = kStart + 3;
  RunThrough(5);
  detectors_.clear();
  detectors_.try_emplace("d2", sites_, clock_);
  RunThrough(2 + Pass::kLongestBacklog + 2 * Pass::kWindowSpans);
  EXPECT_THAT(late_[0], testing::Contains(2));
}

TEST_F(Detecting, APositionThatWasSavedWhileTheClocksWereAheadIsVoid) {
  saved_[0] = {1440};
  ChangeLeader();
  RunThrough(2);
  leader_->SetSaved({kStart + 1440, -1});
  RunThrough(5);
  EXPECT_THAT(counted_[0], ElementsAre(1440, 0, 1, 2, 3, 4, 5));
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre());
}

TEST_F(Detecting, ADetectorDropsTheReportsThatItMadeWhileTheClocksWereAhead) {
  RunThrough(0, 0);
  Workload& workload = detectors_.at("d1").workload;
  pb::HostReport report;
  report.set_span(SpanOf(clock_.Now() + 2 * kHour));
  workload.Finish(workload.view().cursors.at(0), report, /*portion=*/{}, /*records=*/0, /*read_for=*/0);
  RunThrough(5);
  EXPECT_EQ(counted_[0], AllThrough(5));
}

TEST_F(Detecting, ASpanThatWasPassedOverIsReadWhenItComes) {
  site("east").has_visitors = true;
  site("east").off = {kStart + 2, kStart + 3};
  RunThrough(20);
  site("east").AddPiece(kStart + 2, /*complete=*/true);
  RunThrough(30);
  EXPECT_THAT(late_[0], ElementsAre(2));
}

TEST_F(Detecting, SpansOnTwoCollectorsThatAreOutOfReachAreWaitedFor) {
  RunThrough(1);
  site("east").unreachable = {"c1", "c2"};
  site("east").off = {kStart + 2, kStart + 20};
  RunThrough(40);
  site("east").unreachable.clear();
  site("east").off = {};
  RunThrough(44);
  EXPECT_EQ(counted_[0], AllThrough(44));
}

TEST_F(Detecting, IfThoseStayAwayTheHostGoesOnAndTheyAreReadLater) {
  site("east").has_visitors = true;
  RunThrough(1);
  site("east").unreachable = {"c1", "c2"};
  site("east").off = {kStart + 2, kStart + 4};
  RunThrough(400);
  EXPECT_EQ(counted_[0].size(), 399);
  site("east").unreachable.pop_back();
  site("east").off = {};
  RunThrough(415);
  EXPECT_THAT(late_[0], ElementsAre(2, 3));
}

TEST_F(Detecting, AHostWhoseClockIsSetBackStillTellsWhoCalled) {
  site("west").has_visitors = true;
  RunThrough(40);
  site("west").SetClocksBack(2 * kMinute);
  RunThrough(72);
  EXPECT_EQ(late_[1].size(), 24);
  EXPECT_EQ(counted_[1], AllThrough(48));
}

}  // namespace
}  // namespace ripplemap::detector
