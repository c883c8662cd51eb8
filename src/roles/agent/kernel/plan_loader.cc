#include "roles/agent/kernel/plan_loader.h"

#include <limits>
#include <map>
#include <utility>

#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

struct Rules {
  std::map<uint32_t, TrialRule> starts;
  std::map<std::pair<Address, uint32_t>, TrialRule> replies;
};

Rules RulesIn(const pb::HostPlan& plan) {
  Rules rules;
  for (const pb::InstancePlan& instance : plan.instances()) {
    const uint32_t port = instance.port();
    if (port == 0 || port > std::numeric_limits<uint16_t>::max()) throw Error("{} is not a port", port);
    rules.starts[port] = {instance.start().share(), instance.start().odds(), instance.budget_ppm()};
    for (const pb::InstancePlan::ReplyRule& reply : instance.replies()) {
      for (const std::string& text : reply.client_addresses()) {
        const std::optional<Address> client = Address::Parse(text);
        if (!client) throw Error("\"{}\" is not an IP address", text);
        rules.replies[{*client, port}] = {reply.rule().share(), reply.rule().odds(), instance.budget_ppm()};
      }
    }
  }
  if (rules.starts.size() > kMaxPorts || rules.replies.size() > kMaxReplyRules) {
    throw Error("it has over {} instances or {} reply addresses", int{kMaxPorts}, int{kMaxReplyRules});
  }
  return rules;
}

}  // namespace

void LoadPlan(const pb::HostPlan& plan, Programs& programs) {
  const Rules rules = RulesIn(plan);
  for (const uint32_t port : programs.start_rules().Keys(kMaxPorts)) {
    if (!rules.starts.contains(port)) programs.start_rules().Erase(port);
  }
  for (const ReplyRuleKey& key : programs.reply_rules().Keys(kMaxReplyRules)) {
    if (!rules.replies.contains({FromWire(key.client), key.server_port})) programs.reply_rules().Erase(key);
  }
  for (const auto& [port, rule] : rules.starts) {
    // A budget stays when its port leaves the plan, so that the port can't come back with a clean slate.
    if (!programs.budgets().Find(port)) programs.budgets().Set(port, {});
    programs.start_rules().Set(port, rule);
  }
  for (const auto& [key, rule] : rules.replies) {
    programs.reply_rules().Set({ToWire(key.first), key.second}, rule);
  }
}

}  // namespace ripplemap
