#include "roles/controller/leader/leader.h"

#include <algorithm>
#include <set>

#include "engine/catalog/budgets.h"
#include "questions/source/packing.h"
#include "roles/controller/leader/lease_watch.h"
#include "roles/controller/registry/settings.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kWorkPause = 100 * kMillisecond;
constexpr Micros kLongestStep = kMinute;
// A leader with no detector and no collector in reach gives way, as the others may be better placed. If it
// never had any they are more likely all down, and each change of leader costs a version.
constexpr Micros kLongestIsolation = 10 * kSecond;
constexpr Micros kLongestWaitForContact = kMinute;
// Without either of them the map stands still too, though the cut may be of one direction only.
constexpr Micros kLongestStandstill = 30 * kSecond;
constexpr double kLongLagSeconds = 30;

auto MakeRelays(std::map<std::string, SiteClient>& sites, PlanBoard& board, OverrunBook& overruns,
                const Clock& clock, const std::function<SiteRelay::Limits(const std::string&)>& limits) {
  std::map<std::string, std::unique_ptr<SiteRelay>> relays;
  for (auto& [site, client] : sites)
    relays[site] =
        std::make_unique<SiteRelay>(site, client, board, overruns, clock, std::bind_front(limits, site));
  return relays;
}

std::set<std::string> SitesOf(const Catalog& catalog) {
  std::set<std::string> sites;
  for (const pb::Catalog::Host& host : catalog.data().hosts()) {
    if (!host.retired()) sites.insert(host.site());
  }
  return sites;
}

std::string WhyStopped(const ShardDriver::Status& shard) {
  return shard.failure.empty() ? "its controller is slow to answer" : shard.failure;
}

struct Experiment {
  pb::ShardExperiments::Experiment figures;
  std::string why_stopped;
};

std::map<ServiceId, Experiment> ExperimentsOf(const std::vector<ShardDriver::Status>& shards) {
  std::map<ServiceId, Experiment> all;
  for (const ShardDriver::Status& shard : shards) {
    if (!shard.experiments) continue;
    const auto list = ParseMessage<pb::ShardExperiments>(*shard.experiments);
    for (const auto& figures : list.experiments())
      all[figures.service()] = {.figures = figures, .why_stopped = shard.stopped ? WhyStopped(shard) : ""};
  }
  return all;
}

}  // namespace

Leader::Leader(const LeaderParts& parts, Claim claim, Witnesses& witnesses, Precedent known)
    : parts_(parts),
      claim_(std::move(claim)),
      witnesses_(witnesses),
      known_(std::move(known)),
      board_(parts.clock),
      worked_at_(parts.clock.Steady()),
      contact_due_(worked_at_ + kLongestWaitForContact),
      relays_(MakeRelays(parts.sites, board_, overruns_, parts.clock,
                         [this](const std::string& site) { return LimitsOf(site); })),
      worker_(kWorkPause, [this](const std::stop_token&) noexcept { Work(); }) {}

Leader::~Leader() {
  const absl::MutexLock lock(&waking_);
  ended_ = true;
}

void Leader::WakeWorker() {
  const absl::MutexLock lock(&waking_);
  if (!ended_) worker_.Wake();
}

void Leader::Work() {
  {
    const std::scoped_lock lock(mutex_);
    if (!failure_.empty()) return;
  }
  try {
    if (!ready_) {
      const Rounds::Parts parts{
          .registry = parts_.registry,
          .archive = parts_.archive,
          .board = board_,
          .overruns = overruns_,
          .clock = parts_.clock,
          .metrics = parts_.metrics,
          .links = parts_.links,
          .shards = parts_.shards,
          .history_days = parts_.history_days,
          .on_new_plans = [this] { PushPlansNow(); },
          .wake = [this] { WakeWorker(); },
          .gather_clocks = [this](ClockVote& clocks) { GatherClocks(clocks); },
          .known = known_,
          .reserve = [this](uint32_t version) { witnesses_.Reserve(version, parts_.archive); },
          .can_reserve = [this] { return witnesses_.CanReserve(parts_.archive); }};
      rounds_ = std::make_unique<Rounds>(parts, claim_, [this] {
        CheckNeverLed(parts_.sites);
        return parts_.found();
      });
      if (parts_.amend_catalog)
        sources_ = RunSources(parts_.sources, rounds_->leases(), parts_.amend_catalog);
      ready_ = true;
      term_ = rounds_->progress().head.term();
    }
    rounds_->Step(settings());
    worked_at_ = parts_.clock.Steady();
  } catch (const std::exception& error) {
    const std::scoped_lock lock(mutex_);
    failure_ = error.what();
  }
}

