#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "mesh/model/endpoint_graph.h"
#include "mesh/model/field.h"
#include "mesh/model/mesh_file.h"
#include "mesh/model/semantics.h"
#include "plumbing/base/error.h"
#include "plumbing/base/file.h"

namespace ripplemesh {
namespace {

using ripplemap::Error;

constexpr double kLargestDriftPpm = 1e5;
constexpr double kLargestSigma = 10;
constexpr uint32_t kMostHandshakeTurns = 16;
constexpr double kLatestMoveS = 1e9;

// The positions of one kind of named thing.
class Names {
 public:
  explicit Names(std::string kind) : kind_(std::move(kind)) {}

  std::string Add(const Field& field) {
    std::string name = field.Text();
    if (!positions_.emplace(name, positions_.size()).second) {
      field.Fail(fmt::format("there is already a {} \"{}\"", kind_, name));
    }
    return name;
  }
  uint32_t Find(const std::string& name, const Field& where) const {
    const auto found = positions_.find(name);
    if (found == positions_.end()) where.Fail(fmt::format("there is no {} \"{}\"", kind_, name));
    return found->second;
  }
  uint32_t Find(const Field& field) const { return Find(field.Text(), field); }

 private:
  std::string kind_;
  absl::flat_hash_map<std::string, uint32_t> positions_;
};

RecordClock ReadClock(const Field& field) {
  field.AllowOnly({"offset_ms", "drift_ppm", "steps"});
  RecordClock clock;
  if (auto f = field.Find("offset_ms")) clock.offset_ms = f->Number(-Field::kLargest);
  if (auto f = field.Find("drift_ppm")) clock.drift_ppm = f->Number(-kLargestDriftPpm, kLargestDriftPpm);
  for (const Field& step : field.ItemsOf("steps")) {
    step.AllowOnly({"at_s", "by_ms"});
    clock.steps.push_back({step.Get("at_s").Number(), step.Get("by_ms").Number(-Field::kLargest)});
  }
  std::ranges::stable_sort(clock.steps, {}, &RecordClock::Jump::at_s);
  return clock;
}

decltype(Signal::shape) ReadSignalShape(const Field& field) {
  const Field kind = field.Get("kind");
  if (kind.Text() == "bursts") {
    field.AllowOnly({"name", "kind", "mean_on_s", "mean_off_s", "gain"});
    return Signal::Bursts{field.Get("mean_on_s").Positive(), field.Get("mean_off_s").Positive(),
                          field.Get("gain").Number()};
  }
  if (kind.Text() != "sine") kind.Fail("must be \"bursts\" or \"sine\"");
  field.AllowOnly({"name", "kind", "period_s", "depth"});
  return Signal::Sine{field.Get("period_s").Positive(), field.Get("depth").Number(0, 1)};
}

Client::Arrivals ReadArrivals(const Field& field) {
  const std::string text = field.Text();
  if (text == "periodic") return Client::Arrivals::kPeriodic;
  if (text == "closed") return Client::Arrivals::kClosed;
  if (text != "poisson") field.Fail("must be \"poisson\", \"periodic\" or \"closed\"");
  return Client::Arrivals::kPoisson;
}

ripplemap::Sensor ReadSensor(const Field& field) {
  const auto sensor = ParseSensor(field.Text());
  if (!sensor) field.Fail("must be \"connections\", \"requests\" or \"owners\"");
  return *sensor;
}

Runtime ReadRuntime(const Field& field) {
  const auto* const name = std::ranges::find(kRuntimeNames, field.Text());
  if (name == kRuntimeNames.end()) field.Fail(R"(must be "threads", "loop", "tasks" or "opaque")");
  return static_cast<Runtime>(name - kRuntimeNames.begin());
}

bool CanTakeTime(const Step& step) {
  if (const auto* work = std::get_if<WorkStep>(&step)) return work->median_ms > 0;
  if (const auto* group = std::get_if<CallsStep>(&step)) {
    return std::ranges::any_of(group->calls, [](const Call& c) { return c.wait && c.probability > 0; });
  }
  return std::holds_alternative<BatchStep>(step);
}

class MeshReader {
 public:
  Mesh Read(const Field& top) && {
    const Field format = top.Get("format");
    if (format.Number() != kMeshFormat) format.Fail(fmt::format("only format {} is known", kMeshFormat));
    top.AllowOnly({"format", "name", "local_round_trip_ms", "sites", "links", "hosts", "signals", "services",
                   "clients"});
    if (auto f = top.Find("name")) mesh_.name = f->Text();
    if (auto f = top.Find("local_round_trip_ms")) mesh_.local_round_trip_ms = f->Number();
    for (const Field& site : top.Get("sites").Items()) mesh_.sites.push_back(sites_.Add(site));
    for (const Field& link : top.ItemsOf("links")) ReadLink(link);
    for (const Field& host : top.Get("hosts").Items()) ReadHost(host);
    for (const Field& signal : top.ItemsOf("signals")) {
      mesh_.signals.push_back({signals_.Add(signal.Get("name")), ReadSignalShape(signal)});
    }
    const std::vector<Field> services = top.Get("services").Items();
    for (const Field& service : services) DeclareService(service);
    for (size_t i = 0; i < services.size(); ++i) ReadEndpoints(services[i], mesh_.services[i]);
    for (const Field& client : top.ItemsOf("clients")) ReadClient(client);
    [[maybe_unused]] const EndpointGraph throws_on_a_cycle(mesh_);
    return std::move(mesh_);
  }

