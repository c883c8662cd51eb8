#include "roles/agent/kernel/plan_loader.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <set>
#include <span>

#include "plumbing/base/kernel_clocks.h"
#include "plumbing/base/packed_addresses.h"
#include "roles/agent/kernel/plan_sockets.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

struct ByBytes {
  template <typename Key>
  bool operator()(const Key& a, const Key& b) const {
    static_assert(std::has_unique_object_representations_v<Key>);
    return std::memcmp(&a, &b, sizeof a) < 0;
  }
};
template <typename Key, typename Value>
using Table = std::map<Key, Value, ByBytes>;

WireAddress ParseAddress(const std::string& text) { return ToWire(ReadAddress(text)); }

void LoadAddresses(const std::string& packed, const char* map, const Programs& programs) {
  Table<WireAddress, bool> table;
  for (const Address& address : UnpackAddresses(packed)) table[ToWire(address)] = true;
  BpfMap<WireAddress, bool>(programs.object(), map).Replace(table);
}

// The leader's clock may be ahead of this host's.
uint64_t StartOfDoubt(Micros since) {
  constexpr Micros kClockError = 10 * kSecond;
  return since == 0 ? UINT64_MAX : std::max<Micros>(since - kClockError - ReadClocks().wall_offset, 0);
}

// See bpf/new_clients.h. It must follow the list of spared clients, which may be what ends a doubt.
void LoadDoubts(const pb::HostPlan& plan, Programs& programs) {
  volatile Control& control = programs.control();
  LoadAddresses(plan.pod_networks(), "pod_networks", programs);
  LoadAddresses(plan.host_networks(), "host_networks", programs);
  LoadAddresses(plan.told_pods(), "told_pods", programs);
  if (const uint64_t hash = std::hash<std::string>()(plan.vouched_clients()); hash != control.vouched_hash) {
    control.vouched_hash = 0;
    LoadAddresses(plan.vouched_clients(), "vouched_clients", programs);
    control.vouched_hash = hash;
  }
  control.has_exempt_hosts = plan.host_networks().empty() ? 0 : 1;
  control.untold_since_us = StartOfDoubt(plan.untold_since_us());
  control.unheard_since_us = StartOfDoubt(plan.unheard_since_us());
}

std::vector<Listener> ParseSockets(const PlanSockets& sockets) {
  std::vector<Listener> parsed;
  for (const ListenerRecord& socket : ReadSockets(sockets)) parsed.push_back(ToWire(socket));
  return parsed;
}

// The keener of two rules for one key stays.
void AddRule(const RuleKey& key, const pb::TrialRule& rule, bool swaps, uint32_t budget_ppm,
             Table<RuleKey, TrialRule>& rules) {
  const TrialRule limited = RuleWithinLimits({.share = rule.share(),
                                              .odds = rule.odds(),
                                              .budget_ppm = rule.budget_ppm(),
                                              .longest_hold_us = rule.longest_hold_us(),
                                              .yields = rule.yields() ? 1U : 0U,
                                              .until_us = rule.until_us(),
                                              .swaps = swaps ? 1U : 0U,
                                              .first_turn = swaps ? rule.first_turn() : 0},
                                             budget_ppm);
  if (limited.share == 0) return;
  TrialRule& kept = rules.try_emplace(key, limited).first->second;
  if (uint64_t{limited.share} * limited.odds >= uint64_t{kept.share} * kept.odds) kept = limited;
}

void AddRules(const pb::InstancePlan& instance, uint32_t id, Table<RuleKey, TrialRule>& rules) {
  const auto add = [&](TrialKind kind, const WireAddress& client, const pb::TrialRule& rule) {
    AddRule({.client = client, .instance = id, .kind = kind}, rule, false, instance.budget_ppm(), rules);
  };
  add(kTrialOnRequest, {}, instance.on_requests());
  AddRule({.instance = id, .kind = kTrialOnRequest}, instance.swap(), true, instance.budget_ppm(), rules);
  for (const pb::InstancePlan::ReplyRule& reply : instance.on_replies()) {
    for (const std::string& client : reply.client_addresses()) {
      add(kTrialOnReply, ParseAddress(client), reply.rule());
    }
  }
}

// `callers` has the accounts of the plan's instances. A process that serves no request follows all their
// rules.
void AddRules(const pb::CallPlan& calls, uint32_t id, const pb::HostPlan& plan,
              std::span<const uint32_t> callers, Table<RuleKey, TrialRule>& rules) {
  const auto add = [&](uint32_t caller, bool wants_replies, uint32_t budget_ppm) {
    RuleKey key = {.client = {{caller}}, .instance = id, .kind = kTrialOnRequest};
    AddRule(key, calls.swap(), true, budget_ppm, rules);
    key.kind = kTrialOnReply;
    if (wants_replies) AddRule(key, calls.on_replies(), false, budget_ppm, rules);
  };
  add(0, false, calls.budget_ppm());
  for (int i = 0; i < plan.instances_size(); ++i) {
    const pb::InstancePlan& instance = plan.instances(i);
    const uint32_t budget_ppm = std::min(calls.budget_ppm(), instance.budget_ppm());
    const bool wants_replies = instance.service() == calls.caller();
    if (callers[i] != 0) add(callers[i], wants_replies, budget_ppm);
    if (wants_replies) add(0, true, budget_ppm);
  }
}

