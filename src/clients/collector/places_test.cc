#include "clients/collector/places.h"

#include <gmock/gmock.h>

#include "clients/collector/site_client.h"
#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using Places = std::vector<NodePlace>;

TEST(Places, ShareAMachineByNameByKernelOrThroughAThird) {
  EXPECT_THAT(NumberMachines(Places{{"a", "1"}, {"b", "2"}, {"b", "1"}, {"c"}, {"d"}}),
              ElementsAre(0, 0, 0, 3, 4));
}

TEST(Places, InATrialEachNodeStandsForAMachine) {
  EXPECT_THAT(NumberMachines(Places{{"a", "1"}, {"a", "1"}}), ElementsAre(0, 1));
}

TEST(Places, AMachineVotesOnce) {
  EXPECT_THAT(OnePerMachine(std::vector<Vote>{{0, 9}, {0, 8}, {2, 1}}), ElementsAre(1, 8));
}

TEST(Places, TwoSilentCollectorsOnOneMachineAreOneLoss) {
  const std::vector<CollectorStatus> site = {{.place = {"a"}},
                                             {.place = {"b"}},
                                             {.error = "down", .place = {"c"}},
                                             {.error = "down", .place = {"c"}}};
  EXPECT_EQ(CountMachines(site, [](const CollectorStatus& collector) { return !collector.error.empty(); }),
            1);
}

TEST(MayShareAHost, UnlessItIsSureToBePhysicalOrItsPeersAreAllNamed) {
  const TemporaryFolder proc;
  std::filesystem::create_directory(proc.path() / "self");
  WriteFile(proc.path() / "self/mountinfo", "22 1 0:5 / /proc rw - proc proc rw\n");
  google::protobuf::RepeatedPtrField<pb::Peer> peers;
  peers.Add()->set_machine("rack-1");
  peers.Add();
  WriteFile(proc.path() / "cpuinfo", "flags\t: fpu sse lahf_lm\n");
  EXPECT_FALSE(MayShareAHost(peers, proc.path()));
  WriteFile(proc.path() / "cpuinfo", "flags\t: fpu sse hypervisor lahf_lm\n");
  EXPECT_TRUE(MayShareAHost(peers, proc.path()));
  WriteFile(proc.path() / "cpuinfo", "Features\t: fp asimd evtstrm\nCPU implementer\t: 0x41\n");
  EXPECT_TRUE(MayShareAHost(peers, proc.path()));
  peers[1].set_machine("rack-2");
  EXPECT_FALSE(MayShareAHost(peers, proc.path()));
}

TEST(MayShareAHost, InAContainerWhoseManagerDrewItsBootId) {
  const TemporaryFolder proc;
  std::filesystem::create_directory(proc.path() / "self");
  WriteFile(proc.path() / "cpuinfo", "flags\t: fpu\n");
  google::protobuf::RepeatedPtrField<pb::Peer> peers;
  peers.Add();
  const auto with = [&](const std::string& file) {
    WriteFile(proc.path() / "self/mountinfo",
              "9 1 0:5 " + file + " /proc/sys/kernel/random/boot_id ro - tmpfs tmpfs rw\n");
    return MayShareAHost(peers, proc.path());
  };
  EXPECT_TRUE(with("/.#proc-sys-kernel-random-boot-id1f//deleted"));
  EXPECT_TRUE(with("/.lxc-boot-id"));
  EXPECT_FALSE(with("/etc/rack-1"));
  peers[0].set_machine("rack-1");
  EXPECT_FALSE(with("/.lxc-boot-id"));
}

}  // namespace
}  // namespace ripplemap
