#include <bpf/libbpf.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>

#include "plumbing/base/descriptor.h"
#include "roles/agent/kernel/hooks.h"
#include "roles/agent/kernel/netlink.h"

namespace ripplemap {
namespace {

constexpr uint32_t kPriority = 1;
constexpr uint32_t kHandle = 0x726d6170;  // "rmap"

bpf_tc_hook HookAt(int ifindex, Hook hook) {
  return {.sz = sizeof(bpf_tc_hook),
          .ifindex = ifindex,
          .attach_point = hook == Hook::kIngress ? BPF_TC_INGRESS : BPF_TC_EGRESS};
}

bpf_tc_opts OurFilter() { return {.sz = sizeof(bpf_tc_opts), .handle = kHandle, .priority = kPriority}; }

// Unlike libbpf's call, this fails on an `ingress` qdisc, which would take an egress filter for its own.
void EnsureClsact(int ifindex) {
  NetlinkMessage clsact(
      RTM_NEWQDISC, NLM_F_CREATE,
      tcmsg{.tcm_ifindex = ifindex, .tcm_handle = TC_H_MAKE(TC_H_CLSACT, 0), .tcm_parent = TC_H_CLSACT});
  clsact.PutString(TCA_KIND, "clsact");
  Netlink(NETLINK_ROUTE)
      .Execute(
          clsact,
          "adding a clsact qdisc (needs CONFIG_NET_SCH_INGRESS; before Linux 6.6, an ingress qdisc such as "
          "the CNI bandwidth plugin's is in its way)");
}

}  // namespace

uint32_t FilterHooks::Find(int ifindex, Hook hook) {
  const bpf_tc_hook where = HookAt(ifindex, hook);
  bpf_tc_opts filter = OurFilter();
  return bpf_tc_query(&where, &filter) == 0 ? filter.prog_id : 0;
}

void FilterHooks::Attach(int ifindex, Hook hook, ProgramHandle program) const {
  EnsureClsact(ifindex);
  const bpf_tc_hook where = HookAt(ifindex, hook);
  bpf_tc_opts filter = OurFilter();
  filter.prog_fd = program.fd;
  filter.flags = BPF_TC_F_REPLACE;
  CheckSystem(bpf_tc_attach(&where, &filter),
              "attaching a filter (needs CONFIG_NET_CLS_BPF, and no other kind of filter at priority 1)");
}

bool FilterHooks::IsAttached(int ifindex, Hook hook, uint32_t program_id) const {
  return program_id != 0 && Find(ifindex, hook) == program_id;
}

HookState FilterHooks::StateOf(int ifindex, Hook hook) const {
  const uint32_t parent = TC_H_MAKE(TC_H_CLSACT, hook == Hook::kIngress ? TC_H_MIN_INGRESS : TC_H_MIN_EGRESS);
  uint32_t first = 0;  // filters are listed in the order in which they run, after a line without a handle
  Netlink(NETLINK_ROUTE)
      .Dump({RTM_GETTFILTER, NLM_F_DUMP, tcmsg{.tcm_ifindex = ifindex, .tcm_parent = parent}},
            "listing filters", [&](nlmsghdr& reply) {
              if (first == 0) first = static_cast<const tcmsg*>(nlmsg_data(&reply))->tcm_handle;
            });
  return {.first_program = first == kHandle ? Find(ifindex, hook) : 0};
}

void FilterHooks::Detach(int ifindex, Hook hook, uint32_t program_id) const {
  if (!IsAttached(ifindex, hook, program_id)) return;
  const bpf_tc_hook where = HookAt(ifindex, hook);
  const bpf_tc_opts filter = OurFilter();
  CheckSystem(bpf_tc_detach(&where, &filter), "removing a filter");
}

bool FilterHooks::WouldAddQdisc(int ifindex) const {
  bool taken = false;
  Netlink(NETLINK_ROUTE).Dump({RTM_GETQDISC, NLM_F_DUMP, tcmsg{}}, "listing qdiscs", [&](nlmsghdr& reply) {
    const auto& qdisc = *static_cast<const tcmsg*>(nlmsg_data(&reply));
    taken |= qdisc.tcm_ifindex == ifindex && qdisc.tcm_parent == TC_H_CLSACT;
  });
  return !taken;
}

}  // namespace ripplemap
