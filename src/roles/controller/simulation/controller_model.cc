#include "roles/controller/simulation/controller_model.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "clients/collector/watermark.h"
#include "roles/controller/registry/backing.h"
#include "roles/controller/server/current.h"

namespace ripplemap::controller::simulation {
namespace {

constexpr const char* kSite = "site";

}  // namespace

Cluster::Cluster(uint64_t seed, std::vector<std::string> controller_sites, Bug bug)
    : sites(std::move(controller_sites)),
      world(seed, sites.size() + collectors.size(), bug),
      disks(sites.size()) {
  for (size_t i = 0; i < sites.size(); ++i)
    controllers.push_back(std::make_shared<ControllerModel>(*this, i));
}

// `call` may run after its caller has gone, so it owns all that it uses.
template <typename Call>
auto ControllerModel::CallAt(size_t machine, Call call) {
  const auto require_running = [&] {
    if (cluster_.controllers[machine_].get() != this) throw Error("the process has ended");
  };
  require_running();
  const auto result = std::make_shared<decltype(call())>();
  world_.Deliver(machine_, machine, [result, call = std::move(call)] { *result = call(); });
  require_running();
  return std::move(*result);
}

class ControllerModel::Link final : public ReplicaLink {
 public:
  Link(ControllerModel& owner, size_t machine) : owner_(owner), machine_(machine) {}

  void Store(const pb::ReplicaWrite& write) override {
    Ask<bool>([write](LocalReplica& replica) {
      replica.Store(write);
      return true;
    });
  }
  std::optional<pb::Blob> Fetch(const std::string& id) override {
    return Ask<std::optional<pb::Blob>>([id](LocalReplica& replica) { return replica.Fetch(id); });
  }
  pb::ReplicaRecord Describe() override {
    return Ask<pb::ReplicaRecord>([](LocalReplica& replica) { return replica.Describe(); });
  }
  pb::Standing Agree(const pb::Motion& sent) override {
    pb::Motion motion = sent;
    if (owner_.world_.bug == Bug::kSettingsOnlyInEtcd) {
      motion.clear_settings();
      motion.clear_pauses();
    }
    return Ask<pb::Standing>([motion](LocalReplica& replica) { return replica.Agree(motion); });
  }

 private:
  template <typename Result>
  Result Ask(const std::function<Result(LocalReplica&)>& call) {
    return owner_.CallAt(machine_, [&cluster = owner_.cluster_, machine = machine_, call] {
      if (!cluster.controllers[machine]) throw Error("connection refused");
      return call(cluster.controllers[machine]->replica());
    });
  }

