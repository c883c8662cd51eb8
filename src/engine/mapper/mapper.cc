#include "engine/mapper/mapper.h"

#include <google/protobuf/arena.h>
#include <xxhash.h>

#include <cstdlib>
#include <functional>
#include <future>
#include <map>

#include "engine/mapper/atlas.h"
#include "engine/mapper/follower.h"
#include "engine/mapper/for_each_host.h"
#include "engine/mapper/removal.h"
#include "engine/mapper/report_check.h"
#include "engine/mapper/scheduler.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr uint32_t kStateFormat = 1;
// A report from further ahead comes from a wrong clock, and would shut out all of its host's later ones.
constexpr Micros kFurthestAhead = 10 * kMinute;

// Saved evidence ends with this checksum of what comes before it.
std::string ChecksumOf(std::string_view bytes) {
  XXH64_canonical_t sum;
  XXH64_canonicalFromHash(&sum, XXH3_64bits(bytes.data(), bytes.size()));
  return {std::begin(sum.digest), std::end(sum.digest)};
}

// Work that need not be done every round. It is done more often while the mapper is young.
class Chore {
 public:
  Chore(Micros young_period, Micros period) : young_period_(young_period), period_(period) {}

  bool Due(Micros now, bool young) {
    constexpr Micros kSlack = kSpanLength / 2;
    if (done_ && now >= *done_ && now - *done_ < (young ? young_period_ : period_) - kSlack) return false;
    done_ = now;
    return true;
  }
  void MakeDue() { done_.reset(); }

 private:
  Micros young_period_;
  Micros period_;
  std::optional<Micros> done_;
};

// Moves to `out` the hosts' messages that differ from those sent before.
template <typename Message>
void KeepChanged(std::vector<Message>& messages, std::vector<std::string>& sent, std::vector<Message>& out) {
  std::vector<std::string> bytes(messages.size());
  ForEachHost(messages.size(), [&](HostId host) { bytes[host] = messages[host].SerializeAsString(); });
  for (HostId host = 0; host < messages.size(); ++host) {
    if (host >= sent.size() || bytes[host] != sent[host]) out.push_back(std::move(messages[host]));
  }
  sent = std::move(bytes);
}

// Begins to serialize what `store` puts into a state. Serialized parts parse as one when they are joined.
std::future<std::string> SerializePart(const std::function<void(pb::MapperState&)>& store) {
  return std::async(std::launch::async, [store] {
    google::protobuf::Arena arena;
    auto& part = *google::protobuf::Arena::CreateMessage<pb::MapperState>(&arena);
    store(part);
    return part.SerializeAsString();
  });
}

}  // namespace

struct Mapper::State {
  static constexpr Micros kYouth = 4 * kMinute;
  // A large map's retests never stop, and every version is kept. So they come less often after this long.
  static constexpr Micros kFirstMapping = kHour;
  static constexpr Micros kLongestWithoutVersion = 6 * kHour;
  // A version costs in proportion to the estate. So does the least time between two, or they would leave a
  // large estate's leader no time for its reports.
  static constexpr Micros kVersionGapPerService = 350;

  std::shared_ptr<const Catalog> catalog;
  MapperOptions options;
  pb::Policy policy;

  // What is saved.
  Survey survey;
  Ledger ledger;
  Claims claims;
  Remover remover;
  Follower follower;

  PooledDoors pooled_doors{catalog->host_count()};
  ShutDoors shut_doors{catalog->host_count()};
  std::optional<Micros> first_round;
  std::optional<Micros> last_round;
  Chore scheduling{kSpanLength, 15 * kSecond};
  Chore reviewing{30 * kSecond, kMinute};
  Chore tidying{10 * kMinute, 10 * kMinute};
  Chore publishing_edges{kSpanLength, 15 * kSecond};
  Chore publishing_later_edges{kMinute, kMinute};
  Chore publishing_coverage{15 * kSecond, 5 * kMinute};
  bool edges_changed = false;
  std::optional<Micros> published;
  uint64_t published_coverage = 0;
  std::vector<std::string> sent_plans;
  std::vector<std::string> sent_briefings;
  std::vector<uint32_t> open_questions;

  void Absorb(HostReports reports) {
    survey.Absorb(reports, *catalog);
    ledger.Absorb(reports, survey, *catalog, pooled_doors);
    for (const pb::HostReport* report : reports) {
      remover.Absorb(*report, survey, *catalog, claims);
      follower.Absorb(*report);
    }
  }

