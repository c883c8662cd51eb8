#include "etcd/member/supervisor.h"

#include <algorithm>
#include <atomic>

#include "base/clock.h"
#include "base/endpoint.h"
#include "base/log.h"
#include "base/process.h"
#include "etcd/client.h"
#include "etcd/member/command.h"
#include "etcd/member/disk.h"
#include "etcd/member/restart.h"
#include "proto/etcd_member.grpc.pb.h"
#include "rpc/rpc.h"

namespace ripplemap {
namespace {
using Peers = google::protobuf::RepeatedPtrField<pb::Peer>;

constexpr Micros kPollPeriod = 100 * kMillisecond;
constexpr Micros kCallTimeout = 2 * kSecond;
constexpr Micros kFailedStart = 5 * kSecond;  // etcd that ends sooner has refused its disk
constexpr Micros kStuck = kMinute;
constexpr int kComparisons = 3;  // a write can come between the two reads
constexpr const char* kPromotedKey = "/ripplemap/etcd/promoted";
constexpr Micros kStopGrace = 2 * kSecond;

std::optional<EtcdMember> FindMember(const std::vector<EtcdMember>& members, const std::string& url) {
  const auto found =
      std::ranges::find_if(members, [&](const EtcdMember& one) { return one.peer_urls(0) == url; });
  return found == members.end() ? std::nullopt : std::optional(*found);
}

bool SameEntry(const EtcdEntry& a, const EtcdEntry& b) {
  return a.SerializeAsString() == b.SerializeAsString();
}

class Supervisor final : public pb::EtcdSupervisor::Service {
 public:
  explicit Supervisor(const Node& node)
      : node_(node), disk_(std::filesystem::path(node.config.data_dir()) / "etcd") {
    Peers others;
    for (const pb::Peer& member : node.config.etcd_members()) {
      if (member.name() == node.config.name()) {
        self_ = member;
      } else {
        *others.Add() = member;
      }
      supervisors_[member.name()] =
          Dial(member.supervisor_address(), {Role::kEtcd, member.name()}, node.credentials);
    }
    if (self_.name().empty()) throw Error("etcd_members: {} itself is not listed", node.config.name());
    if (!others.empty()) others_.emplace(others, node.credentials, kCallTimeout);
  }

  grpc::Status GetDisk(grpc::ServerContext* context, const pb::EtcdDiskRequest* /*request*/,
                       pb::EtcdDisk* disk) override {
    if (grpc::Status status = Authorize(*context, {Role::kEtcd}); !status.ok()) return status;
    *disk = disk_.Inspect();
    disk->set_joining(joining_);
    if (disk_refused_) {
      disk->clear_voter();
      disk->clear_continuous();
    }
    return grpc::Status::OK;
  }

  void Run() {
    do {
      try {
        StartOnce();
      } catch (const Error& error) {
        Report(error.what());
      }
    } while (SleepFor(kPollPeriod, node_.stop));
  }

 private:
  void StartOnce() {
    // Founding comes first, so that all founders start before any of them can answer as a cluster.
    if (Decide() == Restart::kFound) return Found();
    if (const std::optional<std::vector<EtcdMember>> members = MembersByQuorum()) {
      const bool sound = !etcd_failed_ && disk_.Inspect().continuous() && AgreesWithOthers();
      if (node_.stop.stop_requested()) return;
      return sound ? Resume() : Rejoin(*members);
    }
    const Restart restart = Decide();
    if (restart == Restart::kGoAlone) return GoAlone();
    if (restart == Restart::kResume) return Resume();
    Report("there is no quorum, and this disk may be old or empty: waiting for the other members");
  }

  Restart Decide() const {
    std::vector<std::optional<pb::EtcdDisk>> disks;
    size_t self = 0;
    for (const auto& [name, channel] : supervisors_) {
      pb::EtcdDisk disk;
      if (name == self_.name()) {
        self = disks.size();
        disks.emplace_back(disk_.Inspect());
      } else if (pb::EtcdSupervisor::Stub(channel).GetDisk(Within(kCallTimeout).get(), {}, &disk).ok()) {
        disks.emplace_back(disk);
      } else {
        disks.emplace_back();
      }
    }
    const Restart restart = DecideRestart(disks, self);
    // The other voter takes a refused disk for a lost one, and may be going on alone itself.
    return restart == Restart::kGoAlone && disk_refused_ ? Restart::kResume : restart;
  }

  std::optional<std::vector<EtcdMember>> MembersByQuorum() {
    try {
      if (others_) return others_->Members();
    } catch (const Error& error) {
      LogDebug("no quorum", {{"cause", error.what()}});
    }
    return std::nullopt;
  }

  void Found() {
    LogInfo("founding the etcd cluster");
    EtcdStart start{.folder = disk_.folder(), .self = self_, .founding = true};
    for (const pb::Peer& member : node_.config.etcd_members()) start.members[member.name()] = RaftUrl(member);
    disk_.MarkAsVoter();
    joining_ = false;
    Serve(start);
  }

  EtcdStart InPlace() const {
    return {.folder = disk_.folder(), .self = self_, .members = {{self_.name(), RaftUrl(self_)}}};
  }

  EtcdClient ClientOf(const std::string& address) const {
    Peers own;
    *own.Add() = self_;
    own[0].set_address(address);
    return {own, node_.credentials};
  }

