#include "questions/query/blast_radius.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "questions/query/amounts.h"
#include "questions/query/declared.h"
#include "questions/query/failure.h"
#include "questions/query/grouping.h"
#include "questions/query/headlines.h"

namespace ripplemap::query {
namespace {

std::string ChooseGrouping(const Graph& graph, const std::string& wanted) {
  const std::span<const std::string> keys = graph.label_keys();
  if (std::ranges::binary_search(keys, wanted)) return wanted;
  if (!wanted.empty()) throw UnknownName("label", wanted, keys);
  return UsualLabel(graph);
}

struct GroupSums {
  struct Requests {
    Interval estimate = Interval::Exactly(0);
    Interval range = Interval::Exactly(0);

    void Add(Interval estimated, Interval bounded) {
      estimate += estimated;
      range += bounded;
    }
  };
  pb::BlastRadius::Group group;
  Requests sure;
  Requests possible;
};

// Writes the answer's lists, each cut at the limit.
class Writer {
 public:
  Writer(const Graph& graph, const BlastQuestion& question, const Failure& failure, pb::BlastRadius& answer)
      : graph_(graph),
        failure_(failure),
        limit_(question.limit),
        spread_(graph, {.shares = failure.lost,
                        .calls = failure.calls,
                        .hosts = failure.hosts,
                        .fail = question.slow_ms == 0}),
        suspects_(SuspectPaths::Of(graph, Towards::kCallers).Find(spread_)),
        amounts_(FindAmounts(spread_, suspects_.calls)),
        answer_(answer) {}

  void AddFailed() {
    std::vector<ServiceId> failed;
    std::ranges::copy_if(graph_.services(), std::back_inserter(failed),
                         [this](ServiceId id) { return failure_.lost[id] > 0; });
    std::ranges::stable_sort(failed, std::greater<>(), [this](ServiceId id) {
      return std::tuple(failure_.lost[id] == 1, graph_.IsEntryPoint(id),
                        failure_.lost[id] * graph_.requests_per_s(id));
    });
    for (const ServiceId id : failed) AddFailed(id);
    answer_.set_down_count(std::ranges::count(failure_.lost, 1));
  }

  void AddAffected() {
    std::array<uint32_t, static_cast<size_t>(Standing::kDeclared) + 1> standings{};
    for (const ServiceId id : Ranked(spread_, [this](ServiceId id) { return HitPerSecond(id).low; })) {
      ++standings[static_cast<size_t>(spread_.StandingOf(id))];
      CountBasis(spread_.BasisOf(id), answer_);
      if (HasRoom(answer_.affected())) Describe(id, *answer_.add_affected());
      if (!graph_.IsEntryPoint(id) || spread_.BasisOf(id) == Basis::kNoDelay) continue;
      answer_.set_entry_point_count(answer_.entry_point_count() + 1);
      if (HasRoom(answer_.entry_points())) Describe(id, *answer_.add_entry_points());
    }
    answer_.set_waits_count(standings[static_cast<size_t>(Standing::kWaits)]);
    answer_.set_calls_count(standings[static_cast<size_t>(Standing::kProved)]);
    if (const uint32_t driven = standings[static_cast<size_t>(Standing::kDriven)])
      answer_.set_drives_count(driven);
    answer_.set_seen_count(standings[static_cast<size_t>(Standing::kSeen)]);
    ListOptionalCalls(spread_, limit_, answer_);
  }

