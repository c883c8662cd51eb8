// Asks "QUESTION?PARAMETERS" of a small map, as a reader can.
#include "plumbing/base/fuzzing.h"
#include "plumbing/http/http_server.h"
#include "questions/api/questions.h"
#include "questions/query/saved_maps.h"
#include "questions/query/test_maps.h"

void ripplemap::Fuzz(std::string_view input) {
  static auto& maps = *new query::SavedMaps({query::ShopMap()}, {});
  static const auto& questions = *new api::Questions(maps, /*live=*/false, /*reverse_dns=*/"");
  const std::pair<std::string, std::string> target =
      absl::StrSplit(std::string(input), absl::MaxSplits('?', 1));
  MayRefuse([&] { questions.Ask(target.first, ParseQuery(target.second)); });
}
