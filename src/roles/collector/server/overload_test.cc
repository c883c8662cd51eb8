// Collectors that are slow, but working.
#include <deque>
#include <filesystem>
#include <fstream>
#include <future>
#include <map>

#include "formats/records/codec.h"
#include "plumbing/base/testing.h"
#include "roles/collector/testing/site_fixture.h"

namespace ripplemap {
namespace {

using Overload = SiteFixture;

// Or agents would leave other slow collectors for it, and send their batches again.
TEST(SlowDisk, DoesNotSeemQuickForHavingOnlyHeartbeats) {
  MemoryDisk disk;
  BatchStore store(disk);
  ManualClock clock(kDay);
  Metrics metrics;
  std::promise<void> answered;
  disk.StallSyncs(true);
  Committer committer(store, clock, metrics, [](SegmentId) { return 0; });
  EXPECT_TRUE(Eventually([&] {  // until the probe is stuck
    clock.Advance(1);
    return committer.Busy() > 0;
  }));
  clock.Advance(600 * kMillisecond);
  committer.Submit(std::make_shared<std::vector<CheckedBatch>>(), [&](const std::string&) {
    disk.StallSyncs(true);
    answered.set_value();
  });
  disk.StallSyncs(false);
  answered.get_future().wait();
  SleepFor(100 * kMillisecond);  // for the commit to end
  EXPECT_GE(committer.Pace(), 600 * kMillisecond);
  disk.StallSyncs(false);
}

TEST_F(Overload, ABacklogSlowsAnAgentDownAndRefusesNothing) {
  const auto batch_of = [this](uint32_t index) {
    return SampleBatch({.piece = {span_, "h1"}, .index = index});
  };
  for (size_t i = 0; i < site_.size(); ++i) {
    site_.Crash(i);
    site_.Start(i, [&](Collector::Options& options) {
      options.backlog_limit = EncodeBatch(batch_of(0)).size() * 3 / 2;
    });
  }
  ASSERT_TRUE(AllCaughtUp());
  TestAgent agent(site_, "h1");
  agent.Send(batch_of(0).header);
  ASSERT_TRUE(Eventually([&] { return agent.AllAcknowledged(); }));
  const auto says_so = [this] {
    for (size_t i = 0; i < site_.size(); ++i) {
      if (site_.metrics(i).OutsideProblems().contains("agents")) return true;
    }
    return false;
  };
  EXPECT_FALSE(says_so());
  for (size_t i = 0; i < site_.size(); ++i) site_.disk(i).StallSyncs(true);
  for (uint32_t index = 1; index <= Uplink::kWindow; ++index) {
    agent.Send(batch_of(index).header);
    SleepFor(20 * kMillisecond);  // so that each has a message of its own
  }
  EXPECT_TRUE(Eventually(says_so));
  for (size_t i = 0; i < site_.size(); ++i) site_.disk(i).StallSyncs(false);
  ASSERT_TRUE(Eventually([&] { return agent.AllAcknowledged(); }));
  EXPECT_THAT(agent.heard().failures, testing::Not(testing::HasSubstr("too many records")));
}

TEST_F(Overload, ARefusalWaitsForTheAnswersToEarlierMessages) {
  ASSERT_TRUE(AllCaughtUp());
  const auto context = Within(kMinute);
  const auto stub = pb::Collector::NewStub(site_.Dial({Role::kAgent, "h1"})[0].channel);
  const auto stream = stub->Report(context.get());
  const auto send = [&](uint32_t serial) {
    pb::AgentMessage message;
    message.set_serial(serial);
    message.add_batches(EncodeBatch({.header = {{span_, "h1", 1}, serial}}));
    stream->Write(message);
  };
  site_.disk(0).StallSyncs(true);
  send(1);
  EXPECT_TRUE(Eventually([&] { return site_.collector(0).State().refusal() == kDiskStalled; }));
  send(2);
  SleepFor(200 * kMillisecond);  // for it to be refused
  site_.disk(0).StallSyncs(false);
  pb::CollectorMessage answer;
  while (answer.acknowledged() == 0 && stream->Read(&answer)) {
  }
  EXPECT_GE(answer.acknowledged(), 1);
  context->TryCancel();
  stream->Finish();
}

TEST_F(Overload, AQueryWaitsLongerBeforeItGivesUpOnTwoMachines) {
  agent_.SendSpan(span_);
  ASSERT_TRUE(Acknowledged());
  ASSERT_TRUE(AllCaughtUp());
  for (CollectorLink& link : links_) link.patience = 0;
  EXPECT_EQ(Query({.until = SpanStart(span_ + 1)}).size(), agent_.sent().size());
}

// Answers heartbeats at once, and takes its time over everything else.
class SlowCollector final : public pb::Collector::Service {
 public:
  grpc::Status Store(grpc::ServerContext*, const pb::StoreRequest* request, pb::StoreReply* reply) override {
    if (!request->batches().empty()) SleepFor(11 * kSecond);
    reply->set_disk(2);
    return grpc::Status::OK;
  }

