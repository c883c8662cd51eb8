// A crash, or a step of the clock, changes no export's fate.

#include <random>

#include "clients/collector/exported_records.h"
#include "formats/netflow/ingest/testing/assembler_fixture.h"

namespace ripplemap::netflow {
namespace {
using testing::IsEmpty;

constexpr uint32_t kUnlisted = 0x0a1e0000;
constexpr uint16_t kUnlistedPort = 49042;  // as high as a client's, so the ports tell nothing

struct Listed {
  std::set<std::string> calls;
  std::multiset<std::string> starts;
};

class Crashing : public Assembly {
 protected:
  // As a query gives them.
  Listed List() const {
    std::map<std::pair<std::string, SpanId>, std::map<uint64_t, std::vector<Batch>>> spans;
    const auto add = [&](const Batch& batch) {
      const PieceId& id = batch.header.piece;
      if (id.span >= kSpan) spans[{id.host, id.span}][id.boot].push_back(batch);
    };
    for (const auto& [key, batch] : batches_) add(batch);
    std::ranges::for_each(further_, add);
    Listed listed;
    for (auto& [key, by_boot] : spans) {
      std::vector<std::vector<Batch>> pieces;
      for (auto& [boot, piece] : by_boot) pieces.push_back(std::move(piece));
      KeepEachRecordOnce(pieces);
      for (const std::vector<Batch>& piece : pieces) {
        for (const Batch& batch : piece) Describe(batch, listed);
      }
    }
    return listed;
  }

  static void Describe(const Batch& batch, Listed& listed) {
    const auto call = [&](const Address& client, const Address& server, uint16_t port, const char* kind) {
      return fmt::format("{}: {} to {}:{} {}", batch.header.piece.host, client.ToString(), server.ToString(),
                         port, kind);
    };
    for (const FlowRecord& flow : batch.flows) {
      const std::string name =
          call(flow.ends.client, flow.ends.server, flow.ends.server_port, flow.refused ? "refused" : "tcp");
      listed.calls.insert(name);
      listed.starts.insert(fmt::format("{} from {} at {}", name, flow.ends.client_port, flow.start - kT));
    }
    for (const CensusRecord& record : batch.census) {
      const char* kind = record.udp ? "udp" : record.doubt == Doubt::kConfirmed ? "tcp" : "in doubt";
      listed.calls.insert(call(record.client, record.server, record.server_port, kind) +
                          (Unanswered::IsMark(record) && record.answered ? ", by a one-way exporter" : ""));
    }
  }

  size_t StartsFrom(uint16_t port) const {
    return std::ranges::count_if(List().starts, [&](const std::string& start) {
      return start.find(fmt::format(" from {} ", port)) != std::string::npos;
    });
  }

  // Both directions of a call of host b to a server that the catalog lacks.
  static std::vector<Export> CallOfUnlisted(uint32_t server, uint16_t port, Micros start, Micros lead) {
    const Export forth = {.start = start,
                          .client_port = port,
                          .server_port = kUnlistedPort,
                          .client = kB,
                          .server = kUnlisted + server};
    Export back = forth;
    back.start += lead;
    back.reverse = true;
    return {forth, back};
  }

  static pb::FlowExports FirstExporter() {
    pb::FlowExports config;
    config.add_exporters()->set_address("10.0.0.2");
    return config;
  }

  void Crash(bool loses_disk = false) {
    loses_disk ? LoseDisk() : account_->Save();
    StartQuietly(20);
  }

  void StepClock(Micros step) {
    now_ += step;
    clock_error_ -= step;
  }
};

// Ten minutes of seeded traffic of every kind, which is the same whatever the crashes.
class Model final : public Crashing {
 public:
  static constexpr int kSeconds = 600;

  explicit Model(uint64_t seed) : random_(seed) {
    for (int second = 1; second < kSeconds - 100; ++second) Plan(second);
  }

  Listed Run(const std::map<int, bool>& crashes) {
    RunUntil(kT);
    for (int second = 1; second < kSeconds; ++second) {
      if (second % 30 == 0) SendSets(0, TemplateSet(256, kFields) + TemplateSet(256 + second / 30, kFields));
      for (const auto& [id, exports] : messages_[second]) Send(0, exports, id);
      if (second % 170 == 0)
        SetCatalog("10.0.0.2", fmt::format(", {{name: n, port: {}, hosts: [a]}}", second));
      RunASecond();
      if (crashes.contains(second)) Crash(/*loses_disk=*/crashes.at(second));
    }
    EXPECT_EQ(Counted("dropped_records", "client unknown"), 0);
    EXPECT_EQ(Counted("dropped_messages", "no template"), 0);
    return List();
  }

