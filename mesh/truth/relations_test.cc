#include "mesh/truth/relations.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>
#include <tuple>

#include "mesh/model/mesh_file.h"
#include "mesh/model/semantics.h"
#include "mesh/truth/snapshot.h"

namespace ripplemesh {
namespace {

using Claims = std::set<std::tuple<Kind, uint32_t, uint32_t>>;

// Plays each client's steps out call by call, and keeps for every moment the answers that it waited for.
class BruteForce {
 public:
  BruteForce(const Mesh& mesh, double at_s) : mesh_(mesh), at_s_(at_s) {
    for (const Client& client : mesh.clients) {
      if (client.rate == 0 && client.users == 0) continue;
      size_t moment = Add({});
      for (int run = 0; run < (client.users > 0 ? 2 : 1); ++run) moment = Play(client.steps, {}, moment).end;
    }
  }
  const Claims& claims() const { return claims_; }

 private:
  struct Moment {
    std::vector<size_t> after;
    std::optional<uint32_t> answer_of;
  };
  struct Played {
    size_t answer = 0;
    size_t end = 0;
  };

  size_t Add(Moment moment) {
    moments_.push_back(std::move(moment));
    return moments_.size() - 1;
  }
  void Claim(Kind kind, uint32_t from, uint32_t to) {
    if (from != to) claims_.emplace(kind, from, to);
  }

  Played Play(const std::vector<Step>& steps, const std::vector<uint32_t>& stack, size_t now,
              const std::vector<uint32_t>& waiting = {}) {
    std::optional<size_t> answer;
    const auto reply = [&] {
      if (!answer && !stack.empty()) answer = now = Add({{now}, stack.back()});
    };
    for (const Step& step : steps) {
      if (std::holds_alternative<ReplyStep>(step)) reply();
      if (!std::holds_alternative<CallsStep>(step)) continue;
      Moment end{{now}};
      for (const Call& call : std::get<CallsStep>(step).calls) {
        if (call.probability == 0 || !ExistsAt(call, at_s_)) continue;
        size_t last = now;
        for (uint32_t repeat = 0; repeat < call.count; ++repeat)
          last = PlayCall(call, stack, last, call.wait && !answer ? waiting : std::vector<uint32_t>());
        if (call.wait) end.after.push_back(last);
      }
      now = Add(end);
    }
    reply();
    return {answer.value_or(now), now};
  }

  // `waiting` are the services whose answers wait for the call.
  size_t PlayCall(const Call& call, std::vector<uint32_t> stack, size_t start,
                  std::vector<uint32_t> waiting) {
    for (const uint32_t service : waiting) Claim(kDepends, service, call.service);
    waiting.push_back(call.service);
    if (!stack.empty()) Claim(kCalls, stack.back(), call.service);
    if (!stack.empty() && call.wait) Claim(kWaits, stack.back(), call.service);
    for (const uint32_t ancestor : stack) Claim(kReaches, ancestor, call.service);
    for (const uint32_t ancestor : stack) {
      if (mesh_.services[ancestor].hosts == mesh_.services[stack.back()].hosts)
        Claim(kDrives, ancestor, call.service);
    }
    std::set<size_t> earlier = {start};
    while (!earlier.empty()) {
      const Moment& moment = moments_[earlier.extract(std::prev(earlier.end())).value()];
      if (moment.answer_of) Claim(kPrecedes, *moment.answer_of, call.service);
      earlier.insert(moment.after.begin(), moment.after.end());
    }
    stack.push_back(call.service);
    return Play(mesh_.services[call.service].endpoints[call.endpoint].steps, stack, start, waiting).answer;
  }

