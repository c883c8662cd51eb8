// Maps for tests.
#pragma once

#include <string>

#include "formats/mapfile/map_json.h"
#include "questions/query/graph.h"

namespace ripplemap::query {

// web and admin call orders, which calls auth and ledger. It has some of everything that a map can hold.
inline pb::Map ShopMap() { return ReadMapFile(SOURCE_DIR "/src/questions/query/testdata/shop.json"); }

// The shop's catalog, watched everywhere, with traffic at each service and no call between them.
inline pb::Map WatchedShop() {
  pb::Map map;
  *map.mutable_catalog() = ShopMap().catalog();
  for (const pb::Catalog::Host& host : map.catalog().hosts()) map.add_unix_hosts(host.name());
  for (const auto& service : map.catalog().services()) (*map.mutable_requests_per_s())[service.name()] = 10;
  return map;
}

inline Graph GraphOf(pb::Map map) { return Graph(std::make_shared<const pb::Map>(std::move(map))); }

inline pb::Edge& AddEdge(pb::Map& map, const std::string& from, const std::string& to,
                         const std::string& kind = "calls") {
  pb::Edge& edge = *map.add_edges();
  edge.set_from(from);
  edge.set_to(to);
  edge.set_kind(kind);
  return edge;
}

// Each request makes one call at most, or else the share that make any is unknown.
inline pb::Edge& AddWait(pb::Map& map, const std::string& from, const std::string& to,
                         double calls_per_request) {
  pb::Edge& edge = AddEdge(map, from, to);
  edge.mutable_waits()->set_share(calls_per_request <= 1 ? calls_per_request : 0);
  edge.set_calls_per_request(calls_per_request);
  return edge;
}

// Gives each wait the gain that it has if all of its calls are waited for.
inline pb::Map WithGains(const pb::Map& map) {
  pb::Map measured = map;
  for (const pb::Edge& call : map.edges()) {
    if (call.has_waits())
      AddEdge(measured, call.from(), call.to(), "depends").set_gain(call.calls_per_request());
  }
  return measured;
}

inline pb::Unexplained& AddSeen(pb::Map& map, const std::string& from, const std::string& to) {
  pb::Unexplained& traffic = *map.add_unexplained();
  traffic.set_from(from);
  traffic.set_to(to);
  return traffic;
}

inline pb::Unexplained& On(const char* host, const char* owner, pb::Unexplained& traffic) {
  traffic.set_host(host);
  traffic.set_owner(owner);
  return traffic;
}

// To a server that is no service.
inline pb::Unexplained& AddCallTo(pb::Map& map, const std::string& from, const std::string& address,
                                  int port) {
  pb::Unexplained& traffic = AddSeen(map, from, "");
  traffic.set_server_address(address);
  traffic.set_port(port);
  return traffic;
}

}  // namespace ripplemap::query
