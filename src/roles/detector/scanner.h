#pragma once

#include <atomic>
#include <functional>
#include <limits>
#include <map>
#include <stop_token>

#include "formats/records/seal_time.h"
#include "plumbing/base/clock.h"
#include "roles/detector/pass.h"

namespace ripplemap::detector {

// Decides when to look for complete spans: once for each span, as soon as the hosts of all sites have sealed
// it (since their reply trials are needed too), and again at once while there is a backlog.
// Not thread-safe, except for lag() and shed().
class Scanner {
 public:
  // No host is waited for longer than this after a span's end.
  static constexpr Micros kLongestWait = kSealGrace + kSealSpread + kSecond;

  // All references must outlive the scanner. `on_reports` is called when the workload has new ones.
  Scanner(const Sites& sites, Workload& workload, const Clock& clock, Metrics& metrics, size_t cores,
          std::function<void()> on_reports);

  // Does what is due; call it about ten times a second.
  void Step(const std::stop_token& stop = {});

  // The longest of: the time from the end of a span that the last pass owed until its reports were ready, the
  // age of a span that it had to leave unread, and how long the step at hand has been stuck on one span.
  Micros lag() const;
  // The share of the tests' work that the last pass left out for want of CPU.
  double shed() const { return shed_; }

 private:
  static constexpr Micros kIdle = std::numeric_limits<Micros>::max();

  void Scan(const std::stop_token& stop);
  void SearchAgain(SpanId newest);
  bool IsSealedEverywhere(SpanId span) const;
  Micros AgeOf(SpanId span) const;

  const Sites& sites_;
  Workload& workload_;
  const Clock& clock_;
  Metrics& metrics_;
  std::function<void()> on_reports_;
  CpuBudget budget_;
  SpanId scanned_ = -1;
  bool behind_ = false;
  std::map<HostId, SpanId> owed_;
  std::atomic<double> shed_ = 0;
  std::atomic<Micros> lag_ = 0;
  std::atomic<SpanId> unread_ = kMaxSpan;
  std::atomic<Micros> busy_since_ = kIdle;  // by the steady clock
};

}  // namespace ripplemap::detector
