#include "questions/query/unknowns.h"

#include <fmt/format.h>

#include <google/protobuf/util/time_util.h>
#include <algorithm>

#include "questions/query/headlines.h"
#include "questions/query/outlook.h"

namespace ripplemap::query {
namespace {

std::string Remedy(const pb::Untested&) { return "send one of its instances at least 50 requests a minute"; }

std::string Remedy(const pb::Unresolved&) {
  return "let testing go on, or run an instance on a host that it shares with no suspect";
}

template <typename Entry>
void List(const Entry& entry, std::string_view remedy, google::protobuf::RepeatedPtrField<Entry>& out) {
  Entry& copy = *out.Add() = entry;
  if (copy.remedy().empty()) copy.set_remedy(std::string(remedy));
}

// Copies the weightiest relevant entries to `out`, and returns how many are relevant.
template <typename Entry>
uint32_t Select(const google::protobuf::RepeatedPtrField<Entry>& entries, const auto& relevant,
                const auto& weight, size_t limit, google::protobuf::RepeatedPtrField<Entry>& out) {
  std::vector<std::pair<double, int>> ranked;
  for (int i = 0; i < entries.size(); ++i) {
    if (relevant(entries[i])) ranked.emplace_back(-weight(entries[i]), i);
  }
  limit = std::min(limit, ranked.size());
  std::ranges::partial_sort(ranked, ranked.begin() + limit);
  for (size_t i = 0; i < limit; ++i) List(entries[ranked[i].second], Remedy(entries[ranked[i].second]), out);
  return ranked.size();
}

constexpr std::string_view kSummaryLead = "Not known: ";

std::string Summarize(const pb::Unknowns& unknowns, size_t agentless) {
  std::vector<std::string> parts = {"rare calls"};
  if (unknowns.silent_host_count() > 0) parts.push_back("calls on " + SilentHosts(unknowns));
  if (agentless > 0) parts.push_back(fmt::format("calls from {} with no agent", Count(agentless, "host")));
  if (unknowns.untested_count() > 0)
    parts.push_back("calls by " + Count(unknowns.untested_count(), "untested service"));
  if (const size_t unproved = unknowns.unexplained_count() + unknowns.unresolved_count(); unproved > 0)
    parts.push_back(Count(unproved, "unproved flow"));
  return fmt::format("{}{}.", kSummaryLead, fmt::join(parts, "; "));
}

void AddNotes(const Graph& graph, pb::Unknowns& unknowns) {
  const auto note = [&](size_t count, std::string_view noun, std::string_view consequence) {
    if (count > 0) unknowns.add_notes(fmt::format("{}: {}.", Count(count, noun), consequence));
  };
  note(unknowns.untested_count(), "untested service", "calls from there may be missing");
  note(unknowns.unresolved_count(), "unresolved call",
       "holds delay it, but another program on the host may be the caller");
  note(unknowns.unexplained_count(), "unproved flow",
       "traffic that is recorded, but that no test has tied to a caller");
  if (unknowns.silent_host_count() > 0)
    unknowns.add_notes(SilentHosts(unknowns) +
                       ": no complete records come from there, so any call may be missing.");
  if (graph.map().has_unread_since()) Warn(kUnreadRecords, unknowns);
  if (graph.map().has_stopped_since()) {
    Warn(fmt::format(
             "The map has not moved since {}, so later calls are missing. `ripplemap status` says why.",
             google::protobuf::util::TimeUtil::ToString(graph.map().stopped_since())),
         unknowns);
  }
  note(graph.map().partly_watched_hosts_size(), "host",
       "some interfaces are ignored there, so calls may be missing");
  const auto hosts = std::ranges::count(graph.catalog().data().hosts(), false, &pb::Catalog::Host::retired);
  note(std::max<ptrdiff_t>(hosts - graph.map().unix_hosts_size(), 0), "host",
       "Unix sockets are not watched there, so local callers may be missing. That takes the agent's default "
       "sensor and Linux 6.3");
  const auto& declared = graph.declared();
  const auto misnamed = std::ranges::find_if(declared, [&](const pb::Catalog::DeclaredCall& call) {
    return graph.Find(call.from()) == kNoService || graph.Find(call.to()) == kNoService;
  });
  if (misnamed != declared.end()) {
    Warn(fmt::format("The catalog declares that {} calls {}, but one of them is no service.",
                     misnamed->from(), misnamed->to()),
         unknowns);
  }
  if (graph.catalog().service_count() == 0) {
    unknowns.add_notes("This map has no catalog, so hosts, sites and labels are unknown.");
  }
  unknowns.add_notes(
      "A call that is missing here may still exist: rare calls take time to see, and longer to prove.");
}

}  // namespace

Relevance Touching(const Graph& graph, const ServiceSet& services) {
  const auto in = [&](const std::string& name) { return graph.Contains(services, name); };
  const auto touches = [&](const Channel& channel) {
    return (channel.to != kNoService && services[channel.to]) ||
           std::ranges::any_of(channel.clients, [&](ServiceId id) { return services[id]; });
  };
  return {.untested = [in](const auto& entry) { return in(entry.service()); },
          .unresolved = [in](const auto& entry) { return in(entry.from()) || in(entry.to()); },
          .unexplained = touches};
}

pb::Unknowns FindUnknowns(const Graph& graph, const Relevance& relevance, size_t limit) {
  const pb::Map& map = graph.map();
  const auto traffic = [&](const pb::Untested& entry) {
    const ServiceId id = graph.Find(entry.service());
    return id == kNoService ? 0 : graph.requests_per_s(id);
  };
  pb::Unknowns unknowns;
  unknowns.set_untested_count(
      Select(map.untested(), relevance.untested, traffic, limit, *unknowns.mutable_untested()));
  unknowns.set_unresolved_count(Select(map.unresolved(), relevance.unresolved,
                                       std::mem_fn(&pb::Unresolved::statistic), limit,
                                       *unknowns.mutable_unresolved()));
  for (const Channel& channel : graph.unexplained()) {
    if (!relevance.unexplained(channel)) continue;
    if (unknowns.unexplained_count() < limit)
      List(*channel.traffic, OutlookOf(graph, channel).remedy, *unknowns.mutable_unexplained());
    unknowns.set_unexplained_count(unknowns.unexplained_count() + 1);
  }
  size_t agentless = 0;
  for (HostId host = 0; host < graph.catalog().host_count(); ++host) {
    if (!graph.IsSilent(host) || !relevance.silent_host(host)) continue;
    // Nothing is expected of these, and they must not hide a host that has fallen silent.
    if (graph.catalog().host(host).agentless() && graph.IsUnheard(host)) {
      ++agentless;
      continue;
    }
    if (unknowns.silent_host_count() < kUnknownsListed)
      unknowns.add_silent_hosts(graph.catalog().host(host).name());
    unknowns.set_silent_host_count(unknowns.silent_host_count() + 1);
  }
  if (agentless > 0)
    unknowns.add_notes(Count(agentless, "host") +
                       " with no agent: calls from there are missing, unless they are exported or declared.");
  AddNotes(graph, unknowns);
  unknowns.set_summary(Summarize(unknowns, agentless));
  return unknowns;
}

void Warn(const std::string& text, pb::Unknowns& unknowns) {
  unknowns.add_notes(text);
  unknowns.add_warnings(text);
}

void NoteFallbacks(pb::Unknowns& unknowns) {
  unknowns.add_notes(
      "A delay shows who waits, not who has a fallback: a service that waits may survive, and one that is "
      "not "
      "shown to wait may still fail.");
  unknowns.mutable_summary()->insert(kSummaryLead.size(), "who has a fallback; ");
}

std::string SilentHosts(const pb::Unknowns& unknowns) {
  constexpr size_t kNamesShown = 5;
  const std::vector<std::string> names(unknowns.silent_hosts().begin(), unknowns.silent_hosts().end());
  return fmt::format("{} ({})", Count(unknowns.silent_host_count(), "silent host"),
                     FirstOf(names, unknowns.silent_host_count(), kNamesShown));
}

void CutLists(pb::Unknowns& unknowns, size_t limit) {
  const auto cut = [limit](auto* list) {
    while (static_cast<size_t>(list->size()) > limit) list->RemoveLast();
  };
  cut(unknowns.mutable_untested());
  cut(unknowns.mutable_unresolved());
  cut(unknowns.mutable_unexplained());
}

std::string ClientOf(const pb::Unexplained& traffic) {
  return traffic.host().empty() ? traffic.client_address() : traffic.host();
}

std::string CallerOf(const pb::Unexplained& traffic) {
  const std::string& name = traffic.from().empty() ? traffic.owner() : traffic.from();
  if (name.empty()) return ClientOf(traffic);
  return ClientOf(traffic).empty() ? name : fmt::format("{} on {}", name, ClientOf(traffic));
}

std::string ServerOf(const pb::Unexplained& traffic) {
  if (!traffic.to().empty()) return traffic.to();
  return fmt::format("{} port {}", traffic.server_address(), traffic.port());
}

std::string Count(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace ripplemap::query
