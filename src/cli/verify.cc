#include "questions/verify/verify.h"

#include "cli/question.h"

namespace ripplemap {
namespace {

struct VerifyOptions {
  QuestionOptions question;
  ClaimFilter filter;
};

report::Report Describe(const pb::Verification& result, bool every_claim) {
  report::Table table{.title = every_claim ? "Claims" : "Failed claims",
                      .columns = {"from", "to", "kind", "outcome", "experiment", "published", "recomputed",
                                  "threshold", "result"}};
  for (const pb::Verification::Claim& claim : result.claims()) {
    if (claim.failure().empty() && !every_claim) continue;
    table.rows.push_back({claim.from(), claim.to(), claim.kind(), claim.outcome(), claim.experiment(),
                          report::Number(claim.statistic()), report::Number(claim.recomputed()),
                          report::Number(claim.threshold()),
                          claim.failure().empty() ? "ok" : claim.failure()});
  }
  return {
      .summary = {fmt::format("Version {}: the stored evidence bears out {} of {} claims.", result.version(),
                              result.claims_size() - result.failed(), result.claims_size())},
      .tables = {table}};
}

void RunVerify(const VerifyOptions& options) {
  const std::unique_ptr<Control> source = options.question.source.Open();
  const pb::Verification result = Verify(*source, *source->GetMap(options.question.version), options.filter);
  const bool filtered = !options.filter.from.empty();
  if (filtered && result.claims().empty()) {
    throw Error("version {} claims nothing from {} to {}", result.version(), options.filter.from,
                options.filter.to.empty() ? "any service" : options.filter.to);
  }
  options.question.Print(result, Describe(result, filtered || options.question.format == "csv"));
  if (result.failed() == 0) return;
  if (std::cmp_equal(result.failed(), result.claims_size()) && !options.question.source.maps.empty()) {
    fmt::print(stderr, "A saved map holds its tests only if `ripplemap map --with-evidence` wrote it.\n");
  }
  throw CLI::RuntimeError(1);
}

}  // namespace

void AddVerifyCommand(CLI::App& app) {
  auto options = std::make_shared<VerifyOptions>();
  CLI::App* command =
      app.add_subcommand("verify", "Compute edges' statistics again from the stored evidence");
  command->add_option("from", options->filter.from, "Only this service's edges (default: all)");
  command->add_option("to", options->filter.to, "Only those to this service");
  options->question.AddOptions(*command);
  command->callback([options] { RunVerify(*options); });
}

}  // namespace ripplemap
