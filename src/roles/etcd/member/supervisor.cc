#include "roles/etcd/member/supervisor.h"

#include <absl/random/random.h>

#include <algorithm>

#include "plumbing/base/clock.h"
#include "plumbing/base/log.h"
#include "plumbing/base/process.h"
#include "plumbing/rpc/rpc.h"
#include "roles/etcd/member/certificate_register.h"
#include "roles/etcd/member/command.h"
#include "roles/etcd/member/lookout.h"

namespace ripplemap {
namespace {

constexpr Micros kStepPause = 50 * kMillisecond;
constexpr Micros kRegisterPause = 500 * kMillisecond;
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
    KeepRegister();
    registrar_.emplace(kRegisterPause, [this](const std::stop_token&) { KeepRegister(); });
  }

  grpc::Status Describe(grpc::ServerContext* context, const pb::SupervisorRequest* request,
                        pb::SupervisorState* state) override {
    if (grpc::Status status = Authorize(*context, {Role::kEtcd, Role::kController}); !status.ok())
      return status;
    certificates_.Add(request->certificates());
    const SeenList seen = certificates_.List();
    const absl::MutexLock lock(&mutex_);
    *state = state_;
    *state->mutable_certificates() = seen;
    return grpc::Status::OK;
  }

  void Run() {
    do {
      try {
        Step();
      } catch (const std::exception& error) {
        failure_ = error.what();
      }
    } while (SleepFor(kStepPause, node_.stop));
    if (etcd_) etcd_->Stop(kStopGrace);
  }

 private:
  void Step() {
    if (const std::optional<int> code = etcd_ ? etcd_->Wait() : std::nullopt) {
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

    const Helm::Order order = helm_.Decide(sightings, SystemClock().Steady());
    if (order.kind == Helm::Order::kFound) Found();
    if (order.kind == Helm::Order::kJoin) Join(lookouts_.at(order.member).etcd());
    if (order.kind == Helm::Order::kLeave) Leave();
    if (order.kind == Helm::Order::kHandOver) HandOver(order.member);
  }

  // It has a thread of its own, so that a slow disk doesn't hold up the helm.
  void KeepRegister() {
    certificates_.Add(OwnCertificates(node_.config.etcd_tls().certificate(), node_.credentials));
    for (const auto& [name, lookout] : lookouts_) {
      if (const auto state = lookout.report().sighting.state) certificates_.Add(state->certificates());
    }
    std::string problem;
    try {
      certificates_.Save(KnownRevocations(), node_.credentials, SystemClock().Now());
    } catch (const std::exception& error) {
      problem = error.what();
    }
    node_.metrics.SetProblem("revoked certificates", problem);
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
    if (etcd_) etcd_->Stop(/*grace=*/0);
    etcd_.reset();
    own().Forget();
  }

  void StartEtcd(EtcdStart start) {
    start.folder = std::filesystem::path(node_.config.data_dir()) / "etcd";
    start.self = self_;
    start.revoked = certificates_.revoked_file();
    std::filesystem::remove_all(start.folder);
    // etcd reads its certificate for each connection, and so follows renewals.
    pb::Config config = node_.config;
    if (const auto& files = node_.credentials.followed) {
      config.mutable_etcd_tls()->set_authority(files->authority);
      config.mutable_etcd_tls()->set_certificate(files->certificate);
      config.mutable_etcd_tls()->set_key(files->key);
    }
    etcd_.emplace(Process::Options{.arguments = EtcdCommand(config, start, help_), .own_group = false});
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
  void Join(EtcdClient& other) {
    LogInfo("joining again with an empty disk", {{"generation", helm_.generation().number()}});
    EndEtcd();
    for (const EtcdMember& seat : other.Members()) {
      const std::string& url = seat.peer_urls(0);
      if (url == RaftUrl(self_) || std::ranges::count(node_.config.etcd_members(), url, RaftUrl) == 0)
        other.RemoveMember(seat.id());
    }
    // An only member has no quorum from now until this one has started, so it can't be asked anything more.
    EtcdStart start;
    for (const EtcdMember& seat : other.AddMember(RaftUrl(self_))) {
      const std::string& url = seat.peer_urls(0);
      start.members[url == RaftUrl(self_) ? self_.name() : std::to_string(seat.id())] = url;
    }
    replacements_.Increment();
    StartEtcd(std::move(start));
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
  CertificateRegister certificates_{node_.config.data_dir()};
  const std::string help_ = RunProgram({"etcd", "--help"});
  std::optional<Process> etcd_;
  std::string failure_;  // the last, since its etcd last served
  std::string problem_ = "starting";
  absl::Mutex mutex_;
  pb::SupervisorState state_ ABSL_GUARDED_BY(mutex_);
  prometheus::Gauge& generation_ = node_.metrics.Gauge(
      "etcd_generation", "It rises when etcd is founded anew, unless all members restart.");
  prometheus::Counter& replacements_ = node_.metrics.Counter(
      "etcd_replacements_total", "Times that this member joined again with an empty disk.");
  std::optional<Repeater> registrar_;
};

}  // namespace

void RunEtcdMember(const Node& node) {
  node.metrics.SetProblem("etcd", "starting");
  RunProgram({"etcd", "--version"});
  Supervisor supervisor(node);
  const RpcServer server(node.config.etcd().supervisor_listen(), node.credentials, {&supervisor});
  node.Started();
  supervisor.Run();
}

}  // namespace ripplemap