// The kernel can't tell whose a Unix socket is. So it gets the lowest budget among the instances that have no
// port, and none unless a test is for one of those: any other service's requests are counted at its ports.
uint16_t PortlessBudget(const pb::CallPlan& calls, const pb::HostPlan& plan,
                        std::span<const uint32_t> callers) {
  bool wanted = false;
  uint32_t lowest = Least(calls.budget_ppm(), kBudgetMaxPpm);
  for (int i = 0; i < plan.instances_size(); ++i) {
    if (callers[i] != 0) continue;
    wanted |= calls.has_swap() || plan.instances(i).service() == calls.caller();
    lowest = std::min(lowest, plan.instances(i).budget_ppm());
  }
  return wanted ? lowest : 0;
}

ProgramNaming NamingOf(const pb::Catalog::Program& program) {
  if (!program.unit().empty() || !program.container().empty()) return kNamedByGroup;
  return program.command().empty() ? kNotNamed : kNamedByCommand;
}

// See bpf/named_workers.h. `ids` has the accounts of the plan's instances.
void LoadCommands(const pb::HostPlan& plan, std::span<const uint32_t> ids, const Programs& programs) {
  Table<ProcessName, uint32_t> commands;
  for (int i = 0; i < plan.instances_size(); ++i) {
    const std::string& command = plan.instances(i).program().command();
    if (ids[i] == 0 || command.empty()) continue;
    ProcessName name{};
    command.copy(name.text, sizeof name.text - 1, command.rfind('/') + 1);
    if (!commands.emplace(name, ids[i]).second) commands[name] = UINT32_MAX;
  }
  BpfMap<ProcessName, uint32_t>(programs.object(), "named_commands").Replace(commands);
}

// Keeps the holds.
void ForgetRequests(Budget& budget) {
  for (BudgetCounts& counts : budget.ring) counts.seen = 0;
  budget.in_window.seen = 0;
  budget.in_minute.seen = 0;
}

void ForgetRequests(Account& account) {
  for (Budget* budget : {&account.requests, &account.messages, &account.bytes}) ForgetRequests(*budget);
  for (Budget& budget : account.sizes) ForgetRequests(budget);
}

// Those whose requests may have been counted too high, by what the new plan says.
std::set<uint32_t> Overcounted(const Table<uint32_t, Terms>& terms, const Table<CreditKey, bool>& own_clients,
                               const Programs& programs) {
  std::set<uint32_t> ids;
  for (const auto& [id, now] : terms) {
    const std::optional<Terms> before = programs.terms().Find(id);
    if (before && now.longest_request_us > before->longest_request_us) ids.insert(id);
  }
  for (const auto& [key, is_own] : own_clients) {
    if (is_own && !programs.own_clients().Find(key).value_or(false) &&
        (FromWire(key.client).IsLoopback() || programs.credits().Find(key)))
      ids.insert(key.instance);
  }
  return ids;
}

// Gives out the kernel's accounts. One stays for a while after its instance has left the plan, so that the
// instance can't come back with a clean slate.
class Accounts {
 public:
  explicit Accounts(Programs& programs) : programs_(programs) {
    for (const uint32_t id : programs.instances().Keys(kMaxInstances)) {
      const InstanceState state = programs.instances().Find(id).value().state;
      by_name_[state.name] = id;
      last_id_ = std::max(last_id_, id);
      if ((state.account.requests.tick + kBudgetHeldTicks) * kBudgetTickUs < uint64_t(MonotonicNow())) {
        idle_.insert(id);
      }
    }
  }

  uint32_t Take(const std::vector<Listener>& listeners) {
    uint32_t parent = 0;
    for (const Listener& listener : listeners) {
      for (const uint32_t id : {programs_.listeners().Find(listener).value_or(0), Named(listener),
                                Named({.port = listener.port, .udp = listener.udp})}) {
        if (id != 0 && taken_.insert(id).second) return id;
        if (parent == 0) parent = id;
      }
    }
    Instance fresh{.state = {.name = listeners.front()}};
    // Its sockets were another instance's. Either may have had the earlier requests, and either the holds.
    if (std::optional<Instance> split = programs_.instances().Find(parent)) {
      ForgetRequests(split->state.account);
      programs_.instances().Set(parent, *split);
      fresh.state.account = split->state.account;
    }
    programs_.instances().Set(++last_id_, fresh);
    taken_.insert(last_id_);
    return last_id_;
  }

  void CloseIdleOnes() {
    for (const uint32_t id : idle_) {
      // The highest stays, so that no number is used twice.
      if (!taken_.contains(id) && id != last_id_) programs_.instances().Erase(id);
    }
  }

