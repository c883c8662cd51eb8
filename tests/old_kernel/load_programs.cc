// The first and only process of an emulated machine. It loads the agent's programs with each setting that
// changes what the kernel's verifier sees of them, and follows a request through its own threads.
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <algorithm>
#include <iostream>
#include <thread>

#include "plumbing/base/descriptor.h"
#include "roles/agent/kernel/programs.h"
#include "tests/threads/rig/hook_checks.h"
#include "tests/threads/rig/rig.h"

namespace ripplemap {
namespace {

void LoadAll() {
  CheckSystem(mount("proc", "/proc", "proc", 0, nullptr), "mounting /proc");
  CheckSystem(mount("sysfs", "/sys", "sysfs", 0, nullptr), "mounting /sys");
  for (const Sensor sensor : {Sensor::kConnections, Sensor::kRequests, Sensor::kOwners}) {
    const Programs programs({.sensor = sensor});
  }
}

void FollowARequest() {
  ifreq loopback{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
  CheckSystem(ioctl(Descriptor(socket(AF_INET, SOCK_DGRAM, 0)).get(), SIOCSIFFLAGS, &loopback), "raising lo");
  const std::array<Descriptor, 2> request = ConnectOverLoopback();
  const std::array<Descriptor, 2> call = ConnectOverLoopback();
  const auto pause = [] { std::this_thread::sleep_for(std::chrono::milliseconds(20)); };
  const auto send = [](const Descriptor& end) { CheckSystem(write(end.get(), "x", 1), "sending"); };
  const auto receive = [](const Descriptor& end) {
    char byte = 0;
    CheckSystem(read(end.get(), &byte, 1), "receiving");
  };
  constexpr int kRequests = 20;
  constexpr int kLeastReleased = 18;
  // The client and the callee have a process of their own, or the callee's pauses would be the handler's
  // timers.
  if (CheckSystem(fork(), "forking") == 0) {
    for (int i = 0; i < kRequests; ++i) {
      send(request[0]);
      receive(call[1]);
      pause();
      send(call[1]);
      receive(request[0]);
    }
    _exit(0);
  }
  Follower follower;
  follower.Follow(std::array{ListProcesses().self}, UINT32_MAX);
  while (follower.counts().events == 0) {
    follower.Poll();
    pause();
  }
  std::thread([&] {
    for (int i = 0; i < kRequests; ++i) {
      receive(request[1]);
      send(call[0]);
      receive(call[0]);
      send(request[1]);
    }
  }).join();
  follower.Poll();
  const auto released = std::ranges::count_if(follower.Take(INT64_MAX), [](const TimedTrace& trace) {
    return trace.row.request == Carrier::kNetwork && trace.row.witness == Witness::kReleased;
  });
  if (released < kLeastReleased)
    throw Error("only {} of {} replies released their requests", released, kRequests);
}

}  // namespace
}  // namespace ripplemap

int main() try {
  ripplemap::LoadAll();
  ripplemap::FollowARequest();
  ripplemap::CheckHooks();
  std::cout << "All programs loaded.\n";
} catch (const std::exception& error) {
  std::cout << error.what() << "\n";
}
