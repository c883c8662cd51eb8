// Compares the network with the plainest possible simulator, and with itself in parallel.
#include <gmock/gmock.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "mesh/arrivals/arrivals.h"
#include "mesh/model/semantics.h"
#include "mesh/sim/traffic/test_support.h"

namespace ripplemesh::sim {
namespace {

using ripplemap::Micros;
// The service, and the call's start and duration at its client.
using Flow = std::tuple<uint32_t, Micros, Micros>;
// For how long, by the service and the call's start at its client.
using Held = std::map<std::pair<uint32_t, Micros>, Nanos>;

Nanos HoldOf(const Held& held, std::pair<uint32_t, Micros> call) {
  return held.contains(call) ? held.at(call) : 0;
}

// Follows the mesh file word for word, with one event for everything that happens. It knows no chance:
// one instance a service, fixed work, periodic clients, and holds that it is told of.
class Reference {
 public:
  Reference(const Mesh& mesh, Held starts, Held replies)
      : mesh_(mesh), held_starts_(std::move(starts)), held_replies_(std::move(replies)) {}

  std::multiset<Flow> Run(Nanos end) {
    for (const Client& client : mesh_.clients) {
      Arrivals arrivals(client, 0, 1, SignalTrack(std::nullopt, 0), 0);
      for (Nanos time = 0; (time = FromSeconds(arrivals.Next())) < end;) {
        After(time, [&, this] {
          Steps(
              client.steps, 0, client.hosts[0], [] {}, [] {});
        });
      }
    }
    while (!events_.empty()) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    return flows_;
  }

  // The first instant at which two requests came together and one had to wait, or was held. It may be either.
  Nanos first_tie() const { return first_tie_; }

 private:
  using Then = std::function<void()>;

  void After(Nanos delay, Then then) { events_.emplace(now_ + delay, std::move(then)); }

  void Steps(const std::vector<Step>& steps, size_t index, uint32_t host, Then reply, const Then& done) {
    if (index == steps.size()) return reply(), done();
    if (std::holds_alternative<ReplyStep>(steps[index])) std::exchange(reply, [] {})();
    const Then next = [=, this, &steps] { Steps(steps, index + 1, host, reply, done); };
    if (const auto* work = std::get_if<WorkStep>(&steps[index])) {
      return After(FromMilliseconds(work->median_ms), next);
    }
    const auto* group = std::get_if<CallsStep>(&steps[index]);
    if (group == nullptr) return next();
    const auto left = std::make_shared<int>(1);
    const Then one_done = [=] { --*left == 0 ? next() : void(); };
    for (const Call& call : group->calls) {
      *left += call.wait ? 1 : 0;
      Make(
          call, call.count, host, call.wait ? one_done : [] {});
    }
    one_done();
  }

  void Make(const Call& call, uint32_t repeats, uint32_t host, const Then& done) {
    if (repeats == 0) return done();
    const Nanos start = now_;
    const Nanos hop = FromMilliseconds(RoundTripMs(mesh_, host, mesh_.services[call.service].hosts[0]) / 2);
    const std::pair key(call.service, start / 1000);
    const bool held = held_starts_.contains(key) || held_replies_.contains(key);
    if (held && !holds_made_.insert(key).second) first_tie_ = std::min(first_tie_, now_);
    const Then answered = [=, this, &call] {
      flows_.emplace(call.service, start / 1000, now_ / 1000 - start / 1000);
      Make(call, repeats - 1, host, done);
    };
    const Then reply = [=, this] { After(hop + HoldOf(held_replies_, key), answered); };
    const int hops = call.reuse == 1 ? 1 : 3;
    After(hops * hop + HoldOf(held_starts_, key), [=, this, &call] { Serve(call, reply); });
  }

  void Serve(const Call& call, const Then& reply) {
    const Service& service = mesh_.services[call.service];
    auto& waiting = waiting_[call.service];
    uint32_t& busy = busy_[call.service];
    const Then release = [&busy, &waiting] {
      if (waiting.empty()) return void(--busy);
      const Then first = waiting.front();
      waiting.pop_front();
      first();
    };
    const Then work = [=, this, &service] {
      Steps(service.endpoints[0].steps, 0, service.hosts[0], reply, release);
    };
    const bool tie = std::exchange(last_request_[call.service], now_) == now_;
    if (service.workers != busy) return ++busy, work();
    if (tie) first_tie_ = std::min(first_tie_, now_);
    waiting.push_back(work);
  }

