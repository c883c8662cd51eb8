#include "mesh/faults/check/verdict.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <span>

namespace ripplemesh {
namespace {

constexpr size_t kBreachesShown = 8;
constexpr size_t kLongestInSummary = 300;

std::string ListCounts(const std::map<std::string, uint64_t>& counts) {
  return absl::StrJoin(counts, "; ", absl::PairFormatter(": "));
}

std::string Spread(const std::vector<Outage>& outages, Micros Outage::*time) {
  std::vector<double> seconds;
  for (const Outage& outage : outages)
    seconds.push_back(static_cast<double>(outage.*time) / ripplemap::kSecond);
  std::ranges::sort(seconds);
  return fmt::format("{:>8.2f}{:>7.2f}{:>7.2f}", seconds[seconds.size() / 2],
                     seconds[seconds.size() * 99 / 100], seconds.back());
}

std::string FormatOutages(const std::vector<Outage>& outages) {
  if (outages.empty()) return "";
  std::map<std::string, std::vector<Outage>> by_role = {{"any", outages}};
  for (const Outage& outage : outages) by_role[outage.role].push_back(outage);
  std::string text =
      "\nSeconds until work resumed after one machine failed\n"
      "                    acknowledgements (1)  publishing (10)\n"
      "machine     faults  median    p99    max  median    p99    max\n";
  for (const auto& [role, some] : by_role) {
    text += fmt::format("{:<12}{:>6}{}{}\n", role, some.size(), Spread(some, &Outage::acknowledgements),
                        Spread(some, &Outage::publishing));
  }
  return text;
}

void CheckRecovery(const History& events, Finding& finding) {
  for (const Event& event : EventsOf(events, Event::kCrash))
    finding.Breach(event.at(), "a node ended by itself: {}", event.crash());
  for (const Event& event : EventsOf(events, Event::kNoRecovery)) {
    finding.Breach(event.at(), "a minute after the last fault: {}", event.no_recovery());
  }
}

}  // namespace

bool Verdict::Kept() const {
  return std::ranges::all_of(findings, [](const Finding& finding) { return finding.breaches.empty(); });
}

bool Verdict::KeptButForStalls() const {
  return std::ranges::all_of(
      findings, [](const Finding& finding) { return finding.breaches.size() == finding.during_stalls; });
}

void Verdict::Add(const Verdict& other) {
  for (size_t i = 0; i < findings.size(); ++i) {
    std::ranges::copy(other.findings[i].breaches, std::back_inserter(findings[i].breaches));
    findings[i].first_of_kind.insert(other.findings[i].first_of_kind.begin(),
                                     other.findings[i].first_of_kind.end());
    findings[i].during_stalls += other.findings[i].during_stalls;
    for (const auto& [what, count] : other.findings[i].counts) {
      uint64_t& pooled = findings[i].counts[what];
      pooled = what == kLongestHoldSeen ? std::max(pooled, count) : pooled + count;
    }
  }
  for (const auto& [kind, count] : other.faults) faults[kind] += count;
  std::ranges::copy(other.outages, std::back_inserter(outages));
}

std::string Verdict::Summary() const {
  std::string text;
  for (size_t i = 0; i < findings.size(); ++i) {
    for (const auto& [kind, breach] : findings[i].first_of_kind)
      text += fmt::format("  {}, {}\n", kPromiseNames[i], breach.substr(0, kLongestInSummary));
  }
  return text.empty() ? "" : "\nIn short, and without the holds that stalls stretched:\n" + text;
}

std::string Verdict::ToString() const {
  uint64_t total = 0;
  for (const auto& [kind, count] : faults) total += count;
  std::string text = fmt::format("{} faults ({})\n\n", total, ListCounts(faults));
  for (size_t i = 0; i < findings.size(); ++i) {
    const std::vector<std::string>& breaches = findings[i].breaches;
    text += fmt::format("{:<7}{:<17}{}\n", breaches.empty() ? "kept" : "BROKEN", kPromiseNames[i],
                        ListCounts(findings[i].counts));
    for (const std::string& breach :
         std::span(breaches).first(std::min<size_t>(breaches.size(), kBreachesShown)))
      text += "         " + breach + "\n";
    if (breaches.size() > kBreachesShown)
      text += fmt::format("         and {} more\n", breaches.size() - kBreachesShown);
  }
  return text + FormatOutages(outages) + Summary();
}

Verdict Check(const History& events, const Mesh& mesh) {
  Verdict verdict;
  CheckBudget(events, verdict.findings[kBudget]);
  CheckOverrunsShown(events, verdict.findings[kBudget]);
  CheckByLogs(events, verdict.findings[kBudget]);
  CheckLimits(events, verdict.findings[kBudget]);
  CheckFailedInjectors(events, verdict.findings[kFailedInjector]);
  CheckDurability(events, verdict.findings[kDurability]);
  CheckEvidence(events, mesh, verdict.findings[kEvidence]);
  CheckVersions(events, verdict.findings[kVersions]);
  CheckSettings(events, verdict.findings[kVersions]);
  CheckPartialData(events, verdict.findings[kNoPartialData]);
  CheckStatus(events, verdict.findings[kNoPartialData]);
  CheckRecovery(events, verdict.findings[kRecovery]);
  CheckProgress(events, verdict.findings[kRecovery]);
  for (const Event& event : EventsOf(events, Event::kFault)) {
    ++verdict.faults[absl::AsciiStrToLower(Fault::Kind_Name(event.fault().kind()))];
  }
  verdict.outages = FindOutages(events);
  return verdict;
}

}  // namespace ripplemesh
