#include "formats/mapfile/map_json.h"
#include "plumbing/base/clock.h"
#include "questions/api/graph_cache.h"
#include "questions/api/monitoring.h"
#include "questions/api/route.h"
#include "questions/monitor/cause.h"
#include "questions/monitor/edge_metrics.h"
#include "questions/monitor/health.h"
#include "questions/monitor/move.h"
#include "questions/monitor/rule_check.h"
#include "questions/perimeter/question.h"
#include "questions/perimeter/suggest.h"
#include "questions/query/blast_radius.h"
#include "questions/query/browse.h"
#include "questions/query/coverage.h"
#include "questions/query/critical.h"
#include "questions/query/dependencies.h"
#include "questions/query/diff.h"
#include "questions/query/export.h"
#include "questions/query/moment.h"
#include "questions/query/overview.h"
#include "questions/query/pair_state.h"
#include "questions/query/why.h"
#include "questions/report/answers.h"
#include "questions/report/impact.h"
#include "questions/report/ranking.h"

namespace ripplemap::api {
namespace {

using query::Graph;
using enum Parameter::Type;

constexpr uint32_t kDefaultRows = 500;
constexpr uint32_t kDefaultMatches = 10;

const Parameter kVersion = {"version", "The map's version. The default is the newest.", kNumber};
const Parameter kMinVersion = {
    "min_version", "The highest version that you have seen. A server whose newest is older answers 503.",
    kNumber};
const Parameter kRows = {
    "limit", fmt::format("The most entries in a list; {} by default. Counts are always whole.", kDefaultRows),
    kNumber};
const Parameter kMatches = {"limit", fmt::format("The most results; {} by default.", kDefaultMatches),
                            kNumber};
const Parameter kFormat = {"format", "CSV holds only the answer's tables.", kText, false, {"json", "csv"}};
const Parameter kRevision = {"revision",
                             "The status's settings_revision. A resume gets 409 if the settings have changed "
                             "since, and a pause if someone has resumed.",
                             kNumber};

Parameter Required(std::string name, std::string description, Parameter::Type type = kText) {
  return {std::move(name), std::move(description), type, true};
}

std::optional<std::string> TextIfAny(const Arguments& in, const std::string& name) {
  return in.Has(name) ? std::optional(in.Text(name)) : std::nullopt;
}

// False for a map that is not the current one, and if the settings are in doubt.
bool IsPaused(Control& control, const Arguments& in) {
  try {
    return in.Number("version", kNewestVersion) == kNewestVersion && control.GetSettings().policy().paused();
  } catch (const Error&) {
    return false;
  }
}

// None for a map that is not the current one, and if no status can be had.
query::HoldStops StopsOf(Control& control, const Arguments& in) {
  try {
    return in.Number("version", kNewestVersion) == kNewestVersion ? query::HoldStops(control.GetStatus())
                                                                  : query::HoldStops();
  } catch (const Error&) {
    return {};
  }
}

Reply Json(const google::protobuf::Message& message) { return {ToJson(message)}; }

void CutUnknowns(const Arguments& in, auto& answer) {
  if constexpr (requires { answer.mutable_unknowns(); })
    query::CutLists(*answer.mutable_unknowns(), in.Number("limit", kDefaultRows));
}

Reply JsonOrCsv(const Arguments& in, auto answer) {
  using monitor::Describe, report::Describe;
  CutUnknowns(in, answer);
  return in.Text("format") == "csv" ? Reply{report::ToCsv(Describe(answer)), "text/csv"} : Json(answer);
}

Reply BlastRadius(const query::ReverseLookup& lookup, const Arguments& in, const Graph& graph) {
  query::BlastQuestion question = {
      .names = in.List("name"), .by = in.Text("by"), .limit = in.Number("limit", kDefaultRows)};
  for (const query::NameType type : query::kNameTypes) {
    if (query::TypeName(type) == in.Text("scope")) question.type = type;
  }
  if (in.Has("slow")) question.slow_ms = query::ParseDelayMs(in.Text("slow"));
  pb::BlastRadius answer = query::FindBlastRadius(graph, question, lookup);
  if (in.Has("by") && in.Text("format") == "csv")
    return {report::ToCsv(report::DescribeGroups(answer)), "text/csv"};
  return JsonOrCsv(in, std::move(answer));
}

Reply Critical(const Arguments& in, const Graph& graph) {
  return JsonOrCsv(in, query::RankByLoss(graph, {.list = in.Text("list"),
                                                 .sort = in.Text("sort"),
                                                 .reverse = in.Flag("reverse"),
                                                 .match = in.Text("match"),
                                                 .single_points = in.Flag("single_points"),
                                                 .group = TextIfAny(in, "group"),
                                                 .by = in.Text("by"),
                                                 .limit = in.Number("limit", kDefaultRows)}));
}

Reply Perimeter(const Arguments& in, const Graph& graph) {
  perimeter::Question question = {.request = {.services = in.List("service"),
                                              .labels = in.List("label"),
                                              .around = in.List("around"),
                                              .strict = in.Flag("strict"),
                                              .egress = in.Flag("egress"),
                                              .reviewed = in.List("allow"),
                                              .doubts = {in.List("allow_doubts"), in.List("deny_doubts")},
                                              .container_links = in.List("container_link"),
                                              .accepted = in.List("accept")},
                                  .hosts = in.List("host"),
                                  .trial = in.Flag("trial")};
  if (!in.Text("name").empty()) question.name = in.Text("name");
  if (!in.Text("pod_label").empty()) question.pod_label = in.Text("pod_label");
  question.against = TextIfAny(in, "against");
  question.noted = TextIfAny(in, "noted");
  const std::string format = in.Text("format");
  if (format != "json" && format != "csv")
    return {Write(graph, question, format).text, format == "kubernetes" ? "application/yaml" : "text/plain"};
  const perimeter::Perimeter boundary(graph, question.request);
  return JsonOrCsv(in, Answer(boundary, question, in.Number("limit", kDefaultRows)));
}

Reply Export(const Arguments& in, const Graph& graph) {
  const std::vector<std::string> kinds =
      in.List("kind").empty() ? query::kDefaultExportKinds : in.List("kind");
  auto [text, type] = query::ExportAs(in.Text("format"), graph, kinds);
  return {std::move(text), type};
}

// A request may have waited in the network or in a frozen server. A pause need not name a revision, but must
// then be known to have been sent after the last resume.
pb::Settings ChangeUnlessLate(Control& control, const Arguments& in, const pb::SettingsChange& change) {
  if (in.Has("revision"))
    return control.ChangeSettingsOn({.revision = in.Number("revision", 0), .exact = true}, change);
  try {
    return control.ChangeSettingsOn({.revision = in.caller().revision_before}, change);
  } catch (const Outdated&) {
    throw PossiblyLate(
        "not paused, as this request may have been sent before the last resume; send it again");
  }
}

uint32_t NewestIn(const pb::VersionList& list) {
  return list.versions().empty() ? 0 : list.versions(0).version();
}

void RequireNoOlder(uint32_t newest, const Arguments& in) {
  if (newest >= in.Number("min_version", 0)) return;
  throw Unavailable("this server's newest version is {}, older than one that you have seen, {}", newest,
                    in.Number("min_version", 0));
}

// For an answer that shows only that the server has got as far as version `shown`.
void RequireCaughtUp(Control& control, uint32_t shown, const Arguments& in) {
  if (shown < in.Number("min_version", 0))
    RequireNoOlder(NewestIn(control.ListVersions(kNewestVersion, 1)), in);
}

class RouteTable {
 public:
  RouteTable(Control& control, bool live, query::ReverseLookup lookup)
      : control_(control), lookup_(std::move(lookup)), graphs_(std::make_shared<GraphCache>(control)) {
    if (!live) graphs_->IndexNewest();  // a cluster may not answer yet
  }

