#pragma once

#include <fmt/format.h>

#include <array>
#include <map>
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
// Those that any status showed as resting, or as refused for late timers.
inline constexpr const char* kStoppedByStalls = "hosts that stalls stopped";

struct Finding {
  std::vector<std::string> breaches;                 // the first of each kind, and then the rest
  std::map<std::string, std::string> first_of_kind;  // by its format
  size_t during_stalls = 0;  // how many of the breaches are long holds during which the machine stalled
  std::map<std::string, uint64_t> counts;  // of what was looked at, so that a pass on nothing shows

  template <typename... Arguments>
  void Breach(Micros at, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    const std::string text =
        fmt::format("at {}: {}", at, fmt::format(format, std::forward<Arguments>(arguments)...));
    const bool is_new = first_of_kind.emplace(fmt::string_view(format).data(), text).second;
    breaches.insert(is_new ? breaches.begin() + (std::ssize(first_of_kind) - 1) : breaches.end(), text);
  }
  // It has no kind, so it comes after the first breach of each.
  void BreachDuringStall(Micros at, const std::string& text) {
    ++during_stalls;
    breaches.push_back(fmt::format("at {}: {}", at, text));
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
  // The first breach of each kind, but for those during stalls. Empty if there is none.
  std::string Summary() const;
  // It ends with the summary, which a log that is cut short still shows.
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
