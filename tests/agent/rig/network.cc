#include "tests/agent/rig/network.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"

namespace ripplemap {
namespace {

Descriptor OpenTun(const std::string& node) {
  Descriptor tun;
  ripplemesh::VisitNode(node, [&] {
    tun = OpenFile("/dev/net/tun", O_RDWR);
    ifreq request{};
    std::strcpy(request.ifr_name, "wire");
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    CheckSystem(ioctl(tun.get(), TUNSETIFF, &request), "creating a TUN interface");
  });
  return tun;
}

void Relay(const std::stop_token& stop, const Descriptor& one, const Descriptor& other) {
  constexpr int kPollMs = 20;
  const sched_param prompt{.sched_priority = 3};
  pthread_setschedparam(pthread_self(), SCHED_FIFO, &prompt);
  std::array<pollfd, 2> ends = {{{one.get(), POLLIN, 0}, {other.get(), POLLIN, 0}}};
  std::array<char, 65536> packet;
  while (!stop.stop_requested()) {
    poll(ends.data(), ends.size(), kPollMs);
    for (size_t end = 0; end < ends.size(); ++end) {
      if ((ends[end].revents & POLLIN) == 0) continue;
      const ssize_t bytes = read(ends[end].fd, packet.data(), packet.size());
      if (bytes > 0) std::ignore = write(ends[1 - end].fd, packet.data(), bytes);
    }
  }
}

void Configure(const std::string& node, const char* v4, const char* v6) {
  ShellIn(node, fmt::format("ip address add {}/24 dev wire && ip address add {}/64 dev wire nodad && "
                            "ip link set lo up && ip link set wire up",
                            v4, v6));
}

}  // namespace

void EnterTestSandbox() {
  ripplemesh::EnterSandbox(std::filesystem::temp_directory_path() / fmt::format("agent-test-{}", getpid()));
}

std::string ShellIn(const std::string& node, const std::string& command) {
  return RunProgram(ripplemesh::CommandInNode(node, {"sh", "-c", command}));
}

void AddBridgedContainer() {
  RunProgram({"ip", "netns", "add", "box"});
  ShellIn(TestNetwork::kServer,
          "ip link add br0 type bridge && ip address add 172.17.0.1/16 dev br0 && "
          "sysctl -qew net.bridge.bridge-nf-call-iptables=0 net.ipv4.ip_forward=1 && ip link set br0 up");
  ShellIn(TestNetwork::kServer,
          "ip link add veth1 type veth peer name eth0 netns box && ip link set veth1 master br0 up");
  ShellIn("box", "ip address add 172.17.0.2/16 dev eth0 && ip link set eth0 up");
}

TestNetwork::TestNetwork(Wire wire) {
  for (const char* node : {kClient, kServer}) RunProgram({"ip", "netns", "add", node});
  if (wire == Wire::kTun) {
    relay_ = std::jthread(Relay, OpenTun(kClient), OpenTun(kServer));
  } else {
    ShellIn(kClient, fmt::format("ip link add wire type veth peer name wire netns {}", kServer));
  }
  Configure(kClient, kClientV4, kClientV6);
  Configure(kServer, kServerV4, kServerV6);
}

void TestNetwork::KeepWireInOrder() {
  constexpr int kCpusInWord = 32;
  const int cpu = sched_getcpu();
  std::string mask = fmt::format("{:x}", 1U << cpu % kCpusInWord);
  for (int word = 0; word < cpu / kCpusInWord; ++word) mask += ",0";
  for (const char* node : {kClient, kServer}) {
    ShellIn(node, fmt::format("echo {} >/sys/class/net/wire/queues/rx-0/rps_cpus", mask));
  }
}

TestNetwork::~TestNetwork() {
  for (const char* node : {kClient, kServer}) RunProgram({"ip", "netns", "delete", node});
}

}  // namespace ripplemap
