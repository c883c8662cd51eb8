#include "tests/agent/rig/rig.h"

#include <algorithm>

#include "engine/budget/trial.h"
#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "plumbing/config/yaml.h"
#include "plumbing/pki/authority.h"
#include "tests/main/progress.h"

namespace ripplemap {
namespace {

// Long enough for a refusal after a stall of the machine to lapse.
constexpr Micros kPatience = 45 * kSecond;
const std::string kCollectorAddress = fmt::format("127.0.0.1:{}", Rig::kCollectorPort);

void WriteConfig(const std::filesystem::path& folder, const Credentials& credentials,
                 const pb::AgentConfig& agent) {
  WriteFile(folder / "authority", credentials.authority);
  WriteFile(folder / "certificate", credentials.certificate);
  WriteFile(folder / "key", credentials.key, kSecretFile);
  pb::Config config;
  ParseYaml(
      fmt::format(
          "{{name: server, site: here, data_dir: data, collectors: [{{name: c, site: here, address: '{}'}}],"
          " tls: {{authority: authority, certificate: certificate, key: key}}}}",
          kCollectorAddress),
      "rig", config);
  *config.mutable_agent() = agent;
  WriteFile(folder / "config.yaml", ToYaml(config));
}

bool ComesTrue(const std::function<bool()>& condition) {
  const Micros deadline = SystemClock().Steady() + kPatience;
  while (!condition()) {
    if (SystemClock().Steady() > deadline) return false;
    SleepFor(50 * kMillisecond);
  }
  return true;
}

void SetRule(pb::TrialRule& rule, uint32_t odds) {
  rule.set_share(65536);
  rule.set_odds(odds);
  rule.set_longest_hold_us(kLongestHoldUs);
}

}  // namespace

Rig::Rig(TestNetwork::Wire wire, const pb::AgentConfig& config)
    : network_(wire), program_(BIN_DIR "/ripplemap") {
  const Authority authority;
  WriteConfig(folder_.path(), authority.Issue({Role::kAgent, "server"}), config);
  ripplemesh::VisitNode(TestNetwork::kServer, [&] {
    collector_server_.emplace(kCollectorAddress, authority.Issue({Role::kCollector, "c"}),
                              std::vector<grpc::Service*>{&collector_});
    service_.emplace(kPort);
  });
}

pb::HostPlan Rig::Plan(uint32_t request_odds, uint32_t reply_odds) {
  pb::HostPlan plan;
  pb::InstancePlan& instance = *plan.add_instances();
  instance.add_listeners()->set_port(kPort);
  instance.set_budget_ppm(kBudgetMaxPpm);
  instance.set_longest_request_ms(1);  // a load's requests are one message each
  SetRule(*instance.mutable_on_requests(), request_odds);
  pb::InstancePlan::ReplyRule& reply = *instance.add_on_replies();
  for (const char* address : {TestNetwork::kClientV4, TestNetwork::kClientV6, TestNetwork::kServerV4,
                              TestNetwork::kServerV6, "127.0.0.1", "::1"}) {
    reply.add_client_addresses(address);
  }
  SetRule(*reply.mutable_rule(), reply_odds);
  return plan;
}

std::vector<std::string> Rig::AgentCommand() const {
  return {program_, "serve", folder_.path() / "config.yaml"};
}

void Rig::LaunchAgent(std::vector<std::string> command) {
  for (const std::string& word : AgentCommand()) command.push_back(word);
  agent_.reset();
  ripplemesh::VisitNode(TestNetwork::kServer,
                        [&] { agent_.emplace(Process::Options{.arguments = command, .log = log()}); });
}

void Rig::StartAgent() {
  const uint64_t last_boot = collector_.health().boot();
  LaunchAgent();
  Await("marking", [&] {
    if (agent_->Wait()) throw Error("the agent ended:\n{}", AgentLog());
    const pb::AgentHealth health = collector_.health();
    const std::string& why_not = health.why_not_marking();
    return health.boot() != last_boot &&
           (why_not.empty() || why_not.starts_with("resting") || why_not.starts_with("its timers"));
  });
}

void Rig::Await(const std::string& what, const std::function<bool()>& condition) const {
  if (!ComesTrue(condition)) throw Error("waited in vain for {}:\n{}", what, AgentLog());
}

bool Rig::AwaitHolds(const std::string& what, const std::function<bool()>& condition) {
  if (stalled_) return condition();
  if (ComesTrue(condition)) return true;
  std::cout << AgentLog();
  BlameStallsOrFail(what, log(), kPatience);
  stalled_ = true;
  return false;
}

bool Rig::AwaitMarking() {
  return AwaitHolds("marking", [&] { return collector_.health().marking(); });
}

void Rig::AwaitSeal() const {
  const SpanId span = SpanOf(SystemClock().Now());
  SleepFor(SpanStart(span + 1) + kSealGrace - SystemClock().Now());
  Await("a seal", [&] {
    return std::ranges::any_of(collector_.batches(), [&](const Batch& batch) {
      return batch.header.piece.span == span && batch.header.seal;
    });
  });
}

std::unique_ptr<LoadClient> StartLoad(const std::string& node, const LoadClient::Options& options) {
  std::unique_ptr<LoadClient> load;
  ripplemesh::VisitNode(node, [&] { load = std::make_unique<LoadClient>(options); });
  return load;
}

}  // namespace ripplemap