 private:
  void TestBody() override {}

  int Below(int limit) { return static_cast<int>(random_() % limit); }
  void Post(int second, std::vector<Export> exports, uint16_t id = 256) {
    messages_[second].emplace_back(id, std::move(exports));
  }

  // Each connection has a client of its own, and so is a call of its own.
  void Plan(int second) {
    const Micros start = kT + (second - 2) * kSecond + Below(1000) * kMillisecond;
    const auto port = static_cast<uint16_t>(33000 + second);
    Export forth = {.start = start, .client_port = port, .client = 0x0b000000U + second};
    const auto both = [&] {
      Export back = forth;
      back.reverse = true;
      return std::vector{forth, back};
    };
    switch (second < 3 ? -1 : Below(7)) {
      case 0:
        return Post(second + Below(15), both());
      case 1:  // its template is still to come
        return Post(second, both(), 257 + second / 30);
      case 2:
        return Post(second + Below(15), {forth});
      case 3:
        forth.protocol = IPPROTO_UDP;
        forth.server_port = 53;
        return Post(second + Below(15), both());
      case 4:  // parts without flags, each with its own start
        forth.flags = 0;
        forth.length = 9 * kSecond;
        for (int part = 1, parts = 2 + Below(6); part <= parts; ++part, forth.start += 10 * kSecond)
          Post(second + 10 * part, {forth});
        return;
      case 5: {  // only a server's first call shows which end is the client
        const uint32_t server = Below(8);
        const bool is_new = found_at_.try_emplace(server, second).second;
        if (is_new || second > found_at_[server] + 60)
          Post(second, CallOfUnlisted(server, port, start, is_new ? 3 * kMillisecond : 0));
        return;
      }
      case 6:  // it comes after its span's seal
        if (second > 30) forth.start -= 26 * kSecond;
        return Post(second, both());
      default:
        return;
    }
  }

  std::mt19937_64 random_;
  std::map<int, std::vector<std::pair<uint16_t, std::vector<Export>>>> messages_;  // by second
  std::map<uint32_t, int> found_at_;
};

template <typename Set>
std::vector<std::string> OnlyIn(const Set& some, const Set& others) {
  std::vector<std::string> rest;
  std::ranges::set_difference(some, others, std::back_inserter(rest));
  return rest;
}

// Returns what is listed without and with crashes, which are at least `least_gap` seconds apart.
std::pair<Listed, Listed> ListBothWays(uint64_t seed, int least_gap) {
  std::mt19937_64 random(seed);
  std::map<int, bool> crashes;
  for (int second = 0; (second += least_gap + static_cast<int>(random() % 60)) < Model::kSeconds - 60;)
    crashes[second] = random() % 3 == 0;
  const Listed calm = Model(seed).Run({});
  EXPECT_GT(calm.calls.size(), 300);
  return {calm, Model(seed).Run(crashes)};
}

TEST(CrashModel, TheSameCallsAndConnectionsAreListed) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    const auto [calm, crashed] = ListBothWays(seed, /*least_gap=*/70);
    EXPECT_THAT(OnlyIn(calm.calls, crashed.calls), IsEmpty()) << seed;
    EXPECT_THAT(OnlyIn(crashed.calls, calm.calls), IsEmpty()) << seed;
    EXPECT_THAT(OnlyIn(calm.starts, crashed.starts), IsEmpty()) << seed;
    EXPECT_THAT(OnlyIn(crashed.starts, calm.starts), IsEmpty()) << seed;
  }
}

// A run that is younger than two delays has too few flows to show all that it inherited. So a later part
// without flags may then pass for one more start.
TEST(CrashModel, CrashesInQuickSuccessionChangeNoCallAndLoseNoConnection) {
  for (uint64_t seed = 11; seed <= 16; ++seed) {
    const auto [calm, crashed] = ListBothWays(seed, /*least_gap=*/1);
    EXPECT_THAT(OnlyIn(calm.calls, crashed.calls), IsEmpty()) << seed;
    EXPECT_THAT(OnlyIn(crashed.calls, calm.calls), IsEmpty()) << seed;
    EXPECT_THAT(OnlyIn(calm.starts, crashed.starts), IsEmpty()) << seed;
  }
}

TEST_F(Crashing, TheFinisherAndTheNextRunKnowTheServersOfTheLastHour) {
  RunUntil(kT + kSecond);
  Send(0, CallOfUnlisted(1, 40001, now_, 3 * kMillisecond));
  RunUntil(kT + 59 * kMinute);
  Send(0, CallOfUnlisted(1, 40002, now_, 0));
  RunUntil(now_ + kSecond);
  Crash(/*loses_disk=*/true);
  SendSets(0, TemplateSet(256, kFields));
  Send(0, CallOfUnlisted(1, 40003, now_, 0));
  RunUntil(now_ + kMinute);
  for (const uint16_t port : {40001, 40002, 40003}) EXPECT_EQ(StartsFrom(port), 1) << port;
}