  grpc::Status Read(grpc::ServerContext*, const pb::ReadRequest*,
                    grpc::ServerWriter<pb::ReadReply>* writer) override {
    SleepFor(3 * kSecond);
    pb::ReadReply reply;
    reply.add_batches(batch);
    writer->Write(reply);
    return grpc::Status::OK;
  }

  const std::string batch = EncodeBatch({.header = {{1, "h0", 1}}});
};

class SlowPeer : public testing::Test {
 protected:
  const Identity identity_{Role::kCollector, "slow"};
  Authority authority_;
  SlowCollector slow_;
  RpcServer server_{"127.0.0.1:0", authority_.Issue(identity_), {&slow_}};
  CollectorSet links_ = {
      {.name = "slow", .channel = Dial(server_.address(), identity_, authority_.Issue(identity_), kMinute)}};
};

TEST_F(SlowPeer, IsNotGivenUpOnWhileItAnswersHeartbeats) {
  MemoryDisk disk;
  const PeerView view({}, Machines({}, links_, disk), kMinute, 0);
  auto loop = std::make_unique<EventLoop>();
  Forwarder forwarder(*loop, links_, view, 1);
  const auto batches = std::make_shared<std::vector<CheckedBatch>>();
  batches->emplace_back(slow_.batch);
  std::promise<std::string> result;
  loop->Repeat([&] {
    forwarder.Tick();
    return true;
  });
  loop->Post([&] { forwarder.Copy(batches, [&](const std::string& error) { result.set_value(error); }); });
  EXPECT_EQ(result.get_future().get(), "");
  loop->Run([&] { forwarder.Stop(); });
  loop.reset();
}

TEST_F(SlowPeer, IsReadPatientlyAndOnlyThenSaidToLackABatch) {
  SiteClient client(links_);
  EXPECT_EQ(client.ReadPiece({.id = {1, "h0", 1}, .holders = {{0, {0}}}}).size(), 1);
  const PieceCopies other{.id = {2, "h0", 1}, .holders = {{0, {0}}}};
  EXPECT_THAT([&] { client.ReadPiece(other); }, FailsWith("slow: its copy is damaged or gone"));
}

// Holds one span, and fails its first listings.
class LateLister final : public pb::Collector::Service {
 public:
  grpc::Status GetState(grpc::ServerContext*, const pb::StateRequest*, pb::CollectorState* state) override {
    state->set_caught_up(true);
    state->set_end_span(1);
    return grpc::Status::OK;
  }

  grpc::Status List(grpc::ServerContext*, const pb::ListRequest*, pb::Inventory* reply) override {
    if (++calls <= failures) return {grpc::DEADLINE_EXCEEDED, "too slow"};
    reply->set_caught_up(true);
    return grpc::Status::OK;
  }

  std::atomic<int> failures = 0;
  std::atomic<int> calls = 0;
};

class UnansweredListing : public testing::Test {
 protected:
  void Query() {
    const auto channel = Dial(server_.address(), identity_, authority_.Issue(identity_), kMinute);
    QueryFlows({{"site", {{.name = "late", .channel = channel, .patience = kMinute}}}},
               {.until = kSpanLength}, [](const Batch&, bool) {});
  }