void Leader::Vouch(const Snapshot& snapshot, Micros asked_at, bool backed) {
  const bool hears_detector = ready_ && !rounds_->dispatcher().Detectors().empty();
  const bool reaches_collector = ReachesCollector();
  if (hears_detector || reaches_collector) contact_due_ = asked_at + kLongestIsolation;
  const bool another_may_do_better = !(hears_detector && reaches_collector) && !parts_.detectors.empty() &&
                                     parts_.archive.members().size() > 1;
  const Micros watched = std::min(asked_at - std::exchange(vouched_at_, asked_at), kSecond);
  stood_still_for_ = another_may_do_better ? stood_still_for_ + watched : 0;
  std::unique_lock lock(mutex_);
  if (!failure_.empty()) throw Error("{}", failure_);
  if (asked_at - worked_at_ > kLongestStep) throw Error("stuck for a minute, perhaps on its disk");
  if (asked_at > contact_due_) throw Error("it reaches no detector and no collector");
  if (stood_still_for_ > kLongestStandstill)
    throw Error("{}", hears_detector ? "it reaches no collector" : "no detector reaches it");
  if (!ready_ || !backed) return;
  const Rounds::Progress progress = rounds_->progress();
  const bool may_predate_head = asked_at <= progress.head_moved_at;
  const uint64_t revision = snapshot.settings.value.settings().revision();
  const uint64_t known = settings_.settings().revision();
  if (revision < known || (!may_predate_head && IsOlder(snapshot.head.value, progress.head))) {
    throw Error("etcd has gone back to an earlier state");
  }
  settings_ = snapshot.settings.value;
  if (asked_at >= rounds_->last_renewed_at() + LeaseWatch::kLife)
    board_.Vouch(settings_.settings().policy(), asked_at);
  lock.unlock();
  if (revision == known) return;
  PushPlansNow();
  worker_.Wake();
}

Rounds& Leader::Ready() const {
  if (!ready_) throw Unavailable("the leader is taking over");
  return *rounds_;
}

bool Leader::ReachesCollector() const {
  return std::ranges::any_of(relays_, [](const auto& site) {
    return std::ranges::count(site.second->health().collectors, "", &CollectorStatus::error) > 0;
  });
}

void Leader::PushPlansNow() {
  for (const auto& [site, relay] : relays_) relay->PushNow();
}

pb::StoredSettings Leader::settings() const {
  const std::scoped_lock lock(mutex_);
  return settings_;
}

pb::SyncReply Leader::Sync(const std::string& detector, pb::SyncRequest request) {
  const bool has_reports = !request.reports().empty();
  const auto [term, lease_serial] = std::pair(request.term(), request.lease_serial());
  // First, so that the catalog in the reply has every name that they vouch for.
  std::optional<pb::Leases> leases = Ready().leases().Since(term == term_ ? lease_serial : 0);
  pb::SyncReply reply = Ready().dispatcher().Sync(detector, std::move(request));
  if (leases) *reply.mutable_leases() = *std::move(leases);
  if (has_reports) worker_.Wake();
  return reply;
}

SiteRelay::Limits Leader::LimitsOf(const std::string& site) const {
  if (!ready_) return {.paused = true};
  return {.paused = !WhyAllPaused().empty() || !WhyUnread(site).empty(),
          .unread = rounds_->dispatcher().UnreadHosts(site)};
}

void Leader::GatherClocks(ClockVote& clocks) const {
  clocks.SetOwnPlace(parts_.place);
  for (const auto& [site, relay] : relays_) relay->AddVotes(clocks);
}

std::string Leader::WhyAllPaused() const {
  if (const pb::StoredSettings stored = settings(); stored.settings().policy().paused())
    return ReasonForPause(stored);
  if (settings().in_doubt()) {
    return "a controller has lost its disk, and one that is out of reach may have a later pause or budget; "
           "start that one, or check the settings and run `ripplemap resume`";
  }
  if (ready_ && !rounds_->dispatcher().HasDetectors()) return "no detector is running";
  return {};
}

std::string Leader::WhyUnread(const std::string& site) const {
  return ready_ ? rounds_->dispatcher().WhyUnread(site) : "";
}

std::string Leader::WhyPaused(const std::string& site) const {
  const auto relay = relays_.find(site);
  if (relay == relays_.end()) return "the config lists no collectors there";
  const std::string reason = relay->second->WhyPaused();
  return reason.empty() ? WhyUnread(site) : reason;
}

void Leader::DescribeShards(pb::ClusterStatus& status) const {
  const std::vector<ShardDriver::Status> shards = Ready().shards();
  for (size_t i = 0; i < shards.size(); ++i) {
    if (!shards[i].stopped) continue;
    AddProblem(fmt::format("shard {} of {}", i + 1, shards.size()),
               "its callers' experiments are paused: " + WhyStopped(shards[i]), status);
  }
}

