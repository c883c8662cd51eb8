#include "questions/query/critical.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "questions/query/grouping.h"
#include "questions/query/headlines.h"
#include "questions/query/losses.h"
#include "questions/query/names.h"

namespace ripplemap::query {
namespace {

using Row = pb::Ranking::Row;
using Rows = google::protobuf::RepeatedPtrField<Row>;
using Chosen = std::vector<const Loss*>;

constexpr size_t kNamesShown = 3;

std::string UsersText(Interval users) {
  const std::string text = RangeText(users);
  return absl::ascii_isdigit(text[0]) && users.high > 0 ? "~" + text : text;
}

// The first figure of that text.
double UsersShown(const Loss& loss) { return loss.users_per_s.point().value_or(loss.users_per_s.low); }

std::string RunsOn(const Loss& service) {
  if (service.hosts == 0) return "?";
  const std::string hosts = Count(service.hosts, "host");
  return service.sites > 1 || service.single_point == "site"
             ? fmt::format("{} in {}", hosts, Count(service.sites, "site"))
             : hosts;
}

Chosen Those(const std::vector<Loss>& losses, const auto& wanted) {
  Chosen chosen;
  for (const Loss& loss : losses) {
    if (!loss.name.empty() && wanted(loss)) chosen.push_back(&loss);
  }
  return chosen;
}

// Leaves the first `limit`, in order.
void KeepFirst(size_t limit, Chosen& chosen, const auto& before) {
  const auto end = chosen.begin() + static_cast<ptrdiff_t>(std::min(limit, chosen.size()));
  std::ranges::partial_sort(chosen, end, [&](const Loss* a, const Loss* b) { return before(*a, *b); });
  chosen.erase(end, chosen.end());
}

bool HasMoreUsers(const Loss& a, const Loss& b) {
  return UsersShown(a) != UsersShown(b) ? UsersShown(a) > UsersShown(b) : IsWorse(a, b);
}

class Lister {
 public:
  Lister(const Graph& graph, const RankingQuestion& question, const std::string& by)
      : graph_(graph),
        question_(question),
        match_(absl::AsciiStrToLower(question.match)),
        groups_(by.empty() ? std::vector<std::string>(graph.size()) : GroupsOf(graph, by)) {
    if (!question.group || question.group->empty() || std::ranges::count(groups_, question.group) > 0) return;
    const std::set<std::string> known(groups_.begin(), groups_.end());
    throw UnknownName("group", *question.group, std::vector(known.begin(), known.end()));
  }

  // Each of these two returns how many rows fit the question.
  uint32_t ListServices(const std::vector<Loss>& services, bool entry_points, Rows& rows) const {
    Chosen chosen = Those(services, [&](const Loss& service) {
      return Fits(service) && (!entry_points || graph_.IsEntryPoint(service.id)) &&
             (!question_.group || question_.group == groups_[service.id]);
    });
    const uint32_t count = chosen.size();
    Sort(entry_points && question_.sort == "rank" ? "users" : question_.sort, /*of_services=*/true, chosen);
    for (const Loss* service : chosen) DescribeService(*service, Describe(*service, *rows.Add()));
    return count;
  }

  uint32_t ListPlaces(const std::vector<Loss>& places, bool are_hosts, Rows& rows) const {
    Chosen chosen = Those(places, [&](const Loss& place) { return Fits(place) && !question_.group; });
    const uint32_t count = chosen.size();
    Sort(question_.sort, /*of_services=*/false, chosen);
    for (const Loss* place : chosen) {
      Row& row = Describe(*place, *rows.Add());
      row.set_down_count(place->down.size());
      for (const ServiceId id : std::span(place->down).first(std::min(kNamesShown, place->down.size())))
        row.add_down(graph_.name(id));
      row.set_weakened_count(place->weakened);
      if (are_hosts) row.set_site(graph_.catalog().host(place->id).site());
    }
    return count;
  }

 private:
  bool Fits(const Loss& loss) const {
    return (!question_.single_points || !loss.single_point.empty()) &&
           (match_.empty() || absl::StrContains(absl::AsciiStrToLower(std::string(loss.name)), match_));
  }

  // Lower keys come first. A figure that only services have leaves hosts and sites in their usual order.
  std::pair<double, std::string_view> KeyOf(const Loss& loss, std::string_view sort, bool is_service) const {
    const auto highest = [](double figure) { return std::pair(-figure, std::string_view()); };
    if (sort == "name") return {0, loss.name};
    if (sort == "hit") return highest(loss.hit);
    if (sort == "waiting") return highest(loss.waiting);
    if (sort == "entry-points") return highest(loss.entry_points);
    if (sort == "users") return highest(UsersShown(loss));
    if (sort == "hosts") return highest(loss.hosts);
    if (is_service && sort == "requests") return highest(graph_.requests_per_s(loss.id));
    if (is_service && sort == "callers") return highest(graph_.Callers(loss.id).size());
    if (is_service && sort == "callees") return highest(graph_.Callees(loss.id).size());
    if (is_service && sort == "group") return {groups_[loss.id].empty(), groups_[loss.id]};
    return {};
  }

