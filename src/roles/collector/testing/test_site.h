// For tests only.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "plumbing/pki/authority.h"
#include "roles/collector/server/collector.h"
#include "roles/collector/testing/memory_disk.h"

namespace ripplemap {

// Waits for up to half a minute.
bool Eventually(const std::function<bool()>& condition);

// The system's clock, with a time of day that can be set wrong.
class SkewedClock final : public Clock {
 public:
  Micros Now() const override { return SystemClock().Now() + skew; }
  Micros Steady() const override { return SystemClock().Steady(); }

  std::atomic<Micros> skew = 0;
};

// One site's collectors in this process, on loopback with real TLS, each with a disk in memory.
class TestSite {
 public:
  // `authority` must outlive the site. The collectors are named <site>-0 and so on.
  explicit TestSite(const Authority& authority, size_t collectors = 3, const std::string& site = "site");

  // With one collector in each place.
  TestSite(const Authority& authority, const std::vector<NodePlace>& places,
           const std::string& site = "site");

  // Adds the collectors to a node's config.
  void Describe(pb::Config& config) const;
  CollectorSet Dial(const Identity& caller) const;

  // Cuts the collector's power.
  void Crash(size_t position);
  void Start(
      size_t position, const std::function<void(Collector::Options&)>& adjust = [](auto&) {});

  size_t size() const { return members_.size(); }
  Collector& collector(size_t position) { return *members_[position].collector; }
  Metrics& metrics(size_t position) { return *members_[position].metrics; }
  MemoryDisk& disk(size_t position) { return members_[position].disk; }
  SkewedClock& clock(size_t position) { return members_[position].clock; }

 private:
  struct Member {
    pb::Peer peer;
    NodePlace place;
    MemoryDisk disk;
    SkewedClock clock;
    std::unique_ptr<Metrics> metrics;
    std::unique_ptr<Collector> collector;
  };

  const Authority& authority_;
  std::deque<Member> members_;
};

}  // namespace ripplemap
