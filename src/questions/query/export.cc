#include "questions/query/export.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <map>
#include <pugixml.hpp>
#include <set>
#include <sstream>

#include "formats/catalog_file/csv.h"
#include "plumbing/base/error.h"
#include "plumbing/base/printable.h"
#include "questions/query/backstage.h"
#include "questions/query/declared.h"
#include "questions/query/explanation.h"
#include "questions/query/grouping.h"
#include "questions/query/seen_calls.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {
namespace {

// One line of an export: an edge, a seen call, or a call that only the catalog tells of.
struct Exported {
  std::string from;
  std::string to;
  std::string_view kind;
  const pb::Edge* edge = nullptr;
  SeenCall seen;
  const pb::Catalog::DeclaredCall* declared = nullptr;

  pb::Doubt doubt() const { return seen.channel == nullptr ? pb::CONFIRMED : seen.channel->doubt; }
};

std::vector<Exported> LinesOf(const Graph& graph, std::span<const std::string> kinds) {
  for (const std::string& kind : kinds) {
    if (std::ranges::count(kExportKinds, kind) == 0)
      throw Error("kind: \"{}\" is not one of {}", kind, fmt::join(kExportKinds, ", "));
  }
  const auto wants = [&](const std::string& kind) { return std::ranges::count(kinds, kind) > 0; };
  std::vector<Exported> lines;
  for (const pb::Edge& edge : graph.map().edges()) {
    if (wants(edge.kind())) lines.push_back({edge.from(), edge.to(), edge.kind(), &edge});
  }
  for (const SeenCall& call : wants("seen") ? SeenCallsOf(graph) : std::vector<SeenCall>())
    lines.push_back({call.Caller(graph), call.Server(graph), "seen", nullptr, call});
  absl::flat_hash_set<const pb::Catalog::DeclaredCall*> shown;
  for (Exported& line : lines) {
    if (line.kind != "precedes")
      line.declared = FindDeclared(graph, graph.Find(line.from), graph.Find(line.to));
    if (line.doubt() == pb::CONFIRMED) shown.insert(line.declared);
  }
  for (const pb::Catalog::DeclaredCall& call : graph.declared()) {
    if (wants("declared") && !shown.contains(&call) &&
        FindDeclared(graph, graph.Find(call.from()), graph.Find(call.to())) == &call)
      lines.push_back({.from = call.from(), .to = call.to(), .kind = "declared", .declared = &call});
  }
  return lines;
}

// The callers and servers that are no service.
std::set<std::string> OtherNodes(const Graph& graph, std::span<const Exported> lines) {
  std::set<std::string> names;
  for (const Exported& line : lines) {
    for (const std::string* name : {&line.from, &line.to}) {
      if (graph.Find(*name) == kNoService) names.insert(*name);
    }
  }
  return names;
}

std::string Caveats(const Graph& graph) {
  return fmt::format("Map version {}. {}", graph.map().version(),
                     fmt::join(FindUnknowns(graph, {}, 0).notes(), " "));
}

std::string DotString(std::string_view text) {
  return '"' + absl::StrReplaceAll(Printable(text), {{"\\", "\\\\"}, {"\"", "\\\""}}) + '"';
}

// Graphviz expands entities in labels.
std::string DotLabel(std::string_view text) {
  return DotString(absl::StrReplaceAll(std::string(text), {{"&", "&amp;"}}));
}

std::string_view DotStyle(const pb::Edge& edge) {
  if (edge.kind() == "calls") return edge.has_waits() && !edge.waits().stale() ? "bold" : "solid";
  return edge.kind() == "reaches" || edge.kind() == "drives" ? "dashed" : "dotted";
}

std::string DotAttributes(const Exported& line) {
  std::string text = fmt::format("kind={}", line.kind);
  if (const pb::Edge* edge = line.edge) {
    text += fmt::format(
        ", experiment={}, statistic=\"{:.4g}\", style={}, color={}{}", DotString(edge->experiment()),
        edge->statistic(), DotStyle(*edge), edge->stale() ? "gray" : "black",
        edge->has_gain() || edge->has_gain_low() ? ", label=" + DotString(GainText(*edge)) : "");
  } else if (line.kind == "seen") {
    text += fmt::format(", doubt={}, style=dashed, color=gray, arrowhead={}", pb::Doubt_Name(line.doubt()),
                        line.doubt() == pb::DIRECTION ? "none" : "empty");
  } else {
    text += ", style=dotted, color=gray, arrowhead=empty";
  }
  if (line.declared == nullptr) return text;
  return text +
         fmt::format(", optional={}, note={}", line.declared->optional(), DotString(line.declared->note()));
}

// Declares each attribute when it is first used.
class GraphMlWriter {
 public:
  GraphMlWriter() : root_(document_.append_child("graphml")), graph_(root_.append_child("graph")) {
    root_.append_attribute("xmlns") = "http://graphml.graphdrawing.org/xmlns";
    graph_.append_attribute("edgedefault") = "directed";
  }

