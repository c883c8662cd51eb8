#include <bpf/bpf.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
#include <net/if.h>
#include <netinet/in.h>

#include "mesh/lab/sandbox.h"
#include "roles/agent/kernel/capture_check.h"
#include "tests/agent/rig/rig.h"
#include "tests/owners/fixture.h"

namespace ripplemap {
namespace {

using ripplemesh::VisitNode;
using testing::HasSubstr;

constexpr bpf_insn Set(uint8_t target, int32_t value) {
  return {.code = BPF_ALU64 | BPF_MOV | BPF_K, .dst_reg = target, .imm = value};
}

// Puts another tool's program first. It runs `code`, and then accepts the packet.
void AttachOther(const std::string& node, const char* interface, Hook hook, std::vector<bpf_insn> code = {}) {
  code.push_back(Set(0, TC_ACT_OK));
  code.push_back({.code = BPF_JMP | BPF_EXIT});
  const Descriptor program(CheckSystem(
      bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "other", "GPL", code.data(), code.size(), nullptr), "loading"));
  VisitNode(node, [&] { BestHooks().Attach(if_nametoindex(interface), hook, {.fd = program.get()}); });
}

// Priority 3, and no VLAN.
std::vector<bpf_insn> PushPriorityTag() {
  return {Set(2, htons(ETH_P_8021Q)),
          Set(3, 0x6000),
          {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_skb_vlan_push}};
}

// As a BPF data plane does, this hands every IPv4 packet that comes in on one interface to another, by
// `helper`.
void Redirect(const char* from, const char* to, bpf_func_id helper) {
  int target = 0;
  VisitNode(TestNetwork::kServer, [&] { target = static_cast<int>(if_nametoindex(to)); });
  AttachOther(
      TestNetwork::kServer, from, Hook::kIngress,
      {{.code = BPF_LDX | BPF_MEM | BPF_W, .dst_reg = 2, .src_reg = 1, .off = offsetof(__sk_buff, protocol)},
       {.code = BPF_JMP | BPF_JNE, .dst_reg = 2, .off = 6, .imm = htons(ETH_P_IP)},
       Set(1, target),
       Set(2, 0),
       Set(3, 0),
       Set(4, 0),
       {.code = BPF_JMP | BPF_CALL, .imm = helper},
       {.code = BPF_JMP | BPF_EXIT}});
}

// What the CNI bandwidth plugin does for a pod with `kubernetes.io/egress-bandwidth`. Throws Error if it
// fails.
void Shape(const std::string& interface) {
  ShellIn(TestNetwork::kServer,
          fmt::format("ip link add bwp-{0} up type ifb && tc qdisc add dev {0} ingress && "
                      "tc filter add dev {0} parent ffff: prio 1 protocol all u32 match u32 0 0 "
                      "action mirred egress redirect dev bwp-{0}",
                      interface));
}

class CaptureTest : public OwnersTest {
 protected:
  CaptureTest() {
    Start(kHost, "echo 8000");
    ShellIn(kHost, "until ss -Hltn | grep -q :8000; do sleep 0.02; done");
  }

  void Begin(const Datapath::Options& options = {}) {
    StartAgent(options);
    check_.emplace(programs(), interfaces());
    Refresh();
    EXPECT_EQ(Check(), "");
  }

  bool Refresh() {
    bool missed = false;
    VisitNode(kHost, [&] { missed = interfaces().Refresh(); });
    return missed;
  }

  std::string Check() {
    std::string finding;
    VisitNode(kHost, [&] {
      try {
        check_->Run();
      } catch (const Error& error) {
        finding = error.what();
      }
    });
    return finding;
  }

  // Returns how many of the requests were recorded.
  size_t Ask(int count, const std::string& address = TestNetwork::kServerV4) {
    events_.clear();
    EXPECT_EQ(Start(kOtherHost, fmt::format("ask_times {} 8000 {}", count, address)).Wait(kMinute), 0);
    WatchFor(0);
    return Count(kEventRequest, kSideInbound);
  }

