#include "roles/agent/kernel/delay_line.h"

#include <linux/if_link.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <linux/veth.h>
#include <net/if.h>

#include <array>
#include <filesystem>

#include "plumbing/base/clock.h"
#include "plumbing/base/log.h"

namespace ripplemap {
namespace {

constexpr uint32_t kMtu = 65535;  // takes any packet, loopback's too
constexpr const char* kLanePrefix = "rmap-line";
constexpr uint32_t kBucketHandle = 0x30000;
constexpr uint32_t kQueueHandle = 0x40000;
// In bytes. A bucket takes one primer and a few packets. The kernel warns of one that is smaller than the
// MTU.
constexpr uint16_t kPrimerCharge = 65500;
constexpr uint32_t kBucketBytes = kPrimerCharge + 100;
constexpr uint8_t kCellLog = 20;  // one cell of the size table is longer than any packet

std::string LaneName(size_t lane) {
  return lane == kProbeLane ? kLanePrefix : fmt::format("{}{}", kLanePrefix, lane);
}

void Describe(NetlinkMessage& link, const char* name) {
  link.PutString(IFLA_IFNAME, name);
  link.Put(IFLA_MTU, kMtu);
  link.Put(IFLA_NUM_TX_QUEUES, uint32_t{1});
  link.Put(IFLA_NUM_RX_QUEUES, uint32_t{1});
}

int IndexOf(const char* name) {
  const unsigned ifindex = if_nametoindex(name);
  if (ifindex == 0) throw Error("the delay line has no {}: is another device using its names?", name);
  return static_cast<int>(ifindex);
}

// The line's hooks are the agent's alone, so any other program there is a killed agent's.
void Occupy(const Hooks& hooks, int ifindex, Hook hook, ProgramHandle program) {
  const uint32_t present = hooks.StateOf(ifindex, hook).first_program;
  if (present == program.id) return;
  hooks.Detach(ifindex, hook, present);
  if (!hooks.IsAttached(ifindex, hook, program.id)) hooks.Attach(ifindex, hook, program);
}

// The kernel waits tens of milliseconds for each program that it takes off a device, and meanwhile keeps the
// lock that any listing of the host's interfaces needs. Deleting the line would make one wait of them all.
void Vacate(const Hooks& hooks, int ifindex, Micros deadline) try {
  if (ifindex == 0 || SystemClock().Steady() > deadline) return;
  hooks.Detach(ifindex, Hook::kEgress, hooks.StateOf(ifindex, Hook::kEgress).first_program);
  SleepFor(kMillisecond);  // for those who want the lock
} catch (const Error& error) {
  LogDebug("can't take a program off the delay line", {{"cause", error.what()}});
}

}  // namespace

DelayLine::DelayLine(Netlink& route, const Hooks& hooks) : route_(route), hooks_(hooks) {
  owned_ = if_nametoindex(kExitName) == 0;
  if (owned_) CreatePair();
  exit_ = IndexOf(kExitName);
  peer_ = IndexOf(kPeerName);
  try {
    for (size_t lane = 0; lane < lanes_.size(); ++lane) {
      const std::string name = LaneName(lane);
      if (if_nametoindex(name.c_str()) == 0) CreateLane(name.c_str());
      lanes_[lane] = IndexOf(name.c_str());
    }
  } catch (const Error&) {
    Remove();
    throw;
  }
}

DelayLine::~DelayLine() { Remove(); }

bool DelayLine::HasDevice(std::string_view name) {
  return name.starts_with(kLanePrefix) || name == kExitName || name == kPeerName;
}

// The other devices go with the exit.
void DelayLine::Remove() {
  if (!owned_) return;
  const Micros deadline = SystemClock().Steady() + kLongestVacating;
  for (const int ifindex : lanes_) Vacate(hooks_, ifindex, deadline);
  Vacate(hooks_, exit_, deadline);
  try {
    route_.Execute({RTM_DELLINK, 0, ifinfomsg{.ifi_index = exit_}}, kExitName);
  } catch (const Error& error) {
    LogWarning("can't remove the delay line", {{"cause", error.what()}});
  }
}

WatcherIds DelayLine::Watchers() const {
  return {FilterHooks::Find(peer_, Hook::kIngress), FilterHooks::Find(peer_, Hook::kEgress)};
}

void DelayLine::CreateLane(const char* name) {
  NetlinkMessage link(RTM_NEWLINK, NLM_F_CREATE | NLM_F_EXCL, ifinfomsg{});
  Describe(link, name);
  link.Put(IFLA_LINK, exit_);
  link.Nest(IFLA_LINKINFO, [&] { link.PutString(IFLA_INFO_KIND, "macvlan"); });
  route_.Execute(link, "creating the delay line (needs CONFIG_MACVLAN)");
}

void DelayLine::CreatePair() {
  NetlinkMessage link(RTM_NEWLINK, NLM_F_CREATE | NLM_F_EXCL, ifinfomsg{});
  Describe(link, kExitName);
  link.Nest(IFLA_LINKINFO, [&] {
    link.PutString(IFLA_INFO_KIND, "veth");
    link.Nest(IFLA_INFO_DATA, [&] {
      link.Nest(VETH_INFO_PEER, [&] {
        link.Append(ifinfomsg{});
        Describe(link, kPeerName);
      });
    });
  });
  route_.Execute(link, "creating the delay line (needs CONFIG_VETH)");
}

void DelayLine::Open(const Programs::Entries& programs) {
  owned_ = true;
  for (uint32_t lane = 0; lane < lanes_.size(); ++lane) {
    SetLaneHold(route_, lanes_[lane], lane == kProbeLane ? uint32_t{kProbeUs} : HoldOfLane(lane));
  }
  Attach(programs);
  // In this order each has a carrier when it comes up, so the qdisc starts at once.
  for (const int ifindex : {peer_, exit_}) BringUp(ifindex);
  for (const int ifindex : lanes_) BringUp(ifindex);
}

void DelayLine::Attach(const Programs::Entries& programs) const {
  for (const int ifindex : lanes_) Occupy(hooks_, ifindex, Hook::kEgress, programs.line_entry);
  Occupy(hooks_, exit_, Hook::kEgress, programs.line_exit);
  // No packet ever gets to these two. They only keep the programs' IDs, for the next agent.
  Occupy(FilterHooks(), peer_, Hook::kIngress, programs.ingress);
  Occupy(FilterHooks(), peer_, Hook::kEgress, programs.egress);
}

void DelayLine::BringUp(int ifindex) {
  if (std::filesystem::exists("/proc/net/if_inet6")) {
    NetlinkMessage no_address(RTM_SETLINK, 0, ifinfomsg{.ifi_index = ifindex});
    no_address.Nest(IFLA_AF_SPEC, [&] {
      no_address.Nest(AF_INET6,
                      [&] { no_address.Put(IFLA_INET6_ADDR_GEN_MODE, uint8_t{IN6_ADDR_GEN_MODE_NONE}); });
    });
    route_.Execute(no_address, "keeping addresses off the delay line");
  }
  route_.Execute({RTM_SETLINK, 0, ifinfomsg{.ifi_index = ifindex, .ifi_flags = IFF_UP, .ifi_change = IFF_UP}},
                 "starting the delay line");
}

// The size table has two cells. Primers fall in the first, and every real packet falls in the second and is
// charged one byte. The rate makes up in one hold what the second primer lacks.
void SetLaneHold(Netlink& route, int ifindex, Micros hold) {
  constexpr int kFlags = NLM_F_CREATE | NLM_F_REPLACE;
  constexpr std::array<uint16_t, 2> kCharges = {kPrimerCharge, 1};
  const auto rate = static_cast<uint32_t>((2 * kPrimerCharge - kBucketBytes) * kSecond / hold);
  NetlinkMessage bucket(RTM_NEWQDISC, kFlags,
                        tcmsg{.tcm_ifindex = ifindex, .tcm_handle = kBucketHandle, .tcm_parent = TC_H_ROOT});
  bucket.PutString(TCA_KIND, "tbf");
  bucket.Nest(TCA_OPTIONS, [&] {
    bucket.Put(TCA_TBF_PARMS, tc_tbf_qopt{.rate = {.linklayer = TC_LINKLAYER_ETHERNET, .rate = rate},
                                          .limit = kLanePackets});
    bucket.Put(TCA_TBF_BURST, kBucketBytes);
  });
  bucket.Nest(TCA_STAB, [&] {
    bucket.Put(TCA_STAB_BASE, tc_sizespec{.cell_log = kCellLog,
                                          .overhead = (1 << kCellLog) - kShortestPacketBytes,
                                          .tsize = kCharges.size()});
    bucket.Put(TCA_STAB_DATA, kCharges);
  });
  route.Execute(bucket, "adding a lane to the delay line (needs CONFIG_NET_SCH_TBF)");

  NetlinkMessage queue(
      RTM_NEWQDISC, kFlags,
      tcmsg{.tcm_ifindex = ifindex, .tcm_handle = kQueueHandle, .tcm_parent = kBucketHandle + 1});
  queue.PutString(TCA_KIND, "pfifo_head_drop");
  queue.Put(TCA_OPTIONS, tc_fifo_qopt{.limit = kLanePackets});
  route.Execute(queue, "adding a lane's queue");
}

}  // namespace ripplemap