  ControllerModel& owner_;
  const size_t machine_;
};

template <typename Call>
auto ControllerModel::Keys::Ask(const Call& call) {
  const std::optional<EtcdModel::Access> access = owner_.cluster_.etcd.Find(owner_.machine_);
  if (!access) throw Error("etcd: no leader");
  return owner_.CallAt(access->member, [keys = access->keys, call] { return call(*keys); });
}

std::vector<EtcdEntry> ControllerModel::Keys::List(const std::string& prefix) {
  return Ask([prefix](FakeEtcd& etcd) { return etcd.List(prefix); });
}

std::vector<EtcdEntry> ControllerModel::Keys::ListThroughLog(const std::string& prefix,
                                                             const Transaction& first) {
  return Ask([prefix, first](FakeEtcd& etcd) { return etcd.ListThroughLog(prefix, first); });
}

bool ControllerModel::Keys::Commit(const Transaction& transaction) {
  return Ask([transaction](FakeEtcd& etcd) { return etcd.Commit(transaction); });
}

std::vector<ArchiveMember> ControllerModel::Members() {
  std::vector<ArchiveMember> members;
  for (size_t i = 0; i < cluster_.sites.size(); ++i)
    members.push_back({std::to_string(i), cluster_.sites[i], std::make_shared<Link>(*this, i)});
  return members;
}

ControllerModel::ControllerModel(Cluster& cluster, size_t machine)
    : cluster_(cluster),
      world_(cluster.world),
      machine_(machine),
      replica_(cluster.disks[machine], world_.clock),
      archive_(members_, members_[machine].link.get(), [](const std::function<void()>& call) { call(); }),
      testimony_({kSite}),
      editor_(registry_, archive_,
              {.current = [this] { return Current(); },
               .announce =
                   [this](const pb::StoredSettings& stored, Micros) {
                     testimony_.NoteConfirmed(stored);
                     Exchange();
                     return testimony_.HaveSynced(stored);
                   },
               .agreed_time = [this] { return world_.clock.Now(); },
               .sleep = [](Micros) {},
               .announce_pause =
                   [this](const pb::PauseFlag& pause, Micros) {
                     testimony_.NotePause(pause);
                     Exchange();
                     return testimony_.HaveSynced(pause);
                   }}) {}

void ControllerModel::Exchange() {
  pb::Watermark news;
  std::vector<CollectorStatus> answers;
  do {
    news = testimony_.NewsFor(kSite);
    answers.assign(cluster_.collectors.size(), {});
    for (size_t i = 0; i < answers.size(); ++i) {
      const size_t machine = cluster_.sites.size() + i;
      const bool syncs = !world_.rough || !world_.OneIn(10);
      try {
        *answers[i].state.mutable_watermark() =
            CallAt(machine, [&collector = cluster_.collectors[i], news, syncs] {
              pb::Watermark answer = RaiseWatermark(news, collector.in_memory);
              if (syncs) collector.on_disk = collector.in_memory;
              answer.set_unsynced(!syncs);
              return answer;
            });
      } catch (const Error& error) {
        answers[i].error = error.what();
      }
    }
  } while (testimony_.Hear(kSite, answers, news));
}

Precedent ControllerModel::Known() {
  std::optional<Precedent> known = testimony_.Find();
  if (!known) throw Unavailable("it has just started");
  return std::move(*known);
}

Snapshot ControllerModel::Current() {
  const Precedent known = Known();
  Snapshot snapshot = ReadCurrent(registry_, replica_);
  CheckNotBehind(snapshot, known);
  testimony_.NoteInForce(snapshot.head.value);
  return snapshot;
}

void ControllerModel::Elect() {
  if (term_) return Lead(std::shared_ptr(term_));
  Follow();
}

void ControllerModel::Follow() {
  const Snapshot seen = registry_.Peek();
  if (!lease_.HasRunOut(seen, world_.clock.Steady()) || world_.clock.Steady() < next_campaign_) return;
  Exchange();
  const Precedent known = Known();
  if (!seen.head.exists() && !testimony_.AreAnswering()) return;
  const bool all_up = std::ranges::count(cluster_.controllers, nullptr) == 0;
  if (world_.bug == Bug::kEmptyEtcdNeedsEveryController && !seen.head.exists() && !all_up) return;
  const std::optional<Claim> claim = registry_.Campaign(std::to_string(machine_), seen);
  if (claim) term_ = std::make_shared<Term>(Term{.claim = *claim, .known = known});
  consulted_at_ = world_.clock.Steady();
}

void ControllerModel::StepDown(const std::shared_ptr<Term>& term) {
  if (term_ != term) return;
  term_.reset();
  next_campaign_ = world_.clock.Steady() + LeaseWatch::kLife + kSecond / 2;
}

void ControllerModel::Lead(const std::shared_ptr<Term>& term) {
  const uint64_t number = term->number;
  const Precedent known = number > 0 ? Known() : Precedent();
  const uint64_t begun = cluster_.promises.Begin();
  const Micros asked_at = world_.clock.Steady();
  std::optional<Standings> standings;
  try {
    if (number > 0) standings = world_.bug == Bug::kLeaseOnlyInEtcd ? Standings() : archive_.Consult(number);
    consulted_at_ = asked_at;
  } catch (const Unavailable&) {
    if (asked_at - consulted_at_ > LeaseWatch::kLife) return StepDown(term);
  }
  const Snapshot snapshot = registry_.Renew(term->claim, asked_at);
  try {
    if (snapshot.leader_token != term->claim.token) throw Error("deposed");
    CheckNotBehind(snapshot, known);
    if (!standings || !MayAct(number, *standings, known.pauses, snapshot, registry_)) return;
    if (world_.bug != Bug::kLeaseOnlyInEtcd && !archive_.BackOneTerm(*standings)) return;
  } catch (const Error&) {
    return StepDown(term);
  }
  testimony_.NoteInForce(snapshot.head.value);
  term->settings = snapshot.settings.value;
  if (asked_at >= term->publisher->last_renewed_at() + LeaseWatch::kLife) {
    cluster_.promises.NotePlans(begun, number, asked_at + PlanBoard::kFreshness,
                                term->settings.settings().policy());
  }
}

void ControllerModel::Work() {
  const std::shared_ptr<Term> term = term_;
  if (!term) return;
  const Reserve reserve = [this](uint32_t version) {
    if (world_.bug == Bug::kVersionsBeforeCollectors) return;
    testimony_.NoteNext(version);
    for (int i = 0; i < 3 && !testimony_.HaveSynced(version); ++i) Exchange();
    if (!testimony_.HaveSynced(version)) throw Unavailable("no collectors");
  };
  try {
    if (term->number == 0) {
      term->publisher.emplace(registry_, archive_, world_.clock, term->claim,
                              Publisher::Hooks{.reserve = reserve, .sleep = [](Micros) {}});
      term->publisher->TakeOver([] { return Founding{SmallCatalog(kServices), 1e-4}; }, term->known);
      term->settings = term->publisher->head().settings();
      term->number = term->publisher->head().term();
      return;
    }
    const bool may_reserve = testimony_.AreAnswering() || world_.bug == Bug::kVersionsBeforeCollectors;
    const bool has_news = version_wanted_ || IsLater(term->settings, term->publisher->head().settings());
    if (!has_news || !may_reserve) return;
    version_wanted_ = false;
    term->publisher->Publish(
        {.changes = pb::VersionSummary(), .settings = term->settings, .time = world_.clock.Now()});
  } catch (const Error&) {
    StepDown(term);
  }
}

void ControllerModel::Upkeep() {
  PauseFlags pauses = PausesToSpread(archive_.Survey());
  Exchange();
  for (const pb::PauseFlag& objection : testimony_.Objections()) *pauses.Add() = objection;
  archive_.Hear(pauses);
  const Snapshot snapshot = Current();
  // It writes to the disk directly, so the process must not end meanwhile.
  const bool was_rough = std::exchange(world_.rough, false);
  const absl::Cleanup restore = [&] { world_.rough = was_rough; };
  if (world_.bug != Bug::kSettingsOnlyInEtcd) keeper_.Step(snapshot.head.value, snapshot.settings.value);
}

bool ControllerModel::Read() {
  const uint64_t begun = cluster_.promises.Begin();
  const Precedent known = Known();
  std::optional<Snapshot> snapshot = TryReadConfirmed(registry_, replica_, archive_);
  if (!snapshot) return false;
  CheckNotBehind(*snapshot, known);
  cluster_.promises.NoteRead(begun, snapshot->head.value);
  if (world_.bug == Bug::kSettingsReadFromEtcdAlone || SecureSettings(*snapshot, archive_, editor_))
    cluster_.promises.NoteSettings(snapshot->settings.value);
  return true;
}

bool ControllerModel::Command(const pb::SettingsChange& change) {
  Basis basis{.command = world_.Draw()};
  if (!change.paused()) basis.revision = registry_.Read().settings.value.settings().revision();
  const pb::Settings after = editor_.Change(basis, change);
  return cluster_.controllers[machine_].get() == this && (!change.paused() || after.policy().paused());
}

}  // namespace ripplemap::controller::simulation