 private:
  std::optional<CaptureCheck> check_;
};

TEST_F(CaptureTest, SeesAndHoldsPriorityTaggedFrames) {
  AttachOther(kOtherHost, "wire", Hook::kEgress, PushPriorityTag());
  Begin();
  datapath().Plan(32768, 0);
  datapath().Earn(1000);
  EXPECT_EQ(Ask(400), 400);
  EXPECT_GT(datapath().instance().holds, 0);
  EXPECT_EQ(std::ranges::count(events_, kEventRelease, &Event::kind), datapath().instance().holds);
  EXPECT_EQ(Check(), "");
}

TEST_F(CaptureTest, GetsBackAheadOfAnotherToolAndSaysWhatItMissed) {
  Begin();
  AttachOther(kHost, "wire", Hook::kIngress);
  EXPECT_EQ(Ask(400), 0);
  EXPECT_THAT(Check(), HasSubstr("the kernel took in"));
  EXPECT_TRUE(Refresh());
  EXPECT_EQ(Ask(10), 10);
  EXPECT_FALSE(Refresh());
}

TEST_F(CaptureTest, PacketsThatAFirewallDropsHideNoneThatWentUnseen) {
  ShellIn(kHost,
          "nft 'table inet wall { chain in { type filter hook input priority 0; udp dport 9 drop; }; }'");
  Begin();
  AttachOther(kHost, "wire", Hook::kIngress);
  ShellIn(kHost, "bash -c 'for i in {1..2000}; do echo >/dev/udp/127.0.0.1/9; done'");
  EXPECT_EQ(Ask(400), 0);
  EXPECT_THAT(Check(), HasSubstr("the kernel took in"));
}

TEST_F(CaptureTest, AContainerBehindAVethWithAnAddressOfItsOwnIsWatched) {
  AddContainer("box", "172.17.5.5", /*bridged=*/false);
  ShellIn(kHost, "ip address add 172.17.5.1/32 dev to-box && ip route add default via 10.9.0.1");
  AddNatRule("postrouting", "ip saddr 172.17.0.0/16 oifname wire masquerade");
  Begin();
  ASSERT_EQ(Start("box", "ask_times 10 7001 10.9.0.1").Wait(kMinute), 0);
  WatchFor(0);
  EXPECT_EQ(calls_[7001].size(), 10);
  EXPECT_EQ(Check(), "");
}

TEST_F(CaptureTest, AcknowledgementsShowThatPacketsLeaveUnseen) {
  Begin();
  AttachOther(kHost, "wire", Hook::kEgress);
  Ask(10);
  EXPECT_THAT(Check(), HasSubstr("TCP acknowledged"));
}

TEST_F(CaptureTest, AcknowledgementsShowThatPacketsEnterAContainerUnseen) {
  AddContainer("box", "172.17.0.2");
  Begin();
  AttachOther(kHost, "to-box", Hook::kEgress);
  EXPECT_EQ(Start("box", "ask_times 10 8000 10.9.0.2").Wait(kMinute), 0);
  EXPECT_THAT(Check(), HasSubstr("the container behind to-box can't be watched"));
  EXPECT_EQ(Start("box", "ask_times 0 8000 10.9.0.2").Wait(kMinute), 0);
  EXPECT_THAT(Check(), HasSubstr("the container behind to-box can't be watched"));
}

TEST_F(CaptureTest, OrdinaryTrafficAndNewContainersLeaveNoDoubt) {
  AddContainer("box", "172.17.0.2");
  AddNatRule("postrouting", "ip saddr 172.17.0.0/16 oifname wire masquerade");
  Start(kHost, "discard 8001");
  Begin();
  AddContainer("pod", "172.17.5.5", /*bridged=*/false);
  for (const auto& [node, arguments] : {std::pair(kHost, "noise"),
                                        {kOtherHost, "noise"},
                                        {kOtherHost, "upload 8001 10.9.0.2"},
                                        {"box", "ask_times 300 7001 10.9.0.1"},
                                        {"pod", "ask_times 300 7001 10.9.0.1"},
                                        {"pod", "ask_times 300 8000 10.9.0.2"}}) {
    EXPECT_EQ(Start(node, arguments).Wait(kMinute), 0) << arguments;
    EXPECT_EQ(Check(), "") << node << " " << arguments;
  }
  EXPECT_FALSE(Refresh());
}

TEST_F(CaptureTest, ACallThatNatSendsBackToTheHostIsOneFlowAndIsNeverHeld) {
  ShellIn(kHost, "ip route add default via 10.9.0.1");
  AddNatRule("output", "ip daddr 10.96.0.10 tcp dport 80 dnat ip to 10.9.0.2:8000");
  Begin();
  datapath().Plan(32768, 32768);
  EXPECT_EQ(Start(kHost, "ask_times 400 80 10.96.0.10").Wait(kMinute), 0);
  WatchFor(0);
  EXPECT_THAT(Requests(kSideOutbound), testing::ElementsAre("10.9.0.2 to 10.9.0.2:8000"));
  EXPECT_EQ(Count(kEventReply, kSideOutbound), 400);
  EXPECT_EQ(Count(kEventReply, kSideInbound), 400);
  EXPECT_EQ(datapath().instance().trials, 0);
  EXPECT_EQ(Check(), "");
}

TEST_F(CaptureTest, SeesAnInterfaceThatHasNoAddress) {
  ShellIn(kHost,
          "ip address flush dev wire scope global && ip address add 10.9.0.2/32 dev lo && "
          "ip route add 10.9.0.0/24 dev wire");
  Begin();
  EXPECT_EQ(Ask(10), 10);
  EXPECT_EQ(Count(kEventRequest, kSideOutbound), 0);
  EXPECT_EQ(Check(), "");
}

TEST_F(CaptureTest, LearnsOfAnAddressThatOnlyARouteMakesLocal) {
  ShellIn(kHost, "ip route add local 10.9.0.64/28 dev lo");
  Begin();
  Ask(1, "10.9.0.70");
  EXPECT_EQ(Ask(10, "10.9.0.70"), 10);
  EXPECT_EQ(Count(kEventStart, kSideInbound), 1);
}

TEST_F(CaptureTest, TheFirstConnectionToSuchAnAddressIsRecordedThoughItIsEmpty) {
  ShellIn(kHost, "ip route add local 10.9.0.64/28 dev lo");
  Begin();
  Ask(0, "10.9.0.70");
  EXPECT_EQ(Count(kEventStart, kSideInbound), 1);
  EXPECT_EQ(Count(kEventEstablished, kSideInbound), 1);
}

TEST_F(CaptureTest, AnIgnoredInterfaceLeavesNoDoubt) {
  Begin({.ignored_interfaces = {"wire"}});
  EXPECT_EQ(Ask(400), 0);
  EXPECT_EQ(Check(), "");
}

TEST_F(CaptureTest, ADatagramOnStackedInterfacesIsRecordedOnce) {
  ShellIn(kHost, "ip link add upper link wire up type macvlan && ip address add 10.8.0.2/24 dev upper");
  ShellIn(kOtherHost, "ip address add 10.8.0.1/24 dev wire");
  for (const char* node : {kHost, kOtherHost})
    ShellIn(node, "echo 1 >/proc/sys/net/ipv4/conf/all/arp_ignore");
  Start(kOtherHost, "udp_echo 7053");
  ShellIn(kOtherHost, "until ss -Hlun | grep -q :7053; do sleep 0.02; done");
  Begin();
  EXPECT_EQ(Start(kHost, "ask_udp 7053 10.8.0.1").Wait(kMinute), 0);
  WatchFor(0);
  EXPECT_EQ(Count(kEventRequest, kSideOutbound), 1);
  EXPECT_EQ(Count(kEventReply, kSideOutbound), 1);
}

class DataPlaneTest : public CaptureTest {
 protected:
  void BeginWithPod(bpf_func_id way_in) {
    AddContainer("pod", "172.17.5.5", /*bridged=*/false);
    // A data plane would rewrite the frame's address instead.
    ShellIn("pod", "ip link set eth0 address 02:00:00:00:00:05");
    ShellIn(kHost, "ip link set wire address 02:00:00:00:00:05");
    ShellIn(kOtherHost, "ip neigh flush all; ip route replace 172.17.0.0/16 via 10.9.0.2");
    Start("pod", "echo 8000");
    Start("pod", "hold_port 8125");
    ShellIn("pod", "until ss -Hltn | grep -q :8000; do sleep 0.02; done");
    Redirect("wire", "to-pod", way_in);
    Redirect("to-pod", "wire", BPF_FUNC_redirect_neigh);
    Begin();
  }
};

TEST_F(DataPlaneTest, OneDatagramThatGoesStraightIntoAPodIsNoticed) {
  BeginWithPod(BPF_FUNC_redirect_peer);
  ShellIn(kOtherHost, "bash -c 'echo >/dev/udp/172.17.5.5/8125'; sleep 0.1");
  EXPECT_THAT(Check(), HasSubstr("the container behind to-pod can't be watched"));
  EXPECT_THAT(Check(), HasSubstr("BPF data plane")) << "a quiet span proves nothing";
}

// This is all the evidence on a kernel that doesn't count such packets.
TEST_F(DataPlaneTest, OneHandshakeShowsThatPacketsEnterAPodUnseen) {
  BeginWithPod(BPF_FUNC_redirect_neigh);
  AttachOther(kHost, "to-pod", Hook::kEgress);
  EXPECT_EQ(Ask(1, "172.17.5.5"), 0);
  EXPECT_THAT(Check(), HasSubstr("the container behind to-pod can't be watched"));
}

TEST_F(DataPlaneTest, RedirectsThatPassThePodsInterfaceAreWatched) {
  BeginWithPod(BPF_FUNC_redirect_neigh);
  EXPECT_EQ(Ask(10, "172.17.5.5"), 10);
  ASSERT_EQ(Start("pod", "ask_times 10 7001 10.9.0.1").Wait(kMinute), 0);
  WatchFor(0);
  EXPECT_EQ(calls_[7001].size(), 10);
  EXPECT_EQ(Check(), "");
}

class BandwidthPluginTest : public CaptureTest {
 protected:
  // Returns how many of its calls were recorded.
  size_t CallFrom(const std::string& pod) {
    calls_.clear();
    EXPECT_EQ(Start(pod, "ask_times 400 8000 10.9.0.2").Wait(kMinute), 0);
    WatchFor(0);
    return calls_[8000].size();
  }

