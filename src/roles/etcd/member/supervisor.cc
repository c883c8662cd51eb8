#include "roles/etcd/member/supervisor.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <atomic>

#include "plumbing/base/clock.h"
#include "plumbing/base/log.h"
#include "plumbing/base/process.h"
#include "plumbing/rpc/rpc.h"
#include "proto/etcd_member.grpc.pb.h"
#include "roles/etcd/client.h"
#include "roles/etcd/member/command.h"
#include "roles/etcd/member/disk.h"
#include "roles/etcd/member/hidden.h"
#include "roles/etcd/member/obstacle.h"
#include "roles/etcd/member/restart.h"
#include "roles/etcd/member/timing.h"

namespace ripplemap {
namespace {
using Peers = google::protobuf::RepeatedPtrField<pb::Peer>;
using Keys = HiddenEtcd::Keys;
using Disks = std::vector<std::optional<pb::EtcdDisk>>;  // in the order of the members' names

// After this long, the others are taken to be cut from each other.
constexpr Micros kLongestElection = 20 * kSecond;
constexpr const char* kPromotedKey = "/ripplemap/etcd/promoted";
// etcd says this before it proposes anything.
constexpr const char* kNotInSync = "can only promote a learner member which is in sync";
constexpr const char* kQuorumUnlisted =
    "there is no quorum, and this config lacks half or more of the voters' addresses. If members were moved "
    "or "
    "removed together, put them back and change one at a time, or stop all members, empty their data folders "
    "and start them";
constexpr Micros kStopGrace = 2 * kSecond;

std::optional<EtcdMember> FindMember(const std::vector<EtcdMember>& members, const std::string& url) {
  const auto found =
      std::ranges::find_if(members, [&](const EtcdMember& one) { return one.peer_urls(0) == url; });
  return found == members.end() ? std::nullopt : std::optional(*found);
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
    hidden_.emplace(node, InPlace());
  }

