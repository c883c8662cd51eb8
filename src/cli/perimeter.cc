#include <absl/strings/str_split.h>

#include <iostream>

#include "cli/question.h"
#include "formats/catalog_file/text.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/printable.h"
#include "questions/perimeter/question.h"
#include "questions/traffic/lease_history.h"

namespace ripplemap {
namespace {

constexpr size_t kSuggestions = 10;
constexpr int kNeedsReviewExitCode = 3;

struct Options : QuestionOptions {
  perimeter::Question question;
  bool dry_run = false;
  std::string allow;
  std::vector<std::string> against;
  std::vector<std::string> noted;
  std::string out;
  TrafficSource traffic = {.needs_every_site = true};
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

std::optional<std::string> Joined(const std::vector<std::string>& paths) {
  if (paths.empty()) return std::nullopt;
  std::string text;
  for (const std::string& path : paths) text += ReadFile(path) + "\n";
  return text;
}

void PrintRules(const Options& options, const query::Graph& graph, const perimeter::Question& question) {
  try {
    const perimeter::Written written = options.out.empty() ? Write(graph, question, options.format)
                                                           : WriteForEachHost(graph, question, options.out);
    std::cout << written.text;
    for (const std::string& warning : written.warnings) std::cerr << Printable(warning) << '\n';
  } catch (const perimeter::Undecided& doubts) {
    std::cerr << "ripplemap: " << Printable(doubts.what()) << '\n';
    throw CLI::RuntimeError(kNeedsReviewExitCode);
  }
}

void PrintAnswer(const Options& options, const query::Graph& graph, const perimeter::Question& question,
                 bool dry_run) {
  const perimeter::Perimeter boundary(graph, question.request);
  pb::Perimeter answer = Answer(boundary, question);
  if (dry_run) {
    const auto read = [&] { return options.traffic.Read(options.source.config, graph.catalog()); };
    AddDryRun(boundary, question, read, answer);
  }
  options.Print(answer);
  const bool may_cut = answer.dry_run().blocked_size() > 0 || answer.dry_run().unknown_size() > 0 ||
                       answer.trial().noted_size() > 0 || answer.trial().unnoted_packets() > 0;
  const bool differs = answer.comparison().added() > 0 || answer.comparison().dropped() > 0;
  if (may_cut || differs) throw CLI::RuntimeError(kNeedsReviewExitCode);
}

// A dry run may go further back than the leases of one version do.
query::Graph LoadGraph(const Options& options) {
  query::Graph graph = options.LoadGraph();
  const Micros from = SystemClock().Now() - options.traffic.last_s * kSecond;
  if (!options.dry_run || graph.map().catalog().leases().kept_from_us() <= from) return graph;
  const auto map = std::make_shared<pb::Map>(graph.map());
  if (const std::optional<pb::Leases> leases = traffic::LeasesSince(*options.source.Open(), from))
    *map->mutable_catalog()->mutable_leases() = *leases;
  return query::Graph(map);
}

void RunPerimeter(const Options& options) {
  const bool rules = options.format == "nftables" || options.format == "kubernetes" ||
                     options.format == "review" || !options.out.empty();
  const bool dry_run = options.dry_run || !options.traffic.flows.empty();
  if (dry_run && rules) throw Error("a dry run prints a table, JSON or CSV, not rules");
  if (!options.out.empty() && options.format != "nftables" && options.format != "table")
    throw Error("--out writes only nftables rules");
  perimeter::Question question = options.question;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing sets a variable.
  const absl::string_view accepted = absl::NullSafeStringView(std::getenv("RIPPLEMAP_ACCEPT"));
  for (const absl::string_view word : absl::StrSplit(accepted, ',', absl::SkipEmpty()))
    question.request.accepted.emplace_back(word);
  question.against = Joined(options.against);
  question.noted = Joined(options.noted);
  if (question.request.empty() && !rules && !dry_run && !question.against && !question.noted) {
    return options.Print(
        options.Ask<pb::PerimeterSuggestions>("suggested-perimeters", {LimitOf(kSuggestions)}));
  }
  const query::Graph graph = LoadGraph(options);
  question.request.services = ServicesIn(graph, question.request.services);
  if (!options.allow.empty()) question.request.reviewed = LinesOf(options.allow);
  if (rules) return PrintRules(options, graph, question);
  PrintAnswer(options, graph, question, dry_run);
}

void AddBoundaryOptions(CLI::App* command, Options* options) {
  perimeter::Request& request = options->question.request;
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
  for (const auto& [verb, reasons] :
       {std::pair("allow", &request.doubts.allowed), {"deny", &request.doubts.denied}}) {
    command
        ->add_option(fmt::format("--{}-doubts", verb), *reasons,
                     fmt::format("The reasons for which to {} every call that is in doubt", verb))
        ->allow_extra_args(false)
        ->delimiter(',')
        ->check(CLI::IsMember(perimeter::Reasons()));
  }
  command
      ->add_option(
          "--accept", request.accepted,
          "Write rules though they have these risks, which warnings name. It adds to RIPPLEMAP_ACCEPT")
      ->allow_extra_args(false)
      ->delimiter(',')
      ->check(CLI::IsMember(perimeter::RiskWords()));
  command->add_flag("--egress", request.egress, "Also limit what the services inside may call");
  command
      ->add_option(
          "--container-link", request.container_links,
          "With --egress, limit all that a host forwards from this interface, such as docker0 or 'cali*'")
      ->allow_extra_args(false)
      ->type_name("NAME");
}

void AddRuleOptions(CLI::App* command, Options* options) {
  perimeter::Question& question = options->question;
  CLI::Option* name =
      command->add_option("--name", question.name, "Names the rules, which replace any of the same name")
          ->capture_default_str();
  command->add_option("--host", question.hosts, "Write nftables rules for this host")
      ->allow_extra_args(false);
  command->add_option("--out", options->out, "Write nftables rules for each host, as FOLDER/HOST/NAME.nft")
      ->type_name("FOLDER")
      ->needs(name);
  command->add_flag("--trial", question.trial, "Write nftables rules that only note whom they would refuse");
  command->add_option("--pod-label", question.pod_label, "The pod label that holds a service's name")
      ->capture_default_str();
}

void AddCheckOptions(CLI::App* command, Options* options) {
  command
      ->add_option(
          "--against", options->against,
          "Compare with the rules in force in this file, and exit with 3 if anyone gains or loses access")
      ->allow_extra_args(false)
      ->check(CLI::ExistingFile);
  command
      ->add_option(
          "--noted", options->noted,
          "List whom a trial has noted, from `nft list ruleset` in this file, and exit with 3 if any")
      ->allow_extra_args(false)
      ->check(CLI::ExistingFile);
  CLI::Option* dry_run =
      command->add_flag("--dry-run", options->dry_run,
                        "List the recorded flows that the rules would or may block, and exit with 3 if any");
  options->traffic.AddOptions(*command);
  command->get_option("--last")->needs(dry_run);
}

}  // namespace

void AddPerimeterCommand(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand(
      "perimeter", "Show the calls that cross a set of services, write allow-lists, or suggest such sets");
  AddBoundaryOptions(command, options.get());
  AddRuleOptions(command, options.get());
  AddCheckOptions(command, options.get());
  options->AddOptions(*command, {"table", "json", "csv", "nftables", "kubernetes", "review"});
  command->callback([options] { RunPerimeter(*options); });
}

}  // namespace ripplemap
