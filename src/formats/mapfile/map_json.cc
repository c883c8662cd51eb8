#include "formats/mapfile/map_json.h"

#include <algorithm>
#include <iterator>
#include <sstream>

#include "engine/catalog/catalog.h"
#include "engine/catalog/transport.h"
#include "formats/mapfile/json_reader.h"
#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "proto/controller.pb.h"

namespace ripplemap {
namespace {

constexpr uint32_t kNewestMapFormat = 2;

// Its errors say that `source` is not a `what`.
std::set<std::string> ReadJson(std::string json, std::string_view source, std::string_view what,
                               const std::vector<google::protobuf::Message*>& messages) {
  try {
    return ReadJsonObject(std::move(json), messages);
  } catch (const Error& error) {
    throw Error("{}: not a {}: {}", source, what, error.what());
  }
}

void CheckEdges(const pb::Map& map, std::string_view source) {
  for (int i = 0; i < map.edges_size(); ++i) {
    const pb::Edge& edge = map.edges(i);
    if (edge.from().empty() || edge.to().empty()) {
      throw Error("{}: edges[{}]: needs both \"from\" and \"to\"", source, i);
    }
    if (edge.kind() != "calls" && edge.kind() != "reaches" && edge.kind() != "precedes" &&
        edge.kind() != "depends" && edge.kind() != "drives") {
      throw Error("{}: edges[{}].kind: \"{}\" is not calls, drives, reaches, precedes or depends", source, i,
                  edge.kind());
    }
  }
}

void CheckCatalog(const pb::Map& map, std::string_view source) {
  try {
    const Catalog checked(map.catalog());
  } catch (const Error& error) {
    throw Error("{}: catalog: {}", source, error.what());
  }
}

// Also reads the tests that are saved with it, unless `tests` is null.
pb::Map ReadMap(std::string json, std::string_view source, pb::TestPack* tests) {
  pb::Map map;
  std::vector<google::protobuf::Message*> messages = {&map};
  if (tests != nullptr) messages.push_back(tests);
  const std::set<std::string> keys = ReadJson(std::move(json), source, "map", messages);
  if (map.format() > kNewestMapFormat) {
    throw Error("{}: format: {} is newer than this program, which reads up to {}", source, map.format(),
                kNewestMapFormat);
  }
  if (!keys.contains("edges")) throw Error("{}: not a map: it has no \"edges\" list", source);
  CheckEdges(map, source);
  CheckCatalog(map, source);
  for (pb::Unexplained& entry : *map.mutable_unexplained()) entry.set_doubt(DoubtOf(entry));
  return map;
}

}  // namespace

pb::Map MapFromJson(std::string_view json, std::string_view source) {
  return ReadMap(std::string(json), source, nullptr);
}

pb::Map ReadMapFile(const std::filesystem::path& path) {
  return ReadMap(ReadFile(path), path.string(), nullptr);
}

std::string ToJson(const SavedMap& saved) {
  pb::TestPack pack;
  pack.mutable_tests()->Add(saved.tests.begin(), saved.tests.end());
  std::string json = ToJson(saved.map);
  json.back() = ',';  // joins the two objects
  return json.append(ToJson(pack), 1);
}

SavedMap ReadSavedMap(const std::filesystem::path& path) {
  pb::TestPack pack;
  SavedMap saved{.map = ReadMap(ReadFile(path), path.string(), &pack)};
  std::ranges::move(*pack.mutable_tests(), std::back_inserter(saved.tests));
  return saved;
}

std::vector<pb::TestRecord> ReadTestLines(const std::filesystem::path& path) {
  std::istringstream lines(ReadFile(path));
  std::vector<pb::TestRecord> tests;
  size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    ReadJson(line, fmt::format("{}: line {}", path.string(), number), "test", {&tests.emplace_back()});
  }
  return tests;
}

}  // namespace ripplemap
