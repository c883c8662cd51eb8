#include "engine/mapper/mapper.h"

#include <google/protobuf/arena.h>

#include <cstdlib>

#include "engine/catalog/lease_index.h"
#include "engine/mapper/claims/dedication.h"
#include "engine/mapper/claims/identities.h"
#include "engine/mapper/claims/ledger.h"
#include "engine/mapper/claims/review.h"
#include "engine/mapper/common/timestamps.h"
#include "engine/mapper/draw_map.h"
#include "engine/mapper/gains/consumers.h"
#include "engine/mapper/gains/dependencies.h"
#include "engine/mapper/plans/briefer.h"
#include "engine/mapper/plans/planner.h"
#include "engine/mapper/report_check.h"
#include "engine/mapper/saved_state.h"
#include "engine/mapper/sections_due.h"
#include "engine/mapper/version_pace.h"
#include "engine/span/believed_span.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr Micros kReviewPeriod = 2 * kMinute;

}  // namespace

struct Mapper::State {
  State(std::shared_ptr<const Catalog> first_catalog, const MapperOptions& chosen)
      : options(chosen), shard{.index = chosen.shard, .count = chosen.shards} {
    SetCatalog(std::move(first_catalog));
  }

  MapperOptions options;
  Shard shard;
  std::shared_ptr<const Catalog> catalog;
  std::optional<Heirs> heirs;
  pb::Policy policy;

  // What is saved.
  Inventory inventory{shard};
  Stays stays{shard};
  Ledger ledger{options.false_rate, shard.count};
  Claims claims;
  Identities identities;
  Dedications dedications{shard, options.node_sockets};
  Planner planner{shard};
  Dependencies dependencies{options};

  Briefer briefer{shard};
  VersionPace pace;
  SectionsDue sections{shard};
  absl::btree_set<SectionKey> moved;  // whose rates have, since they were drawn
  Micros rates_drawn = 0;
  absl::btree_set<ClaimKey> unsaved;
  std::optional<Micros> last_round;
  std::optional<Micros> last_review;
  bool has_older_rules = false;  // in the state that it was restored from

  void SetCatalog(std::shared_ptr<const Catalog> next) {
    if (catalog) Reconsider(identities.FollowCatalog(*catalog, *next, last_round.value_or(0)), 0);
    if (catalog) {
      const Micros now = last_round.value_or(0);
      for (const ServiceId service : identities.NoteLostAddresses(*catalog, *next, now))
        inventory.DoubtNewClients(service, now);
    }
    catalog = std::move(next);
    heirs.emplace(catalog);
    ForgetDroppedServices();
    inventory.Resize(catalog->host_count());
    stays.SetCatalog(*catalog, inventory);
    dedications.SetCatalog(*catalog, last_round.value_or(0));
    planner.SetCatalog(*catalog);
    briefer.SetCatalog(*catalog);
    sections.SetCatalog(*catalog);
    pace.Ask(VersionPace::kAtOnce);
  }

  void ForgetDroppedServices() {
    for (const ClaimKey key : claims.ForgetDroppedServices(*catalog)) unsaved.erase(key);
    dependencies.ForgetDroppedServices(*catalog);
  }

  // Other leases of the same version change where things are, and nothing that is known of them.
  void FollowLeases(std::shared_ptr<const Catalog> next) {
    const LeaseChanges changes = CompareLeases(*catalog, *next);
    inventory.FollowLeases(*catalog, *next, changes.hosts);
    stays.FollowLeases(*catalog, *next, changes.services, inventory);
    catalog = std::move(next);
    heirs.emplace(catalog);
    identities.ForgetLeftHosts(*catalog);
    dedications.SetCatalog(*catalog, last_round.value_or(0));
    planner.FollowLeases(*catalog, changes.services, changes.hosts);
    briefer.MakeDue(changes.hosts);
    for (const ServiceId service : changes.services) sections.Add(SectionOfService(service));
    for (const HostId host : changes.hosts) sections.Add(SectionOfHost(host));
    if (!changes.services.empty() || !changes.hosts.empty()) pace.Ask(VersionPace::kSoon);
  }

