#include "mesh/failover/failover.h"

#include <algorithm>
#include <array>
#include <csignal>
#include <functional>
#include <map>
#include <random>
#include <thread>

#include "formats/records/seal_time.h"
#include "mesh/bench/observer.h"
#include "mesh/failover/firewall.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/stop_signal.h"
#include "plumbing/config/config.h"
#include "roles/cluster/setup.h"
#include "roles/etcd/client.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;
using Json = nlohmann::ordered_json;

constexpr Micros kWarmUp = 40 * kSecond;  // for the mapper's state to grow
constexpr Micros kPollPause = 50 * kMillisecond;
// Every agent sends some batch in this time.
constexpr Micros kShortestFault = kSpanLength + kSecond;
constexpr const char* kLabel = "fault";
// Each in turn suffers each harm.
constexpr std::array<std::string_view, 4> kVictims = {"leader", "follower", "leader", "collector"};
constexpr std::array<std::string_view, 3> kHarms = {"killed", "frozen", "cut"};

double Seconds(Micros duration) { return static_cast<double>(duration) / kSecond; }

Json Summarize(std::vector<double> seconds) {
  std::ranges::sort(seconds);
  const auto quantile = [&](double share) {
    return seconds[static_cast<size_t>(share * static_cast<double>(seconds.size()))];
  };
  return {{"faults", seconds.size()},
          {"median_s", quantile(0.5)},
          {"p99_s", quantile(0.99)},
          {"max_s", seconds.back()}};
}

class Failovers {
 public:
  // Without a firewall there are no cuts.
  Failovers(const FailoverOptions& options, Testbed& testbed, Agents& agents, Firewall* firewall)
      : options_(options),
        testbed_(testbed),
        agents_(agents),
        firewall_(firewall),
        random_(options.pipeline.traffic.seed) {}

  Json Run() {
    if (!options_.collectors_only) {
      catalog_ = testbed_.Connect()->GetCatalog();
      SleepFor(kWarmUp);
    }
    const size_t harms = kHarms.size() - (firewall_ == nullptr ? 1 : 0);
    for (int fault = 0; fault < options_.faults; ++fault) {
      Inflict(options_.collectors_only ? "collector" : kVictims[fault / harms % kVictims.size()],
              kHarms[fault % harms]);
    }
    Json result;
    for (const auto& [kind, seconds] : acknowledgements_)
      result[kind]["acknowledgements"] = Summarize(seconds);
    for (const auto& [kind, seconds] : publishing_) result[kind]["publishing"] = Summarize(seconds);
    return result;
  }

 private:
  static double LongestWait(const Agents::Tally& tally) {
    return tally.Milliseconds(1) * kMillisecond / kSecond;
  }

  // Most batches are sent together at the end of a span, which is the worst moment for a fault.
  void RestUntilBatchesFlow() {
    agents_.TakeTally();
    SleepFor(kSpanLength);
    acknowledgements_["no_fault"].push_back(LongestWait(agents_.TakeTally()));
    SleepFor(kSealSpread);
    agents_.TakeTally();
    do {
      if (!SleepFor(kMillisecond, stop_)) throw Error("interrupted");
    } while (agents_.TakeTally().latencies.empty());
    SleepFor(static_cast<Micros>(random_() % (kSealSpread / 2)));
  }

  const pb::Cluster::Node& Pick(const std::function<bool(const pb::Cluster::Node&)>& fits) {
    std::vector<const pb::Cluster::Node*> nodes;
    for (const pb::Cluster::Node& node : testbed_.started()) {
      if (fits(node)) nodes.push_back(&node);
    }
    if (nodes.empty()) throw Error("the cluster has no node to strike");
    return *nodes[random_() % nodes.size()];
  }

  std::vector<std::string> PickMachine(std::string_view victim) {
    if (options_.collectors_only) return {Pick([](const auto&) { return true; }).name()};
    const std::string leader = testbed_.Connect()->GetStatus().leader();
    const pb::Cluster::Node& controller = Pick([&](const auto& node) {
      return node.role() == "controller" && (node.name() == leader) == (victim == "leader");
    });
    std::vector<std::string> machine;
    for (const char* role : {"collector", "detector"}) {
      machine.push_back(Pick([&](const auto& node) {
                          return node.role() == role && node.site() == controller.site();
                        }).name());
    }
    if (victim == "collector") return machine;
    // The worst case is a machine on which etcd leads too.
    const pb::Config config = LoadConfig(NodeConfigFile(testbed_.folder(), controller.name()));
    const std::string member =
        EtcdClient(config.etcd_members(), LoadCredentials(config.etcd_tls()), kMinute).LeadingMember();
    if (member.empty()) throw Error("etcd has no leader before the fault");
    machine.insert(machine.end(), {controller.name(), member});
    return machine;
  }

