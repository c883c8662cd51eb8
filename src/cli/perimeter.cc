#include <iostream>

#include "cli/question.h"
#include "questions/perimeter/firewall.h"
#include "questions/perimeter/network_policy.h"
#include "questions/perimeter/suggest.h"
#include "questions/query/unknowns.h"

namespace ripplemap {
namespace {

constexpr size_t kSuggestions = 10;
constexpr int kWouldBlockExitCode = 3;

struct Options : QuestionOptions {
  perimeter::Request request;
  bool dry_run = false;
  TrafficSource traffic;
  std::string name = perimeter::kDefaultRuleName;
  std::string pod_label = perimeter::kDefaultPodLabel;
};

void PrintRules(const Options& options, const perimeter::Perimeter& boundary) {
  std::cout << (options.format == "nftables" ? perimeter::Firewall(boundary).ToNftables(options.name)
                                             : ToNetworkPolicies(boundary, options.name, options.pod_label));
  const pb::Perimeter answer = boundary.Answer();
  const auto blocked = std::ranges::count_if(answer.unproven(), &pb::Perimeter::Doubt::blocked);
  if (blocked > 0)
    std::cerr << fmt::format("These rules cut {} that no edge explains; their first lines list them.\n",
                             query::Count(blocked, "channel"));
}

void PrintDryRun(const Options& options, const perimeter::Perimeter& boundary) {
  const perimeter::Firewall firewall(boundary);
  const traffic::Traffic traffic = options.traffic.Read(options.source.config);
  pb::Perimeter answer = boundary.Answer();
  *answer.mutable_dry_run() = firewall.DryRun(traffic);
  for (const std::string& gap : traffic.gaps) answer.mutable_unknowns()->add_notes(gap);
  options.Print(answer);
  if (answer.dry_run().blocked_size() > 0) throw CLI::RuntimeError(kWouldBlockExitCode);
}

void RunPerimeter(const Options& options) {
  const bool rules = options.format == "nftables" || options.format == "kubernetes";
  const bool dry_run = options.dry_run || !options.traffic.flows.empty();
  if (rules && dry_run) throw Error("a dry run prints a table, JSON or CSV, not rules");
  const query::Graph graph = options.LoadGraph();
  if (options.request.empty() && !rules && !dry_run) {
    return options.Print(perimeter::SuggestPerimeters(graph, kSuggestions));
  }
  const perimeter::Perimeter boundary(graph, options.request);
  if (rules) return PrintRules(options, boundary);
  dry_run ? PrintDryRun(options, boundary) : options.Print(boundary.Answer());
}

}  // namespace

void AddPerimeterCommand(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand(
      "perimeter", "Show the calls that cross a set of services, write allow-lists, or suggest such sets");
  perimeter::Request& request = options->request;
  command
      ->add_option("services,--services", request.services,
                   "The services inside; with none and no label, suggest some")
      ->delimiter(',');
  command->add_option("--label", request.labels, "The services with this label are inside")
      ->allow_extra_args(false)
      ->type_name("KEY=VALUE");
  command->add_option("--around", request.around, "This service's community is inside, as in the suggestions")
      ->allow_extra_args(false)
      ->type_name("SERVICE");
  command->add_flag("--strict", request.strict, "Cut TCP traffic that no edge proves");
  command->add_flag("--egress", request.egress, "Also limit what the services inside may call");
  CLI::Option* dry_run =
      command->add_flag("--dry-run", options->dry_run,
                        "List the recorded flows that the rules would block, and exit with 3 if any");
  options->traffic.AddOptions(*command);
  command->get_option("--last")->needs(dry_run);
  command->add_option("--name", options->name, "Names the nftables table or the policies")
      ->capture_default_str();
  command->add_option("--pod-label", options->pod_label, "The pod label that holds a service's name")
      ->capture_default_str();
  options->AddOptions(*command, {"table", "json", "csv", "nftables", "kubernetes"});
  command->callback([options] { RunPerimeter(*options); });
}

}  // namespace ripplemap
