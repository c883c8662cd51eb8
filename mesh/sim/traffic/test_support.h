// Small meshes and their records, for tests.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "mesh/model/mesh_file.h"
#include "mesh/sim/traffic/network.h"

namespace ripplemesh::sim {

// Hosts h0 to h3 are 0.2 ms apart, and h4 is 10 ms from them. The arguments are JSON, without the brackets.
inline Mesh TestMesh(std::string_view services, std::string_view clients, std::string_view signals = "") {
  return ParseMesh(fmt::format(R"({{"format": 1, "name": "test", "sites": ["east", "west"],
    "links": [{{"between": ["east", "west"], "round_trip_ms": 10}}],
    "hosts": [{{"name": "h0", "site": "east"}}, {{"name": "h1", "site": "east"}},
              {{"name": "h2", "site": "east"}}, {{"name": "h3", "site": "east"}},
              {{"name": "h4", "site": "west"}}],
    "services": [{}], "clients": [{}], "signals": [{}]}})",
                               services, clients, signals));
}

// A service with the one endpoint "e". `more` is further fields, each with a comma after it.
inline std::string OneEndpoint(char name, std::string_view host, std::string_view steps,
                               std::string_view more = "") {
  return fmt::format(R"({{"name": "{}", "port": {}, "hosts": ["{}"], {} "endpoints": {{"e": [{}]}}}})", name,
                     8000 + name, host, more, steps);
}

// A client on h0 that calls a/e.
inline std::string CallsA(double rate, std::string_view arrivals = "periodic", std::string_view more = "") {
  return fmt::format(R"({{"name": "web", "hosts": ["h0"], "rate": {}, "arrivals": "{}", {}
                         "steps": [{{"calls": [{{"to": "a/e"}}]}}]}})",
                     rate, arrivals, more);
}

inline TrafficOptions IdealMachines() { return {.physics = Physics::Ideal(), .realism = {.stalls = false}}; }

inline Mesh WithSensor(ripplemap::Sensor sensor, Mesh mesh) {
  for (Host& host : mesh.hosts) host.sensor = sensor;
  return mesh;
}

// A request and its reply, as one end recorded them.
struct Exchange {
  static constexpr uint32_t kUnanswered = UINT32_MAX;

  ripplemap::Micros start = 0;  // from the start of the simulation
  uint32_t duration_us = kUnanswered;
  ripplemap::ServiceId service = 0;
  ripplemap::HostId peer = 0;
  uint32_t name = 0;
  uint16_t port = 0;
  ripplemap::Coin coin;        // this host's
  ripplemap::Coin reply_coin;  // the server's, as the client is told it
};

struct HostRecords {
  std::vector<Exchange> inbound;  // by rising start, like the next
  std::vector<Exchange> outbound;
  ripplemap::HostSpan last;  // the last span, as it came
};

// Joins one host's messages and trials by their names. It knows how the simulator names replies.
class Joiner {
 public:
  void Add(ripplemap::HostSpan span) {
    const ripplemap::Micros origin = ripplemap::SpanStart(span.span) - kSimulationEpoch;
    const uint32_t flip = span.sensor == ripplemap::Sensor::kConnections ? 0 : UINT32_MAX;
    for (const ripplemap::Channel& channel : span.channels) {
      auto& named = channel.inbound ? inbound_ : outbound_;
      for (const ripplemap::Message& request : channel.requests) {
        named.emplace(request.name, Exchange{.start = origin + request.at,
                                             .service = channel.service,
                                             .peer = channel.peers.at(request.peer).host,
                                             .name = request.name,
                                             .port = request.connection});
      }
      for (const ripplemap::Message& reply : channel.replies) {
        if (Exchange* exchange = Latest(named, reply.name ^ flip, origin + reply.at))
          exchange->duration_us = origin + reply.at - exchange->start;
      }
      for (const ripplemap::Trial& trial : channel.trials) {
        if (Exchange* exchange = Latest(named, trial.name ^ (channel.inbound ? 0 : flip), origin + trial.at))
          exchange->coin = trial.coin;
      }
    }
    for (const ripplemap::ReplyTrial& trial : span.reply_trials) {
      if (Exchange* exchange = Latest(outbound_, trial.name ^ flip, INT64_MAX))
        exchange->reply_coin = trial.coin;
    }
    last_ = std::move(span);
  }

  HostRecords Take() { return {InOrder(inbound_), InOrder(outbound_), std::move(last_)}; }

 private:
  using Named = std::unordered_multimap<uint32_t, Exchange>;

  static Exchange* Latest(Named& named, uint32_t name, ripplemap::Micros by) {
    Exchange* latest = nullptr;
    for (auto [entry, end] = named.equal_range(name); entry != end; ++entry) {
      if (entry->second.start <= by && (latest == nullptr || entry->second.start > latest->start))
        latest = &entry->second;
    }
    return latest;
  }
  static std::vector<Exchange> InOrder(const Named& named) {
    std::vector<Exchange> list;
    for (const auto& [name, exchange] : named) list.push_back(exchange);
    std::ranges::sort(list, {}, [](const Exchange& e) { return std::tuple(e.start, e.service, e.name); });
    return list;
  }

  Named inbound_;
  Named outbound_;
  ripplemap::HostSpan last_;
};

// Each host's next spans.
inline std::vector<HostRecords> Record(const Mesh& mesh, Network& network, int spans) {
  std::vector<Joiner> joiners(mesh.hosts.size());
  for (int span = 0; span < spans; ++span) {
    network.NextSpan().ForEachHost([&](ripplemap::HostSpan host) {
      Joiner& joiner = joiners[host.host];
      joiner.Add(std::move(host));
    });
  }
  std::vector<HostRecords> hosts;
  for (Joiner& joiner : joiners) hosts.push_back(joiner.Take());
  return hosts;
}

inline std::vector<HostRecords> Record(const Mesh& mesh, int spans = 1,
                                       const TrafficOptions& options = IdealMachines()) {
  Network network(mesh, options);
  return Record(mesh, network, spans);
}

// The odds of each kind of trial; 0 makes none.
struct TestRules {
  double on_requests = 0;
  double on_replies = 0;
  double share = 1;
  uint32_t longest_hold_us = 1750;
  uint32_t budget_ppm = 0;
};

// Gives every instance the same rules, for every client.
inline void PlanTrials(const Mesh& mesh, Network& network, const TestRules& rules) {
  const auto set = [&](double odds, ripplemap::pb::TrialRule& rule) {
    constexpr uint32_t kScale = 65536;
    rule.set_share(static_cast<uint32_t>(rules.share * kScale));
    rule.set_odds(static_cast<uint32_t>(odds * kScale));
    rule.set_longest_hold_us(rules.longest_hold_us);
    rule.set_budget_ppm(rules.budget_ppm);
  };
  ripplemap::pb::HostPlan plan;
  for (ripplemap::ServiceId service = 0; service < mesh.services.size(); ++service) {
    ripplemap::pb::InstancePlan& instance = *plan.add_instances();
    instance.set_service(service);
    instance.set_budget_ppm(20'000);
    set(rules.on_requests, *instance.mutable_on_requests());
    for (ripplemap::HostId client = 0; client < mesh.hosts.size(); ++client) {
      instance.add_on_replies()->set_client_host(client);
      set(rules.on_replies, *instance.mutable_on_replies()->rbegin()->mutable_rule());
    }
  }
  for (ripplemap::HostId host = 0; host < mesh.hosts.size(); ++host) {
    plan.set_host(host);
    network.Apply(plan);
  }
}

}  // namespace ripplemesh::sim
