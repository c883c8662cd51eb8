#include "questions/source/map_assembler.h"

#include <gtest/gtest.h>

#include <map>

#include "questions/source/current_rates.h"
#include "questions/source/packing.h"

namespace ripplemap {
namespace {

pb::Map SectionOf(const std::string& caller, double rate) {
  pb::Map section;
  pb::Unexplained& call = *section.add_unexplained();
  call.set_from(caller);
  call.set_to("db");
  call.set_requests_per_s(rate);
  return section;
}

std::string LayerOf(const std::map<uint64_t, pb::Map>& sections) {
  pb::MapLayer layer;
  layer.set_format(kLayerFormat);
  for (const auto& [key, map] : sections) {
    pb::MapLayer::Section& section = *layer.add_sections();
    section.set_key(key);
    section.set_map(map.SerializeAsString());
  }
  return Pack(layer.SerializeAsString());
}

TEST(MapAssembler, VersionsShareWhatHasNotChangedAndOutliveEachOther) {
  std::map<std::string, std::string> files = {
      {"catalog", Pack("")},
      {"base", LayerOf({{0, SectionOf("a", 1)}, {1, SectionOf("b", 1)}, {2, SectionOf("c", 1)}})},
      {"top", LayerOf({{1, SectionOf("b", 2)}})},
      {"rates", LayerOf({{2, RatesOf(SectionOf("c", 3))}})}};
  const auto read_once = [&](const std::string& id) { return std::exchange(files.at(id), ""); };
  pb::StoredMap stored;
  stored.set_catalog("catalog");
  stored.add_parts()->add_layers("base");
  MapAssembler assembler;
  auto first = assembler.Assemble(stored, read_once);
  stored.mutable_parts(0)->add_layers("top");
  stored.add_rates("rates");
  const auto second = assembler.Assemble(stored, read_once);
  EXPECT_EQ(&first->unexplained(0), &second->unexplained(0));
  EXPECT_EQ(&first->catalog(), &second->catalog());
  for (int i = 0; i < 3; ++i) EXPECT_EQ(first->unexplained(i).requests_per_s(), 1);
  first.reset();
  for (int i = 0; i < 3; ++i) EXPECT_EQ(second->unexplained(i).requests_per_s(), i + 1);
}

}  // namespace
}  // namespace ripplemap