  grpc::Status GetDisk(grpc::ServerContext* context, const pb::EtcdDiskRequest* /*request*/,
                       pb::EtcdDisk* disk) override {
    if (grpc::Status status = Authorize(*context, {Role::kEtcd}); !status.ok()) return status;
    try {
      *disk = OwnDisk();
    } catch (const Error& error) {
      return {grpc::UNAVAILABLE, error.what()};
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
    if (std::exchange(last_of_two_, false)) return GoOnAlone();
    // Founding comes first, so that all founders start before any of them can answer as a cluster.
    if (Decide(Survey()) == Restart::kFound) return Found();
    if (AwaitQuorumOfOthers()) return StartBesideQuorum();
    if (node_.stop.stop_requested()) return;
    const Disks disks = Survey();
    const Restart restart = Decide(disks);
    if (restart == Restart::kRefill) return Refill(disks);
    if (restart == Restart::kResume || disk_refused_) return Resume();
    Report(
        restart == Restart::kStranded
            ? "there is no quorum, and only a member whose etcd refuses its data has the last change: mend "
              "that member, or empty its data folder to give the change up"
            : "there is no quorum, and this disk may be old or empty: waiting for the other members");
  }

  void StartBesideQuorum() {
    const pb::EtcdDisk disk = disk_.Inspect();
    Keys keys = etcd_failed_ ? Keys::kRefused : Keys::kUnknown;
    if (disk.continuous() && !etcd_failed_) {
      Report("comparing its keys with the others'");
      const Pulse pulse(disk_);
      keys = hidden_->CompareWith(roster_);
    }
    if (node_.stop.stop_requested()) return;
    if (keys == Keys::kSame) return Resume();
    // The hidden etcd votes, so a member that only tries again still counts towards a quorum.
    if (disk.continuous() && keys == Keys::kUnknown && FindMember(others_->Members(), RaftUrl(self_)))
      throw Error("it can't catch up with the others, and keeps its disk: check its link to their leader");
    if (disk.voter()) RequireNoObstacle();
    if (disk.continuous() && keys == Keys::kRefused && !hidden_->ServesFromEmptyFolder())
      GiveWayTo("etcd can't run here, even on an empty folder");
    if (disk.voter()) RequireLeaderInReach();
    Rejoin(keys);
  }

  // Only the leader can refill a disk.
  void RequireLeaderInReach() {
    const std::string leader = others_->LeadingMember();
    if (leader.empty()) throw Error("the others have no leader");
    if (leader != self_.name() && supervisors_.contains(leader) && !AskForDisk(leader))
      throw Error("it keeps its disk while the leader, {}, is out of reach", leader);
  }

  pb::EtcdDisk OwnDisk() const {
    pb::EtcdDisk disk = disk_refused_ ? disk_.InspectRefused() : disk_.Inspect();
    disk.set_joining(joining_);
    disk.set_seats(seats_);
    const Micros started_at = started_at_;
    disk.set_started(started_at != 0);
    disk.set_running(started_at != 0 && SystemClock().Steady() - started_at >= kFailedStart);
    return disk;
  }

  std::optional<pb::EtcdDisk> AskForDisk(const std::string& member) const {
    pb::EtcdDisk disk;
    const grpc::Status status =
        pb::EtcdSupervisor::Stub(supervisors_.at(member)).GetDisk(Within(kCallTimeout).get(), {}, &disk);
    return status.ok() ? std::optional(disk) : std::nullopt;
  }

  Disks Survey() const {
    Disks disks;
    for (const auto& [name, channel] : supervisors_)
      disks.push_back(name == self_.name() ? OwnDisk() : AskForDisk(name));
    return disks;
  }

  size_t PlaceOf(const pb::Peer& member) const {
    return std::distance(supervisors_.begin(), supervisors_.find(member.name()));
  }

  Restart Decide(const Disks& disks) const { return DecideRestart(disks, PlaceOf(self_)); }

  void RequireNoObstacle() {
    if (const std::string obstacle = FindObstacle(node_.config); !obstacle.empty()) GiveWayTo(obstacle);
  }

  // While the machine keeps etcd from running, its failures say nothing about its data.
  [[noreturn]] void GiveWayTo(const std::string& obstacle) {
    etcd_failed_ = false;
    disk_refused_ = false;
    Report(obstacle);
    SleepFor(kSecond, node_.stop);
    throw Error("{}", obstacle);
  }

  bool OthersHaveQuorum() {
    try {
      return others_ && !others_->Members().empty();
    } catch (const Error& error) {
      LogDebug("no quorum", {{"cause", error.what()}});
      return false;
    }
  }

  // This member's own end may have caused an election. To resume meanwhile would skip the comparison of keys.
  bool AwaitQuorumOfOthers() {
    const Micros deadline = SystemClock().Steady() + kLongestElection;
    while (!OthersHaveQuorum()) {
      if (!OthersCanElect(Survey(), PlaceOf(self_)) || SystemClock().Steady() > deadline) return false;
      if (!SleepFor(kPollPeriod, node_.stop)) return false;
    }
    return true;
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

  void Resume() {
    LogInfo("resuming etcd from its own disk");
    if (!disk_.Inspect().continuous()) disk_.MarkAsVoter();
    const Micros started = SystemClock().Steady();
    Serve(InPlace());
    if (node_.stop.stop_requested()) return;
    const bool failed_at_once = SystemClock().Steady() - started < kFailedStart;
    RequireNoObstacle();
    disk_refused_ = failed_at_once && (disk_refused_ || DataIsBad());
    if (failed_at_once) SleepFor(kSecond, node_.stop);
  }

  void GoOnAlone() {
    LogWarning("the only other voter has been moved or removed, so this member goes on alone");
    EtcdStart start = InPlace();
    start.alone = true;
    Serve(start);
  }

  // The others may go on without a refused log, once they have all of its changes.
  bool DataIsBad() {
    const std::string doubt = hidden_->WhyDataMayBeSound();
    Report(doubt.empty() ? "etcd refuses its data" : "etcd can't start, but its data may be sound: " + doubt);
    return doubt.empty();
  }

  // etcd ends at once unless it is given the very members that the other voter knows. Whether the joining one
  // is among them yet can't be asked without a quorum, so attempts take turns.
  void Refill(const Disks& disks) {
    Report("taking the only other voter's log, in its own old seat");
    disk_.Erase();
    disk_refused_ = false;
    lists_joiner_ = !lists_joiner_;
    EtcdStart start = InPlace();
    for (const pb::Peer& member : node_.config.etcd_members()) {
      if (lists_joiner_ || disks[PlaceOf(member)]->voter()) start.members[member.name()] = RaftUrl(member);
    }
    Serve(start, [&](EtcdClient& local) {
      local.Get("/");
      disk_.MarkAsVoter();
    });
  }

  void Rejoin(Keys keys) {
    // Asked again, as a comparison also fails when the quorum goes, and the log is then needed.
    const std::vector<EtcdMember> members = others_->Members();
    Report("joining again with an empty disk");
    // Any other log may be sound, and is needed if the removal fails.
    if (keys == Keys::kDifferent) disk_.Retire();
    if (const std::optional<EtcdMember> old = FindMember(members, RaftUrl(self_)))
      others_->RemoveMember(old->id());
    for (const EtcdMember& seat : roster_.EmptySeats(members)) others_->RemoveMember(seat.id());
    disk_.Retire();
    joining_ = true;
    disk_.Erase();
    disk_refused_ = false;
    const uint64_t id = others_->AddLearner(RaftUrl(self_)).id();
    EtcdStart start{.folder = disk_.folder(), .self = self_};
    for (const EtcdMember& member : others_->Members()) {
      start.members[member.id() == id ? self_.name() : std::to_string(member.id())] = member.peer_urls(0);
    }
    replacements_.Increment();
    Serve(start, [&](EtcdClient& local) { Promote(id, local); });
  }

  // A seat that was there when the config was read is that of a member that an operator has moved or removed.
  // A later one is a new member's, which this config is too old to list.
  void ReviewSeats(EtcdClient& local) {
    std::vector<EtcdMember> members = local.Members();
    // An only voter's seat is its own, wherever it was before. Nobody is left to give it a new one.
    const auto voter = std::ranges::find(members, false, &EtcdMember::is_learner);
    if (std::ranges::count(members, false, &EtcdMember::is_learner) == 1 && voter->name() == self_.name() &&
        !FindMember(members, RaftUrl(self_))) {
      local.MoveMember(voter->id(), RaftUrl(self_));
      voter->set_peer_urls(0, RaftUrl(self_));
    }
    if (first_members_.empty()) first_members_ = members;
    SaveSeats(members, local);
    seats_ = std::ranges::count(members, false, &EtcdMember::is_learner);
    std::string problem;
    for (const EtcdMember& seat : roster_.EmptySeats(members)) {
      problem = fmt::format("the member at {} is down, and is not in this config", seat.peer_urls(0));
      try {
        if (FindMember(first_members_, seat.peer_urls(0))) local.RemoveMember(seat.id());
      } catch (const Error& error) {
        problem += fmt::format("; it can't be removed yet: {}", error.what());
      }
    }
    node_.metrics.SetProblem("etcd members", problem);
  }

  // Raft saves what is committed only along with its next entry, and an idle cluster has none. A member that
  // restarts without one counts the seats as they were before.
  void SaveSeats(const std::vector<EtcdMember>& members, EtcdClient& local) {
    std::string seats;
    for (const EtcdMember& member : members) seats += member.SerializeAsString();
    if (seats == saved_seats_) return;
    local.ListThroughLog(kPromotedKey);
    saved_seats_ = std::move(seats);
  }

  // Of two voters neither can be voted out once it has stopped. But neither can commit alone, so this one has
  // every entry, and the other can't go on beside it.
  bool IsLastOfTwo() try {
    const std::vector<EtcdMember> voters = roster_.LastKnownVoters(self_);
    if (first_members_.empty()) first_members_ = voters;
    seats_ = voters.size();
    quorum_unlisted_ = !voters.empty() && !roster_.ListsMostOf(voters);
    if (voters.size() != 2 || !FindMember(voters, RaftUrl(self_))) return false;
    const std::vector<EtcdMember> gone = roster_.EmptySeats(voters);
    return gone.size() == 1 && FindMember(first_members_, gone[0].peer_urls(0)) &&
           OthersAreEmpty(Survey(), PlaceOf(self_));
  } catch (const Error& error) {
    LogDebug("the voters are unknown", {{"cause", error.what()}});
    return false;
  }

  // Asked twice, since a member that has been paused may answer once from the past.
  bool KeysDiffer(EtcdClient& local) {
    try {
      return !roster_.HasSameKeys(local) && !roster_.HasSameKeys(local);
    } catch (const Error&) {
      return false;
    }
  }

  // Runs etcd until it ends, or is stuck while the others serve, or differs from them, or the node stops.
  // `catch_up` is called until it no longer throws.
  void Serve(const EtcdStart& start, std::function<void(EtcdClient&)> catch_up = nullptr) {
    const Pulse pulse(disk_);
    Process etcd({.arguments = EtcdCommand(node_.config, start), .own_group = false});
    EtcdClient local({&self_, &self_ + 1}, node_.credentials);
    Report(catch_up ? "catching up" : "starting");
    Micros last_in_step = started_at_ = SystemClock().Steady();
    Micros quorum_at = last_in_step;
    Micros next_comparison = 0;
    while (!etcd.Wait() && SleepFor(problem_.empty() ? kSecond : kPollPeriod, node_.stop)) {
      try {
        if (catch_up) catch_up(local);
        catch_up = nullptr;
        local.ClearSpaceAlarms();
        ReviewSeats(local);
        if (SystemClock().Steady() >= next_comparison) {
          if (KeysDiffer(local)) break;
          next_comparison = SystemClock().Steady() + kComparisonPeriod;
        }
        Report("");
        quorum_unlisted_ = false;
        disk_refused_ = false;
        last_in_step = SystemClock().Steady();
      } catch (const Error& error) {
        Report(quorum_unlisted_ ? kQuorumUnlisted : error.what());
        quorum_unlisted_ = false;
        const bool has_quorum = OthersHaveQuorum();
        (has_quorum ? quorum_at : last_in_step) = SystemClock().Steady();
        last_of_two_ = !catch_up && SystemClock().Steady() - started_at_ > kFailedStart && IsLastOfTwo();
        if (has_quorum) quorum_unlisted_ = false;
        if (last_of_two_ || SystemClock().Steady() - last_in_step > kStuck) break;
        // The wait is for an election, which it may win if it has its vote.
        if (catch_up && SystemClock().Steady() - quorum_at > kFailedStart &&
            StandsInTheWay(Survey(), PlaceOf(self_)))
          break;
      }
    }
    started_at_ = 0;
    seats_ = 0;
    quorum_unlisted_ = false;
    saved_seats_.clear();
    const std::optional<int> own_end = etcd.Wait();  // to be stuck is no sign of bad data
    etcd_failed_ = own_end && !WasKilled(*own_end);
    const int code = etcd.Stop(kStopGrace);
    if (!node_.stop.stop_requested()) Report(fmt::format("etcd ended with code {}", code));
  }

  // An attempt may succeed unheard, so nobody may count on there being two voters unless all were refused.
  void Promote(uint64_t id, EtcdClient& local) {
    const std::optional<EtcdMember> member = FindMember(others_->Members(), RaftUrl(self_));
    if (disk_.Inspect().index() == 0) throw Error("catching up");
    const bool was_joining = joining_.exchange(false);
    try {
      if (!member || member->is_learner()) others_->PromoteMember(id);
    } catch (const Error& error) {
      if (absl::StrContains(error.what(), kNotInSync)) joining_ = was_joining;
      throw;
    }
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
  Roster roster_{node_};
  std::optional<HiddenEtcd> hidden_;
  std::vector<EtcdMember> first_members_;
  std::string saved_seats_;
  std::atomic<uint32_t> seats_ = 0;
  std::atomic<bool> disk_refused_ = false;
  std::atomic<bool> joining_ = false;
  std::atomic<Micros> started_at_ = 0;  // of its etcd; 0 while there is none
  bool etcd_failed_ = false;
  bool last_of_two_ = false;
  bool quorum_unlisted_ = false;  // as of the last look at its voters, while it can't serve
  bool lists_joiner_ = false;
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
