// What the commands that ask about a map have in common.
#pragma once

#include <CLI/App.hpp>
#include <memory>
#include <string>
#include <vector>

#include "questions/api/route.h"
#include "questions/query/graph.h"
#include "questions/report/answers.h"
#include "questions/source/control.h"
#include "questions/traffic/traffic.h"

namespace ripplemap {

// Returns the map, which is never freed: that would take a third as long as reading it.
std::shared_ptr<const pb::Map> KeepUntilExit(std::shared_ptr<const pb::Map> map);

// A cluster, or saved maps.
struct MapSource {
  void AddOptions(CLI::App& command);
  std::unique_ptr<Control> Open() const;

  std::string config;
  std::vector<std::string> maps;
  std::string tests;
  std::string catalog;
};

// The collectors' records, or a file of flows.
struct TrafficSource {
  bool needs_every_site = false;  // so reading fails if no controller can tell which there are
  void AddOptions(CLI::App& command);
  traffic::Traffic Read(const std::string& config, const Catalog& catalog) const;

  std::string flows;
  uint32_t last_s = 300;
};

inline api::Query::value_type LimitOf(size_t rows) {
  return {"limit", std::to_string(std::min<size_t>(rows, UINT32_MAX))};
}

struct QuestionOptions {
  // `formats` are the choices of --format; the first is the default. With a table comes --all.
  void AddFormats(CLI::App& command, const std::vector<std::string>& formats = {"table", "json", "csv"});
  // Adds the source's options and --at too.
  void AddOptions(CLI::App& command, const std::vector<std::string>& formats = {"table", "json", "csv"});
  std::shared_ptr<const pb::Map> MapFrom(Control& control) const {
    return version == kNewestVersion ? control.GetCurrentMap() : control.GetMap(version);
  }
  query::Graph LoadGraph() const { return query::Graph(MapFrom(*source.Open())); }

  // Asks one of the API's questions. A controller answers it, since it has the map indexed, unless the map is
  // saved or names are to be looked up from here.
  void Ask(const std::string& name, api::Query query, google::protobuf::Message& answer) const;
  template <typename Answer>
  Answer Ask(const std::string& name, api::Query query) const {
    Answer answer;
    Ask(name, std::move(query), answer);
    return answer;
  }

  // A brief answer has one line of what is unknown, and no table that is a detail.
  bool brief() const { return format == "table" && !all; }
  template <typename Answer>
  void Print(const Answer& answer) const {
    Print(answer, report::Describe(answer));
  }
  // With CSV, what the map doesn't know goes to stderr.
  void Print(const google::protobuf::Message& answer, const report::Report& report) const;

  MapSource source;
  uint32_t version = kNewestVersion;
  std::string format;
  std::string reverse_dns;
  bool all = false;
};

}  // namespace ripplemap
