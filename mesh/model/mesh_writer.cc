#include <fmt/format.h>

#include <cmath>

#include "mesh/model/field.h"
#include "mesh/model/mesh_file.h"
#include "mesh/model/semantics.h"

namespace ripplemesh {
namespace {

// Whole numbers are written without a fraction.
Json Number(double value) {
  const bool whole = value == std::floor(value) && std::abs(value) <= Field::kLargest;
  return whole ? Json(static_cast<int64_t>(value)) : Json(value);
}

void SetUnless(double usual, Json& object, const char* key, double value) {
  if (value != usual) object[key] = Number(value);
}

class MeshWriter {
 public:
  explicit MeshWriter(const Mesh& mesh) : mesh_(mesh) {}

  std::string Write() const {
    std::string text = fmt::format("{{\n  \"format\": {}", kMeshFormat);
    if (!mesh_.name.empty()) text += Member("name", Json(mesh_.name).dump());
    text += Member("local_round_trip_ms", Number(mesh_.local_round_trip_ms).dump());
    text += Member("sites", Json(mesh_.sites).dump());
    text += Lines("links", mesh_.links);
    text += Lines("hosts", mesh_.hosts);
    text += Lines("signals", mesh_.signals);
    text += Lines("services", mesh_.services);
    text += Lines("clients", mesh_.clients);
    return text + "\n}\n";
  }

 private:
  static std::string Member(std::string_view key, std::string_view value) {
    return fmt::format(",\n  \"{}\": {}", key, value);
  }

  template <typename Item>
  std::string Lines(std::string_view key, const std::vector<Item>& items) const {
    std::string lines;
    for (const Item& item : items) lines += (lines.empty() ? "\n    " : ",\n    ") + ToJson(item).dump();
    return Member(key, items.empty() ? "[]" : "[" + lines + "\n  ]");
  }

  template <typename Item>
  Json ToJson(const std::vector<Item>& items) const {
    Json list = Json::array();
    for (const Item& item : items) list.push_back(ToJson(item));
    return list;
  }

  Json HostNames(const std::vector<uint32_t>& hosts) const {
    Json names = Json::array();
    for (const uint32_t host : hosts) names.push_back(mesh_.hosts[host].name);
    return names;
  }

  Json ToJson(const Link& link) const {
    return {{"between", Json::array({mesh_.sites[link.site_a], mesh_.sites[link.site_b]})},
            {"round_trip_ms", Number(link.round_trip_ms)}};
  }

  static Json ToJson(const RecordClock::Jump& jump) {
    return {{"at_s", Number(jump.at_s)}, {"by_ms", Number(jump.by_ms)}};
  }

  Json ToJson(const Host& host) const {
    Json json = {{"name", host.name}, {"site", mesh_.sites[host.site]}};
    Json clock;
    SetUnless(0, clock, "offset_ms", host.clock.offset_ms);
    SetUnless(0, clock, "drift_ppm", host.clock.drift_ppm);
    if (!host.clock.steps.empty()) clock["steps"] = ToJson(host.clock.steps);
    if (!clock.is_null()) json["clock"] = clock;
    SetUnless(1, json, "timestamp_resolution_us", host.timestamp_resolution_us);
    if (host.exported) json["exported"] = true;
    if (host.dedicated) json["dedicated"] = true;
    if (host.sensor != Host().sensor && !host.exported) json["sensor"] = SensorName(host.sensor);
    if (!host.agent) json["agent"] = false;
    return json;
  }

  static Json ToJson(const Signal& signal) {
    if (const auto* sine = std::get_if<Signal::Sine>(&signal.shape)) {
      return {{"name", signal.name},
              {"kind", "sine"},
              {"period_s", Number(sine->period_s)},
              {"depth", Number(sine->depth)}};
    }
    const auto& bursts = std::get<Signal::Bursts>(signal.shape);
    return {{"name", signal.name},
            {"kind", "bursts"},
            {"mean_on_s", Number(bursts.mean_on_s)},
            {"mean_off_s", Number(bursts.mean_off_s)},
            {"gain", Number(bursts.gain)}};
  }

  Json ToJson(const Call& call) const {
    const Call usual;
    const Service& callee = mesh_.services[call.service];
    Json json = {{"to", callee.name + "/" + callee.endpoints[call.endpoint].name}};
    SetUnless(usual.probability, json, "probability", call.probability);
    SetUnless(usual.count, json, "count", call.count);
    if (!call.wait) json["wait"] = false;
    SetUnless(usual.reuse, json, "reuse", call.reuse);
    SetUnless(usual.from_s, json, "from_s", call.from_s);
    SetUnless(usual.until_s, json, "until_s", call.until_s);
    return json;
  }

  Json ToJson(const Step& step) const {
    if (const auto* group = std::get_if<CallsStep>(&step)) return {{"calls", ToJson(group->calls)}};
    if (const auto* batch = std::get_if<BatchStep>(&step)) return {{"batch_ms", Number(batch->period_ms)}};
    if (std::holds_alternative<ReplyStep>(step)) return {{"reply", true}};
    const auto& work = std::get<WorkStep>(step);
    Json time = {{"median_ms", Number(work.median_ms)}};
    SetUnless(0, time, "sigma", work.sigma);
    return {{"work", time}};
  }

  Json ToJson(const Move& move) const {
    return {{"from", mesh_.hosts[move.from].name},
            {"to", mesh_.hosts[move.to].name},
            {"at_s", Number(move.at_s)}};
  }

  Json ToJson(const Service& service) const {
    Json json = {{"name", service.name}, {"port", service.port}, {"hosts", HostNames(service.hosts)}};
    if (!service.prefer_local_site) json["prefer_local_site"] = false;
    if (service.workers) json["workers"] = *service.workers;
    if (!service.process.empty()) json["process"] = service.process;
    if (service.multiplex) json["multiplex"] = true;
    SetUnless(0, json, "handshake_turns", service.handshake_turns);
    if (service.runtime != Runtime::kThreads)
      json["runtime"] = kRuntimeNames[static_cast<size_t>(service.runtime)];
    if (!service.labels.empty()) json["labels"] = service.labels;
    if (!service.moves.empty()) json["moves"] = ToJson(service.moves);
    json["endpoints"] = Json::object();
    for (const Endpoint& endpoint : service.endpoints)
      json["endpoints"][endpoint.name] = ToJson(endpoint.steps);
    return json;
  }

  Json ToJson(const Client& client) const {
    Json json = {{"name", client.name}, {"hosts", HostNames(client.hosts)}};
    if (client.arrivals == Client::Arrivals::kClosed) {
      json["arrivals"] = "closed";
      json["users"] = client.users;
    } else {
      if (client.arrivals == Client::Arrivals::kPeriodic) json["arrivals"] = "periodic";
      json["rate"] = Number(client.rate);
    }
    SetUnless(0, json, "phase_ms", client.phase_ms);
    if (client.signal) json["signal"] = mesh_.signals[*client.signal].name;
    if (!client.process.empty()) json["process"] = client.process;
    json["steps"] = ToJson(client.steps);
    return json;
  }

  const Mesh& mesh_;
};

}  // namespace

std::string FormatMesh(const Mesh& mesh) { return MeshWriter(mesh).Write(); }

}  // namespace ripplemesh
