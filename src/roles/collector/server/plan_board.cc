#include "roles/collector/server/plan_board.h"

#include <absl/random/random.h>

#include <algorithm>
#include <utility>

#include "engine/mapper/plans/plan_shares.h"
#include "plumbing/base/log.h"
#include "roles/collector/store/small_file.h"

namespace ripplemap {
namespace {

constexpr const char* kFenceFile = "fence";

}  // namespace

PlanBoard::PlanBoard(Disk& disk, const Clock& clock)
    : disk_(disk),
      clock_(clock),
      run_(absl::Uniform<uint64_t>(absl::BitGen())),
      fence_(LoadNumber(disk, kFenceFile).value_or(0)) {}

Micros PlanBoard::FreshUntil(Micros fresh_for, const Deadlines& deadlines) const {
  const auto own = std::ranges::find(deadlines, run_, &pb::CollectorTime::run);
  const Micros now = clock_.Steady();
  return own == deadlines.end()
             ? now
             : std::min(own->steady_us(), now + std::clamp<Micros>(fresh_for, 0, kMaxFreshness));
}

pb::PlanPushReply PlanBoard::Admit(uint64_t fence, uint64_t serial) const {
  pb::PlanPushReply reply;
  reply.set_fence(std::max(fence_, fence));
  reply.mutable_now()->set_run(run_);
  reply.mutable_now()->set_steady_us(clock_.Steady());
  reply.set_accepted(std::pair(fence, serial) >= std::pair(fence_, serial_));
  return reply;
}

pb::PlanPushReply PlanBoard::Push(const pb::PlanPush& push) {
  const Micros fresh_until = FreshUntil(push.fresh_for_us(), push.deadlines());
  CheckNotStuck();
  const std::scoped_lock pushing(pushing_);
  pb::PlanPushReply reply = Admit(push.fence(), push.serial());
  if (!reply.accepted()) return reply;

  Plans plans;
  for (const auto& [host, bytes] : push.plans()) {
    const auto old = plans_.find(host);
    const bool unchanged = old != plans_.end() && old->second->shares == bytes;
    plans[host] = unchanged ? old->second : std::make_shared<Plan>(bytes);
  }
  if (push.fence() > fence_) SaveFence(push.fence());
  const std::scoped_lock lock(mutex_);
  plans_.swap(plans);
  fence_ = push.fence();
  serial_ = push.serial();
  plans_serial_ = push.serial();
  fresh_until_ = fresh_until;
  return reply;
}

pb::PlanPushReply PlanBoard::Renew(const pb::PlanRenewal& renewal) {
  const Micros fresh_until = FreshUntil(renewal.fresh_for_us(), renewal.deadlines());
  CheckNotStuck();
  const std::scoped_lock pushing(pushing_);
  pb::PlanPushReply reply = Admit(renewal.fence(), renewal.serial());
  if (renewal.fence() != fence_ || renewal.renewed_serial() != plans_serial_) reply.set_accepted(false);
  if (!reply.accepted()) return reply;
  Plans changed;  // then the plans that they replace, which are freed once the lock is gone
  for (const auto& [host, bytes] : renewal.changed()) changed[host] = std::make_shared<Plan>(bytes);
  const std::scoped_lock lock(mutex_);
  for (auto& [host, plan] : changed) {
    plans_[host].swap(plan);
    plans_serial_ = renewal.serial();
  }
  serial_ = renewal.serial();
  fresh_until_ = fresh_until;
  return reply;
}

// A pause must get through even when the disk is full, and agents keep the number too.
void PlanBoard::SaveFence(uint64_t fence) {
  saving_ = true;
  try {
    SaveNumber(disk_, kFenceFile, fence);
  } catch (const Error& error) {
    LogWarning("the fencing number can't be saved", {{"cause", error.what()}});
  }
  saving_ = false;
}

// Each call that waited would keep a thread for as long as the disk is stalled.
void PlanBoard::CheckNotStuck() const {
  if (saving_) throw Error("the fencing number is still being saved");
}

PlanBoard::Posting PlanBoard::For(const std::string& host) const {
  std::unique_lock lock(mutex_);
  const auto found = plans_.find(host);
  if (found == plans_.end()) return {nullptr, fence_, serial_, 0};
  const std::shared_ptr<Plan> plan = found->second;
  Posting posting{.plan = {plan, &plan->joined}, .fence = fence_, .serial = serial_};
  const Micros fresh_until = fresh_until_;
  lock.unlock();
  std::call_once(plan->once, [&] { plan->joined = JoinShares(plan->shares); });
  posting.fresh_for = std::max<Micros>(fresh_until - clock_.Steady(), 0);
  return posting;
}

}  // namespace ripplemap