 private:
  uint32_t Named(const Listener& name) const {
    const auto found = by_name_.find(name);
    return found == by_name_.end() ? 0 : found->second;
  }

  Programs& programs_;
  Table<Listener, uint32_t> by_name_;
  std::set<uint32_t> taken_;
  std::set<uint32_t> idle_;
  uint32_t last_id_ = 0;
};

}  // namespace

std::vector<uint32_t> LoadPlan(const pb::HostPlan& plan, const pb::HostPlan& listed, Programs& programs) {
  Accounts accounts(programs);
  std::vector<uint32_t> ids;
  Table<Listener, uint32_t> listeners;
  Table<RuleKey, TrialRule> rules;
  Table<uint32_t, Terms> terms;
  Table<CreditKey, bool> own_clients;
  std::set<uint32_t> overcounted;
  for (const pb::InstancePlan& instance : plan.instances()) {
    const std::vector<Listener> sockets = ParseSockets(instance.listeners());
    std::vector<Listener> names = ParseSockets(listed.instances(static_cast<int>(ids.size())).listeners());
    names.insert(names.end(), sockets.begin(), sockets.end());
    ids.push_back(sockets.empty() ? 0 : accounts.Take(names));
    for (const Listener& socket : sockets) listeners[socket] = ids.back();
    if (sockets.empty()) continue;
    // Its account may be that of the last pod at its address.
    const auto is_loaded = [&](const Listener& socket) {
      return programs.listeners().Find(socket).has_value();
    };
    if (!instance.leases().empty() && std::ranges::none_of(sockets, is_loaded))
      overcounted.insert(ids.back());
    AddRules(instance, ids.back(), rules);
    const std::vector<Address> own = UnpackAddresses(instance.own_clients().addresses());
    // Leaving an instance alone is as safe as listing its clients, and always fits.
    const bool all = instance.own_clients().all() || own_clients.size() + own.size() > kMaxOwnClients;
    std::vector<Address> unsure = UnpackAddresses(instance.own_clients().unsure().addresses());
    const bool all_unsure = instance.own_clients().unsure().all() ||
                            own_clients.size() + own.size() + unsure.size() > kMaxOwnClients;
    if (all_unsure) unsure.clear();
    terms[ids.back()] = {.longest_request_us = LongestRequestUs(instance.longest_request_ms()),
                         .some_clients_are_own = !own.empty() || !unsure.empty(),
                         .all_clients_are_own = all,
                         .all_clients_are_unsure = all_unsure,
                         .is_pod = !instance.leases().empty() && !instance.leases(0).pod_uid().empty(),
                         .is_leased = !instance.leases().empty(),
                         .named_by = NamingOf(instance.program())};
    if (all) continue;
    for (const Address& client : unsure) own_clients[{ToWire(client), ids.back()}] = false;
    for (const Address& client : own) own_clients[{ToWire(client), ids.back()}] = true;
  }
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> called;  // accounts, by service and host
  for (const pb::CallPlan& calls : plan.calls()) {
    std::vector<Listener> sockets = ParseSockets(calls.listeners());
    if (sockets.empty()) continue;
    for (Listener& socket : sockets) socket.udp |= kCalledSocket;
    uint32_t& id = called[{calls.service(), calls.server()}];
    if (id == 0) id = accounts.Take(sockets);
    for (const Listener& socket : sockets) listeners[socket] = id;
    terms[id] = {.longest_request_us = LongestRequestUs(calls.longest_request_ms()),
                 .portless_ppm = std::max(terms[id].portless_ppm, PortlessBudget(calls, plan, ids))};
    AddRules(calls, id, plan, ids, rules);
  }
  Table<WireAddress, bool> spared;
  for (const Address& client : UnpackAddresses(plan.spared_clients())) spared[ToWire(client)] = true;
  for (const Address& client : UnpackAddresses(plan.found_clients())) spared[ToWire(client)] = false;
  if (listeners.size() > kMaxListeners || rules.size() > kMaxRules || spared.size() > kMaxSparedClients) {
    throw Error("it has over {} listeners, {} rules or {} spared addresses", int{kMaxListeners},
                int{kMaxRules}, int{kMaxSparedClients});
  }
  overcounted.merge(Overcounted(terms, own_clients, programs));
  programs.own_clients().Replace(own_clients);
  programs.terms().Replace(terms);
  programs.RefreshRules();
  for (const uint32_t id : overcounted) {
    Instance instance = programs.instances().Find(id).value();
    ForgetRequests(instance.state.account);
    programs.instances().Set(id, instance);
  }
  programs.spared_clients().Replace(spared);
  LoadDoubts(plan, programs);
  LoadCommands(plan, ids, programs);
  programs.listeners().Replace(listeners);
  programs.rules().Replace(rules);
  // It stays set, so that the requests which come between two tests are counted as open too.
  if (!called.empty()) programs.control().holds_calls = 1;
  programs.RefreshRules();
  accounts.CloseIdleOnes();
  return ids;
}

}  // namespace ripplemap
