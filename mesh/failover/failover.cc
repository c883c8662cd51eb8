#include "mesh/failover/failover.h"

#include <algorithm>
#include <array>
#include <csignal>
#include <map>
#include <random>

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
constexpr Micros kLongestRest = 2 * kSecond;
constexpr const char* kLabel = "fault";
// Taken in turn, each killed and then frozen.
constexpr std::array<std::string_view, 6> kVictims = {"leader", "collector", "follower",
                                                      "leader", "collector", "detector"};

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
  Failovers(Testbed& testbed, Agents& agents, uint64_t seed)
      : testbed_(testbed), agents_(agents), random_(seed), catalog_(testbed.Connect()->GetCatalog()) {}

  Json Run(int faults) {
    SleepFor(kWarmUp);
    for (int fault = 0; fault < faults; ++fault) {
      SleepFor(static_cast<Micros>(random_() % kLongestRest));
      Inflict(kVictims[fault / 2 % kVictims.size()], fault % 2 == 0 ? SIGKILL : SIGSTOP);
    }
    Json result;
    for (const auto& [kind, seconds] : publishing_)
      result[kind] = {{"acknowledgements", Summarize(acknowledgements_[kind])},
                      {"publishing", Summarize(seconds)}};
    return result;
  }

 private:
  std::vector<std::string> PickMachine(std::string_view victim) {
    const std::string leader = testbed_.Connect()->GetStatus().leader();
    std::vector<std::string> names;
    for (const pb::Cluster::Node& node : testbed_.started()) {
      const bool controls = node.role() == "controller";
      if ((controls ? node.name() == leader ? "leader" : "follower" : node.role()) == victim)
        names.push_back(node.name());
    }
    if (names.empty()) throw Error("the cluster has no {}", victim);
    const std::string name = names[random_() % names.size()];
    if (victim != "leader" && victim != "follower") return {name};
    // The worst case is a machine on which etcd leads too.
    const pb::Config config = LoadConfig(NodeConfigFile(testbed_.folder(), name));
    const std::string member =
        EtcdClient(config.etcd_members(), LoadCredentials(config.etcd_tls()), kMinute).LeadingMember();
    if (member.empty()) throw Error("etcd has no leader before the fault");
    return {name, member};
  }

  // A new client knows nothing of earlier versions, or of which controller is down.
  void Publish() {
    const std::string value = std::to_string(random_());
    (*catalog_.mutable_services(0)->mutable_labels())[kLabel] = value;
    const std::unique_ptr<Control> client = testbed_.Connect();
    client->ApplyCatalog(catalog_);
    for (const Micros deadline = SystemClock().Steady() + kMinute; SystemClock().Steady() < deadline;
         SleepFor(kPollPause)) {
      const auto map = client->GetMap(kNewestVersion);
      if (map->version() < highest_)
        throw Error("version {} was read after version {}", map->version(), highest_);
      highest_ = map->version();
      const auto& labels = map->catalog().services(0).labels();
      if (labels.contains(kLabel) && labels.at(kLabel) == value) return;
    }
    throw Error("nothing was published for a minute");
  }

  void Inflict(std::string_view victim, int signal) {
    const std::vector<std::string> machine = PickMachine(victim);
    agents_.TakeTally();
    const Micros start = SystemClock().Steady();
    for (const std::string& node : machine) testbed_.SignalMachine(node, signal);
    Publish();
    const double publishing = Seconds(SystemClock().Steady() - start);
    SleepFor(start + kShortestFault - SystemClock().Steady());
    // A batch that is still waiting now is acknowledged after the revival, so that is timed too.
    testbed_.Revive(machine);
    const double acknowledgements = agents_.TakeTally().Milliseconds(1) * kMillisecond / kSecond;

    const std::string kind = fmt::format("{}_{}", victim, signal == SIGKILL ? "killed" : "frozen");
    fmt::print(stderr, "{}: longest wait of a batch {:.2f} s, published after {:.2f} s\n", kind,
               acknowledgements, publishing);
    for (const std::string& key : {kind, std::string("all")}) {
      acknowledgements_[key].push_back(acknowledgements);
      publishing_[key].push_back(publishing);
    }
  }

  Testbed& testbed_;
  Agents& agents_;
  std::mt19937_64 random_;
  pb::Catalog catalog_;
  uint32_t highest_ = 0;
  std::map<std::string, std::vector<double>> acknowledgements_;
  std::map<std::string, std::vector<double>> publishing_;
};

}  // namespace

Json BenchFailover(const FailoverOptions& options) {
  return RunBesidePipeline(options.pipeline, [&](Testbed& testbed, Agents& agents) {
    return Failovers(testbed, agents, options.pipeline.traffic.seed).Run(options.faults);
  });
}

}  // namespace ripplemesh::bench
