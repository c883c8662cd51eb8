#include "tests/threads/rig/rig.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

#include "roles/agent/kernel/programs.h"
#include "roles/agent/owners/inspector.h"

namespace ripplemap {

LocalProcesses ListProcesses() {
  const Programs programs({});
  Inspector inspector(programs.object());
  std::vector<ProcessId> all;
  do {
    for (const ListedProcess& process : inspector.NextProcesses()) all.push_back(process.id);
  } while (!inspector.HasListedAll());
  inspector.Inspect(all.at(0), 0);
  const ProcessId self =
      *std::ranges::find_if(all, [&](const ProcessId& id) { return inspector.IsSelf(id); });
  LocalProcesses processes{{1, self.task, self.started_ns}};
  for (const ProcessId& id : all) {
    if (id.cgroup != self.cgroup) processes.in_other_cgroups.push_back({1, id.task, id.started_ns});
  }
  return processes;
}

std::array<Descriptor, 2> ConnectOverLoopback(int family, int backlog) {
  const Descriptor listener(socket(family, SOCK_STREAM, 0));
  sockaddr_in four{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  sockaddr_in6 six{.sin6_family = AF_INET6, .sin6_addr = in6addr_loopback};
  socklen_t size = family == AF_INET ? sizeof four : sizeof six;
  auto* general = family == AF_INET ? reinterpret_cast<sockaddr*>(&four) : reinterpret_cast<sockaddr*>(&six);
  CheckSystem(bind(listener.get(), general, size), "binding");
  CheckSystem(listen(listener.get(), backlog), "listening");
  CheckSystem(getsockname(listener.get(), general, &size), "finding the port");
  Descriptor client(socket(family, SOCK_STREAM, 0));
  CheckSystem(connect(client.get(), general, size), "connecting");
  return {std::move(client), Descriptor(CheckSystem(accept(listener.get(), nullptr, nullptr), "accepting"))};
}

}  // namespace ripplemap