  void AddGroups() {
    if (answer_.by().empty()) return;
    std::map<std::string_view, GroupSums> groups;
    for (const ServiceId id : graph_.services()) {
      if (failure_.lost[id] == 1 || spread_.MayWait(id)) AddToGroup(id, groups[GroupOf(id)]);
    }
    std::vector<GroupSums*> ranked;
    for (auto& [name, sums] : groups) ranked.emplace_back(&sums)->group.set_name(std::string(name));
    std::ranges::stable_sort(ranked, std::greater<>(), [](const GroupSums* sums) {
      const bool sure =
          sums->group.down_count() + sums->group.measured_count() + sums->group.inferred_count() > 0;
      return std::tuple(sure, sums->sure.estimate.low, sums->possible.estimate.low);
    });
    answer_.set_group_count(ranked.size());
    for (GroupSums* sums : ranked) {
      if (!HasRoom(answer_.groups())) break;
      pb::BlastRadius::Group& group = *answer_.add_groups() = std::move(sums->group);
      group.set_requests_per_s(sums->sure.estimate.point().value_or(0));
      group.set_possible_per_s(sums->possible.estimate.point().value_or(0));
      *group.mutable_requests_range() = Stored(sums->sure.range);
      *group.mutable_possible_range() = Stored(sums->possible.range);
    }
  }

  void AddOtherClients() {
    for (const Channel& channel : graph_.unexplained()) {
      if (!channel.IsFromNoService() || !failure_.Cuts(channel)) continue;
      answer_.set_other_client_count(answer_.other_client_count() + 1);
      if (!HasRoom(answer_.other_clients())) continue;
      pb::BlastRadius::OtherClient& client = *answer_.add_other_clients();
      client.set_client(ClientOf(*channel.traffic));
      client.set_owner(channel.traffic->owner());
      client.set_to(ServerOf(*channel.traffic));
      client.set_requests_per_s(channel.rate.per_s().point().value_or(0));
    }
  }

  void AddUnknowns() {
    ServiceSet hit(graph_.size());
    for (const ServiceId id : graph_.services()) hit[id] = failure_.lost[id] > 0 || spread_.Reached(id);
    const auto in = [&](const std::string& name) { return graph_.Contains(hit, name); };
    pb::Unknowns& unknowns = *answer_.mutable_unknowns() = FindUnknowns(
        graph_, {.untested = [&](const auto& entry) { return !in(entry.service()); },
                 .unresolved = [&](const auto& entry) { return in(entry.to()); },
                 .unexplained =
                     [&](const Channel& channel) {
                       return channel.to != kNoService ? hit[channel.to] : failure_.Cuts(channel);
                     }});
    NoteUndirected(unknowns);
    ListSuspects(graph_, suspects_, limit_, answer_);
    spread_.WarnOfDrives(unknowns);
    if (!answer_.has_slow_ms()) NoteFallbacks(unknowns);
    if (answer_.failed_count() > answer_.down_count())
      unknowns.add_notes("Shares assume that callers spread evenly over instances and don't retry.");
    WarnOfLookups(failure_.unfinished_lookups, unknowns);
    const auto is_machines = [](const Failure::Subject& subject) {
      return subject.type == NameType::kHost || subject.type == NameType::kSite;
    };
    if (std::ranges::any_of(failure_.subjects, is_machines))
      unknowns.add_notes(
          "A call to a port that no service lists is known only if its client's host recorded it.");
  }

 private:
  bool HasRoom(const auto& list) const { return std::cmp_less(list.size(), limit_); }
  Interval HitPerSecond(ServiceId id) const { return amounts_[id].EstimatedPerSecond(graph_, id); }

  std::string_view GroupOf(ServiceId id) const {
    const auto& labels = graph_.entry(id).labels();
    const auto found = labels.find(answer_.by());
    return found == labels.end() ? std::string_view() : found->second;
  }

  void AddFailed(ServiceId id) {
    answer_.set_failed_count(answer_.failed_count() + 1);
    answer_.set_failed_entry_point_count(answer_.failed_entry_point_count() + graph_.IsEntryPoint(id));
    if (HasRoom(answer_.failed())) {
      pb::BlastRadius::Failed& failed = *answer_.add_failed();
      failed.set_service(graph_.name(id));
      failed.set_share(failure_.lost[id]);
      failed.set_entry_point(graph_.IsEntryPoint(id));
    }
    for (const Arc& arc : graph_.Outgoing(id)) {
      if (arc.kind == Kind::kPrecedes && HasRoom(answer_.waiting())) *answer_.add_waiting() = *arc.edge;
    }
  }