  // etcd's database has no checksums, so it first runs where no client looks, and its keys are compared.
  bool AgreesWithOthers() {
    Report("comparing its keys with the others'");
    pb::Config hidden = node_.config;
    hidden.set_listen(fmt::format("127.0.0.1:{}", FreePorts(1).front()));
    Process etcd({.arguments = EtcdCommand(hidden, InPlace()), .own_group = false});
    EtcdClient local = ClientOf(hidden.listen());
    const Micros deadline = SystemClock().Steady() + kStuck;
    for (int differences = 0; differences < kComparisons && SystemClock().Steady() < deadline;) {
      if (etcd.Wait() || !SleepFor(kPollPeriod, node_.stop)) break;
      try {
        const std::vector<EtcdEntry> own = local.List("");
        if (std::ranges::equal(own, others_->List(""), SameEntry)) return true;
        ++differences;
      } catch (const Error& error) {
        LogDebug("can't compare yet", {{"cause", error.what()}});
      }
    }
    return false;
  }

  void Resume() {
    LogInfo("resuming etcd from its own disk");
    if (!disk_.Inspect().continuous()) disk_.MarkAsVoter();
    const Micros started = SystemClock().Steady();
    const bool ended_by_itself = Serve(InPlace());
    disk_refused_ = ended_by_itself && SystemClock().Steady() - started < kFailedStart;
    if (disk_refused_) SleepFor(kSecond, node_.stop);
  }

  void GoAlone() {
    LogWarning("the only other voter has lost its disk; going on alone until the others have joined again");
    // etcd would drop the entries that it doesn't know to be committed, though the other may have confirmed
    // them.
    disk_.CommitAll();
    EtcdStart start = InPlace();
    start.alone = true;
    Serve(start);
  }

  void Rejoin(const std::vector<EtcdMember>& members) {
    Report("joining again with an empty disk");
    disk_.Retire();
    if (const std::optional<EtcdMember> old = FindMember(members, RaftUrl(self_)))
      others_->RemoveMember(old->id());
    joining_ = true;
    disk_.Erase();
    disk_refused_ = false;
    const uint64_t id = others_->AddLearner(RaftUrl(self_)).id();
    EtcdStart start{.folder = disk_.folder(), .self = self_};
    for (const EtcdMember& member : others_->Members()) {
      start.members[member.id() == id ? self_.name() : std::to_string(member.id())] = member.peer_urls(0);
    }
    replacements_.Increment();
    Serve(start, id);
  }

  // Runs etcd until it ends, or is stuck while the others serve, or the node stops. True if it ended.
  bool Serve(const EtcdStart& start, std::optional<uint64_t> learner = std::nullopt) {
    Process etcd({.arguments = EtcdCommand(node_.config, start), .own_group = false});
    EtcdClient local = ClientOf(self_.address());
    Report(learner ? "catching up" : "starting");
    Micros last_in_step = SystemClock().Steady();
    while (!etcd.Wait() && SleepFor(problem_.empty() ? kSecond : kPollPeriod, node_.stop)) {
      try {
        if (learner) Promote(*learner, local);
        learner.reset();
        local.Get("/");
        Report("");
        disk_refused_ = false;
        last_in_step = SystemClock().Steady();
      } catch (const Error& error) {
        Report(error.what());
        if (!MembersByQuorum()) {
          last_in_step = SystemClock().Steady();
          if (!start.alone && Decide() == Restart::kGoAlone) break;
        }
        if (SystemClock().Steady() - last_in_step > kStuck) break;
      }
    }
    etcd_failed_ = true;
    const bool ended_by_itself = etcd.Wait().has_value();
    const int code = etcd.Stop(kStopGrace);
    if (!node_.stop.stop_requested()) Report(fmt::format("etcd ended with code {}", code));
    return ended_by_itself;
  }

  // An attempt may succeed unheard, so from the first one on nobody may count on there being two voters.
  void Promote(uint64_t id, EtcdClient& local) {
    const std::optional<EtcdMember> member = FindMember(others_->Members(), RaftUrl(self_));
    if (disk_.Inspect().index() == 0) throw Error("catching up");
    joining_ = false;
    if (!member || member->is_learner()) others_->PromoteMember(id);
    // Raft saves what is committed only along with its next entry. Without one, a majority that restarts
    // could forget this member's vote, and wait for ever for a member that waits for them.
    local.Commit(Transaction().Put(kPromotedKey, self_.name()));
    disk_.MarkAsVoter();
  }

  void Report(const std::string& problem) {
    node_.metrics.SetProblem("etcd", problem);
    if (std::exchange(problem_, problem) == problem) return;
    if (problem.empty()) return LogInfo("etcd is serving");
    LogWarning("etcd is not serving", {{"cause", problem}});
  }

  const Node& node_;
  const MemberDisk disk_;
  pb::Peer self_;
  std::map<std::string, std::shared_ptr<grpc::Channel>> supervisors_;
  std::optional<EtcdClient> others_;
  std::atomic<bool> disk_refused_ = false;
  std::atomic<bool> joining_ = false;
  bool etcd_failed_ = false;
  std::string problem_;
  prometheus::Counter& replacements_ = node_.metrics.Counter(
      "etcd_replacements_total", "Times that this member joined again with an empty disk.");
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
