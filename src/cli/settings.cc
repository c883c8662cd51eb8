// The commands that change the settings: pause, resume, budget, false-rate and retire.
#include <CLI/App.hpp>
#include <CLI/Validators.hpp>
#include <optional>

#include "cli/cluster_option.h"
#include "questions/client/control_client.h"
#include "roles/controller/limits/limits.h"

namespace ripplemap {
namespace {

struct SettingsOptions {
  std::string config;
  std::string service;
  std::string share;
  std::optional<double> false_rate;
  std::vector<std::string> hosts;
};

std::string DescribeBudget(const std::string& service, uint32_t ppm, const pb::Policy& policy,
                           Control& cluster) {
  const auto at_most = [](uint32_t most) {
    return fmt::format("at most {}% of its requests are held", most / kPpmPerPercent);
  };
  controller::Limit limit;
  try {
    if (ppm > 0)
      limit = controller::ImposedOn(service, policy, cluster.GetCatalog(),
                                    [&] { return cluster.GetMap(kNewestVersion)->catalog(); });
  } catch (const Error& error) {
    return fmt::format("its budget is set. Whether a stricter limit applies is unknown: {}", error.what());
  }
  if (limit.imposed_ppm >= ppm) return at_most(ppm);
  return fmt::format("its budget is set, but {}, since {}",
                     limit.imposed_ppm == 0 ? "it stays exempt" : at_most(limit.imposed_ppm),
                     limit.inherited_from.empty()
                         ? "a rule or an annotation says so"
                         : fmt::format("it has the limit of {}", fmt::join(limit.inherited_from, " and ")));
}

void SetBudget(const SettingsOptions& options) {
  const uint32_t ppm = ParseBudgetShare("share", options.share);
  pb::SettingsChange change;
  (*change.mutable_budget_ppm())[options.service] = ppm;
  const std::unique_ptr<Control> cluster = ConnectToCluster(options.config);
  const pb::Settings settings = cluster->ChangeSettings(change);
  const auto& budgets = settings.policy().budget_ppm();
  if ((budgets.contains(options.service) ? budgets.at(options.service) : kFullBudgetPpm) != ppm)
    throw Error("this took effect, but someone has set the budget of {} again since", options.service);
  fmt::print("{}: {}.\n", options.service, DescribeBudget(options.service, ppm, settings.policy(), *cluster));
}

void SetPaused(const SettingsOptions& options, bool paused) {
  pb::SettingsChange change;
  change.set_paused(paused);
  if (ConnectToCluster(options.config)->ChangeSettings(change).policy().paused() != paused)
    throw Error("this took effect, but someone has {} again since", paused ? "resumed" : "paused");
  fmt::print("{}\n", paused ? "Paused. Every injector stops within 2 seconds." : "Resumed.");
}

void ShowOrSetFalseRate(const SettingsOptions& options) {
  const std::unique_ptr<Control> cluster = ConnectToCluster(options.config);
  pb::SettingsChange change;
  if (options.false_rate) change.set_false_rate(*options.false_rate);
  fmt::print("{}\n",
             (options.false_rate ? cluster->ChangeSettings(change) : cluster->GetSettings()).false_rate());
}

void Retire(const SettingsOptions& options) {
  const std::unique_ptr<Control> cluster = ConnectToCluster(options.config);
  pb::SettingsChange change;
  change.mutable_retire_hosts()->Assign(options.hosts.begin(), options.hosts.end());
  cluster->ChangeSettings(change);
  const pb::Catalog catalog = cluster->GetCatalog();
  for (const pb::Catalog::Host& host : catalog.hosts()) {
    if (!host.retired() && std::ranges::count(options.hosts, host.name()) > 0)
      throw Error("{} is not retired: its agent still runs, or a controller has yet to be upgraded",
                  host.name());
  }
  fmt::print("Retired {}. A host comes back if its agent calls again, unless its key is revoked.\n",
             fmt::join(options.hosts, ", "));
}

}  // namespace

void AddSettingsCommands(CLI::App& app) {
  auto options = std::make_shared<SettingsOptions>();
  const auto add = [&](const char* name, const char* description) {
    CLI::App* command = app.add_subcommand(name, description);
    AddClusterOption(*command, options->config);
    return command;
  };
  add("pause", "Stop all delays until `resume`")->callback([options] { SetPaused(*options, true); });
  add("resume", "Let experiments run again")->callback([options] { SetPaused(*options, false); });

  CLI::App* budget = add("budget", "Exempt a service, or limit the share of its requests that may be held");
  budget->add_option("service", options->service)->required();
  budget->add_option("share", options->share, "exempt, full (2%), or a share such as 0.5%")->required();
  budget->callback([options] { SetBudget(*options); });

  CLI::App* retire = add("retire", "Take joined hosts that are gone for good off the map");
  retire->add_option("hosts", options->hosts)->required();
  retire->callback([options] { Retire(*options); });

  CLI::App* rate = add("false-rate", "Show or set the share of new claims that may be false");
  rate->add_option("rate", options->false_rate, "Such as 0.0001, the default");
  rate->callback([options] { ShowOrSetFalseRate(*options); });
}

}  // namespace ripplemap
