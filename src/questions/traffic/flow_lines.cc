#include <nlohmann/json.hpp>
#include <set>

#include "plumbing/base/error.h"
#include "questions/traffic/sources.h"

namespace ripplemap::traffic {
namespace {

using Json = nlohmann::json;
using Socket = std::pair<Address, uint16_t>;
constexpr int kTcp = 6;

Socket ReadSocket(const Json& record, const std::string& end) {
  const Json text = record.value(end, Json());
  const Json port = record.value(end + "_port", Json());
  const auto address = text.is_string() ? Address::Parse(text.get<std::string>()) : std::nullopt;
  if (!address) throw Error("{}: {} is not an IP address", end, text.dump());
  if (!port.is_number_unsigned() || port > UINT16_MAX)
    throw Error("{}_port: {} is not a port", end, port.dump());
  return {*address, port.get<uint16_t>()};
}

void ReadLine(const std::string& line, std::set<std::pair<Socket, Socket>>& connections) {
  const Json record = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!record.is_object()) throw Error("not a JSON object");
  if (!record.contains("protocol")) throw Error("protocol: is missing");
  if (record["protocol"] != kTcp && record["protocol"] != "tcp" && record["protocol"] != "TCP") return;
  connections.insert(std::minmax({ReadSocket(record, "src"), ReadSocket(record, "dst")}));
}

}  // namespace

Traffic ReadFlowLines(std::istream& lines, const std::string& source) {
  std::set<std::pair<Socket, Socket>> connections;
  size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    try {
      if (line.find_first_not_of(" \t\r") != std::string::npos) ReadLine(line, connections);
    } catch (const Error& error) {
      throw Error("{}: line {}: {}", source, number, error.what());
    }
  }
  std::map<Socket, int64_t> peers;
  for (const auto& [a, b] : connections) {
    ++peers[a];
    ++peers[b];
  }
  // The server is the end with more peers, or else the lower port.
  const auto rank = [&](const Socket& socket) { return std::pair(peers[socket], -socket.second); };
  Traffic traffic;
  for (auto [client, server] : connections) {
    if (rank(client) > rank(server)) std::swap(client, server);
    ++traffic.connections[{client.first, server.first, server.second}];
  }
  return traffic;
}

}  // namespace ripplemap::traffic