  // Since that time, what was learned of these services may have been of other workloads.
  void Reconsider(const std::vector<ServiceId>& services, Micros since) {
    if (services.empty()) return;
    const absl::btree_set<ServiceId> misnamed(services.begin(), services.end());
    const auto concerns = [&](ClaimKey key, Micros learned) {
      return learned >= since && (misnamed.contains(FromOf(key)) || misnamed.contains(ToOf(key)));
    };
    Micros until = 0;
    for (const ServiceId service : services) until = std::max(until, identities.MisnamedUntil(service));
    ledger.DropTests(concerns);
    dependencies.Reconsider(misnamed, since, until);
    claims.Doubt(
        [&](const Claim& claim) { return concerns(claim.key(), InstantOf(claim.edge().last_confirmed())); },
        until);
  }

  void DoubtFormerConsumers(Micros now) {
    const absl::btree_set<ServiceId> former = dependencies.DoubtFormerConsumers(*catalog, inventory, now);
    if (former.empty()) return;
    const auto is_their_wait = [&](ClaimKey key) {
      return KindOf(key) == ClaimKind::kWaits && former.contains(FromOf(key));
    };
    ledger.DropTests([&](ClaimKey key, Micros /*learned*/) { return is_their_wait(key); });
    claims.Doubt([&](const Claim& claim) { return is_their_wait(claim.key()); }, now);
  }

  void AbsorbDoubts(const pb::HostReport& report, Micros at) {
    for (const ServiceId service : identities.Absorb(report, catalog->ServicesOn(report.host()), at)) {
      // Its callers' reports may have come first.
      if (identities.HasStranger(service)) {
        Reconsider({service}, at);
        inventory.DoubtNewClients(service, at);
      }
      if (!shard.Has(service)) continue;
      // Releases that stored no time for a proof also took such a process for the service.
      if (identities.Has(service, pb::IdentityDoubt::UNNAMED)) {
        claims.Doubt(
            [&](const Claim& claim) {
              return FromOf(claim.key()) == service && claim.proof_took() == 0 && !claim.doubted();
            },
            at);
      }
      sections.Add(SectionOfService(service));
      pace.Ask(VersionPace::kSoon);
    }
  }

  void SetPolicy(const pb::Policy& next) {
    const pb::Policy old = std::exchange(policy, next);
    for (const auto& [one, other] : {std::pair(&old, &next), std::pair(&next, &old)}) {
      for (const auto& [name, ppm] : one->budget_ppm()) {
        const auto same = other->budget_ppm().find(name);
        const ServiceId service = catalog->FindService(name);
        if (service != kNoService && (same == other->budget_ppm().end() || same->second != ppm))
          sections.Add(SectionOfService(service));
      }
    }
    pace.Ask(VersionPace::kSoon);
  }

  void Summarize(HostId host, const pb::HostSummary& summary, Micros at) {
    if (inventory.host(host).summarized < at - kLongestUnsummarized ||
        inventory.host(host).sensor != static_cast<Sensor>(summary.sensor())) {
      sections.Add(SectionOfHost(host));
      for (const ServiceId service : catalog->ServicesOn(host)) sections.Add(SectionOfService(service));
      pace.Ask(VersionPace::kSoon);
    }
    inventory.Absorb(*catalog, host, summary, at);
  }

  bool Absorb(const pb::HostReport& told) {
    CheckReport(told, *catalog);
    const std::optional<pb::HostReport> doubted = identities.DoubtCallsToStrangers(told);
    const pb::HostReport& report = doubted ? *doubted : told;
    const HostId host = report.host();
    SpanId& last_span = inventory.host(host).last_span;
    if (last_round && report.span() > LastBelievedSpan(*last_round)) return false;
    if (last_round && last_span > LastBelievedSpan(*last_round) && !report.late()) {
      // Spans may now come a second time, and no test may count one twice.
      ledger.DropTestsOf(host);
      last_span = -1;
    }
    const Micros at = SpanStart(report.span() + 1);
    const Micros now = std::max(at, last_round.value_or(0));
    if (report.late() || report.span() <= last_span) {
      const Micros arrived = std::max(now, inventory.host(host).arrived);
      // After a new split, some of the shards that this one came from may not have had it.
      for (const pb::HostSummary* traffic : {&report.sightings(), &report.summary()})
        inventory.AbsorbSightings(*catalog, host, *traffic, {.at = at, .arrived = arrived, .late = true});
      return false;
    }
    const Micros heard = inventory.host(host).DateOf(report.span(), now);
    last_span = report.span();
    inventory.AbsorbSightings(*catalog, host, report.sightings(), {.at = heard, .arrived = now});
    dependencies.Add(report, heard, now);
    if (report.untested()) return true;
    if (report.has_summary()) Summarize(host, report.summary(), heard);
    if (report.has_summary()) dedications.Absorb(*catalog, host, report.summary(), at);
    AbsorbDoubts(report, at);
    for (const pb::Evidence& evidence : report.evidence()) {
      if (!identities.Trusts(FromOf(evidence.claim()), at) || !identities.Trusts(ToOf(evidence.claim()), at))
        continue;
      if (identities.HasNeighbour(ToOf(evidence.claim()), at)) continue;
      if (inventory.HasOnlyDoubts(host, ToOf(evidence.claim()))) continue;
      if (!shard.Has(FromOf(evidence.claim()))) continue;
      if (IsTested(KindOf(evidence.claim()))) {
        ledger.Add(evidence, host, at, claims);
      } else if (!evidence.of_consumer() || IsConsumer(FromOf(evidence.claim()), *catalog, inventory, now)) {
        dependencies.Add(evidence, report.span());
      }
    }
    if (report.has_wishes()) planner.SetWishes(host, report.wishes(), *catalog);
    briefer.Add(report);
    planner.NoteHeard(host);
    if (report.has_summary()) planner.SetSensor(host, static_cast<Sensor>(report.summary().sensor()));
    return true;
  }

