#include "mesh/lab/program.h"

#include <algorithm>
#include <csignal>
#include <ctime>
#include <fstream>

namespace ripplemesh {
namespace {

double CpuSeconds(pid_t process) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &used) != 0) return 0;
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

double PeakMebibytes(pid_t process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  double kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> kibibytes;
  }
  return kibibytes / 1024;
}

Usage UsageWithChildren(pid_t process) {
  Usage total{CpuSeconds(process), PeakMebibytes(process)};
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", process));
  for (pid_t child = 0; children >> child;) {
    const Usage usage = UsageWithChildren(child);
    total.cpu_s += usage.cpu_s;
    total.peak_mib += usage.peak_mib;
  }
  return total;
}

}  // namespace

void Program::Start() {
  if (!retired_ && !Crashed()) return;
  process_.emplace(options_);
  retired_ = false;
}

void Program::Kill() {
  Retire();
  Signal(SIGKILL);
  process_.reset();
}

void Program::Freeze() { Signal(SIGSTOP); }

void Program::Thaw() { Signal(SIGCONT); }

void Program::AskToStop() {
  if (retired_) return;
  Retire();
  Thaw();
  process_->Signal(SIGTERM);
}

void Program::Stop() {
  AskToStop();
  if (process_) process_->Wait(ripplemap::Process::kDefaultGrace);
  Kill();
}

void Program::ReplaceArgument(const std::string& from, const std::string& to) {
  std::ranges::replace(options_.arguments, from, to);
}

std::optional<int> Program::Crashed() { return retired_ ? std::nullopt : process_->Wait(); }

Usage Program::usage() const {
  if (retired_) return past_;
  const Usage now = UsageWithChildren(process_->pid());
  return {past_.cpu_s + now.cpu_s, std::max(past_.peak_mib, now.peak_mib)};
}

void Program::Signal(int signal) {
  if (process_) process_->Signal(signal);
}

void Program::Retire() {
  past_ = usage();
  retired_ = true;
}

}  // namespace ripplemesh
