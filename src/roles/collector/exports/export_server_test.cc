#include "roles/collector/exports/export_server.h"

#include <sys/socket.h>

#include "clients/collector/flow_query.h"
#include "formats/netflow/ingest/testing/assembler_fixture.h"
#include "formats/records/export_boot.h"
#include "formats/sums/host_sum.h"
#include "plumbing/base/endpoint.h"
#include "roles/collector/exports/ended_runs.h"
#include "roles/collector/exports/site_intake.h"
#include "roles/collector/testing/test_site.h"

namespace ripplemap::netflow {
namespace {

// The first of three collectors takes exports, on a real socket. Their delay is too long for any seal.
class Exporting : public testing::Test {
 protected:
  static constexpr uint64_t kRun = uint64_t{1} << 63;

  Exporting() {
    pb::Catalog catalog;
    ParseYaml("{hosts: [{name: b, addresses: [10.0.0.2]}], services: [{name: s, port: 80, hosts: [b]}]}", "",
              catalog);
    catalog_ = std::make_shared<const Catalog>(catalog);
    EXPECT_TRUE(Eventually([&] {
      return std::ranges::all_of(client_.Collectors(), [](const auto& one) { return one.state.caught_up(); });
    }));
  }

  Outbox::Append AppendAt(size_t position) {
    return std::bind_front(&Collector::Append, &site_.collector(position));
  }

  void Start(const Outbox::Append& append, uint32_t delay_seconds = 0) {
    pb::FlowExports config;
    ParseYaml(
        fmt::format("{{listen: '127.0.0.1:{}', exporters: [{{address: 127.0.0.1, hosts: [b]}}]}}", port_), "",
        config);
    config.mutable_exporters(0)->set_delay_seconds(delay_seconds);
    server_.emplace(config, folder_.path(),
                    ExportServer::Parts{clock_, metrics_, drops_, append, own_intake_, {}, kRun});
  }

