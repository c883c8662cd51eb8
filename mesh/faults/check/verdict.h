#pragma once

#include <fmt/format.h>

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "mesh/faults/history/history.h"
#include "mesh/model/mesh.h"

namespace ripplemesh {

enum Promise { kBudget, kFailedInjector, kDurability, kEvidence, kVersions, kNoPartialData, kRecovery };
inline constexpr std::array kPromiseNames = {"budget",   "failed injector", "durability", "evidence",
                                             "versions", "no partial data", "recovery"};

// The one count that is pooled by its maximum.
inline constexpr const char* kLongestHoldSeen = "longest hold, in us";

struct Finding {
  std::vector<std::string> breaches;  // the first of each kind, and then the rest
  std::set<std::string> kinds;
  size_t during_stalls = 0;  // how many of the breaches are long holds during which the machine stalled
  std::map<std::string, uint64_t> counts;  // of what was looked at, so that a pass on nothing shows

  template <typename... Arguments>
  void Breach(Micros at, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    const bool is_new = kinds.emplace(fmt::string_view(format).data()).second;
    breaches.insert(is_new ? breaches.begin() + (std::ssize(kinds) - 1) : breaches.end(),
                    fmt::format("at {}: {}", at, fmt::format(format, std::forward<Arguments>(arguments)...)));
  }
};

// How long one machine's fault held things up.
struct Outage {
  std::string role;
  Micros acknowledgements = 0;  // the longest wait of any batch, from the fault's start at the earliest
  Micros publishing = 0;        // until a change that was asked for after the start had been published
};

struct Verdict {
  std::array<Finding, kPromiseNames.size()> findings;
  std::map<std::string, uint64_t> faults;  // by kind
  std::vector<Outage> outages;

  bool Kept() const;
  // A stall is the machine's fault, so it tells a test on a shared machine nothing about the build.
  bool KeptButForStalls() const;
  // Pools another run's verdict into this one.
  void Add(const Verdict& other);
  std::string ToString() const;
};

Verdict Check(const History& events, const Mesh& mesh);

// Its parts.
void CheckBudget(const History& events, Finding& finding);
void CheckOverrunsShown(const History& events, Finding& finding);
void CheckByLogs(const History& events, Finding& finding);
void CheckLimits(const History& events, Finding& finding);
void CheckFailedInjectors(const History& events, Finding& finding);
void CheckDurability(const History& events, Finding& finding);
void CheckEvidence(const History& events, const Mesh& mesh, Finding& finding);
void CheckVersions(const History& events, Finding& finding);
void CheckSettings(const History& events, Finding& finding);
void CheckPartialData(const History& events, Finding& finding);
void CheckStatus(const History& events, Finding& finding);
void CheckProgress(const History& events, Finding& finding);
std::vector<Outage> FindOutages(const History& events);

}  // namespace ripplemesh
