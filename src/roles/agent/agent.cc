#include "roles/agent/agent.h"

#include <absl/random/random.h>
#include <sys/resource.h>

#include <cstdlib>
#include <map>
#include <thread>

#include "engine/governor/hold_governor.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "plumbing/base/packed_addresses.h"
#include "plumbing/config/config.h"
#include "roles/agent/controllers_news.h"
#include "roles/agent/following.h"
#include "roles/agent/health.h"
#include "roles/agent/kernel/capture_check.h"
#include "roles/agent/kernel/datapath.h"
#include "roles/agent/kernel/hold_watchdog.h"
#include "roles/agent/kernel/plan_loader.h"
#include "roles/agent/kernel/wire_address.h"
#include "roles/agent/owners/container_routes.h"
#include "roles/agent/owners/owners.h"
#include "roles/agent/owners/unwatched_services.h"
#include "roles/agent/patrol.h"
#include "roles/agent/permit.h"
#include "roles/agent/probes.h"
#include "roles/agent/recorder.h"
#include "roles/agent/rest_file.h"
#include "roles/agent/spool.h"
#include "roles/agent/surveyor.h"

namespace ripplemap {
namespace {

constexpr Micros kTick = 10 * kMillisecond;
constexpr Micros kHealthPeriod = kSecond;
constexpr Micros kLastWords = kSecond;  // how long a stopping agent waits for acknowledgements
// A step of the injector's clock beyond this could reopen a sealed span, or skip one.
constexpr Micros kClockJump = 100 * kMillisecond;
constexpr size_t kDefaultSpoolMib = 16;
constexpr int kNiceness = -15;

uint64_t NewBoot() { return absl::Uniform<uint64_t>(absl::BitGen()); }

CollectorSet OwnCollectors(const Node& node) {
  CollectorSet collectors = DialCollectors(node.config, node.credentials)[node.config.site()];
  if (collectors.empty()) throw Error("collectors: none is in this agent's site, {}", node.config.site());
  return collectors;
}

size_t SpoolBytes(const pb::AgentConfig& config) {
  return (config.spool_mib() == 0 ? kDefaultSpoolMib : config.spool_mib()) * kMebibyte;
}

std::set<std::string> IgnoredInterfaces(const pb::AgentConfig& config) {
  return {config.ignored_interfaces().begin(), config.ignored_interfaces().end()};
}

Sensor SensorOf(const pb::AgentConfig& config) {
  const std::string& name = config.sensor();
  if (config.inject_only()) {
    if (!name.empty() && name != "connections")
      throw Error("agent.inject_only: remove it to use another sensor");
    return Sensor::kRequests;  // which its kernel must find, to hold them
  }
  if (name == "connections") return Sensor::kConnections;
  if (name == "requests") return Sensor::kRequests;
  if (name == "owners" || name.empty()) return Sensor::kOwners;
  throw Error("agent.sensor: \"{}\" is not connections, requests or owners", name);
}

// Those from which other hosts may get this one's calls, packed. A list that had to be cut is too long
// for any plan, so no request is then held anywhere. A host with more sources than the kernel can note tells
// nothing, and so counts as unheard.
std::string OutwardAddresses(const std::set<Address>& own, const Programs& programs) {
  constexpr size_t kMost = kMaxSparedClients;
  std::vector<Address> outward;
  for (const WireAddress& source : BpfMap<WireAddress, bool>(programs.object(), "exempt_sources").Keys(kMost))
    outward.push_back(FromWire(source));
  if (outward.size() >= kMaxExemptSources) return "";
  for (const Address& address : own) {
    if (!address.IsLoopback()) outward.push_back(address);
  }
  if (outward.size() > kMost) outward.resize(kMost);
  const BpfMap<WireAddress, bool> containers(programs.object(), "container_clients");
  for (const WireAddress& address : containers.Keys(kMost - outward.size()))
    outward.push_back(FromWire(address));
  std::ranges::sort(outward);
  return PackAddresses(outward);
}

// A file for what holds only within one cluster.
std::filesystem::path ClusterFile(const Node& node, std::string_view name) {
  return std::filesystem::path(node.config.data_dir()) /
         fmt::format("{}-{}", name, ClusterId(node.config, node.credentials));
}

// Returns what it threw, or "".
std::string FaultOf(const std::function<void()>& step) {
  try {
    step();
    return "";
  } catch (const Error& error) {
    return error.what();
  }
}

class Agent {
 public:
  explicit Agent(const Node& node)
      : node_(node),
        sensor_(SensorOf(node.config.agent())),
        spool_(node.config.name(), node.config.site(), OwnCollectors(node), SpoolBytes(node.config.agent()),
               ClusterFile(node, "led"), ClusterFile(node, "receipt")),
        datapath_({.sensor = sensor_, .ignored_interfaces = IgnoredInterfaces(node.config.agent())}),
        programs_(datapath_.programs()),
        watchdog_(programs_),
        clocks_(ReadClocks()),
        capture_(programs_, datapath_.interfaces()),
        translations_(programs_.object(), [this](const Event& event) { recorder_.Add(event, clocks_); }),
        owners_(programs_.object(), translations_,
                sensor_ == Sensor::kOwners ? Tenants(ClusterFile(node, "tenants")) : Tenants()),
        unix_watch_(programs_.WatchUnixCalls()),
        recorder_(
            {.first = {SpanOf(clocks_.Wall()), node.config.name(), NewBoot()},
             .sensor = sensor_,
             .inject_only = node.config.agent().inject_only(),
             .whole_records = node.config.agent().whole_records(),
             .ignores_interfaces = std::ranges::any_of(node.config.agent().ignored_interfaces(),
                                                       [](const std::string& name) { return name != "lo"; }),
             .sink =
                 [this](std::string batch) {
                   surveyor_.Add(batch);
                   spool_.Send(std::move(batch));
                 },
             .caller = [this](uint32_t id) { return owners_.Caller(id); },
             .server = [this](const Destination& to) { return owners_.Server(to.address, to.port, to.udp); },
             .is_hosts = [this](const Address& address) { return owners_.IsHosts(address); },
             .is_agent = [this](uint32_t id) { return owners_.IsAgent(id); },
             .other_owners = [this] { return OtherOwners(); }}),
        instance_counts_(programs_) {
    Try("capture", [&] { capture_.Run(); });
    found_ = WalkInterfaces(false);
    if (!HoldsMessages()) SendProbe(programs_);
    if (datapath_.overruns().total() > 0) Rest();  // the last agent may have ended before it could
  }