  static inline const FilterHooks kBeforeTcx;
};

TEST_F(BandwidthPluginTest, ItFindsItsPlaceFreeOnANewPod) {
  Begin({.hooks = kBeforeTcx});
  AddContainer("pod", "172.17.5.5", /*bridged=*/false);
  Refresh();
  EXPECT_NO_THROW(Shape("to-pod"));
}

TEST_F(BandwidthPluginTest, APodThatItLeavesAloneIsWatchedAfterAGap) {
  Begin({.hooks = kBeforeTcx});
  AddContainer("box", "172.17.0.2");
  EXPECT_EQ(CallFrom("box"), 400) << "Docker's containers needn't wait";
  Refresh();
  AddContainer("pod", "172.17.5.5", /*bridged=*/false);
  ShellIn("pod", "bash -c 'echo >/dev/udp/10.9.0.2/9'");
  EXPECT_TRUE(Refresh());
  EXPECT_TRUE(WatchUntil([&] {
    if (interfaces().HasNews()) VisitNode(kHost, [&] { interfaces().Poll(); });
    return ShellIn(kHost, "tc qdisc show dev to-pod").find("clsact") != std::string::npos;
  }));
  EXPECT_EQ(CallFrom("pod"), 400);
}

TEST_F(BandwidthPluginTest, ItsPodIsNamedAndStopsNoOther) {
  AddContainer("slow", "172.17.5.5", /*bridged=*/false);
  Shape("to-slow");
  AddContainer("box", "172.17.0.2");
  Begin({.hooks = kBeforeTcx});
  EXPECT_EQ(CallFrom("box"), 400);
  EXPECT_EQ(CallFrom("slow"), 0);
  EXPECT_FALSE(Refresh());
  EXPECT_EQ(Check(), "");
  EXPECT_THAT(interfaces().Refusals(), testing::ElementsAre(HasSubstr("interface to-slow can't be watched")));
  RemoveContainer("slow");
  Refresh();
  EXPECT_THAT(interfaces().Refusals(), testing::IsEmpty());
}

TEST_F(BandwidthPluginTest, WhatPassesAnUplinkWithSuchAQdiscIsMissed) {
  Shape("wire");
  Begin({.hooks = kBeforeTcx});
  EXPECT_EQ(Ask(10), 0);
  EXPECT_TRUE(Refresh());
}

TEST_F(BandwidthPluginTest, WithTcxItsPodIsWatched) {
  Begin();
  AddContainer("pod", "172.17.5.5", /*bridged=*/false);
  Shape("to-pod");
  EXPECT_EQ(CallFrom("pod"), 400);
  EXPECT_EQ(Check(), "");
}

TEST(BlindAgentTest, SealsNoSpanAsCompleteAndSaysWhy) {
  Rig rig;
  rig.StartAgent();
  std::vector<bpf_insn> twice = {{.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = 6, .src_reg = 1}};
  for (int tag = 0; tag < 2; ++tag) {
    twice.push_back({.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = 1, .src_reg = 6});
    for (const bpf_insn& step : PushPriorityTag()) twice.push_back(step);
  }
  AttachOther(TestNetwork::kClient, "wire", Hook::kEgress, twice);
  const auto load =
      StartLoad(TestNetwork::kClient, {.address = TestNetwork::kServerV4, .port = Rig::kPort, .rate = 200});
  rig.Await("the finding",
            [&] { return rig.collector().health().why_not_marking().starts_with("capture: "); });
  rig.AwaitSeal();
  for (const Batch& batch : rig.collector().batches()) {
    EXPECT_TRUE(!batch.header.seal || batch.header.seal->gap);
  }
}

}  // namespace
}  // namespace ripplemap
