#include <future>

#include "formats/records/testing/sample_catalog.h"
#include "plumbing/base/testing.h"
#include "roles/collector/testing/site_fixture.h"

namespace ripplemap {
namespace {

class Reading : public SiteFixture {
 protected:
  SpanState State() {
    EXPECT_TRUE(Acknowledged());
    return ListAll().StateOf(span_, "h0");
  }

  size_t CountReplyTrials(const std::vector<HostId>& clients = {0, 1, 2, 3, 4, 5, 6, 7, 8}) {
    size_t count = 0;
    for (const auto& [client, trials] : client_.ReadReplyTrials(catalog_, span_, clients))
      count += trials.replies.size();
    return count;
  }

  void Append(const Batch& batch) {
    std::promise<std::string> result;
    site_.collector(0).Append(EncodeBatch(batch), [&](const std::string& error) { result.set_value(error); });
    EXPECT_EQ(result.get_future().get(), "");
  }

  const Catalog catalog_ = SampleCatalog();
};

TEST_F(Reading, ASpanIsCompleteOnlyWithItsSealAndEveryBatch) {
  agent_.Send({.piece = {span_}, .index = 0});
  EXPECT_EQ(State(), SpanState::kPending);
  agent_.Send({.piece = {span_}, .index = 2, .seal = Seal{}});
  EXPECT_EQ(State(), SpanState::kPending);
  EXPECT_THAT([&] { Read(ListAll(), catalog_, span_); }, FailsWith("incomplete"));
  EXPECT_EQ(CountReplyTrials(), 0);
  agent_.Send({.piece = {span_}, .index = 1});
  EXPECT_EQ(State(), SpanState::kComplete);
}

TEST_F(Reading, ASpanWithDropsIsLostAndGivesNoReplyTrials) {
  agent_.SendSpan(span_, {.dropped = 1});
  EXPECT_EQ(State(), SpanState::kLost);
  EXPECT_THAT([&] { Read(ListAll(), catalog_, span_); }, FailsWith("incomplete"));
  EXPECT_EQ(CountReplyTrials(), 0);
}

TEST_F(Reading, CollectorsTellWhichMinutesHaveLatelyGotABatch) {
  agent_.SendSpan(span_ - kHour / kSpanLength);
  ASSERT_TRUE(Acknowledged());
  EXPECT_EQ(client_.ListChanges(kMinute).changed_minutes,
            std::set{FirstSpanOf(SegmentOf(span_ - kHour / kSpanLength))});
  SleepFor(2 * kMillisecond);
  EXPECT_TRUE(client_.ListChanges(kMillisecond).changed_minutes.empty());
}

TEST_F(Reading, BatchesOfTwoBootsDoNotAddUpToASpan) {
  agent_.Send({.piece = {.span = span_, .boot = 1}, .index = 0});
  agent_.Send({.piece = {.span = span_, .boot = 2}, .index = 1, .seal = Seal{}});
  EXPECT_EQ(State(), SpanState::kPending);
}

TEST_F(Reading, EachFlowAndReplyTrialComesOnceDespiteCopiesAndRetries) {
  agent_.SendSpan(span_);
  size_t flows = 0;
  size_t replies = 0;
  for (const Batch& batch : agent_.sent()) {
    flows += batch.flows.size();
    replies += batch.replies.size();
  }
  agent_.SendSpan(span_);
  agent_.SendSpan(span_ + 1);
  ASSERT_EQ(State(), SpanState::kComplete);
  const HostSpan span = Read(ListAll(), catalog_, span_);
  EXPECT_EQ(RequestCount(span), flows);
  EXPECT_GT(replies, 0);
  EXPECT_EQ(CountReplyTrials(), replies);
}

TEST_F(Reading, ReplyTrialsComeOnlyForTheClientsThatAreAskedFor) {
  ASSERT_TRUE(AllCaughtUp());
  Batch batch = {.header = {{span_, "h0", 1}, 0, Source::kAgent, Seal{}}};
  for (const auto& [client, server] : {std::pair("10.0.0.2", "10.0.0.1"),
                                       {"10.0.0.3", "10.0.0.1"},
                                       {"10.0.0.3", "10.0.0.1"},
                                       {"127.0.0.1", "127.0.0.1"}}) {
    batch.replies.push_back(
        {.ends = {*Address::Parse(client), *Address::Parse(server), 1, 8000}, .coin = {.odds = 1}});
  }
  Append(batch);
  EXPECT_EQ(CountReplyTrials({0}), 1);
  EXPECT_EQ(CountReplyTrials({2}), 2);
  EXPECT_EQ(CountReplyTrials({3}), 0);
}

TEST_F(Reading, ASpanThatCanNoLongerBeReadThrowsRatherThanComingShort) {
  agent_.SendSpan(span_);
  ASSERT_EQ(State(), SpanState::kComplete);
  const Listing listing = ListAll();
  site_.Crash(0);
  EXPECT_EQ(Read(listing, catalog_, span_).span, span_);
  site_.Crash(1);
  site_.Crash(2);
  EXPECT_THAT([&] { Read(listing, catalog_, span_); }, FailsWith("can be read now"));
  EXPECT_THAT([&] { ListAll(); }, FailsWith("no collector answers"));
}

TEST_F(Reading, AnExportersSpanDoesNotWaitForAnOldInjectorsTrials) {
  ASSERT_TRUE(AllCaughtUp());
  FlowRecord flow = {{*Address::Parse("10.0.0.2"), *Address::Parse("10.0.0.1"), 40000, 8000},
                     SpanStart(span_) + kSecond,
                     100,
                     Direction::kInbound};
  Append({.header = {{span_, "h0", 1}, 0, Source::kExporter, Seal{}}, .flows = {flow}});
  flow.kind = StartKind::kTrialOnly;
  flow.coin = {.odds = 100, .hold_us = 3000, .marked = true};
  Append({.header = {{span_, "h0", 2}, 0, Source::kInjector}, .flows = {flow}});
  EXPECT_EQ(State(), SpanState::kComplete);
  const HostSpan span = Read(ListAll(), catalog_, span_);
  EXPECT_EQ(span.channels.at(0).requests.size(), 1);
}

TEST_F(Reading, AQueryKeepsToItsPeriodAndItsHosts) {
  agent_.SendSpan(span_);
  ASSERT_TRUE(Acknowledged());
  ASSERT_TRUE(AllCaughtUp());
  const Micros start = agent_.sent()[1].flows[3].start;
  size_t flows = 0;
  for (const Batch& batch : Query({.from = start, .until = start + 1})) flows += batch.flows.size();
  EXPECT_EQ(flows, 1);
  EXPECT_TRUE(
      Query({.until = start + 1, .hosts = [](const std::string& host) { return host == "h1"; }}).empty());
}

TEST_F(Reading, AQueryGivesOnceWhatSeveralCollectorsSealedFromOneExport) {
  ASSERT_TRUE(AllCaughtUp());
  const auto flow = [&](uint16_t port) {
    return FlowRecord{.ends = {.client_port = port}, .start = SpanStart(span_)};
  };
  const auto seal = [&](uint64_t boot, bool gap, std::vector<FlowRecord> flows) {
    Append({.header = {.piece = {span_, "h0", boot}, .source = Source::kExporter, .seal = Seal{.gap = gap}},
            .flows = std::move(flows),
            .census = {{.server_port = 53, .udp = true, .count = 1}}});
  };
  seal(1, true, {flow(1), flow(3)});
  seal(2, false, {flow(1), flow(2)});
  seal(3, false, {flow(1), flow(2)});
  ASSERT_TRUE(AllCaughtUp());
  const std::vector<Batch> batches = Query({.until = SpanStart(span_ + 1)});
  ASSERT_EQ(batches.size(), 2);
  EXPECT_EQ(batches[0].flows.size(), 2);
  EXPECT_EQ(batches[0].census.size(), 1);
  ASSERT_EQ(batches[1].flows.size(), 1);
  EXPECT_EQ(batches[1].flows[0].ends.client_port, 3);
  EXPECT_TRUE(batches[1].census.empty());
}

TEST_F(Reading, AQueryGivesOnceAConnectionWhosePartsWereSealedApartWithStartsThatDifferALittle) {
  ASSERT_TRUE(AllCaughtUp());
  uint64_t boot = 0;
  for (const Micros after : {Micros{0}, kMillisecond, 2 * kSecond}) {
    Append(
        {.header = {.piece = {span_, "h0", ++boot}, .source = Source::kExporter, .seal = Seal{.gap = true}},
         .flows = {{.ends = {.client_port = 1}, .start = SpanStart(span_) + after}}});
  }
  ASSERT_TRUE(AllCaughtUp());
  EXPECT_EQ(Query({.until = SpanStart(span_ + 1)}).size(), 2);
}

TEST_F(Reading, ExportedPiecesAreTwinsOnlyIfTheyHoldTheSame) {
  ASSERT_TRUE(AllCaughtUp());
  uint64_t boot = 0;
  for (const uint16_t port : {53, 53, 54}) {
    Append({.header = {.piece = {span_, "h0", ++boot}, .source = Source::kExporter, .seal = Seal{}},
            .census = {{.server_port = port, .udp = true, .count = 1}}});
  }
  const Listing listing = ListAll();
  std::vector<uint64_t> boots;
  for (const PieceCopies* piece : listing.host_spans.at({span_, "h0"}).recorded(Source::kExporter))
    boots.push_back(piece->id.boot);
  EXPECT_THAT(boots, testing::ElementsAre(1, 3));
}

TEST_F(Reading, ListingTooManySpansIsRefused) {
  ASSERT_TRUE(AllCaughtUp());
  EXPECT_THAT([&] { client_.List(0, kMaxSpan); }, FailsWith("at most 12"));
}

// Answers with another collector's reply trials, cut short.
struct Garbler final : pb::Collector::Service {
  grpc::Status ReadReplyTrials(grpc::ServerContext*, const pb::ReplyTrialsRequest* request,
                               pb::ReplyTrials* reply) override {
    grpc::Status status = source->ReadReplyTrials(Within(kMinute).get(), *request, reply);
    for (auto& server : *reply->mutable_servers()) server.mutable_tables(0)->clear_rows();
    return status;
  }
  std::unique_ptr<pb::Collector::Stub> source;
};

TEST_F(Reading, DamagedReplyTrialsGiveWayToAnotherCollectorsCopy) {
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_}));
  const size_t sound = CountReplyTrials();
  ASSERT_GT(sound, 0);
  Garbler garbler;
  garbler.source = pb::Collector::NewStub(links_[Choice(0)].channel);
  const Identity name = {Role::kCollector, "garbler"};
  const RpcServer server("127.0.0.1:0", authority_.Issue(name), {&garbler});
  CollectorSet links = {links_[Choice(0)], links_[Choice(1)]};
  links[0].channel = Dial(server.address(), name, authority_.Issue({Role::kDetector, "d"}));
  const std::vector<HostId> clients = {0, 1, 2, 3, 4, 5, 6, 7, 8};
  size_t count = 0;
  for (const auto& [client, trials] : SiteClient(links).ReadReplyTrials(catalog_, span_, clients))
    count += trials.replies.size();
  EXPECT_EQ(count, sound);
}

}  // namespace
}  // namespace ripplemap
