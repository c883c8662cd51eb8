#include "cli/question.h"

#include <fstream>
#include <iostream>

#include "cli/check_sites.h"
#include "cli/cluster_option.h"
#include "formats/catalog_file/catalog_file.h"
#include "formats/mapfile/json_reader.h"
#include "formats/mapfile/map_json.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/printable.h"
#include "plumbing/config/config.h"
#include "questions/api/questions.h"
#include "questions/client/command_credentials.h"
#include "questions/client/control_client.h"
#include "questions/query/saved_maps.h"
#include "questions/traffic/sources.h"

namespace ripplemap {
namespace {

traffic::Traffic ReadCollectors(const pb::Config& config, Micros last, bool needs_every_site) {
  const std::vector<std::string> notes = CheckSites(config);
  if (needs_every_site && !notes.empty()) {
    throw Error("no controller tells whether this config has every site; try again when one answers");
  }
  const Micros now = SystemClock().Now();
  traffic::Traffic traffic =
      traffic::ReadCollectors(DialCollectors(config, CommandCredentials(config)), now - last, now);
  traffic.gaps.insert(traffic.gaps.end(), notes.begin(), notes.end());
  return traffic;
}

// One line, after any warnings.
std::vector<std::string> UnknownsInBrief(const google::protobuf::Message& answer,
                                         const report::Report& report) {
  std::vector<std::string> lines;
  const google::protobuf::FieldDescriptor* field = answer.GetDescriptor()->FindFieldByName("unknowns");
  if (field != nullptr && field->message_type() == pb::Unknowns::descriptor()) {
    const auto& unknowns =
        dynamic_cast<const pb::Unknowns&>(answer.GetReflection()->GetMessage(answer, field));
    lines.assign(unknowns.warnings().begin(), unknowns.warnings().end());
    lines.push_back(unknowns.summary());
  } else if (!report.unknowns.empty()) {
    lines.push_back(report.unknowns.front());
  }
  if (report.unknowns.size() > lines.size()) lines.back() += " --all says more.";
  return lines;
}

}  // namespace

std::shared_ptr<const pb::Map> KeepUntilExit(std::shared_ptr<const pb::Map> map) {
  static std::vector<std::shared_ptr<const pb::Map>> kept;
  return kept.emplace_back(std::move(map));
}

void MapSource::AddOptions(CLI::App& command) {
  AddClusterOption(command, config);
  CLI::Option* map =
      command.add_option("--map", maps, "Ask a saved map, not a cluster; repeat it for more versions");
  map->allow_extra_args(false)->type_name("FILE");
  command.add_option("--tests", tests, "The stored tests of a saved map, one JSON object a line")
      ->needs(map)
      ->type_name("FILE");
  command.add_option("--catalog", catalog, "The catalog to use with a saved map")
      ->needs(map)
      ->type_name("FILE");
}

std::unique_ptr<Control> MapSource::Open() const {
  if (maps.empty()) return ConnectToCluster(config);
  std::vector<pb::Map> versions;
  std::vector<pb::TestRecord> records;
  if (!tests.empty()) records = ReadTestLines(tests);
  for (const std::string& file : maps) {
    SavedMap saved = ReadSavedMap(file);
    if (!catalog.empty()) query::ReplaceCatalog(saved.map, LoadCatalogFile(catalog));
    versions.push_back(std::move(saved.map));
    std::ranges::move(saved.tests, std::back_inserter(records));
  }
  auto saved = std::make_unique<query::SavedMaps>(std::move(versions), std::move(records));
  KeepUntilExit(saved->GetMap(kNewestVersion));
  return saved;
}

void TrafficSource::AddOptions(CLI::App& command) {
  CLI::Option* file =
      command.add_option("--flows", flows, "Read flows from this output of `ripplemap flows decode`");
  file->check(CLI::ExistingFile);
  command
      .add_option("--last", last_s,
                  "How much of the collectors' records to read, such as 90s, 10m or 2h (default: 5m)")
      ->transform(CLI::AsNumberWithUnit(std::map<std::string, uint32_t>{{"s", 1}, {"m", 60}, {"h", 3600}}))
      ->check(CLI::Range(kSpanLength / kSecond, 7 * kDay / kSecond))
      ->option_text("TIME")
      ->excludes(file);
}

traffic::Traffic TrafficSource::Read(const std::string& config, const Catalog& catalog) const {
  std::ifstream file(flows);
  traffic::Traffic traffic =
      flows.empty() ? ReadCollectors(LoadClientConfig(config), last_s * kSecond, needs_every_site)
                    : traffic::ReadFlowLines(file, flows, catalog);
  if (traffic.connections.empty() && traffic.outbound.empty()) {
    throw Error("{}: no completed connection was recorded. {}", flows.empty() ? "collectors" : flows,
                fmt::join(traffic.gaps, " "));
  }
  return traffic;
}

void QuestionOptions::AddOptions(CLI::App& command, const std::vector<std::string>& formats) {
  source.AddOptions(command);
  command.add_option("--at", version, "The map's version (default: the newest)")->type_name("VERSION");
  AddFormats(command, formats);
}

void QuestionOptions::AddFormats(CLI::App& command, const std::vector<std::string>& formats) {
  format = formats.front();
  command.add_option("--format", format)->check(CLI::IsMember(formats))->capture_default_str();
  if (format == "table")
    command.add_flag("--all", all, "Show every detail, and all that the map doesn't know");
}

void QuestionOptions::Ask(const std::string& name, api::Query query,
                          google::protobuf::Message& answer) const {
  if (version != kNewestVersion) query.emplace("version", std::to_string(version));
  if (source.maps.empty() && reverse_dns.empty()) {
    ReadJsonObject(ConnectToCluster(source.config)->Ask(name, query), {&answer});
    return;
  }
  const std::unique_ptr<Control> control = source.Open();
  ReadJsonObject(api::Questions(*control, source.maps.empty(), reverse_dns).Ask(name, query).body, {&answer});
}

void QuestionOptions::Print(const google::protobuf::Message& answer, const report::Report& report) const {
  const std::vector<std::string> unknowns = all ? report.unknowns : UnknownsInBrief(answer, report);
  if (format == "json") {
    std::cout << ToJson(answer) << '\n';
  } else if (format == "csv") {
    std::cout << report::ToCsv(report);
    for (const auto* lines : {&report.summary, &unknowns}) {
      for (const std::string& line : *lines) std::cerr << Printable(line) << '\n';
    }
  } else {
    std::cout << ToText(all ? report : Briefly(report, unknowns));
  }
}

}  // namespace ripplemap