TEST_F(Crashing, TheFinisherCountsWhatItDropsButNotWhatTheRunHasCounted) {
  RunUntil(kT + kSecond);
  Send(0, CallOfUnlisted(1, 40001, now_, 0));
  RunUntil(kT + 41 * kSecond);
  ASSERT_EQ(Counted("dropped_records", "client unknown"), 2);
  Send(0, CallOfUnlisted(2, 40002, now_, 0));
  RunUntil(now_ + kSecond);
  FinishLastRun();
  EXPECT_EQ(Counted("dropped_records", "client unknown"), 4);
}

TEST_F(Crashing, ASetThatWaitsForItsTemplateOutlastsTheDiskAndIsReadOnce) {
  RunUntil(kT + kSecond);
  Send(0, {{.client_port = 7}}, /*id=*/300);
  intake_->Advance(now_ + 100 * kMillisecond);
  Crash(/*loses_disk=*/true);
  RunUntil(now_ + kSecond);
  Crash(/*loses_disk=*/true);
  SendSets(0, TemplateSet(300, kFields));
  RunUntil(now_ + kMinute);
  EXPECT_EQ(StartsFrom(7), 1);
  EXPECT_THAT(RecallLegacy(store_, FirstExporter(), run_, SpanOf(now_)).waiting_sets, IsEmpty());
}

TEST_F(Crashing, ASetWhoseTemplateComesBeforeTheLegacyIsReadAtOnce) {
  RunUntil(kT + kSecond);
  Send(0, {{.client_port = 7}}, /*id=*/300);
  RunUntil(now_ + kSecond);
  const Legacy legacy = RecallLegacy(store_, FirstExporter(), run_, SpanOf(now_));
  store_.batches.clear();
  Crash(/*loses_disk=*/true);
  SendSets(0, TemplateSet(300, kFields));
  intake_->Inherit(legacy, now_);
  RunUntil(now_ + kMinute);
  EXPECT_EQ(StartsFrom(7), 1);
}

TEST_F(Crashing, ASetFromTheFileOfAnEarlierReleaseGetsItsSecondCopy) {
  RunUntil(kT + kSecond);
  Send(0, {{.client_port = 7}}, /*id=*/300);
  RunUntil(now_ + kSecond);
  store_.batches.clear();  // 0.6.0 kept it only in the exporter's file
  Crash();
  RunUntil(now_ + kSecond);
  Crash(/*loses_disk=*/true);
  SendSets(0, TemplateSet(300, kFields));
  RunUntil(now_ + kMinute);
  EXPECT_EQ(StartsFrom(7), 1);
}