  pugi::xml_node graph() const { return graph_; }

  pugi::xml_node AddNode(std::string_view name) {
    pugi::xml_node node = graph_.append_child("node");
    node.append_attribute("id") = Printable(name).c_str();
    return node;
  }

  pugi::xml_node AddEdge(std::string_view from, std::string_view to, std::string_view kind) {
    pugi::xml_node edge = graph_.append_child("edge");
    edge.append_attribute("source") = Printable(from).c_str();
    edge.append_attribute("target") = Printable(to).c_str();
    Set(edge, "kind", "string", kind);
    return edge;
  }

  void Set(pugi::xml_node element, const std::string& name, const char* type, std::string_view value) {
    const auto [entry, added] =
        keys_.try_emplace(std::pair(element.name(), name), fmt::format("d{}", keys_.size()));
    if (added) {
      pugi::xml_node key = root_.insert_child_before("key", graph_);
      key.append_attribute("id") = entry->second.c_str();
      key.append_attribute("for") = element.name();
      key.append_attribute("attr.name") = Printable(name).c_str();
      key.append_attribute("attr.type") = type;
    }
    pugi::xml_node data = element.append_child("data");
    data.append_attribute("key") = entry->second.c_str();
    data.text() = Printable(value).c_str();
  }

  void Set(pugi::xml_node element, const std::string& name, double value) {
    Set(element, name, "double", fmt::to_string(value));
  }

  std::string Finish() const {
    std::ostringstream text;
    document_.save(text, "  ");
    return std::move(text).str();
  }

 private:
  pugi::xml_document document_;
  pugi::xml_node root_;
  pugi::xml_node graph_;
  std::map<std::pair<std::string, std::string>, std::string> keys_;
};

void SetFigures(const pb::Edge& edge, pugi::xml_node element, GraphMlWriter& writer) {
  writer.Set(element, "experiment", "string", edge.experiment());
  writer.Set(element, "statistic", edge.statistic());
  if (edge.has_grounds()) writer.Set(element, "grounds", "string", edge.grounds());
  writer.Set(element, "calls_per_request", edge.calls_per_request());
  writer.Set(element, "calls_per_s", edge.calls_per_s());
  writer.Set(element, "waits", "boolean", edge.has_waits() ? "true" : "false");
  writer.Set(element, "waits_stale", "boolean", edge.waits().stale() ? "true" : "false");
  writer.Set(element, "stale", "boolean", edge.stale() ? "true" : "false");
  if (edge.has_gain()) writer.Set(element, "gain", edge.gain());
  if (edge.has_gain_low()) writer.Set(element, "gain_low", edge.gain_low());
  if (edge.has_gain_high()) writer.Set(element, "gain_high", edge.gain_high());
}

// A spreadsheet would run "-a" as a formula, and turn "007" or "1e5" into another number.
std::string AsText(const std::string& text) {
  double number = 0;
  const bool would_change =
      absl::SimpleAtod(text, &number) &&
      (text[0] == '-' || text[0] == '+' || (std::isfinite(number) && fmt::format("{:.15g}", number) != text));
  return EscapeOddLetters(would_change ? "'" + text : text);
}

// `groups` is by service.
CsvRow CsvRowOf(const Graph& graph, std::span<const std::string> groups, const Exported& line) {
  const auto [from, to] = std::pair(graph.Find(line.from), graph.Find(line.to));
  const pb::Edge& edge = line.edge != nullptr ? *line.edge : pb::Edge::default_instance();
  const auto& declared =
      line.declared != nullptr ? *line.declared : pb::Catalog::DeclaredCall::default_instance();
  const auto flag = [](bool set) { return set ? "yes" : "no"; };
  const auto figure = [](double value) { return value > 0 ? fmt::format("{:.6g}", value) : ""; };
  const auto time = [](google::protobuf::Timestamp at) {
    at.clear_nanos();
    return at.seconds() == 0 ? "" : google::protobuf::util::TimeUtil::ToString(at);
  };
  const auto steps = from == kNoService ? std::span<const Call>() : graph.StepsFrom(from);
  const auto step = std::ranges::find(steps, to, &Call::other);
  const bool waits = step != steps.end() && step->measured() && line.kind != "precedes";
  const bool has_ports = to != kNoService && to < graph.catalog().service_count();
  return {AsText(line.from),
          AsText(line.to),
          std::string(line.kind),
          flag(line.edge != nullptr),
          waits ? "yes" : "",
          flag(declared.optional()),
          AsText(declared.note()),
          line.doubt() == pb::CONFIRMED ? "" : pb::Doubt_Name(line.doubt()),
          from == kNoService ? "other" : "service",
          to == kNoService ? "other" : "service",
          from == kNoService ? "" : AsText(groups[from]),
          to == kNoService ? "" : AsText(groups[to]),
          has_ports ? fmt::to_string(fmt::join(graph.catalog().PortsOf(to), " ")) : "",
          figure(edge.calls_per_s() + line.seen.calls_per_s),
          figure(edge.calls_per_request()),
          flag(edge.stale()),
          time(edge.first_confirmed()),
          time(edge.last_confirmed()),
          AsText(edge.experiment())};
}

}  // namespace