  void AddImpacts() {
    Ask("critical", "Services, hosts and sites, by what their loss would hit.",
        {{"list", "What to rank.", kText, false, query::kRankedLists},
         {"sort", "The column to sort by. The highest figure comes first.", kText, false,
          query::kRankingSorts},
         {"reverse", "Begin at the other end.", kFlag},
         {"match", "Only those with this in their name."},
         {"single_points", "Only the single points of failure.", kFlag},
         {"group", "Only the services of this group."},
         {"by", "What makes the groups, as in the overview. By default the label team, owner or namespace."},
         kRows,
         kFormat},
        pb::Ranking::descriptor(), Critical);
    Ask("blast-radius", "Who is hit, and how badly, if some services, hosts, sites or outside servers fail.",
        {Required("name", "What fails. KEY=VALUE stands for the services with that label.", kList),
         {"scope",
          "What the names are of.",
          kText,
          false,
          {"any", "service", "host", "site", "label", "outside"}},
         {"by", "The label to group by. With this, CSV has the groups in the place of the services."},
         {"slow", "A time such as 50ms: they don't fail, but answer that much later."},
         kRows,
         kFormat},
        pb::BlastRadius::descriptor(), std::bind_front(BlastRadius, lookup_));
    Ask("dependencies", "What a service depends on, and where its time goes.",
        {Required("name", "The service."), kRows, kFormat}, pb::Dependencies::descriptor(),
        [lookup = lookup_, &control = control_](const Arguments& in, const Graph& graph) {
          const uint32_t limit = in.Number("limit", kDefaultRows);
          pb::Dependencies answer = query::FindDependencies(graph, in.Text("name"), limit, lookup);
          if (in.Number("version", kNewestVersion) == kNewestVersion)
            query::AddTimes(graph, control, limit, answer);
          return JsonOrCsv(in, std::move(answer));
        });
    Ask("move", "What each entry point loses if some services move away, and what should move with them.",
        {Required("name", "A service that moves, or a label, host or site that stands for whole services.",
                  kList),
         Required("rtt", "What a round trip between them and the rest gains, such as 20ms."), kRows, kFormat},
        pb::Move::descriptor(), [&control = control_](const Arguments& in, const Graph& graph) {
          Control* cluster = in.Number("version", kNewestVersion) == kNewestVersion ? &control : nullptr;
          return JsonOrCsv(
              in, monitor::PlanMove(cluster, graph,
                                    {in.List("name"), in.Text("rtt"), in.Number("limit", kDefaultRows)}));
        });
    Ask("outside", "The servers outside the catalog, in groups, with their callers.", {kRows, kFormat},
        pb::OutsideServers::descriptor(), [lookup = lookup_](const Arguments& in, const Graph& graph) {
          return JsonOrCsv(in, query::ListOutsideServers(graph, lookup, in.Number("limit", kDefaultRows)));
        });
  }

