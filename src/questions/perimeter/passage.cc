#include "questions/perimeter/passage.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "engine/catalog/ambiguous_prefix.h"
#include "engine/catalog/renamings.h"
#include "plumbing/base/error.h"
#include "plumbing/base/printable.h"
#include "questions/query/names.h"

namespace ripplemap::perimeter {
namespace {

constexpr char kArrow[] = " -> ";

// Its type, and its name.
std::pair<std::string, std::string> SplitClient(const std::string& text) {
  return absl::StrSplit(text, absl::MaxSplits(' ', 1));
}

void ReadClient(const query::Graph& graph, const std::string& text, Passage& passage) {
  const auto [type, name] = SplitClient(text);
  if (type == "service") {
    passage.from = graph.Require(name);
  } else if (type == "host") {
    passage.host = RequireHost(graph, name);
  } else if (type == "address") {
    RefuseAmbiguousPrefix(name);
    passage.addresses = AddressRange::Parse(name);
    if (!passage.addresses) throw Error("{:?} is neither an IP address nor a prefix", name);
  } else {
    throw Error("it must start with service, host or address, or with deny and one of those");
  }
}

std::optional<Destination> ParseServer(const std::string& text) {
  const std::vector<std::string> words = absl::StrSplit(text, ' ');
  const bool udp = words.size() == 4 && words[3] == "udp";
  if ((words.size() != 3 && !udp) || words[1] != "port") return std::nullopt;
  const std::optional<Address> address = Address::Parse(words[0]);
  uint32_t port = 0;
  if (!address || !absl::SimpleAtoi(words[2], &port) || port > UINT16_MAX) return std::nullopt;
  return Destination{*address, static_cast<uint16_t>(port), udp};
}

bool IsRetired(const query::Graph& graph, const std::string& client, const std::string& server) {
  const auto [type, name] = SplitClient(client);
  const auto& hosts = graph.map().catalog().hosts();
  const bool host_retired = type == "host" && graph.catalog().FindHost(name) == kNoHost &&
                            std::ranges::count(hosts, name, &pb::Catalog::Host::name) > 0;
  return host_retired || (type == "service" && graph.IsRetired(name)) || graph.IsRetired(server);
}

// To pass over such a line would cut a client of the service under its new name, or admit one that is denied.
void RefuseOldName(const query::Graph& graph, const std::string& name) {
  graph.RefuseFormer(name);
  const ServiceId successor = graph.IsRetired(name) ? SuccessorOf(graph.catalog(), name) : kNoService;
  if (successor == kNoService) return;
  throw Error("{:?} is retired, and {:?} now has its port; use that name, or delete the line", name,
              graph.name(successor));
}

// Nothing if it names something retired.
std::optional<Passage> ReadPassage(const query::Graph& graph, const std::string& line) {
  const std::pair<std::string, std::string> ends = absl::StrSplit(line, absl::MaxSplits(kArrow, 1));
  if (ends.second.empty()) throw Error("it must look like \"service orders -> ledger\"");
  RefuseOldName(graph, ends.second);
  if (const auto [type, name] = SplitClient(ends.first); type == "service") RefuseOldName(graph, name);
  if (IsRetired(graph, ends.first, ends.second)) return std::nullopt;
  Passage passage = {.server = ParseServer(ends.second)};
  ReadClient(graph, ends.first, passage);
  passage.to = passage.server ? graph.catalog().FindServer(passage.host, *passage.server).service
                              : graph.Require(ends.second);
  return passage;
}

std::string ServerOf(const query::Graph& graph, const Passage& passage) {
  if (passage.to != kNoService) return graph.name(passage.to);
  return fmt::format("{} port {}{}", passage.server->address.ToString(), passage.server->port,
                     passage.server->udp ? " udp" : "");
}

}  // namespace

HostId RequireHost(const query::Graph& graph, const std::string& name) {
  const HostId host = graph.catalog().FindHost(name);
  if (host == kNoHost) throw query::UnknownName("host", name, NamesOf(graph, query::NameType::kHost));
  return host;
}

std::string ToLine(const query::Graph& graph, const Passage& passage) {
  std::string line = passage.from != kNoService ? "service " + graph.name(passage.from)
                     : passage.host != kNoHost  ? "host " + graph.catalog().host(passage.host).name()
                                                : "address " + passage.addresses->ToString();
  return Printable(line + kArrow + ServerOf(graph, passage));
}

AddressSet SourcesOf(const query::Graph& graph, const Passage& passage) {
  if (passage.host != kNoHost) return AddressSetOf(graph.catalog().ClientAddresses(passage.host, kNoHost));
  if (passage.from == kNoService) return passage.addresses ? AddressSet(*passage.addresses) : AddressSet();
  AddressSet sources;
  for (const HostId host : graph.HostsOf(passage.from)) sources.Add(SourcesOf(graph, {.host = host}));
  return sources;
}

Passages::Passages(const query::Graph& graph, const std::vector<Passage>& passages) : graph_(graph) {
  for (const Passage& passage : passages) {
    lines_.insert(ToLine(graph, passage));
    if (passage.addresses) addresses_[ServerOf(graph, passage)].Add(*passage.addresses);
  }
}

std::optional<Passage> Passages::PartOf(const Passage& passage) const {
  if (lines_.empty() || !passage.complete()) return std::nullopt;
  if (lines_.contains(ToLine(graph_, passage))) return passage;
  const Passage of_host = {.host = passage.host, .to = passage.to, .server = passage.server};
  if (passage.host != kNoHost && lines_.contains(ToLine(graph_, of_host))) return of_host;
  const auto addresses = addresses_.find(ServerOf(graph_, passage));
  if (addresses == addresses_.end()) return std::nullopt;
  const Passage& part = passage.host != kNoHost ? of_host : passage;
  const AddressSet sources = SourcesOf(graph_, part);
  return !sources.empty() && sources.Without(addresses->second).empty() ? std::optional(part) : std::nullopt;
}

AddressSet Passages::AddressesFor(const Passage& passage) const {
  const auto found = addresses_.find(ServerOf(graph_, passage));
  return found == addresses_.end() ? AddressSet() : found->second;
}

ReviewedList ReadReviewedList(const query::Graph& graph, const std::vector<std::string>& lines) {
  ReviewedList list;
  std::map<std::string, bool> denying;  // by line
  for (size_t i = 0; i < lines.size(); ++i) {
    RequestScope::Check();
    const std::string line(absl::StripAsciiWhitespace(lines[i]));
    if (line.empty() || line.starts_with('#')) continue;
    try {
      const bool denies = line.starts_with(kDeny);
      if (const std::optional<Passage> passage = ReadPassage(graph, line.substr(denies ? kDeny.size() : 0))) {
        if (denying.try_emplace(ToLine(graph, *passage), denies).first->second != denies)
          throw Error("an earlier line {} the same call", denies ? "allows" : "denies");
        (denies ? list.denied : list.allowed).push_back(*passage);
      } else {
        list.warnings.push_back(fmt::format(
            "RETIRED: line {} of the reviewed list names what has left the catalog, so it opens nothing: {}",
            i + 1, line));
      }
    } catch (const Error& error) {
      throw Error("the reviewed list, line {}: {}", i + 1, error.what());
    }
  }
  return list;
}

}  // namespace ripplemap::perimeter
