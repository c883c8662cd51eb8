// One process opens the sockets of several pods, as Istio's ztunnel does.
#include <sys/mount.h>

#include <filesystem>

#include "plumbing/base/kernel_clocks.h"
#include "tests/owners/fixture.h"

namespace ripplemap {
namespace {

class AmbientTest : public OwnersTest {
 protected:
  AmbientTest() {
    std::filesystem::create_directories(root_);
    CheckSystem(mount("none", root_.c_str(), "cgroup2", 0, nullptr), "mounting cgroups");
  }

  ~AmbientTest() override {
    for (const auto& [folder, process] : pods_) {
      process->Stop();
      rmdir(folder.c_str());
    }
    umount(root_.c_str());
  }

  // Returns the pod's UID.
  std::string StartPod(const std::string& node, const std::string& program) {
    std::string uid = fmt::format("{:016x}{:016x}", MonotonicNow(), pods_.size());
    const std::filesystem::path folder = root_ / ("pod" + uid);
    std::filesystem::create_directory(folder);
    pods_[folder] = &Start(node, fmt::format("in_cgroup {} {}", folder.string(), program));
    return uid;
  }

 private:
  const std::filesystem::path root_ = "/run/cgroups";
  std::map<std::filesystem::path, Process*> pods_;
};

TEST_F(AmbientTest, ASocketBelongsToThePodWhoseNetworkHasIt) {
  AddContainer("mesh", "172.17.0.2");
  AddContainer("web", "172.17.0.3");
  AddContainer("api", "172.17.0.4");
  AddContainer("empty", "172.17.0.5");
  AddNatRule("postrouting", "ip saddr 172.17.0.0/16 oifname wire masquerade");
  StartAgent();
  StartPod("mesh", "ztunnel web api empty");
  const std::string web = StartPod("web", "pause");
  const std::string api = StartPod("api", "pause");
  Start(kHost, "keep_calling 15008 172.17.0.4");

  const auto pod_of = [](const OwnerRecord* owner) { return owner != nullptr ? owner->pod : "unknown"; };
  const auto pods = [&] {
    return std::vector{pod_of(LastCallerOf(7001)), pod_of(LastCallerOf(7002)), pod_of(LastCallerOf(7003)),
                       pod_of(owners().Server(*Address::Parse("172.17.0.4"), 15008, false))};
  };
  const std::vector<std::string> expected = {web, api, "unknown", api};
  WatchUntil([&] { return pods() == expected; });
  EXPECT_EQ(pods(), expected);
}

}  // namespace
}  // namespace ripplemap
