#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <thread>

#include "mesh/lab/network.h"
#include "mesh/lab/program.h"
#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"

namespace ripplemesh {
namespace {

using ripplemap::Descriptor;
using ripplemap::kMillisecond;
using ripplemap::Micros;
using ripplemap::SystemClock;
using Names = std::vector<std::string>;

constexpr uint16_t kPort = 9000;
constexpr int kRoundTripMs = 40;
constexpr int kPatienceMs = 10'000;
constexpr int kSilenceMs = 300;

class LabTest : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    door_ = testing::TempDir() + "lab-" + std::to_string(getpid());
    EnterSandbox(door_);
    const std::vector<Network::Node> nodes = {{"a", 0}, {"b", 0}, {"far", 1}};
    network_.emplace(nodes, std::vector<Link>{{0, 1, kRoundTripMs}});
  }

  void TearDown() override { network_->Heal(); }

  // How long a datagram takes, or nothing if it has not come after `limit_ms`.
  static std::optional<Micros> Send(const std::string& from, const std::string& to, int limit_ms) {
    Descriptor sender;
    Descriptor receiver;
    VisitNode(from, [&] { sender = Descriptor(socket(AF_INET, SOCK_DGRAM, 0)); });
    VisitNode(to, [&] { receiver = Descriptor(socket(AF_INET, SOCK_DGRAM, 0)); });
    const sockaddr_in address{AF_INET, htons(kPort), {inet_addr(network_->AddressOf(to).c_str())}};
    const auto* generic = reinterpret_cast<const sockaddr*>(&address);
    ripplemap::CheckSystem(bind(receiver.get(), generic, sizeof address), "bind");
    const Micros sent = SystemClock().Steady();
    ripplemap::CheckSystem(sendto(sender.get(), "x", 1, 0, generic, sizeof address), "send");
    pollfd readable{.fd = receiver.get(), .events = POLLIN};
    if (poll(&readable, 1, limit_ms) != 1) return std::nullopt;
    return SystemClock().Steady() - sent;
  }

  static inline std::filesystem::path door_;
  static inline std::optional<Network> network_;
};

TEST_F(LabTest, APacketToAnotherSiteTakesHalfTheRoundTripEachWay) {
  EXPECT_GE(Send("a", "far", kPatienceMs), kRoundTripMs / 2 * kMillisecond);
  EXPECT_GE(Send("far", "b", kPatienceMs), kRoundTripMs / 2 * kMillisecond);
}

TEST_F(LabTest, ACutDropsOneDirectionUntilItHeals) {
  network_->Cut(Names{"a"}, Names{"b"});
  EXPECT_FALSE(Send("a", "b", kSilenceMs));
  EXPECT_TRUE(Send("b", "a", kPatienceMs));
  network_->Heal();
  EXPECT_TRUE(Send("a", "b", kPatienceMs));
}

TEST_F(LabTest, IsolatedNodesReachOnlyEachOther) {
  network_->Isolate(Names{"a", "b"});
  EXPECT_FALSE(Send("a", "far", kSilenceMs));
  EXPECT_FALSE(Send("far", "b", kSilenceMs));
  EXPECT_TRUE(Send("a", "b", kPatienceMs));
}

TEST_F(LabTest, ACommandInANodeSeesItsAddress) {
  EXPECT_THAT(ripplemap::RunProgram(CommandInNode("far", {"ip", "address"})),
              testing::HasSubstr(network_->AddressOf("far")));
}

TEST_F(LabTest, AProgramThatWasKilledHasNotCrashed) {
  Program program({.arguments = CommandInNode("a", {"sleep", "1000"})});
  program.Start();
  program.Freeze();
  program.Kill();
  EXPECT_EQ(program.Crashed(), std::nullopt);
}

TEST_F(LabTest, AProgramThatEndsByItselfHasCrashedAndCanStartAgain) {
  const ripplemap::TemporaryFolder folder;
  Program program({.arguments = {"sh", "-c", "echo life; exit 3"}, .log = folder.path() / "log"});
  for (int life = 0; life < 2; ++life) {
    program.Start();
    while (!program.Crashed()) std::this_thread::yield();
    EXPECT_EQ(program.Crashed(), 3);
  }
  EXPECT_EQ(ripplemap::ReadFile(program.log()), "life\nlife\n");
}

}  // namespace
}  // namespace ripplemesh
