// An operator's change stays until the next one, and is obeyed on the wire.
#include <algorithm>

#include "mesh/faults/check/facts.h"
#include "mesh/faults/check/verdict.h"

namespace ripplemesh {
namespace {

constexpr uint32_t kWholeBudgetPpm = 20'000;
constexpr double kMillion = 1e6;

// A time in which one service's budget is certain.
struct Reign {
  uint32_t ppm = 0;
  Micros from = 0;
  Micros until = kNever;
};
using Reigns = std::map<std::string, std::vector<Reign>>;  // by service, in order

Reigns ReignsOf(const History& events) {
  Reigns reigns;
  for (const Event& event : EventsOf(events, Event::kBudgetChange)) {
    const history::BudgetChange& change = event.budget_change();
    std::vector<Reign>& earlier = reigns[change.service()];
    if (!earlier.empty()) earlier.back().until = std::min(earlier.back().until, change.began());
    if (change.in_force() != 0) earlier.push_back({change.ppm(), change.in_force()});
  }
  return reigns;
}

// The one that covers all of that time, if any does.
const Reign* ReignDuring(const std::vector<Reign>& reigns, Micros from, Micros until) {
  const auto next = std::ranges::upper_bound(reigns, from, {}, &Reign::from);
  return next == reigns.begin() || std::prev(next)->until < until ? nullptr : &*std::prev(next);
}

}  // namespace

void CheckLimits(const History& events, Finding& finding) {
  Reigns reigns = ReignsOf(events);
  for (const auto& [service, some] : reigns) {
    finding.counts["exemptions and lower budgets"] +=
        std::ranges::count_if(some, [](const Reign& reign) { return reign.ppm < kWholeBudgetPpm; });
  }
  for (const Event& event : EventsOf(events, Event::kHold)) {
    const history::Hold& hold = event.hold();
    const auto check = [&](const std::string& service, double share) {
      const Reign* reign = ReignDuring(reigns[service], hold.from() - kTimeToPause, hold.from());
      if (reign == nullptr || share <= reign->ppm / kMillion) return;
      finding.Breach(hold.from(),
                     "{} held {:.3f}% of the requests to {}, {} ms after its budget became {} ppm",
                     hold.host(), 100 * share, service, (hold.from() - reign->from) / ripplemap::kMillisecond,
                     reign->ppm);
    };
    check(hold.service(), hold.share());
    check(PayerOf(hold.logged()), hold.logged().share());
    for (const std::string& end : {hold.logged().caller(), hold.logged().callee()}) {
      const Reign* reign = ReignDuring(reigns[end], hold.from() - kTimeToPause, hold.from());
      if (reign == nullptr || reign->ppm > 0) continue;
      finding.Breach(hold.from(), "{} held a call from \"{}\" to {}, {} ms after {} became exempt",
                     hold.host(), hold.logged().caller(), hold.logged().callee(),
                     (hold.from() - reign->from) / ripplemap::kMillisecond, end);
    }
  }
}

void CheckSettings(const History& events, Finding& finding) {
  const Reigns reigns = ReignsOf(events);
  HighestRead revisions;
  for (const Event& event : EventsOf(events, Event::kSettings)) {
    const history::SettingsRead& read = event.settings();
    ++finding.counts["reads of the settings"];
    if (read.settings().revision() < revisions.Before(read.began())) {
      finding.Breach(event.at(), "{} gave revision {} of the settings after {} had been read",
                     read.controller(), read.settings().revision(), revisions.Before(read.began()));
    }
    revisions.Add(event.at(), read.settings().revision());
    const auto& budgets = read.settings().policy().budget_ppm();
    for (const auto& [service, some] : reigns) {
      const Reign* reign = ReignDuring(some, read.began(), event.at());
      const uint32_t given = budgets.contains(service) ? budgets.at(service) : kWholeBudgetPpm;
      if (reign == nullptr || given == reign->ppm) continue;
      finding.Breach(event.at(), "{} gave a budget of {} ppm for {}, but the last change was to {}",
                     read.controller(), given, service, reign->ppm);
    }
  }
}

}  // namespace ripplemesh
