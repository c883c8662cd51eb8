#include "roles/agent/owners/inspector.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_ether.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>

#include "plumbing/base/descriptor.h"
#include "plumbing/base/port.h"
#include "roles/agent/kernel/wire_address.h"
#include "roles/agent/owners/names.h"

namespace ripplemap {

Inspector::Inspector(const bpf_object* programs)
    : program_(bpf_program__fd(bpf_object__find_program_by_name(programs, "inspect_process"))) {
  void* shared = mmap(nullptr, sizeof(Inspection), PROT_READ | PROT_WRITE, MAP_SHARED,
                      bpf_object__find_map_fd_by_name(programs, "inspection"), 0);
  if (shared == MAP_FAILED) CheckSystem(-1, "mapping the BPF map `inspection`");
  inspection_ = {static_cast<Inspection*>(shared),
                 [](Inspection* mapped) { munmap(mapped, sizeof *mapped); }};
}

std::optional<ProcessView> Inspector::Inspect(const ProcessId& process, uint64_t network) {
  Inspection& page = *inspection_;
  page.process = process;
  page.network = network;
  page.first_file = 0;
  ProcessView view;
  Listeners unasked;
  do {
    const std::array<uint8_t, ETH_ZLEN> frame{};
    bpf_test_run_opts run{.sz = sizeof run, .data_in = frame.data(), .data_size_in = frame.size()};
    page.running = 0;
    // A signal can make the call fail, but only after the program has run.
    bpf_prog_test_run_opts(program_, &run);
    if (page.running == 0) return std::nullopt;
    for (const HeldSocket& held : std::span(page.sockets, page.socket_count)) {
      if (held.use == kSocketAccepted) {
        view.served.insert(FromWire(held.socket));
      } else if (held.use == kSocketListens) {
        view.listeners.insert(FromWire(held.socket));
      } else {
        if (udp_ports_.contains(held.socket.port)) unasked.insert(FromWire(held.socket));
        if (!IsEphemeralPort(held.socket.port)) view.idle_udp_ports.insert(held.socket.port);
      }
    }
    view.connections.insert(view.connections.end(), page.connections,
                            page.connections + page.connection_count);
    view.children.insert(view.children.end(), page.children, page.children + page.child_count);
    view.listens_on_unix |= page.unix_listeners != 0;
    page.first_file += kFilesInPage;
  } while (page.first_file < page.file_count);
  view.takes_datagrams = std::ranges::any_of(view.listeners, &ListenerRecord::udp);
  // A resolver binds a random port for each call, which may be an idle service's number.
  if (!view.takes_datagrams) view.listeners.merge(unasked);
  view.command = ReadName(page.command);
  view.file_count = page.file_count;
  return view;
}

}  // namespace ripplemap
