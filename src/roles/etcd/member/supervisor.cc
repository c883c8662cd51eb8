#include "roles/etcd/member/supervisor.h"
#include "roles/etcd/member/command.h"

#include <absl/random/random.h>

#include <algorithm>

#include "plumbing/base/clock.h"
#include "plumbing/base/log.h"
#include "plumbing/base/process.h"
#include "plumbing/rpc/rpc.h"
#include "roles/etcd/member/gated_etcd.h"
#include "roles/etcd/member/lookout.h"

namespace ripplemap {
namespace {

constexpr Micros kStepPause = 50 * kMillisecond;
constexpr Micros kCalmStepPause = 200 * kMillisecond;
constexpr Micros kStopGrace = 2 * kSecond;  // in which a leader hands over

std::map<std::string, std::string> RaftUrls(const pb::Config& config) {
  std::map<std::string, std::string> urls;
  for (const pb::Peer& member : config.etcd_members()) urls[member.name()] = RaftUrl(member);
  return urls;
}

const pb::Peer& FindSelf(const pb::Config& config) {
  const auto self = std::ranges::find(config.etcd_members(), config.name(), &pb::Peer::name);
  if (self == config.etcd_members().end())
    throw Error("etcd_members: {} itself is not listed", config.name());
  return *self;
}

class Supervisor final : public pb::EtcdSupervisor::Service {
 public:
  explicit Supervisor(const Node& node) : node_(node) {
    for (const pb::Peer& member : node.config.etcd_members())
      lookouts_.try_emplace(member.name(), member, node);
    Publish();
  }

  grpc::Status Describe(grpc::ServerContext* context, const pb::SupervisorRequest* /*request*/,
                        pb::SupervisorState* state) override {
    if (grpc::Status status = Authorize(*context, {Role::kEtcd, Role::kController}); !status.ok())
      return status;
    const absl::MutexLock lock(&mutex_);
    *state = state_;
    return grpc::Status::OK;
  }

  void Run() {
    do {
      try {
        Step();
      } catch (const std::exception& error) {
        failure_ = error.what();
      }
    } while (SleepFor(calm_ ? kCalmStepPause : kStepPause, node_.stop));
    if (etcd_) etcd_->process().Stop(kStopGrace);
  }

 private:
  // A seat that has no vote yet.
  struct Learner {
    uint64_t seat = 0;
    std::string sponsor;
  };

  void Step() {
    if (const std::optional<int> code = etcd_ ? etcd_->process().Wait() : std::nullopt) {
      failure_ = fmt::format("etcd ended with code {}", *code);
      EndEtcd();
    }
    Sightings sightings;
    for (const auto& [name, lookout] : lookouts_) {
      Sighting& seen = sightings[name] = lookout.report().sighting;
      if (seen.state && seen.state->stalled()) seen.serves = false;
    }
    sightings[self_.name()] = {.state = Publish(), .serves = etcd_ && sightings[self_.name()].serves};
    Report(sightings);
    calm_ = IsAllWell(sightings);
    for (auto& [name, lookout] : lookouts_) lookout.SetCalm(calm_);

    const Helm::Order order = helm_.Decide(sightings, SystemClock().Steady());
    if (order.kind == Helm::Order::kFound) Found();
    if (order.kind == Helm::Order::kJoin) Join(order.member);
    if (order.kind == Helm::Order::kLeave) Leave();
    if (order.kind == Helm::Order::kHandOver) HandOver(order.member);
    if (order.kind == Helm::Order::kUnseat) UnseatRevoked(sightings);
    if (etcd_) etcd_->OpenGates();
    if (order.kind == Helm::Order::kCarryOn) ClaimVote(sightings);
  }

  Lookout& own() { return lookouts_.at(self_.name()); }

  pb::SupervisorState Publish() {
    std::vector<Micros> round_trips;
    for (const auto& [name, lookout] : lookouts_) {
      if (const Micros round_trip = lookout.report().round_trip) round_trips.push_back(round_trip);
    }
    std::ranges::sort(round_trips);
    const size_t last_of_majority = lookouts_.size() / 2;
    const Lookout::Report report = own().report();

    const absl::MutexLock lock(&mutex_);
    state_.set_run(run_);
    *state_.mutable_generation() = helm_.generation();
    state_.set_running(etcd_.has_value());
    state_.set_leads(report.leads);
    state_.set_stalled(report.stalled);
    state_.set_quorum_round_trip_us(last_of_majority < round_trips.size() ? round_trips[last_of_majority]
                                                                          : 0);
    generation_.Set(static_cast<double>(helm_.generation().number()));
    return state_;
  }

  void EndEtcd() {
    if (etcd_) etcd_->process().Stop(/*grace=*/0);
    etcd_.reset();
    learner_.reset();
    own().Forget();
  }

  void StartEtcd(EtcdStart start) {
    start.folder = std::filesystem::absolute(node_.config.data_dir()) / "etcd";
    start.self = self_;
    etcd_.emplace(node_.config, node_.credentials, start);
  }

  void Found() {
    const pb::Generation& generation = helm_.generation();
    LogInfo("founding etcd", {{"generation", generation.number()}});
    EndEtcd();
    StartEtcd({.members = {generation.members().begin(), generation.members().end()},
               .founding = fmt::format("-{}-{:x}", generation.number(), generation.founder())});
  }

