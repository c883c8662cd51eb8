#include "roles/controller/leader/site_relay.h"

#include "plumbing/base/error.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kPushPause = 300 * kMillisecond;
constexpr Micros kWatchPause = kSecond;

}  // namespace

SiteRelay::SiteRelay(std::string site, SiteClient& collectors, PlanBoard& board,
                     std::function<std::string()> why_paused)
    : site_(std::move(site)),
      collectors_(collectors),
      board_(board),
      why_paused_(std::move(why_paused)),
      watcher_(kWatchPause, [this](const std::stop_token&) { Watch(); }),
      pusher_(kPushPause, [this](const std::stop_token& stop) {
        while (Push() && board_.HasUnsent(site_) && !stop.stop_requested()) {
        }
      }) {}

SiteHealth SiteRelay::health() const {
  const std::scoped_lock lock(mutex_);
  return health_;
}

std::string SiteRelay::WhyPaused() const {
  const std::scoped_lock lock(mutex_);
  const std::string reason = health_.WhyPaused();
  return reason.empty() ? push_failure_ : reason;
}

void SiteRelay::Refresh() {
  Micros made_at = SystemClock().Steady();
  const std::optional<pb::PlanRenewal> renewal = board_.MakeRenewal(site_);
  if (renewal && collectors_.RenewPlans(*renewal, made_at)) return;
  made_at = SystemClock().Steady();
  const std::optional<pb::PlanPush> push = board_.MakePush(site_);
  if (!push) throw Error("the leader has no plans that etcd has just vouched for");
  if (collectors_.PushPlans(*push, made_at) == 0) throw Error("no collector takes its plans");
}

bool SiteRelay::Push() {
  bool paused = !why_paused_().empty();
  {
    const std::scoped_lock lock(mutex_);
    paused = paused || !health_.WhyPaused().empty();
  }
  board_.SetPaused(site_, paused);
  std::string failure;
  try {
    Refresh();
  } catch (const Error& error) {
    failure = error.what();
  }
  const std::scoped_lock lock(mutex_);
  push_failure_ = std::move(failure);
  return push_failure_.empty();
}

void SiteRelay::Watch() {
  SiteHealth health = SiteHealth::Ask(collectors_);
  const std::scoped_lock lock(mutex_);
  health_ = std::move(health);
  has_looked_ = true;
}

}  // namespace ripplemap::controller
