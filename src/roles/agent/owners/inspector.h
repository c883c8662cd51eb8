#pragma once

#include <memory>
#include <optional>
#include <set>

#include "roles/agent/owners/process_tree.h"

struct bpf_object;

namespace ripplemap {

// Looks at the host's processes and their open files through BPF programs, which need no access to /proc.
class Inspector {
 public:
  // `programs` must be loaded, and outlive this. Throws Error.
  explicit Inspector(const bpf_object* programs);

  // A bound UDP socket may be a client's. It counts as a listener once a flow has begun with a datagram to
  // it. Until one of the process's has, so do those with one of these ports. So does one that has the
  // number of a TCP listener of its process.
  void set_udp_ports(std::set<uint16_t> ports) { udp_ports_ = std::move(ports); }

  // Nothing if the process has ended, runs another program or has moved to another cgroup.
  std::optional<ProcessView> Inspect(const ProcessId& process, uint64_t network);
  // Whether it is the calling process. Known after the first inspection.
  bool IsSelf(const ProcessId& process) const { return process.task == inspection_->asker; }

  // The next few processes of the host and its containers, parents first. They last until the next call.
  std::span<const ListedProcess> NextProcesses();
  // Whether those were the last, so that the next call begins anew.
  bool HasListedAll() const { return page_->last.task == 0; }
  // Has the kernel report the process like a sender, unless it has done so already.
  void Sight(const ListedProcess& process);

 private:
  int inspect_;
  int list_;
  int sight_;
  std::shared_ptr<ProcessPage> page_;
  std::shared_ptr<Inspection> inspection_;
  std::set<uint16_t> udp_ports_;
};

}  // namespace ripplemap
