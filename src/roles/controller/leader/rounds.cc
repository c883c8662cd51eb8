#include "roles/controller/leader/rounds.h"

#include <algorithm>
#include <utility>

#include "plumbing/base/log.h"
#include "questions/source/stored_leases.h"
#include "roles/controller/leader/earlier_catalogs.h"
#include "roles/controller/shard/pieces.h"

namespace ripplemap::controller {
namespace {

// A round starts as soon as a span's reports are in, or else this long after the span's end.
constexpr Micros kLatestRound = 4700 * kMillisecond;
// When the time leaps further, a round comes at once, since shards refuse reports from long after their last.
constexpr SpanId kLongestRoundGap = 12;
constexpr Micros kShortestRoundGap = 500 * kMillisecond;
// A restore relies on there being at most two versions a second.
constexpr Micros kShortestHeadGap = 500 * kMillisecond;
// For the other shards, so that one round makes one set of plans and one version.
constexpr Micros kLongestWait = kSecond;
// Controllers delete a state a minute after they find it unused.
constexpr Micros kLongestUnpublished = 45 * kSecond;
// Reports are kept this long for a shard that saves nothing, however many they are.
constexpr Micros kShortestBacklog = 3 * kMinute;
constexpr Micros kRebalancePeriod = 500 * kMillisecond;
constexpr size_t kReportsPerBatch = 200;

double Seconds(Micros duration) { return static_cast<double>(duration) / kSecond; }
uint64_t RevisionOf(const pb::StoredSettings& stored) { return stored.settings().revision(); }

bool AllFailed(std::span<const ShardDriver::Status> shards) {
  return std::ranges::all_of(shards,
                             [](const auto& shard) { return shard.stopped && !shard.failure.empty(); });
}

bool AreAtRest(std::span<const ShardDriver::Status> shards) {
  return std::ranges::none_of(
      shards, [](const auto& shard) { return (shard.concluding || shard.saving) && !shard.stopped; });
}

Micros TimeReached(const pb::Head& head, std::span<const SpanId> saved_spans) {
  Micros reached = head.summary().published().seconds() * kSecond;
  for (const SpanId span : saved_spans) reached = std::max(reached, SpanStart(span + 1));
  return reached;
}

// Under a new split every shard starts from all the old states, which must share one catalog.
uint32_t CountShards(const pb::Head& head, uint32_t wanted) {
  const bool can_split = std::ranges::all_of(head.shards(), [&](const pb::SavedShard& shard) {
    return shard.state_catalog() == head.shards(0).state_catalog();
  });
  return can_split ? wanted : head.shards_size();
}

}  // namespace

Rounds::Rounds(Parts parts, const Claim& claim, const std::function<Founding()>& found)
    : parts_(std::move(parts)),
      publisher_(parts_.registry, parts_.archive, parts_.clock, claim, {.reserve = parts_.reserve}) {
  publisher_.TakeOver(found, parts_.known);
  const pb::Head& head = publisher_.head();
  next_.settings = head.settings();
  next_.history_days = parts_.history_days;
  const pb::SavedSpans saved = publisher_.ReadSavedSpans();
  next_.saved_spans = {saved.spans().begin(), saved.spans().end()};
  next_.unread_pasts = {saved.unread_pasts().begin(), saved.unread_pasts().end()};
  parts_.board.InheritAddresses(head);
  if (pb::Overruns kept; kept.ParseFromString(head.overruns())) parts_.overruns.Learn(kept);
  catalog_ = std::make_shared<const Catalog>(ReadCatalog(parts_.archive, head.settings().catalog()));
  inherited_spans_ = next_.saved_spans;
  next_.lost_until = head.lost_until_us();
  for (HostId id = 0; head.map().has_unread_since() && next_.lost_until == 0 && id < next_.saved_spans.size();
       ++id)
    next_.unread_pasts.insert(id);
  next_.sweeps = Sweeps(saved, *catalog_);
  const uint32_t shards = CountShards(
      head, parts_.shards > 0 ? parts_.shards
                              : ShardsFor(parts_.archive.members().size(), catalog_->service_count()));
  dispatcher_ = std::make_unique<Dispatcher>(parts_.clock, head.term(), head.lineage(), catalog_,
                                             next_.saved_spans, shards, next_.unread_pasts, next_.sweeps);
  if (const Micros reached = TimeReached(head, next_.saved_spans); reached > 0)
    dispatcher_->clocks().NoteReached(reached);
  parts_.gather_clocks(dispatcher_->clocks());
  const auto read = [&](const std::string& id) { return parts_.archive.Read(id).data(); };
  leases_ = std::make_unique<LeaseDesk>(ReadLeases(head.map(), read, *catalog_),
                                        [this] { return dispatcher_->Now(); });
  catalog_ = leases_->catalog();
  dispatcher_->SetCatalog(
      catalog_, ReadEarlierCatalogs(parts_.archive, head.settings(), *catalog_, dispatcher_->Now()));
  NoteHead();
  last_span_ = SpanOf(dispatcher_->Now()) - 1;
  round_revision_ = RevisionOf(next_.settings);
  round_opened_at_ = last_round_at_ = parts_.clock.Steady();
  StartShards(shards, HolderOf(claim.token));
  LogInfo("took over", {{"term", head.term()}, {"version", head.version()}, {"shards", drivers_.size()}});
}

void Rounds::StartShards(uint32_t count, const std::string& leader) {
  const pb::Head& head = publisher_.head();
  const std::vector<pb::SavedShard> old = ShardsOf(head);
  const bool same_split = std::cmp_equal(head.shards_size(), count);
  next_.shards = same_split ? old : std::vector<pb::SavedShard>(count);
  saved_batches_.resize(count);

  std::vector<std::string> controllers;
  for (const auto& [name, link] : parts_.links) controllers.push_back(name);
  placement_.emplace(parts_.clock, controllers, leader, count);
  for (size_t i = 0; i < parts_.archive.members().size(); ++i) {
    if (parts_.archive.IsFailing(i)) placement_->NoteFailure(parts_.archive.members()[i].name);
  }
  for (uint32_t shard = 0; shard < count; ++shard) {
    pb::ShardRequest::Opening opening;
    opening.set_shards(count);
    if (same_split) {
      *opening.add_from() = old[shard];
      opening.set_own(true);
    } else {
      opening.mutable_from()->Assign(old.begin(), old.end());
    }
    const ShardDriver::Parts parts{.links = parts_.links,
                                   .placement = *placement_,
                                   .clock = parts_.clock,
                                   .time_of_day = [this] { return dispatcher_->Now(); },
                                   .on_news = parts_.wake,
                                   .term = head.term(),
                                   .shard = shard,
                                   .leases = *leases_};
    drivers_.push_back(std::make_unique<ShardDriver>(parts, std::move(opening), next_.settings));
  }
  merger_.emplace(count).SetCatalog(*catalog_);
}

void Rounds::Step(const pb::StoredSettings& settings) {
  if (RevisionOf(settings) > RevisionOf(next_.settings)) Adopt(settings);
  if (parts_.clock.Steady() >= next_rebalance_) {
    next_rebalance_ = parts_.clock.Steady() + kRebalancePeriod;
    dispatcher_->Rebalance();
    FollowLeases();
    parts_.gather_clocks(dispatcher_->clocks());
  }
  const SpanId span = SpanOf(dispatcher_->Now()) - 1;
  const bool due = RoundIsDue(span);
  const bool catches_up =
      publisher_.head().map().has_unread_since() && !caught_up_batch_ && dispatcher_->HasCaughtUp();
  std::vector<pb::DividedReport> reports = dispatcher_->TakeReports();
  for (size_t first = 0; first < reports.size(); first += kReportsPerBatch)
    DealOut(std::span(reports).subspan(first, std::min(kReportsPerBatch, reports.size() - first)));
  if (catches_up) caught_up_batch_ = last_batch_;
  if (due) {
    last_span_ = span;
    last_round_at_ = parts_.clock.Steady();
    round_revision_ = RevisionOf(next_.settings);
    if (!round_opened_at_) round_opened_at_ = last_round_at_;
    for (const auto& driver : drivers_) driver->RequestRound(next_.settings);
  }
  const std::vector<ShardDriver::Status> statuses = shards();
  if (AllFailed(statuses)) throw Error("no shard works ({})", statuses[0].failure);
  PostPlans(statuses);
  CollectSaves();
  SettleBatches();
  FollowRestore();
  KeepOverruns();
  if (PublishingIsDue(statuses)) Publish();
  // A checkpoint takes more CPU than a version, and no client waits for it.
  if (!unpublished_since_ && AreAtRest(statuses)) {
    for (const auto& driver : drivers_) driver->NoteLull();
  }
}

void Rounds::Adopt(const pb::StoredSettings& settings) {
  if (std::exchange(next_.settings, settings).catalog() != settings.catalog()) {
    const auto listed = std::make_shared<const Catalog>(ReadCatalog(parts_.archive, settings.catalog()));
    dispatcher_->SetCatalog(listed,
                            ReadEarlierCatalogs(parts_.archive, settings, *listed, dispatcher_->Now()));
    leases_->SetCatalog(*listed);
    catalog_ = leases_->catalog();
    merger_->SetCatalog(*catalog_);
  }
  if (!unpublished_since_) unpublished_since_ = parts_.clock.Steady();
}

void Rounds::FollowLeases() {
  leases_->Step();
  std::shared_ptr<const Catalog> next = leases_->catalog();
  const LeaseChanges changes = CompareLeases(*catalog_, *next);
  if (changes.hosts.empty() && changes.services.empty()) return;
  catalog_ = std::move(next);
  merger_->FollowLeases(*catalog_, changes.hosts);
}

bool Rounds::RoundIsDue(SpanId span) const {
  if (RevisionOf(next_.settings) != round_revision_) return true;
  if (span == last_span_ || parts_.clock.Steady() - last_round_at_ < kShortestRoundGap) return false;
  return span > last_span_ + kLongestRoundGap || dispatcher_->HasWholeSpan(span) ||
         dispatcher_->Now() - SpanStart(span + 1) >= kLatestRound;
}

void Rounds::DealOut(std::span<pb::DividedReport> reports) {
  auto& delay = parts_.metrics.Durations("report_delay_seconds",
                                         "From a span's end until the leader passes on its report");
  const Micros now = dispatcher_->Now();
  Batch& batch = batches_.emplace_back(Batch{.number = ++last_batch_, .sent_at = parts_.clock.Steady()});
  std::vector<pb::Pieces> by_shard(drivers_.size());
  for (pb::DividedReport& report : reports) {
    if (!report.late()) {
      delay.Observe(Seconds(now - SpanStart(report.span() + 1)));
      batch.spans.emplace_back(report.host(), report.span());
    }
    if (report.ends_past()) {
      batch.ended_pasts.push_back(report.host());
      NoteLosses(report);
    }
    if (report.swept_at_us() > 0)
      batch.sweeps.push_back({report.host(), report.swept_site(), report.swept_at_us()});
    batch.bytes += report.shares().data().size();
    size_t shard = 0;
    for (const std::string_view share : Split(report.shares())) AddPiece(share, by_shard[shard++]);
  }
  backlog_bytes_ += batch.bytes;
  for (size_t shard = 0; shard < drivers_.size(); ++shard)
    drivers_[shard]->Send(batch.number, by_shard[shard].SerializeAsString());
}

void Rounds::PostPlans(std::span<const ShardDriver::Status> shards) {
  const bool concluding =
      std::ranges::any_of(shards, [](const auto& shard) { return shard.concluding && !shard.stopped; });
  if (concluding && parts_.clock.Steady() - last_round_at_ < kLongestWait) return;
  for (uint32_t shard = 0; shard < drivers_.size(); ++shard) {
    merger_->SetStopped(shard, shards[shard].stopped);
    for (pb::ShardReply& reply : drivers_[shard]->TakeReplies()) merger_->Add(shard, std::move(reply));
  }
  dispatcher_->AddBriefings(merger_->TakeBriefings());
  PlanBoard::Plans plans = merger_->TakePlans();
  const bool changed = !plans.empty();
  parts_.board.Post(publisher_.head().term(), catalog_, std::move(plans));
  if (changed) parts_.on_new_plans();
  if (!concluding && round_opened_at_) {
    parts_.metrics.Durations("round_seconds", "From a round's start until all shards' plans are joined")
        .Observe(Seconds(parts_.clock.Steady() - *round_opened_at_));
    round_opened_at_.reset();
  }
}

void Rounds::CollectSaves() {
  for (size_t shard = 0; shard < drivers_.size(); ++shard) {
    for (ShardDriver::Saved& save : drivers_[shard]->TakeSaves()) {
      next_.shards[shard] = save.release.saved();
      next_.packs.MergeFrom(save.release.packs());
      if (save.release.has_changes()) {
        pb::VersionSummary& changes = next_.changes ? *next_.changes : next_.changes.emplace();
        changes.set_added(changes.added() + save.release.changes().added());
        changes.set_removed(changes.removed() + save.release.changes().removed());
      }
      saved_batches_[shard] = std::max(saved_batches_[shard], save.last_batch);
      if (!unpublished_since_) unpublished_since_ = parts_.clock.Steady();
      if (!oldest_save_) oldest_save_ = save.asked_at;
    }
  }
  if (oldest_save_ && parts_.clock.Steady() - *oldest_save_ > kLongestUnpublished)
    throw Error("what the shards saved could not be put in force in time");
}

// Once a batch has been dropped, no later span counts as saved. So the next term's detectors read them all
// again.
void Rounds::SettleBatches() {
  for (HostId id = next_.saved_spans.size(); id < catalog_->host_count(); ++id) next_.unread_pasts.insert(id);
  next_.saved_spans.resize(catalog_->host_count(), -1);
  const uint64_t saved = std::ranges::min(saved_batches_);
  if (last_dropped_batch_ > 0 && saved > last_dropped_batch_)
    throw Error("a shard works again, and the reports that it missed must be made anew");
  for (; !batches_.empty(); batches_.pop_front()) {
    const Batch& batch = batches_.front();
    if (batch.number > saved) {
      if (backlog_bytes_ <= parts_.backlog_bytes || parts_.clock.Steady() - batch.sent_at < kShortestBacklog)
        return;
      last_dropped_batch_ = batch.number;
    }
    if (last_dropped_batch_ == 0) {
      for (const auto& [host, span] : batch.spans) next_.saved_spans[host] = span;
      for (const HostId host : batch.ended_pasts) next_.unread_pasts.erase(host);
      for (const Sweeps::Sweep& sweep : batch.sweeps) next_.sweeps.Note(sweep);
    }
    for (const auto& driver : drivers_) driver->Forget(batch.number);
    backlog_bytes_ -= batch.bytes;
  }
}

// A restored map says that it may lack calls, until the shards have saved all that was read again.
// A site that no longer holds a span which the map has read may have lost later ones too.
void Rounds::NoteLosses(const pb::DividedReport& end_of_past) {
  if (caught_up_batch_) return;
  first_kept_span_ = std::max(first_kept_span_, end_of_past.first_kept_span());
  const SpanId read =
      end_of_past.host() < inherited_spans_.size() ? inherited_spans_[end_of_past.host()] : -1;
  if (read >= end_of_past.first_kept_span() && read < end_of_past.first_held_span())
    first_kept_span_ = std::max(first_kept_span_, end_of_past.first_held_span());
}

// A map answers for the last day's clients. So records that can never be read count as unread for a day.
void Rounds::FollowRestore() {
  const pb::StoredMap& map = publisher_.head().map();
  if (next_.caught_up || !map.has_unread_since()) return;
  const Micros day_ago = dispatcher_->Now() - kDay;
  if (next_.lost_until > 0) {
    if (next_.lost_until > day_ago) return;
  } else {
    if (!caught_up_batch_ || std::ranges::min(saved_batches_) < *caught_up_batch_) return;
    const Micros kept_since = SpanStart(std::min(first_kept_span_, SpanOf(dispatcher_->Now())));
    if (kept_since > map.unread_since().seconds() * kSecond) next_.lost_until = kept_since;
  }
  if (next_.lost_until <= std::max<Micros>(day_ago, 0)) {
    next_.lost_until = 0;
    next_.caught_up = true;
    if (!next_.changes) next_.changes.emplace();
  } else {
    LogWarning("records that the map lacks have expired or were lost, so it stays marked as unread",
               {{"minutes", (next_.lost_until - day_ago) / kMinute}});
  }
  if (!unpublished_since_) unpublished_since_ = parts_.clock.Steady();
}

// The head has the count of holds over 5 ms, so that it outlasts the collectors of the site that made them.
void Rounds::KeepOverruns() {
  constexpr int kMostRuns = 4000;  // etcd must take the head in one request
  const uint64_t revision = parts_.overruns.revision();
  if (std::exchange(kept_overruns_, revision) == revision) return;
  pb::Overruns list = parts_.overruns.List();
  while (list.runs_size() > kMostRuns) list.mutable_runs()->RemoveLast();
  next_.overruns = list.SerializeAsString();
  if (!unpublished_since_) unpublished_since_ = parts_.clock.Steady();
}

// A new split comes into force all at once.
bool Rounds::PublishingIsDue(std::span<const ShardDriver::Status> shards) const {
  const Micros now = parts_.clock.Steady();
  if (!unpublished_since_ || !std::ranges::all_of(next_.shards, &pb::SavedShard::has_map)) return false;
  if (now - published_at_ < kShortestHeadGap) return false;
  if (next_.changes && !parts_.can_reserve()) return false;
  return now - *unpublished_since_ >= kLongestWait || AreAtRest(shards);
}

void Rounds::Publish() {
  const Micros start = std::exchange(oldest_save_, std::nullopt).value_or(parts_.clock.Steady());
  const bool has_map = next_.changes.has_value();
  next_.time = dispatcher_->Now();
  next_.exempt_addresses = parts_.board.AddressesToKeep(*catalog_, next_.settings.settings().policy());
  if (has_map) next_.leases = lease_layers_.Store(*leases_, next_.lease_blobs);
  publisher_.Publish(next_);
  next_.horizon = expiry_.Step(publisher_.head());
  next_.lease_blobs.clear();
  next_.packs.Clear();
  next_.changes.reset();
  unpublished_since_.reset();
  published_at_ = parts_.clock.Steady();
  dispatcher_->SetSaved(next_.saved_spans);
  NoteHead();
  const Micros took = published_at_ - start;
  parts_.metrics.Durations("publish_seconds", "Time to store a version or the evidence, and to move the head")
      .Observe(Seconds(took));
  if (has_map) LogInfo("published", {{"version", publisher_.head().version()}, {"ms", took / kMillisecond}});
}

void Rounds::NoteHead() {
  const absl::MutexLock lock(&mutex_);
  progress_ = {.head = publisher_.head(), .head_moved_at = parts_.clock.Steady()};
}

Rounds::Progress Rounds::progress() const {
  const absl::MutexLock lock(&mutex_);
  return progress_;
}

std::vector<ShardDriver::Status> Rounds::shards() const {
  std::vector<ShardDriver::Status> statuses;
  statuses.reserve(drivers_.size());
  for (const auto& driver : drivers_) statuses.push_back(driver->status());
  return statuses;
}

}  // namespace ripplemap::controller
