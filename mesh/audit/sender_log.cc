#include "mesh/audit/sender_log.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <array>

#include "plumbing/base/clock.h"

namespace ripplemesh {
namespace {

using ripplemap::CheckSystem;

constexpr ripplemap::Micros kPoll = 20 * ripplemap::kMillisecond;

constexpr sock_filter Load(int field) {
  return {BPF_LD | BPF_ABS, 0, 0, static_cast<uint32_t>(SKF_AD_OFF + field)};
}

// All that a filter can tell is how much of a packet to keep, so that stands for the CPU.
ripplemap::Descriptor Open(uint32_t ignored_device) {
  constexpr uint32_t kLoopback = 1;
  auto steps = std::to_array<sock_filter>({Load(SKF_AD_PKTTYPE),
                                           {BPF_JMP | BPF_JEQ, 0, 7, PACKET_OUTGOING},
                                           Load(SKF_AD_IFINDEX),
                                           {BPF_JMP | BPF_JEQ, 5, 0, kLoopback},
                                           {BPF_JMP | BPF_JEQ, 4, 0, ignored_device},
                                           Load(SKF_AD_CPU),
                                           {BPF_ALU | BPF_MOD, 0, 0, SenderLog::kCpuModulus},
                                           {BPF_ALU | BPF_ADD, 0, 0, 1},
                                           {BPF_RET | BPF_A, 0, 0, 0},
                                           {BPF_RET, 0, 0, 0}});
  const sock_fprog filter = {steps.size(), steps.data()};
  ripplemap::Descriptor tap(
      CheckSystem(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  CheckSystem(setsockopt(tap.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), "cannot filter");
  const sockaddr_ll all = {.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL)};
  CheckSystem(bind(tap.get(), reinterpret_cast<const sockaddr*>(&all), sizeof all), "cannot capture");
  timeval none{};
  ioctl(tap.get(), SIOCGSTAMP, &none);  // the first call turns the stamps on
  return tap;
}

}  // namespace

SenderLog::SenderLog(int ignored_device)
    : socket_(Open(ignored_device)), thread_([this](const std::stop_token& stop) {
        while (ripplemap::SleepFor(kPoll, stop)) Read();
      }) {}

void SenderLog::Read() {
  std::array<char, kCpuModulus> start{};
  for (ssize_t kept = 0; (kept = read(socket_.get(), start.data(), start.size())) > 0;) {
    timeval sent{};
    if (ioctl(socket_.get(), SIOCGSTAMP, &sent) != 0) continue;
    const int cpu = static_cast<int>(kept) - 1;
    std::optional<int>& known =
        cpus_.try_emplace(sent.tv_sec * ripplemap::kSecond + sent.tv_usec, cpu).first->second;
    if (known != cpu) known.reset();
  }
}

std::map<ripplemap::Micros, std::optional<int>> SenderLog::Finish() {
  thread_ = {};
  Read();
  return std::move(cpus_);
}

}  // namespace ripplemesh
