#include "roles/controller/leader/plan_board.h"

#include <google/protobuf/util/message_differencer.h>

#include <utility>

namespace ripplemap::controller {

void PlanBoard::ResetLimits() {
  if (catalog_) limits_ = PlanLimits(*catalog_, policy_, paused_sites_);
  sent_.clear();
}

void PlanBoard::Post(uint64_t term, std::shared_ptr<const Catalog> catalog,
                     std::vector<pb::HostPlan> changed) {
  const absl::MutexLock lock(&mutex_);
  term_ = term;
  if (catalog != catalog_) {
    catalog_ = std::move(catalog);
    plans_.resize(catalog_->host_count());
    ResetLimits();
  }
  for (pb::HostPlan& plan : changed) {
    const HostId id = plan.host();
    plans_.at(id) = std::move(plan);
    const auto sent = sent_.find(catalog_->host(id).site());
    if (sent != sent_.end()) sent->second.changed_since.insert(id);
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

void PlanBoard::AddPlan(HostId host, google::protobuf::Map<std::string, pb::HostPlan>& plans) const {
  if (catalog_->host(host).retired()) return;
  pb::HostPlan& plan = plans[catalog_->host(host).name()] = plans_[host];
  plan.set_host(host);
  limits_.Apply(plan);
}

std::optional<pb::PlanPush> PlanBoard::MakePush(const std::string& site) {
  const absl::MutexLock lock(&mutex_);
  const Micros fresh_for = fresh_until_ - clock_.Steady();
  if (!catalog_ || fresh_for <= 0) return std::nullopt;
  pb::PlanPush push;
  push.set_fence(term_);
  push.set_serial(++serial_);
  push.set_fresh_for_us(fresh_for);
  for (HostId id = 0; id < plans_.size(); ++id) {
    if (catalog_->host(id).site() == site) AddPlan(id, *push.mutable_plans());
  }
  sent_[site] = {.serial = serial_};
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
  for (const HostId id : std::exchange(sent->second.changed_since, {}))
    AddPlan(id, *renewal.mutable_changed());
  if (!renewal.changed().empty()) sent->second.serial = serial_;
  return renewal;
}

std::shared_ptr<const Catalog> PlanBoard::catalog() const {
  const absl::MutexLock lock(&mutex_);
  return catalog_;
}

}  // namespace ripplemap::controller
