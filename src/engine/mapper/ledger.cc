#include "engine/mapper/ledger.h"

#include "engine/mapper/for_each_host.h"
#include "engine/mapper/pooled_paths.h"
#include "engine/mapper/removal_proof.h"
#include "engine/mapper/shown_calls.h"

namespace ripplemap {
namespace {

pb::TestRecord MakeRecord(const Question& question, Question::Parts parts, Kind kind, PairKey pair,
                          const Catalog& catalog, Micros now) {
  pb::TestRecord record;
  question.Describe(std::move(parts), now, record);
  for (const HostId host : question.hosts()) record.add_hosts(catalog.host(host).name());
  Conclude(record, kind, pair, "confirmed", catalog, now);
  return record;
}

// A call that has a place of its own in the lead's burst is the caller's if no pooled neighbour makes the
// lead. That the caller makes it too, as another host may show, is not enough: the two must show on the same
// hosts.
bool LeadVouches(const Survey& survey, const Catalog& catalog, PooledDoors& pooled_doors, HostId host,
                 PairKey pair, ServiceId lead) {
  const ServiceId caller = FirstOf(pair);
  return pooled_doors.Suspects(survey, catalog, host, PairOf(caller, lead)).empty() &&
         std::ranges::all_of(catalog.HostsOf(caller), [&](HostId other) {
           const HostView& view = survey.host(other);
           return view.LinksOf(caller, lead).empty() ||
                  std::ranges::any_of(view.LinksOf(caller, SecondOf(pair)), &LinkSummary::clear);
         });
}

// For each piece of a report's evidence, whether no pooled neighbour could be the real caller.
std::vector<bool> FindAttributable(const pb::HostReport& report, const Survey& survey, const Catalog& catalog,
                                   PooledDoors& pooled_doors) {
  std::vector<bool> attributable;
  for (const pb::Evidence& evidence : report.evidence()) {
    const PairKey pair = PairOf(evidence.caller(), evidence.callee());
    attributable.push_back(
        !BearsOnAbsence(evidence.kind()) &&
        (pooled_doors.Suspects(survey, catalog, report.host(), pair).empty() ||
         (evidence.kind() == pb::Evidence::SURE_COMPANION &&
          LeadVouches(survey, catalog, pooled_doors, report.host(), pair, evidence.after()))));
  }
  return attributable;
}

// A path is ruled out by what its hosts have shown so far, which for a rare call may take long to be all.
bool SuspectTurnedUp(const Survey& survey, const Catalog& catalog, const Question& question, PairKey pair) {
  return std::ranges::any_of(question.trusted_hosts(), [&](HostId host) {
    return !NeighboursBehindPools(PooledCalls(survey, catalog, survey.host(host).summarized), host, pair)
                .empty();
  });
}

std::optional<pb::TestRecord> ProveCall(const Question& question, PairKey pair, const Thresholds& thresholds,
                                        const Claims& claims, const Catalog& catalog, Micros now) {
  if (Question::Parts parts = question.ProofOfCall(thresholds); !parts.empty())
    return MakeRecord(question, std::move(parts), Kind::kCalls, pair, catalog, now);
  std::vector<ServiceId> leads;
  for (const auto& [lead, tally] : question.companions()) {
    if (claims.Settled(Kind::kCalls, PairOf(FirstOf(pair), lead), now)) leads.push_back(lead);
  }
  Question::Parts parts = question.ProofOfCompanion(leads, thresholds);
  if (parts.empty()) return std::nullopt;
  pb::TestRecord record = MakeRecord(question, std::move(parts), Kind::kCalls, pair, catalog, now);
  for (const ServiceId lead : leads) {
    const pb::Edge& edge = claims.Published(Kind::kCalls, PairOf(FirstOf(pair), lead))->edge();
    record.add_rests_on(edge.experiment());
    record.mutable_parts(0)->mutable_name()->append((lead == leads.front() ? " " : ", ") + edge.to());
  }
  return record;
}

}  // namespace

const Question* Ledger::Find(PairKey pair) const {
  const auto found = questions_.find(pair);
  return found == questions_.end() ? nullptr : &found->second;
}

void Ledger::Absorb(HostReports reports, const Survey& survey, const Catalog& catalog,
                    PooledDoors& pooled_doors) {
  std::vector<std::vector<bool>> attributable(reports.size());
  ForEachHost(reports.size(), [&](size_t i) {
    attributable[i] = FindAttributable(*reports[i], survey, catalog, pooled_doors);
  });
  for (size_t i = 0; i < reports.size(); ++i) Add(*reports[i], attributable[i]);
}

void Ledger::Add(const pb::HostReport& report, const std::vector<bool>& attributable) {
  Question* question = nullptr;
  PairKey pair = 0;
  for (int i = 0; i < report.evidence_size(); ++i) {
    const pb::Evidence& evidence = report.evidence(i);
    if (BearsOnAbsence(evidence.kind())) continue;
    if (question == nullptr || pair != PairOf(evidence.caller(), evidence.callee())) {
      pair = PairOf(evidence.caller(), evidence.callee());
      const auto [entry, added] = questions_.try_emplace(pair, SpanStart(report.span()));
      question = &entry->second;
      opened_ += added ? Question::kRippleTests : 0;
      changed_.insert(pair);
    }
    const size_t sequences = question->sequences().size();
    question->Add(evidence, report.host(), attributable[i]);
    opened_ += question->sequences().size() - sequences;
  }
}

void Ledger::Conclude(const Survey& survey, const Catalog& catalog, double false_rate, Micros now,
                      Claims& claims, std::vector<pb::TestRecord>& records) {
  std::vector<PairKey> pairs(changed_.begin(), changed_.end());
  changed_.clear();
  std::ranges::sort(pairs);
  for (const PairKey pair : pairs) {
    const auto entry = questions_.find(pair);
    if (entry == questions_.end()) continue;
    Question& question = entry->second;
    const Thresholds thresholds = ThresholdsFor(false_rate, claims, Kind::kCalls);
    opened_ += question.Review(thresholds, now);
    const bool by_clients = FirstOf(pair) == kNoService;
    if (!by_clients && !claims.Settled(Kind::kCalls, pair, now)) {
      std::optional<pb::TestRecord> record = ProveCall(question, pair, thresholds, claims, catalog, now);
      if (!record) continue;
      if (SuspectTurnedUp(survey, catalog, question, pair)) {
        question.ForgetAttribution();
        continue;
      }
      records.push_back(*std::move(record));
      const ShownCalls shown = FindShownCalls(survey, catalog, pair);
      for (const Kind kind : {Kind::kCalls, Kind::kReaches})
        Show(claims.Confirm(kind, pair, records.back()), shown, now);
    }
    question.KeepOnlySequences();

    std::vector<ServiceId> earlier;
    for (const auto& [after, sequence] : question.sequences()) earlier.push_back(after);
    for (const ServiceId after : earlier) {
      const PairKey ordered = PairOf(after, SecondOf(pair));
      if (after != SecondOf(pair) && !claims.Settled(Kind::kPrecedes, ordered, now)) {
        Question::Parts parts =
            question.ProofOfSequence(after, ThresholdsFor(false_rate, claims, Kind::kPrecedes));
        if (parts.empty()) continue;
        records.push_back(MakeRecord(question, std::move(parts), Kind::kPrecedes, ordered, catalog, now));
        if (!by_clients)
          records.back().add_rests_on(claims.Published(Kind::kCalls, pair)->edge().experiment());
        claims.Confirm(Kind::kPrecedes, ordered, records.back());
      }
      question.DropSequence(after);
    }
    if (question.sequences().empty()) questions_.erase(entry);
  }
}

void Ledger::ForgetHost(HostId host) {
  absl::erase_if(questions_,
                 [&](const auto& entry) { return std::ranges::count(entry.second.hosts(), host) != 0; });
}

void Ledger::DropIdle(const Survey& survey, const Claims& claims, Micros now) {
  absl::erase_if(questions_, [&](const auto& entry) {
    if (claims.SettledFor(entry.first, kPatience, now)) return true;
    return entry.second.opened() < now - kHour && std::ranges::all_of(entry.second.hosts(), [&](HostId id) {
             const HostView& host = survey.host(id);
             return host.Fresh(now) && host.spans_learned * kSpanLength > kHour &&
                    host.LinksOf(FirstOf(entry.first), SecondOf(entry.first)).empty();
           });
  });
}

void Ledger::Store(pb::MapperState& state) const {
  state.set_tests_opened(opened_);
  for (const auto& [pair, question] : questions_) {
    pb::MapperState::Question& out = *state.add_questions();
    out.set_pair(pair);
    question.Store(out);
  }
}

void Ledger::Load(const pb::MapperState& state) {
  *this = Ledger();
  opened_ = state.tests_opened();
  for (const pb::MapperState::Question& stored : state.questions()) {
    questions_.emplace(stored.pair(), Question(stored));
    changed_.insert(stored.pair());
  }
}

}  // namespace ripplemap
