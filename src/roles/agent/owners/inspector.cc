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
namespace {

int ProgramIn(const bpf_object* programs, const char* name) {
  return bpf_program__fd(bpf_object__find_program_by_name(programs, name));
}

template <typename Page>
std::shared_ptr<Page> MapPage(const bpf_object* programs, const char* name) {
  void* shared = mmap(nullptr, sizeof(Page), PROT_READ | PROT_WRITE, MAP_SHARED,
                      bpf_object__find_map_fd_by_name(programs, name), 0);
  if (shared == MAP_FAILED) CheckSystem(-1, fmt::format("mapping the BPF map `{}`", name));
  return {static_cast<Page*>(shared), [](Page* mapped) { munmap(mapped, sizeof *mapped); }};
}

// A signal can make the call fail, but only after the program has run.
void Run(int program) {
  const std::array<uint8_t, ETH_ZLEN> frame{};
  bpf_test_run_opts run{.sz = sizeof run, .data_in = frame.data(), .data_size_in = frame.size()};
  bpf_prog_test_run_opts(program, &run);
}

}  // namespace

Inspector::Inspector(const bpf_object* programs)
    : inspect_(ProgramIn(programs, "inspect_process")),
      list_(ProgramIn(programs, "list_processes")),
      sight_(ProgramIn(programs, "sight_process")),
      page_(MapPage<ProcessPage>(programs, "process_page")),
      inspection_(MapPage<Inspection>(programs, "inspection")) {}

std::span<const ListedProcess> Inspector::NextProcesses() {
  Run(list_);
  return {page_->processes, page_->count};
}

void Inspector::Sight(const ListedProcess& process) {
  page_->wanted = process;
  Run(sight_);
}

std::optional<ProcessView> Inspector::Inspect(const ProcessId& process, uint64_t network) {
  Inspection& page = *inspection_;
  page.process = process;
  page.network = network;
  page.first_file = 0;
  ProcessView view;
  Listeners unasked;
  do {
    page.running = 0;
    Run(inspect_);
    if (page.running == 0) return std::nullopt;
    for (const HeldSocket& held : std::span(page.sockets, page.socket_count)) {
      if (held.reusable != 0) view.reusable.insert(FromWire(held.socket));
      if (held.use == kSocketAccepted) {
        view.served.insert(FromWire(held.socket));
      } else if (held.use == kSocketListens) {
        view.listeners.insert(FromWire(held.socket));
      } else {
        unasked.insert(FromWire(held.socket));
        if (IsEphemeralPort(held.socket.port)) continue;
        view.idle_udp_ports.insert(held.socket.port);
        if (held.use == kSocketIsUnused) view.unused.insert(FromWire(held.socket));
      }
    }
    view.connections.insert(view.connections.end(), page.connections,
                            page.connections + page.connection_count);
    view.children.insert(view.children.end(), page.children, page.children + page.child_count);
    view.listens_on_unix |= page.unix_listeners != 0;
    page.first_file += kFilesInPage;
  } while (page.first_file < page.file_count);
  view.takes_datagrams = std::ranges::any_of(view.listeners, &ListenerRecord::udp);
  for (const ListenerRecord& socket : unasked) {
    // A resolver binds a random port for each call, which may be an idle service's number.
    if ((!view.takes_datagrams && udp_ports_.contains(socket.port)) ||
        view.listeners.contains({socket.address, socket.port, false}))
      view.listeners.insert(socket);
  }
  view.command = ReadName(page.command);
  view.file_count = page.file_count;
  return view;
}

}  // namespace ripplemap