  void ReviewIfDue(Micros now, std::vector<pb::TestRecord>& records) {
    if (last_review && std::abs(now - *last_review) < kReviewPeriod) return;
    const Micros elapsed = last_review ? kReviewPeriod : 0;
    last_review = now;
    // What is forgotten can't be got back, so the hosts' own clocks must show that the time has passed.
    const Micros reached = std::min(now, inventory.NewestRecord());
    inventory.ForgetOld(*catalog, reached);
    ledger.DropFruitless(reached);
    ReviewClaims({.catalog = *catalog,
                  .heirs = *heirs,
                  .policy = policy,
                  .inventory = inventory,
                  .stays = stays,
                  .identities = identities,
                  .dedications = dedications,
                  .now = now,
                  .elapsed = elapsed},
                 ledger, claims, records);
  }

  bool VersionIsDue(Micros now) {
    const Claims::Change change = std::max(claims.TakeChange(), dependencies.claims().TakeChange());
    if (change == Claims::Change::kUrgent) pace.Ask(VersionPace::kAtOnce);
    if (change == Claims::Change::kRoutine) pace.Ask(VersionPace::kLater);
    for (const ClaimKey key : claims.TakeChanged()) {
      unsaved.insert(key);
      sections.Add(SectionOfService(FromOf(key)));
      if (KindOf(key) != ClaimKind::kCalls) continue;
      for (const HostId host : catalog->HostsOf(FromOf(key))) sections.Add(SectionOfHost(host));
    }
    for (const ServiceId service : dependencies.TakeChanged()) {
      sections.Add(SectionOfService(service));
      pace.Ask(dependencies.open_tests().IsAwaited(service) ? VersionPace::kSoon : VersionPace::kLater);
    }
    for (const ServiceId service : dependencies.open_tests().TakeAdvanced())
      moved.insert(SectionOfService(service));
    for (const SectionKey section : inventory.TakeNews()) {
      sections.Add(section);
      pace.Ask(VersionPace::kSoon);
    }
    for (const auto& [section, move] : inventory.TakeMoves()) {
      moved.insert(section);
      if (move == Rate::Change::kLeapt && pace.AskForLeap(now)) sections.Add(section);
    }
    return pace.Due(now);
  }

  MapSources Sources() const {
    return {.catalog = *catalog,
            .heirs = *heirs,
            .policy = policy,
            .inventory = inventory,
            .claims = claims,
            .dependencies = dependencies,
            .identities = identities,
            .planner = planner,
            .false_rate = options.false_rate,
            .now = last_round.value_or(0)};
  }

  // What a whole state and its changes both have.
  void StoreCommon(pb::MapperState& stored) const {
    stored.set_shards(shard.count);
    *stored.mutable_policy() = policy;
    ledger.StoreTestsOpened(stored);
  }

