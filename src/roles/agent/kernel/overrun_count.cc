#include "roles/agent/kernel/overrun_count.h"

#include <fstream>

#include "plumbing/base/file.h"
#include "plumbing/base/log.h"

namespace ripplemap {
namespace {

// For a report to leave, and for its collector to save it.
constexpr Micros kTimeToDeliver = kSecond;

}  // namespace

OverrunCount::OverrunCount(const Programs& programs, std::filesystem::path file)
    : programs_(programs), file_(std::move(file)) {
  std::ifstream(file_) >> total_ >> in_kernel_;
  if (!programs.adopted() || in_kernel_ > ReadKernel()) in_kernel_ = 0;
  if (std::filesystem::exists(file_)) Save();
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
    WriteFile(file_, fmt::format("{} {}\n", total_ - delivered_, in_kernel_), kSecretFile);
  } catch (const Error& error) {
    LogWarning("can't save the count of overruns", {{"cause", error.what()}});
  }
}

}  // namespace ripplemap
