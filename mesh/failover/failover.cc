#include "mesh/failover/failover.h"

#include <algorithm>
#include <array>
#include <csignal>
#include <functional>
#include <map>
#include <random>

#include "mesh/failover/firewall.h"
#include "plumbing/base/clock.h"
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
constexpr Micros kShortestRest = kSecond;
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
  Failovers(Testbed& testbed, Agents& agents, Firewall* firewall, uint64_t seed)
      : testbed_(testbed),
        agents_(agents),
        firewall_(firewall),
        random_(seed),
        catalog_(testbed.Connect()->GetCatalog()) {}

  Json Run(int faults) {
    SleepFor(kWarmUp);
    const size_t harms = kHarms.size() - (firewall_ == nullptr ? 1 : 0);
    for (int fault = 0; fault < faults; ++fault) {
      agents_.TakeTally();
      SleepFor(kShortestRest + static_cast<Micros>(random_() % kSpanLength));
      acknowledgements_["no_fault"].push_back(LongestWait());
      Inflict(kVictims[fault / harms % kVictims.size()], kHarms[fault % harms]);
    }
    Json result = {{"no_fault", {{"acknowledgements", Summarize(acknowledgements_["no_fault"])}}}};
    for (const auto& [kind, seconds] : publishing_)
      result[kind] = {{"acknowledgements", Summarize(acknowledgements_[kind])},
                      {"publishing", Summarize(seconds)}};
    return result;
  }

 private:
  double LongestWait() { return agents_.TakeTally().Milliseconds(1) * kMillisecond / kSecond; }

  const pb::Cluster::Node& Pick(const std::function<bool(const pb::Cluster::Node&)>& fits) {
    std::vector<const pb::Cluster::Node*> nodes;
    for (const pb::Cluster::Node& node : testbed_.started()) {
      if (fits(node)) nodes.push_back(&node);
    }
    if (nodes.empty()) throw Error("the cluster has no node to strike");
    return *nodes[random_() % nodes.size()];
  }

  std::vector<std::string> PickMachine(std::string_view victim) {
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
  void Publish() {
    const std::string value = std::to_string(random_());
    (*catalog_.mutable_services(0)->mutable_labels())[kLabel] = value;
    const std::unique_ptr<Control> client = testbed_.Connect();
    client->ApplyCatalog(catalog_);
    for (const Micros deadline = SystemClock().Steady() + kMinute; SystemClock().Steady() < deadline;
         SleepFor(kPollPause)) {
      if (client->ListVersions(kNewestVersion, 1).versions(0).version() == highest_) continue;
      const auto map = client->GetMap(kNewestVersion);
      if (map->version() < highest_)
        throw Error("version {} was read after version {}", map->version(), highest_);
      highest_ = map->version();
      const auto& labels = map->catalog().services(0).labels();
      if (labels.contains(kLabel) && labels.at(kLabel) == value) return;
    }
    throw Error("nothing was published for a minute");
  }

  void Inflict(std::string_view victim, std::string_view harm) {
    const std::vector<std::string> machine = PickMachine(victim);
    agents_.TakeTally();
    const Micros start = SystemClock().Steady();
    if (harm == "cut") {
      firewall_->Cut(machine);
    } else {
      for (const std::string& node : machine)
        testbed_.SignalMachine(node, harm == "killed" ? SIGKILL : SIGSTOP);
    }
    Publish();
    const double publishing = Seconds(SystemClock().Steady() - start);
    SleepFor(start + kShortestFault - SystemClock().Steady());
    // A batch that is still waiting now is acknowledged after the revival, so that is timed too.
    if (harm == "cut") Firewall::Heal();
    testbed_.Revive(machine);
    const double acknowledgements = LongestWait();

    const std::string kind = fmt::format("{}_{}", victim, harm);
    fmt::print(stderr, "{} ({}): longest wait of a batch {:.2f} s, published after {:.2f} s\n", kind,
               fmt::join(machine, " "), acknowledgements, publishing);
    for (const std::string& key : {kind, std::string("all")}) {
      acknowledgements_[key].push_back(acknowledgements);
      publishing_[key].push_back(publishing);
    }
  }

  Testbed& testbed_;
  Agents& agents_;
  Firewall* firewall_;
  std::mt19937_64 random_;
  pb::Catalog catalog_;
  uint32_t highest_ = 0;
  std::map<std::string, std::vector<double>> acknowledgements_;
  std::map<std::string, std::vector<double>> publishing_;
};

}  // namespace

Json BenchFailover(const FailoverOptions& options) {
  PipelineOptions pipeline = options.pipeline;
  const auto firewall = options.cuts ? std::make_unique<Firewall>() : nullptr;
  if (firewall) pipeline.cluster.wrap = std::bind_front(&Firewall::CommandAs, firewall.get());
  return RunBesidePipeline(pipeline, [&](Testbed& testbed, Agents& agents) {
    return Failovers(testbed, agents, firewall.get(), pipeline.traffic.seed).Run(options.faults);
  });
}

}  // namespace ripplemesh::bench
