#include "plumbing/base/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"

namespace ripplemap {
namespace {

constexpr int kKilledBase = 128;

std::vector<char*> Pointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& string : strings) pointers.push_back(const_cast<char*>(string.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> WithOwnEnvironment(std::vector<std::string> variables) {
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view own(*entry);
    const std::string_view prefix = own.substr(0, own.find('=') + 1);
    if (std::ranges::none_of(variables, [&](const std::string& set) { return set.starts_with(prefix); })) {
      variables.emplace_back(own);
    }
  }
  return variables;
}

// Runs between fork and exec, so it may only make system calls. Writes errno to `failure` if exec fails.
[[noreturn]] void Execute(char* const* arguments, char* const* environment, const char* folder, int log,
                          int failure, pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (log >= 0) {
    dup2(log, STDOUT_FILENO);
    dup2(log, STDERR_FILENO);
  }
  if (getppid() == parent && (*folder == '\0' || chdir(folder) == 0))
    execvpe(arguments[0], arguments, environment);
  const int cause = errno;
  _exit(write(failure, &cause, sizeof cause) < 0 ? 2 : 1);
}

}  // namespace

Process::Process(const Options& options) : own_group_(options.own_group) {
  const std::vector<std::string> variables = WithOwnEnvironment(options.environment);
  const std::vector<char*> arguments = Pointers(options.arguments);
  const std::vector<char*> environment = Pointers(variables);
  const Descriptor log =
      options.log.empty() ? Descriptor() : OpenFile(options.log, O_WRONLY | O_CREAT | O_APPEND);
  std::array<int, 2> ends{};
  CheckSystem(pipe2(ends.data(), O_CLOEXEC), "pipe");
  const Descriptor failure(ends[0]);
  {
    const Descriptor report(ends[1]);
    const pid_t parent = getpid();
    pid_ = CheckSystem(fork(), "fork");
    if (pid_ == 0 && own_group_) setsid();
    if (pid_ == 0)
      Execute(arguments.data(), environment.data(), options.folder.c_str(), log.get(), report.get(), parent);
  }
  if (int cause = 0; read(failure.get(), &cause, sizeof cause) > 0) {
    waitpid(pid_, nullptr, 0);
    throw Error("can't start {}: {}", options.arguments.front(), std::generic_category().message(cause));
  }
  handle_ = Descriptor(static_cast<int>(CheckSystem(syscall(SYS_pidfd_open, pid_, 0), "pidfd_open")));
}

Process::~Process() {
  if (handle_) Stop();
}

void Process::Signal(int number) const {
  if (!exit_code_) kill(own_group_ ? -pid_ : pid_, number);
}

std::optional<int> Process::Wait(Micros timeout) {
  const Micros deadline = SystemClock().Steady() + timeout;
  while (!exit_code_) {
    const Micros left = std::clamp<Micros>(deadline - SystemClock().Steady(), 0, kHour);
    pollfd ended{.fd = handle_.get(), .events = POLLIN};
    if (poll(&ended, 1, static_cast<int>((left + kMillisecond - 1) / kMillisecond)) > 0) {
      int status = 0;
      waitpid(pid_, &status, 0);
      exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : kKilledBase + WTERMSIG(status);
    } else if (left == 0) {
      break;
    }
  }
  return exit_code_;
}

int Process::Stop(Micros grace) {
  Signal(SIGTERM);
  Signal(SIGCONT);
  if (!Wait(grace)) Signal(SIGKILL);
  while (!exit_code_) Wait(kHour);
  return *exit_code_;
}

std::string RunProgram(const std::vector<std::string>& arguments) {
  const TemporaryFolder folder;
  const std::filesystem::path log = folder.path() / "output";
  const std::optional<int> code = Process({.arguments = arguments, .log = log}).Wait(kDay);
  std::string output = ReadFile(log);
  if (code != 0) throw Error("{} failed: {}", fmt::join(arguments, " "), output);
  return output;
}

void AllowManyOpenFiles() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::filesystem::path OwnProgram() { return std::filesystem::read_symlink("/proc/self/exe"); }

}  // namespace ripplemap