  std::optional<pb::Map> MapIfDue(const Knowledge& known, bool young) {
    edges_changed |= claims.TakeChanged();
    const bool overdue = !published || known.now - *published >= kLongestWithoutVersion;
    const Micros gap = kVersionGapPerService * static_cast<Micros>(catalog->service_count());
    if (!overdue && std::abs(known.now - *published) < gap) return std::nullopt;
    Chore& pace = known.now - first_round.value_or(known.now) < kFirstMapping ? publishing_edges
                                                                              : publishing_later_edges;
    const bool for_edges = edges_changed && pace.Due(known.now, young);
    if (!overdue && !for_edges && !publishing_coverage.Due(known.now, young)) return std::nullopt;
    pb::Map map = DrawMap(known);
    const uint64_t coverage = CoverageFingerprint(map);
    if (!overdue && !edges_changed && coverage == published_coverage) return std::nullopt;
    edges_changed = false;
    published = known.now;
    published_coverage = coverage;
    return map;
  }
};

Mapper::Mapper(std::shared_ptr<const Catalog> catalog, const MapperOptions& options)
    : state_(std::make_unique<State>(State{std::move(catalog), options})) {
  if (!(options.false_rate > 0 && options.false_rate < 1))
    throw Error("the false rate must be between 0 and 1, not {}", options.false_rate);
  state_->survey.Resize(*state_->catalog);
}

Mapper::~Mapper() = default;

void Mapper::SetCatalog(std::shared_ptr<const Catalog> catalog) {
  State& state = *state_;
  if (catalog->data().version() == state.catalog->data().version()) return;
  bool moved = catalog->host_count() != state.catalog->host_count();
  for (HostId host = 0; host < state.catalog->host_count(); ++host) {
    const bool same_services = std::ranges::equal(catalog->ServicesOn(host), state.catalog->ServicesOn(host));
    if (!same_services) state.ledger.ForgetHost(host);
    moved |= !same_services || catalog->host(host).site() != state.catalog->host(host).site();
  }
  state.survey.Resize(*catalog);
  state.catalog = std::move(catalog);
  if (moved) {  // searching all doors again takes seconds on a large estate
    state.pooled_doors.Expire(state.catalog->host_count());
    state.shut_doors = ShutDoors(state.catalog->host_count());
  }
  state.scheduling.MakeDue();
  state.published.reset();
}

void Mapper::SetPolicy(const pb::Policy& policy) {
  state_->policy = policy;
  state_->scheduling.MakeDue();
  state_->publishing_coverage.MakeDue();
}

bool Mapper::Absorb(const pb::HostReport& report) {
  const Absorption outcome = AbsorbAll({&report, 1}).front();
  if (!outcome.flaw.empty()) throw Error("{}", outcome.flaw);
  return outcome.counted;
}

std::vector<Absorption> Mapper::AbsorbAll(std::span<const pb::HostReport> reports) {
  State& state = *state_;
  std::vector<Absorption> outcomes(reports.size());
  ForEachHost(reports.size(), [&](size_t i) {
    try {
      CheckReport(reports[i], *state.catalog);
    } catch (const Error& error) {
      outcomes[i].flaw = error.what();
    }
  });
  std::map<SpanId, std::vector<const pb::HostReport*>> by_span;
  absl::flat_hash_map<HostId, SpanId> newest;
  for (size_t i = 0; i < reports.size(); ++i) {
    const pb::HostReport& report = reports[i];
    if (!outcomes[i].flaw.empty()) continue;
    SpanId& last = newest.try_emplace(report.host(), LastAbsorbed(report.host())).first->second;
    if (report.span() <= last) continue;
    if (state.last_round && report.span() > SpanOf(*state.last_round + kFurthestAhead)) continue;
    last = report.span();
    outcomes[i].counted = true;
    by_span[report.span()].push_back(&report);
  }
  for (const auto& [span, of_span] : by_span) state.Absorb(of_span);
  return outcomes;
}

SpanId Mapper::LastAbsorbed(HostId host) const {
  return host < state_->survey.host_count() ? state_->survey.host(host).last_span : -1;
}

