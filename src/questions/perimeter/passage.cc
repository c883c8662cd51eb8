#include "questions/perimeter/passage.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "plumbing/base/error.h"
#include "questions/query/export.h"
#include "questions/query/names.h"

namespace ripplemap::perimeter {
namespace {

constexpr char kArrow[] = " -> ";

void ReadClient(const query::Graph& graph, const std::string& text, Passage& passage) {
  const std::pair<std::string, std::string> words = absl::StrSplit(text, absl::MaxSplits(' ', 1));
  const auto& [type, name] = words;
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

Passage ReadPassage(const query::Graph& graph, const std::string& line) {
  const std::pair<std::string, std::string> ends = absl::StrSplit(line, absl::MaxSplits(kArrow, 1));
  if (ends.second.empty()) throw Error("it must look like \"service orders -> ledger\"");
  Passage passage = {.server = ParseServer(ends.second)};
  ReadClient(graph, ends.first, passage);
  if (!passage.server) passage.to = graph.Require(ends.second);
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
  return query::Printable(line);
}

std::vector<Passage> ReadPassages(const query::Graph& graph, const std::vector<std::string>& lines) {
  std::vector<Passage> passages;
  for (size_t i = 0; i < lines.size(); ++i) {
    const std::string line(absl::StripAsciiWhitespace(lines[i]));
    try {
      if (!line.empty() && !line.starts_with('#')) passages.push_back(ReadPassage(graph, line));
    } catch (const Error& error) {
      throw Error("the reviewed list, line {}: {}", i + 1, error.what());
    }
  }
  return passages;
}

}  // namespace ripplemap::perimeter
