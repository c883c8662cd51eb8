#include <gmock/gmock.h>

#include <set>

#include "mesh/sim/traffic/test_support.h"
#include "proto/recording.pb.h"

namespace ripplemesh::sim {
namespace {

using ripplemap::CallTrace;
using ripplemap::HostSpan;
using ripplemap::kWholeSpan;
using ripplemap::Witness;

constexpr std::string_view kWaits = R"({"calls": [{"to": "b/e", "reuse": 1}]}, {"work": {"median_ms": 10}})";
constexpr std::string_view kForgets =
    R"({"calls": [{"to": "b/e", "reuse": 1, "wait": false}]}, {"work": {"median_ms": 10}})";

// The second span of a's host, which follows a from the first span's end.
HostSpan Followed(std::string_view steps, std::string_view runtime, double rate = 100,
                  ripplemap::Offset until = kWholeSpan, std::vector<uint32_t> regions = {}) {
  const Mesh mesh = TestMesh(
      OneEndpoint('a', "h1", steps, fmt::format(R"("runtime": "{}",)", runtime)) + "," +
          OneEndpoint('b', "h2", R"({"work": {"median_ms": 2}})") + "," +
          OneEndpoint('c', "h2", R"({"work": {"median_ms": 5, "sigma": 1}})", R"("multiplex": true,)"),
      CallsA(rate, "poisson"));
  Network network(mesh, {.regions = std::move(regions)});
  ripplemap::pb::Recording recording;
  recording.add_follows()->set_owner(1);
  recording.mutable_follows(0)->set_until_us(until);
  ripplemap::pb::HostPlan plan;
  plan.set_host(1);
  plan.add_recording(recording.SerializeAsString());
  network.Apply(plan);
  EXPECT_THAT(Record(mesh, network, 1)[1].last.traces, testing::IsEmpty());
  return Record(mesh, network, 1)[1].last;
}

// Among the rows whose processes had no timer near the answer.
double ShareOf(Witness witness, const HostSpan& span) {
  std::vector<CallTrace> rows = span.traces;
  std::erase_if(rows, [](const CallTrace& row) {
    return row.answered != CallTrace::kNever && row.replied + row.patience <= row.answered + 5000;
  });
  EXPECT_GT(rows.size(), 10);
  if (witness == Witness::kReleased) {
    EXPECT_GT(rows.size(), 0.85 * span.traces.size());
  }
  return static_cast<double>(std::ranges::count(rows, witness, &CallTrace::witness)) /
         static_cast<double>(rows.size());
}

TEST(ThreadLinks, RowsHaveTheNamesAndTimesOfTheRecordedMessages) {
  const HostSpan span = Followed(kWaits, "threads");
  std::set<std::pair<uint32_t, ripplemap::Offset>> replies[2];
  for (const ripplemap::Channel& channel : span.channels) {
    for (const ripplemap::Message& reply : channel.replies)
      replies[channel.inbound].emplace(reply.name, reply.at);
  }
  EXPECT_EQ(span.owners[1].followed_until, kWholeSpan);
  EXPECT_GT(span.traces.size(), 0.95 * replies[0].size());
  EXPECT_TRUE(std::ranges::is_sorted(span.traces, {}, &CallTrace::replied));
  for (const CallTrace& trace : span.traces) {
    EXPECT_TRUE(replies[0].contains({trace.reply, trace.replied}));
    EXPECT_TRUE(trace.answered >= kWholeSpan || replies[1].contains({trace.answer, trace.answered}));
    EXPECT_LE(trace.called, trace.replied);
    EXPECT_GE(trace.resumed, trace.replied);
  }
}

TEST(ThreadLinks, ABlockedThreadIsReleasedHoweverBusyItsProcessIs) {
  EXPECT_GT(ShareOf(Witness::kReleased, Followed(kWaits, "threads", 400)), 0.9);
}

TEST(ThreadLinks, AnEventLoopIsReleasedOnlyWhenNothingElseGoesOn) {
  EXPECT_GT(ShareOf(Witness::kReleased, Followed(kWaits, "loop", 5)), 0.7);
  EXPECT_GT(ShareOf(Witness::kLinked, Followed(kWaits, "loop", 400)), 0.9);
}

TEST(ThreadLinks, ACallThatNobodyWaitsForMisleadsInAnEventLoop) {
  const HostSpan loop = Followed(kForgets, "loop", 20);
  EXPECT_GT(ShareOf(Witness::kLinked, loop), 0.5);
  EXPECT_LT(ShareOf(Witness::kReleased, loop), 0.05);
  EXPECT_GT(ShareOf(Witness::kUnknown, Followed(kForgets, "threads")), 0.98);
}

TEST(ThreadLinks, ACallAfterTheAnswerIsIgnored) {
  const HostSpan span = Followed(R"({"reply": true}, {"calls": [{"to": "b/e"}]})", "threads");
  EXPECT_GT(ShareOf(Witness::kIgnored, span), 0.98);
}

TEST(ThreadLinks, RepliesThatOvertakeEachOtherOnOneConnectionAreNotReleased) {
  constexpr std::string_view kShares = R"({"calls": [{"to": "c/e", "reuse": 1}]})";
  EXPECT_GT(ShareOf(Witness::kReleased, Followed(kShares, "threads", 10)), 0.8);
  EXPECT_LT(ShareOf(Witness::kReleased, Followed(kShares, "threads", 400)), 0.4);
}

TEST(ThreadLinks, AnOpaqueRuntimeHasNoRows) {
  EXPECT_THAT(Followed(kWaits, "opaque").traces, testing::IsEmpty());
}

TEST(ThreadLinks, RowsEndWithTheWindow) {
  const HostSpan span = Followed(kWaits, "threads", 100, ripplemap::kSecond);
  ASSERT_NEAR(span.traces.size(), 100, 30);
  EXPECT_LT(span.traces.back().replied, ripplemap::kSecond);
}

TEST(ThreadLinks, RegionsChangeNothing) {
  EXPECT_EQ(Followed(kWaits, "tasks").traces,
            Followed(kWaits, "tasks", 100, kWholeSpan, {0, 1, 2, 2, 3}).traces);
}

}  // namespace
}  // namespace ripplemesh::sim
