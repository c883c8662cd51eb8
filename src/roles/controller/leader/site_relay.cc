#include "roles/controller/leader/site_relay.h"

#include <utility>

#include "plumbing/base/error.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kPushPause = 300 * kMillisecond;
constexpr Micros kCollectorsPause = 200 * kMillisecond;
constexpr Micros kAgentsPause = kSecond;

}  // namespace

SiteRelay::SiteRelay(std::string site, SiteClient& collectors, PlanBoard& board, OverrunBook& overruns,
                     const Clock& clock, std::function<Limits()> limits)
    : site_(std::move(site)),
      collectors_(collectors),
      board_(board),
      overruns_(overruns),
      clock_(clock),
      limits_(std::move(limits)),
      collector_watcher_(kCollectorsPause, [this](const std::stop_token&) { WatchCollectors(); }),
      agent_watcher_(kAgentsPause, [this](const std::stop_token&) { WatchAgents(); }),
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

void SiteRelay::Restrict() {
  const std::scoped_lock restricting(restricting_);
  Limits limits = limits_();
  const std::shared_ptr<const Catalog> catalog = board_.catalog();
  std::set<std::string> unexported;
  std::set<HostId> unserved;
  {
    const std::scoped_lock lock(mutex_);
    if (catalog) health_.SetHosts(site_, *catalog);
    limits.paused = limits.paused || !catalog || !has_looked() || !health_.WhyPaused().empty();
    if (catalog) unexported = health_.UnexportedHosts();
    if (catalog) unserved = health_.UnservedHosts(site_, *catalog);
  }
  for (const std::string& host : unexported) limits.unread.insert(catalog->FindHost(host));
  board_.SetPaused(site_, limits.paused);
  board_.SetUnread(site_, std::move(limits.unread), unserved);
}

bool SiteRelay::Push() {
  Restrict();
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

void SiteRelay::AddVotes(ClockVote& clocks) const {
  asked_collectors_.WaitForNotification();
  const std::scoped_lock lock(mutex_);
  clocks.NoteCollectors(health_.collectors, asked_at_);
}

void SiteRelay::WatchCollectors() {
  const Micros asked_at = clock_.Steady();
  std::vector<CollectorStatus> collectors = SiteHealth::AskCollectors(collectors_);
  std::unique_lock lock(mutex_);
  health_.SetCollectors(std::move(collectors));
  asked_at_ = asked_at;
  if (!asked_collectors_.HasBeenNotified()) asked_collectors_.Notify();
  lock.unlock();
  // Other sites' plans must not wait for this one's push, which is slowest when its collectors are lost.
  Restrict();
}

void SiteRelay::WatchAgents() {
  const Micros asked_at = clock_.Steady();
  std::vector<pb::AgentState> agents = collectors_.Agents(&overruns_);
  board_.NoteAddresses(agents, asked_at);
  board_.NoteCommands(agents);
  const std::scoped_lock lock(mutex_);
  health_.SetAgents(std::move(agents));
  asked_agents_ = true;
}

}  // namespace ripplemap::controller
