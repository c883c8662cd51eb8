#include <absl/time/time.h>

#include <array>
#include <nlohmann/json.hpp>
#include <optional>

#include "plumbing/base/error.h"
#include "questions/traffic/sources.h"

namespace ripplemap::traffic {
namespace {

using Json = nlohmann::json;
using Socket = std::pair<Address, uint16_t>;
constexpr int kTcp = 6;
constexpr int kUdp = 17;
constexpr unsigned kSyn = 0x02;
constexpr unsigned kReset = 0x04;
constexpr unsigned kAck = 0x10;

// What the records say of one end's packets.
struct Sent {
  unsigned flags = 0;  // all that any of them had; 0 if the export doesn't tell
  std::optional<absl::Time> start;
};

struct Key {
  std::array<Socket, 2> ends;  // in order
  bool udp = false;

  friend auto operator<=>(const Key&, const Key&) = default;
};
using Connections = std::map<Key, std::array<Sent, 2>>;

// Takes from `otherwise` what the record lacks, if that is given.
Socket ReadSocket(const Json& record, const std::string& end, const Socket* otherwise = nullptr) {
  Json text = record.value(end, Json());
  Json port = record.value(end + "_port", Json());
  if (otherwise != nullptr && text.is_null()) text = otherwise->first.ToString();
  if (otherwise != nullptr && port.is_null()) port = otherwise->second;
  const auto address = text.is_string() ? Address::Parse(text.get<std::string>()) : std::nullopt;
  if (!address) throw Error("{}: {} is not an IP address", end, text.dump());
  if (!port.is_number_unsigned() || port > UINT16_MAX)
    throw Error("{}_port: {} is not a port", end, port.dump());
  return {*address, port.get<uint16_t>()};
}

unsigned ReadFlags(const Json& record, const char* key) {
  const Json flags = record.value(key, Json());
  return flags.is_number_unsigned() ? flags.get<unsigned>() : 0;
}

bool IsServer(const Catalog& catalog, const Socket& socket, bool udp) {
  return catalog.FindServer(kNoHost, {socket.first, socket.second, udp}).service != kNoService;
}

void ReadLine(const std::string& line, const Catalog& catalog, Connections& connections) {
  const Json record = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!record.is_object()) throw Error("not a JSON object");
  if (!record.contains("protocol")) throw Error("protocol: is missing");
  const Json& protocol = record["protocol"];
  const bool udp = protocol == kUdp || protocol == "udp" || protocol == "UDP";
  if (!udp && protocol != kTcp && protocol != "tcp" && protocol != "TCP") return;
  if (record.value("refused", Json()) == true) return;
  Socket source = ReadSocket(record, "src");
  Socket destination = ReadSocket(record, "dst");
  // A server's rules see a request as it is after NAT, and a reply as it was before.
  if (const Socket translated = ReadSocket(record, "post_nat_dst", &destination);
      IsServer(catalog, translated, udp)) {
    source = ReadSocket(record, "post_nat_src", &source);
    destination = translated;
  }
  const bool ordered = source <= destination;
  std::array<Sent, 2>& sent =
      connections[{{std::min(source, destination), std::max(source, destination)}, udp}];
  Sent& forward = sent[ordered ? 0 : 1];
  forward.flags |= ReadFlags(record, "tcp_flags");
  sent[ordered ? 1 : 0].flags |= ReadFlags(record, "reverse_tcp_flags");
  if (record.value("established", Json()) == true) {  // though its flags are only those of its first packets
    for (Sent& end : sent) end.flags |= kAck;
  }
  const Json start = record.value("start", Json());
  if (absl::Time time;
      start.is_string() && absl::ParseTime(absl::RFC3339_full, start.get<std::string>(), &time, nullptr))
    forward.start = std::min(forward.start.value_or(time), time);
}

bool WasRefused(const std::array<Sent, 2>& sent) {
  const auto only_asked = [](const Sent& end) { return (end.flags & (kSyn | kAck)) == kSyn; };
  const auto only_reset = [](const Sent& end) { return (end.flags & ~kAck) == kReset; };
  const auto told_nothing_else = [&](const Sent& end) { return end.flags == 0 || only_reset(end); };
  return std::ranges::any_of(sent, only_asked) ||
         (std::ranges::any_of(sent, only_reset) && std::ranges::all_of(sent, told_nothing_else));
}

// Which of the two ends is the server: the one that the catalog lists, or else the one that answered the
// other's SYN, or else the only one with several peers.
std::optional<size_t> FindServer(const Key& key, const std::array<Sent, 2>& sent, const Catalog& catalog,
                                 const std::map<Socket, int64_t>& peers) {
  const bool listed = IsServer(catalog, key.ends[0], key.udp);
  if (listed != IsServer(catalog, key.ends[1], key.udp)) return listed ? 0 : 1;
  const auto opened = [](const Sent& end) { return (end.flags & kSyn) != 0 && end.start; };
  if (std::ranges::all_of(sent, opened) && sent[0].start != sent[1].start)
    return sent[0].start > sent[1].start ? 0 : 1;
  const bool popular = peers.at(key.ends[0]) > 1;
  if (popular != (peers.at(key.ends[1]) > 1)) return popular ? 0 : 1;
  return std::nullopt;
}

}  // namespace

Traffic ReadFlowLines(std::istream& lines, const std::string& source, const Catalog& catalog) {
  Connections connections;
  size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    try {
      if (line.find_first_not_of(" \t\r") != std::string::npos) ReadLine(line, catalog, connections);
    } catch (const Error& error) {
      throw Error("{}: line {}: {}", source, number, error.what());
    }
  }
  std::erase_if(connections, [](const auto& connection) { return WasRefused(connection.second); });
  std::map<Socket, int64_t> peers;
  for (const auto& [key, sent] : connections) {
    for (const Socket& end : key.ends) ++peers[end];
  }
  Traffic traffic;
  size_t unclear = 0;
  for (const auto& [key, sent] : connections) {
    const std::optional<size_t> server = FindServer(key, sent, catalog, peers);
    unclear += !server;
    if (!server) continue;
    const auto& [address, port] = key.ends[*server];
    ++traffic.connections[{
        .client = key.ends[1 - *server].first, .server = address, .port = port, .udp = key.udp}];
  }
  if (unclear > 0) {
    traffic.gaps.push_back(
        fmt::format("{} of {} connections were left out, since nothing tells which end is the server.",
                    unclear, connections.size()));
  }
  return traffic;
}

}  // namespace ripplemap::traffic