  void Sort(std::string_view sort, bool of_services, Chosen& chosen) const {
    const auto before = [&](const Loss& a, const Loss& b) {
      const auto order = KeyOf(a, sort, of_services) <=> KeyOf(b, sort, of_services);
      return std::is_eq(order) ? IsWorse(a, b) : std::is_lt(order);
    };
    KeepFirst(question_.limit, chosen,
              [&](const Loss& a, const Loss& b) { return question_.reverse ? before(b, a) : before(a, b); });
  }

  static Row& Describe(const Loss& loss, Row& row) {
    row.set_name(std::string(loss.name));
    row.set_hit_count(loss.hit);
    row.set_waiting_count(loss.waiting);
    row.set_entry_point_count(loss.entry_points);
    if (const std::optional<double> users = loss.users_per_s.point()) row.set_users_per_s(*users);
    row.mutable_words()->set_users_per_s(UsersText(loss.users_per_s));
    row.set_single_point(std::string(loss.single_point));
    row.set_host_count(loss.hosts);
    return row;
  }

  void DescribeService(const Loss& service, Row& row) const {
    row.set_entry_point(graph_.IsEntryPoint(service.id));
    if (const std::optional<double> rate = graph_.RequestsTo(service.id).point())
      row.set_requests_per_s(*rate);
    row.set_caller_count(graph_.Callers(service.id).size());
    row.set_callee_count(graph_.Callees(service.id).size());
    row.set_group(groups_[service.id]);
    row.mutable_words()->set_runs_on(RunsOn(service));
  }

  const Graph& graph_;
  const RankingQuestion& question_;
  const std::string match_;
  const std::vector<std::string> groups_;
};

void AddNames(std::string_view title, Chosen chosen, const auto& before, pb::Ranking& answer) {
  const size_t total = chosen.size();
  KeepFirst(kNamesShown, chosen, before);
  std::vector<std::string> names;
  for (const Loss* loss : chosen) names.emplace_back(loss->name);
  if (total > 0) answer.add_summary(fmt::format("{}: {}.", title, FirstOf(names, total, kNamesShown)));
}

void AddSummary(const Graph& graph, const Losses& losses, pb::Ranking& answer) {
  Chosen services = Those(losses.services, [](const Loss&) { return true; });
  const size_t total = services.size();
  KeepFirst(1, services, IsWorse);
  answer.add_summary(
      services.empty() || services[0]->hit == 0
          ? fmt::format("No service is known to need another (map version {}).", answer.version())
          : fmt::format("{} matters most: its loss would hit up to {} of {} services (map version {}).",
                        services[0]->name, services[0]->hit, total, answer.version()));
  for (const std::string_view kind : {"host", "site"}) {
    AddNames(fmt::format("Single points of failure, {} one {}", kind == "host" ? "on" : "in", kind),
             Those(losses.services, [&](const Loss& service) { return service.single_point == kind; }),
             IsWorse, answer);
  }
  AddNames("Entry points",
           Those(losses.services, [&](const Loss& service) { return graph.IsEntryPoint(service.id); }),
           HasMoreUsers, answer);
}

}  // namespace

pb::Ranking RankByLoss(const Graph& graph, const RankingQuestion& question) {
  const auto& losses = graph.Derived<Losses>();
  pb::Ranking answer;
  answer.set_version(graph.map().version());
  answer.set_sort(question.sort);
  const std::string by = question.by.empty() ? UsualLabel(graph) : question.by;
  answer.set_by(std::ranges::binary_search(graph.label_keys(), by) && by != "site" ? kLabelPrefix + by : by);
  const Lister lister(graph, question, answer.by());
  const auto wants = [&](std::string_view list) { return question.list == "all" || question.list == list; };
  if (wants("services"))
    answer.set_service_count(lister.ListServices(losses.services, false, *answer.mutable_services()));
  if (wants("entry-points"))
    answer.set_entry_point_count(lister.ListServices(losses.services, true, *answer.mutable_entry_points()));
  if (wants("hosts")) answer.set_host_count(lister.ListPlaces(losses.hosts, true, *answer.mutable_hosts()));
  if (wants("sites")) answer.set_site_count(lister.ListPlaces(losses.sites, false, *answer.mutable_sites()));
  AddSummary(graph, losses, answer);
  *answer.mutable_unknowns() = FindUnknowns(graph, {});
  answer.mutable_unknowns()->add_notes(
      "Calls whose caller is in doubt don't count here, nor do those to ports that no service lists. "
      "`ripplemap blast-radius` has them.");
  NoteFallbacks(*answer.mutable_unknowns());
  return answer;
}

}  // namespace ripplemap::query