  // The seats of members that an operator has moved or removed go too. If this config is the outdated one,
  // their members just join again.
  void Join(const std::string& sponsor) {
    LogInfo("joining again with an empty disk", {{"generation", helm_.generation().number()}});
    EndEtcd();
    EtcdClient& other = lookouts_.at(sponsor).etcd();
    int voters = 0;
    for (const EtcdMember& seat : other.Members()) {
      const std::string& url = seat.peer_urls(0);
      if (url == RaftUrl(self_) || std::ranges::count(node_.config.etcd_members(), url, RaftUrl) == 0) {
        other.RemoveMember(seat.id());
      } else if (!seat.is_learner()) {
        ++voters;
      }
    }
    // With a second vote, an only member would have no quorum until this one runs, which may be never.
    const bool learns = voters == 1;
    if (learns) DisplaceLearner(other);
    EtcdStart start;
    for (const EtcdMember& seat : other.AddMember(RaftUrl(self_), learns)) {
      const bool is_own = seat.peer_urls(0) == RaftUrl(self_);
      start.members[is_own ? self_.name() : std::to_string(seat.id())] = seat.peer_urls(0);
      if (is_own && learns) learner_ = {seat.id(), sponsor};
    }
    replacements_.Increment();
    StartEtcd(std::move(start));
  }

  // etcd admits one learner. That one gets until the next try, so that one that can't run keeps nobody out.
  void DisplaceLearner(EtcdClient& other) {
    for (const EtcdMember& seat : other.Members()) {
      if (!seat.is_learner()) continue;
      if (!std::exchange(gave_way_, true)) throw Error("another member is joining");
      other.RemoveMember(seat.id());
    }
    gave_way_ = false;
  }

  // etcd refuses until the learner has caught up. Only a voter serves.
  void ClaimVote(const Sightings& sightings) {
    if (sightings.at(self_.name()).serves) learner_.reset();
    if (!etcd_ || !learner_ || !sightings.at(learner_->sponsor).serves) return;
    lookouts_.at(learner_->sponsor).etcd().PromoteMember(learner_->seat);
    learner_.reset();
  }

  // Once for each revocation, since a member that joins again has passed a gate with a good key.
  void UnseatRevoked(const Sightings& sightings) {
    const auto& members = node_.config.etcd_members();
    for (const EtcdMember& seat : own().etcd().Members()) {
      const auto member = std::ranges::find(members, seat.peer_urls(0), RaftUrl);
      if (member == members.end() || !sightings.at(member->name()).revoked) continue;
      const Micros revocation = KnownRevocations().Through(RoleName(Role::kEtcd), member->name());
      if (unseated_for_[member->name()] == revocation) continue;
      LogWarning("removing the seat of a member whose key is revoked", {{"member", member->name()}});
      own().etcd().RemoveMember(seat.id());
      unseated_for_[member->name()] = revocation;
    }
  }

  void Leave() {
    LogWarning("ending etcd, since it leads and commits nothing");
    EndEtcd();
  }

  void HandOver(const std::string& member) {
    LogWarning("handing etcd's lead over, since this member's links are slow", {{"to", member}});
    for (const EtcdMember& seat : own().etcd().Members()) {
      if (seat.name() == member) own().etcd().MoveLeader(seat.id());
    }
  }

  void Report(const Sightings& sightings) {
    std::vector<std::string> silent;
    for (const auto& [name, sighting] : sightings) {
      if (!sighting.state) silent.push_back(name);
    }
    std::string problem;
    if (sightings.at(self_.name()).serves) {
      failure_.clear();
    } else if (silent.size() * 2 >= sightings.size()) {
      problem =
          fmt::format("it needs a majority of the members, and has no word from {}", fmt::join(silent, ", "));
    } else {
      problem = failure_.empty() ? own().report().problem : failure_;
      if (problem.empty()) problem = "starting";
    }
    node_.metrics.SetProblem("etcd", problem);
    if (std::exchange(problem_, problem) == problem) return;
    if (problem.empty()) return LogInfo("etcd is serving");
    LogWarning("etcd is not serving", {{"cause", problem}});
  }

  const Node& node_;
  const pb::Peer& self_ = FindSelf(node_.config);
  const uint64_t run_ = absl::Uniform<uint64_t>(absl::BitGen());
  Helm helm_{RaftUrls(node_.config), self_.name(), run_};
  std::map<std::string, Lookout> lookouts_;
  std::optional<GatedEtcd> etcd_;
  std::optional<Learner> learner_;
  std::map<std::string, Micros> unseated_for_;
  bool calm_ = false;
  bool gave_way_ = false;  // to another learner, in its last try to join
  std::string failure_;    // the last, since its etcd last served
  std::string problem_ = "starting";
  absl::Mutex mutex_;
  pb::SupervisorState state_ ABSL_GUARDED_BY(mutex_);
  prometheus::Gauge& generation_ = node_.metrics.Gauge(
      "etcd_generation", "It rises when etcd is founded anew, unless all members restart.");
  prometheus::Counter& replacements_ = node_.metrics.Counter(
      "etcd_replacements_total", "Times that this member joined again with an empty disk.");
};

}  // namespace

void RunEtcdMember(const Node& node) {
  node.metrics.SetProblem("etcd", "starting");
  RunProgram({EtcdProgram(), "--version"});
  Supervisor supervisor(node);
  const RpcServer server(node.config.etcd().supervisor_listen(), node.credentials, {&supervisor});
  node.Started();
  supervisor.Run();
}

}  // namespace ripplemap
