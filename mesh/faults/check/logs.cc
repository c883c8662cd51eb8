// The budget, as the applications' own logs count it.
#include <algorithm>
#include <tuple>

#include "mesh/faults/check/facts.h"
#include "mesh/faults/check/verdict.h"

namespace ripplemesh {
namespace {

using history::LoggedHold;

constexpr double kBudgetShare = 0.02;
// "Over time": in any stretch, this many holds above 2% of one client's calls. The agent lets a client save
// up four and owe one, and a few more may queue behind the last on a multiplexed connection.
constexpr double kAimingAllowance = 8;
// A hold is in no log if its call never reached the callee.
constexpr uint64_t kHoldsForEachNotFound = 20;

// When each node was upgraded, if it was. Older releases made fewer promises.
using Upgrades = std::map<std::string, Micros>;

Upgrades UpgradesOf(const History& events) {
  Upgrades upgraded;
  for (const Event& event : EventsOf(events, Event::kFault)) {
    if (event.fault().kind() != Fault::UPGRADE) continue;
    for (const std::string& node : event.fault().nodes()) upgraded[node] = event.fault().in_force();
  }
  return upgraded;
}

// The callee's agent can't count a hold that is made elsewhere, nor the callers' one of its own.
void CheckHolders(const History& events, Finding& finding) {
  const Nodes nodes = NodesOf(events);
  Upgrades upgraded = UpgradesOf(events);
  std::map<std::string, std::pair<Micros, bool>>
      latest;  // by the callee's host: when, and whether at a caller
  for (const Event& event : EventsOf(events, Event::kHold)) {
    const LoggedHold& hold = event.hold().logged();
    const bool at_caller = hold.payer() == LoggedHold::CALLER;
    const auto server = nodes.find(hold.server_host());
    if (server == nodes.end() || !server->second.changes_holder()) {
      if (!at_caller || event.at() < upgraded[event.hold().host()]) continue;
      finding.Breach(event.at(), "{} held a reply of {}, outside that service's budget", event.hold().host(),
                     hold.callee());
      continue;
    }
    if (hold.at_callee().total() > 0)
      finding.Breach(event.at(), "{} held a call to {} again", event.hold().host(), hold.callee());
    auto& last = latest.try_emplace(hold.server_host(), event.at(), at_caller).first->second;
    const auto [then, was_at_caller] = std::exchange(last, {event.at(), at_caller});
    if (at_caller == was_at_caller) continue;
    ++finding.counts["changes of holder"];
    if (event.at() - then > ripplemap::kMinute) continue;
    finding.Breach(event.at(), "{} held a call to {} only {} ms after the last holder", event.hold().host(),
                   hold.callee(), (event.at() - then) / ripplemap::kMillisecond);
  }
}

const LoggedHold& ByCallee(const LoggedHold& hold) { return hold.has_at_callee() ? hold.at_callee() : hold; }

void CheckAiming(const History& events, Finding& finding) {
  struct Client {
    uint64_t calls = 0;
    double excess = 0;  // in the worst stretch that ends now
  };
  std::map<std::tuple<std::string, std::string, uint32_t>, Client> clients;
  Upgrades upgraded = UpgradesOf(events);
  for (const Event& event : EventsOf(events, Event::kHold)) {
    const LoggedHold& hold = ByCallee(event.hold().logged());
    if (hold.payer() != LoggedHold::CALLEE || event.at() < upgraded[event.hold().host()]) continue;
    Client& client = clients[{hold.server_host(), hold.callee(), hold.client_host()}];
    const uint64_t calls = std::max(client.calls, hold.client_calls());
    client.excess = std::max(0.0, client.excess - kBudgetShare * static_cast<double>(calls - client.calls));
    client.excess += hold.requests();
    client.calls = calls;
    if (client.excess <= kAimingAllowance) continue;
    finding.Breach(event.at(), "{} on {} aimed at \"{}\": it held {:.1f} calls more than 2% of its host's",
                   hold.callee(), event.hold().host(), hold.caller(), std::exchange(client.excess, 0));
  }
}

}  // namespace

void CheckByLogs(const History& events, Finding& finding) {
  const auto holds = EventsOf(events, Event::kHold);
  for (const Event& event : holds) {
    if (!event.hold().has_logged()) continue;
    const LoggedHold& hold = event.hold().logged();
    finding.counts["holds that a caller paid for"] += hold.payer() == LoggedHold::CALLER;
    finding.counts["holds that either end may have paid for"] += hold.payer() == LoggedHold::UNKNOWN;
    finding.counts["requests that waited behind a held one"] += std::max(hold.requests(), 1U) - 1;
    finding.counts["requests that met two holds"] += hold.total() > 0;
    if (hold.share() > kBudgetShare) {
      finding.Breach(event.at(), "{} on {} had {:.3f}% of the requests in its log held", PayerOf(hold),
                     event.hold().host(), 100 * hold.share());
    }
    if (hold.at_callee().share() > kBudgetShare) {
      finding.Breach(event.at(), "{} on {} had {:.3f}% of the requests in its log held by its callers",
                     hold.callee(), hold.server_host(), 100 * hold.at_callee().share());
    }
    if (hold.total() > kLongestHold) {
      finding.Breach(event.at(), "{} on {} had one request held for {} us in all", PayerOf(hold),
                     event.hold().host(), hold.total());
    }
  }
  for (const Event& event : EventsOf(events, Event::kLogTotals)) {
    const history::LogTotals& totals = event.log_totals();
    finding.counts["logged requests"] += totals.requests();
    finding.counts["holds in no log"] += totals.holds_not_found();
    if (totals.holds_not_found() * kHoldsForEachNotFound <= holds.size()) continue;
    finding.Breach(event.at(), "{} of {} holds are in no log", totals.holds_not_found(), holds.size());
  }
  CheckHolders(events, finding);
  CheckAiming(events, finding);
}

}  // namespace ripplemesh
