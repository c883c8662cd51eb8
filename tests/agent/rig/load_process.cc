#include "tests/agent/rig/load_process.h"

#include <sched.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>

#include "mesh/lab/sandbox.h"
#include "tests/agent/rig/rig.h"

namespace ripplemap {
namespace {

[[noreturn]] void RunLoad(const std::string& node, const LoadClient::Options& options, LoadProcess::Mode mode,
                          int to_parent) {
  // This thread locks the process's memory as it makes and ends the clients, so it must not wait for a CPU
  // then.
  const sched_param above_clients{.sched_priority = kLoadPriority + 1};
  if (mode >= LoadProcess::kPrompt) sched_setscheduler(0, SCHED_FIFO, &above_clients);
  std::optional<LoadServer> server;
  if (mode == LoadProcess::kServing)
    ripplemesh::VisitNode(TestNetwork::kServer, [&] { server.emplace(options.port); });
  const auto load = StartLoad(node, options);
  char nothing = 0;
  recv(to_parent, &nothing, 1, 0);
  const LoadClient::Totals totals = load->Finish();
  send(to_parent, &totals, sizeof totals, MSG_NOSIGNAL);
  _exit(0);
}

}  // namespace

LoadProcess::LoadProcess(const std::string& node, const LoadClient::Options& options, Mode mode) {
  std::array<int, 2> ends{};
  CheckSystem(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  socket_ = Descriptor(ends[0]);
  const Descriptor to_parent(ends[1]);
  child_ = CheckSystem(fork(), "fork");
  if (child_ != 0) return;

  socket_ = {};
  RunLoad(node, options, mode, to_parent.get());
}

LoadClient::Totals LoadProcess::Finish() {
  shutdown(socket_.get(), SHUT_WR);
  LoadClient::Totals totals;
  if (recv(socket_.get(), &totals, sizeof totals, MSG_WAITALL) != sizeof totals) throw Error("the load died");
  waitpid(child_, nullptr, 0);
  return totals;
}

}  // namespace ripplemap