  void Tick() {
    FollowClocks();
    following_.Tick(clocks_, clocks_.monotonic < plan_fresh_until_);
    Record();
    if (HoldsMessages() && IsDue(next_probe_, HoldGovernor::kPeriod))
      TimeTheLine(governor_, watchdog_, datapath_);
    if (datapath_.overruns().Poll(clocks_.monotonic)) {
      Rest();
      next_health_ = 0;
    }
    RenewLease();
    if (IsDue(next_health_, kHealthPeriod)) ReportHealth();
  }

  void Stop() {
    datapath_.RenewLease(0);
    FollowClocks();
    Record();
    translations_.Flush();
    recorder_.Restart(NewBoot(), SpanOf(clocks_.Wall()));
    if (!spool_.WaitUntilEmpty(kLastWords)) {
      LogWarning("stopping with unacknowledged batches", {{"bytes", spool_.bytes()}});
    }
  }

 private:
  // A test finds a held message by its name, which records of connections lack.
  bool HoldsMessages() const { return sensor_ != Sensor::kConnections; }

  bool IsDue(Micros& next, Micros period) const {
    if (clocks_.monotonic < next) return false;
    next = clocks_.monotonic + period;
    return true;
  }

  // A part's fault stops marking, but not recording, until that part next succeeds.
  void NoteFault(const std::string& part, const std::string& fault) {
    faults_.erase(part);
    if (!fault.empty()) faults_[part] = fmt::format("{}: {}", part, fault);
  }

