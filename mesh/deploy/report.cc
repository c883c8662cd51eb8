#include "mesh/deploy/report.h"

#include <algorithm>
#include <fstream>
#include <map>

#include "mesh/process/connection.h"
#include "plumbing/config/config.h"
#include "plumbing/metrics/scrape.h"

namespace ripplemesh {
namespace {

// mesh/process_main/main.cc says what a process prints.
void AddProcessCounts(const Crew::Member& member, const Mesh& mesh, Json& entry) {
  std::ifstream log(member.program.log());
  std::string ready;
  uint64_t requests = 0;
  log >> ready >> requests;
  entry["requests"] = requests;
  uint32_t service = 0;
  for (CallCounts counts;
       log >> service >> counts.connections >> counts.answered >> counts.failed >> counts.waited_s;) {
    entry["calls"].push_back({{"to", mesh.services.at(service).name},
                              {"connections", counts.connections},
                              {"answered", counts.answered},
                              {"failed", counts.failed},
                              {"waited_s", counts.waited_s}});
    // A process that serves nothing pays for holds from its calls alone.
    const auto has_agent = [&](uint32_t host) { return mesh.hosts[host].agent; };
    if (member.role == "client" && !std::ranges::all_of(mesh.services[service].hosts, has_agent))
      AddTo(entry["calls_to_hold"], static_cast<double>(counts.answered));
  }
}

void RaiseTo(Json& most, double value) { most = std::max(most.is_null() ? 0 : most.get<double>(), value); }

void AddToRole(Json& role, const Json& program, double seconds) {
  const double cores = program["cpu_s"].get<double>() / seconds;
  AddTo(role["processes"], 1);
  AddTo(role["cores"], cores);
  RaiseTo(role["busiest_cores"], cores);
  RaiseTo(role["largest_mib"], program["peak_mib"]);
  const Json metrics = program.value("metrics", Json::object());
  for (const auto& [name, value] : metrics.items()) {
    if (name.ends_with("_total")) AddTo(role["counters"][name], value);
    if (name.ends_with("_seconds")) RaiseTo(role["longest"][name], value);
  }
}

// Sets what each agent says beside what the processes of its host counted.
void AddHosts(const Json& survey, Json& summary) {
  constexpr double kBudget = 0.02;
  struct Counted {
    double requests = 0;
    double calls = 0;
    double connections = 0;
  };
  std::map<std::string, Counted> hosts;
  for (const Json& program : survey) {
    Counted& host = hosts[program["machine"]];
    host.requests += program.value("requests", 0.0) + program.value("calls_to_hold", 0.0);
    for (const Json& call : program.value("calls", Json::array())) {
      host.calls += call["answered"].get<double>();
      host.connections += call["connections"].get<double>();
    }
  }
  for (const Json& agent : survey) {
    if (agent["role"] != "agent") continue;
    const Counted& host = hosts[agent["machine"]];
    const double holds = agent.value("/metrics/ripplemap_agent_holds_total"_json_pointer, 0.0);
    RaiseTo(summary["highest_share_held"], holds / std::max(host.requests, 1.0));
    if (holds > kBudget * host.requests) summary["over_budget"].push_back(agent["name"]);
    if (!agent.contains("incomplete_spans")) continue;
    Json& records = summary["records"];
    const bool audited = agent.contains("stored_connections");
    AddTo(records["connections"], audited ? host.connections : 0);
    AddTo(records["calls"], audited ? host.calls : 0);
    for (const char* field : {"stored_connections", "stored_requests", "incomplete_spans"}) {
      AddTo(records[field], agent.value(field, 0.0));
    }
  }
}

}  // namespace

Json ReadMetrics(const Crew::Member& member) {
  return ripplemap::ScrapeMetrics(ripplemap::LoadConfig(member.folder / "config.yaml").metrics_listen());
}

void AddTo(Json& total, double value) { total = (total.is_null() ? 0 : total.get<double>()) + value; }

Json SurveyAndStopTraffic(Crew& crew, const Mesh& mesh, const Visit& visit) {
  crew.StopTraffic();
  Json survey = Json::array();
  for (Crew::Member& member : crew.members()) {
    const Usage usage = member.program.usage();
    Json entry = {{"role", member.role},
                  {"name", member.name},
                  {"machine", member.machine},
                  {"cpu_s", usage.cpu_s},
                  {"peak_mib", usage.peak_mib}};
    if (const std::optional<int> code = member.program.Crashed()) entry["exit_code"] = *code;
    if (!member.restarts.empty()) entry["restarts"] = member.restarts;
    if (!member.folder.empty()) {
      visit(member.machine, [&] { entry["metrics"] = ReadMetrics(member); });
    } else if (member.role != "exporter") {
      AddProcessCounts(member, mesh, entry);
    }
    survey.push_back(std::move(entry));
  }
  return survey;
}

Json Summarize(const Json& survey, double seconds) {
  Json summary = {{"seconds", seconds},
                  {"traffic", {{"connections", 0}, {"answered", 0}, {"failed", 0}}},
                  {"crashed", Json::array()}};
  std::map<std::pair<std::string, std::string>, Json> pairs;
  for (const Json& program : survey) {
    AddToRole(summary["roles"][program["role"].get<std::string>()], program, seconds);
    if (program.contains("audit_error"))
      summary["unaudited"][program["name"].get<std::string>()] = program["audit_error"];
    if (program.contains("restarts"))
      summary["restarted"][program["name"].get<std::string>()] = program["restarts"];
    if (program.contains("exit_code")) summary["crashed"].push_back(program["name"]);
    for (const Json& call : program.value("calls", Json::array())) {
      Json& pair = pairs[{program["name"], call["to"]}];
      pair["from"] = program["name"];
      pair["to"] = call["to"];
      for (const char* field : {"connections", "answered", "failed", "waited_s"}) {
        AddTo(pair[field], call[field]);
        AddTo(summary["traffic"][field], call[field]);
      }
    }
  }
  AddHosts(survey, summary);
  for (auto& [names, pair] : pairs) summary["calls"].push_back(std::move(pair));
  return summary;
}

std::string FormatSummary(const Json& summary) {
  const Json& traffic = summary["traffic"];
  std::string text = fmt::format("{:<12}{:>10}{:>14}{:>15}{:>13}\n", "role", "processes", "cores in all",
                                 "busiest, cores", "largest, MiB");
  for (const auto& [name, role] : summary["roles"].items()) {
    text += fmt::format("{:<12}{:>10}{:>14.3f}{:>15.3f}{:>13.0f}\n", name, role["processes"].get<int>(),
                        role["cores"].get<double>(), role["busiest_cores"].get<double>(),
                        role["largest_mib"].get<double>());
  }
  const auto agents_count = [&](const std::string& name) {
    return summary.value(Json::json_pointer("/roles/agent/counters/" + name), 0.0);
  };
  const double seconds = summary["seconds"];
  text += fmt::format("\n{:.0f} requests and {:.0f} new connections a second; {:.0f} calls failed\n",
                      traffic["answered"].get<double>() / seconds,
                      traffic["connections"].get<double>() / seconds, traffic["failed"].get<double>());
  text +=
      fmt::format("{:.0f} holds, {:.0f} of them over 5 ms, on at most {:.2f}% of a host's requests\n",
                  agents_count("ripplemap_agent_holds_total"), agents_count("ripplemap_agent_overruns_total"),
                  100 * summary.value("highest_share_held", 0.0));
  if (summary.contains("records")) {
    const auto count = [&](const char* field) { return summary["records"][field].get<double>(); };
    text += fmt::format(
        "The collectors hold {:.0f} of {:.0f} connections, and {:.0f} requests for {:.0f} calls; {:.0f} "
        "spans are incomplete\n",
        count("stored_connections"), count("connections"), count("stored_requests"), count("calls"),
        count("incomplete_spans"));
  }
  text += fmt::format(
      "The map's version went back {:.0f} times in {:.0f} reads, of which {:.0f} went unanswered\n",
      summary["map"]["went_back"].get<double>(), summary["map"]["reads"].get<double>(),
      summary["map"]["unanswered"].get<double>());
  for (const char* field :
       {"upgrade", "crashed", "restarted", "unaudited", "silent_machines", "over_budget"}) {
    if (!summary.value(field, Json()).empty()) text += fmt::format("{}: {}\n", field, summary[field].dump());
  }
  return text;
}

}  // namespace ripplemesh
