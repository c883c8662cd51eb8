// An agent follows the threads of the owners that its plan names, and ships their rows.
#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <set>

#include "formats/records/route_keys.h"
#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "proto/recording.pb.h"
#include "tests/agent/rig/rig.h"
#include "tests/agent/rig/sockets.h"

namespace ripplemap {
namespace {

constexpr uint16_t kProxyPort = 8100;

// A server with two pre-forked workers. For each request, a worker calls the rig's service, and passes its
// reply on.
class Proxy {
 public:
  Proxy() {
    ripplemesh::VisitNode(TestNetwork::kServer, [this] {
      const Descriptor listener = Listen(kProxyPort);
      for (pid_t& worker : workers_) {
        const Descriptor callee = Connect(TestNetwork::kServerV4, Rig::kPort);
        if ((worker = fork()) == 0) Serve(listener.get(), callee.get());
      }
    });
  }
  ~Proxy() {
    for (const pid_t worker : workers_) {
      kill(worker, SIGKILL);
      waitpid(worker, nullptr, 0);
    }
  }

 private:
  [[noreturn]] static void Serve(int listener, int callee) {
    prctl(PR_SET_NAME, "proxy");
    for (std::array<char, 4096> bytes{};;) {
      const int client = accept(listener, nullptr, nullptr);
      while (recv(client, bytes.data(), kLoadRequestBytes, MSG_WAITALL) == kLoadRequestBytes) {
        send(callee, bytes.data(), kLoadRequestBytes, 0);
        send(client, bytes.data(), recv(callee, bytes.data(), bytes.size(), 0), MSG_NOSIGNAL);
      }
      close(client);
    }
  }

  std::array<pid_t, 2> workers_{};
};

class FollowingTest : public testing::Test {
 protected:
  // Each worker gets one connection, and about 100 requests a second.
  FollowingTest() {
    rig_.collector().SetPlan(Rig::Plan(0, 0));
    rig_.StartAgent();
    for (std::jthread& client : clients_) {
      ripplemesh::VisitNode(TestNetwork::kClient,
                            [&] { client = std::jthread(Ask, Connect(TestNetwork::kServerV4, kProxyPort)); });
    }
  }

  static void Ask(const std::stop_token& stop, const Descriptor& server) {
    for (std::array<char, 4096> bytes{}; !stop.stop_requested(); SleepFor(10 * kMillisecond)) {
      bytes[0] = static_cast<char>(Answer::kShort);
      send(server.get(), bytes.data(), kLoadRequestBytes, MSG_NOSIGNAL);
      recv(server.get(), bytes.data(), bytes.size(), 0);
    }
  }

  // The whole of the next span that begins.
  Batch NextSpan() {
    rig_.AwaitSeal();
    rig_.AwaitSeal();
    const Batch last = rig_.collector().batches().back();
    EXPECT_EQ(last.header.index, 0);
    return last;
  }

  void Follow(const Batch& seen, Offset until) {
    pb::Recording recording;
    for (const ChannelRecord& channel : seen.channels) {
      if (channel.inbound || channel.server_port != Rig::kPort || channel.owner == 0) continue;
      pb::Recording::Follow& follow = *recording.add_follows();
      follow.set_owner(KeyOfOwner(&seen.owners[channel.owner - 1]));
      follow.set_until_us(until);
    }
    ASSERT_GT(recording.follows_size(), 0);
    pb::HostPlan plan = Rig::Plan(0, 0);
    plan.add_recording(recording.SerializeAsString());
    rig_.collector().SetPlan(plan);
  }

  // By name.
  static std::map<uint32_t, Offset> Replies(const Batch& batch, bool inbound, uint16_t port) {
    std::map<uint32_t, Offset> times;
    for (const ChannelRecord& channel : batch.channels) {
      if (channel.inbound != inbound || channel.server_port != port) continue;
      for (const Message& reply : channel.replies) times[reply.name] = reply.at;
    }
    return times;
  }

  Rig rig_;
  Proxy proxy_;
  std::array<std::jthread, 2> clients_;
};

TEST_F(FollowingTest, EachCallOfEveryWorkerHasARowWithTheNamesOfItsMessagesWithinTheWindow) {
  const Batch before = NextSpan();
  EXPECT_THAT(before.followed, testing::IsEmpty());
  EXPECT_EQ(rig_.collector().health().why_not_following(), "");
  constexpr Offset kUntil = 2 * kSecond;
  Follow(before, kUntil);

  const Batch batch = NextSpan();
  ASSERT_THAT(batch.followed, testing::Not(testing::IsEmpty()));
  for (const FollowedRecord& followed : batch.followed) EXPECT_EQ(followed.until, kUntil);
  const std::map<uint32_t, Offset> replies = Replies(batch, false, Rig::kPort);
  const std::map<uint32_t, Offset> answers = Replies(batch, true, kProxyPort);
  const auto calls = std::ranges::count_if(replies, [](const auto& reply) { return reply.second < kUntil; });
  ASSERT_GT(calls, 100);
  EXPECT_NEAR(batch.traces.size(), calls, 4);
  std::vector<Offset> errors;
  for (const CallTrace& trace : batch.traces) {
    if (trace.replied < kMillisecond && !replies.contains(trace.reply)) continue;
    ASSERT_TRUE(replies.contains(trace.reply) && answers.contains(trace.answer));
    EXPECT_TRUE(trace.closed);
    EXPECT_GE(trace.witness, Witness::kLinked);
    EXPECT_LT(trace.replied, kUntil);
    errors.push_back(std::abs(trace.replied - replies.at(trace.reply)) +
                     std::abs(trace.answered - answers.at(trace.answer)));
  }
  std::ranges::sort(errors);
  EXPECT_LT(errors[errors.size() / 2], 200);

  rig_.collector().SetPlan(Rig::Plan(0, 0));
  EXPECT_THAT(NextSpan().followed, testing::IsEmpty());
}

}  // namespace
}  // namespace ripplemap
