#include <absl/strings/str_split.h>

#include <iostream>

#include "cli/question.h"
#include "formats/catalog_file/text.h"
#include "plumbing/base/file.h"
#include "plumbing/base/printable.h"
#include "questions/perimeter/firewall.h"
#include "questions/perimeter/in_force.h"
#include "questions/perimeter/network_policy.h"
#include "questions/perimeter/suggest.h"
#include "questions/query/unknowns.h"

namespace ripplemap {
namespace {

constexpr size_t kSuggestions = 10;
constexpr int kNeedsReviewExitCode = 3;

struct Options : QuestionOptions {
  perimeter::Request request;
  bool dry_run = false;
  std::string allow;
  std::string against;
  TrafficSource traffic = {.needs_every_site = true};
  std::string name = perimeter::kDefaultRuleName;
  std::string pod_label = perimeter::kDefaultPodLabel;
};

// Decoded as a catalog is, since people edit both, and the names must match.
std::vector<std::string> LinesOf(const std::string& path) {
  using namespace catalog_file;
  const std::string bytes = ReadFile(path);
  return absl::StrSplit(WithoutNoBreaks(Within(path, [&] { return DecodeText(bytes); })), '\n');
}

// An argument is a service's name, or else several with commas between them.
std::vector<std::string> ServicesIn(const query::Graph& graph, const std::vector<std::string>& arguments) {
  std::vector<std::string> names;
  for (const std::string& argument : arguments) {
    if (graph.Find(argument) != kNoService) {
      names.push_back(argument);
    } else {
      for (const absl::string_view name : absl::StrSplit(argument, ',', absl::SkipEmpty()))
        names.emplace_back(name);
    }
  }
  return names;
}

void PrintRules(const Options& options, const perimeter::Perimeter& boundary) {
  pb::Perimeter answer;
  if (options.format == "nftables") {
    const perimeter::Firewall firewall(boundary);
    std::cout << firewall.ToNftables(options.name);
    answer = boundary.Answer(/*limit=*/0, firewall.leaks());
  } else {
    std::cout << ToNetworkPolicies(boundary, options.name, options.pod_label);
    answer = boundary.Answer(/*limit=*/0, LeaksOfPolicies(boundary, options.pod_label));
  }
  for (const std::string& warning : answer.warnings()) std::cerr << Printable(warning) << '\n';
  if (answer.blocked_count() > 0)
    std::cerr << fmt::format("These rules may cut {} that no edge proves; their first lines list them.\n",
                             query::Count(answer.blocked_count(), "channel"));
}

void PrintAnswer(const Options& options, const perimeter::Perimeter& boundary, bool dry_run) {
  pb::Perimeter answer = AnswerByRules(boundary);
  if (!options.against.empty()) {
    *answer.mutable_comparison() =
        CompareRules(boundary, ReadFile(options.against), options.name, options.pod_label);
  }
  if (dry_run) {
    const perimeter::Firewall firewall(boundary);
    const traffic::Traffic traffic = options.traffic.Read(options.source.config, boundary.graph().catalog());
    *answer.mutable_dry_run() = firewall.DryRun(traffic);
    for (const std::string& gap : traffic.gaps) answer.mutable_unknowns()->add_notes(gap);
  }
  options.Print(answer);
  const bool may_cut = boundary.MayCutForwarded() && answer.dry_run().blocked_if_forwarded_size() > 0;
  if (answer.dry_run().blocked_size() > 0 || may_cut || answer.comparison().added() > 0)
    throw CLI::RuntimeError(kNeedsReviewExitCode);
}

void RunPerimeter(const Options& options) {
  const bool rules = options.format == "nftables" || options.format == "kubernetes";
  const bool review = options.format == "review";
  const bool dry_run = options.dry_run || !options.traffic.flows.empty();
  const bool check = dry_run || !options.against.empty();
  if (check && (rules || review))
    throw Error("a dry run or a comparison prints a table, JSON or CSV, not rules");
  const query::Graph graph = options.LoadGraph();
  if (options.request.empty() && !rules && !review && !check) {
    return options.Print(perimeter::SuggestPerimeters(graph, kSuggestions));
  }
  perimeter::Request request = options.request;
  request.services = ServicesIn(graph, request.services);
  if (!options.allow.empty()) request.reviewed = LinesOf(options.allow);
  const perimeter::Perimeter boundary(graph, std::move(request));
  if (review) {
    std::cout << boundary.ToReview();
  } else if (rules) {
    PrintRules(options, boundary);
  } else {
    PrintAnswer(options, boundary, dry_run);
  }
}

}  // namespace

void AddPerimeterCommand(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand(
      "perimeter", "Show the calls that cross a set of services, write allow-lists, or suggest such sets");
  perimeter::Request& request = options->request;
  command->add_option("services,--services", request.services,
                      "The services inside; with none and no label, suggest some");
  command->add_option("--label", request.labels, "The services with this label are inside")
      ->allow_extra_args(false)
      ->type_name("KEY=VALUE");
  command->add_option("--around", request.around, "This service's community is inside, as in the suggestions")
      ->allow_extra_args(false)
      ->type_name("SERVICE");
  command->add_flag("--strict", request.strict, "Cut traffic that is neither proved nor reviewed");
  command
      ->add_option("--allow", options->allow, "Allow what this reviewed list has; --format review drafts one")
      ->check(CLI::ExistingFile);
  command
      ->add_option(
          "--against", options->against,
          "Compare with the rules in force in this file, and exit with 3 if the new ones add anything")
      ->check(CLI::ExistingFile);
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
  options->AddOptions(*command, {"table", "json", "csv", "nftables", "kubernetes", "review"});
  command->callback([options] { RunPerimeter(*options); });
}

}  // namespace ripplemap
