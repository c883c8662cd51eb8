#include "roles/agent/kernel/delay_line.h"

#include <linux/if_link.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <linux/veth.h>
#include <net/if.h>

#include <array>
#include <filesystem>

#include "plumbing/base/log.h"
#include "roles/agent/kernel/hooks.h"

namespace ripplemap {
namespace {

constexpr uint32_t kMtu = 65535;  // takes any packet, loopback's too
constexpr uint32_t kLanePackets = 4096;
constexpr uint16_t kPrimerCharge = 32000;  // in bytes; a class's rate makes that one hold
constexpr uint32_t kBurstTicks = 64;       // 4 us: lets followers out without a timer each
constexpr uint8_t kCellLog = 20;           // one cell of the size table is longer than any packet

void Describe(NetlinkMessage& link, const char* name) {
  link.PutString(IFLA_IFNAME, name);
  link.Put(IFLA_MTU, kMtu);
  link.Put(IFLA_TXQLEN, kLanePackets);
  link.Put(IFLA_NUM_TX_QUEUES, uint32_t{1});
  link.Put(IFLA_NUM_RX_QUEUES, uint32_t{1});
}

int IndexOf(const char* name) {
  const unsigned ifindex = if_nametoindex(name);
  if (ifindex == 0) throw Error("the delay line has no {}: is another device using its names?", name);
  return static_cast<int>(ifindex);
}

NetlinkMessage RootQdisc(int type, int flags, int ifindex) {
  return {type, flags, tcmsg{.tcm_ifindex = ifindex, .tcm_handle = kLineHandle, .tcm_parent = TC_H_ROOT}};
}

}  // namespace

DelayLine::DelayLine(Netlink& route) : route_(route) {
  owned_ = if_nametoindex(kExitName) == 0;
  if (owned_) CreatePair();
  exit_ = IndexOf(kExitName);
  peer_ = IndexOf(kPeerName);
  try {
    if (if_nametoindex(kEntryName) == 0) CreateEntry();
    entry_ = IndexOf(kEntryName);
  } catch (const Error&) {
    Remove();
    throw;
  }
}

DelayLine::~DelayLine() { Remove(); }

// The other two devices go with the exit.
void DelayLine::Remove() {
  if (!owned_) return;
  try {
    route_.Execute({RTM_DELLINK, 0, ifinfomsg{.ifi_index = exit_}}, kExitName);
  } catch (const Error& error) {
    LogWarning("can't remove the delay line", {{"cause", error.what()}});
  }
}

WatcherIds DelayLine::Watchers() const {
  return {FilterHooks::Find(peer_, Hook::kIngress), FilterHooks::Find(peer_, Hook::kEgress)};
}

void DelayLine::CreateEntry() {
  NetlinkMessage link(RTM_NEWLINK, NLM_F_CREATE | NLM_F_EXCL, ifinfomsg{});
  Describe(link, kEntryName);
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
  ResetQdisc();
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
    for (uint32_t hold = kShortestHoldUs; hold <= kLongestHoldUs; hold += kHoldStepUs) {
      AddClass(LaneClass(lane, hold), hold);
    }
    AddClass(kFirstPauseClass + lane, kPauseUs);
  }
  AddClass(kProbeClass, kProbeUs);
  ChargePrimers();
  const FilterHooks filters;
  filters.Attach(entry_, Hook::kEgress, programs.line_entry);
  filters.Attach(exit_, Hook::kEgress, programs.line_exit);
  // No packet ever gets to these two. They only keep the programs' IDs, for the next agent.
  filters.Attach(peer_, Hook::kIngress, programs.ingress);
  filters.Attach(peer_, Hook::kEgress, programs.egress);
  // In this order each has a carrier when it comes up, so the qdisc starts at once.
  for (const int ifindex : {peer_, exit_, entry_}) BringUp(ifindex);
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

void DelayLine::ResetQdisc() {
  // HTB can't be replaced by itself, so another kind goes in between.
  NetlinkMessage fifo(RTM_NEWQDISC, NLM_F_CREATE | NLM_F_REPLACE,
                      tcmsg{.tcm_ifindex = entry_, .tcm_handle = 2 * kLineHandle, .tcm_parent = TC_H_ROOT});
  fifo.PutString(TCA_KIND, "pfifo");
  route_.Execute(fifo, "clearing the delay line");

  NetlinkMessage htb = RootQdisc(RTM_NEWQDISC, NLM_F_CREATE | NLM_F_REPLACE, entry_);
  htb.PutString(TCA_KIND, "htb");
  htb.Nest(TCA_OPTIONS,
           [&] { htb.Put(TCA_HTB_INIT, tc_htb_glob{.version = TC_HTB_PROTOVER, .rate2quantum = 1}); });
  route_.Execute(htb, "adding the delay line's qdisc (needs CONFIG_NET_SCH_HTB)");
}

void DelayLine::AddClass(uint32_t id, Micros hold) {
  const tc_ratespec rate{.linklayer = TC_LINKLAYER_ETHERNET,
                         .rate = static_cast<uint32_t>(kPrimerCharge * kSecond / hold)};
  NetlinkMessage lane(RTM_NEWTCLASS, NLM_F_CREATE | NLM_F_EXCL,
                      tcmsg{.tcm_ifindex = entry_, .tcm_handle = id, .tcm_parent = kLineHandle});
  lane.PutString(TCA_KIND, "htb");
  lane.Nest(TCA_OPTIONS, [&] {
    lane.Put(TCA_HTB_PARMS,
             tc_htb_opt{
                 .rate = rate, .ceil = rate, .buffer = kBurstTicks, .cbuffer = kBurstTicks, .quantum = kMtu});
  });
  route_.Execute(lane, "adding a lane to the delay line");
}

// The qdisc's size table has two cells. Primers fall in the first and are charged a whole hold; every real
// packet falls in the second and is charged one byte.
void DelayLine::ChargePrimers() {
  const std::array<uint16_t, 2> charges = {kPrimerCharge, 1};
  NetlinkMessage table = RootQdisc(RTM_NEWQDISC, 0, entry_);
  table.Nest(TCA_STAB, [&] {
    table.Put(TCA_STAB_BASE, tc_sizespec{.cell_log = kCellLog,
                                         .overhead = (1 << kCellLog) - kShortestPacketBytes,
                                         .tsize = charges.size()});
    table.Put(TCA_STAB_DATA, charges);
  });
  route_.Execute(table, "setting the length of holds");
}

}  // namespace ripplemap