  void Load(const pb::MapperState& stored, bool alone) {
    policy = stored.policy();
    has_older_rules |= !HasTodaysRules(stored);
    inventory.Load(stored);
    stays.Load(stored, inventory);
    for (const Claim& claim : stored.claims()) {
      if (shard.Has(FromOf(claim.key()))) claims.Load(claim);
    }
    for (const pb::MapperState::Question& question : stored.questions()) {
      if (shard.Has(FromOf(question.claim())) && !claims.Settled(question.claim())) ledger.Load(question);
    }
    // After a change of the split, each shard takes its share of all the tests that were opened.
    const uint32_t sharers = alone && stored.shards() == shard.count ? 1 : shard.count;
    dependencies.Load(stored.depends(), sharers);
    for (int kind = 0; kind < std::min<int>(stored.tests_opened_size(), kClaimKindNames.size()); ++kind)
      ledger.AddTestsOpened(static_cast<ClaimKind>(kind),
                            (stored.tests_opened(kind) + sharers - 1) / sharers);
    for (HostId host = 0; host < static_cast<HostId>(stored.hosts_size()); ++host) {
      pb::Wishes wishes;
      if (!wishes.ParseFromString(planner.wishes(host) + stored.hosts(static_cast<int>(host)).wishes()))
        throw Error("saved evidence is damaged");
      planner.SetWishes(host, wishes, *catalog);
    }
  }
};

Mapper::Mapper(std::shared_ptr<const Catalog> catalog, const MapperOptions& options) {
  if (!(options.false_rate > 0 && options.false_rate < 1))
    throw Error("the false rate must be between 0 and 1, not {}", options.false_rate);
  if (options.shard >= options.shards)
    throw Error("there is no shard {} of {}", options.shard, options.shards);
  state_ = std::make_unique<State>(std::move(catalog), options);
}

Mapper::~Mapper() = default;

void Mapper::SetCatalog(std::shared_ptr<const Catalog> catalog) {
  if (catalog->data().version() != state_->catalog->data().version())
    return state_->SetCatalog(std::move(catalog));
  if (catalog->leases() != state_->catalog->leases()) state_->FollowLeases(std::move(catalog));
}

const std::shared_ptr<const Catalog>& Mapper::catalog() const { return state_->catalog; }

void Mapper::SetPolicy(const pb::Policy& policy) { state_->SetPolicy(policy); }

bool Mapper::Absorb(const pb::HostReport& report) { return state_->Absorb(report); }

std::vector<Absorption> Mapper::AbsorbAll(std::span<const pb::HostReport> reports) {
  std::vector<Absorption> outcomes(reports.size());
  for (size_t i = 0; i < reports.size(); ++i) {
    try {
      outcomes[i].counted = Absorb(reports[i]);
    } catch (const std::exception& error) {
      outcomes[i].flaw = error.what();
    }
  }
  return outcomes;
}

Micros Mapper::LastHeard(HostId host) const { return state_->inventory.host(host).heard; }

SpanId Mapper::LastAbsorbed(HostId host) const {
  return host < state_->inventory.host_count() ? state_->inventory.host(host).last_span : -1;
}

RoundResult Mapper::Decide(Micros now) {
  State& state = *state_;
  state.last_round = now;
  state.inventory.former_nodes().Follow(state.options.node_sockets, now);
  state.inventory.FollowHosts(*state.catalog, now);
  RoundResult result;
  state.DoubtFormerConsumers(now);
  state.ledger.Conclude(*state.catalog, now, state.claims, result.tests);
  state.dedications.Publish(*state.catalog, state.claims);
  state.ReviewIfDue(now, result.tests);
  state.dependencies.Decide({.catalog = *state.catalog,
                             .heirs = *state.heirs,
                             .policy = state.policy,
                             .inventory = state.inventory,
                             .identities = state.identities,
                             .now = now},
                            result.tests);
  for (auto& [key, proof] : state.dependencies.TakeProofsOfWaits())
    state.ledger.AddProofOfWait(key, std::move(proof), now, state.claims);
  for (const ClaimKey key : state.dependencies.TakeEndedWaits())
    EndWait(key, *state.catalog, now, state.ledger, state.claims, result.tests);
  result.shares = state.planner.TakeShares(*state.catalog, now);
  result.version_due = state.VersionIsDue(now);
  result.rates_due =
      !state.moved.empty() && std::abs(now - state.rates_drawn) + kSpanLength / 2 >= VersionPace::kSoon;
  result.briefings = state.briefer.TakeBriefings(*state.catalog, now, state.claims, state.dependencies);
  return result;
}

