#include "questions/query/export.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>
#include <pugixml.hpp>
#include <set>
#include <sstream>

#include "plumbing/base/error.h"
#include "plumbing/base/printable.h"
#include "questions/query/backstage.h"
#include "questions/query/explanation.h"
#include "questions/query/seen_calls.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {
namespace {

std::vector<const pb::Edge*> EdgesOf(const Graph& graph, std::span<const std::string> kinds) {
  for (const std::string& kind : kinds) {
    if (kind != "calls" && kind != "drives" && kind != "depends" && kind != "reaches" && kind != "precedes" &&
        kind != "seen") {
      throw Error("kind: \"{}\" is not calls, drives, seen, depends, reaches or precedes", kind);
    }
  }
  std::vector<const pb::Edge*> edges;
  for (const pb::Edge& edge : graph.map().edges()) {
    if (std::ranges::count(kinds, edge.kind()) > 0) edges.push_back(&edge);
  }
  return edges;
}

std::vector<SeenCall> SeenOf(const Graph& graph, std::span<const std::string> kinds) {
  return std::ranges::count(kinds, "seen") > 0 ? SeenCallsOf(graph) : std::vector<SeenCall>();
}

// Their callers and servers that are no service.
std::set<std::string> OtherNodes(const Graph& graph, std::span<const SeenCall> calls) {
  std::set<std::string> names;
  for (const SeenCall& call : calls) {
    for (std::string name : {call.Caller(graph), call.Server(graph)}) {
      if (graph.Find(name) == kNoService) names.insert(std::move(name));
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

}  // namespace

std::string ToDot(const Graph& graph, std::span<const std::string> kinds) {
  std::string dot = fmt::format("digraph ripplemap {{\n  comment={};\n  rankdir=LR;\n  node [shape=box];\n",
                                DotString(Caveats(graph)));
  for (const ServiceId id : graph.services())
    dot += fmt::format("  {} [label={}];\n", DotString(graph.name(id)), DotLabel(graph.name(id)));
  const std::vector<SeenCall> seen = SeenOf(graph, kinds);
  for (const std::string& name : OtherNodes(graph, seen))
    dot += fmt::format("  {} [label={}, shape=ellipse];\n", DotString(name), DotLabel(name));
  for (const pb::Edge* edge : EdgesOf(graph, kinds)) {
    dot += fmt::format(
        "  {} -> {} [kind={}, experiment={}, statistic=\"{:.4g}\", style={}, color={}{}];\n",
        DotString(edge->from()), DotString(edge->to()), edge->kind(), DotString(edge->experiment()),
        edge->statistic(), DotStyle(*edge), edge->stale() ? "gray" : "black",
        edge->has_gain() || edge->has_gain_low() ? ", label=" + DotString(GainText(*edge)) : "");
  }
  for (const SeenCall& call : seen) {
    dot += fmt::format("  {} -> {} [kind=seen, doubt={}, style=dashed, color=gray, arrowhead={}];\n",
                       DotString(call.Caller(graph)), DotString(call.Server(graph)),
                       pb::Doubt_Name(call.channel->doubt),
                       call.channel->doubt == pb::DIRECTION ? "none" : "empty");
  }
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
  const std::vector<SeenCall> seen = SeenOf(graph, kinds);
  for (const std::string& name : OtherNodes(graph, seen))
    writer.Set(writer.AddNode(name), "service", "boolean", "false");
  for (const pb::Edge* edge : EdgesOf(graph, kinds)) {
    const pugi::xml_node element = writer.AddEdge(edge->from(), edge->to(), edge->kind());
    writer.Set(element, "experiment", "string", edge->experiment());
    writer.Set(element, "statistic", edge->statistic());
    if (edge->has_grounds()) writer.Set(element, "grounds", "string", edge->grounds());
    writer.Set(element, "calls_per_request", edge->calls_per_request());
    writer.Set(element, "calls_per_s", edge->calls_per_s());
    writer.Set(element, "waits", "boolean", edge->has_waits() ? "true" : "false");
    writer.Set(element, "waits_stale", "boolean", edge->waits().stale() ? "true" : "false");
    writer.Set(element, "stale", "boolean", edge->stale() ? "true" : "false");
    if (edge->has_gain()) writer.Set(element, "gain", edge->gain());
    if (edge->has_gain_low()) writer.Set(element, "gain_low", edge->gain_low());
    if (edge->has_gain_high()) writer.Set(element, "gain_high", edge->gain_high());
  }
  for (const SeenCall& call : seen) {
    const pugi::xml_node element = writer.AddEdge(call.Caller(graph), call.Server(graph), "seen");
    writer.Set(element, "calls_per_s", call.calls_per_s);
    writer.Set(element, "doubt", "string", pb::Doubt_Name(call.channel->doubt));
  }
  return writer.Finish();
}

std::string ToBackstage(const Graph& graph, std::span<const std::string> kinds) {
  std::vector<std::pair<ServiceId, ServiceId>> pairs;
  for (const pb::Edge* edge : EdgesOf(graph, kinds))
    pairs.emplace_back(graph.Find(edge->from()), graph.Find(edge->to()));
  for (const SeenCall& call : SeenOf(graph, kinds)) {
    const Channel& channel = *call.channel;
    if (channel.from != kNoService && channel.to != kNoService && channel.doubt == pb::CONFIRMED)
      pairs.emplace_back(channel.from, channel.to);
  }
  return BackstageComponents(graph, pairs, Caveats(graph));
}

Export ExportAs(const std::string& format, const Graph& graph, std::span<const std::string> kinds) {
  if (format == "dot") return {ToDot(graph, kinds), "text/vnd.graphviz"};
  if (format == "graphml") return {ToGraphMl(graph, kinds), "application/graphml+xml"};
  return {ToBackstage(graph, kinds), "application/yaml"};
}

}  // namespace ripplemap::query