  void AddQuestions() {
    Ask("why", "The state of a pair, and its edges with their history and evidence.",
        {Required("from", "The caller."), Required("to", "The callee."), kFormat}, pb::Why::descriptor(),
        [&control = control_](const Arguments& in, const Graph& graph) {
          pb::Why why =
              query::ExplainPair(graph, in.Text("from"), in.Text("to"),
                                 control.GetHistory(in.Text("from"), in.Text("to")), IsPaused(control, in));
          if (why.state().state() == query::kTesting || why.state().state() == query::kBlocked)
            StopsOf(control, in).Explain(graph, why);
          return JsonOrCsv(in, std::move(why));
        });
    Ask("diff", "What changed from another version to this one.",
        {Required(
             "since",
             "The other version, or a time such as 24h, yesterday or 2027-01-08T14:30Z. 0 is the empty map."),
         {"change", "List only this sort of change, such as added. The counts are of all."},
         kRows,
         kFormat},
        pb::Diff::descriptor(),
        [graphs = graphs_, &control = control_](const Arguments& in, const Graph& graph) {
          const uint32_t since = query::VersionAt(control, in.Text("since"), SystemClock().Now());
          const auto before = since == 0 ? std::make_shared<const Graph>(std::make_shared<pb::Map>())
                                         : graphs->GetAnother(since);
          return JsonOrCsv(
              in, query::FindDiff(*before, graph, in.Number("limit", kDefaultRows), in.Text("change")));
        });
    Ask("coverage", "How much is proved, what is not, and what more time won't prove.", {kRows, kFormat},
        pb::Coverage::descriptor(), [&control = control_](const Arguments& in, const Graph& graph) {
          return JsonOrCsv(in, query::FindCoverage(graph, in.Number("limit", kDefaultRows),
                                                   IsPaused(control, in), StopsOf(control, in)));
        });
  }

  void AddMonitoring() {
    Ask("health", "Each edge's rate, refusals and latencies, now and over the last day.",
        {{"service", "Only the calls by and to this service."}, kRows, kFormat}, pb::Health::descriptor(),
        [&control = control_](const Arguments& in, const Graph& graph) {
          return JsonOrCsv(
              in, monitor::FindHealth(control, graph, in.Text("service"), in.Number("limit", kDefaultRows)));
        });
    Ask("cause", "The services at the bottom of what is failing or slow now, with the evidence.",
        {{"service", "Only what this service may wait for."}, kRows, kFormat}, pb::Causes::descriptor(),
        [&control = control_](const Arguments& in, const Graph& graph) {
          return JsonOrCsv(
              in, monitor::FindCauses(control, graph, in.Text("service"), in.Number("limit", kDefaultRows)));
        });
    Ask("check", "Whether the catalog's rules of what should never happen are kept.", {kRows, kFormat},
        pb::RuleCheck::descriptor(),
        [graphs = graphs_, &control = control_](const Arguments& in, const Graph& graph) {
          return JsonOrCsv(in, CheckOwnRules(control, *graphs, graph, in.Number("limit", kDefaultRows)));
        });
    Ask("metrics", "The busiest edges and the rules, for Prometheus.",
        {{"limit",
          fmt::format("The most edges; {} by default, and at most {}.", monitor::kDefaultMetricEdges,
                      kMaxHealthEdges),
          kNumber}},
        nullptr, [graphs = graphs_, &control = control_](const Arguments& in, const Graph& graph) {
          return Scrape(control, *graphs, graph, in.Number("limit", monitor::kDefaultMetricEdges));
        });
  }