RoundResult Mapper::Round(Micros now) {
  RoundResult result = Decide(now);
  for (const PlanShare& share : result.shares)
    result.plans.push_back(JoinShares(BarePlan(*state_->catalog, share.host) + share.bytes));
  if (!result.version_due) return result;
  pb::Map& map = result.map.emplace();
  *map.mutable_published() = StampOf(now);
  *map.mutable_catalog() = state_->catalog->data();
  for (const SectionKey section : state_->sections.all()) DrawSection(state_->Sources(), section, map);
  return result;
}

void Mapper::DrawChanges(const std::function<void(SectionKey, pb::Map&)>& take) {
  pb::Map map;
  for (const SectionKey section : state_->sections.Take(state_->pace.TakeShareToRefresh())) {
    map.Clear();
    DrawSection(state_->Sources(), section, map);
    take(section, map);
    state_->moved.erase(section);
  }
}

void Mapper::DrawRates(const std::function<void(SectionKey, pb::Map&)>& take) {
  state_->rates_drawn = state_->last_round.value_or(0);
  for (const SectionKey section : std::exchange(state_->moved, {})) {
    pb::Map map;
    DrawSection(state_->Sources(), section, map);
    take(section, map);
  }
}

bool Mapper::HastenVersion() {
  if (!state_->pace.IsAskedSoon() || !state_->last_round) return false;
  state_->pace.Ask(VersionPace::kAtOnce);
  return state_->pace.Due(*state_->last_round);
}

void Mapper::KeepDrawnMap() {
  if (!state_->has_older_rules) state_->sections.Take(0);
}

std::vector<ExperimentStatus> Mapper::Experiments() const {
  const State& state = *state_;
  std::vector<ExperimentStatus> all;
  for (const auto& [service, questions] : state.ledger.QuestionsByService()) {
    ExperimentStatus& status =
        all.emplace_back(ExperimentStatus{.service = service, .open_questions = questions});
    for (const HostId id : state.catalog->HostsOf(service)) {
      const HostTraffic& host = state.inventory.host(id);
      host.ForEachFlow(Side::kRequests, service, [&](const FlowKey&, const HostTraffic::Flow& flow) {
        status.requests_per_s += flow.requests.per_s();
        status.holds_per_s += flow.holds.per_s();
      });
    }
  }
  return all;
}

std::string Mapper::Save() const {
  const State& state = *state_;
  google::protobuf::Arena arena;
  auto& stored = *google::protobuf::Arena::CreateMessage<pb::MapperState>(&arena);
  state.StoreCommon(stored);
  for (HostId host = 0; host < state.inventory.host_count(); ++host)
    stored.add_hosts()->set_wishes(state.planner.wishes(host));
  state.inventory.Store(stored);
  state.stays.Store(state.inventory, stored);
  state.ledger.Store(stored);
  state.dependencies.Store(*stored.mutable_depends());
  state.identities.Store(*state.catalog, stored);
  state.dedications.Store(stored);
  for (const auto& [key, claim] : state.claims.all()) *stored.add_claims() = claim;
  return EncodeState(stored, *state.catalog);
}

std::string Mapper::SaveChanges() {
  pb::MapperState stored;
  stored.set_only_changes(true);
  state_->StoreCommon(stored);
  state_->inventory.StoreChanges(stored);
  state_->identities.StoreDoubts(stored);
  state_->dependencies.StoreChanges(*stored.mutable_depends());
  for (const ClaimKey key : std::exchange(state_->unsaved, {}))
    *stored.add_claims() = state_->claims.all().at(key);
  return EncodeState(stored, *state_->catalog);
}

void Mapper::Restore(std::span<const std::string_view> saved) {
  auto state = std::make_unique<State>(state_->catalog, state_->options);
  google::protobuf::Arena arena;
  const std::vector<pb::MapperState*> shards = DecodeStates(saved, *state->catalog, arena);
  state->stays = Stays(state->shard);
  for (const pb::MapperState* stored : shards) state->Load(*stored, shards.size() == 1);
  for (const pb::MapperState* stored : shards)
    state->Reconsider(state->identities.Load(*stored, *state->catalog, state->inventory.NewestRecord()), 0);
  state->dedications.Load(shards, state->inventory.NewestRecord());
  state->ForgetDroppedServices();
  state->stays.SetCatalog(*state->catalog, state->inventory);
  state_ = std::move(state);
}

}  // namespace ripplemap
