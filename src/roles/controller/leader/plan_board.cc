#include "roles/controller/leader/plan_board.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <utility>

#include "plumbing/base/log.h"
#include "plumbing/base/packed_addresses.h"
#include "questions/source/packing.h"

namespace ripplemap::controller {
namespace {

// Those that are in one set alone.
template <typename Hosts>
Hosts Difference(Hosts one, const Hosts& other) {
  for (const HostId host : other) {
    if (one.erase(host) == 0) one.insert(host);
  }
  return one;
}

}  // namespace

PlanLimits PlanBoard::MakeLimits() const {
  return {*catalog_, policy_, paused_sites_, reported_, holder_changes_.Waiting()};
}

void PlanBoard::ResetLimits() {
  if (catalog_) limits_ = MakeLimits();
  sent_.clear();
}

void PlanBoard::ReviseLimits() {
  if (catalog_ && !std::exchange(limits_, MakeLimits()).CutLike(limits_)) RenewAll();
}

void PlanBoard::Post(uint64_t term, std::shared_ptr<const Catalog> catalog, Plans changed) {
  std::vector<std::pair<HostId, Plan>> skimmed;
  while (!changed.empty()) {
    auto plan = changed.extract(changed.begin());
    PlanPartners partners = PartnersOf(plan.mapped());
    skimmed.emplace_back(plan.key(), Plan{std::move(plan.mapped()), std::move(partners)});
  }
  const absl::MutexLock lock(&mutex_);
  term_ = term;
  if (catalog_ && catalog != catalog_ && &catalog->listed() == &catalog_->listed()) {
    catalog_ = std::move(catalog);
    ReviseLimits();
  } else if (catalog != catalog_) {
    catalog_ = std::move(catalog);
    plans_.resize(catalog_->host_count());
    holder_changes_.Follow(*catalog_, clock_);
    ResetLimits();
  }
  for (auto& [id, plan] : skimmed) {
    plans_.at(id) = std::move(plan);
    Renew(id);
  }
}

void PlanBoard::Vouch(const pb::Policy& policy, Micros asked_at) {
  const absl::MutexLock lock(&mutex_);
  fresh_until_ = asked_at + kFreshness;
  const size_t heard = told_at_.size();
  for (auto host = told_at_.begin(); host != told_at_.end();) {
    const Micros silence = clock_.Steady() - host->second;
    if (silence > kLongestUntold) reported_[host->first].unheard_since = clock_.Now() - silence;
    host = silence > kLongestUntold ? told_at_.erase(host) : std::next(host);
  }
  if (holder_changes_.EndWaits(clock_.Steady()) || told_at_.size() != heard) ReviseLimits();
  if (google::protobuf::util::MessageDifferencer::Equals(policy, policy_)) return;
  policy_ = policy;
  ResetLimits();
}

void PlanBoard::SetPaused(const std::string& site, bool paused) {
  const absl::MutexLock lock(&mutex_);
  if (paused ? paused_sites_.insert(site).second : paused_sites_.erase(site) > 0) ResetLimits();
}

bool PlanBoard::SetAddresses(const std::string& host, const std::string& packed) {
  if (packed.empty()) return false;
  try {
    const std::vector<Address> addresses = UnpackAddresses(packed);
    return std::exchange(reported_[host].addresses, addresses) != addresses;
  } catch (const Error& error) {
    LogDebug("an agent's list of addresses is damaged", {{"host", host}, {"cause", error.what()}});
    return false;
  }
}

void PlanBoard::NoteAddresses(const std::vector<pb::AgentState>& agents, Micros asked_at) {
  const absl::MutexLock lock(&mutex_);
  bool changed = false;
  for (const pb::AgentState& agent : agents) {
    changed |= SetAddresses(agent.host(), agent.health().exempt_addresses());
    const Micros told_at = asked_at - agent.silent_for_us();
    if (agent.health().exempt_addresses().empty() || clock_.Steady() - told_at > kLongestUntold) continue;
    told_at_[agent.host()] = told_at;
    changed |= std::exchange(reported_[agent.host()].unheard_since, 0) != 0;
  }
  if (changed) ReviseLimits();
}

void PlanBoard::NoteCommands(const std::vector<pb::AgentState>& agents) {
  const absl::MutexLock lock(&mutex_);
  for (const pb::AgentState& agent : agents) {
    if (!agent.has_health()) continue;
    for (const std::string& name : namesakes_.Note(agent.host(), agent.health())) {
      if (const HostId host = catalog_ ? catalog_->FindHost(name) : kNoHost; host != kNoHost) Renew(host);
    }
  }
}

std::vector<pb::FoundAddresses> PlanBoard::AddressesToKeep(const Catalog& catalog,
                                                           const pb::Policy& policy) const {
  const std::set<HostId> exempt = ExemptHosts(catalog, policy);
  std::vector<pb::FoundAddresses> kept;
  size_t bytes = 0;
  const absl::MutexLock lock(&mutex_);
  for (const auto& [host, told] : reported_) {
    if (!exempt.contains(catalog.FindHost(host))) continue;
    pb::FoundAddresses found;
    found.set_host(host);
    found.set_addresses(PackAddresses(told.addresses));
    if (bytes + found.ByteSizeLong() > kMostKeptBytes) continue;
    bytes += found.ByteSizeLong();
    kept.push_back(std::move(found));
  }
  return kept;
}

void PlanBoard::InheritAddresses(const pb::Head& head) {
  const absl::MutexLock lock(&mutex_);
  for (const pb::FoundAddresses& found : head.exempt_addresses()) {
    if (!reported_.contains(found.host())) SetAddresses(found.host(), found.addresses());
  }
  ResetLimits();
}

void PlanBoard::SetUnread(const std::string& site, std::set<HostId> hosts, const std::set<HostId>& unserved) {
  absl::flat_hash_set<HostId> clients(unserved.begin(), unserved.end());
  clients.insert(hosts.begin(), hosts.end());
  const absl::MutexLock lock(&mutex_);
  const Unheard changed = {Difference(unread_[site].holders, hosts),
                           Difference(unread_[site].clients, clients)};
  unread_.erase(site);
  if (!clients.empty()) unread_[site] = {std::move(hosts), std::move(clients)};
  if (changed.holders.empty() && changed.clients.empty()) return;
  for (HostId id = 0; id < plans_.size(); ++id) {
    if (Concerns(changed, id)) Renew(id);
  }
}

bool PlanBoard::Concerns(const Unheard& unread, HostId host) const {
  const PlanPartners& partners = plans_[host].partners;
  return unread.holders.contains(host) || (!unread.clients.empty() && partners.holds_calls) ||
         std::ranges::any_of(partners.clients,
                             [&](HostId client) { return unread.clients.contains(client); });
}

// The plans go out again as renewals, which unlike a push leave no host without one meanwhile.
void PlanBoard::RenewAll() {
  for (HostId id = 0; id < plans_.size(); ++id) Renew(id);
}

void PlanBoard::Renew(HostId host) {
  const auto sent = sent_.find(catalog_->host(host).site());
  if (sent != sent_.end()) sent->second.unsent.insert(host);
}

std::set<HostId> PlanBoard::Unread(const std::string& site) const {
  const absl::MutexLock lock(&mutex_);
  const auto found = unread_.find(site);
  return found == unread_.end() ? std::set<HostId>() : found->second.holders;
}

void PlanBoard::SpareUnread(pb::HostPlan& plan) const {
  for (const auto& entry : unread_) {
    const Unheard& hosts = entry.second;
    if (hosts.holders.contains(plan.host())) plan.clear_calls();
    for (pb::CallPlan& calls : *plan.mutable_calls()) {
      if (hosts.clients.contains(calls.server()))
        calls.clear_swap();  // whose test reads the server's records
    }
    for (pb::InstancePlan& instance : *plan.mutable_instances()) {
      if (hosts.holders.contains(plan.host())) ClearRules(instance);
      auto& rules = *instance.mutable_on_replies();
      const auto is_unread = [&](const pb::InstancePlan::ReplyRule& rule) {
        return hosts.clients.contains(rule.client_host());
      };
      rules.erase(std::remove_if(rules.begin(), rules.end(), is_unread), rules.end());
    }
  }
}

void PlanBoard::MoveSome(std::set<HostId>& hosts,
                         google::protobuf::Map<std::string, std::string>& plans) const {
  for (size_t bytes = 0; !hosts.empty() && bytes < kBytesPerMessage; hosts.erase(hosts.begin())) {
    const HostId host = *hosts.begin();
    if (catalog_->host(host).retired()) continue;
    std::string& sent = plans[catalog_->host(host).name()] = plans_[host].bytes;
    bytes += sent.size();
    const std::set<ServiceId> namesakes = namesakes_.On(catalog_->host(host).name());
    bool spares_unread = false;
    for (const auto& [site, unread] : unread_) spares_unread |= Concerns(unread, host);
    if (limits_.AllowAll() && !spares_unread && namesakes.empty() && !sent.empty()) continue;
    auto plan = ParseMessage<pb::HostPlan>(sent);
    plan.set_host(host);
    plan.mutable_namesakes()->Assign(namesakes.begin(), namesakes.end());
    limits_.Apply(plan);
    SpareUnread(plan);
    sent = plan.SerializeAsString();
  }
}

std::optional<pb::PlanPush> PlanBoard::MakePush(const std::string& site) {
  const absl::MutexLock lock(&mutex_);
  const Micros fresh_for = fresh_until_ - clock_.Steady();
  if (!catalog_ || fresh_for <= 0) return std::nullopt;
  pb::PlanPush push;
  push.set_fence(term_);
  push.set_serial(++serial_);
  push.set_fresh_for_us(fresh_for);
  Sent& sent = sent_[site] = {.serial = serial_};
  for (HostId id = 0; id < plans_.size(); ++id) {
    if (catalog_->host(id).site() == site) sent.unsent.insert(id);
  }
  MoveSome(sent.unsent, *push.mutable_plans());
  return push;
}

std::optional<pb::PlanRenewal> PlanBoard::MakeRenewal(const std::string& site) {
  const absl::MutexLock lock(&mutex_);
  const auto sent = sent_.find(site);
  const Micros fresh_for = fresh_until_ - clock_.Steady();
  if (sent == sent_.end() || fresh_for <= 0) return std::nullopt;
  pb::PlanRenewal renewal;
  renewal.set_fence(term_);
  renewal.set_serial(++serial_);
  renewal.set_fresh_for_us(fresh_for);
  renewal.set_renewed_serial(sent->second.serial);
  MoveSome(sent->second.unsent, *renewal.mutable_changed());
  if (!renewal.changed().empty()) sent->second.serial = serial_;
  return renewal;
}

bool PlanBoard::HasUnsent(const std::string& site) const {
  const absl::MutexLock lock(&mutex_);
  const auto sent = sent_.find(site);
  return sent != sent_.end() && !sent->second.unsent.empty();
}

std::shared_ptr<const Catalog> PlanBoard::catalog() const {
  const absl::MutexLock lock(&mutex_);
  return catalog_;
}

}  // namespace ripplemap::controller
