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

TEST(MapAssembler, AMapThatHasStoppedHasNoRatesAndOnlySilentHosts) {
  pb::Catalog catalog;
  catalog.add_hosts()->set_name("app");
  const std::map<std::string, std::string> files = {{"catalog", Pack(catalog.SerializeAsString())},
                                                    {"base", LayerOf({{0, SectionOf("a", 7)}})}};
  const auto read = [&](const std::string& id) { return files.at(id); };
  pb::StoredMap stored;
  stored.set_catalog("catalog");
  stored.add_parts()->add_layers("base");
  MapAssembler assembler;
  const auto moving = assembler.Assemble(stored, read);
  stored.mutable_stopped_since()->set_seconds(100);
  const auto stopped = assembler.Assemble(stored, read);
  EXPECT_EQ(moving->unexplained(0).requests_per_s(), 7);
  EXPECT_EQ(moving->silent_hosts_size(), 0);
  EXPECT_EQ(stopped->unexplained(0).requests_per_s(), 0);
  EXPECT_EQ(stopped->silent_hosts_size(), 1);
  EXPECT_EQ(stopped->stopped_since().seconds(), 100);
}

}  // namespace
}  // namespace ripplemap
