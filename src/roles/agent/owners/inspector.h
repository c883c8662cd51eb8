#pragma once

#include <memory>
#include <optional>
#include <set>

#include "roles/agent/owners/process_tree.h"

struct bpf_object;

namespace ripplemap {

// Looks at a process's open files through the program `inspect_process`, which needs no access to /proc.
class Inspector {
 public:
  // `programs` must be loaded, and outlive this. Throws Error.
  explicit Inspector(const bpf_object* programs);

  // A bound UDP socket may be a client's. It counts as a listener once a flow has begun with a datagram to
  // it. Until one of the process's has, so do those with one of these ports.
  void set_udp_ports(std::set<uint16_t> ports) { udp_ports_ = std::move(ports); }

  // Nothing if the process has ended, runs another program or has moved to another cgroup.
  std::optional<ProcessView> Inspect(const ProcessId& process, uint64_t network);
  // Whether it is the calling process. Known after the first inspection.
  bool IsSelf(const ProcessId& process) const { return process.task == inspection_->asker; }

 private:
  int program_;
  std::shared_ptr<Inspection> inspection_;
  std::set<uint16_t> udp_ports_;
};

}  // namespace ripplemap
