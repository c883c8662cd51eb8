#include "roles/controller/leader/elector.h"

#include "plumbing/base/log.h"
#include "roles/controller/archive/watched_disk.h"
#include "roles/controller/registry/backing.h"

namespace ripplemap::controller {
namespace {

static_assert(kRenewalLife == LeaseWatch::kLife);

constexpr Micros kPollPause = 100 * kMillisecond;
constexpr Micros kProbePause = 250 * kMillisecond;
// After a term has failed here, the other controllers get their turn first.
constexpr Micros kStandBack = LeaseWatch::kLife + 500 * kMillisecond;

prometheus::Gauge& LeadingGauge(Metrics& metrics) {
  return metrics.Gauge("controller_leading", "1 while this controller leads");
}

}  // namespace

Elector::Elector(std::string name, LeaderParts parts) : name_(std::move(name)), parts_(std::move(parts)) {
  LeadingGauge(parts_.metrics).Set(0);
  thread_.emplace(kPollPause, [this](const std::stop_token&) { Step(); });
  prober_.emplace(kProbePause, [this](const std::stop_token& stop) { Probe(stop); });
}

// The archive remembers who was silent, so that a takeover or a read doesn't wait for them. Pauses spread
// this way to the replicas that missed them.
void Elector::Probe(const std::stop_token& stop) {
  const auto describe = [&] {
    Records records(parts_.archive.members().size());
    for (size_t i = 0; i < records.size() && !stop.stop_requested(); ++i)
      records[i] = parts_.archive.Describe(i);
    return records;
  };
  const Records records = describe();
  PauseFlags pauses = PausesToSpread(records);
  for (const pb::PauseFlag& objection : witnesses_.Objections()) *pauses.Add() = objection;
  parts_.archive.Hear(pauses);
  parts_.metrics.SetProblem("controllers",
                            parts_.archive.CanWrite() ? "" : "too few are in reach to store a second copy");
  if (!HaveAllBeenHeard(records)) return;
  try {
    const Snapshot snapshot = parts_.registry.Read();
    if (HaveAllBeenHeard(describe())) EndDoubt(snapshot, parts_.registry);
  } catch (const Error& error) {
    LogDebug("the settings stay in doubt, as the status says", {{"cause", error.what()}});
  }
}

Elector::~Elector() {
  thread_.reset();
  StepDown();
}

std::shared_ptr<Leader> Elector::leader() const {
  const std::scoped_lock lock(mutex_);
  if (!leader_) throw Unavailable("not the leader");
  return leader_;
}

std::shared_ptr<Leader> Elector::LeaderWithLease() const {
  std::shared_ptr<Leader> leading = leader();
  if (!HasLease()) throw Unavailable("it can't renew its lease in etcd, so another may lead");
  return leading;
}

bool Elector::HasLease() const { return parts_.clock.Steady() - renewed_at_ < LeaseWatch::kLife; }

std::string Elector::RecentFailure() const {
  const std::scoped_lock lock(mutex_);
  return parts_.clock.Steady() - failed_at_ < kMinute ? failure_ : "";
}

void Elector::NoteFailure(const std::string& failure) {
  if (failure != RecentFailure()) LogWarning("can't lead", {{"reason", failure}});
  const std::scoped_lock lock(mutex_);
  failure_ = failure;
  failed_at_ = parts_.clock.Steady();
}

// While etcd is silent a term goes on, but nothing vouches for its plans and its head can't move.
void Elector::Step() {
  try {
    if (claim_) {
      Lead(*claim_);
    } else {
      Follow();
    }
  } catch (const std::exception& error) {
    NoteFailure(error.what());
  }
  const bool leads = claim_ && leader()->has_taken_over() && HasLease();
  LeadingGauge(parts_.metrics).Set(leads ? 1 : 0);
}

void Elector::Follow() {
  if (lease_.CanRest(parts_.clock.Steady())) return;
  const Snapshot seen = parts_.registry.Peek();
  const Micros now = parts_.clock.Steady();
  witnesses_.NoteInForce(seen.head.value);
  ages_.Note(seen.settings.value);
  if (!lease_.HasRunOut(seen, now)) return OfferIfQuicker(seen);
  if (now < next_campaign_) return;
  std::optional<Precedent> known = witnesses_.Find();
  if (!known) return;
  if (!seen.head.exists() && !witnesses_.AreAnswering())
    throw Unavailable(
        "etcd is empty, and half of some site's collectors must tell that no disk is old: start them");
  RequireWorkingDisk(parts_.metrics);
  claim_ = parts_.registry.Campaign(name_, seen);
  if (!claim_) return;
  LogInfo("elected", {{"after", seen.leader()}});
  parts_.metrics.Counter("controller_terms_total", "Elections that this controller has won").Increment();
  renewed_at_ = consulted_at_ = now;
  const std::scoped_lock lock(mutex_);
  leader_ = std::make_shared<Leader>(parts_, *claim_, witnesses_, std::move(*known));
}

void Elector::OfferIfQuicker(const Snapshot& seen) {
  const auto rehearse = [this] {
    const Micros began = parts_.clock.Steady();
    parts_.archive.Consult();
    parts_.registry.Read();
    return parts_.clock.Steady() - began;
  };
  if (understudy_.ShouldOffer(seen, rehearse)) parts_.registry.Offer(seen);
}

// Nothing in what is read later can be older than in what was read before.
void Elector::Lead(const Claim& claim) {
  const uint64_t term = leader()->term();
  const Precedent known = term > 0 ? witnesses_.Require() : Precedent();
  const Micros asked_at = parts_.clock.Steady();
  const std::optional<Standings> standings = Consult(term, asked_at);
  if (!claim_) return;
  const Snapshot snapshot = parts_.registry.Renew(claim, asked_at);
  ages_.Note(snapshot.settings.value);
  try {
    if (snapshot.leader_token != claim.token) throw Error("deposed: its lease in etcd ran out");
    CheckNotBehind(snapshot, known);
    if (snapshot.head.value.term() < known.term) throw Error("a collector has seen a higher term");
    RequireWorkingDisk(parts_.metrics);
    if (pace_.ShouldGiveWay(asked_at, parts_.clock.Steady(), snapshot.offered_at()))
      throw Error("it is slow, and another controller is much quicker");
    witnesses_.NoteInForce(snapshot.head.value);
    leader()->Vouch(snapshot, asked_at,
                    standings && MayAct(term, *standings, known.pauses, snapshot, parts_.registry) &&
                        parts_.archive.BackOneTerm(*standings));
    renewed_at_ = asked_at;
  } catch (const Error& error) {
    NoteFailure(error.what());
    StepDown();
  }
}

std::optional<Standings> Elector::Consult(uint64_t term, Micros now) try {
  std::optional<Standings> standings;
  if (term > 0) standings = parts_.archive.Consult(term);
  consulted_at_ = now;
  return standings;
} catch (const Unavailable& error) {
  NoteFailure(error.what());
  if (now - consulted_at_ > LeaseWatch::kLife) StepDown();
  return std::nullopt;
}

// The lease is left to run out, as the plans that are already on their way do.
void Elector::StepDown() {
  if (!claim_) return;
  std::shared_ptr<Leader> ended;
  {
    const std::scoped_lock lock(mutex_);
    ended = std::move(leader_);
  }
  LeadingGauge(parts_.metrics).Set(0);
  claim_.reset();
  next_campaign_ = parts_.clock.Steady() + kStandBack;
}

}  // namespace ripplemap::controller