 private:
  void ReadLink(const Field& field) {
    field.AllowOnly({"between", "round_trip_ms"});
    const Field between = field.Get("between");
    const std::vector<Field> ends = between.Items();
    if (ends.size() != 2 || ends[0].Text() == ends[1].Text()) between.Fail("must list two different sites");
    Link link{sites_.Find(ends[0]), sites_.Find(ends[1]), mesh_.local_round_trip_ms};
    if (!linked_.emplace(std::minmax(link.site_a, link.site_b)).second) {
      between.Fail("these sites already have a link");
    }
    if (auto f = field.Find("round_trip_ms")) link.round_trip_ms = f->Number();
    mesh_.links.push_back(link);
  }

  void ReadHost(const Field& field) {
    field.AllowOnly(
        {"name", "site", "clock", "timestamp_resolution_us", "sensor", "agent", "exported", "dedicated"});
    Host host{.name = hosts_.Add(field.Get("name")), .site = sites_.Find(field.Get("site"))};
    if (auto f = field.Find("clock")) host.clock = ReadClock(*f);
    if (auto f = field.Find("timestamp_resolution_us")) host.timestamp_resolution_us = f->Whole(1);
    if (auto f = field.Find("sensor")) host.sensor = ReadSensor(*f);
    if (auto f = field.Find("agent")) host.agent = f->Bool();
    if (auto f = field.Find("dedicated")) host.dedicated = f->Bool();
    if (auto f = field.Find("exported"); f && f->Bool()) {
      if (field.Find("sensor")) f->Fail("such a host has no sensor");
      host.exported = true;
      host.sensor = ripplemap::Sensor::kConnections;
    }
    mesh_.hosts.push_back(std::move(host));
  }

  std::vector<uint32_t> ReadHostList(const Field& field) const {
    std::vector<uint32_t> hosts;
    absl::flat_hash_set<uint32_t> seen;
    for (const Field& item : field.Items()) {
      hosts.push_back(hosts_.Find(item));
      if (!seen.insert(hosts.back()).second) item.Fail(fmt::format("\"{}\" is listed twice", item.Text()));
    }
    if (hosts.empty()) field.Fail("needs at least one host");
    return hosts;
  }

  // Reads all but the steps, which may name services further on.
  void DeclareService(const Field& field) {
    field.AllowOnly({"name", "port", "hosts", "prefer_local_site", "workers", "process", "multiplex",
                     "handshake_turns", "labels", "moves", "runtime", "endpoints"});
    Service service{.name = services_.Add(field.Get("name")), .hosts = ReadHostList(field.Get("hosts"))};
    if (service.name.find('/') != std::string::npos) field.Get("name").Fail("must not contain \"/\"");
    const Field port = field.Get("port");
    service.port = static_cast<uint16_t>(port.Whole(1, std::numeric_limits<uint16_t>::max()));
    for (const uint32_t host : service.hosts) {
      const auto [owner, added] = port_owners_.emplace(std::pair(host, service.port), service.name);
      if (added) continue;
      port.Fail(fmt::format("{} on \"{}\" is already used by \"{}\"", service.port, mesh_.hosts[host].name,
                            owner->second));
    }
    if (auto f = field.Find("prefer_local_site")) service.prefer_local_site = f->Bool();
    if (auto f = field.Find("workers")) service.workers = f->Whole(1);
    if (auto f = field.Find("process")) service.process = f->Text();
    if (auto f = field.Find("multiplex")) service.multiplex = f->Bool();
    if (auto f = field.Find("handshake_turns")) service.handshake_turns = f->Whole(0, kMostHandshakeTurns);
    if (auto f = field.Find("runtime")) service.runtime = ReadRuntime(*f);
    if (auto f = field.Find("labels")) {
      for (const auto& [key, value] : f->Members()) service.labels[key] = value.Text();
    }
    for (const Field& move : field.ItemsOf("moves")) service.moves.push_back(ReadMove(move, service));
    for (const auto& member : field.Get("endpoints").Members()) service.endpoints.push_back({member.first});
    mesh_.services.push_back(std::move(service));
  }

  Move ReadMove(const Field& field, const Service& service) const {
    field.AllowOnly({"from", "to", "at_s"});
    const Move move{
        hosts_.Find(field.Get("from")), hosts_.Find(field.Get("to")),
        field.Get("at_s").Number(service.moves.empty() ? 0 : service.moves.back().at_s, kLatestMoveS)};
    const std::vector<Stay> stays = StaysOf(service);
    const auto left = std::ranges::find(stays, move.from, &Stay::host);
    if (left == stays.end() || left->until_s <= move.at_s)
      field.Get("from").Fail("the service has no instance there by then");
    if (std::ranges::count(stays, move.to, &Stay::host) > 0 ||
        mesh_.hosts[move.to].site != mesh_.hosts[move.from].site)
      field.Get("to").Fail("must be a host of the same site that the service has never had");
    return move;
  }

