#include "mesh/lab/sandbox.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <set>

#include "plumbing/base/file.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;
using ripplemap::CheckSystem;
using ripplemap::Error;

// Where `ip netns` keeps its names.
const fs::path kNodeFolder = "/run/netns";
// Links to the door, to tell a sandbox's first process from a later one that was given its number.
const fs::path kMarker = "/run/ripplemesh-sandbox";
constexpr int kSignalledExitBase = 128;

std::atomic<bool> interrupted = false;
std::atomic<pid_t> inner_process = 0;

void OnStopSignal(int signal) {
  interrupted = true;
  if (inner_process > 0) kill(inner_process, signal);
}

[[noreturn]] void ExitAs(pid_t child, const fs::path& door) {
  inner_process = child;
  int status = 0;
  while (waitpid(child, &status, 0) < 0 && errno == EINTR) continue;
  if (WIFEXITED(status)) unlink(door.c_str());
  _exit(WIFEXITED(status) ? WEXITSTATUS(status) : kSignalledExitBase + WTERMSIG(status));
}

void MountPrivately() {
  CheckSystem(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "cannot make mounts private");
  CheckSystem(mount("proc", "/proc", "proc", 0, nullptr), "cannot mount a private /proc");
  CheckSystem(mount("tmpfs", "/run", "tmpfs", 0, nullptr), "cannot mount a private /run");
}

}  // namespace

void EnterSandbox(const fs::path& door) {
  if (geteuid() != 0) {
    throw Error(
        "real processes need root, to make network namespaces and load BPF programs. Run this with "
        "sudo, or use `ripplemesh simulate`");
  }
  CheckSystem(unshare(CLONE_NEWPID),
              "cannot make a PID namespace (it takes CAP_SYS_ADMIN and CONFIG_PID_NS)");
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal, OnStopSignal);
  std::fflush(nullptr);
  const pid_t child = CheckSystem(fork(), "cannot fork");
  if (child > 0) ExitAs(child, door);

  prctl(PR_SET_PDEATHSIG, SIGKILL);
  ripplemap::WriteFile(door, fs::read_symlink("/proc/self").string());
  CheckSystem(unshare(CLONE_NEWNS | CLONE_NEWNET),
              "cannot make a network namespace (it takes CONFIG_NET_NS)");
  MountPrivately();
  fs::create_symlink(fs::canonical(door), kMarker);
}

bool Interrupted() { return interrupted; }

std::vector<std::string> CommandInNode(const std::string& node, std::vector<std::string> command) {
  command.insert(command.begin(), {"ip", "netns", "exec", node});
  return command;
}

std::vector<std::string> CommandOnNetworkOf(const std::string& node, std::vector<std::string> command) {
  command.insert(command.begin(), {"nsenter", "--net=" + (kNodeFolder / node).string()});
  return command;
}

void VisitNode(const std::string& node, const std::function<void()>& action) {
  const ripplemap::Descriptor home = ripplemap::OpenFile("/proc/thread-self/ns/net", O_RDONLY);
  const ripplemap::Descriptor away = ripplemap::OpenFile(kNodeFolder / node, O_RDONLY);
  CheckSystem(setns(away.get(), CLONE_NEWNET), "cannot enter node " + node);
  const absl::Cleanup go_home = [&] { setns(home.get(), CLONE_NEWNET); };
  action();
}

std::vector<std::string> CommandInSandbox(const fs::path& door, const std::string& node,
                                          std::vector<std::string> command) {
  std::string process;
  std::ifstream(door) >> process;
  const fs::path root = fs::path("/proc") / process / "root";
  std::error_code gone;
  if (process.empty() || fs::read_symlink(root / kMarker.relative_path(), gone) != fs::canonical(door)) {
    throw Error("no mesh is running in {}", door.parent_path().string());
  }
  std::set<std::string> nodes;
  for (const auto& entry : fs::directory_iterator(root / kNodeFolder.relative_path())) {
    nodes.insert(entry.path().filename());
  }
  if (!nodes.contains(node)) {
    throw Error("there is no node {}; the nodes are {}", node, absl::StrJoin(nodes, ", "));
  }
  command = CommandInNode(node, std::move(command));
  command.insert(command.begin(), {"nsenter", "--target", process, "--mount", "--pid",
                                   "--wdns=" + fs::current_path().string()});
  return command;
}

}  // namespace ripplemesh
