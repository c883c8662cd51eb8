#include "mesh/process/step_runner.h"

#include <gtest/gtest.h>

#include <thread>

#include "mesh/process/player.h"

namespace ripplemesh {
namespace {

constexpr double kLongerThanAnyTestMs = 3.6e6;

int64_t UnixMicros() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

// Runs steps against a service on loopback. Times are only ever checked from below.
class StepRunnerTest : public testing::Test {
 protected:
  StepRunnerTest() {
    const int on = 1;
    reservation_.open(asio::ip::tcp::v4());
    setsockopt(reservation_.native_handle(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
    reservation_.bind({asio::ip::tcp::v4(), 0});
    port_ = reservation_.local_endpoint().port();
    target_ = {.port = port_, .addresses = {"127.0.0.1"}};
  }

  ~StepRunnerTest() override {
    if (service_) service_->Stop();
  }

  void Serve(std::vector<Step> steps, std::optional<uint32_t> workers = std::nullopt) {
    const ScriptInstance instance{port_, workers, {{"only", std::move(steps)}}};
    const std::filesystem::path file = testing::TempDir() + "script-" + std::to_string(port_);
    WriteScript({.instances = {instance}, .threads = 2}, file);
    service_.emplace(ReadScript(file));
    serving_ = std::jthread([this] { served_ = service_->Run(UnixMicros()).requests; });
    std::filesystem::remove(file);
  }

  CallCounts Run(const std::vector<Step>& steps) {
    Loop loop(1);
    Caller caller(loop, {{0, target_}});
    StepRunner runner(loop, caller, 0);
    loop.Spawn(runner.Run(steps, [&] { loop.Stop(); }));
    loop.Run(UnixMicros());
    took_ms_ = loop.Now() * 1000;
    return caller.tally().empty() ? CallCounts{} : caller.tally().at(0);
  }

  asio::io_context context_;
  Socket reservation_{context_.get_executor()};
  uint16_t port_ = 0;
  ScriptTarget target_;
  uint64_t served_ = 0;
  std::optional<Player> service_;
  std::jthread serving_;
  double took_ms_ = 0;
};

TEST_F(StepRunnerTest, RepeatsFollowEachOtherOnNewConnections) {
  Serve({WorkStep{.median_ms = 10}});
  const CallCounts counts = Run({CallsStep{{{.count = 3}}}});
  EXPECT_EQ(counts.connections, 3);
  EXPECT_EQ(counts.answered, 3);
  EXPECT_GE(took_ms_, 30);
}

TEST_F(StepRunnerTest, PooledCallsShareAConnection) {
  Serve({});
  const CallCounts counts = Run({CallsStep{{{.count = 20, .reuse = 1}}}});
  EXPECT_EQ(counts.connections, 1);
  EXPECT_EQ(counts.answered, 20);
}

TEST_F(StepRunnerTest, OverlappingCallsEachNeedAConnectionUnlessTheyAreMultiplexed) {
  Serve({WorkStep{.median_ms = 5, .sigma = 1}});
  const CallsStep step{std::vector<Call>(8, {.count = 3, .reuse = 1})};
  EXPECT_EQ(Run({step}).connections, 8);
  target_.multiplex = true;
  const CallCounts counts = Run({step});
  EXPECT_EQ(counts.connections, 1);
  EXPECT_EQ(counts.answered, 24);
}

TEST_F(StepRunnerTest, ARefusedMultiplexedConnectionFailsItsCallsAndIsTriedAgain) {
  target_.multiplex = true;
  const CallCounts counts = Run({CallsStep{std::vector<Call>(4, {.count = 2, .reuse = 1})}});
  EXPECT_EQ(counts.failed, 8);
  EXPECT_GE(counts.connections, 2);
}

TEST_F(StepRunnerTest, TurnsOfAHandshakeAreNoRequests) {
  Serve({});
  target_.handshake_turns = 2;
  EXPECT_EQ(Run({CallsStep{{{.count = 3}}}}).answered, 3);
  service_->Stop();
  serving_.join();
  EXPECT_EQ(served_, 3);
}

TEST_F(StepRunnerTest, AReplyStepAnswersBeforeLaterSteps) {
  Serve({ReplyStep{}, WorkStep{.median_ms = kLongerThanAnyTestMs}});
  EXPECT_EQ(Run({CallsStep{{{}}}}).answered, 1);
}

TEST_F(StepRunnerTest, AStepEndsWithoutTheCallsThatItDoesNotWaitFor) {
  Serve({WorkStep{.median_ms = kLongerThanAnyTestMs}});
  const CallCounts counts = Run({CallsStep{{{.wait = false}}}, WorkStep{.median_ms = 5}});
  EXPECT_EQ(counts.connections, 1);
  EXPECT_EQ(counts.answered, 0);
}

TEST_F(StepRunnerTest, AWorkerIsHeldPastTheReplyAcrossThreads) {
  Serve({ReplyStep{}, WorkStep{.median_ms = 10}}, 1);
  EXPECT_EQ(Run({CallsStep{std::vector<Call>(8)}}).answered, 8);
  EXPECT_GE(took_ms_, 70);
}

TEST_F(StepRunnerTest, ABatchWaitsForTheNextTick) {
  Run({WorkStep{.median_ms = 1}, BatchStep{.period_ms = 40}});
  EXPECT_GE(took_ms_, 40);
}

TEST_F(StepRunnerTest, CallsOutsideTheirSpanOrChanceAreNotMade) {
  Serve({});
  const CallsStep step{{{.probability = 0}, {.from_s = 3600}, {.until_s = 0}, {.until_s = 3600}}};
  EXPECT_EQ(Run({step}).connections, 1);
}

TEST_F(StepRunnerTest, ARefusedCallIsCountedAndTheStepsGoOn) {
  EXPECT_EQ(Run({CallsStep{{{.count = 2}}}}).failed, 2);
}

}  // namespace
}  // namespace ripplemesh
