// The files of a version, in a controller's folder or a backup. They are also tried under a correct checksum.
#include "plumbing/base/fuzzing.h"
#include "questions/source/map_assembler.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/map_codec.h"

void ripplemap::Fuzz(std::string_view input) {
  MayRefuse([&] { Unpack(input); });
  MayRefuse([&] { controller::DecodeMap(input); });

  std::vector<std::string> parts = PartsOf(input);
  parts.resize(4);
  for (const int part : {0, 1}) {
    pb::MapLayer layer;
    layer.set_format(kLayerFormat);
    layer.add_sections()->set_map(parts[part]);
    parts[part] = layer.SerializeAsString();
  }
  pb::StoredMap stored;
  stored.add_parts()->add_layers("0");
  stored.add_rates("1");
  stored.set_catalog("2");
  stored.add_leases("3");
  MayRefuse([&] {
    MapAssembler().Assemble(stored, [&](const std::string& id) { return Pack(parts[std::stoi(id)]); });
  });
}
