#include "roles/controller/archive/watched_disk.h"

#include <absl/cleanup/cleanup.h>

#include "questions/source/control.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kReportPause = 250 * kMillisecond;
constexpr const char* kWritesPart = "writes";

}  // namespace

void RequireWorkingDisk(const Metrics& metrics) {
  const auto problems = metrics.Problems();
  if (const auto found = problems.find(kDiskPart); found != problems.end())
    throw Unavailable("{}", found->second);
}

WatchedDisk::WatchedDisk(Disk& disk, const Clock& clock, Metrics& metrics)
    : disk_(disk),
      clock_(clock),
      metrics_(metrics),
      reporter_(kReportPause,
                [this, &metrics](const std::stop_token&) { metrics.SetProblem(kDiskPart, Problem()); }) {}

std::string WatchedDisk::Problem() {
  const std::scoped_lock lock(mutex_);
  if (begun_.empty() || clock_.Steady() - *begun_.begin() < kLongestCall) return {};
  return fmt::format("its disk hangs: a call has not returned for over {} s", kLongestCall / kSecond);
}

template <typename Call>
auto WatchedDisk::Watch(const Call& call) {
  if (const std::string problem = Problem(); !problem.empty()) throw Unavailable("{}", problem);
  std::unique_lock lock(mutex_);
  const auto entry = begun_.insert(clock_.Steady());
  lock.unlock();
  const absl::Cleanup returned = [&] {
    lock.lock();
    begun_.erase(entry);
  };
  return call();
}

std::optional<std::string> WatchedDisk::Read(const std::string& name) {
  return Watch([&] { return disk_.Read(name); });
}

bool WatchedDisk::Has(const std::string& name) {
  return Watch([&] { return disk_.Has(name); });
}

void WatchedDisk::Write(const std::string& name, std::string_view content) try {
  Watch([&] { disk_.Write(name, content); });
  metrics_.SetProblem(kWritesPart, "");
} catch (const Unavailable&) {
  throw;
} catch (const Error& error) {
  metrics_.SetProblem(kWritesPart, fmt::format("its disk refuses writes: {}", error.what()));
  throw;
}

void WatchedDisk::Remove(const std::string& name) {
  Watch([&] { disk_.Remove(name); });
}

std::vector<std::string> WatchedDisk::List(std::string_view folder) {
  return Watch([&] { return disk_.List(folder); });
}

}  // namespace ripplemap::controller
