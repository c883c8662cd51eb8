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

std::array<Descriptor, 2> ConnectOverLoopback() {
  const Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  auto* general = reinterpret_cast<sockaddr*>(&address);
  CheckSystem(bind(listener.get(), general, size), "binding");
  CheckSystem(listen(listener.get(), 1), "listening");
  CheckSystem(getsockname(listener.get(), general, &size), "finding the port");
  Descriptor client(socket(AF_INET, SOCK_STREAM, 0));
  CheckSystem(connect(client.get(), general, size), "connecting");
  return {std::move(client), Descriptor(CheckSystem(accept(listener.get(), nullptr, nullptr), "accepting"))};
}

}  // namespace ripplemap