RoundResult Mapper::Round(Micros now) {
  State& state = *state_;
  const Catalog& catalog = *state.catalog;
  const double false_rate = state.options.false_rate;
  if (!state.first_round) state.first_round = now;
  state.last_round = now;
  const bool young = now - *state.first_round < State::kYouth;

  RoundResult result;
  state.ledger.Conclude(state.survey, catalog, false_rate, now, state.claims, result.tests);
  state.follower.Conclude(catalog, false_rate, now, state.claims, result.tests);
  if (state.reviewing.Due(now, young))
    state.remover.Review(state.survey, catalog, false_rate, now, state.claims, result.tests);
  if (state.tidying.Due(now, young)) {
    state.ledger.DropIdle(state.survey, state.claims, now);
    state.follower.DropOld(now);
  }

  const Knowledge known{catalog,          state.policy, state.survey,
                        state.ledger,     state.claims, state.pooled_doors,
                        state.shut_doors, false_rate,   now};
  if (state.scheduling.Due(now, young)) {
    state.survey.JudgePools();
    Schedule schedule = MakeSchedule(known);
    KeepChanged(schedule.plans, state.sent_plans, result.plans);
    KeepChanged(schedule.briefings, state.sent_briefings, result.briefings);
    state.open_questions = std::move(schedule.open_questions);
  }
  result.map = state.MapIfDue(known, young);
  return result;
}

std::vector<ExperimentStatus> Mapper::Experiments() const {
  const State& state = *state_;
  std::vector<ExperimentStatus> all(state.open_questions.size());
  for (HostId id = 0; id < state.survey.host_count(); ++id) {
    const HostView& host = state.survey.host(id);
    for (const auto& [service, rate] : host.instances) {
      if (service >= all.size()) continue;
      all[service].requests_per_s += rate.per_s;
      all[service].holds_per_s += rate.holds_per_s;
    }
    for (const auto& [flow, rate] : host.flows) {
      if (FirstOf(flow) < all.size()) all[FirstOf(flow)].holds_per_s += rate.holds_per_s;
    }
  }
  for (ServiceId service = 0; service < all.size(); ++service) {
    all[service].service = service;
    all[service].open_questions = state.open_questions[service];
  }
  std::erase_if(all, [](const ExperimentStatus& status) { return status.open_questions == 0; });
  return all;
}

std::string Mapper::Save() const {
  const State& state = *state_;
  std::future<std::string> survey = SerializePart([&](pb::MapperState& part) { state.survey.Store(part); });
  std::future<std::string> ledger = SerializePart([&](pb::MapperState& part) { state.ledger.Store(part); });
  std::future<std::string> rest = SerializePart([&](pb::MapperState& part) {
    part.set_format(kStateFormat);
    part.set_services(static_cast<uint32_t>(state.catalog->service_count()));
    state.claims.Store(part);
    state.remover.Store(part);
    state.follower.Store(part);
  });
  std::string bytes = survey.get() + ledger.get() + rest.get();
  return bytes += ChecksumOf(bytes);
}

void Mapper::Restore(std::string_view saved) {
  const std::string_view checksum =
      saved.substr(saved.size() - std::min(saved.size(), sizeof(XXH64_canonical_t)));
  saved.remove_suffix(checksum.size());
  google::protobuf::Arena arena;
  auto& stored = *google::protobuf::Arena::CreateMessage<pb::MapperState>(&arena);
  if (checksum != ChecksumOf(saved) || !stored.ParseFromArray(saved.data(), static_cast<int>(saved.size())) ||
      stored.format() == 0)
    throw Error("saved evidence is damaged");
  if (stored.format() > kStateFormat) {
    throw Error("saved evidence is in format {}, and this version reads up to {}", stored.format(),
                kStateFormat);
  }
  const Catalog& catalog = *state_->catalog;
  if (stored.services() > catalog.service_count() ||
      static_cast<size_t>(stored.hosts_size()) > catalog.host_count()) {
    throw Error("saved evidence was made with a newer catalog than version {}", catalog.data().version());
  }
  auto state = std::make_unique<State>(State{state_->catalog, state_->options, state_->policy});
  state->survey.Load(stored);
  state->survey.Resize(catalog);
  state->ledger.Load(stored);
  state->claims.Load(stored);
  state->remover.Load(stored);
  state->follower.Load(stored);
  state_ = std::move(state);
}

}  // namespace ripplemap
