#include "roles/etcd/member/lookout.h"

#include <algorithm>

#include "plumbing/base/clock.h"
#include "plumbing/base/error.h"
#include "plumbing/pki/revocations.h"
#include "plumbing/rpc/rpc.h"

namespace ripplemap {
namespace {

constexpr Micros kPollPause = 200 * kMillisecond;
// While all is well it asks at one turn in so many. A lost quorum shows at the own etcd, and ends the calm.
constexpr int kCalmTurns = 6;
constexpr int kCalmTurnsOfOwnEtcd = 2;
constexpr Micros kCallTimeout = 2 * kSecond;
constexpr size_t kRoundTripsKept = 4;
constexpr Micros kWritePause = kSecond;
// Reads need only heartbeats, which also cross a link that loses full packets.
constexpr size_t kWriteBytes = 2000;

// A member whose new key can't be recalled must show it again.
std::string LoadOrEmpty(const DurableFile& file) {
  try {
    return file.Load().value_or("");
  } catch (const Damaged&) {
    return "";
  }
}

}  // namespace

Lookout::Lookout(const pb::Peer& member, const Node& node)
    : name_(member.name()),
      is_own_(member.name() == node.config.name()),
      rekeyed_(std::filesystem::path(node.config.data_dir()) / ("rekeyed-" + name_)),
      cleared_of_(LoadOrEmpty(rekeyed_)),
      etcd_({&member, &member + 1}, node.credentials, kCallTimeout),
      supervisor_(Dial(member.supervisor_address(), {Role::kEtcd, member.name()}, node.credentials)),
      supervisor_thread_(kPollPause, [this](const std::stop_token&) { AskSupervisor(); }),
      etcd_thread_(kPollPause, [this](const std::stop_token&) { AskEtcd(); }) {}

Lookout::Report Lookout::report() const {
  const absl::MutexLock lock(&mutex_);
  return report_;
}

void Lookout::Forget() {
  const absl::MutexLock lock(&mutex_);
  forgotten_at_ = SystemClock().Steady();
  report_.sighting.serves = report_.leads = report_.stalled = false;
  report_.problem = "starting";
}

bool Lookout::Rests(int& skipped, int calm_turns) const {
  skipped = calm_ ? (skipped + 1) % calm_turns : 0;
  return skipped != 0;
}

void Lookout::AskSupervisor() {
  if (Rests(supervisor_skips_, kCalmTurns)) return;
  const Micros revoked_through = KnownRevocations().Through(RoleName(Role::kEtcd), name_);
  pb::SupervisorState state;
  const Micros asked_at = SystemClock().Steady();
  const bool answers = supervisor_.Describe(Within(kCallTimeout).get(), {}, &state).ok();
  round_trips_.push_back(SystemClock().Steady() - asked_at);
  // One slow answer is followed up at once, since only several in a row count.
  if (round_trips_.back() > Helm::kSlowRoundTrip) supervisor_skips_ = kCalmTurns - 1;
  if (round_trips_.size() > kRoundTripsKept) round_trips_.pop_front();
  const std::string revocation = fmt::format("1 {}", revoked_through);  // the format comes first
  {
    const absl::MutexLock lock(&mutex_);
    report_.sighting.revoked = revoked_through > 0 && !answers && cleared_of_ != revocation;
    report_.sighting.state = answers ? std::optional(std::move(state)) : std::nullopt;
    report_.round_trip = answers ? std::ranges::min(round_trips_) : 0;
  }
  if (answers && revoked_through > 0 && std::exchange(cleared_of_, revocation) != revocation)
    rekeyed_.Save(revocation);
}

void Lookout::AskEtcd() {
  if (Rests(etcd_skips_, is_own_ ? kCalmTurnsOfOwnEtcd : kCalmTurns)) return;
  const Micros asked_at = SystemClock().Steady();
  std::string problem;
  bool leads = false;
  bool reads = false;
  try {
    etcd_.Get("/");
    if (is_own_ && (!calm_ || asked_at >= next_write_)) leads_ = etcd_.Leads();
    leads = leads_;
    reads = true;
    if (is_own_ && asked_at >= next_write_) {
      etcd_.ListThroughLog("/supervisor/", Transaction().IfAbsent(std::string(kWriteBytes, '/')));
      next_write_ = asked_at + kWritePause;
    }
  } catch (const Error& error) {
    problem = error.what();
  }
  const absl::MutexLock lock(&mutex_);
  if (asked_at < forgotten_at_) return;
  report_.sighting.serves = problem.empty();
  report_.leads = leads;
  report_.stalled = reads && !problem.empty();
  report_.problem = std::move(problem);
}

}  // namespace ripplemap
