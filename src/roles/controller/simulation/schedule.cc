#include "roles/controller/simulation/schedule.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "roles/controller/simulation/controller_model.h"

namespace ripplemap::controller::simulation {
namespace {

constexpr Micros kTick = 250 * kMillisecond;
constexpr Micros kFaultsFor = 30 * kSecond;
constexpr int kStartsToRecover = 10;

using Files = std::map<std::string, std::string>;

std::vector<std::string> SitesFor(uint64_t seed) {
  if (seed % 8 == 0) return {"a", "b", "c", "a", "b"};
  if (seed % 8 == 1) return {"a", "a", "a"};
  if (seed % 8 == 2) return {"a", "a", "b"};
  return {"a", "b", "c"};
}

class Schedule {
 public:
  Schedule(uint64_t seed, Bug bug) : cluster_(seed, SitesFor(seed), bug) {
    world_.meanwhile = [this] {
      if (world_.OneIn(4)) Fault();
      if (world_.OneIn(4)) Use();
      if (!world_.OneIn(8)) return Run(Pick(), static_cast<Thread>(world_.Pick(kThreads)));
      for (size_t ticks = world_.Pick(16); ticks > 0 && world_.clock.Steady() < calm_at_; --ticks) Tick();
    };
  }

  Outcome Play(Micros etcd_start) {
    if (!Recovers()) world_.Fail("it did not start");
    for (const MemoryDisk& disk : cluster_.disks) old_disks_.push_back(disk.files());
    world_.rough = true;
    cluster_.etcd.Starve(etcd_start);
    recovery_within_ += kStartsToRecover * etcd_start;
    for (calm_at_ = world_.clock.Steady() + kFaultsFor; world_.clock.Steady() < calm_at_; Tick()) {
      if (world_.OneIn(fault_odds_)) Fault();
      if (world_.OneIn(2)) Use();
      if (world_.OneIn(8)) world_.DeliverLateCall();
    }
    world_.rough = false;
    Heal();
    if (!rolled_back_ && !damaged_ && world_.OneIn(3)) Crash(Pick());
    if (!Recovers() && !rolled_back_) world_.Fail("it did not recover");
    outcome_.failure = world_.failure();
    outcome_.versions = promises_.highest_version();
    return outcome_;
  }

 private:
  enum Thread { kElector, kWorker, kUpkeep, kThreads };

  size_t Pick() { return world_.Pick(cluster_.sites.size()); }

  template <typename Call>
  bool Try(size_t machine, const Call& call) {
    const std::shared_ptr<ControllerModel> controller = cluster_.controllers[machine];
    try {
      return controller && call(*controller);
    } catch (const Error&) {
      return false;
    }
  }

  void Run(size_t machine, Thread thread) {
    Try(machine, [&](ControllerModel& controller) {
      if (!busy_.emplace(&controller, thread).second) return false;
      const absl::Cleanup done = [&] { busy_.erase({&controller, thread}); };
      if (thread == kElector) controller.Elect();
      if (thread == kWorker) controller.Work();
      if (thread == kUpkeep) controller.Upkeep();
      return true;
    });
  }

  void Tick() {
    world_.clock.Advance(kTick);
    for (size_t machine = 0; machine < cluster_.sites.size(); ++machine) {
      cluster_.etcd.Step(machine);
      Run(machine, kElector);
      Run(machine, kWorker);
      if (world_.OneIn(4)) Run(machine, kUpkeep);
    }
    if (damaged_ && IsRepaired(*damaged_)) damaged_.reset();
  }

  bool Command(const pb::SettingsChange& change) {
    const bool confirmed =
        Try(Pick(), [&](ControllerModel& controller) { return controller.Command(change); });
    outcome_.commands += confirmed ? 1 : 0;
    return confirmed;
  }

  bool Exempt() {
    const std::string service = fmt::format("s{}", exemptions_++ % kServices);
    pb::SettingsChange change;
    (*change.mutable_budget_ppm())[service] = 0;
    if (!Command(change)) return false;
    promises_.NoteExemption(service);
    return true;
  }

  bool Read() {
    for (const auto& controller : cluster_.controllers) {
      if (controller) controller->RequestVersion();
    }
    return Try(Pick(), [](ControllerModel& controller) { return controller.Read(); });
  }

  void Use() {
    const size_t choice = world_.Pick(10);
    pb::SettingsChange change;
    change.set_paused(choice == 0);
    if (choice == 0) {
      const uint64_t begun = promises_.Begin();
      if (Command(change)) promises_.NotePause(begun);
    } else if (choice == 1) {
      promises_.BeginResume();
      Command(change);
      promises_.EndResume();
    } else if (choice < 4) {
      Exempt();
    } else {
      Read();
    }
  }

