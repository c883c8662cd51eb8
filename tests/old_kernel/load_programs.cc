// The first and only process of an emulated machine. It loads the agent's programs with each setting that
// changes what the kernel's verifier sees of them.
#include <sys/mount.h>

#include <iostream>

#include "plumbing/base/descriptor.h"
#include "roles/agent/kernel/programs.h"
#include "roles/agent/threads/follower.h"

namespace ripplemap {
namespace {

void LoadAll() {
  CheckSystem(mount("proc", "/proc", "proc", 0, nullptr), "mounting /proc");
  CheckSystem(mount("sysfs", "/sys", "sysfs", 0, nullptr), "mounting /sys");
  for (const Sensor sensor : {Sensor::kConnections, Sensor::kRequests, Sensor::kOwners}) {
    const Programs programs({.sensor = sensor});
  }
  const Follower follower;
}

}  // namespace
}  // namespace ripplemap

int main() try {
  ripplemap::LoadAll();
  std::cout << "All programs loaded.\n";
} catch (const std::exception& error) {
  std::cout << error.what() << "\n";
}