  bool Try(const std::string& part, const std::function<void()>& step) {
    NoteFault(part, FaultOf(step));
    return !faults_.contains(part);
  }

  void FollowClocks() {
    const Micros old_offset = clocks_.wall_offset;
    clocks_ = ReadClocks();
    const Micros step = clocks_.wall_offset - old_offset;
    // The offset moves only when someone sets the clock. Ignoring the noise of reading it keeps the kernel
    // and the recorder agreed on every event's span.
    if (std::abs(step) < kMillisecond) clocks_.wall_offset = old_offset;
    programs_.control().wall_offset_us = clocks_.wall_offset;
    if (std::abs(step) < kClockJump) return;
    LogWarning("the clock jumped; open spans are incomplete", {{"by_us", step}});
    patrol_.ForgetChecks();
    recorder_.Restart(NewBoot(), SpanOf(clocks_.Wall()));
  }

  void Record() {
    recorder_.set_spool_full(spool_.full());
    owners_.Poll();
    programs_.events().Read([this](const Event& event) { OnEvent(event); });
    translations_.Poll(clocks_.monotonic);
    if (translations_.TakeDoubt(programs_.counters().translations)) recorder_.AddLoss(0, clocks_);
    const uint64_t lost = programs_.counters().dropped_events;
    if (lost != lost_events_) recorder_.AddLoss(lost - std::exchange(lost_events_, lost), clocks_);

    const SpanId span = SpanOf(clocks_.Wall());
    if (std::exchange(census_span_, span) != span &&
        !Try("census", [&] { recorder_.AddCensus(TakeCensus(), clocks_); })) {
      recorder_.AddLoss(0, clocks_);
    }
    if (std::optional<Patrol::Findings> findings = patrol_.Take()) {
      found_ = *std::move(findings);
      for (const auto& [part, fault] : found_.faults) NoteFault(part, fault);
      recorder_.set_has_unhooked_interfaces(!found_.refusals.empty());
      if (found_.missed) recorder_.AddLoss(0, clocks_);
    }
    SealCheckedSpans();
    recorder_.Poll();
    if (datapath_.interfaces().HasNews()) patrol_.Follow();
  }

  void SealCheckedSpans() {
    while (recorder_.SealIsDue(clocks_)) {
      bool missed = !patrol_.HasChecked(recorder_.oldest_span());
      if (missed) {
        patrol_.Check(SpanOf(clocks_.Wall()));
        if (!recorder_.SealIsDue(clocks_, Patrol::kLongestWait)) return;
      }
      missed |= !Try("services", [&] {
        CheckServicesAreWatched(programs_, found_.ways_to_containers, translations_.plan(),
                                clocks_.monotonic);
      });
      datapath_.udp_roles().Save();
      Try("tenants", [&] { owners_.SaveTenants(); });
      if (missed) recorder_.AddLoss(0, clocks_);
      recorder_.AddTraces(following_.Take(recorder_.oldest_span(), clocks_), clocks_);
      recorder_.SealNext();
    }
  }

  // The patrol's round. Nothing else uses the interfaces, the capture check or the line's hooks.
  Patrol::Findings WalkInterfaces(bool check) {
    Interfaces& interfaces = datapath_.interfaces();
    Patrol::Findings findings;
    interfaces.Poll();
    if (check) {
      findings.missed = true;
      findings.faults = {{"delay line", FaultOf([&] { datapath_.MendLine(); })},
                         {"interfaces", FaultOf([&] { findings.missed = interfaces.Refresh(); })},
                         {"capture", FaultOf([&] { capture_.Run(); })}};
      findings.missed |= !findings.faults["capture"].empty();
    }
    findings.addresses = interfaces.addresses();
    findings.ways_to_containers = interfaces.WaysToContainers();
    findings.refusals = interfaces.Refusals();
    return findings;
  }

