// Reads the files of --map and --tests, and asks every kind of question of the map.
#include "formats/mapfile/map_json.h"
#include "plumbing/base/fuzzing.h"
#include "plumbing/http/http_server.h"
#include "questions/api/questions.h"
#include "questions/query/saved_maps.h"

void ripplemap::Fuzz(std::string_view input) {
  const std::filesystem::path file = FileWith(input);
  MayRefuse([&] { ReadTestLines(file); });
  MayRefuse([&] {
    const SavedMap saved = ReadSavedMap(file);
    query::SavedMaps maps({saved.map}, saved.tests);
    const api::Questions questions(maps, /*live=*/false, /*reverse_dns=*/"");
    const auto ask = [&](const char* name, const std::string& parameters) {
      MayRefuse([&] { questions.Ask(name, ParseQuery(parameters)); });
    };
    for (const char* name :
         {"outside", "coverage", "check", "overview", "map", "export", "suggested-perimeters"})
      ask(name, "");
    ask("move", "name=orders&rtt=20ms&format=csv");
    for (const char* name : {"blast-radius", "dependencies"}) ask(name, "name=orders&format=csv");
    ask("service", "name=orders");
    ask("why", "from=web&to=orders");
    ask("diff", "since=0");
    for (const std::string format : {"csv", "nftables", "kubernetes"})
      ask("perimeter", "service=ledger&egress=true&accept=all&allow_doubts=all&format=" + format);
  });
}
