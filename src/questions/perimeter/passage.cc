#include "questions/perimeter/passage.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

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
    passage.host = graph.catalog().FindHost(name);
    if (passage.host == kNoHost)
      throw query::UnknownName("host", name, NamesOf(graph, query::NameType::kHost));
  } else if (type == "address") {
    passage.addresses = AddressRange::Parse(name);
    if (!passage.addresses) throw Error("{:?} is neither an IP address nor a prefix", name);
  } else {
    throw Error("it must start with service, host or address");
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

// Nothing if it names something retired.
std::optional<Passage> ReadPassage(const query::Graph& graph, const std::string& line) {
  const std::pair<std::string, std::string> ends = absl::StrSplit(line, absl::MaxSplits(kArrow, 1));
  if (ends.second.empty()) throw Error("it must look like \"service orders -> ledger\"");
  if (IsRetired(graph, ends.first, ends.second)) return std::nullopt;
  Passage passage = {.server = ParseServer(ends.second)};
  ReadClient(graph, ends.first, passage);
  passage.to = passage.server ? graph.catalog().FindServer(passage.host, *passage.server).service
                              : graph.Require(ends.second);
  return passage;
}

}  // namespace

std::string ToLine(const query::Graph& graph, const Passage& passage) {
  std::string line = passage.from != kNoService ? "service " + graph.name(passage.from)
                     : passage.host != kNoHost  ? "host " + graph.catalog().host(passage.host).name()
                                                : "address " + passage.addresses->ToString();
  line += kArrow;
  line += passage.to != kNoService ? graph.name(passage.to)
                                   : fmt::format("{} port {}{}", passage.server->address.ToString(),
                                                 passage.server->port, passage.server->udp ? " udp" : "");
  return Printable(line);
}

ReviewedList ReadReviewedList(const query::Graph& graph, const std::vector<std::string>& lines) {
  ReviewedList list;
  for (size_t i = 0; i < lines.size(); ++i) {
    const std::string line(absl::StripAsciiWhitespace(lines[i]));
    if (line.empty() || line.starts_with('#')) continue;
    try {
      if (const std::optional<Passage> passage = ReadPassage(graph, line)) {
        list.passages.push_back(*passage);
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
