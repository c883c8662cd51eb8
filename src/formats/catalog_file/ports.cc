#include "formats/catalog_file/ports.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <optional>
#include <regex>

#include "formats/catalog_file/text.h"

namespace ripplemap::catalog_file {
namespace {

constexpr size_t kLongestPort = 80;
constexpr uint32_t kMaxPort = 65535;
constexpr uint32_t kMostInRange = 256;  // each port takes room in the agents' tables

std::optional<Listener> ParseOne(const std::string& text) {
  // Spreadsheets group thousands and add zero decimals. A port is whole, so "8.080" has one reading.
  static const std::regex kPort(
      "'?(?:(?:\\[([^\\]]+)\\]|(\\d+(?:\\.\\d+){3})|\\*):)?"
      "(\\d{1,5}|\\d{1,2}(?:[,.' ]|\u2019|\u202F)\\d{3})(?:[.,]00?)?(?:/(tcp|udp))?",
      std::regex::icase);
  std::smatch match;
  if (text.size() > kLongestPort || !std::regex_match(text, match, kPort)) return std::nullopt;
  Listener listener;
  listener.set_port(std::stoul(FoldKey(match.str(3))));
  if (listener.port() < 1 || listener.port() > kMaxPort) return std::nullopt;
  listener.set_address(ParseListenAddress(match.str(1) + match.str(2)));
  Listener::Protocol protocol = Listener::BOTH;
  ParseProtocol(match.str(4), protocol);
  listener.set_protocol(protocol);
  return listener;
}

// One port, or a range such as 10.0.0.1:8001-8003/tcp. Empty if it is neither.
std::vector<Listener> ParseRange(const std::string& text) {
  static const std::regex kRange(R"((.*\d)-(\d{1,5})(/\w+)?)");
  std::smatch match;
  const bool range = text.size() <= kLongestPort && std::regex_match(text, match, kRange);
  const std::optional<Listener> first = ParseOne(range ? match.str(1) + match.str(3) : text);
  if (!first) return {};
  const uint32_t last = range ? std::stoul(match.str(2)) : first->port();
  if (last > kMaxPort) return {};
  if (last < first->port()) throw Error("the range {} ends below its start; write both ports in full", text);
  if (last - first->port() >= kMostInRange) {
    throw Error("the range {} has over {} ports; list those that the service listens on", text, kMostInRange);
  }
  std::vector<Listener> listeners;
  for (uint32_t port = first->port(); port <= last; ++port) listeners.emplace_back(*first).set_port(port);
  return listeners;
}

// Spaces, semicolons and commas separate ports, but spreadsheets also group thousands with commas and spaces.
std::vector<std::string> SplitPorts(const std::string& text) {
  static const std::regex kOneBySpace(R"(\d{1,2} (0\d\d|\d{3}[.,]00?)\D*)");  // by its zero or its decimals
  static const std::regex kGrouped(R"((\d{1,2})([ ,])([1-9]\d\d)\D*)");
  static const std::regex kWellKnown("2[0-35]|37|43|53");
  const auto refuse_unclear = [](const std::string& part) {
    std::smatch match;
    if (part.size() > kLongestPort || !std::regex_match(part, match, kGrouped)) return;
    // A space is meant to part ports and a comma to group digits, unless the first number makes that
    // unlikely.
    const bool as_meant = std::regex_match(match.str(1), kWellKnown) == (match.str(2) == " ");
    if (as_meant || std::stoul(match.str(1) + match.str(3)) > kMaxPort) return;
    throw Error(R"("{0}" may be one port or two; write {1}{2} or "{1}; {2}")", part, match.str(1),
                match.str(3));
  };
  std::vector<std::string> words;
  const std::string plain =
      absl::StrReplaceAll(text, {{", ", ";"}, {" - ", "-"}, {" \u2013 ", "-"}, {"\u2013", "-"}});
  for (const auto item : absl::StrSplit(plain, absl::ByAnyChar(";\n"))) {
    const std::string part(absl::StripAsciiWhitespace(item));
    refuse_unclear(part);
    if (part.size() <= kLongestPort && std::regex_match(part, kOneBySpace)) {
      words.push_back(part);
      continue;
    }
    for (const auto word : absl::StrSplit(part, ' ', absl::SkipEmpty())) {
      refuse_unclear(std::string(word));
      if (ParseOne(std::string(word))) {
        words.emplace_back(word);
        continue;
      }
      for (const auto piece :
           absl::StrSplit(absl::StrReplaceAll(word, {{kNoBreak, ","}}), ',', absl::SkipEmpty()))
        words.emplace_back(piece);
    }
  }
  return words;
}

bool IsOn(const Listener& listener, const pb::Catalog::Host& host, const Catalog& catalog) {
  if (!listener.host().empty()) return listener.host() == host.name();
  const auto address = Address::Parse(listener.address());
  const HostId owner = address && !listener.shared() ? catalog.FindHost(*address) : kNoHost;
  return owner == kNoHost || catalog.host(owner).name() == host.name();
}

}  // namespace

std::vector<Listener> ParsePorts(std::string_view text) {
  std::vector<Listener> listeners;
  // The patterns below would take an eighth of a large catalog's time.
  if (uint32_t port = 0; absl::SimpleAtoi(std::string(text), &port) && port > 0 && port <= kMaxPort &&
                         std::to_string(port) == text) {
    listeners.emplace_back().set_port(port);
    return listeners;
  }
  const std::vector<std::string> words = SplitPorts(std::string(text));
  bool shared = false;
  for (const std::string& word : words) {
    if (!shared && absl::EqualsIgnoreCase(word, "shared")) {
      shared = true;
      continue;
    }
    std::vector<Listener> range = ParseRange(word);
    // In a list, "001" is the torn-off end of a number.
    if (range.empty() || (words.size() > 1 && word.size() == 3 && word.starts_with('0'))) {
      throw Error("\"{:.60}\" is not a port between 1 and {}; write 80, 53/udp, 8001-8003 or 10.0.0.1:80",
                  word, kMaxPort);
    }
    for (Listener& listener : range) listeners.emplace_back(std::move(listener)).set_shared(shared);
    shared = false;
  }
  if (shared) throw Error("\"shared\" must come before an address and a port");
  return listeners;
}

std::string FormatPort(const Listener& listener) {
  std::string text = listener.shared() ? "shared " : "";
  if (const std::string& address = listener.address(); !address.empty()) {
    text += absl::StrContains(address, ':') ? "[" + address + "]:" : address + ":";
  }
  text += std::to_string(listener.port());
  if (listener.protocol() == Listener::BOTH) return text;
  return text + "/" + absl::AsciiStrToLower(Listener::Protocol_Name(listener.protocol()));
}

bool ParseProtocol(const std::string& text, Listener::Protocol& protocol) {
  return Listener::Protocol_Parse(absl::AsciiStrToUpper(std::string(Trim(text))), &protocol);
}

std::vector<Listener> ListenersOf(const pb::Catalog::Service& service) {
  std::vector<Listener> listeners;
  if (service.port() != 0) listeners.emplace_back().set_port(service.port());
  listeners.insert(listeners.end(), service.listeners().begin(), service.listeners().end());
  return listeners;
}

std::vector<std::string> PortsOn(const pb::Catalog::Host& host, const pb::Catalog::Service& service,
                                 const Catalog& catalog) {
  std::vector<std::string> ports;
  for (const Listener& listener : ListenersOf(service)) {
    if (IsOn(listener, host, catalog)) ports.push_back(FormatPort(listener));
  }
  return ports;
}

void AddListener(const Listener& listener, pb::Catalog::Service& service) {
  const auto same = [&](const Listener& other) {
    return other.port() == listener.port() && other.host() == listener.host() &&
           FormatPort(other) == FormatPort(listener);
  };
  if (std::ranges::none_of(service.listeners(), same)) *service.add_listeners() = listener;
}

void ShortenPorts(pb::Catalog& catalog) {
  for (pb::Catalog::Service& service : *catalog.mutable_services()) {
    if (service.listeners().empty()) continue;
    const Listener& first = service.listeners(0);
    if (!first.host().empty() || !first.address().empty() || first.shared()) continue;
    if (first.protocol() != Listener::BOTH) continue;
    service.set_port(first.port());
    service.mutable_listeners()->erase(service.listeners().begin());
  }
}

}  // namespace ripplemap::catalog_file