std::string ToDot(const Graph& graph, std::span<const std::string> kinds) {
  std::string dot = fmt::format("digraph ripplemap {{\n  comment={};\n  rankdir=LR;\n  node [shape=box];\n",
                                DotString(Caveats(graph)));
  for (const ServiceId id : graph.services())
    dot += fmt::format("  {} [label={}];\n", DotString(graph.name(id)), DotLabel(graph.name(id)));
  const std::vector<Exported> lines = LinesOf(graph, kinds);
  for (const std::string& name : OtherNodes(graph, lines))
    dot += fmt::format("  {} [label={}, shape=ellipse];\n", DotString(name), DotLabel(name));
  for (const Exported& line : lines)
    dot += fmt::format("  {} -> {} [{}];\n", DotString(line.from), DotString(line.to), DotAttributes(line));
  return dot + "}\n";
}

std::string ToGraphMl(const Graph& graph, std::span<const std::string> kinds) {
  GraphMlWriter writer;
  writer.Set(writer.graph(), "unknowns", "string", Caveats(graph));
  for (const ServiceId id : graph.services()) {
    const pugi::xml_node node = writer.AddNode(graph.name(id));
    writer.Set(node, "requests_per_s", graph.requests_per_s(id));
    const auto& labels = graph.entry(id).labels();
    for (const auto& [key, value] : std::map<std::string, std::string>(labels.begin(), labels.end())) {
      writer.Set(node, "label:" + key, "string", value);
    }
  }
  const std::vector<Exported> lines = LinesOf(graph, kinds);
  for (const std::string& name : OtherNodes(graph, lines))
    writer.Set(writer.AddNode(name), "service", "boolean", "false");
  for (const Exported& line : lines) {
    const pugi::xml_node element = writer.AddEdge(line.from, line.to, line.kind);
    if (line.edge != nullptr) SetFigures(*line.edge, element, writer);
    if (line.kind == "seen") {
      writer.Set(element, "calls_per_s", line.seen.calls_per_s);
      writer.Set(element, "doubt", "string", pb::Doubt_Name(line.doubt()));
    }
    if (line.declared == nullptr) continue;
    writer.Set(element, "optional", "boolean", line.declared->optional() ? "true" : "false");
    writer.Set(element, "note", "string", line.declared->note());
  }
  return writer.Finish();
}

std::string ToBackstage(const Graph& graph, std::span<const std::string> kinds) {
  std::vector<std::pair<ServiceId, ServiceId>> pairs;
  for (const Exported& line : LinesOf(graph, kinds)) {
    const auto ends = std::pair(graph.Find(line.from), graph.Find(line.to));
    if (ends.first != kNoService && ends.second != kNoService && line.doubt() == pb::CONFIRMED)
      pairs.push_back(ends);
  }
  return BackstageComponents(graph, pairs, Caveats(graph));
}

std::string ToEdgeCsv(const Graph& graph, std::span<const std::string> kinds) {
  std::string csv =
      FormatCsvRow({"from", "to", "kind", "proved", "waits", "optional", "note", "doubt", "from_type",
                    "to_type", "from_team", "to_team", "to_ports", "calls_per_s", "calls_per_request",
                    "stale", "first_confirmed", "last_confirmed", "experiment"});
  const std::string label = UsualLabel(graph);
  const auto groups =
      label.empty() ? std::vector<std::string>(graph.size()) : GroupsOf(graph, kLabelPrefix + label);
  for (const Exported& line : LinesOf(graph, kinds)) csv += FormatCsvRow(CsvRowOf(graph, groups, line));
  return csv;
}

Export ExportAs(const std::string& format, const Graph& graph, std::span<const std::string> kinds) {
  if (format == "dot") return {ToDot(graph, kinds), "text/vnd.graphviz"};
  if (format == "graphml") return {ToGraphMl(graph, kinds), "application/graphml+xml"};
  if (format == "csv") return {ToEdgeCsv(graph, kinds), "text/csv"};
  return {ToBackstage(graph, kinds), "application/yaml"};
}

}  // namespace ripplemap::query
