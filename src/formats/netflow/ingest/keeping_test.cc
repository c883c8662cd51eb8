// Records are kept on disk however long they wait, and each one that isn't is counted.

#include "formats/netflow/ingest/testing/assembler_fixture.h"
#include "plumbing/base/test_heap.h"

namespace ripplemap::netflow {
namespace {
using testing::IsEmpty;
using testing::SizeIs;

class Keeping : public Assembly {
 protected:
  // Exporter 0 sends 3,000 connections of the last second.
  void SendASecond() {
    RunUntil(now_ + kSecond);
    for (uint16_t port = 1; port <= 3000;) {
      std::vector<Export> exports;
      while (exports.size() < 100) {
        exports.push_back({.start = now_ - kSecond + port * 331, .client_port = port});
        ++port;
      }
      Send(0, exports);
    }
  }

  size_t StoredFlows(SpanId from) const {
    size_t flows = 0;
    for (const auto& [key, batch] : batches_) flows += key.second >= from ? batch.flows.size() : 0;
    for (const Batch& batch : further_) flows += batch.header.piece.span >= from ? batch.flows.size() : 0;
    return flows;
  }

  size_t StoredFrom(uint16_t client_port) const {
    size_t flows = 0;
    const auto add = [&](const Batch& batch) {
      for (const FlowRecord& flow : batch.flows) flows += flow.ends.client_port == client_port ? 1 : 0;
    };
    for (const auto& [key, batch] : batches_) add(batch);
    std::ranges::for_each(further_, add);
    return flows;
  }

