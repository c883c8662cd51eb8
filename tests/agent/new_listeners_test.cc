// A program that takes a planned port before the agent's process has noticed that the last one left.
#include "tests/agent/rig/sockets.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

class NewListenersTest : public testing::TestWithParam<int> {
 protected:
  void ListenAnew() {
    listener_ = Descriptor();
    VisitNode(kServer, [&] { listener_ = Listen(Rig::kPort, GetParam()); });
  }
  void Call() const {
    Descriptor client;
    VisitNode(kClient, [&] { client = Connect(TestNetwork::kServerV4, Rig::kPort, GetParam()); });
    const Descriptor server(CheckSystem(
        GetParam() == SOCK_STREAM ? accept(listener_.get(), nullptr, nullptr) : dup(listener_.get()),
        "accept"));
    std::array<char, 100> message{};
    sockaddr_storage from{};
    socklen_t length = sizeof from;
    auto* sender = reinterpret_cast<sockaddr*>(&from);
    CheckSystem(send(client.get(), message.data(), message.size(), 0), "send");
    CheckSystem(recvfrom(server.get(), message.data(), message.size(), MSG_WAITALL, sender, &length), "recv");
    CheckSystem(sendto(server.get(), message.data(), message.size(), 0, sender, length), "send");
    CheckSystem(recv(client.get(), message.data(), message.size(), MSG_WAITALL), "recv");
    client = Descriptor();  // first, so that the server's port is free at once
  }

  TestNetwork network_;
  Descriptor listener_;
};
INSTANTIATE_TEST_SUITE_P(TcpAndUdp, NewListenersTest, testing::Values(SOCK_STREAM, SOCK_DGRAM));

TEST_P(NewListenersTest, NoRequestIsATrialUntilTheAgentCanHaveSeenWhoAnswers) {
  ListenAnew();
  BareDatapath path;
  path.Plan(1, 0);
  path.Earn(1000000);
  Call();
  ASSERT_EQ(path.instance().trials, 1U);
  ListenAnew();
  Call();
  EXPECT_EQ(path.instance().trials, 1U);
  AwaitCount(
      [&] {
        Call();
        return path.instance().trials;
      },
      2);
}

}  // namespace
}  // namespace ripplemap