  void AddPerimeters() {
    Ask("perimeter",
        "The calls that cross a set of services, or its allow-lists. Either token may also POST the "
        "parameters "
        "as a form of up to 16 MiB.",
        {{"service", "A service inside.", kList},
         {"label", "KEY=VALUE: the services with this label are inside.", kList},
         {"around", "A service whose whole community is inside.", kList},
         {"strict", "Cut traffic that is neither proved nor reviewed.", kFlag},
         {"allow", "A line of a reviewed list, such as \"service orders -> ledger\".", kList},
         {"allow_doubts", "A reason for which to allow every call that is in doubt, or all.", kList},
         {"deny_doubts", "One for which to deny them. No rules are written while any is undecided.", kList},
         {"accept", "A risk that a warning names, or all. No rules are written while any other is left.",
          kList},
         {"egress", "Also limit what the services inside may call.", kFlag},
         {"container_link", "An interface from which a host forwards only its containers' calls.", kList},
         {"name", "Names the rules, which replace any of the same name."},
         {"host", "The host that nftables rules are for. By default they are for all those inside."},
         {"trial", "The nftables rules only note whom they would refuse.", kFlag},
         {"noted", "What `nft list ruleset` prints on hosts with such a trial."},
         {"against", "The rules in force, to compare with."},
         {"pod_label", "The pod label that holds a service's name."},
         kRows,
         {"format",
          "The answer, rules, or a list to review.",
          kText,
          false,
          {"json", "csv", "nftables", "kubernetes", "review"}}},
        pb::Perimeter::descriptor(), Perimeter);
    routes_.back().takes_form = true;
    Ask("suggested-perimeters", "Sets of services that few calls cross.", {kMatches, kFormat},
        pb::PerimeterSuggestions::descriptor(), [](const Arguments& in, const Graph& graph) {
          return JsonOrCsv(in, perimeter::SuggestPerimeters(graph, in.Number("limit", kDefaultMatches)));
        });
  }

  void AddViews() {
    Ask("search", "Services, hosts, sites and labels by name, misspelt or not.",
        {Required("q", "Part of a name."), kMatches}, pb::SearchResults::descriptor(),
        [](const Arguments& in, const Graph& graph) {
          return Json(query::Search(graph, in.Text("q"), in.Number("limit", kDefaultMatches)));
        });
    Ask("service", "One service's callers and callees.", {Required("name", "The service."), kRows},
        pb::ServiceView::descriptor(), [](const Arguments& in, const Graph& graph) {
          pb::ServiceView view = query::ViewService(graph, in.Text("name"), in.Number("limit", kDefaultRows));
          CutUnknowns(in, view);
          return Json(view);
        });
    Ask("overview", "Services in groups, with the calls between groups.",
        {{"by", "community, site, label:KEY, or in a small map service."}, {"group", "A group to open."}},
        pb::Overview::descriptor(), [](const Arguments& in, const Graph& graph) {
          return Json(query::ViewOverview(graph, in.Text("by"), TextIfAny(in, "group")));
        });
    Ask("map", "The whole map, as it was published.",
        {{"rates", "Those of the newest version, or of now.", kText, false, {"published", "current"}}},
        pb::Map::descriptor(), [](const Arguments&, const Graph& graph) { return Json(graph.map()); });
    Ask("export", "The map for other graph tools.",
        {{"format", "The file format.", kText, false, query::kExportFormats},
         {"kind", "Any of calls, drives, seen and declared (the default), depends, reaches and precedes.",
          kList}},
        nullptr, Export);
  }

  void AddRecords() {
    Control& control = control_;
    Read("versions", "Published versions, newest first.",
         {{"before", "List only lower versions.", kNumber}, kRows, kMinVersion},
         [&control](const Arguments& in) {
           const uint32_t before = in.Number("before", kNewestVersion);
           const uint32_t limit = std::min(in.Number("limit", kDefaultRows), kMaxVersionsListed);
           const bool names_newest = before == kNewestVersion && limit > 0;
           if (!names_newest) RequireCaughtUp(control, 0, in);
           pb::VersionList list = control.ListVersions(before, limit);
           if (names_newest) RequireNoOlder(NewestIn(list), in);
           return list;
         });
    Read("test", "One stored test.", {Required("experiment", "Its ID.")},
         [&control](const Arguments& in) { return control.GetTest(in.Text("experiment")); });
  }