  void Send(uint16_t connections) {
    std::string records;
    const std::string now = Bytes(clock_.Now() / kMillisecond, 8);
    for (uint16_t i = 0; i < connections; ++i) {
      records += Bytes(kA, 4) + Bytes(kB, 4) + Bytes(sent_ + i + 1, 2) + Bytes(80, 2) + Bytes(6, 1) +
                 Bytes(kWhole, 1) + now + now + Bytes(1, 4);
    }
    const std::string message = BuildMessage({.protocol = kIpfix,
                                              .sequence = std::exchange(sent_, sent_ + connections),
                                              .export_time = clock_.Now()},
                                             TemplateSet(256, kFields) + Set(256, records));
    const sockaddr_in to{
        .sin_family = AF_INET, .sin_port = htons(port_), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    CheckSystem(sendto(sender_.get(), message.data(), message.size(), 0,
                       reinterpret_cast<const sockaddr*>(&to), sizeof to),
                "send");
  }

  // Of the unjudged flows, how many these collectors all have.
  size_t HeldBy(const std::vector<size_t>& positions) try {
    size_t flows = 0;
    const Listing listing = client_.List(first_, first_ + SiteClient::kMaxListedSpans);
    for (const auto& [key, copies] : listing.host_spans) {
      if (key.second != kIntakeHost) continue;
      for (PieceCopies piece : copies.pieces) {
        std::erase_if(piece.holders, [&](const auto& entry) {
          return entry.first == 0 || !std::ranges::includes(entry.second, positions);
        });
        for (const Batch& batch : client_.ReadPiece(piece)) {
          for (const std::string& part : SplitFlowRows(batch.notes)) flows += ReadFlowRowsHead(part).flows;
        }
      }
    }
    return flows;
  } catch (const Error&) {
    return 0;
  }

  size_t Queried(bool partial = false) {
    size_t flows = 0;
    QueryFlows({{"site", links_}}, {.until = SpanStart(kMaxSpan), .partial = partial},
               [&](const Batch& batch, bool) {
                 EXPECT_EQ(batch.header.piece.host, "b");
                 flows += batch.flows.size();
               });
    return flows;
  }

  // What the collector does with the runs that it finds. Returns how many flows it judges.
  size_t StepAt(size_t position, uint64_t own_run, Micros silence) {
    const auto outbox = std::make_shared<Outbox>(AppendAt(position), site_.metrics(position), "test");
    SiteIntake site(links_, links_[position].name);
    size_t flows = 0;
    const RunJudge judge = {
        site,
        [&] { return std::vector{catalog_->data()}; },
        {},
        [&](std::string batch) { outbox->Send(std::make_shared<const std::string>(std::move(batch))); },
        [&] { outbox->AwaitStored({}); }};
    ManualClock clock(SystemClock().Now());
    EndedRuns runs({clock, std::bind_front(&Collector::ListOwn, &site_.collector(position)), site,
                    [&](uint64_t run, SpanId last) { flows += FinishRun(judge, run, last); },
                    std::bind_front(&Collector::ReportUnlistedExports, &site_.collector(position))},
                   files_.path() / std::to_string(position), own_run, /*patience=*/kMinute);
    runs.Step();
    clock.Advance(silence);
    runs.Step();
    return flows;
  }

  SkewedClock clock_;
  const SpanId first_ = SpanOf(SystemClock().Now());
  const uint16_t port_ = FreePorts(1).front();
  const Descriptor sender_{socket(AF_INET, SOCK_DGRAM, 0)};
  uint32_t sent_ = 0;
  TemporaryFolder folder_;
  TemporaryFolder files_;
  Metrics metrics_;
  Drops drops_{metrics_};
  std::shared_ptr<const Catalog> catalog_;
  Authority authority_;
  TestSite site_{authority_};
  CollectorSet links_ = site_.Dial({Role::kDetector, "detector"});
  SiteClient client_{links_};
  SiteIntake own_intake_{links_, links_[0].name};
  std::optional<ExportServer> server_;
};

TEST_F(Exporting, AStopJudgesWhatWaitsAndLeavesNothingToTheNextRun) {
  Start(AppendAt(0));
  server_->ConfirmCatalog(catalog_, SystemClock().Now());
  Send(10);
  ASSERT_TRUE(Eventually([&] { return HeldBy({0}) == 10; }));
  EXPECT_EQ(Queried(), 0);
  server_.reset();
  EXPECT_EQ(Queried(), 10);
  EXPECT_EQ(StepAt(0, kRun | ~kBitsOfLog, 0), 0);
  const FlowQueryReport report = SumFlows("site", links_, {.until = SpanStart(kMaxSpan)},
                                          [](const std::string& host, auto&&...) { EXPECT_EQ(host, "b"); });
  EXPECT_EQ(report.pieces, 1);
}

TEST_F(Exporting, PastAHungDiskTwoPeersGetTheFlowsAndJudgeThemOnceTheMachineIsLost) {
  Start(AppendAt(0));
  site_.disk(0).StallSyncs(true);
  Send(10);
  EXPECT_TRUE(Eventually([&] { return HeldBy({1, 2}) == 10; }));
  Send(10);
  EXPECT_TRUE(Eventually([&] { return HeldBy({1, 2}) == 20; }));
  server_.reset();  // it has had no catalog
  site_.Crash(0);
  EXPECT_EQ(StepAt(1, /*own_run=*/0, kMinute - kSecond), 0);
  EXPECT_EQ(StepAt(1, /*own_run=*/0, kMinute), 20);
  EXPECT_EQ(StepAt(2, /*own_run=*/0, kMinute), 0);
  EXPECT_EQ(Queried(), 20);
}

TEST_F(Exporting, WithoutAPeerTheOwnDiskKeepsTheFlowsForTheNextRun) {
  for (const size_t peer : {1, 2}) site_.Crash(peer);
  ASSERT_TRUE(Eventually([&] { return site_.collector(0).State().alone(); }));
  Start(AppendAt(0));
  Send(10);
  ASSERT_TRUE(
      Eventually([&] { return HeldBy({0}) == 10 && metrics_.Problems().contains("exported flows"); }));
  server_.reset();
  site_.Crash(0);
  for (const size_t position : {0, 1, 2}) site_.Start(position);
  ASSERT_TRUE(Eventually([&] {
    return std::ranges::all_of(client_.Collectors(), [](const auto& one) { return one.state.caught_up(); });
  }));
  EXPECT_EQ(StepAt(0, kRun | ~kBitsOfLog, 0), 10);
  EXPECT_EQ(Queried(), 10);
}

TEST_F(Exporting, WithoutAPeerTheFlowsAreStillListedAfterTheirDelay) {
  for (const size_t peer : {1, 2}) site_.Crash(peer);
  ASSERT_TRUE(Eventually([&] { return site_.collector(0).State().alone(); }));
  Start(AppendAt(0), /*delay_seconds=*/1);
  server_->ConfirmCatalog(catalog_, SystemClock().Now());
  for (const size_t flows : {10, 20}) {
    Send(10);
    EXPECT_TRUE(Eventually([&] {
      clock_.skew += kSecond / 10;
      return Queried(/*partial=*/true) == flows;
    }));
  }
}

TEST_F(Exporting, AQuerySaysThatStoredFlowsAreOverdueUntilAPeerHasJudgedThem) {
  Start(AppendAt(0));
  site_.disk(0).StallSyncs(true);
  Send(10);
  ASSERT_TRUE(Eventually([&] { return HeldBy({1, 2}) == 10; }));
  clock_.skew += 30 * kSecond;  // it has had no catalog
  EXPECT_LE(server_->FirstOverdueSpan().value_or(kMaxSpan), first_);
  server_.reset();
  site_.Crash(0);
  const auto says_so = [&](Micros until) {
    const FlowQueryReport report = QueryFlows({{"site", links_}}, {.until = until}, [](auto&&...) {});
    return std::ranges::any_of(report.notes, [](const auto& note) { return note.starts_with("Exported"); });
  };
  EXPECT_EQ(StepAt(1, /*own_run=*/0, 10 * kSecond), 0);
  EXPECT_TRUE(says_so(SpanStart(kMaxSpan)));
  EXPECT_FALSE(says_so(SpanStart(first_) - kHour));
  EXPECT_EQ(StepAt(1, /*own_run=*/0, kMinute), 10);
  EXPECT_FALSE(says_so(SpanStart(kMaxSpan)));
}

TEST_F(Exporting, WhatNoDiskTookIsCountedOnceByTheNextRun) {
  const auto run = [&](const Outbox::Append& append, uint16_t connections) {
    Start(append);
    Send(connections);
    // What a run counts only as it stops is left for the next to show.
    const auto& flows =
        metrics_.Counter("export_flows_total", "Flow records decoded.", {{"exporter", "127.0.0.1"}});
    EXPECT_TRUE(Eventually([&] { return flows.Value() == sent_; }));
    server_.reset();
    return drops_.Totals().at(Drops::NameOf(Drop::kCollectorDown));
  };
  const auto store = [](const std::string&, const auto& done, const auto&) { done(""); };
  Start(store);
  for (const uint16_t connections : {1, 2, 3}) Send(connections);  // these show how it numbers
  server_.reset();
  EXPECT_EQ(run([](const std::string&, const auto& done, const auto&) { done("no disk"); }, 7), 0);
  EXPECT_EQ(run(store, 1), 7);
  EXPECT_EQ(run(store, 1), 7);
}

// The intake's thread gets no further, as if it had no CPU.
TEST_F(Exporting, AnOverloadIsShownWhileItLasts) {
  std::atomic<bool> stuck = false;
  Start([&](const std::string&, const auto& done, const auto&) {
    stuck.wait(true);
    done("");
  });
  stuck = true;
  EXPECT_TRUE(Eventually([&] {
    for (int i = 0; i < 50; ++i) Send(1800);
    return metrics_.Problems().contains("overload") &&
           metrics_.OutsideProblems()["dropped exports"].ends_with("(socket full)");
  }));
  stuck = false;
  stuck.notify_all();
  server_.reset();
}

}  // namespace
}  // namespace ripplemap::netflow
