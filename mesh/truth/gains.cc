#include "mesh/truth/gains.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "mesh/model/semantics.h"

namespace ripplemesh {
namespace {

constexpr double kHoldMs = 2.5;
constexpr double kSamplesForService = 10'000;
constexpr double kFewestSamples = 100;
// Deep services of a large mesh get fewer samples, so that the whole takes seconds.
constexpr double kCallsForMesh = 2e7;

struct Timed {
  double ms = 0;
  absl::flat_hash_map<uint32_t, double> extra_ms;  // if that service is held
  const Timed* before = nullptr;                   // the part of the request that led to this one

  Timed SinceArrival() const {
    Timed all = before != nullptr ? before->SinceArrival() : Timed();
    all.ms += ms;
    for (const auto& [held, extra] : extra_ms) all.extra_ms[held] += extra;
    return all;
  }
};

class Sampler {
 public:
  explicit Sampler(const Mesh& mesh) : mesh_(mesh) {
    for (const Service& service : mesh.services) {
      for (uint32_t site = 0; site < mesh.sites.size(); ++site)
        eligible_.push_back(EligibleHosts(mesh, service, site));
    }
  }

  Timed Sample(uint32_t service, const Endpoint& endpoint, uint32_t host) {
    ticks_.clear();
    return Request(service, endpoint, host, nullptr);
  }

  double calls() const { return calls_; }

 private:
  Timed Request(uint32_t service, const Endpoint& endpoint, uint32_t host, const Timed* before) {
    Timed all{.before = before};
    for (const Step& step : endpoint.steps) {
      if (std::holds_alternative<ReplyStep>(step)) break;
      if (const auto* work = std::get_if<WorkStep>(&step))
        all.ms += work->median_ms * std::exp(work->sigma * normal_(random_));
      if (const auto* batch = std::get_if<BatchStep>(&step)) AwaitTick(service, host, batch->period_ms, all);
      if (const auto* group = std::get_if<CallsStep>(&step)) AddSlowest(group->calls, host, all);
    }
    return all;
  }

  double Uniform() { return static_cast<double>(random_() >> 11) * 0x1p-53; }

  // A request meets an instance's ticks at a random phase, so a hold passes the first wait in full, on
  // average. After that it is in step with them, and a later wait can swallow a hold.
  void AwaitTick(uint32_t service, uint32_t host, double period_ms, Timed& all) {
    const auto [entry, added] = ticks_.try_emplace({service, host, period_ms});
    Timed& first = entry->second;
    if (added) {
      all.ms += period_ms * Uniform();
      first = all.SinceArrival();
      return;
    }
    const Timed now = all.SinceArrival();
    const auto wait_if = [&](double later_ms) {
      const double ticks = (now.ms + later_ms - first.ms) / period_ms;
      return period_ms * (std::floor(ticks) + 1 - ticks);
    };
    all.ms += wait_if(0);
    for (const auto& [held, extra] : now.extra_ms)
      all.extra_ms[held] += wait_if(extra - first.extra_ms[held]) - wait_if(0);
  }

  void AddSlowest(const std::vector<Call>& calls, uint32_t host, Timed& all) {
    Timed slowest;
    for (const Call& call : calls) {
      if (!call.wait || Uniform() >= call.probability) continue;
      Timed other = Repeats(call, host, all);
      if (other.ms >= slowest.ms) std::swap(other, slowest);
      const double slack = slowest.ms - other.ms;
      for (auto& [held, extra] : slowest.extra_ms) {
        if (extra < -slack) other.extra_ms.try_emplace(held, 0);
      }
      for (const auto& [held, extra] : other.extra_ms) {
        if (extra > slack || slowest.extra_ms.contains(held))
          slowest.extra_ms[held] = std::max(slowest.extra_ms[held], extra - slack);
      }
    }
    all.ms += slowest.ms;
    for (const auto& [held, extra] : slowest.extra_ms) all.extra_ms[held] += extra;
  }

  Timed Repeats(const Call& call, uint32_t host, const Timed& before) {
    const Service& callee = mesh_.services[call.service];
    const std::vector<uint32_t>& servers =
        eligible_[call.service * mesh_.sites.size() + mesh_.hosts[host].site];
    Timed chain{.before = &before};
    for (uint32_t repeat = 0; repeat < call.count; ++repeat, ++calls_) {
      const uint32_t server = servers[random_() % servers.size()];
      chain.extra_ms[call.service] += kHoldMs;
      const Timed one = Request(call.service, callee.endpoints[call.endpoint], server, &chain);
      const uint32_t trips = Uniform() < call.reuse ? 1 : 2 + callee.handshake_turns;
      chain.ms += one.ms + trips * RoundTripMs(mesh_, host, server);
      for (const auto& [held, extra] : one.extra_ms) chain.extra_ms[held] += extra;
    }
    return chain;
  }

  const Mesh& mesh_;
  std::vector<std::vector<uint32_t>> eligible_;  // by service and the caller's site
  std::mt19937_64 random_;                       // NOLINT(cert-msc32-c,cert-msc51-cpp): truth must repeat
  std::normal_distribution<double> normal_;
  // By service, host and period: when the request being sampled first met such a tick.
  std::map<std::tuple<uint32_t, uint32_t, double>, Timed> ticks_;
  double calls_ = 0;
};

}  // namespace

Gains SampleGains(const Mesh& snapshot, const Traffic& traffic) {
  const EndpointGraph graph(snapshot);
  Sampler sampler(snapshot);
  Gains gains(snapshot.services.size());
  for (uint32_t id = 0; id < graph.size(); ++id) {
    const uint32_t service = graph.ServiceOf(id);
    for (const uint32_t host : snapshot.services[service].hosts) {
      const double share = traffic.RequestsAt(id, host) / traffic.ServiceRequests(service);
      if (!(share > 0)) continue;
      const double most_calls = sampler.calls() + share * kCallsForMesh / static_cast<double>(gains.size());
      absl::flat_hash_map<uint32_t, double> extra_ms;
      double samples = 0;
      for (;
           samples < kFewestSamples || (samples < share * kSamplesForService && sampler.calls() < most_calls);
           ++samples) {
        for (const auto& [held, extra] : sampler.Sample(service, graph.endpoint(id), host).extra_ms)
          extra_ms[held] += extra;
      }
      for (const auto& [held, extra] : extra_ms) {
        if (held != service) gains[service][held] += share * extra / samples / kHoldMs;
      }
    }
  }
  return gains;
}

}  // namespace ripplemesh
