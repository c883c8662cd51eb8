#include "roles/agent/owners/process_tree.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "plumbing/base/kernel_clocks.h"

namespace ripplemap {
namespace {

constexpr uint64_t kNetwork = 1;

ListenerRecord Port(uint16_t port) { return {.port = port}; }
ListenerRecord Socket(uint16_t port) { return {*Address::Parse("10.0.0.1"), port}; }

// Processes are numbered from 1, and all have the same executable.
class ProcessTreeTest : public testing::Test {
 protected:
  enum How : uint8_t { kFork, kExec };

  uint64_t Run(ProcessView view, uint64_t parent = 0, How how = kExec) {
    const uint64_t task = views_.size() + 1;
    std::vector<ProcessFacts> lineage = lineages_[parent];
    const ProcessFacts above = parent == 0 ? ProcessFacts{} : lineage[0];
    const ProcessFacts facts = {.id = {.task = task,
                                       .started_ns = static_cast<uint64_t>(now_ * kNanosPerMicro),
                                       .execs = above.id.execs + (how == kExec ? 1 : 0)},
                                .execs_at_fork = above.id.execs,
                                .stack = how == kExec ? task : above.stack};
    lineage.insert(lineage.begin(), facts);
    lineages_[task] = lineage;
    views_[task] = std::move(view);
    if (parent != 0 && how == kExec) views_[parent].children.push_back(facts.id);
    return task;
  }
  ProcessTree::Handle Call(uint64_t task) { return tree_.Add(lineages_[task], kNetwork, {}, now_); }
  ProcessTree::Handle Answer(uint64_t task, uint16_t port, uint16_t name = 0) {
    return tree_.Add(lineages_[task], kNetwork, Alias(Socket(port), Socket(name == 0 ? port : name)), now_);
  }
  std::string OwnerAfter(Micros time, const ProcessTree::Handle& process) {
    now_ += time;
    const std::optional<ProcessTree::Owner> owner = tree_.OwnerOf(process, now_);
    tree_.Prune();
    if (!owner) return "unknown";
    std::set<uint16_t> ports;
    for (const ListenerRecord& listener : owner->listeners) ports.insert(listener.port);
    return fmt::format("{}:{}", owner->command, fmt::join(ports, ","));
  }

  Micros now_ = kHour;
  std::map<uint64_t, std::vector<ProcessFacts>> lineages_;
  std::map<uint64_t, ProcessView> views_;
  std::set<uint64_t> ended_;
  ProcessTree tree_{[this](const ProcessId& id, uint64_t) {
    return ended_.contains(id.task) ? std::nullopt : std::optional(views_.at(id.task));
  }};
};

TEST_F(ProcessTreeTest, AnIdleUdpPortCountsOnlyIfItOutlastsACall) {
  const uint64_t server =
      Run({.command = "statsd", .listeners = {Port(8080)}, .idle_udp_ports = {8125, 20001}});
  const ProcessTree::Handle process = Answer(server, 8080);
  EXPECT_EQ(tree_.OwnerOf(process, now_).value().idle_udp_ports, std::set<uint16_t>());
  views_[server].idle_udp_ports = {8125, 20002};
  EXPECT_EQ(tree_.OwnerOf(process, now_ + 5 * kSecond).value().idle_udp_ports, std::set<uint16_t>{8125});
}

TEST_F(ProcessTreeTest, ASupervisorDoesNotOwnThePortThatItOpenedForAChild) {
  const uint64_t supervisor = Run({.command = "supervisord", .listeners = {Port(8001)}});
  const uint64_t wiki = Run({.command = "wiki", .listeners = {Port(8001)}}, supervisor);
  const uint64_t job = Run({.command = "job"}, supervisor);
  const ProcessTree::Handle caller = Call(job);
  ended_.insert(job);
  EXPECT_EQ(OwnerAfter(kSecond, caller), "unknown") << "the child has yet to send anything";
  EXPECT_EQ(OwnerAfter(kMinute, Call(supervisor)), "unknown");
  EXPECT_EQ(OwnerAfter(kSecond, Answer(wiki, 8001)), "wiki:8001");
  EXPECT_EQ(OwnerAfter(kSecond, caller), "job:");
  EXPECT_EQ(OwnerAfter(kSecond, Call(supervisor)), "supervisord:");
}

TEST_F(ProcessTreeTest, ADrainingWorkerKeepsThePortThatItStillServes) {
  const ProcessView both = {.command = "nginx", .listeners = {Port(8001), Port(8002)}};
  const uint64_t master = Run(both);
  const uint64_t worker = Run(both, master, kFork);
  const ProcessTree::Handle draining = Answer(worker, 8002);
  views_[master].listeners = {Port(8001)};
  views_[worker] = {.command = "nginx", .served = {Socket(8002)}};
  EXPECT_EQ(OwnerAfter(kMinute, draining), "nginx:8001,8002");
  views_[worker].served.clear();
  EXPECT_EQ(OwnerAfter(kMinute, draining), "nginx:8001");
}

TEST_F(ProcessTreeTest, ARedirectedPortStaysWithTheProcessThatAnsweredUnderIt) {
  const uint64_t site = Run({.command = "site", .listeners = {Port(8080)}});
  const ProcessTree::Handle old = Answer(site, 8080, 80);
  EXPECT_EQ(OwnerAfter(kMinute, old), "site:80,8080");
  ended_.insert(site);
  EXPECT_EQ(OwnerAfter(kSecond, Call(Run({.command = "builds", .listeners = {Port(8080)}}))), "builds:8080");
}

TEST_F(ProcessTreeTest, AndIsLostWhenItLeadsElsewhere) {
  const ProcessTree::Handle old = Answer(Run({.command = "old", .listeners = {Port(8080)}}), 8080, 80);
  const ProcessTree::Handle next = Answer(Run({.command = "next", .listeners = {Port(8081)}}), 8081, 80);
  EXPECT_EQ(OwnerAfter(kSecond, old), "old:80,8080");
  EXPECT_EQ(OwnerAfter(kMinute, old), "old:8080");
  EXPECT_EQ(OwnerAfter(kMinute, next), "next:80,8081");
}

TEST_F(ProcessTreeTest, AForkedWorkerKeepsTheNameThatItGaveItself) {
  const uint64_t server = Run({.command = "shop", .listeners = {Port(8001)}});
  EXPECT_EQ(OwnerAfter(kSecond, Call(Run({.command = "mailer"}, server, kFork))), "mailer:8001");
}

TEST_F(ProcessTreeTest, APoolOnAUnixSocketIsNotThePoolOnTheServersPort) {
  const uint64_t master = Run({.command = "fpm", .listeners = {Port(9000)}, .listens_on_unix = true});
  EXPECT_EQ(OwnerAfter(kSecond, Call(Run({.command = "fpm", .listens_on_unix = true}, master, kFork))),
            "fpm:");
}

}  // namespace
}  // namespace ripplemap
