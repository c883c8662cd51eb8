#include "mesh/bench/agents.h"

#include <absl/random/random.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "plumbing/base/clock.h"
#include "plumbing/base/process.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

constexpr size_t kLoops = 4;
constexpr std::chrono::seconds kPatience(60);
// One process makes the handshakes of many machines, so it starts only so many at a time.
constexpr size_t kConnectingAtOnce = 64;
constexpr size_t kConnectionsPerAgent = 2;
constexpr size_t kOtherFiles = 200;
// Uplinks take this long to connect to their second collectors too.
constexpr Micros kSettling = 9 * kSecond;

// Counts as large as a busy agent's, so that the message is as long.
pb::AgentHealth HealthOf(const Catalog& catalog, HostId host, uint64_t boot) {
  constexpr uint64_t kCount = 1'000'000;
  pb::AgentHealth health;
  health.set_boot(boot);
  health.set_marking(true);
  for (const ServiceId service : catalog.ServicesOn(host)) {
    pb::AgentHealth::Instance& instance = *health.add_instances();
    instance.set_service(service);
    instance.set_port(catalog.PortsOf(service).front());
    instance.set_requests(kCount);
    instance.set_trials(kCount);
    instance.set_holds(kCount);
  }
  return health;
}

// Without this check, connections past the limit would fail and be tried again without end.
void ReserveFiles(size_t agents) {
  AllowManyOpenFiles();
  const size_t needed = agents * kConnectionsPerAgent + kOtherFiles;
  const auto allowed = static_cast<size_t>(sysconf(_SC_OPEN_MAX));
  if (needed > allowed) {
    throw Error("{} agents need {} open files, and `ulimit -Hn` allows {}", agents, needed, allowed);
  }
}

}  // namespace

double Agents::Tally::Milliseconds(double quantile) const {
  if (latencies.empty()) return 0;
  return static_cast<double>(latencies[static_cast<size_t>(quantile * (latencies.size() - 1))]) /
         kMillisecond;
}

Agents::Agents(const Testbed& testbed, const Catalog& catalog, const std::string& prefix, HostId first,
               HostId end)
    : boot_(absl::Uniform<uint64_t>(absl::BitGen())), agents_(end - first), loops_(kLoops) {
  ReserveFiles(agents_.size());
  pb::Config config = testbed.client_config();
  config.mutable_agent();
  for (HostId host = 0; host < agents_.size(); ++host) {
    const std::string& name = agents_[host].name = prefix + catalog.host(first + host).name();
    agents_[host].site = testbed.SiteOf(first + host);
    auto sites = DialCollectors(config, testbed.Issue({Role::kAgent, name}));
    uplinks_.push_back(
        std::make_unique<Uplink>(loops_[host % kLoops], name, sites.at(site(host)), Listen(host)));
    agents_[host].health = HealthOf(catalog, first + host, boot_);
    if (host >= kConnectingAtOnce) WaitForConnections(host - kConnectingAtOnce);
  }
  WaitForConnections(agents_.size());
  health_reports_.emplace(kSecond, [this](const std::stop_token&) { ReportHealth(); });
  SleepFor(kSettling);
  TakeTally();
}

void Agents::ReportHealth() {
  for (HostId host = 0; host < agents_.size(); ++host) uplinks_[host]->SetHealth(agents_[host].health);
}

void Agents::WaitForConnections(size_t count) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait_for(lock, kPatience, [&] { return connected_ >= count; })) {
    throw Error("only {} of {} agents could connect; {}", connected_, agents_.size(), last_failure_);
  }
}

Uplink::Listener Agents::Listen(HostId host) {
  return {
      .on_acknowledged = [this, host](uint64_t batches, Micros) { OnAcknowledged(agents_[host], batches); },
      .on_plan =
          [this, host](const pb::HostPlan& plan) {
            const std::scoped_lock lock(mutex_);
            new_plans_[host] = plan;
          },
      .on_failure =
          [this](const std::string& collector, const std::string& why) {
            const std::scoped_lock lock(mutex_);
            ++tally_.failovers;
            ++tally_.failovers_by_cause[why.substr(0, why.find_first_of(":;"))];
            last_failure_ = fmt::format("the last failure was at {}: {}", collector, why);
          }};
}

void Agents::OnAcknowledged(Agent& agent, uint64_t batches) {
  const Micros now = SystemClock().Steady();
  const std::scoped_lock lock(mutex_);
  connected_ += !std::exchange(agent.connected, true);
  for (; agent.acknowledged < batches; ++agent.acknowledged, agent.in_flight.pop_front()) {
    const InFlight& batch = agent.in_flight.front();
    tally_.records += batch.records;
    if (agent.timed) tally_.latencies.push_back(now - batch.since);
    load_in_flight_ -= batch.records + 1;
  }
  changed_.notify_one();
}

void Agents::Send(const SpanFeed& feed, SpanId span, const std::function<Micros(Micros)>& wait) {
  sent_.push_back({span, feed.digests});
  for (const SpanFeed::Part& part : feed.parts) {
    const Micros due = wait(part.due);
    BatchHeader header{.piece = {span, name(part.host), boot_}, .index = part.index, .sensor = part.sensor};
    if (part.sealed) header.seal.emplace();
    {
      const std::scoped_lock lock(mutex_);
      agents_[part.host].in_flight.push_back({due, part.records.counts.records()});
      tally_.sender_late = std::max(tally_.sender_late, SystemClock().Steady() - due);
      load_in_flight_ += part.records.counts.records() + 1;
    }
    uplinks_[part.host]->Send(AssembleBatch(header, part.records));
  }
}

// Latency counts from when a batch was due, so a sender that falls behind can't hide a wait.
void Agents::SendPaced(const SpanFeed& feed, SpanId span, Micros start, Micros length) {
  Send(feed, span, [&](Micros into_span) {
    const Micros due = start + into_span * length / kSpanLength;
    std::this_thread::sleep_for(std::chrono::microseconds(due - SystemClock().Steady()));
    return due;
  });
}

void Agents::SendFlatOut(const SpanFeed& feed, SpanId span) {
  Send(feed, span, [&](Micros) {
    WaitForRoom(feed.records);
    return SystemClock().Steady();
  });
}

void Agents::WaitForRoom(uint64_t window) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait_for(lock, kPatience, [&] { return load_in_flight_ <= window; })) {
    throw Error("acknowledgements have stopped; {}", last_failure_);
  }
}

Agents::Tally Agents::TakeTally() {
  std::unique_lock lock(mutex_);
  Tally tally = std::exchange(tally_, {});
  lock.unlock();
  std::ranges::sort(tally.latencies);
  return tally;
}

void Agents::StopTiming(const std::string& site) {
  const std::scoped_lock lock(mutex_);
  for (Agent& agent : agents_) agent.timed &= agent.site != site;
}

std::vector<pb::HostPlan> Agents::TakeNewPlans() {
  const std::scoped_lock lock(mutex_);
  std::vector<pb::HostPlan> plans;
  for (auto& [host, plan] : std::exchange(new_plans_, {})) plans.push_back(std::move(plan));
  return plans;
}

}  // namespace ripplemesh::bench