TEST_F(Crashing, AnExporterThatNeverSendsItsTemplateFillsNoDisk) {
  const std::string records(60'000, 'x');
  for (int second = 0; second < 300; ++second) {
    for (int i = 0; i < 8; ++i) SendSets(0, Set(999, records));
    RunASecond();
  }
  size_t bytes = 0;
  for (const auto& [batch, content] : store_.batches) bytes += content.size();
  EXPECT_LT(bytes, 76 * kMebibyte);  // of 137
}

TEST_F(Crashing, ARunWhoseLatestNotesAreLostIsJudgedByAnEarlierOne) {
  RunUntil(kT + 2 * kMinute);
  Send(0, {{.start = now_, .client_port = 7}});
  RunUntil(now_ + kSecond);
  std::erase_if(store_.batches,
                [](const auto& entry) { return entry.first.index == 0 && entry.first.span >= kSpan; });
  FinishLastRun();
  EXPECT_EQ(StartsFrom(7), 1);
}

TEST_F(Crashing, FlowsWithNoNoteAreCountedAndJudgedOnceItTurnsUp) {
  RunUntil(kT + kSecond);
  Send(0, {{.client_port = 7}});
  RunUntil(now_ + kSecond);
  const auto all = store_.batches;
  std::erase_if(store_.batches, [](const auto& entry) { return entry.first.index == 0; });
  const size_t flows = FinishLastRun();
  EXPECT_GT(flows, 0);
  EXPECT_EQ(FinishLastRun(), 0);
  EXPECT_EQ(Counted("dropped_records", "lost disk"), flows);
  store_.batches.insert(all.begin(), all.end());
  FinishLastRun();
  EXPECT_EQ(StartsFrom(7), 1);
}

TEST_F(Crashing, AListedBatchThatIsNotFoundIsJudgedOnceItIs) {
  RunUntil(kT + kSecond);
  Send(0, {{.client_port = 7}});
  RunUntil(now_ + kSecond);
  store_.unfound = store_.batches.rbegin()->first;
  FinishLastRun();
  EXPECT_EQ(StartsFrom(7), 0);
  EXPECT_EQ(Counted("dropped_gaps", "crash"), 1);
  store_.unfound.reset();
  FinishLastRun();
  EXPECT_EQ(StartsFrom(7), 1);
}

TEST_F(Crashing, RowsThatCannotBeReadAreCountedAndHoldUpNoOthers) {
  RunUntil(kT + kSecond);
  Send(0, {{.client_port = 7}});
  RunUntil(now_ + kSecond);
  std::string& content = store_.batches.rbegin()->second;
  std::vector<std::string> parts = SplitFlowRows(content);
  parts.at(0).pop_back();
  content = JoinFlowRows(parts);
  Send(0, {{.client_port = 8}});
  RunUntil(now_ + kSecond);
  FinishLastRun();
  EXPECT_EQ(Counted("dropped_records", "damaged log"), 1);
  EXPECT_EQ(StartsFrom(8), 1);
}

TEST_F(Crashing, ARunOfTheLastReleaseIsFinished) {
  RunUntil(kT + kMinute);
  Send(0, {{.start = now_, .client_port = 7}});
  RunUntil(now_ + kSecond);
  for (auto& [batch, content] : store_.batches) {
    pb::IntakeNote note;
    if (batch.index > 0 || !note.ParseFromString(content)) continue;
    pb::IntakeNote old;
    old.set_format(1);
    *old.mutable_config() = note.config();
    old.set_judged_before(note.sealed_before() - 2);
    content = old.SerializeAsString();
  }
  EXPECT_EQ(FinishLastRun(), 1);
  EXPECT_EQ(StartsFrom(7), 1);
}

class WrongClock : public Crashing, public testing::WithParamInterface<Micros> {};

TEST_P(WrongClock, OnceItIsPutRightSpansAreCompleteAgainButNotThoseThatItSpoilt) {
  const auto call = [&](uint16_t port) { Send(0, {{.start = now_ + clock_error_, .client_port = port}}); };
  RunUntil(kT + kSecond);
  call(1);
  StepClock(GetParam());
  RunUntil(now_ + 5 * kSecond);
  call(2);
  RunUntil(now_ + 5 * kSecond);
  StepClock(-GetParam());
  RunUntil(kT + 71 * kSecond);
  call(3);
  RunUntil(kT + 3 * kMinute);

  EXPECT_EQ(StartsFrom(1), 1);
  EXPECT_EQ(StartsFrom(2), GetParam() > 0 ? 1 : 0);
  EXPECT_EQ(Counted("dropped_records", "start in the future"), GetParam() > 0 ? 0 : 1);
  EXPECT_EQ(StartsFrom(3), 1);
  EXPECT_TRUE(Complete("b", kSpan + 14));
  EXPECT_THAT(metrics_.Text(), testing::HasSubstr("export_delay_seconds{exporter=\"10.0.0.2\"} 20\n"));
  for (const auto& [key, batch] : batches_) further_.push_back(batch);
  for (const Batch& batch : further_) {
    const PieceId& id = batch.header.piece;
    if (id.host == "b" && (id.span == kSpan || id.span == kSpan + 1) && batch.flows.empty()) {
      EXPECT_TRUE(!batch.header.seal || batch.header.seal->lossy()) << id.span - kSpan;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(By, WrongClock,
                         testing::Values(2 * kDay, kHour, 5 * kMinute, 30 * kSecond, -30 * kSecond,
                                         -5 * kMinute, -2 * kDay));

TEST_F(Crashing, ACrashJustAfterTheClockIsPutRightLosesNothing) {
  RunUntil(kT + kSecond);
  StepClock(kHour);
  RunUntil(now_ + 10 * kSecond);
  StepClock(-kHour);
  seals_ = false;  // the assembler is still an hour ahead
  Send(0, {{.start = now_, .client_port = 7}});
  RunUntil(now_ + 3 * kSpanLength);
  std::map<uint64_t, SpanId> last_spans;
  for (const auto& [batch, content] : store_.batches) last_spans[batch.boot & kBitsOfRun] = batch.span;
  for (const auto& [run, last] : last_spans)
    FinishRun({store_, [&] { return catalogs_; }, {}, Sink(), [] {}}, run, last);
  EXPECT_EQ(StartsFrom(7), 1);
}

}  // namespace
}  // namespace ripplemap::netflow
