// The JSON form of maps and their tests.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "formats/mapfile/json_writer.h"
#include "proto/evidence.pb.h"
#include "proto/map.pb.h"

namespace ripplemap {

// Only "edges" is required, and unknown fields are skipped. Throws Error, naming `source`, if
// `json` is no map or is in a newer format.
pb::Map MapFromJson(std::string_view json, std::string_view source);

// Throws Error, naming the file.
pb::Map ReadMapFile(const std::filesystem::path& path);

// A map with the tests behind it, which its JSON form lists under the extra key "tests".
struct SavedMap {
  pb::Map map;
  std::vector<pb::TestRecord> tests;
};
std::string ToJson(const SavedMap& saved);
SavedMap ReadSavedMap(const std::filesystem::path& path);

// One test a line, as the simulator writes them. Throws Error, naming the file and the line.
std::vector<pb::TestRecord> ReadTestLines(const std::filesystem::path& path);

}  // namespace ripplemap
