// The few fields of the kernel's own structures that the programs read. libbpf finds their offsets in the
// running kernel's BTF, so neither their order nor what is left out matters.
#pragma once

#include <linux/bpf.h>
#include <linux/in6.h>
#include <stdbool.h>
#include <stdint.h>
// clang-format off: libbpf's headers need the kernel's types first.
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>
// clang-format on

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)

struct list_head {
  struct list_head* next;
  struct list_head* prev;
};

struct net {
  uint64_t net_cookie;
  struct list_head dev_base_head;
};

typedef struct {
  struct net* net;
} possible_net_t;

struct in_device {
  struct in_ifaddr {
    struct in_ifaddr* ifa_next;
    uint32_t ifa_local;
  } * ifa_list;
};

struct inet6_dev {
  struct list_head addr_list;
};

struct inet6_ifaddr {
  struct in6_addr addr;
  uint16_t scope;
  struct list_head if_list;
};

struct net_device {
  int ifindex;
  struct list_head dev_list;
  struct in_device* ip_ptr;
  struct inet6_dev* ip6_ptr;
  possible_net_t nd_net;
  const unsigned char* dev_addr;
};

struct hlist_node {
  struct hlist_node** pprev;
};

struct sock_common {
  uint32_t skc_daddr;
  uint32_t skc_rcv_saddr;
  unsigned int skc_hash;
  uint16_t skc_dport;
  uint16_t skc_num;
  uint16_t skc_family;
  uint8_t skc_state;
  unsigned long skc_flags;
  struct sock* skc_listener;  // only during a handshake
  struct hlist_node skc_bind_node;
  possible_net_t skc_net;
  struct in6_addr skc_v6_daddr;
  struct in6_addr skc_v6_rcv_saddr;
};

enum sock_flags { SOCK_RCVTSTAMP = 11 };

struct sk_buff_head {
  struct sk_buff* next;
  uint32_t qlen;
};

struct sock {
  struct sock_common __sk_common;
  struct socket* sk_socket;
  struct {
    struct {
      int counter;
    } rmem_alloc;
  } sk_backlog;
  struct sk_buff_head sk_receive_queue;
  long sk_rcvtimeo;
  int64_t sk_stamp;
  uint32_t sk_tsflags;
  uint32_t sk_max_ack_backlog;
  uint16_t sk_protocol;
  uint16_t sk_type;
  uint8_t sk_userlocks;
  uint8_t sk_shutdown;
  struct sock_reuseport {
    uint16_t num_socks;
  } * sk_reuseport_cb;
};

struct flowi4 {
  uint32_t daddr;
  union flowi_uli {
    struct {
      uint16_t dport;
      uint16_t sport;
    } ports;
  } uli;
};

struct flowi6 {
  struct flowi_common {
    uint8_t flowic_proto;
  } __fl_common;
  struct in6_addr daddr;
  union flowi_uli uli;
};

struct inet_sock {
  uint16_t inet_sport;
  struct inet_cork_full {
    struct flowi {
      union {
        struct flowi4 ip4;
      } u;
    } fl;
  } cork;
};

struct inet_connection_sock {
  struct {
    uint32_t lrcvtime;
  } icsk_ack;
};

struct tcp_sock {
  uint32_t lsndtime;
  uint32_t data_segs_in;
  uint32_t data_segs_out;
  uint32_t snd_una;
  uint32_t write_seq;
  uint32_t copied_seq;
  uint32_t rcv_nxt;
  uint64_t tcp_mstamp;
};

struct udp_sock {
  struct sk_buff_head reader_queue;
};

struct socket {
  struct file* file;
  struct sock* sk;
};

struct unix_address {
  int len;
  struct sockaddr_un {
    char sun_path[108];
  } name[];
};

struct unix_sock {
  struct unix_address* addr;
  struct sock* peer;
};

struct sk_buff {
  struct sock* sk;
  struct net_device* dev;
  unsigned int len;
  unsigned long _nfct;
  unsigned long _skb_refdst;
  uint8_t active_extensions;
  uint16_t transport_header;
  uint16_t network_header;
  unsigned char* head;
};

