#include "roles/controller/leader/plan_board.h"

#include <google/protobuf/util/message_differencer.h>

#include <utility>

#include "questions/source/packing.h"

namespace ripplemap::controller {

void PlanBoard::ResetLimits() {
  if (catalog_) limits_ = PlanLimits(*catalog_, policy_, paused_sites_);
  sent_.clear();
}

void PlanBoard::Post(uint64_t term, std::shared_ptr<const Catalog> catalog, Plans changed) {
  const absl::MutexLock lock(&mutex_);
  term_ = term;
  if (catalog != catalog_) {
    catalog_ = std::move(catalog);
    plans_.resize(catalog_->host_count());
    ResetLimits();
  }
  for (; !changed.empty(); changed.erase(changed.begin())) {
    const HostId id = changed.begin()->first;
    plans_.at(id) = std::move(changed.begin()->second);
    const auto sent = sent_.find(catalog_->host(id).site());
    if (sent != sent_.end()) sent->second.unsent.insert(id);
  }
}

void PlanBoard::Vouch(const pb::Policy& policy, Micros asked_at) {
  const absl::MutexLock lock(&mutex_);
  fresh_until_ = asked_at + kFreshness;
  if (google::protobuf::util::MessageDifferencer::Equals(policy, policy_)) return;
  policy_ = policy;
  ResetLimits();
}

void PlanBoard::SetPaused(const std::string& site, bool paused) {
  const absl::MutexLock lock(&mutex_);
  if (paused ? paused_sites_.insert(site).second : paused_sites_.erase(site) > 0) ResetLimits();
}

void PlanBoard::MoveSome(std::set<HostId>& hosts,
                         google::protobuf::Map<std::string, std::string>& plans) const {
  for (size_t bytes = 0; !hosts.empty() && bytes < kBytesPerMessage; hosts.erase(hosts.begin())) {
    const HostId host = *hosts.begin();
    if (catalog_->host(host).retired()) continue;
    std::string& sent = plans[catalog_->host(host).name()] = plans_[host];
    bytes += sent.size();
    if (limits_.AllowAll() && !sent.empty()) continue;
    auto plan = ParseMessage<pb::HostPlan>(sent);
    plan.set_host(host);
    limits_.Apply(plan);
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
