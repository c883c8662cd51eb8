#pragma once

#include <mutex>
#include <set>

#include "plumbing/base/clock.h"
#include "plumbing/metrics/metrics.h"
#include "plumbing/tasks/repeater.h"
#include "roles/controller/archive/disk.h"

namespace ripplemap::controller {

// The part of a controller's health that says whether its disk hangs.
inline constexpr const char* kDiskPart = "disk";

// Throws Unavailable while it does.
void RequireWorkingDisk(const Metrics& metrics);

// While one call to a disk hangs, this reports a problem, and makes further calls throw Unavailable at once.
// It also reports one for as long as the last write has failed.
class WatchedDisk final : public Disk {
 public:
  static constexpr Micros kLongestCall = 10 * kSecond;

  // The references must outlive it.
  WatchedDisk(Disk& disk, const Clock& clock, Metrics& metrics);

  std::optional<std::string> Read(const std::string& name) override;
  bool Has(const std::string& name) override;
  void Write(const std::string& name, std::string_view content) override;
  void Remove(const std::string& name) override;
  std::vector<std::string> List(std::string_view folder) override;

 private:
  template <typename Call>
  auto Watch(const Call& call);
  std::string Problem();

  Disk& disk_;
  const Clock& clock_;
  Metrics& metrics_;
  std::mutex mutex_;
  std::multiset<Micros> begun_;  // when each call that has not returned began
  Repeater reporter_;
};

}  // namespace ripplemap::controller
