#include "roles/controller/leader/elector.h"

#include "plumbing/base/log.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kPollPause = 150 * kMillisecond;
constexpr Micros kRenewalPeriod = 400 * kMillisecond;
// After a term has failed here, the other controllers get their turn first.
constexpr Micros kStandBack = 1500 * kMillisecond;

prometheus::Gauge& LeadingGauge(Metrics& metrics) {
  return metrics.Gauge("controller_leading", "1 while this controller leads");
}

}  // namespace

Elector::Elector(std::string name, LeaderParts parts) : name_(std::move(name)), parts_(std::move(parts)) {
  LeadingGauge(parts_.metrics).Set(0);
  thread_.emplace(kPollPause, [this](const std::stop_token&) { Step(); });
  watcher_.emplace(kPollPause, [this](const std::stop_token&) { WatchLeader(); });
}

Elector::~Elector() {
  watcher_.reset();
  thread_.reset();
  StepDown();
}

std::shared_ptr<Leader> Elector::leader() const {
  const std::scoped_lock lock(mutex_);
  if (!leader_) throw Unavailable("not the leader");
  return leader_;
}

std::string Elector::RecentFailure() const {
  const std::scoped_lock lock(mutex_);
  return parts_.clock.Steady() - failed_at_ < kMinute ? failure_ : "";
}

void Elector::NoteFailure(const std::string& failure) {
  if (failure != RecentFailure()) LogWarning("can't lead", {{"reason", failure}});
  const std::scoped_lock lock(mutex_);
  failure_ = failure;
  failed_at_ = parts_.clock.Steady();
}

// While etcd is silent a term goes on, but nothing vouches for its plans and its head can't move.
void Elector::Step() {
  try {
    const Micros asked_at = parts_.clock.Steady();
    const Snapshot snapshot = claim_ ? parts_.registry.Read() : parts_.registry.Peek();
    {
      const std::scoped_lock lock(mutex_);
      seen_token_ = snapshot.leader_token;
    }
    if (claim_) {
      Lead(*claim_, snapshot, asked_at);
    } else {
      Follow(snapshot);
    }
  } catch (const std::exception& error) {
    NoteFailure(error.what());
  }
}

void Elector::WatchLeader() {
  std::unique_lock lock(mutex_);
  const std::string token = seen_token_;
  lock.unlock();
  if (!challenger_.Step(token)) return;
  LogWarning("deposed a silent leader", {{"leader", HolderOf(token)}});
  thread_->Wake();
}

void Elector::Follow(const Snapshot& snapshot) {
  if (!snapshot.leader_token.empty() || parts_.clock.Steady() < next_campaign_) return;
  claim_ = parts_.registry.Campaign(name_);
  if (!claim_) return;
  LogInfo("elected");
  parts_.metrics.Counter("controller_terms_total", "Elections that this controller has won").Increment();
  LeadingGauge(parts_.metrics).Set(1);
  const std::scoped_lock lock(mutex_);
  leader_ = std::make_shared<Leader>(parts_, *claim_);
}

void Elector::Lead(const Claim& claim, const Snapshot& snapshot, Micros asked_at) {
  try {
    if (snapshot.leader_token != claim.token) throw Error("deposed: its claim in etcd has ended");
    leader()->Vouch(snapshot, asked_at);
  } catch (const Error& error) {
    NoteFailure(error.what());
    StepDown();
    return;
  }
  if (snapshot.challenged_token == claim.token) parts_.registry.AnswerChallenge(claim);
  if (asked_at - renewed_at_ >= kRenewalPeriod && parts_.registry.Renew(claim)) renewed_at_ = asked_at;
}

void Elector::StepDown() {
  if (!claim_) return;
  std::shared_ptr<Leader> ended;
  {
    const std::scoped_lock lock(mutex_);
    ended = std::move(leader_);
  }
  LeadingGauge(parts_.metrics).Set(0);
  try {
    parts_.registry.Resign(*claim_);
  } catch (const Unavailable& error) {
    LogWarning("left the claim to run out", {{"error", error.what()}});
  }
  claim_.reset();
  next_campaign_ = parts_.clock.Steady() + kStandBack;
}

}  // namespace ripplemap::controller
