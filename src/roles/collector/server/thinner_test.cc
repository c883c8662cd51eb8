#include "roles/collector/server/thinner.h"

#include <future>

#include "clients/collector/flow_lines.h"
#include "engine/analyzer/sightings.h"
#include "formats/netflow/ingest/ended_run.h"
#include "formats/netflow/ingest/intake.h"
#include "formats/records/intake_host.h"
#include "formats/records/testing/sample_catalog.h"
#include "formats/records/thinned.h"
#include "formats/sums/host_sum.h"
#include "roles/collector/testing/site_fixture.h"

namespace ripplemap {
namespace {

// h0 serves, calls, and sends datagrams that are answered, unanswered and of unknown direction.
Batch BusyBatch(SpanId span, uint32_t index = 0) {
  Batch batch =
      SampleBatch({.piece = {span, "h0", 1}, .index = index, .seal = Seal(), .sensor = Sensor::kOwners});
  batch.owners = {{.unit = "s0.service", .listeners = {{.port = 8000}}}};
  std::mt19937 random(index);
  for (uint32_t kind = 0; kind < 5; ++kind) {
    const Address own = Address::FromV4(0x0a000001);
    const Address peer = Address::FromV4(0x0a000002 + kind);
    ChannelRecord& channel =
        batch.channels.emplace_back(ChannelRecord{.client = kind == 0 ? peer : own,
                                                  .server = kind == 0 ? own : peer,
                                                  .server_port = static_cast<uint16_t>(8000 + kind),
                                                  .inbound = kind == 0,
                                                  .udp = kind >= 2,
                                                  .owner = 1,
                                                  .request_count = 400,
                                                  .extra_turns = 7,
                                                  .doubtful = 5,
                                                  .pings = 3});
    if (kind == 4) channel.recorded_until = 0;
    for (Offset at = 0; kind < 4 && at < 300 * 10'000; at += 10'000) {
      channel.requests.push_back({at, static_cast<uint32_t>(random()), 40000});
      if (kind < 3) channel.replies.push_back({at + 900, static_cast<uint32_t>(random()), 40000});
      if (kind != 1 || at % 100'000 != 0) continue;
      const Coin coin = {.odds = 2048, .hold_us = 2000, .marked = at % 300'000 == 0};
      channel.trials.push_back({channel.replies.back().at, channel.replies.back().name, coin});
    }
  }
  batch.followed = {{.owner = 1, .until = kWholeSpan}};
  batch.traces = {{.owner = 1, .reply = 1, .answer = 2}};
  return batch;
}

TEST(ThinnedBatch, IsSmallAndGivesTheSameLinesToTheMillisecondAndTheSameSumsAndCallers) {
  const std::string bytes = EncodeBatch(BusyBatch(1000));
  const std::string thin = ThinBatch(bytes).value();
  EXPECT_LT(thin.size(), bytes.size() / 4);
  EXPECT_FALSE(ThinBatch(thin));
  const Catalog catalog = SampleCatalog();
  const auto read = [&](const std::string& stored, Micros unit) {
    Batch batch = DecodeBatch(stored);
    for (FlowRecord& flow : batch.flows) flow.start -= flow.start % unit;
    for (ReplyRecord& reply : batch.replies) reply.start -= reply.start % unit;
    HostSum sum;
    sum.Add(DecodeOutline(stored));
    std::set<std::tuple<Address, uint16_t, uint64_t, uint32_t>> rows;
    for (const auto& [key, row] : sum.rows) rows.emplace(key.server, key.port, row.connections, row.facts);
    const std::array batches = {DecodeForAnalysis(stored)};
    return std::tuple(FlowLines(batch, true, {.catalog = &catalog, .everything = true}), rows,
                      Sightings().FindNew(ResolveHostSpan(catalog, 0, 1000, batches)).DebugString());
  };
  EXPECT_EQ(read(thin, 1), read(bytes, kMillisecond));
  EXPECT_NE(read(thin, 1), read(bytes, 1));
  EXPECT_THAT(std::get<2>(read(thin, 1)), testing::HasSubstr("udp: true"));
  EXPECT_THAT(DecodeBatch(thin).replies, testing::Not(testing::IsEmpty()));
  EXPECT_THAT(DecodeBatch(thin).replies, testing::Each(testing::Field(&ReplyRecord::name, 0)));
  EXPECT_TRUE(IsThinned(DecodeBatch(thin)));
  EXPECT_FALSE(IsThinned(DecodeBatch(bytes)));
}

TEST(ThinnedBatch, KeepsTheMarginsOfChannelsAndTheStartsOfAWildClock) {
  Batch batch = BusyBatch(1000);
  batch.flows = {{.start = SpanStart(1000) - 2 * kHour + 123}, {.start = SpanStart(1000) + 456}};
  const Batch thin = DecodeBatch(ThinBatch(EncodeBatch(batch)).value());
  EXPECT_EQ(thin.flows.at(0).start + thin.flows.at(1).start, batch.flows[0].start + batch.flows[1].start);
  ASSERT_EQ(thin.channels.size(), batch.channels.size());
  for (const ChannelRecord& channel : thin.channels) {
    EXPECT_EQ(std::tuple(channel.request_count, channel.extra_turns, channel.doubtful, channel.pings),
              std::tuple(400, 7, 5, 3));
  }
}

class Thinning : public testing::Test {
 protected:
  static constexpr SpanId kSpan = FirstSpanOf(1000);
  static constexpr Micros kLater = SpanStart(kSpan) + kHour;
  static constexpr uint64_t kRun = 1 << 20;

  Thinning() { Step(SpanStart(kSpan) - kMinute); }

  void Step(Micros now, Micros message_retention = 0) { thinner_->Step(now, message_retention); }

  void Append(const std::string& bytes) {
    const CheckedBatch batch(bytes);
    store_->Append(std::array{&batch});
  }

  void Restart(std::mt19937_64* random = nullptr) {
    disk_.PowerOff(random);
    store_.reset();
    disk_.PowerOn();
    thinner_.emplace(disk_, store_.emplace(disk_));
  }

  std::string Stored(SpanId span, uint32_t index = 0) { return store_->Read({span, "h0", 1}, index).value(); }
  bool IsThin(SpanId span, uint32_t index = 0) { return IsThinned(DecodeBatch(Stored(span, index))); }

  void AppendNote(SpanId span, SpanId judged_before) {
    pb::IntakeNote note;
    note.set_format(netflow::kNoteFormat);
    note.set_judged_before(judged_before);
    Append(netflow::EncodeIntakeBatch({span, kRun}, note.SerializeAsString()));
  }

  std::string Intake(SpanId span, uint32_t index, uint64_t run = kRun) {
    return DecodeBatch(store_->Read({span, std::string(kIntakeHost), run}, index).value()).notes;
  }

  MemoryDisk disk_;
  std::optional<BatchStore> store_{std::in_place, disk_};
  std::optional<LogThinner> thinner_{std::in_place, disk_, *store_};
};

TEST_F(Thinning, WaitsForTheMinutesEndAndIsDoneOnce) {
  Append(EncodeBatch(BusyBatch(kSpan)));
  Step(SpanStart(kSpan) + 59 * kSecond);
  EXPECT_FALSE(IsThin(kSpan));
  const uint64_t epoch = store_->epoch();
  Step(kLater);
  EXPECT_TRUE(IsThin(kSpan));
  store_->Maintain();
  EXPECT_EQ(store_->epoch(), epoch);
  Restart();
  const uint64_t syncs = disk_.syncs();
  Step(kLater);
  EXPECT_EQ(disk_.syncs(), syncs);
  EXPECT_TRUE(IsThin(kSpan));
}

TEST_F(Thinning, SparesAnOldSpanThatHasOnlyJustArrived) {
  Restart();
  Append(EncodeBatch(BusyBatch(kSpan)));
  Step(kLater, 15 * kMinute);
  EXPECT_FALSE(IsThin(kSpan));
}

TEST_F(Thinning, SparesWhatAnEarlierReleaseStored) {
  disk_.Remove("thinned");
  Append(EncodeBatch(BusyBatch(kSpan)));
  Restart();
  Step(SpanStart(kSpan + 1));
  Append(EncodeBatch(BusyBatch(kSpan + kSegmentSpans)));
  Restart();
  Step(kLater);
  EXPECT_FALSE(IsThin(kSpan));
  EXPECT_TRUE(IsThin(kSpan + kSegmentSpans));
}

TEST_F(Thinning, TakesInABatchThatComesAfterwardsAndNoneTwice) {
  Append(EncodeBatch(BusyBatch(kSpan)));
  Step(kLater);
  Append(EncodeBatch(BusyBatch(kSpan)));
  Append(EncodeBatch(BusyBatch(kSpan, 1)));
  Restart();
  EXPECT_TRUE(IsThin(kSpan));
  EXPECT_FALSE(IsThin(kSpan, 1));
  Step(kLater);
  EXPECT_TRUE(IsThin(kSpan, 1));
}

TEST_F(Thinning, GivesWayToABatchThatComesMeanwhile) {
  Append(EncodeBatch(BusyBatch(kSpan)));
  const auto thin_and_append = [&](const std::string& batch) {
    Append(EncodeBatch(BusyBatch(kSpan, 1)));
    return ThinBatch(batch);
  };
  EXPECT_FALSE(store_->Rewrite(1000, store_->Segments().at(1000), thin_and_append, [] { return true; }));
  Restart();
  EXPECT_EQ(Stored(kSpan, 1), EncodeBatch(BusyBatch(kSpan, 1)));
}

TEST_F(Thinning, KeepsALogThatItCannotReadInFull) {
  for (const uint32_t index : {0, 1}) Append(EncodeBatch(BusyBatch(kSpan, index)));
  disk_.MakeUnreadable(Segment::LogName(1000), 100);
  Step(kLater);
  Step(kLater);
  disk_.MakeUnreadable(Segment::LogName(1000), UINT64_MAX);
  store_->Reread([] { return true; });
  EXPECT_FALSE(IsThin(kSpan));
  Step(kLater);
  EXPECT_TRUE(IsThin(kSpan) && IsThin(kSpan, 1));
}

TEST_F(Thinning, GoesOnPastALogThatFails) {
  for (const SpanId span : {kSpan, kSpan + kSegmentSpans}) Append(EncodeBatch(BusyBatch(span)));
  store_->Maintain();
  disk_.SyncNames();
  const MemoryDisk::Image before = disk_.Snapshot();
  int passed_over = 0;
  for (uint64_t call = 0; call < 40; ++call) {
    store_.reset();
    disk_.Restore(before);
    Restart();
    disk_.FailCalls(call, 1);
    bool failed = false;
    try {
      Step(kLater);
    } catch (const Error&) {
      failed = true;
    }
    disk_.FailCalls(0, 0);
    Restart();
    passed_over += failed && !IsThin(kSpan) && IsThin(kSpan + kSegmentSpans) ? 1 : 0;
  }
  EXPECT_GT(passed_over, 0);
}

// The disk dies at each of its calls in turn. The power then fails, or only the process.
TEST_F(Thinning, LosesNothingWhereverItIsCutShort) {
  for (const uint32_t index : {0, 1, 2}) Append(EncodeBatch(BusyBatch(kSpan, index)));
  store_->Maintain();
  disk_.Open(Segment::IndexName(1000))->Sync();
  disk_.SyncNames();
  const MemoryDisk::Image before = disk_.Snapshot();
  std::mt19937_64 random(1);
  std::set<bool> outcomes;
  for (uint64_t attempt = 0, cut_short = 1; cut_short > 0; ++attempt) {
    store_.reset();
    disk_.Restore(before);
    Restart();
    disk_.FailCalls(attempt / 2, UINT64_MAX);
    try {
      Step(kLater);
    } catch (const Error&) {
    }
    store_.reset();
    cut_short = UINT64_MAX - disk_.FailCalls(0, 0);
    if (attempt % 2 == 0) disk_.SyncNames();
    Restart(&random);
    outcomes.insert(IsThin(kSpan));
    for (const uint32_t index : {0, 1, 2}) {
      const std::string whole = EncodeBatch(BusyBatch(kSpan, index));
      EXPECT_EQ(Stored(kSpan, index), IsThin(kSpan) ? ThinBatch(whole) : whole) << attempt;
    }
    EXPECT_EQ(store_->counters().damage, 0) << attempt;
    Step(kLater);
    EXPECT_TRUE(IsThin(kSpan)) << attempt;
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(Thinning, DropsUnjudgedFlowsOnlyOnceTheirOwnRunHasJudgedThem) {
  for (const SpanId span : {kSpan, kSpan + 1}) {
    AppendNote(span, kSpan);
    Append(netflow::EncodeIntakeBatch({span, kRun, 1}, "rows"));
  }
  Append(netflow::EncodeIntakeBatch({kSpan, 2 * kRun, 1}, "rows"));
  AppendNote(kSpan + 20, kSpan + 1);
  Step(kLater);
  EXPECT_EQ(Intake(kSpan, 1), "");
  EXPECT_EQ(Intake(kSpan + 1, 1), "rows");
  EXPECT_NE(Intake(kSpan, 0), "");
  Restart();
  Step(kLater);
  Append(netflow::EncodeEndOfRun(kRun, kSpan + 40));
  Step(kLater);
  EXPECT_EQ(Intake(kSpan + 1, 1), "");
  EXPECT_EQ(Intake(kSpan, 1, 2 * kRun), "rows");
}

class ThinnedSite : public SiteFixture {
 protected:
  void Begin(const std::array<Micros, 3>& message_retentions) {
    for (size_t i = 0; i < site_.size(); ++i) {
      site_.Crash(i);
      site_.Start(i, [&](Collector::Options& options) { options.message_retention = message_retentions[i]; });
    }
    ASSERT_TRUE(AllCaughtUp());
    for (size_t i = 0; i < site_.size(); ++i)
      ASSERT_TRUE(Eventually([&] { return !site_.disk(i).Snapshot()["thinned"].empty(); }));
  }

  // Returns its error.
  std::string Store(size_t collector, const std::string& bytes) {
    std::promise<std::string> stored;
    site_.collector(collector).Append(bytes, [&](const std::string& error) { stored.set_value(error); });
    return stored.get_future().get();
  }
};

TEST(MessageRetention, IsTheLongestThatTwoMachinesAreSetToAndNeverUnderItsOwn) {
  const auto decide = [](Micros own, const std::vector<std::optional<Micros>>& peers) {
    MemoryDisk disk;
    const CollectorSet links = {{.name = "b", .machine = "b"}, {.name = "c", .machine = "c"}};
    const auto view_from = [&](const pb::Sharers& saved) {
      return std::make_unique<PeerView>(PeerView::Own{.name = "a", .message_retention = own},
                                        Machines({.machine = "a"}, links, disk), kMinute, 0, saved);
    };
    std::vector<CollectorStatus> statuses = {{.name = "b"}, {.name = "c"}};
    for (size_t i = 0; i < peers.size(); ++i) {
      if (peers[i]) statuses[i].state.set_message_retention_us(*peers[i]);
    }
    const auto view = view_from({});
    view->Update(statuses, 1, 0);
    const auto restarted = view_from(view->sharers());
    restarted->Update({{.name = "b", .error = "down"}, {.name = "c", .error = "down"}}, 1, 0);
    EXPECT_EQ(restarted->MessageRetention(), view->MessageRetention());
    return view->MessageRetention();
  };
  EXPECT_EQ(decide(kMinute, {kDay, kDay}), kDay);
  EXPECT_EQ(decide(kMinute, {kMinute, kDay}), kMinute);
  EXPECT_EQ(decide(kDay, {kMinute, kMinute}), kDay);
  EXPECT_EQ(decide(kMinute, {kHour, std::nullopt}), kHour);
  EXPECT_GT(decide(kMinute, {std::nullopt, std::nullopt}), 365 * kDay);
}

TEST_F(ThinnedSite, ReadersTakeTheCopyThatIsWhole) {
  ASSERT_NO_FATAL_FAILURE(Begin({kDay, 0, 0}));
  const SpanId first = FirstSpanOf(SegmentOf(SpanOf(SystemClock().Now())) + 1);
  uint64_t whole_bytes = 0;
  for (SpanId span = first; span < first + kSegmentSpans; ++span) {
    const std::string bytes = EncodeBatch(BusyBatch(span));
    whole_bytes += bytes.size();
    ASSERT_EQ(Store(0, bytes), "");
  }
  PassTime(3 * kMinute);
  ASSERT_TRUE(Eventually([&] {
    return site_.collector(1).State().stored_bytes() + site_.collector(2).State().stored_bytes() <
           whole_bytes / 2;
  }));
  const Catalog catalog = SampleCatalog();
  EXPECT_TRUE(Eventually([&] {
    const Listing listing = client_.List(first, first + kSegmentSpans);
    try {
      for (SpanId span = first; span < first + kSegmentSpans; ++span) Read(listing, catalog, span);
      return true;
    } catch (const MessagesExpired&) {
      return false;  // a collector tells of a log just after it has thinned it
    }
  }));
}

TEST_F(ThinnedSite, RestoresAndQueriesItsBatchesButGivesNoneToATest) {
  ASSERT_NO_FATAL_FAILURE(Begin({0, 0, 0}));
  const SpanId span = SpanOf(SystemClock().Now() + kMinute);
  const std::string bytes = EncodeBatch(BusyBatch(span));
  ASSERT_EQ(Store(0, bytes), "");
  const Catalog catalog = SampleCatalog();
  const auto list = [&] { return client_.List(span, span + 1); };
  EXPECT_GT(RequestCount(Read(list(), catalog, span)), 0);

  PassTime(2 * kMinute);
  for (size_t i = 0; i < site_.size(); ++i)
    ASSERT_TRUE(Eventually([&] { return site_.collector(i).State().stored_bytes() < bytes.size(); }));
  site_.Crash(0);
  site_.disk(0).Restore({});
  site_.Start(0);
  ASSERT_TRUE(AllCaughtUp());
  EXPECT_GE(list().CountBatches(/*least_copies=*/2).at(span), 1);
  EXPECT_THROW(Read(list(), catalog, span), MessagesExpired);
  EXPECT_FALSE(Read(list(), catalog, span, Source::kAgent).channels.empty());
  const std::vector<Batch> found = Query({.until = SpanStart(span + 2)});
  ASSERT_EQ(found.size(), 1);
  EXPECT_TRUE(SameBatch(found[0], DecodeBatch(ThinBatch(bytes).value())));
}

}  // namespace
}  // namespace ripplemap
