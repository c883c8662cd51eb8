#include "tests/owners/fixture.h"

#include <absl/strings/str_split.h>

#include <csignal>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {

OwnersTest::OwnersTest() {
  Start(kOtherHost, "echo 7001 7002 7003 7004 7005");
  ShellIn(kOtherHost, "until ss -Hltn | grep -q :7005; do sleep 0.02; done");
}

OwnersTest::~OwnersTest() {
  for (const Process& process : processes_) process.Signal(SIGKILL);
  for (const std::string& name : containers_) RunProgram({"ip", "netns", "delete", name});
}

Process& OwnersTest::Start(const std::string& node, const std::string& arguments) {
  std::vector<std::string> command = {"unshare", "--uts", "/usr/bin/python3",
                                      SOURCE_DIR "/tests/owners/layouts.py"};
  for (const auto word : absl::StrSplit(arguments, ' ')) command.emplace_back(word);
  return processes_.emplace_back(Process::Options{.arguments = ripplemesh::CommandOnNetworkOf(node, command),
                                                  .log = "/run/layouts.log"});
}

void OwnersTest::StartAgent(const Datapath::Options& options) {
  owners_.reset();
  translations_.reset();
  datapath_.emplace(options);
  translations_.emplace(programs().object(), [this](const Event& event) {
    events_.push_back(event);
    if (event.kind == kEventRequest && event.side == kSideOutbound) {
      calls_[event.tuple.server_port].push_back(event.detail);
    }
  });
  owners_.emplace(programs().object(), *translations_);
}

void OwnersTest::AddContainer(const std::string& name, const std::string& address, bool bridged) {
  RunProgram({"ip", "netns", "add", name});
  containers_.insert(name);
  ShellIn(kHost,
          "echo 1 >/proc/sys/net/ipv4/ip_forward; ip link add docker0 up type bridge && "
          "ip address add 172.17.0.1/16 dev docker0; true");
  ShellIn(kHost, fmt::format("ip link add to-{0} {1} type veth peer name eth0 netns {0}", name,
                             bridged ? "master docker0" : ""));
  if (datapath_) ripplemesh::VisitNode(kHost, [&] { interfaces().Poll(); });
  ShellIn(kHost, fmt::format("ip link set to-{} up", name));
  if (!bridged) ShellIn(kHost, fmt::format("ip route add {} dev to-{}", address, name));
  ShellIn(name, fmt::format("ip link set lo up && ip link set eth0 up && ip address add {}/16 dev eth0 && "
                            "ip route add default via 172.17.0.1",
                            address));
}

void OwnersTest::RemoveContainer(const std::string& name) {
  ShellIn(kHost, "ip link delete to-" + name);
  RunProgram({"ip", "netns", "delete", name});
  containers_.erase(name);
}

void OwnersTest::AddNatRule(const std::string& hook, const std::string& rule) {
  ShellIn(kHost, fmt::format("nft 'table inet nat {{ chain {0} {{ type nat hook {0} priority 0; {1}; }}; }}'",
                             hook, rule));
}

std::set<std::string> OwnersTest::Requests(Side side) {
  std::set<std::string> ends;
  for (const Event& event : events_) {
    if (event.kind != kEventRequest || event.side != side) continue;
    ends.insert(fmt::format("{} to {}:{}", FromWire(event.tuple.client).ToString(),
                            FromWire(event.tuple.server).ToString(), event.tuple.server_port));
  }
  return ends;
}

size_t OwnersTest::Count(EventKind kind, Side side) const {
  return std::ranges::count_if(events_,
                               [&](const Event& event) { return event.kind == kind && event.side == side; });
}

void OwnersTest::ReadEvents() {
  for (Event event : datapath_->Events()) {
    owners_->Attribute(event);
    translations_->Add(event);
  }
}

bool OwnersTest::WatchUntil(const std::function<bool()>& done) {
  if (!datapath_) StartAgent();
  for (const Micros end = MonotonicNow() + 20 * kSecond; MonotonicNow() < end; SleepFor(10 * kMillisecond)) {
    ReadEvents();
    translations_->Poll(MonotonicNow());
    owners_->Poll();
    if (done()) return true;
  }
  return false;
}

void OwnersTest::WatchFor(Micros duration) {
  WatchUntil([end = MonotonicNow() + duration] { return MonotonicNow() > end; });
  ReadEvents();
  translations_->Flush();
}

std::string OwnersTest::Describe(const OwnerRecord* owner) {
  if (owner == nullptr) return "unknown";
  std::set<std::string> ports;
  for (const ListenerRecord& listener : owner->listeners) {
    ports.insert(fmt::format("{}{}", listener.port, listener.udp ? "/udp" : ""));
  }
  return fmt::format("{}:{}", owner->command, fmt::join(ports, ","));
}

std::set<std::string> OwnersTest::CallersOf(uint16_t port) {
  std::set<std::string> callers;
  for (const uint32_t id : calls_[port]) callers.insert(Describe(owners_->Caller(id)));
  return callers;
}

testing::AssertionResult OwnersTest::IsCalledBy(uint16_t port, const std::string& owner) {
  constexpr size_t kEnoughCalls = 5;
  std::set<std::string> callers;
  const auto right = [&] {
    callers = CallersOf(port);
    if (callers.size() > 1) callers.erase("unknown");
    return calls_[port].size() >= kEnoughCalls && callers == std::set{owner};
  };
  if (WatchUntil(right)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "the callers are " << testing::PrintToString(callers);
}

const OwnerRecord* OwnersTest::LastCallerOf(uint16_t port) {
  return WatchUntil([&] { return !calls_[port].empty(); }) ? owners_->Caller(calls_[port].back()) : nullptr;
}

}  // namespace ripplemap
