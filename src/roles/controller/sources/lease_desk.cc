#include "roles/controller/sources/lease_desk.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include "plumbing/tasks/progress.h"
#include "roles/controller/sources/adoption.h"
#include "roles/controller/sources/report_changes.h"

namespace ripplemap::controller {
namespace {

// Each of these goes through all the entries.
constexpr Micros kForgettingPeriod = 5 * kMinute;
constexpr Micros kRetiringPeriod = kMinute;

// Closer ones count as one, since a rate may rest on counts from both.
constexpr Micros kDoubtsApart = 3 * kMinute;

}  // namespace

LeaseDesk::LeaseDesk(LeaseBook inherited, std::function<Micros()> time_of_day)
    : time_of_day_(std::move(time_of_day)), book_(std::move(inherited)) {
  book_.ReopenUnheard();
  for (const auto& [name, state] : book_.sources())
    sources_[name] = {.state = state, .heard_at = time_of_day_()};
  Step();
}

void LeaseDesk::Report(pb::SourceReport report) {
  const Micros now = time_of_day_();
  const absl::MutexLock lock(&mutex_);
  Source& source = sources_[report.source()];
  source.state.set_name(report.source());
  source.heard_at = now;
  // A list shows what there is, and not what came and went since the last.
  Micros last_seen = now;
  if (report.whole() ? !std::exchange(source.whole, true) || source.claimed_until < now - kPatience
                     : report.has_gap()) {
    auto& gaps = *source.state.mutable_gaps();
    last_seen = std::max(source.state.vouched_until_us(), source.claimed_until);
    if (gaps.empty() || gaps.rbegin()->end_us() < last_seen) gaps.Add()->set_start_us(last_seen);
    gaps.rbegin()->set_end_us(now);
  }
  if (const Micros until = std::min(report.vouched_until_us(), now); source.whole && until > 0) {
    if (std::exchange(source.claimed_until, until) != until) source.problem.clear();
  }
  if (!report.problem().empty()) source.problem = report.problem();
  source.warnings.assign(report.warnings().begin(), report.warnings().end());
  pb::Leases changes;
  AddChanges(std::move(report), book_, {now, last_seen}, changes, source.flaws);
  for (const pb::SourceHost& host : changes.hosts()) source.unlisted_hosts.insert(host.name());
  for (const pb::Workload& workload : changes.workloads()) source.unlisted_workloads.insert(workload.name());
  if (!changes.hosts().empty()) next_adoption_ = 0;
  Apply(std::move(changes), now);
  NoteStepWorks();
}

void LeaseDesk::Step() {
  const Micros now = time_of_day_();
  const absl::MutexLock lock(&mutex_);
  pb::Leases changes;
  for (auto& [name, source] : sources_) {
    if (source.heard_at > now - kLongestSilence || source.claimed_until == LeaseTerm::kOpen) continue;
    pb::SourceReport nothing;
    nothing.set_source(name);
    nothing.set_whole(true);
    AddChanges(nothing, book_, {now, now}, changes, source.flaws);
    source.whole = false;
    source.claimed_until = LeaseTerm::kOpen;
  }
  Apply(std::move(changes), now);
}

void LeaseDesk::Judge(Source& source, Micros now) {
  const Catalog& catalog = *book_.catalog();
  std::erase_if(source.unlisted_workloads,
                [&](const auto& name) { return catalog.FindService(name) != kNoService; });
  std::erase_if(source.unlisted_hosts, [&, &hosts = book_.hosts()](const std::string& name) {
    return catalog.FindHost(name) != kNoHost ||
           (hosts.Find(name) != nullptr && hosts.Find(name)->end_us() != 0);
  });
  const bool listed = source.unlisted_hosts.empty() && source.unlisted_workloads.empty();
  if (!listed) next_adoption_ = 0;
  pb::SourceState& state = source.state;
  if (listed && source.claimed_until > 0) state.set_vouched_until_us(source.claimed_until);
  const bool vouches = state.vouched_until_us() >= now - kPatience;
  if (!vouches && state.doubt().empty() && state.doubted_until_us() < now - kDoubtsApart)
    state.set_doubted_from_us(state.vouched_until_us());
  if (vouches) {
    if (!state.doubt().empty()) state.set_doubted_until_us(now);
    state.clear_doubt();
  } else if (!source.problem.empty()) {
    state.set_doubt(source.problem);
  } else if (!source.whole) {
    state.set_doubt("it has yet to tell this leader what it has");
  } else {
    state.set_doubt(listed ? "its watch is behind" : "the catalog has yet to take its new names");
  }
  auto& gaps = *state.mutable_gaps();
  while (!gaps.empty() && gaps[0].end_us() < book_.kept_from()) gaps.erase(gaps.begin());
}

void LeaseDesk::Apply(pb::Leases changes, Micros now) {
  if (sources_.empty()) return;
  changes.set_kept_from_us(std::max<Micros>(now - kMemory, 0) / kForgettingPeriod * kForgettingPeriod);
  bool changed = changes.kept_from_us() != book_.kept_from() ||
                 changes.hosts_size() + changes.workloads_size() + changes.instances_size() > 0;
  for (auto& [name, source] : sources_) {
    Judge(source, now);
    *changes.add_sources() = source.state;
    const auto known = book_.sources().find(name);
    changed |= known == book_.sources().end() ||
               !google::protobuf::util::MessageDifferencer::Equals(known->second, source.state);
  }
  if (changed) book_.Apply(changes);
}

void LeaseDesk::SetCatalog(const Catalog& catalog) {
  const Micros now = time_of_day_();
  const absl::MutexLock lock(&mutex_);
  book_.SetCatalog(catalog);
  next_adoption_ = 0;
  Apply({}, now);
}

pb::Catalog LeaseDesk::EntriesToAdopt() {
  const Micros now = time_of_day_();
  const absl::MutexLock lock(&mutex_);
  if (sources_.empty() || now < next_adoption_) return {};
  next_adoption_ = now + kRetiringPeriod;
  std::set<std::string> vouching;
  for (const auto& [name, source] : sources_) {
    if (source.claimed_until > 0 && source.state.doubt().empty()) vouching.insert(name);
  }
  return controller::EntriesToAdopt(book_, vouching, now);
}

std::shared_ptr<const Catalog> LeaseDesk::catalog() const {
  const absl::MutexLock lock(&mutex_);
  return book_.catalog();
}

std::optional<pb::Leases> LeaseDesk::Since(uint64_t serial) const {
  const absl::MutexLock lock(&mutex_);
  return serial == book_.serial() ? std::nullopt : std::optional(book_.Since(serial));
}

std::multimap<std::string, std::string> LeaseDesk::Problems() const {
  const absl::MutexLock lock(&mutex_);
  std::multimap<std::string, std::string> problems;
  for (const auto& [name, source] : sources_) {
    if (!source.state.doubt().empty())
      problems.emplace(
          name, "its services are in doubt, so none is held, proved or removed: " + source.state.doubt());
    for (const std::string& warning : source.warnings) problems.emplace(name, warning);
    if (source.flaws.empty()) continue;
    const auto& [subject, flaw] = *source.flaws.begin();
    const size_t others = source.flaws.size() - 1;
    problems.emplace(name, fmt::format("its {} is left out{}: {}", subject,
                                       others > 0 ? fmt::format(", like {} more", others) : "", flaw));
  }
  return problems;
}

}  // namespace ripplemap::controller
