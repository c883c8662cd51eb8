#include "roles/controller/leader/plan_board.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "roles/controller/registry/settings.h"

namespace ripplemap::controller {

void PlanBoard::Post(uint64_t term, std::shared_ptr<const Catalog> catalog,
                     std::vector<pb::HostPlan> changed) {
  const std::scoped_lock lock(mutex_);
  if (!changed.empty() || catalog != catalog_) pushed_.clear();
  term_ = term;
  catalog_ = std::move(catalog);
  plans_.resize(catalog_->host_count());
  for (pb::HostPlan& plan : changed) {
    const HostId host = plan.host();
    plans_.at(host) = std::move(plan);
  }
}

void PlanBoard::Vouch(const pb::Policy& policy, Micros asked_at) {
  const std::scoped_lock lock(mutex_);
  if (!google::protobuf::util::MessageDifferencer::Equals(policy, policy_)) pushed_.clear();
  policy_ = policy;
  fresh_until_ = asked_at + kFreshness;
}

void PlanBoard::Restrict(bool paused, pb::InstancePlan& instance) const {
  const uint32_t allowed = BudgetOf(policy_, catalog_->service(instance.service()).name());
  instance.set_budget_ppm(std::min(instance.budget_ppm(), allowed));
  if (paused || policy_.paused() || allowed == 0) {
    instance.clear_start();
    instance.clear_replies();
  }
}

std::optional<pb::PlanPush> PlanBoard::MakePush(const std::string& site, bool paused) {
  const std::scoped_lock lock(mutex_);
  if (!catalog_) return std::nullopt;
  pb::PlanPush push;
  for (HostId id = 0; id < plans_.size(); ++id) {
    const pb::Catalog::Host& host = catalog_->host(id);
    if (host.retired() || host.site() != site) continue;
    pb::HostPlan& plan = (*push.mutable_plans())[host.name()] = plans_[id];
    plan.set_host(id);
    for (pb::InstancePlan& instance : *plan.mutable_instances()) Restrict(paused, instance);
  }
  push.set_fence(term_);
  push.set_serial(++serial_);
  push.set_fresh_for_us(fresh_until_ - clock_.Steady());
  if (push.fresh_for_us() <= 0) return std::nullopt;
  pushed_[site] = {serial_, paused};
  return push;
}

std::optional<pb::PlanRenewal> PlanBoard::MakeRenewal(const std::string& site, bool paused) {
  const std::scoped_lock lock(mutex_);
  const auto pushed = pushed_.find(site);
  const Micros fresh_for = fresh_until_ - clock_.Steady();
  if (pushed == pushed_.end() || pushed->second.paused != paused || fresh_for <= 0) return std::nullopt;
  pb::PlanRenewal renewal;
  renewal.set_fence(term_);
  renewal.set_serial(++serial_);
  renewal.set_fresh_for_us(fresh_for);
  renewal.set_renewed_serial(pushed->second.serial);
  return renewal;
}

std::shared_ptr<const Catalog> PlanBoard::catalog() const {
  const std::scoped_lock lock(mutex_);
  return catalog_;
}

}  // namespace ripplemap::controller
