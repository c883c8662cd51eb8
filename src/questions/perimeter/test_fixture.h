// For tests only: perimeters on the shop's map.
#pragma once

#include <gmock/gmock.h>
#include <yaml-cpp/yaml.h>

#include "questions/perimeter/firewall.h"
#include "questions/query/test_maps.h"

namespace ripplemap::perimeter {

using Names = std::vector<std::string>;

inline Names Pods(const YAML::Node& peer) {
  return peer["podSelector"]["matchExpressions"][0]["values"].as<Names>();
}

inline pb::Unexplained& AddOutsider(pb::Map& map, const std::string& address) {
  pb::Unexplained& traffic = *map.add_unexplained();
  traffic.set_client_address(address);
  traffic.set_to("ledger");
  return traffic;
}

class PerimeterTest : public testing::Test {
 protected:
  bool Blocks(const Request& request, const char* client, const char* server, uint16_t port,
              bool udp = false) const {
    const Perimeter perimeter(graph_, request);
    const traffic::Traffic traffic = {
        {{{*Address::Parse(client), *Address::Parse(server), port, false, udp}, 1}}};
    return Firewall(perimeter).DryRun(traffic).blocked_connections() == 1;
  }

  query::Graph graph_ = query::GraphOf(query::ShopMap());
};

}  // namespace ripplemap::perimeter
