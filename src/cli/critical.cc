#include "questions/query/critical.h"

#include "cli/list_options.h"
#include "questions/report/ranking.h"

namespace ripplemap {
namespace {

// Of hosts and of sites, where they share a screen with the services.
constexpr int kPlacesOnAScreen = 3;

struct Options : ListOptions {
  query::RankingQuestion question;
};

void RunCritical(const Options& options) {
  const query::RankingQuestion& question = options.question;
  api::Query query = {{"list", question.list},
                      {"sort", question.sort},
                      {"reverse", fmt::to_string(question.reverse)},
                      {"match", question.match},
                      {"single_points", fmt::to_string(question.single_points)},
                      {"by", question.by},
                      LimitOf(options.limit())};
  if (question.group) query.emplace("group", *question.group);
  auto answer = options.Ask<pb::Ranking>("critical", query);
  if (options.brief() && options.rows == 0 && question.list == "all") {
    for (auto* places : {answer.mutable_hosts(), answer.mutable_sites()}) {
      while (places->size() > kPlacesOnAScreen) places->RemoveLast();
    }
  }
  options.Show(answer,
               options.format == "table" ? report::DescribeForPeople(answer) : report::Describe(answer));
}

}  // namespace

void AddCriticalCommand(CLI::App& app) {
  auto options = std::make_shared<Options>();
  query::RankingQuestion& question = options->question;
  CLI::App* command =
      app.add_subcommand("critical", "Rank services, hosts and sites by what their loss would hit");
  command->add_option("list", question.list, "What to rank")->check(CLI::IsMember(query::kRankedLists));
  command->add_option("--sort", question.sort, "The column to sort by")
      ->check(CLI::IsMember(query::kRankingSorts))
      ->capture_default_str();
  command->add_flag("--reverse", question.reverse, "Begin at the other end");
  command->add_option("--match", question.match, "Only those with this in their name");
  command->add_flag("--single-points", question.single_points, "Only the single points of failure");
  command->add_option("--group", question.group, "Only the services of this group, such as a team");
  command->add_option("--by", question.by, "What makes the groups: a label's key, site or community");
  options->AddOptions(*command);
  command->callback([options] { RunCritical(*options); });
}

}  // namespace ripplemap
