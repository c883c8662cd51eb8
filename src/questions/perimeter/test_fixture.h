// For tests only: perimeters on the shop's map.
#pragma once

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <yaml-cpp/yaml.h>

#include "questions/perimeter/dry_run.h"
#include "questions/perimeter/question.h"
#include "questions/query/test_maps.h"

namespace ripplemap::perimeter {

using Names = std::vector<std::string>;

inline Names PodNames(const YAML::Node& peer) {
  return peer["podSelector"]["matchExpressions"][0]["values"].as<Names>();
}

inline pb::Unexplained& AddOutsider(pb::Map& map, const std::string& address) {
  pb::Unexplained& traffic = *map.add_unexplained();
  traffic.set_client_address(address);
  traffic.set_to("ledger");
  return traffic;
}

inline Request AcceptingAll(Request request) {
  request.accepted = {"all"};
  return request;
}

inline std::string RulesOf(const Perimeter& perimeter) {
  return Firewall(Perimeter(perimeter.graph(), AcceptingAll(perimeter.request()))).ToNftables({.name = "p"});
}

inline std::string PoliciesOf(const Perimeter& perimeter) {
  return NetworkPolicies(perimeter.graph(), AcceptingAll(perimeter.request()), "app").ToYaml("p");
}

class PerimeterTest : public testing::Test {
 protected:
  bool Blocks(const Request& request, const char* client, const char* server, uint16_t port,
              bool udp = false) const {
    const Perimeter perimeter(graph_, request);
    const traffic::Traffic traffic = {
        {{{*Address::Parse(client), *Address::Parse(server), port, false, udp}, 1}}};
    return DryRun(Firewall(perimeter), traffic).blocked_connections() == 1;
  }

  // Makes the graph that of the shop's map with more, given as a protocol buffer's text.
  void Merge(const std::string& more) {
    pb::Map map = query::ShopMap();
    ASSERT_TRUE(google::protobuf::TextFormat::MergeFromString(more, &map));
    graph_ = query::GraphOf(map);
  }

  query::Graph graph_ = query::GraphOf(query::ShopMap());
};

}  // namespace ripplemap::perimeter