  void ReadEndpoints(const Field& field, Service& service) const {
    const auto members = field.Get("endpoints").Members();
    for (size_t i = 0; i < members.size(); ++i) service.endpoints[i].steps = ReadSteps(members[i].second);
  }

  void ReadClient(const Field& field) {
    field.AllowOnly({"name", "hosts", "steps", "rate", "arrivals", "phase_ms", "users", "signal", "process"});
    Client client{.name = clients_.Add(field.Get("name")),
                  .hosts = ReadHostList(field.Get("hosts")),
                  .steps = ReadSteps(field.Get("steps"))};
    if (auto f = field.Find("arrivals")) client.arrivals = ReadArrivals(*f);
    if (auto f = field.Find("signal")) client.signal = signals_.Find(*f);
    if (auto f = field.Find("process")) client.process = f->Text();
    if (auto f = field.Find("phase_ms")) client.phase_ms = f->Number();
    if (client.arrivals == Client::Arrivals::kClosed) {
      if (auto f = field.Find("rate")) f->Fail("a closed client has users, and no rate");
      client.users = field.Get("users").Whole(1);
      if (std::ranges::none_of(client.steps, CanTakeTime)) {
        field.Get("steps").Fail("a closed client's steps must take time");
      }
    } else {
      if (auto f = field.Find("users")) f->Fail("only a closed client has users");
      client.rate = field.Get("rate").Number();
    }
    mesh_.clients.push_back(std::move(client));
  }

  std::vector<Step> ReadSteps(const Field& field) const {
    std::vector<Step> steps;
    for (const Field& step : field.Items()) steps.push_back(ReadStep(step));
    return steps;
  }

  Step ReadStep(const Field& field) const {
    field.AllowOnly({"work", "calls", "reply", "batch_ms"});
    const auto members = field.Members();
    if (members.size() != 1) field.Fail("needs exactly one of work, calls, reply and batch_ms");
    const auto& [action, value] = members.front();
    if (action == "batch_ms") return BatchStep{value.Positive()};
    if (action == "reply") {
      if (!value.Bool()) value.Fail("must be true");
      return ReplyStep{};
    }
    if (action == "work") {
      value.AllowOnly({"median_ms", "sigma"});
      const auto sigma = value.Find("sigma");
      return WorkStep{value.Get("median_ms").Number(), sigma ? sigma->Number(0, kLargestSigma) : 0};
    }
    CallsStep group;
    for (const Field& call : value.Items()) group.calls.push_back(ReadCall(call));
    return group;
  }

  Call ReadCall(const Field& field) const {
    field.AllowOnly({"to", "probability", "count", "wait", "reuse", "from_s", "until_s"});
    Call call = ReadTarget(field.Get("to"));
    if (auto f = field.Find("probability")) call.probability = f->Number(0, 1);
    if (auto f = field.Find("count")) call.count = f->Whole(1);
    if (auto f = field.Find("wait")) call.wait = f->Bool();
    if (auto f = field.Find("reuse")) call.reuse = f->Number(0, 1);
    if (auto f = field.Find("from_s")) call.from_s = f->Number();
    if (auto f = field.Find("until_s")) {
      call.until_s = f->Number();
      if (call.until_s <= call.from_s) f->Fail("must be later than from_s");
    }
    return call;
  }

  Call ReadTarget(const Field& field) const {
    const std::string text = field.Text();
    const size_t slash = text.find('/');
    if (slash == std::string::npos) field.Fail(fmt::format("\"{}\" is not service/endpoint", text));
    const uint32_t position = services_.Find(text.substr(0, slash), field);
    const Service& service = mesh_.services[position];
    const std::string name = text.substr(slash + 1);
    const auto endpoint = std::ranges::find(service.endpoints, name, &Endpoint::name);
    if (endpoint == service.endpoints.end()) {
      field.Fail(fmt::format("\"{}\" has no endpoint \"{}\"", service.name, name));
    }
    return {.service = position, .endpoint = static_cast<uint32_t>(endpoint - service.endpoints.begin())};
  }

  Mesh mesh_;
  Names sites_{"site"};
  Names hosts_{"host"};
  Names signals_{"signal"};
  Names services_{"service"};
  Names clients_{"client"};
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> linked_;
  absl::flat_hash_map<std::pair<uint32_t, uint16_t>, std::string> port_owners_;
};

}  // namespace

Mesh ParseMesh(std::string_view text) {
  const Json document = ParseJson(text);
  return MeshReader().Read(Field(document));
}

Mesh LoadMesh(const std::filesystem::path& path) {
  const std::string text = ripplemap::ReadFile(path);
  try {
    return ParseMesh(text);
  } catch (const Error& error) {
    throw Error("{}: {}", path.string(), error.what());
  }
}

}  // namespace ripplemesh
