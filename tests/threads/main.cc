// The lab's view of the kernel.
//
//   follow_threads record EVENTS  follows the other processes of its network namespace that are in another
//                                 cgroup, prints "ready", and writes their events until its input ends
//   follow_threads link EVENTS    prints their rows
//   follow_threads check          fails if this kernel's hooks report any known case wrongly
//   follow_threads cost           times system calls with and without the hooks. Run it on one idle CPU
#include <fmt/format.h>
#include <poll.h>

#include <fstream>
#include <iostream>

#include "roles/agent/threads/linker.h"
#include "roles/agent/threads/thread_hooks.h"
#include "tests/threads/cost.h"
#include "tests/threads/rig/hook_checks.h"
#include "tests/threads/rig/rig.h"

namespace ripplemap {
namespace {

constexpr int kPollMilliseconds = 10;

void Record(const std::string& path) {
  std::ofstream file(path, std::ios::binary);
  threads::ThreadHooks hooks(
      {.begin = [](uint16_t, uint32_t) {},
       .end = [](uint16_t) {},
       .add =
           [&](const ThreadEvent& event) { file.write(reinterpret_cast<const char*>(&event), sizeof event); },
       .note_gaps = [](uint16_t, uint32_t) {}});
  hooks.Follow(ListProcesses().in_other_cgroups, UINT32_MAX);
  bool ready = false;
  for (pollfd input{STDIN_FILENO, POLLIN}; poll(&input, 1, kPollMilliseconds) == 0;) {
    hooks.Poll();
    if (hooks.attached() && !std::exchange(ready, true)) std::cout << "ready\n" << std::flush;
  }
  hooks.Poll();
}

void Link(const std::string& path) {
  threads::Linker linker(1);
  for (uint16_t place = 0; place < kFollowedPlaces; ++place) linker.Begin(place, place + 1);
  std::ifstream file(path, std::ios::binary);
  if (!file) throw Error("can't read {}", path);
  for (ThreadEvent event{}; file.read(reinterpret_cast<char*>(&event), sizeof event);) linker.Add(event);
  for (const auto& [base, row] : linker.Take(INT64_MAX)) {
    fmt::print("{} {} {} {} {} {} {} {} {} {} {:d} {:d} {:d}\n", base, row.reply, row.answer,
               static_cast<int>(row.call), static_cast<int>(row.request), static_cast<int>(row.witness),
               static_cast<int>(row.closed), row.resumed, row.answered, row.patience, row.unasked,
               row.bypassed, row.mingled);
  }
}

}  // namespace
}  // namespace ripplemap

int main(int count, char** words) try {
  const std::string command = count > 1 ? words[1] : "";
  if (command == "record" && count == 3) {
    ripplemap::Record(words[2]);
  } else if (command == "link" && count == 3) {
    ripplemap::Link(words[2]);
  } else if (command == "check" && count == 2) {
    ripplemap::CheckHooks();
  } else if (command == "cost" && count == 2) {
    ripplemap::PrintCostOfFollowing(ripplemap::ListProcesses().self);
  } else {
    throw ripplemap::Error("usage: follow_threads record EVENTS | link EVENTS | check | cost");
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << "\n";
  return 1;
}