  const Mesh& mesh_;
  double at_s_;
  std::vector<Moment> moments_;
  Claims claims_;
};

constexpr uint32_t kServices = 7;
constexpr uint32_t kEndpoints = 2 * kServices;

// Endpoint n belongs to service n % kServices and calls only higher ones, so services do form cycles.
std::vector<Step> RandomSteps(uint32_t lowest, std::mt19937& random) {
  std::vector<Step> steps;
  for (uint32_t left = random() % 4; left > 0 && lowest < kEndpoints; --left) {
    if (random() % 5 == 0) steps.emplace_back(ReplyStep{});
    CallsStep group;
    group.calls.resize(1 + random() % 2);
    for (Call& call : group.calls) {
      const uint32_t target = std::max(lowest + random() % (kEndpoints - lowest), random() % kEndpoints);
      call = {.service = target % kServices, .endpoint = target / kServices};
      call.probability = random() % 8 == 0 ? 0 : 0.5;
      call.count = random() % 5 == 0 ? 2 : 1;
      call.wait = random() % 4 != 0;
      if (random() % 5 == 0) (random() % 2 == 0 ? call.from_s : call.until_s) = 10;
    }
    steps.emplace_back(group);
  }
  return steps;
}

Mesh RandomMesh(std::mt19937& random) {
  Mesh mesh{.sites = {"site"}, .hosts = {Host{}, Host{}}};
  for (uint32_t n = 0; n < kServices; ++n) mesh.services.push_back({.hosts = {n % 2}});
  for (uint32_t n = 0; n < kEndpoints; ++n) {
    mesh.services[n % kServices].endpoints.push_back({.steps = RandomSteps(n + 1, random)});
  }
  mesh.clients.push_back(
      {.hosts = {0}, .steps = RandomSteps(0, random), .rate = random() % 4 == 0 ? 0. : 1.});
  mesh.clients.push_back(
      {.hosts = {0}, .steps = RandomSteps(0, random), .arrivals = Client::Arrivals::kClosed, .users = 1});
  if (random() % 2 == 0) mesh.clients.pop_back();
  return mesh;
}

Claims AllTrue(const Relations& relations) {
  Claims claims;
  for (const Kind kind : kKinds) {
    for (uint32_t from = 0; from < kServices; ++from) {
      for (uint32_t to = 0; to < kServices; ++to) {
        if (relations.Holds(kind, from, to)) claims.emplace(kind, from, to);
      }
    }
  }
  return claims;
}

TEST(Relations, AgreeWithPlayingEveryCallOut) {
  std::mt19937 random(1);
  size_t claims = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    const Mesh mesh = RandomMesh(random);
    const double at_s = trial % 2 == 0 ? 0 : 10;
    const Claims expected = BruteForce(mesh, at_s).claims();
    ASSERT_EQ(AllTrue(Relations(Snapshot(mesh, at_s))), expected) << "trial " << trial;
    claims += expected.size();
  }
  EXPECT_GT(claims, 10000);
}

TEST(Relations, AllowADependsOnlyWhereAWorkerCanBeBlocked) {
  const auto calling = [](uint32_t service) { return CallsStep{{Call{.service = service}}}; };
  Mesh mesh{.sites = {"site"}, .hosts = {Host{}}};
  mesh.services = {{.hosts = {0}, .endpoints = {{.steps = {calling(1)}}}},
                   {.hosts = {0}, .endpoints = {{.steps = {ReplyStep{}, calling(2)}}}},
                   {.hosts = {0}, .endpoints = {{}}}};
  EXPECT_FALSE(Relations(mesh).Allows(kDepends, 0, 2));
  mesh.services[1].workers = 4;
  EXPECT_TRUE(Relations(mesh).Allows(kDepends, 0, 2));
  EXPECT_FALSE(Relations(mesh).Holds(kDepends, 0, 2));
  EXPECT_FALSE(Relations(mesh).Allows(kDepends, 2, 1));
}

TEST(Relations, FindEveryKindOfDecoy) {
  enum : uint32_t { kOrders, kAuth, kLedger, kAudit };
  const Relations relations(Snapshot(LoadMesh(SOURCE_DIR "/meshes/tiny.json"), 0));
  EXPECT_EQ(relations.Count(kCalls), 3);
  EXPECT_EQ(relations.Count(kPrecedes), 2);
  EXPECT_TRUE(relations.IsDecoy(kAuth, kLedger));    // shares a host with its caller, and precedes it
  EXPECT_TRUE(relations.IsDecoy(kLedger, kOrders));  // is called by it
  EXPECT_FALSE(relations.IsDecoy(kOrders, kAuth));
  EXPECT_FALSE(relations.IsDecoy(kLedger, kAudit));
  EXPECT_EQ(relations.DecoyCount(), 5);
}

}  // namespace
}  // namespace ripplemesh
