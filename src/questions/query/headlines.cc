#include "questions/query/headlines.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <set>

#include "questions/query/moment.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {
namespace {

using Hit = pb::BlastRadius::Hit;

constexpr size_t kNamesShown = 10;
constexpr size_t kLongestList = 80;  // in letters

std::string Percent(double share) {
  if (share < 0.001) return "under 0.1%";
  return fmt::format("{:.{}f}%", share * 100, share < 0.01 ? 1 : 0);
}

std::string List(const auto& entries, size_t total, const auto& describe) {
  std::vector<std::string> names;
  size_t length = 0;
  for (const auto& entry : entries) {
    std::string name = describe(entry);
    length += name.empty() ? 0 : name.size() + std::strlen(", ");
    if (names.size() == kNamesShown || (length > kLongestList && !names.empty())) break;
    if (!name.empty()) names.push_back(std::move(name));
  }
  return FirstOf(names, total, kNamesShown);
}

std::string Counts(const auto& answer) {
  std::vector<std::string> parts;
  const auto add = [&](uint32_t count, std::string_view basis) {
    if (count > 0) parts.push_back(fmt::format("{} {}", count, basis));
  };
  add(answer.measured_count(), "measured");
  add(answer.inferred_count(), "inferred");
  add(answer.possible_count() - answer.no_delay_count(), "possible");
  add(answer.no_delay_count(), "with no delay passed");
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string Question(const pb::BlastRadius& answer) {
  const bool one = answer.names_size() == 1 && answer.scope() != "label";
  std::string subject = List(answer.names(), answer.names_size(), std::identity());
  if (one) subject = (answer.scope() == "outside" ? "outside server" : answer.scope()) + " " + subject;
  if (answer.scope() == "label") subject = "the services with " + subject;
  const std::string event =
      answer.has_slow_ms() ? fmt::format("{} {} ms slower", one ? "is" : "are", Rounded(answer.slow_ms()))
                           : (one ? "fails" : "fail");
  return fmt::format("If {}{} {} (map version {}):", subject,
                     answer.site().empty() ? "" : " in site " + answer.site(), event, answer.version());
}

std::string DescribeEntryPoint(const Hit& hit) {
  const Hit::Words& words = hit.words();
  std::string amount = words.slower().empty() ? words.share() : words.slower();
  if (amount == "?" || amount.ends_with(kNoCeiling))
    return fmt::format("{} ({})", hit.service(), hit.basis());
  if (!words.slower().empty()) amount += " slower";
  return fmt::format("{} ({}, {})", hit.service(), amount, hit.basis());
}

// That nothing is recorded means little where nothing was watched.
std::string NoCall(std::string_view direction, const pb::Unknowns& unknowns) {
  if (unknowns.unexplained_count() > 0) {
    return fmt::format("No call {} it is known, but {} may be one.", direction,
                       Count(unknowns.unexplained_count(), "unproved flow"));
  }
  if (unknowns.silent_host_count() > 0)
    return fmt::format("No call {} it is known, but {} could hide one.", direction, SilentHosts(unknowns));
  return fmt::format("The map has no record of a call {} it.", direction);
}

std::string DescribeGroup(bool slow, const pb::BlastRadius::Group& group) {
  std::vector<std::string> parts;
  if (group.down_count() > 0)
    parts.push_back(fmt::format("{} {}", group.down_count(), slow ? "slow" : "down"));
  if (const uint32_t hit = group.measured_count() + group.inferred_count())
    parts.push_back(fmt::format("{} hit", hit));
  if (parts.empty()) parts.emplace_back("possible");
  return fmt::format("{} ({})", group.name().empty() ? "no label" : group.name(), fmt::join(parts, ", "));
}

void AddLine(std::string_view title, size_t count, const std::string& text, auto& answer) {
  if (count > 0) answer.add_summary(fmt::format("{}: {}.", title, text));
}

void AddSuspects(auto& answer) {
  AddLine("Perhaps also, by calls in doubt", answer.suspect_count(),
          List(answer.suspects(), answer.suspect_count(), std::identity()), answer);
}

void AddOptionalCalls(std::string_view title, auto& answer) {
  const auto describe = [](const pb::Declaration& call) {
    return fmt::format("{} -> {}{}", call.from(), call.to(),
                       call.contradiction().empty() ? "" : " (a test disagrees)");
  };
  AddLine(title, answer.optional_call_count(),
          List(answer.optional_calls(), answer.optional_call_count(), describe), answer);
}

void AddLosses(pb::BlastRadius& answer) {
  const auto describe = [](bool wholly) {
    return [wholly](const pb::BlastRadius::Failed& failed) -> std::string {
      if ((failed.share() == 1) != wholly) return "";
      return wholly ? failed.service() : fmt::format("{} ({})", failed.service(), Percent(failed.share()));
    };
  };
  const uint32_t partly = answer.failed_count() - answer.down_count();
  if (answer.scope() == "service") return;  // the question names them
  AddLine(answer.has_slow_ms() ? "Slowed" : "Wholly down", answer.down_count(),
          List(answer.failed(), answer.down_count(), describe(true)), answer);
  AddLine(answer.has_slow_ms() ? "Some instances slowed" : "Some instances lost", partly,
          List(answer.failed(), partly, describe(false)), answer);
}

void AddEntryPoints(pb::BlastRadius& answer) {
  const auto describe = [](const pb::BlastRadius::Failed& failed) -> std::string {
    if (!failed.entry_point()) return "";
    return failed.share() == 1 ? failed.service() : failed.service() + " (in part)";
  };
  AddLine(answer.has_slow_ms() ? "Entry points slowed" : "Entry points down",
          answer.failed_entry_point_count(),
          List(answer.failed(), answer.failed_entry_point_count(), describe), answer);
  AddLine("Entry points hit", answer.entry_point_count(),
          List(answer.entry_points(), answer.entry_point_count(), DescribeEntryPoint), answer);
}

// A client has an entry for each server that it calls.
void AddOtherClients(pb::BlastRadius& answer) {
  std::vector<std::string> names;
  std::set<std::string> named;
  for (const pb::BlastRadius::OtherClient& other : answer.other_clients()) {
    std::string name = other.owner().empty() ? other.client() : other.owner() + " on " + other.client();
    if (named.insert(name).second) names.push_back(std::move(name));
  }
  const size_t count = names.size() + answer.other_client_count() - answer.other_clients_size();
  AddLine("Other clients", count, List(names, count, std::identity()), answer);
}

}  // namespace

std::string FirstOf(std::span<const std::string> names, size_t total, size_t shown) {
  names = names.first(std::min(shown, names.size()));
  if (names.empty()) return total == 0 ? "" : std::to_string(total);
  const std::string first = fmt::format("{}", fmt::join(names, ", "));
  return names.size() >= total ? first : fmt::format("{} and {} more", first, total - names.size());
}

void AddHeadlines(pb::BlastRadius& answer) {
  answer.add_summary(Question(answer));
  AddLosses(answer);
  const uint32_t hit = answer.measured_count() + answer.inferred_count() + answer.possible_count();
  AddLine("Services hit", hit, Counts(answer), answer);
  AddEntryPoints(answer);
  AddLine("By " + answer.by(), answer.group_count(),
          List(answer.groups(), answer.group_count(), std::bind_front(DescribeGroup, answer.has_slow_ms())),
          answer);
  AddOtherClients(answer);
  AddSuspects(answer);
  AddOptionalCalls(answer.has_slow_ms() ? "Declared optional, but the delay passes"
                                        : "Declared optional, so the failure stops at",
                   answer);
  if (hit + answer.suspect_count() + answer.other_client_count() + answer.optional_call_count() == 0)
    answer.add_summary(NoCall("to", answer.unknowns()));
}

void AddHeadlines(pb::Dependencies& answer) {
  answer.add_summary(fmt::format("What {} depends on (map version {}):", answer.service(), answer.version()));
  const uint32_t sure = answer.measured_count() + answer.inferred_count();
  AddLine("Services", sure + answer.possible_count(), Counts(answer), answer);
  const auto describe = [](const Hit& hit) -> std::string {
    return hit.basis() == "possible" ? "" : hit.service();
  };
  AddLine("It waits most often for", sure, List(answer.dependencies(), sure, describe), answer);
  const auto describe_time = [](const pb::Dependencies::Time& time) {
    return fmt::format("{} ({} ms)", time.service(), Rounded(time.ms_per_request()));
  };
  AddLine(answer.has_latency_ms()
              ? fmt::format("A request takes {} ms. Its calls", Rounded(answer.latency_ms()))
              : "A request's calls",
          answer.times_size(), List(answer.times(), answer.times_size(), describe_time), answer);
  AddLine("Outside servers", answer.outside_count(),
          List(answer.outside(), answer.outside_count(), [](const Hit& hit) { return hit.service(); }),
          answer);
  AddSuspects(answer);
  AddOptionalCalls("Declared optional", answer);
  if (sure + answer.possible_count() + answer.outside_count() + answer.suspect_count() == 0)
    answer.add_summary(NoCall("from", answer.unknowns()));
}

void AddHeadlines(pb::Diff& answer) {
  const auto version = [](uint32_t number, const google::protobuf::Timestamp& at) {
    return at.seconds() == 0 ? std::to_string(number) : fmt::format("{} ({})", number, TimeText(at));
  };
  std::vector<std::string> counts;
  for (const auto& [change, count] :
       std::map<std::string, uint32_t>(answer.counts().begin(), answer.counts().end()))
    counts.push_back(fmt::format("{} {}", count, change));
  answer.add_summary(fmt::format("{} from version {} to {}{}{}.",
                                 counts.empty() ? "No call changed" : Count(answer.change_count(), "change"),
                                 version(answer.from_version(), answer.from_published()),
                                 version(answer.to_version(), answer.to_published()),
                                 counts.empty() ? "" : ": ", fmt::join(counts, ", ")));
  for (const auto& [title, names] : {std::pair("New services", &answer.services_added()),
                                     std::pair("Services gone", &answer.services_removed())})
    AddLine(title, names->size(), List(*names, names->size(), std::identity()), answer);
}

}  // namespace ripplemap::query