  const Mesh& mesh_;
  const Held held_starts_;
  const Held held_replies_;
  std::set<Held::key_type> holds_made_;
  Nanos now_ = 0;
  Nanos first_tie_ = kNever;
  std::map<uint32_t, Nanos> last_request_;
  std::multimap<Nanos, Then> events_;
  std::map<uint32_t, uint32_t> busy_;
  std::map<uint32_t, std::deque<Then>> waiting_;
  std::multiset<Flow> flows_;
};

// Services that call later ones in every way that the reference knows, with few workers.
Mesh RandomMesh(uint64_t seed) {
  constexpr uint32_t kServices = 8;
  Random random(seed);
  Mesh mesh = TestMesh(OneEndpoint('a', "h1", ""), CallsA(37 + random.Uniform()));
  mesh.clients.push_back(mesh.clients[0]);
  mesh.clients[1].hosts = {4};
  mesh.clients[1].rate = 23 + random.Uniform();
  mesh.services.resize(kServices, mesh.services[0]);
  for (uint32_t id = 0; id < kServices; ++id) {
    Service& service = mesh.services[id];
    service.name = std::to_string(id);
    service.hosts = {random.Below(5)};
    if (random.Below(3) > 0) service.workers = kServices - id;
    std::vector<Step>& steps = service.endpoints[0].steps;
    for (int round = 0; round < 2; ++round) {
      steps.emplace_back(WorkStep{.median_ms = random.Uniform()});
      if (id + 1 == kServices) break;
      if (round == 1 && random.Below(2) == 0) steps.emplace_back(ReplyStep{});
      const uint32_t callee = id + 1 + random.Below(kServices - id - 1);
      CallsStep group{{{.service = callee, .count = 1 + random.Below(2), .wait = random.Below(4) > 0}}};
      group.calls[0].reuse = random.Below(2);
      if (callee + 1 < kServices && random.Below(2) == 0) group.calls.push_back({.service = callee + 1});
      steps.emplace_back(std::move(group));
    }
  }
  return mesh;
}

TEST(Reference, AgreesOnEveryCallUnderContentionAndHolds) {
  constexpr Nanos kEnd = FromSeconds(2);
  size_t compared = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const Mesh mesh = RandomMesh(seed);
    TrafficOptions options = IdealMachines();
    options.regions = {0, 1, 1, 2, 3};
    Network network(mesh, options);
    PlanTrials(mesh, network, {.on_requests = 0.007, .on_replies = 0.007});
    Held starts;
    Held replies;
    std::multiset<Flow> flows;
    const std::vector<HostRecords> hosts = Record(mesh, network, 1);
    std::map<uint32_t, Nanos> request_holds;  // by name
    for (const HostRecords& host : hosts) {
      for (const Exchange& in : host.inbound) request_holds[in.name] = in.coin.held_us * kNanosPerMicro;
    }
    for (const HostRecords& host : hosts) {
      for (const Exchange& out : host.outbound) {
        const Nanos reply_hold = (out.coin.held_us + out.reply_coin.held_us) * kNanosPerMicro;
        if (request_holds[out.name] > 0) starts[{out.service, out.start}] = request_holds[out.name];
        if (reply_hold > 0) replies[{out.service, out.start}] = reply_hold;
        flows.emplace(out.service, out.start, Micros{out.duration_us} + out.coin.held_us);
      }
    }
    Reference reference(mesh, starts, replies);
    std::multiset<Flow> expected = reference.Run(kEnd);
    const auto ends_late = [&](const Flow& flow) {
      return std::get<1>(flow) + std::get<2>(flow) >= std::min(kEnd, reference.first_tie()) / kNanosPerMicro;
    };
    std::erase_if(flows, ends_late);
    std::erase_if(expected, ends_late);
    EXPECT_TRUE(flows == expected) << seed;
    compared += flows.size();
  }
  EXPECT_GT(compared, 20'000);
}

TEST(Regions, ChangeNoTimeAndNoCoin) {
  Mesh mesh = RandomMesh(1);
  for (Service& service : mesh.services) {
    service.hosts = {0, 1, 4};
    service.prefer_local_site = false;
    service.multiplex = (&service - mesh.services.data()) % 2 == 0;
    service.handshake_turns = (&service - mesh.services.data()) % 3;
    if (service.workers) service.workers = 4 * *service.workers;
    std::vector<Step>& steps = service.endpoints[0].steps;
    std::get<WorkStep>(steps[0]).sigma = 0.7;
    if (auto* group = std::get_if<CallsStep>(&steps.back())) group->calls[0].reuse = 0.3;
    steps.emplace_back(BatchStep{.period_ms = 2});
  }
  mesh.hosts[4].sensor = ripplemap::Sensor::kConnections;
  const auto record = [&](uint64_t seed, const std::vector<uint32_t>& regions, unsigned threads) {
    Network network(mesh, {.seed = seed, .threads = threads, .regions = regions});
    EXPECT_EQ(network.threads_used(), threads);
    PlanTrials(mesh, network, {.on_requests = 0.01, .on_replies = 0.02, .share = 0.5});
    std::multiset<std::tuple<Micros, uint32_t, uint32_t, uint32_t, uint16_t, bool>> all;
    for (const HostRecords& host : Record(mesh, network, 3)) {
      for (const auto& list : {host.inbound, host.outbound}) {
        for (const auto& c : list)
          all.emplace(c.start, c.duration_us, c.service, c.peer, c.port, c.coin.marked);
      }
    }
    return std::pair(all, network.Counters().marks);
  };
  const auto whole = record(7, {}, 1);
  EXPECT_THAT(whole.second, testing::Each(testing::Gt(10)));
  EXPECT_TRUE(record(7, {0, 1, 2, 2, 3}, 1) == whole);
  EXPECT_TRUE(record(7, {0, 0, 0, 0, 1}, 2) == whole);
  EXPECT_TRUE(record(7, {0, 1, 2, 2, 3}, 4) == whole);
  EXPECT_FALSE(record(8, {}, 1) == whole);
}

}  // namespace
}  // namespace ripplemesh::sim
