#include "cli/question.h"
#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/clock.h"
#include "questions/monitor/rule_check.h"

namespace ripplemap {
namespace {

constexpr int kExitBroken = 2;

struct Options : QuestionOptions {
  std::string rules;
  bool strict = false;
  size_t limit = 20;
};

pb::RuleCheck CheckFile(const Options& options) {
  const pb::Catalog file = LoadCatalogFile(options.rules);
  const std::unique_ptr<Control> control = options.source.Open();
  const query::Graph graph(KeepUntilExit(options.MapFrom(*control)));
  const auto earlier = [&](const std::string& moment) {
    return std::make_shared<const query::Graph>(
        control->GetMap(monitor::VersionToCompare(*control, moment, SystemClock().Now())));
  };
  return monitor::CheckRules(graph, file.never(), earlier, options.limit);
}

void RunCheck(const Options& options) {
  const pb::RuleCheck check = options.rules.empty()
                                  ? options.Ask<pb::RuleCheck>("check", {LimitOf(options.limit)})
                                  : CheckFile(options);
  if (check.rules().empty())
    throw Error("{} has no rules under `never`", options.rules.empty() ? "the map's catalog" : options.rules);
  options.Print(check, monitor::Describe(check));
  const auto any = [&](const char* verdict) {
    return std::ranges::count(check.rules(), verdict, &pb::RuleCheck::Rule::verdict) > 0;
  };
  if (any(monitor::kBroken) || (options.strict && any(monitor::kInDoubt)))
    throw CLI::RuntimeError(kExitBroken);
  if (any(monitor::kUnchecked)) throw CLI::RuntimeError(1);
}

}  // namespace

void AddCheckCommand(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand(
      "check", "Check the rules of what should never happen; exits with 2 if one is broken");
  command->add_option("rules", options->rules, "A file with rules under `never` (default: the catalog's)")
      ->type_name("FILE");
  command->add_flag("--strict", options->strict, "Take a rule that is in doubt to be broken");
  command->add_option("--limit", options->limit, "The most pairs to list for each rule")
      ->capture_default_str();
  options->AddOptions(*command);
  command->callback([options] { RunCheck(*options); });
}

}  // namespace ripplemap