  void AddCluster(bool live) {
    Control& control = control_;
    Read("session", "What your token may do here.", {}, [live](const Arguments& in) {
      pb::Session session;
      session.set_role(in.caller().access == Access::kOperator ? "operator" : "reader");
      session.set_live(live);
      return session;
    });
    Read("status", "The cluster's health.", {kMinVersion}, [&control](const Arguments& in) {
      pb::ClusterStatus status = control.GetStatus();
      RequireNoOlder(status.map().version(), in);
      return status;
    });
    Read("experiments", "Each service's experiment and its use of the budget.", {},
         [&control](const Arguments&) { return control.GetExperiments(); });
    for (const bool paused : {true, false}) {
      Read(paused ? "pause" : "resume", paused ? "Stops all holds." : "Lets experiments run again.",
           {paused ? kRevision : Required(kRevision.name, kRevision.description, kNumber)},
           [&control, paused](const Arguments& in) {
             pb::SettingsChange change;
             change.set_paused(paused);
             return ChangeUnlessLate(control, in, change);
           });
      routes_.back().access = Access::kOperator;
    }
    Read("ask-test",
         "Gives the test of whether one service waits for another first call on the budgets, for 10 minutes. "
         "`why` "
         "shows how far it has come.",
         {Required("from", "The service that may wait."), Required("to", "The one that it may wait for.")},
         [&control](const Arguments& in) {
           pb::SettingsChange change;
           change.mutable_test()->set_from(in.Text("from"));
           change.mutable_test()->set_to(in.Text("to"));
           return control.ChangeSettings(change);
         });
    routes_.back().access = Access::kOperator;
    Read("retire", "Takes a joined host that is gone for good off the map, until its agent calls again.",
         {Required("host", "Its name.")}, [&control](const Arguments& in) {
           pb::SettingsChange change;
           change.add_retire_hosts(in.Text("host"));
           return control.ChangeSettings(change);
         });
    routes_.back().access = Access::kOperator;
  }

  std::vector<Route> Finish() { return std::move(routes_); }

 private:
  // Adds a route whose answer is the message that `get` returns.
  template <typename Get>
  void Read(const std::string& name, std::string summary, std::vector<Parameter> parameters, Get get) {
    routes_.push_back({kPathPrefix + name, std::move(summary), std::move(parameters),
                       std::invoke_result_t<Get, const Arguments&>::descriptor(),
                       [get](const Arguments& in) { return Json(get(in)); }});
  }

  // Adds a route that is answered from one version of the map.
  void Ask(const std::string& name, std::string summary, std::vector<Parameter> parameters,
           const google::protobuf::Descriptor* answer,
           const std::function<Reply(const Arguments&, const Graph&)>& reply) {
    parameters.insert(parameters.end(), {kVersion, kMinVersion});
    const auto handle = [graphs = graphs_, &control = control_, reply,
                         whole = answer == pb::Map::descriptor()](const Arguments& in) {
      const uint32_t wanted = in.Number("version", kNewestVersion);
      try {
        const bool current = wanted == kNewestVersion && (!whole || in.Text("rates") == "current");
        const auto graph = current ? graphs->GetCurrent() : graphs->Get(wanted);
        if (wanted == kNewestVersion) RequireNoOlder(graph->map().version(), in);
        RequireCaughtUp(control, graph->map().version(), in);
        Reply answered = reply(in, *graph);
        answered.version = graph->map().version();
        return answered;
      } catch (const NotFound&) {  // which a server that is behind can't tell
        RequireCaughtUp(control, 0, in);
        throw;
      }
    };
    routes_.push_back({kPathPrefix + name, std::move(summary), std::move(parameters), answer, handle});
  }

  Control& control_;
  query::ReverseLookup lookup_;
  std::shared_ptr<GraphCache> graphs_;
  std::vector<Route> routes_;
};

}  // namespace

std::vector<Route> MakeRoutes(Control& control, bool live, query::ReverseLookup lookup) {
  RouteTable table(control, live, std::move(lookup));
  table.AddImpacts();
  table.AddQuestions();
  table.AddMonitoring();
  table.AddPerimeters();
  table.AddViews();
  table.AddRecords();
  table.AddCluster(live);
  return table.Finish();
}

}  // namespace ripplemap::api
