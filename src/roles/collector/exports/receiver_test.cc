#include "roles/collector/exports/receiver.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "formats/netflow/decode/builder.h"
#include "plumbing/base/endpoint.h"

namespace ripplemap::netflow {
namespace {

constexpr uint32_t kAllowed = INADDR_LOOPBACK + 1;

// The receiving thread can't read this clock, and so stalls, while a test holds the mutex.
struct StallingClock final : Clock {
  Micros Now() const override {
    const std::scoped_lock lock(stall);
    return SystemClock().Now();
  }
  Micros Steady() const override { return SystemClock().Steady(); }

  mutable std::mutex stall;
};

class Receiving : public testing::Test {
 protected:
  Descriptor Connect(int type, uint32_t from) const {
    Descriptor result(socket(AF_INET, type, 0));
    const sockaddr_in local{.sin_family = AF_INET, .sin_addr = {htonl(from)}};
    const sockaddr_in remote{
        .sin_family = AF_INET, .sin_port = htons(port_), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    CheckSystem(bind(result.get(), reinterpret_cast<const sockaddr*>(&local), sizeof local), "bind");
    CheckSystem(connect(result.get(), reinterpret_cast<const sockaddr*>(&remote), sizeof remote), "connect");
    return result;
  }

  static void Send(const Descriptor& socket, std::string_view bytes) {
    CheckSystem(send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), "send");
  }

  std::vector<std::string> Await(size_t count) {
    std::vector<std::string> messages;
    for (int round = 0; messages.size() < count && round < 60'000; ++round, SleepFor(kMillisecond)) {
      Arrivals arrivals;
      receiver_.Take(arrivals);
      for (const Arrivals::Entry& entry : arrivals.entries) {
        opened_ += entry.opens_session;
        if (!entry.ends_session) messages.emplace_back(entry.message);
      }
    }
    return messages;
  }

  const uint16_t port_ = FreePorts(1).front();
  size_t opened_ = 0;  // TCP sessions
  StallingClock clock_;
  Metrics metrics_;
  Drops drops_{metrics_};
  Receiver receiver_{
      fmt::format("127.0.0.1:{}", port_), {Address::FromV4(kAllowed)}, clock_, metrics_, drops_};
};

TEST_F(Receiving, TakesDatagramsFromAllowedAddressesOnly) {
  Send(Connect(SOCK_DGRAM, kAllowed + 1), "refused");
  Send(Connect(SOCK_DGRAM, kAllowed), "taken");
  EXPECT_THAT(Await(1), testing::ElementsAre("taken"));
  drops_.Publish(0);
  EXPECT_EQ(metrics_.OutsideProblems()["dropped exports"], "1 message (sender not listed)");
}

TEST_F(Receiving, AStallLosesNoneOfMoreDatagramsThanASocketHoldsAndKeepsTheirOrder) {
  const Descriptor exporter = Connect(SOCK_DGRAM, kAllowed);
  int bytes = DatagramPort::kBytesEach;
  socklen_t length = sizeof bytes;
  CheckSystem(setsockopt(exporter.get(), SOL_SOCKET, SO_RCVBUF, &bytes, length), "asking for a buffer");
  CheckSystem(getsockopt(exporter.get(), SOL_SOCKET, SO_RCVBUF, &bytes, &length), "reading its size");
  std::vector<std::string> messages;
  for (int i = 0; i < 3 * bytes / 1400; ++i) messages.push_back(fmt::format("{:1400}", i));
  {
    const std::scoped_lock lock(clock_.stall);
    for (const std::string& message : messages) Send(exporter, message);
  }
  const std::vector<std::string> taken = Await(messages.size());
  EXPECT_TRUE(taken == messages) << "from " << std::ranges::mismatch(taken, messages).in1 - taken.begin();
}

TEST_F(Receiving, ASecondCollectorCannotShareThePort) {
  EXPECT_THROW(Receiver(fmt::format("127.0.0.1:{}", port_), {}, clock_, metrics_, drops_), Error);
}

TEST_F(Receiving, KeepsManyMegabytesWholeUntilTheyAreTaken) {
  const Descriptor stream = Connect(SOCK_STREAM, kAllowed);
  std::vector<std::string> messages;
  for (int i = 0; i < 400; ++i) {
    messages.push_back(
        BuildMessage({.protocol = kIpfix}, Set(256, std::string(50'000, static_cast<char>(i)))));
    Send(stream, messages.back());
  }
  EXPECT_TRUE(Await(messages.size()) == messages);
}

TEST_F(Receiving, AnIdleConnectionGivesWayAndIsCounted) {
  const std::string message = BuildMessage({.protocol = kIpfix}, "");
  const Descriptor busy = Connect(SOCK_STREAM, kAllowed);
  std::vector<Descriptor> idle;
  while (idle.size() < 18) {
    Send(idle.emplace_back(Connect(SOCK_STREAM, kAllowed)), message);
    Await(1);
    Send(busy, message);
    ASSERT_THAT(Await(1), testing::ElementsAre(message)) << idle.size();
  }
  drops_.Publish(0);
  EXPECT_EQ(metrics_.OutsideProblems()["dropped exports"], "3 messages (connection closed)");
}

TEST_F(Receiving, CutsAStreamIntoMessagesAndClosesOthersConnections) {
  char byte = 0;
  EXPECT_EQ(read(Connect(SOCK_STREAM, kAllowed + 1).get(), &byte, 1), 0);

  const std::string first = BuildMessage({.protocol = kIpfix}, Set(256, "first"));
  const std::string second = BuildMessage({.protocol = kIpfix}, Set(256, "second"));
  const Descriptor stream = Connect(SOCK_STREAM, kAllowed);
  Send(stream, first + second.substr(0, 3));
  EXPECT_THAT(Await(1), testing::ElementsAre(first));
  Send(stream, second.substr(3) + "junk");
  EXPECT_THAT(Await(2), testing::ElementsAre(second, "junk"));
  EXPECT_EQ(opened_, 1);
  EXPECT_EQ(read(stream.get(), &byte, 1), 0);
}

// As on a kernel that was booted with ipv6.disable=1. It lasts until the calling thread ends.
void RefuseIpv6Sockets() {
  std::array program = {sock_filter{.code = BPF_LD | BPF_ABS, .k = offsetof(seccomp_data, nr)},
                        sock_filter{.code = BPF_JMP | BPF_JEQ, .jf = 3, .k = SYS_socket},
                        sock_filter{.code = BPF_LD | BPF_ABS, .k = offsetof(seccomp_data, args)},
                        sock_filter{.code = BPF_JMP | BPF_JEQ, .jf = 1, .k = AF_INET6},
                        sock_filter{.code = BPF_RET, .k = SECCOMP_RET_ERRNO | EAFNOSUPPORT},
                        sock_filter{.code = BPF_RET, .k = SECCOMP_RET_ALLOW}};
  const sock_fprog filter = {program.size(), program.data()};
  CheckSystem(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "prctl");
  CheckSystem(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), "prctl");
}

TEST(Sockets, AnIpv4AddressNeedsNoIpv6InTheKernel) {
  const uint16_t port = FreePorts(1).front();
  std::jthread([port] {
    RefuseIpv6Sockets();
    EXPECT_THROW(ListenForTcp(fmt::format("[::1]:{}", port)), Error);
    EXPECT_NO_THROW(ListenForTcp(fmt::format("127.0.0.1:{}", port)));
    EXPECT_NO_THROW(DatagramPort(fmt::format("127.0.0.1:{}", port)));
  }).join();
}

}  // namespace
}  // namespace ripplemap::netflow
