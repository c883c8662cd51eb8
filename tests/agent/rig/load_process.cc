#include "tests/agent/rig/load_process.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <sstream>

#include "tests/agent/rig/rig.h"

namespace ripplemap {
namespace {

constexpr const char* kNeighbour = "neighbour";

[[noreturn]] void RunLoad(const std::string& node, const LoadClient::Options& options, int to_parent) {
  const auto load = StartLoad(node, options);
  char nothing = 0;
  recv(to_parent, &nothing, 1, 0);
  const LoadClient::Totals totals = load->Finish();
  send(to_parent, &totals, sizeof totals, MSG_NOSIGNAL);
  _exit(0);
}

}  // namespace

LoadProcess::LoadProcess(const std::string& node, const LoadClient::Options& options, bool neighbour) {
  std::array<int, 2> ends{};
  CheckSystem(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  socket_ = Descriptor(ends[0]);
  const Descriptor to_parent(ends[1]);
  child_ = CheckSystem(fork(), "fork");
  if (child_ != 0) return;

  socket_ = {};
  if (!neighbour) RunLoad(node, options, to_parent.get());
  std::string words =
      fmt::format("{} {} {} {} {:d}", node, options.address, options.port, options.rate, options.prompt);
  for (const Answer answer : options.answers) words += fmt::format(" {}", static_cast<int>(answer));
  dup2(to_parent.get(), STDIN_FILENO);
  execl("/proc/self/exe", kNeighbour, words.c_str(), nullptr);
  _exit(1);
}

void LoadProcess::RunIfNeighbour(int argc, char** argv) {
  if (argc != 2 || std::string_view(argv[0]) != kNeighbour) return;
  std::istringstream words(argv[1]);
  std::string node;
  LoadClient::Options options{.answers = {}};
  words >> node >> options.address >> options.port >> options.rate >> options.prompt;
  for (int answer = 0; words >> answer;) options.answers.push_back(static_cast<Answer>(answer));
  RunLoad(node, options, STDIN_FILENO);
}

LoadClient::Totals LoadProcess::Finish() {
  shutdown(socket_.get(), SHUT_WR);
  LoadClient::Totals totals;
  if (recv(socket_.get(), &totals, sizeof totals, MSG_WAITALL) != sizeof totals) throw Error("the load died");
  waitpid(child_, nullptr, 0);
  return totals;
}

}  // namespace ripplemap
