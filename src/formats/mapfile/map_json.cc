#include "formats/mapfile/map_json.h"

#include <absl/strings/str_split.h>
#include <google/protobuf/struct.pb.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <iterator>
#include <sstream>

#include "engine/catalog/catalog.h"
#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "proto/controller.pb.h"

namespace ripplemap {
namespace {

constexpr uint32_t kNewestMapFormat = 1;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

template <typename Message>
Message FromJson(std::string_view json, std::string_view source) {
  if (json.starts_with(kByteOrderMark)) json.remove_prefix(kByteOrderMark.size());
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  Message message;
  const auto status =
      google::protobuf::util::JsonStringToMessage({json.data(), json.size()}, &message, options);
  if (status.ok()) return message;
  const std::string cause = status.message().ToString();
  // Its second line quotes the input, which may be binary.
  const std::vector<std::string> lines = absl::StrSplit(cause, '\n');
  const std::string near = lines.size() > 1 && !lines[1].empty() ? fmt::format(" Near {:?}", lines[1]) : "";
  throw Error("{}: not a {}: {}{}", source, std::is_same_v<Message, pb::TestRecord> ? "test" : "map",
              lines[0], near);
}

void CheckEdges(const pb::Map& map, std::string_view source) {
  for (int i = 0; i < map.edges_size(); ++i) {
    const pb::Edge& edge = map.edges(i);
    if (edge.from().empty() || edge.to().empty()) {
      throw Error("{}: edges[{}]: needs both \"from\" and \"to\"", source, i);
    }
    if (edge.kind() != "calls" && edge.kind() != "reaches" && edge.kind() != "precedes") {
      throw Error("{}: edges[{}].kind: \"{}\" is not calls, reaches or precedes", source, i, edge.kind());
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

}  // namespace

pb::Map MapFromJson(std::string_view json, std::string_view source) {
  auto map = FromJson<pb::Map>(json, source);
  if (map.format() > kNewestMapFormat) {
    throw Error("{}: format: {} is newer than this program, which reads up to {}", source, map.format(),
                kNewestMapFormat);
  }
  if (map.edges().empty() && !FromJson<google::protobuf::Struct>(json, source).fields().contains("edges")) {
    throw Error("{}: not a map: it has no \"edges\" list", source);
  }
  CheckEdges(map, source);
  CheckCatalog(map, source);
  return map;
}

pb::Map ReadMapFile(const std::filesystem::path& path) { return MapFromJson(ReadFile(path), path.string()); }

std::string ToJson(const SavedMap& saved) {
  pb::TestPack pack;
  pack.mutable_tests()->Add(saved.tests.begin(), saved.tests.end());
  std::string json = ToJson(saved.map);
  json.back() = ',';  // joins the two objects
  return json.append(ToJson(pack), 1);
}

SavedMap ReadSavedMap(const std::filesystem::path& path) {
  const std::string json = ReadFile(path);
  SavedMap saved{.map = MapFromJson(json, path.string())};
  if (json.find(R"("tests")") == std::string::npos) return saved;
  auto pack = FromJson<pb::TestPack>(json, path.string());
  std::ranges::move(*pack.mutable_tests(), std::back_inserter(saved.tests));
  return saved;
}

std::vector<pb::TestRecord> ReadTestLines(const std::filesystem::path& path) {
  std::istringstream lines(ReadFile(path));
  std::vector<pb::TestRecord> tests;
  size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    tests.push_back(FromJson<pb::TestRecord>(line, fmt::format("{}: line {}", path.string(), number)));
  }
  return tests;
}

}  // namespace ripplemap