void Leader::DescribeDetectors(pb::ClusterStatus& status) const {
  std::set<std::string> silent(parts_.detectors.begin(), parts_.detectors.end());
  for (const pb::ClusterStatus::Detector& detector : Ready().dispatcher().Detectors()) {
    silent.erase(detector.name());
    *status.add_detectors() = detector;
    status.set_detector_lag_s(std::max(status.detector_lag_s(), detector.lag_s()));
    // A site that it can't read has a problem of its own, which says so.
    if (detector.lag_s() > kLongLagSeconds && !Ready().dispatcher().WaitsForASite(detector.name())) {
      AddProblem("detector " + detector.name(), fmt::format("{:.0f} s behind", detector.lag_s()), status);
    }
  }
  for (const std::string& name : silent) AddProblem("detector " + name, "no word from it", status);
}

pb::ClusterStatus Leader::GetStatus() const {
  const std::shared_ptr<const Catalog> catalog = board_.catalog();
  if (!catalog || !std::ranges::all_of(relays_, [](const auto& site) { return site.second->has_looked(); }))
    throw Unavailable("the leader is taking over");
  pb::ClusterStatus status;
  std::string all_paused = WhyAllPaused();
  if (all_paused.empty() && Ready().dispatcher().Detectors().empty())
    all_paused = "no detector has reported yet";
  if (!all_paused.empty()) AddProblem("all sites", "experiments paused: " + all_paused, status);
  std::set<std::string> sites = SitesOf(*catalog);
  for (const auto& [site, relay] : relays_) sites.insert(site);
  for (const std::string& site : sites) {
    const std::string paused = WhyPaused(site);
    if (!paused.empty()) AddProblem("site " + site, "experiments paused: " + paused, status);
    (relays_.contains(site) ? relays_.at(site)->health() : SiteHealth())
        .Describe(site, *catalog, status, board_.Unread(site));
    status.mutable_sites()->rbegin()->set_running(paused.empty() && all_paused.empty());
  }
  DescribeOverruns(overruns_, status);
  if (!witnesses_.AreAnswering())
    AddProblem("the map",
               "no new version is published until half of some site's collectors can save its number",
               status);
  else if (!witnesses_.CanReserve(parts_.archive))
    AddProblem("the map",
               "no new version is published until every controller, or half of the collectors in two sites, "
               "can save its number",
               status);
  for (const auto& [source, problem] : Ready().leases().Problems())
    AddProblem("source " + source, problem, status);
  DescribeShards(status);
  DescribeDetectors(status);
  return status;
}

pb::ExperimentList Leader::GetExperiments() const {
  const auto experiments = ExperimentsOf(Ready().shards());
  const std::shared_ptr<const Catalog> catalog = board_.catalog();
  if (!catalog) throw Unavailable("the leader is taking over");
  const pb::Policy policy = settings().settings().policy();
  const std::string all_paused = WhyAllPaused();
  std::map<std::string, std::string> paused;
  std::set<HostId> unread;
  for (const std::string& site : SitesOf(*catalog)) {
    paused[site] = all_paused.empty() ? WhyPaused(site) : all_paused;
    unread.merge(board_.Unread(site));
  }
  const auto why_paused = [&](HostId host) -> std::string {
    const std::string& reason = paused[catalog->host(host).site()];
    return reason.empty() && unread.contains(host) ? "its hosts' records are not being analysed" : reason;
  };

  pb::ExperimentList list;
  for (const auto& [service, experiment] : experiments) {
    if (service >= catalog->service_count()) continue;  // its plans are not yet on the board
    pb::ExperimentList::Experiment& entry = *list.add_experiments();
    entry.set_service(catalog->service(service).name());
    entry.set_open_questions(experiment.figures.open_questions());
    entry.set_requests_per_s(experiment.figures.requests_per_s());
    entry.set_budget_ppm(ripplemap::BudgetOf(policy, *catalog, service));
    const std::span<const HostId> hosts = catalog->HostsOf(service);
    if (IsOnlyWatched(policy, *catalog, service)) {
      entry.set_state("paused");
      entry.set_reason(
          fmt::format("{} until it is given a budget", WhyOnlyWatched(*catalog->WorkloadOf(service))));
    } else if (entry.budget_ppm() == 0) {
      entry.set_state("exempt");
    } else if (const std::string_view doubt = catalog->WhyUnvouched(service); !doubt.empty()) {
      entry.set_state("paused");
      entry.set_reason(fmt::format("its source can't vouch for it: {}", doubt));
    } else if (!experiment.why_stopped.empty()) {
      entry.set_state("paused");
      entry.set_reason(experiment.why_stopped);
    } else if (!hosts.empty() && std::ranges::count(hosts, "", why_paused) == 0) {
      entry.set_state("paused");
      entry.set_reason(why_paused(hosts.front()));
    } else {
      entry.set_state(experiment.figures.open_questions() > 0 ? "running" : "idle");
      // The figure is an average, which outlasts a pause.
      entry.set_holds_per_s(experiment.figures.holds_per_s());
    }
  }
  return list;
}

}  // namespace ripplemap::controller