enum skb_drop_reason { SKB_DROP_REASON_NETFILTER_DROP };

enum skb_ext_id { SKB_EXT_SEC_PATH };

struct inode {
  uint16_t i_mode;
  unsigned long i_ino;
  struct super_block {
    unsigned long s_magic;
  } * i_sb;
};

struct dentry {
  struct inode* d_inode;
};

struct path {
  struct dentry* dentry;
};

struct fs_struct {
  struct path pwd;
};

struct file {
  struct inode* f_inode;
  void* private_data;
};

struct fdtable {
  unsigned int max_fds;
  struct file** fd;
  unsigned long* open_fds;
};

struct files_struct {
  struct fdtable* fdt;
  unsigned int next_fd;
};

struct kernfs_node {
  const char* name;
  uint64_t id;
};

struct cgroup_subsys_state {
  struct cgroup* cgroup;
  struct cgroup_subsys_state* parent;
};

struct cgroup {
  struct cgroup_subsys_state self;
  struct kernfs_node* kn;
};

struct css_set {
  struct cgroup* dfl_cgrp;
};

struct new_utsname {
  char nodename[65];
};

struct uts_namespace {
  struct new_utsname name;
};

struct nsproxy {
  struct uts_namespace* uts_ns;
  struct net* net_ns;
};

struct mm_struct {
  struct file* exe_file;
  unsigned long start_stack;
  unsigned long arg_start;
  unsigned long arg_end;
};

enum pid_type { PIDTYPE_SID = 3 };

struct signal_struct {
  struct pid* pids[4];
};

struct rq {
  unsigned int nr_running;
};

struct cfs_rq {
  struct rq* rq;
};

struct sched_entity {
  struct cfs_rq* cfs_rq;
};

struct task_struct {
  struct sched_entity se;
  unsigned int __state;
  int pid;
  int tgid;
  struct list_head tasks;
  struct list_head children;
  struct list_head sibling;
  struct task_struct* group_leader;
  struct task_struct* real_parent;
  struct files_struct* files;
  struct fs_struct* fs;
  struct css_set* cgroups;
  struct nsproxy* nsproxy;
  struct mm_struct* mm;
  struct signal_struct* signal;
  uint64_t start_time;
  uint64_t self_exec_id;
  uint64_t parent_exec_id;
  char comm[16];
};

struct hrtimer {
  int64_t _softexpires;
  struct hrtimer_clock_base {
    int64_t offset;
  } * base;
};

struct hrtimer_sleeper {
  struct task_struct* task;
};

union nf_inet_addr {
  uint32_t all[4];
};

union nf_conntrack_man_proto {
  uint16_t all;
};

struct nf_conntrack_man {
  union nf_inet_addr u3;
  union nf_conntrack_man_proto u;
};

struct nf_conntrack_tuple {
  struct nf_conntrack_man src;
  struct {
    union nf_inet_addr u3;
    union {
      uint16_t all;
    } u;
    uint8_t protonum;
  } dst;
};

struct nf_conntrack_tuple_hash {
  struct nf_conntrack_tuple tuple;
};

struct nf_conn {
  struct nf_conntrack_tuple_hash tuplehash[2];
  unsigned long status;
};

// A task's registers as it entered the kernel.
struct pt_regs___x86 {
  unsigned long orig_ax, di, si, dx, r10, r14, sp;
};
struct pt_regs___arm64 {
  uint64_t regs[31];
  uint64_t sp;
  uint64_t orig_x0;
  int syscallno;
};

#pragma clang attribute pop

enum { kFamilyUnix = 1, kFamilyV4 = 2, kFamilyV6 = 10, kDatagramSocket = 2, kBoundToChosenPort = 8 };

// The packet as the kernel has it.
static __always_inline const struct sk_buff* KernelPacket(struct __sk_buff* skb) {
  return (const struct sk_buff*)skb;
}
