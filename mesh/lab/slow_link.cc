#include "mesh/lab/slow_link.h"

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <deque>

namespace ripplemesh {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kLargestPacket = 2048;
constexpr auto kStopCheckPeriod = std::chrono::milliseconds(100);

struct Packet {
  Clock::time_point due;
  std::string bytes;
};

void WaitForPacket(int tun, Clock::duration longest) {
  pollfd readable{.fd = tun, .events = POLLIN};
  const timespec timeout{.tv_nsec = std::clamp<Clock::duration>(longest, {}, kStopCheckPeriod).count()};
  ppoll(&readable, 1, &timeout, nullptr);
}

}  // namespace

SlowLink::SlowLink(const std::string& device, std::chrono::nanoseconds delay)
    : delay_(delay), tun_(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC)) {
  ripplemap::CheckSystem(tun_.get(), "round trips between sites take /dev/net/tun (CONFIG_TUN)");
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  ripplemap::CheckSystem(ioctl(tun_.get(), TUNSETIFF, &request), "cannot make a TUN device");
  relay_ = std::jthread([this](const std::stop_token& stop) { Relay(stop); });
}

void SlowLink::Relay(const std::stop_token& stop) const {
  // A wire does not wait for a core.
  const sched_param above_the_services{.sched_priority = 2};
  sched_setscheduler(0, SCHED_FIFO, &above_the_services);

  std::deque<Packet> in_flight;
  std::array<char, kLargestPacket> buffer{};
  while (!stop.stop_requested()) {
    const ssize_t size = read(tun_.get(), buffer.data(), buffer.size());
    const Clock::time_point now = Clock::now();
    if (size > 0) in_flight.push_back({now + delay_, std::string(buffer.data(), size)});
    if (!in_flight.empty() && in_flight.front().due <= now) {
      std::ignore = write(tun_.get(), in_flight.front().bytes.data(), in_flight.front().bytes.size());
      in_flight.pop_front();
    } else if (size <= 0) {
      WaitForPacket(tun_.get(), in_flight.empty() ? kStopCheckPeriod : in_flight.front().due - now);
    }
  }
}

}  // namespace ripplemesh