  std::vector<OwnerRecord> OtherOwners() {
    std::vector<OwnerRecord> owners = owners_.TakeOthers();
    surveyor_.SetTraces(owners_.TracesByOwner());
    owners.push_back(
        {.sees_unix = unix_watch_.has_value(), .has_unwatched_guests = HasUnwatchedGuests(programs_)});
    return owners;
  }

  OpenConnections TakeCensus() {
    OpenConnections open = ListOpenConnections();
    translations_.Rename(open);
    MarkCallsToContainers(found_.ways_to_containers, open);
    for (auto& [cookie, connection] : open) {
      if (sensor_ == Sensor::kOwners && connection.direction != Direction::kInbound) {
        connection.owner_id = programs_.OwnerOfClient(ToWire(connection.ends));
      }
    }
    if (sensor_ == Sensor::kOwners) owners_.Attribute(open);
    return open;
  }

  void OnEvent(Event event) {
    const Micros held = event.detail;
    if (event.kind == kEventProbe) return governor_.AddProbe(event.hold_us, held);
    if (event.kind == kEventRelease) {
      governor_.AddRequest(event.hold_us, held);
      if (IsOverrun(held)) LogWarning("a hold overran", {{"asked_us", event.hold_us}, {"held_us", held}});
    }
    owners_.Attribute(event);
    if (programs_.control().has_containers != 0 || programs_.counters().translations != 0)
      return translations_.Add(event);
    recorder_.Add(event, clocks_);
  }

  void Rest() {
    if (governor_.AddOverrun()) rest_file_.Save(governor_.rest().length, clocks_);
  }

  void FollowPlan(const pb::HostPlan& plan) {
    programs_.control().is_exempt =
        std::ranges::any_of(UnpackAddresses(plan.spared_clients()), &Address::IsLoopback) ? 1 : 0;
    recorder_.SetPlan(plan);
    following_.SetPlan(plan);
    owners_.SetLeases(plan);
    LoadPlanForKernel();
  }

  void LoadPlanForKernel() {
    translations_.SetPlan(owners_.Placed());
    pb::HostPlan plan = translations_.ForKernel();
    owners_.SetPlan(plan);
    owners_.Restrict(plan);
    instance_counts_.SetPlan(translations_.plan(), LoadPlan(plan, translations_.plan(), programs_));
  }

  Micros LongestHold() const {
    return std::min<Micros>(governor_.verdict().room, programs_.control().longest_hold_us);
  }

  void RenewLease() {
    const Spool::News news = spool_.TakeNews();
    if (news.acknowledged_send) datapath_.overruns().Acknowledge(*news.acknowledged_send);
    plan_fresh_until_ = news.plan_fresh_until;
    if (news.plan) Try("plan", [&] { FollowPlan(*news.plan); });
    const bool tenants_changed = owners_.TakeChange();
    if ((translations_.TakeChange() || tenants_changed) && !faults_.contains("plan"))
      Try("plan", [&] { LoadPlanForKernel(); });
    Permit permit = DecidePermit({.acknowledged_send = news.acknowledged_send,
                                  .plan_fresh_until = news.plan_fresh_until,
                                  .not_before = datapath_.not_before(),
                                  .fault = faults_.empty() ? "" : faults_.begin()->second,
                                  .spool_full = spool_.full(),
                                  .timing = governor_.verdict()},
                                 MonotonicNow());
    if (!HoldsMessages()) permit = {.why_not = faults_.empty() ? "" : faults_.begin()->second};
    datapath_.RenewLease(permit.until);
    const bool shortened = permit.until != 0 && LongestHold() < programs_.control().longest_hold_us;
    // What stalls cause is logged again each minute, so that a log shows for how long it lasted.
    const HoldGovernor::State timing = governor_.verdict().state;
    const bool reminds =
        (shortened || timing == HoldGovernor::State::kResting || timing == HoldGovernor::State::kTooLate) &&
        clocks_.monotonic >= logged_at_ + kMinute;
    if (permit.why_not == why_not_marking_ && shortened == shortened_ && !reminds) return;
    logged_at_ = clocks_.monotonic;
    shortened_ = shortened;
    why_not_marking_ = std::move(permit.why_not);
    next_health_ = 0;
    if (permit.until != 0) {
      LogInfo("marking", {{"hold_us", LongestHold()}, {"shortened", shortened}});
    } else if (!why_not_marking_.empty()) {
      LogInfo("not marking", {{"why", why_not_marking_}});
    }
  }