  // A new client knows nothing of earlier versions, or of which controller is down.
  // Returns when its change was confirmed.
  Micros Publish() {
    const std::string value = std::to_string(random_());
    (*catalog_.mutable_services(0)->mutable_labels())[kLabel] = value;
    const std::unique_ptr<Control> client = testbed_.Connect();
    client->ApplyCatalog(catalog_);
    const Micros applied_at = SystemClock().Steady();
    for (const Micros deadline = SystemClock().Steady() + kMinute; SystemClock().Steady() < deadline;
         SleepFor(kPollPause)) {
      if (client->ListVersions(kNewestVersion, 1).versions(0).version() == highest_) continue;
      const auto map = client->GetMap(kNewestVersion);
      if (map->version() < highest_)
        throw Error("version {} was read after version {}", map->version(), highest_);
      highest_ = map->version();
      const auto& labels = map->catalog().services(0).labels();
      if (labels.contains(kLabel) && labels.at(kLabel) == value) return applied_at;
    }
    throw Error("nothing was published for a minute");
  }

  void Inflict(std::string_view victim, std::string_view harm) {
    const std::vector<std::string> machine = PickMachine(victim);
    RestUntilBatchesFlow();
    const Micros start = SystemClock().Steady();
    if (harm == "cut") {
      firewall_->Cut(machine);
    } else {
      for (const std::string& node : machine)
        testbed_.SignalMachine(node, harm == "killed" ? SIGKILL : SIGSTOP);
    }
    const std::string kind = fmt::format("{}_{}", victim, harm);
    fmt::print(stderr, "{} ({})\n", kind, fmt::join(machine, " "));
    if (!options_.collectors_only) {
      const double applying = Seconds(Publish() - start);
      const double publishing = Seconds(SystemClock().Steady() - start);
      fmt::print(stderr, "  a change was confirmed after {:.2f} s, and read after {:.2f} s\n", applying,
                 publishing);
      for (const std::string& key : {kind, std::string("all")}) publishing_[key].push_back(publishing);
    }
    SleepFor(start + kShortestFault - SystemClock().Steady());
    // A batch that is still waiting now is acknowledged after the revival, so that is timed too.
    if (harm == "cut") Firewall::Heal();
    testbed_.Revive(machine);
    const Agents::Tally tally = agents_.TakeTally();
    fmt::print(stderr, "  a batch waited {:.2f} s; the sender was {:.2f} s late, and agents moved {} times\n",
               LongestWait(tally), Seconds(tally.sender_late), tally.failovers);
    for (const std::string& key : {kind, std::string("all")})
      acknowledgements_[key].push_back(LongestWait(tally));
  }

  const FailoverOptions& options_;
  Testbed& testbed_;
  Agents& agents_;
  Firewall* firewall_;
  const std::stop_token stop_ = StopOnSignal();
  std::mt19937_64 random_;
  pb::Catalog catalog_;
  uint32_t highest_ = 0;
  std::map<std::string, std::vector<double>> acknowledgements_;
  std::map<std::string, std::vector<double>> publishing_;
};

Json RunBesideReplay(PipelineOptions options, const Meanwhile& meanwhile) {
  const Cores cores(options.cores);
  Traffic traffic(options.traffic);
  traffic.StartTrialsEverywhere();
  const SpanFeed feed = EncodeFeed(traffic.NextRecords());
  options.cluster.roles = {"collector"};
  Testbed testbed(options.cluster, traffic.catalog(), cores);
  Agents agents(testbed, traffic.catalog(), "");
  Json result = {{"seed", options.traffic.seed},
                 {"requests_per_s", feed.requests / Seconds(kSpanLength)},
                 {"connections_per_s", feed.connections / Seconds(kSpanLength)},
                 {"records_per_s", feed.records / Seconds(kSpanLength)}};
  {
    const std::jthread sender([&](const std::stop_token& stop) {
      const Micros offset = SystemClock().Steady() - SystemClock().Now();
      for (SpanId span = SpanOf(SystemClock().Now()) + 1; !stop.stop_requested(); ++span)
        agents.SendPaced(feed, span, SpanStart(span) + offset, kSpanLength);
    });
    result.update(meanwhile(testbed, agents));
  }
  agents.Drain();
  result["records_verified"] = Observer(testbed).Verify(agents);
  return result;
}

}  // namespace

Json BenchFailover(const FailoverOptions& options) {
  PipelineOptions pipeline = options.pipeline;
  const auto firewall = options.cuts ? std::make_unique<Firewall>() : nullptr;
  if (firewall) pipeline.cluster.wrap = std::bind_front(&Firewall::CommandAs, firewall.get());
  const Meanwhile faults = [&](Testbed& testbed, Agents& agents) {
    return Failovers(options, testbed, agents, firewall.get()).Run();
  };
  return options.collectors_only ? RunBesideReplay(pipeline, faults) : RunBesidePipeline(pipeline, faults);
}

}  // namespace ripplemesh::bench