  std::vector<SpanId> IncompleteSpans(const std::string& host, SpanId end) {
    std::vector<SpanId> spans;
    for (SpanId span = kSpan; span < end; ++span) {
      if (!Complete(host, span)) spans.push_back(span - kSpan);
    }
    return spans;
  }
};

TEST_F(Keeping, AFewFlowsThatAreDueInManySpansShareOneBatch) {
  Start(true, /*delay_seconds=*/90);
  RunUntil(kT + 76 * kSecond);
  const size_t batches = store_.batches.size();
  for (int span = 0; span < 15; ++span)
    Send(0, {{.start = kT + SpanStart(span) + kSecond, .client_port = 7}});
  Advance();
  EXPECT_EQ(store_.batches.size(), batches + 1);
  RunUntil(kT + 4 * kMinute);
  EXPECT_EQ(StoredFrom(7), 15);
}

TEST_F(Keeping, MemoryDoesNotGrowWithWhatWaits) {
  Start(true, /*delay_seconds=*/90);
  RunUntil(kT - kSecond);
  SendASecond();
  for (int second = 0; second < 10; ++second) SendASecond();
  const auto heap_without_store = [&] {
    size_t bytes = HeapInUse();
    for (const auto& [batch, content] : store_.batches) bytes -= content.capacity();
    return bytes;
  };
  const size_t before = heap_without_store();
  for (int second = 0; second < 20; ++second) SendASecond();
  EXPECT_LT(heap_without_store(), before + 120'000);  // 2 bytes for each record
  RunUntil(now_ + 100 * kSecond);
  EXPECT_EQ(StoredFlows(kSpan), 90'000);
  EXPECT_THAT(IncompleteSpans("b", kSpan + 6), IsEmpty());
}

TEST_F(Keeping, APortScanIsSealedInPartsOfLimitedSizeAndNoAttemptIsLost) {
  constexpr size_t kAttempts = 500'000;
  RunUntil(kT + 2 * kSecond);
  for (size_t sent = 0; sent < kAttempts;) {
    std::vector<Export> exports(1000, {.flags = TH_SYN | TH_RST, .client = 0x0b000001});
    for (Export& one : exports) {
      one.client_port = 33000 + sent / 10'000;
      one.server_port = 1 + sent++ % 10'000;
    }
    Send(0, exports);
  }
  EXPECT_TRUE(Complete("b", kSpan + 1));
  EXPECT_EQ(StoredFlows(kSpan), kAttempts);
  further_.push_back(batches_.at({"b", kSpan}));
  std::map<uint64_t, size_t> by_piece;
  for (const Batch& batch : further_) {
    if (batch.header.piece.span != kSpan) continue;
    EXPECT_LT(by_piece[batch.header.piece.boot] += batch.flows.size(), 400'000);
    EXPECT_TRUE(!batch.header.seal || batch.header.seal->lossy());
  }
  EXPECT_GT(Counted("breaks", "too many connections"), 0);
}

TEST_F(Keeping, SpansThatCannotBeStoredForAnHourStayWhole) {
  RunUntil(kT - kSecond);
  SendASecond();
  seals_ = false;
  SendASecond();
  RunUntil(kT + kHour);
  seals_ = true;
  Advance();
  EXPECT_EQ(StoredFlows(kSpan), 3000);
  EXPECT_TRUE(Complete("b", kSpan));
}

TEST_F(Keeping, ACrashKeepsWhatCameBeforeTheLastRoundLateRecordsToo) {
  RunUntil(kT + 41 * kSecond);
  Send(0, {{.client_port = 1}, {.start = now_, .client_port = 2}});
  intake_->Advance(now_ + 100 * kMillisecond);
  Start(true);
  EXPECT_EQ(StoredFlows(kSpan), 2);
}

TEST_F(Keeping, ALostDatagramSpoilsOnlyTheSpansThatItCouldBelongToAndIsCounted) {
  for (Micros time = kT; time < kT + 2 * kMinute; time += kSecond) {
    RunUntil(time);
    if (time == kT + 41 * kSecond) sequences_[0] += 36;
    Send(0, {{.start = now_ - time / kSecond % 7 * 101 * kMillisecond, .client_port = 1}});
  }
  // It was sent between 40 and 41 s, with starts up to 20 s old. No template has been sent since.
  EXPECT_THAT(IncompleteSpans("b", kSpan + 24), testing::ElementsAre(4, 5, 6, 7, 8));
  EXPECT_EQ(Counted("dropped_records", "loss"), 36);
  EXPECT_EQ(metrics_.OutsideProblems()["dropped exports"], "36 records (loss)");
  RunUntil(now_ + Drops::kShownFor);
  EXPECT_FALSE(metrics_.OutsideProblems().contains("dropped exports"));
}

TEST_F(Keeping, ASilentExportersLastRecordsAreStoredUnsealedAndTheirSpanCanStillBeComplete) {
  RunUntil(kT + 2 * kSecond);
  Send(0, {{}});
  RunUntil(kT + 29 * kSecond, /*silent=*/0);
  EXPECT_FALSE(batches_.contains({"b", kSpan}));
  RunUntil(kT + 30 * kSecond, /*silent=*/0);
  ASSERT_TRUE(batches_.contains({"b", kSpan}));
  const Batch preview = batches_.extract({"b", kSpan}).mapped();
  EXPECT_THAT(preview.flows, SizeIs(1));
  EXPECT_FALSE(preview.header.seal);

  RunUntil(kT + 2 * kMinute, /*silent=*/0);
  EXPECT_FALSE(batches_.contains({"b", kSpan}));
  RunUntil(now_ + 2 * kSecond);
  EXPECT_TRUE(Complete("b", kSpan));
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
  EXPECT_NE(Sealed("b", kSpan).header.piece.boot, preview.header.piece.boot);
}

TEST_F(Keeping, APunctualExportersDelayStaysAfterACrash) {
  RunUntil(kT + kSecond);
  Start(true);
  RunUntil(kT + 21 * kSecond);
  Send(0, {{.start = kT + 2 * kSecond}});
  RunUntil(kT + kMinute);
  EXPECT_THAT(metrics_.Text(), testing::HasSubstr("export_delay_seconds{exporter=\"10.0.0.2\"} 20\n"));
  EXPECT_THAT(metrics_.Text(), testing::Not(testing::HasSubstr("export_late_starts_total")));
}

TEST_F(Keeping, AMessageThatTheNetworkHeldUpLeavesTheDelay) {
  RunUntil(kT + kMinute, /*silent=*/0);
  clock_error_ = -58 * kSecond;
  Send(0, {{.start = kT - 18 * kSecond, .length = 19 * kSecond}});
  clock_error_ = 0;
  RunUntil(now_ + kSecond, /*silent=*/0);
  clock_error_ = -58 * kSecond;
  Send(0, {{}});
  clock_error_ = 0;
  RunUntil(now_ + kSecond);
  EXPECT_THAT(metrics_.Text(), testing::HasSubstr("export_delay_seconds{exporter=\"10.0.0.2\"} 20\n"));
}

TEST_F(Keeping, ALossSparesASpanThatOnlyWaitsForAnotherExporter) {
  RunUntil(kT + 20 * kSecond);
  RunUntil(kT + 40 * kSecond, /*silent=*/1);
  sequences_[0] += 36;
  SendSets(0, "");
  EXPECT_THAT(IncompleteSpans("b", kSpan + 12), testing::ElementsAre(4, 5, 6, 7, 8));
}

TEST_F(Keeping, ATemplateThatChangedInALostDatagramSpoilsTheOpenSpansWhenItIsSentAgain) {
  RunUntil(kT - 5 * kSecond);
  sequences_[0] += 36;
  RunUntil(kT + 10 * kSecond);
  std::vector<FieldSpec> swapped = kFields;
  std::swap(swapped[0], swapped[1]);
  SendSets(0, TemplateSet(256, swapped));
  EXPECT_FALSE(Complete("b", kSpan + 1));
}

TEST_F(Keeping, SpansThatAnOutdatedTemplateMayHaveMisreadAreRetracted) {
  RunUntil(kT + 30 * kSecond);
  SendSets(0, TemplateSet(256, kFields));
  ASSERT_TRUE(Complete("b", kSpan + 8));
  SendSets(0, TemplateSet(256, {kFields.rbegin(), kFields.rend()}));
  RunUntil(now_ + 2 * kSecond);
  EXPECT_THAT(IncompleteSpans("b", kSpan + 9), testing::ElementsAre(2, 3, 4, 5, 6, 7, 8));
  EXPECT_THAT(IncompleteSpans("a", kSpan + 9), IsEmpty());
}

TEST_F(Keeping, ALossThatFitsAnotherWayOfNumberingIsALoss) {
  for (Micros time = now_ + kSecond; time < kT + kMinute; time += kSecond) {
    RunUntil(time, /*silent=*/0);
    if (time == kT - 29 * kSecond) sequences_[0] = 0;  // it starts afresh, with messages of one size
    if (time == kT + 20 * kSecond) ++sequences_[0];
    const size_t count = time < kT + 20 * kSecond ? 1 : 2;
    const std::string icmp =
        Bytes(kA, 4) + Bytes(kB, 4) + Bytes(0, 4) + Bytes(1, 1) + Bytes(0, 17) + Bytes(1, 4);
    SendSets(0, TemplateSet(256, kFields) + Set(256, count == 1 ? icmp : icmp + icmp));
    sequences_[0] += count;
  }
  EXPECT_EQ(Counted("dropped_records", "loss"), 1);
  EXPECT_THAT(IncompleteSpans("b", kSpan + 7), testing::ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(Keeping, SetsWhoseTemplateCanNoLongerComeAreCounted) {
  for (const Session session : {Session{7}, 7 | kOverTcp, 8 | kOverTcp})
    Receive(0, session, BuildMessage({.protocol = kIpfix, .export_time = now_}, Set(999, "data")), now_);
  exporters_[0].EndSession(7 | kOverTcp);
  RunUntil(now_ + kSecond);
  EXPECT_EQ(Counted("dropped_messages", "no template"), 1);
  Start(true);
  RunUntil(now_ + kSecond);
  EXPECT_EQ(Counted("dropped_messages", "no template"), 2);
  RunUntil(now_ + 2 * Exporter::kLongestSilence);
  EXPECT_EQ(Counted("dropped_messages", "no template"), 3);
}

TEST_F(Keeping, ADatagramThatWasOvertakenIsNeitherLostNorARestart) {
  RunUntil(kT + 2 * kSecond);
  const uint32_t first = sequences_[0]++;
  Send(0, {{.client_port = 2}});
  sequences_[0] = first;
  Send(0, {{.client_port = 1}});
  ++sequences_[0];
  RunUntil(kT + 12 * kSecond);
  Send(0, {{.start = kT + 11 * kSecond}});
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(2));
  EXPECT_TRUE(Complete("b", kSpan + 2));
  EXPECT_EQ(Counted("dropped_records", "loss"), 0);
}

TEST_F(Keeping, ASpanWithALossKeepsTheStartsThatCame) {
  RunUntil(kT + 2 * kSecond);
  ++sequences_[0];
  Send(0, {{.client_port = 1, .reverse = true}, {.client_port = 2}, {.client_port = 3}});
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(3));
}

TEST_F(Keeping, AnExportersFirstStartsPassForFineOnlyIfItsClockProvesSo) {
  for (const Micros tick : {kMillisecond, 10 * kMillisecond}) {
    const SpanId span = SpanOf(now_) + 20;
    RunUntil(SpanStart(span) + kSecond);
    const uint16_t id = 300 + tick / kMillisecond;
    SendSets(0, TemplateSet(id, kFields));
    for (uint16_t i = 0; i < 20; ++i)
      Send(0, {{.start = SpanStart(span) + 41 * kMillisecond * i / tick * tick, .client_port = i}}, id);
    EXPECT_THAT(Sealed("b", span).flows, SizeIs(20));
    EXPECT_EQ(HasCoarseStarts(Sealed("b", span)), tick != kMillisecond);
  }
}

TEST_F(Keeping, EachRecordThatIsNotStoredIsCountedWithItsCause) {
  RunUntil(kT + 2 * kSecond);
  Send(0, {{.start = now_ + kMinute},
           {.start = now_ - 2 * kDay},
           {.server_port = 60000},
           {.protocol = IPPROTO_GRE},
           {.flags = TH_RST, .reverse = true},
           {.server_port = 443, .client = 0x0b000001, .server = 0x0b000002}});
  Receive(0, 1, "junk", now_);
  Receive(0, 1, Bytes(5, 4) + Bytes(1, 4) + Bytes(0, 20), now_);
  for (size_t i = 0; i < Decoder::kMaxWaitingSets + 3; ++i) SendSets(1, Set(999, "data"));
  RunUntil(kT + kMinute);
  for (const char* cause : {"start in the future", "over a day old", "client unknown"})
    EXPECT_EQ(Counted("dropped_records", cause), 1) << cause;
  for (const char* cause : {"not TCP or UDP", "no connection", "no watched host"})
    EXPECT_EQ(Counted("ignored_records", cause), 1) << cause;
  for (const char* cause : {"malformed", "sFlow"}) EXPECT_EQ(Counted("dropped_messages", cause), 1) << cause;
  EXPECT_EQ(Counted("dropped_messages", "no template"), 3);
}

TEST_F(Keeping, ALateRefusalIsStoredEvenIfItsStartIsAbsurd) {
  RunUntil(kT + 40 * kSecond);
  Send(0, {{.flags = TH_SYN}, {.start = kSecond, .length = kT + kSecond, .flags = TH_SYN}});
  RunUntil(kT + kMinute);
  EXPECT_EQ(StoredFlows(kSpan), 2);
}

// Nothing but the stored batches is left of the collector.
TEST_F(Keeping, FlowsThatWaitForAKnownClientOutlastTheirCollectorAndItsDisk) {
  RunUntil(kT + 2 * kSecond);
  Send(0, {{.client_port = 7, .server_port = 60000},
           {.flags = TH_ACK | TH_PUSH, .server_port = 5432},
           {.start = kT + kSecond + kMillisecond, .client_port = 7, .reverse = true, .server_port = 60000}});
  intake_->Advance(now_);
  FinishLastRun();
  EXPECT_EQ(StoredFrom(7), 1);
  EXPECT_EQ(batches_.at({"b", kSpan}).census.at(0).server_port, 5432);
  EXPECT_TRUE(batches_.at({"b", kSpan}).header.seal.value().lossy());
}

TEST_F(Keeping, AnEndedRunIsJudgedFromWhereItHadGotAndOnlyOnce) {
  RunUntil(kT + 2 * kSecond);
  Send(0, {{}});
  RunUntil(kT + 2 * kMinute);
  Send(0, {{.start = now_, .client_port = 7}});
  RunUntil(now_ + kSecond);
  store_.out_of_reach = true;
  EXPECT_THROW(FinishLastRun(), Error);
  store_.out_of_reach = false;
  EXPECT_EQ(FinishLastRun(), 1);
  EXPECT_EQ(FinishLastRun(), 0);
  EXPECT_EQ(StoredFrom(7), 1);
}

// The finisher follows each of the day's catalogs, and forgets the old ones as it goes.
TEST_F(Keeping, ARunIsFinishedLongAfterItsCatalogChanged) {
  std::string services;
  for (int version = 0; version < 3; ++version) {
    services += fmt::format(", {{name: n{0}, port: 8{0}, hosts: [a]}}", version);
    SetCatalog("10.0.0.2", services);
    RunUntil(now_ + 30 * kMinute);
  }
  Send(0, {{.start = now_, .client_port = 7}});
  RunUntil(now_ + kSecond);
  FinishLastRun();
  EXPECT_EQ(StoredFrom(7), 1);
}

// Its collector reached no peer in its last seconds, and returns after a peer has finished the run.
TEST_F(Keeping, BatchesThatTurnUpAfterTheirRunWasFinishedAreJudgedToo) {
  RunUntil(kT + kSecond);
  Send(0, {{.start = now_, .client_port = 7}});
  RunUntil(kT + 2 * kSecond);
  Send(0, {{.start = now_, .client_port = 8}});
  RunUntil(kT + 3 * kSecond);
  auto sole = store_.batches.extract(std::prev(store_.batches.end()));
  FinishLastRun();
  ASSERT_EQ(StoredFrom(8), 0);
  store_.batches.insert(std::move(sole));
  FinishLastRun();
  EXPECT_EQ(StoredFrom(8), 1);
  EXPECT_EQ(FinishLastRun(), 0);
}

TEST_F(Keeping, ARunThatWasTakenForEndedAndWentOnIsJudgedAgain) {
  RunUntil(kT + 2 * kSecond);
  FinishLastRun();
  RunUntil(kT + 7 * kSecond);
  Send(0, {{.start = now_, .client_port = 7}});
  RunUntil(now_ + kSecond);
  FinishLastRun();
  EXPECT_EQ(StoredFrom(7), 1);
}

TEST_F(Keeping, FlowsFromBeforeAndAfterTheClockIsSetBackAreOfTwoRuns) {
  RunUntil(kT + kHour);
  Send(0, {{.start = now_, .client_port = 7}});
  RunUntil(now_ + kSecond);
  now_ = kT + 10 * kMinute;
  Send(0, {{.start = now_, .client_port = 8}});
  RunUntil(now_ + kSecond);
  std::map<uint64_t, SpanId> last_spans;
  for (const auto& [batch, content] : store_.batches) last_spans[batch.boot & kBitsOfRun] = batch.span;
  for (const auto& [run, last] : last_spans)
    FinishRun({store_, [&] { return catalogs_; }, {}, Sink(), [] {}}, run, last);
  EXPECT_EQ(StoredFrom(7), 1);
  EXPECT_EQ(StoredFrom(8), 1);
}

TEST_F(Keeping, ALoneSurvivorJudgesAllSpansBeforeItWaitsForASecondCopy) {
  for (const uint16_t port : {1, 2, 3}) {
    RunUntil(kT + port * kSpanLength);
    Send(0, {{.start = now_ - kSecond, .client_port = port}});
  }
  RunUntil(now_ + kSecond);
  const RunJudge alone = {store_, [&] { return catalogs_; }, {}, Sink(), [] { throw Error("no peer"); }};
  EXPECT_THROW(FinishRun(alone, run_, store_.batches.rbegin()->first.span), Error);
  for (const uint16_t port : {1, 2, 3}) EXPECT_EQ(StoredFrom(port), 1);
}

TEST_F(Keeping, FlowsWaitForTheFirstCatalogAndTheirSpansAreIncomplete) {
  RunUntil(kT);
  while (assembler_->FinishSome()) {  // it forgets the catalog
  }
  RunUntil(kT + kMinute);
  Send(0, {{.start = now_, .client_port = 7}});
  RunUntil(kT + kHour);
  SetCatalog("10.0.0.2");
  RunUntil(now_ + kSecond);
  EXPECT_EQ(StoredFrom(7), 1);
  EXPECT_FALSE(Complete("b", kSpan + 12));
  EXPECT_TRUE(Complete("b", SpanOf(now_) + 1));
}

// The exporter's last message proves the span whole, but the assembler has not yet got to the one before.
TEST_F(Keeping, AnAssemblerThatLagsSealsNoSpanBeforeItsRecordsHaveComeInItsOwnTime) {
  RunUntil(kT + 2 * kSecond);
  seals_ = false;
  RunUntil(kT + 2 * kMinute, /*silent=*/0);
  Send(0, {{}});
  RunUntil(kT + 3 * kMinute);
  seals_ = true;
  EXPECT_THAT(Sealed("b", kSpan + 40).flows, IsEmpty());
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
  EXPECT_TRUE(Complete("b", kSpan));
}

TEST_F(Keeping, FlowsThatFindNoRoomAreCountedAndLeaveTheirSpanIncomplete) {
  RunUntil(kT + 2 * kSecond);
  Send(0, {{.client_port = 1}});
  has_room_ = false;
  Send(0, {{.client_port = 2}});
  has_room_ = true;
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
  EXPECT_FALSE(Complete("b", kSpan));
  EXPECT_EQ(Counted("dropped_records", "no room"), 1);
}

TEST_F(Keeping, ABatchThatIsOutOfReachIsAwaitedAndOneThatIsLostIsCounted) {
  RunUntil(kT + 2 * kSecond);
  Send(0, {{}});
  store_.out_of_reach = true;
  EXPECT_THROW(RunUntil(kT + kMinute), Error);
  store_.out_of_reach = false;
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
  const SpanId span = SpanOf(now_);
  Send(0, {{.start = now_}});
  RunUntil(now_ + kSecond);
  store_.batches.clear();
  EXPECT_FALSE(Complete("b", span));
  EXPECT_EQ(Counted("dropped_records", "lost disk"), 1);
}

TEST(StartList, NumbersTheIpv6PairsOfEachEntryAfresh) {
  StartList all;
  uint16_t port = 0;
  for (const char* client : {"fd00::1", "fd00::2", "fd00::1"}) {
    StartList entry;
    entry.Add({.client = Address::Parse(client).value_or(Address()), .client_port = ++port},
              Direction::kInbound, 0, 1);
    all.Add(entry);
  }
  StartSorter sorter;
  std::map<std::string, size_t> starts;
  for (const FlowChannel& channel : sorter.Sort(all, kSpan))
    starts[channel.client.ToString()] = channel.starts.size();
  EXPECT_EQ(starts, (std::map<std::string, size_t>{{"fd00::1", 2}, {"fd00::2", 1}}));
}

TEST_F(Assembly, ItsBootTellsAPiecesFurtherRecordsFromACopy) {
  RunUntil(kT + 2 * kSecond);
  Send(0, {{}});
  RunUntil(kT + 26 * kSecond);
  const uint64_t first = batches_.at({"b", kSpan}).header.piece.boot;
  const auto difference_of_the_last = [&] {
    std::erase_if(further_, [](const Batch& batch) { return batch.header.piece.span != kSpan; });
    return further_.at(further_.size() - 1).header.piece.boot ^ first;
  };
  FinishLastRun();
  EXPECT_NE(difference_of_the_last(), 0);
  EXPECT_EQ(difference_of_the_last() & kBitsOfShare, 0);
  further_.clear();
  Send(0, {{.client_port = 7}});
  RunUntil(now_ + 2 * kSpanLength);
  EXPECT_EQ(difference_of_the_last() & kBitsOfLog, 0);
  EXPECT_NE(difference_of_the_last() & kBitsOfShare, 0);
}

TEST_F(Assembly, AStoredCountTellsItsConnectionsApart) {
  RunUntil(kT + 2 * kSecond);
  Send(0, {{.flags = TH_ACK | TH_PUSH, .client_port = 8}, {.flags = TH_ACK | TH_PUSH, .client_port = 7}});
  const std::vector<CensusRecord>& census = Sealed("b", kSpan).census;
  ASSERT_EQ(census.size(), 1);
  EXPECT_EQ(census[0].connections, (std::vector<CountedConnection>{{7}, {8}}));
}

}  // namespace
}  // namespace ripplemap::netflow
