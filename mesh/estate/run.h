// What the parts of one machine's work have in common. Machines agree on nothing but the plan and the start.
#pragma once

#include <algorithm>
#include <stop_token>

#include "mesh/deploy/report.h"
#include "mesh/estate/plan.h"
#include "questions/source/control.h"

namespace ripplemesh::estate {

inline constexpr const char* kResultsFile = "machine.json";
// The edges at the end of the calm, and of the whole run.
inline constexpr const char* kCalmMapFile = "calm.map";
inline constexpr const char* kLastMapFile = "last.map";

struct Run {
  std::filesystem::path folder;        // the plan's
  std::vector<std::string> addresses;  // this machine's; none to stand for all machines
  std::filesystem::path data;
  std::filesystem::path out;
  ripplemap::SpanId first_span = 0;
  Plan plan;
  std::stop_token stop;

  bool IsHere(const std::string& address) const {
    return addresses.empty() || std::ranges::count(addresses, address) > 0;
  }
  std::filesystem::path results() const { return data / "results"; }
  // Until that many spans of the traffic have passed. Throws Error if it is stopped.
  void SleepUntil(ripplemap::SpanId spans) const;
  std::unique_ptr<ripplemap::Control> Connect(ripplemap::Micros patience) const;
};

// Runs this machine's nodes and senders, and packs what they measured into `out`. Its nodes then go on until
// it is stopped, or for a quarter of an hour, if senders elsewhere may need them. Throws Error.
void RunMachine(const Run& run);

}  // namespace ripplemesh::estate