  const Identity identity_{Role::kCollector, "late"};
  Authority authority_;
  LateLister lister_;
  RpcServer server_{"127.0.0.1:0", authority_.Issue(identity_), {&lister_}};
};

TEST_F(UnansweredListing, IsAskedForAgain) {
  lister_.failures = 1;
  Query();
  EXPECT_EQ(lister_.calls, 2);
}

TEST_F(UnansweredListing, FailsTheQueryTheSecondTimeAndNamesTheCause) {
  lister_.failures = 2;
  EXPECT_THAT([&] { Query(); }, FailsWith("no collector answers; late: too slow"));
  EXPECT_EQ(lister_.calls, 2);
}

// Returns once all that the collector took before is stored.
void Drain(Collector& collector, const PieceId& unused) {
  std::promise<void> drained;
  collector.Append(EncodeBatch({.header = {unused}}), [&](const std::string&) { drained.set_value(); });
  drained.get_future().wait();
}

TEST_F(Overload, ACollectorThatIsSlowToStoreABatchIsNotSentItAgain) {
  ASSERT_TRUE(AllCaughtUp());
  // It tries again if the agent was with another collector, as on a slow machine.
  SpanId span = span_;
  EXPECT_TRUE(Eventually([&] {
    site_.disk(Choice(0)).StallSyncs(true);
    agent_.uplink().Send(EncodeBatch({.header = {{span, "h0", 1}}, .flows = {{.start = SpanStart(span)}}}));
    ++span;
    EXPECT_TRUE(Eventually([&] { return agent_.uplink().unacknowledged_bytes() == 0; }));
    site_.disk(Choice(0)).StallSyncs(false);
    return agent_.heard().failures.find("stopped answering") != std::string::npos;
  }));
  for (size_t i = 0; i < site_.size(); ++i) Drain(site_.collector(i), {span, "h1", i});
  EXPECT_EQ(site_.collector(Choice(0)).State().duplicate_batches(), 0);
  // The agent can't know that the collector that it turns to has the second copy.
  EXPECT_LE(site_.collector(Choice(1)).State().duplicate_batches() +
                site_.collector(Choice(2)).State().duplicate_batches(),
            span - span_);
}

// How long each of this process's threads has waited for a CPU so far.
std::map<std::string, Micros> WaitsForCpu() {
  std::map<std::string, Micros> waits;
  for (const std::filesystem::path& task : std::filesystem::directory_iterator("/proc/self/task")) {
    int64_t ran_ns = 0;
    int64_t waited_ns = 0;
    if (std::ifstream(task / "schedstat") >> ran_ns >> waited_ns) waits[task] = waited_ns / 1000;
  }
  return waits;
}

// Sleeps that long. Returns whether any thread was kept waiting for half of any one stretch that is as long
// as a collector's patience.
bool StallsWithin(Micros duration) {
  constexpr Micros kPatience = 150 * kMillisecond;
  constexpr Micros kStep = 10 * kMillisecond;
  std::deque<std::map<std::string, Micros>> waits = {WaitsForCpu()};
  bool stalled = false;
  Micros now = SystemClock().Steady();
  for (const Micros end = now + duration; now < end;) {
    SleepFor(kStep);
    const Micros before = std::exchange(now, SystemClock().Steady());
    stalled |= now - before > kPatience / 2;
    for (const auto& [thread, waited] : waits.emplace_back(WaitsForCpu()))
      stalled |= waited - waits.front()[thread] > kPatience / 2;
    if (std::cmp_greater(waits.size(), kPatience / kStep)) waits.pop_front();
  }
  return stalled;
}

TEST_F(Overload, WhereEveryCollectorIsSlowOnlyABatchsTwoCopiesAreSent) {
  ASSERT_TRUE(AllCaughtUp());
  const auto acknowledged = [&] { return agent_.uplink().unacknowledged_bytes() == 0; };
  agent_.uplink().Send(EncodeBatch({.header = {{span_, "h0", 1}}}));
  ASSERT_TRUE(Eventually(acknowledged));
  uint64_t copies = 0;
  uint64_t earlier_copies = 0;
  // If the machine stalls, a peer is rightly taken for silent and gets a stand-in. Such a try shows nothing.
  bool stalled = true;
  for (uint32_t index = 1; copies != 2 && stalled && index <= 10; ++index) {
    for (size_t i = 0; i < site_.size(); ++i) site_.disk(i).StallSyncs(true);
    agent_.uplink().Send(
        EncodeBatch({.header = {{span_, "h0", 1}, index}, .flows = {{.start = SpanStart(span_)}}}));
    stalled = StallsWithin(1500 * kMillisecond);  // several times the patience of agents and of collectors
    for (size_t i = 0; i < site_.size(); ++i) site_.disk(i).StallSyncs(false);
    ASSERT_TRUE(Eventually(acknowledged));
    for (size_t i = 0; i < site_.size(); ++i)
      Drain(site_.collector(i), {span_, "h1", index * site_.size() + i});
    uint64_t all = 0;
    for (size_t i = 0; i < site_.size(); ++i)
      all += site_.collector(i).State().stored_records() + site_.collector(i).State().duplicate_batches();
    copies = all - std::exchange(earlier_copies, all);
    ASSERT_GE(copies, 2);
  }
  EXPECT_EQ(copies, 2);
}

}  // namespace
}  // namespace ripplemap