  void Crash(size_t machine) {
    world_.up[machine] = false;
    if (machine < cluster_.sites.size()) {
      cluster_.controllers[machine].reset();
      return cluster_.etcd.Stop(machine);
    }
    Cluster::Collector& collector = cluster_.collectors[machine - cluster_.sites.size()];
    collector.on_disk.set_version(collector.on_disk.next_version());  // its file has one number
    collector.in_memory = collector.on_disk;
  }

  void Start(size_t machine) {
    if (world_.up[machine]) return;
    world_.up[machine] = true;
    if (machine >= cluster_.sites.size()) return;
    cluster_.controllers[machine] = std::make_shared<ControllerModel>(cluster_, machine);
    cluster_.etcd.Start(machine);
  }

  void Heal() {
    world_.cuts.clear();
    cluster_.etcd.EndHauntings();
    for (size_t machine = 0; machine < world_.up.size(); ++machine) Start(machine);
  }

  pb::ReplicaRecord RecordOf(size_t machine) { return LocalReplica(cluster_.disks[machine]).Describe(); }

  // As its /healthz says.
  bool IsRepaired(size_t damaged) {
    const pb::ReplicaRecord own = RecordOf(damaged);
    for (size_t machine = 0; machine < cluster_.sites.size(); ++machine) {
      const pb::ReplicaRecord other = RecordOf(machine);
      if (IsOlder(own.newest(), other.newest()) || IsLater(NewestSettings(other), NewestSettings(own)) ||
          TermOf(other) > TermOf(own) || !other.pauses().empty())
        return false;
      for (const auto& [name, content] : cluster_.disks[machine].files()) {
        if (!name.starts_with("state/") && !cluster_.disks[damaged].Has(name)) return false;
      }
    }
    return true;
  }

  void LoseDisk(size_t machine, Files files) {
    Crash(machine);
    cluster_.disks[machine].SetFiles(std::move(files));
    promises_.ForgetRevisions();  // a change is shown with two copies, and confirmed with three
  }

  void Fault() {
    ++outcome_.faults;
    const size_t machine = world_.Pick(world_.up.size());
    const size_t controller = Pick();
    const size_t choice = world_.Pick(24);
    if (choice < 4) {
      Crash(machine);
    } else if (choice < 8) {
      Start(machine);
    } else if (choice < 11) {
      if (machine != controller) world_.cuts.insert(std::minmax(machine, controller));
    } else if (choice < 17) {
      Heal();
    } else if (choice == 17) {
      cluster_.etcd.KillEtcd(controller);
    } else if (choice == 18) {
      for (size_t i = 0; i < cluster_.sites.size(); ++i) Crash(i);
      if (world_.OneIn(2)) Heal();
    } else if (choice == 19) {
      cluster_.etcd.Haunt(controller);
    } else if (choice == 20) {
      old_disks_[controller] = cluster_.disks[controller].files();
    } else if (choice < 23) {
      if (!loses_disks_ || damaged_ || rolled_back_) return;
      damaged_ = controller;
      LoseDisk(controller, world_.OneIn(2) ? old_disks_[controller] : Files());
    } else if (loses_disks_ && world_.OneIn(2)) {
      rolled_back_ = true;
      for (size_t i = 0; i < cluster_.sites.size(); ++i) LoseDisk(i, old_disks_[i]);
      promises_.ForgetPause();
      promises_.ForgetExemptions();
    }
  }

  // It has once etcd is whole, a command is confirmed, and two later versions have been read.
  bool Recovers() {
    const uint32_t before = promises_.highest_version();
    bool confirmed = false;
    const Micros deadline = world_.clock.Steady() + (rolled_back_ ? 10 * kSecond : recovery_within_);
    for (; world_.clock.Steady() < deadline; Tick()) {
      Read();
      if (confirmed && promises_.highest_version() > before + 2 && cluster_.etcd.IsWhole()) break;
      if (!confirmed && promises_.highest_version() > before) confirmed = Exempt();
    }
    const bool recovered = world_.clock.Steady() < deadline;
    for (const Micros end = world_.clock.Steady() + LeaseWatch::kLife; world_.clock.Steady() <= end;) Tick();
    return recovered;
  }

  Cluster cluster_;
  World& world_ = cluster_.world;
  Promises& promises_ = cluster_.promises;
  const bool loses_disks_ = world_.OneIn(2);
  const size_t fault_odds_ = 4 << world_.Pick(3);
  Outcome outcome_;
  std::set<std::pair<const ControllerModel*, Thread>> busy_;
  std::vector<Files> old_disks_;
  std::optional<size_t> damaged_;
  Micros calm_at_ = 0;
  Micros recovery_within_ = kMinute;
  int exemptions_ = 0;
  bool rolled_back_ = false;
};

}  // namespace

Outcome RunSchedule(uint64_t seed, Bug bug, Micros etcd_start) {
  return Schedule(seed, bug).Play(etcd_start);
}

}  // namespace ripplemap::controller::simulation
