#include "tests/threads/cost.h"

#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <map>
#include <thread>

#include "tests/threads/rig/rig.h"

namespace ripplemap {
namespace {

constexpr int kRounds = 21;
constexpr int kRepeats = 2000;  // whose events fit in the ring

template <typename Work>
double NanosecondsOf(Work work, int repeats = kRepeats) {
  const auto began = std::chrono::steady_clock::now();
  for (int i = 0; i < repeats; ++i) work();
  return std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - began).count() / repeats;
}

double Median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

}  // namespace

void PrintCostOfFollowing(const FollowedProcess& self) {
  const std::array<Descriptor, 2> ends = ConnectOverLoopback();
  const std::jthread echo([&] {
    for (char byte = 0; read(ends[1].get(), &byte, 1) == 1;)
      CheckSystem(write(ends[1].get(), &byte, 1), "echoing");
  });
  const auto exchange = [&] {
    char byte = 0;
    CheckSystem(write(ends[0].get(), &byte, 1), "asking");
    CheckSystem(read(ends[0].get(), &byte, 1), "reading");
  };
  const std::map<std::string, std::vector<FollowedProcess>> settings = {
      {"1. no hooks", {}}, {"2. another is followed", {{1, 1, 1}}}, {"3. followed", {self}}};
  std::map<std::string, std::array<std::vector<double>, 3>> times;
  Follower follower;
  for (int round = 0; round < kRounds; ++round) {
    for (const auto& [name, processes] : settings) {
      follower.Follow(processes, UINT32_MAX);
      for (int tick = 0; tick < 20; ++tick) {
        follower.Poll();
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
      }
      auto& [calls, exchanges, linking] = times[name];
      calls.push_back(NanosecondsOf([] { syscall(SYS_getppid); }));
      exchanges.push_back(NanosecondsOf(exchange));
      const uint64_t before = follower.counts().events;
      const double polling = NanosecondsOf([&] { follower.Poll(); }, 1);
      const uint64_t events = follower.counts().events - before;
      linking.push_back(events == 0 ? 0 : polling / static_cast<double>(events));
    }
  }
  shutdown(ends[0].get(), SHUT_WR);
  fmt::print("{:24}{:>10}{:>16}{:>18}\n", "median ns", "getppid", "TCP round trip", "linking an event");
  for (const auto& [name, lists] : times)
    fmt::print("{:24}{:10.0f}{:16.0f}{:18.0f}\n", name, Median(lists[0]), Median(lists[1]), Median(lists[2]));
}

}  // namespace ripplemap