  void Describe(ServiceId id, pb::BlastRadius::Hit& hit) const {
    spread_.Describe(id, hit);
    amounts_[id].Describe(graph_, id, hit);
    hit.set_group(std::string(GroupOf(id)));
    if (answer_.has_slow_ms() && !hit.no_delay_passed() && hit.has_estimated_gain())
      hit.set_slower_ms(hit.estimated_gain() * answer_.slow_ms());
    AddWords(answer_.slow_ms(), hit);
  }

  void NoteUndirected(pb::Unknowns& unknowns) const {
    const auto undirected = [this](const Channel& channel) {
      return channel.doubt == pb::DIRECTION && failure_.Cuts(channel);
    };
    const auto busiest = std::ranges::find_if(graph_.unexplained(), undirected);
    if (busiest == graph_.unexplained().end()) return;
    unknowns.add_notes(fmt::format("{} of unknown direction: the other end, such as {}, may be a client too.",
                                   Count(std::ranges::count_if(graph_.unexplained(), undirected), "flow"),
                                   CallerOf(*busiest->traffic)));
  }

  void AddToGroup(ServiceId id, GroupSums& sums) const {
    if (failure_.lost[id] == 1) {
      sums.group.set_down_count(sums.group.down_count() + 1);
      if (graph_.TakesRequests(id)) sums.sure.Add(graph_.RequestsTo(id), graph_.RangeOfRequestsTo(id));
      return;
    }
    CountBasis(spread_.BasisOf(id), sums.group);
    const Basis basis = spread_.BasisOf(id);
    (basis != Basis::kPossible ? sums.sure : sums.possible)
        .Add(HitPerSecond(id), amounts_[id].RangePerSecond(graph_, id, basis < Basis::kTraced));
  }

  const Graph& graph_;
  const Failure& failure_;
  const size_t limit_;
  const Spread spread_;
  const Suspects suspects_;
  const std::vector<Amount> amounts_;
  pb::BlastRadius& answer_;
};

void NameSubjects(const Graph& graph, const Failure& failure, pb::BlastRadius& answer) {
  for (const Failure::Subject& subject : failure.subjects) {
    const std::string_view type = TypeName(subject.type);
    answer.set_scope(std::string(answer.names().empty() || answer.scope() == type ? type : "any"));
    answer.add_names(subject.name);
  }
  answer.set_name(fmt::format("{}", fmt::join(answer.names(), ", ")));
  if (answer.names_size() == 1 && failure.subjects[0].type == NameType::kHost)
    answer.set_site(graph.catalog().host(graph.catalog().FindHost(answer.name())).site());
}

}  // namespace

pb::BlastRadius FindBlastRadius(const Graph& graph, const BlastQuestion& question,
                                const ReverseLookup& lookup) {
  const Failure failure = FindFailure(graph, question.names, question.type, lookup);
  pb::BlastRadius answer;
  answer.set_version(graph.map().version());
  NameSubjects(graph, failure, answer);
  answer.set_by(ChooseGrouping(graph, question.by));
  answer.mutable_groupings()->Add(graph.label_keys().begin(), graph.label_keys().end());
  if (question.slow_ms > 0) answer.set_slow_ms(question.slow_ms);
  Writer writer(graph, question, failure, answer);
  writer.AddFailed();
  writer.AddAffected();
  writer.AddGroups();
  writer.AddOtherClients();
  writer.AddUnknowns();
  AddHeadlines(answer);
  return answer;
}

double ParseDelayMs(const std::string& text) {
  absl::Duration delay;
  if (!absl::ParseDuration(text, &delay) || delay <= absl::ZeroDuration() || delay > absl::Hours(1))
    throw Error("slow: \"{:.40}\" is not a time of up to an hour, with its unit, such as 50ms or 2s", text);
  return absl::ToDoubleMilliseconds(delay);
}

}  // namespace ripplemap::query
