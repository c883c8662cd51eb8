#include <fmt/format.h>

#include <CLI/App.hpp>
#include <algorithm>
#include <array>
#include <memory>

#include "plumbing/base/log.h"
#include "roles/agent/checkup.h"

namespace ripplemap {
namespace {

void RunDoctor(int seconds) {
  constexpr std::array<const char*, 3> kVerdicts = {"yes", "limited", "NO"};
  SetUpLog("doctor", "error");
  const std::vector<Finding> findings = CheckHost(seconds * kSecond);
  for (const Finding& finding : findings) {
    fmt::print("{:<20}{}{}{}\n", finding.ability, kVerdicts.at(static_cast<size_t>(finding.verdict)),
               finding.detail.empty() ? "" : ": ", finding.detail);
    if (!finding.remedy.empty()) fmt::print("{:<20}{}\n", "", finding.remedy);
  }
  if (std::ranges::count(findings, Finding::Verdict::kNo, &Finding::verdict) > 0) throw CLI::RuntimeError(2);
}

}  // namespace

void AddDoctorCommand(CLI::App& app) {
  auto seconds = std::make_shared<int>(10);
  CLI::App* command = app.add_subcommand(
      "doctor",
      "Check whether an agent could record and hold on this host; exits with 2 if not (needs root)");
  // The governor needs one second to warm up, and remembers 30.
  command->add_option("--seconds", *seconds, "How long to watch the timers")
      ->check(CLI::Range(2, 30))
      ->capture_default_str();
  command->callback([seconds] { RunDoctor(*seconds); });
}

}  // namespace ripplemap
