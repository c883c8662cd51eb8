#include "roles/agent/kernel/overrun_count.h"

#include <sstream>

#include "plumbing/base/durable_file.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"

namespace ripplemap {
namespace {

// For a report to leave, and for its collector to save it.
constexpr Micros kTimeToDeliver = kSecond;

}  // namespace

OverrunCount::OverrunCount(const Programs& programs, std::filesystem::path file)
    : programs_(programs), file_(std::move(file)) {
  const std::optional<std::string> saved = ReadIfPresent(file_);
  // Only an overrun makes the file, so a torn one stands for one.
  if (saved && !(std::istringstream(*saved) >> total_ >> in_kernel_)) total_ = 1;
  if (!programs.adopted() || in_kernel_ > ReadKernel()) in_kernel_ = 0;
  if (saved) Save();
}

uint64_t OverrunCount::ReadKernel() const { return programs_.line_state().Find(0).value().overruns; }

bool OverrunCount::Poll(Micros now) {
  const uint64_t before = std::exchange(in_kernel_, ReadKernel());
  if (!reported_at_ || in_kernel_ > before) reported_at_ = now;
  if (in_kernel_ == before) return false;
  total_ += in_kernel_ - before;
  Save();
  return true;
}

void OverrunCount::Acknowledge(Micros sent) {
  if (delivered_ == total_ || !reported_at_ || sent < *reported_at_ + kTimeToDeliver) return;
  delivered_ = total_;
  Save();
}

void OverrunCount::Save() const {
  try {
    const std::string next = file_.native() + ".next";
    WriteFile(next, fmt::format("{} {}\n", total_ - delivered_, in_kernel_), kSecretFile);
    CheckSystem(std::rename(next.c_str(), file_.c_str()), next);
  } catch (const Error& error) {
    LogWarning("can't save the count of overruns", {{"cause", error.what()}});
  }
}

}  // namespace ripplemap