  void ReportHealth() {
    pb::AgentHealth health;
    health.set_boot(recorder_.boot());
    health.set_inject_only(node_.config.agent().inject_only());
    health.set_marking(HoldsMessages() && why_not_marking_.empty());
    health.set_why_not_marking(why_not_marking_);
    health.set_why_not_following(following_.why_not());
    health.set_refused(governor_.verdict().state == HoldGovernor::State::kTooLate);
    health.set_hold_us(LongestHold());
    health.set_overruns(datapath_.overruns().total());
    health.set_longest_hold_us(governor_.longest_hold());
    health.set_records(recorder_.totals().records);
    if (recorder_.totals().dropped != dropped_) dropped_at_ = MonotonicNow();
    dropped_ = recorder_.totals().dropped;
    health.set_dropped_records(dropped_);
    if (dropped_ > 0) health.set_since_drop_us(MonotonicNow() - dropped_at_);
    health.set_incomplete_spans(recorder_.totals().incomplete_spans);
    health.set_spooled_bytes(spool_.bytes());
    if (programs_.control().is_exempt != 0)
      health.set_exempt_addresses(OutwardAddresses(found_.addresses, programs_));
    owners_.Report(health);
    for (const std::string& refusal : found_.refusals) health.add_strangers(refusal);
    instance_counts_.Report(health);
    ExportMetrics(health, programs_.counters(), following_.counts(), node_.metrics);
    FollowCollectors(node_, spool_);
    RelaySurvey(node_, health);
    spool_.SetHealth(std::move(health));
  }

  const Node& node_;
  const Sensor sensor_;
  Spool spool_;
  Surveyor surveyor_{node_};
  Datapath datapath_;
  Programs& programs_;
  HoldWatchdog watchdog_;
  ClockReading clocks_;
  CaptureCheck capture_;
  Translations translations_;
  Owners owners_;
  Following following_{sensor_, owners_};
  std::optional<Descriptor> unix_watch_;
  Recorder recorder_;
  RestFile rest_file_{std::filesystem::path(node_.config.data_dir()) / "rest"};
  HoldGovernor governor_{rest_file_.Load(clocks_)};
  InstanceCounts instance_counts_;
  std::map<std::string, std::string> faults_;
  std::string why_not_marking_;
  Micros logged_at_ = 0;
  bool shortened_ = false;  // its holds, for late timers
  uint64_t lost_events_ = 0;
  SpanId census_span_ = 0;
  Micros next_probe_ = 0;
  Micros next_health_ = 0;
  Micros plan_fresh_until_ = 0;
  uint64_t dropped_ = 0;  // as last reported
  Micros dropped_at_ = 0;
  Patrol::Findings found_;  // by its last round
  Patrol patrol_{[this](bool check) { return WalkInterfaces(check); }};
};

}  // namespace

void RunAgent(const Node& node) {
  // On an overloaded host, waiting for a CPU would let the lease lapse and the ring overflow.
  setpriority(PRIO_PROCESS, 0, kNiceness);  // allowed to fail
  Agent agent(node);
  LogInfo("agent started");
  agent.Tick();
  node.Started();
  while (!node.stop.stop_requested()) {
    std::this_thread::sleep_for(std::chrono::microseconds(kTick));
    agent.Tick();
  }
  agent.Stop();
}

}  // namespace ripplemap
