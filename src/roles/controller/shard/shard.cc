#include "roles/controller/shard/shard.h"

#include <google/protobuf/arena.h>

#include <algorithm>
#include <future>
#include <iterator>
#include <utility>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/shard/pieces.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kBytesPerList = 16 * kMebibyte;
// Enough for most, once parsed, which then need no allocation.
constexpr size_t kBytesPerReport = kMebibyte / 4;
// The day's sums are large, and losing their last ten minutes does little harm.
constexpr uint32_t kCheckpointsPerHealth = 15;  // they come a little late, and it must be within ten minutes

void MoveSome(std::map<HostId, std::string>& from, pb::PiecesByHost& to) {
  for (; !from.empty() && to.pieces().data().size() < kBytesPerList; from.erase(from.begin())) {
    to.add_hosts(from.begin()->first);
    AddPiece(from.begin()->second, *to.mutable_pieces());
  }
}

}  // namespace

// The state is loaded under the catalog that it was saved with. Adopt then shows the mapper which placements
// have changed since.
Shard::Shard(Archive& archive, CatalogCache& catalogs, Metrics& metrics, const OwnTraffic& own_traffic,
             const pb::ShardRequest& first)
    : archive_(archive),
      catalogs_(catalogs),
      metrics_(metrics),
      own_traffic_(own_traffic),
      options_{.false_rate = first.settings().settings().false_rate(),
               .shard = first.shard(),
               .shards = first.opening().shards(),
               .node_sockets = own_traffic.Sockets()} {
  if (options_.shard >= options_.shards) throw Error("there is no shard {}", options_.shard);
  const auto& from = first.opening().from();
  if (first.opening().own() && !from.empty()) saved_ = from[0];
  std::future<MapWriter> reading =
      std::async(std::launch::async, [&archive, part = saved_.map()] { return MapWriter(archive, part); });
  saved_.set_state_catalog(from.empty() ? first.settings().catalog() : from[0].state_catalog());
  catalog_ = catalogs_.Get(saved_.state_catalog());
  leases_.SetCatalog(*catalog_);
  if (first.has_leases()) leases_.Apply(first.leases());
  std::vector<std::string> states;
  for (const pb::SavedShard& shard : from)
    std::ranges::move(ReadState(archive_, shard), std::back_inserter(states));
  StartMapper(states);
  for (const pb::SavedShard& shard : from) {
    if (shard.health().empty()) continue;
    health_->Load(ReadPieces(archive_, shard.health()));
    inherited_health_ = true;
  }
  writer_ = reading.get();
  rates_ = RateWriter(archive_, saved_.rates());
  if (saved_.has_map()) mapper_->KeepDrawnMap();
}

void Shard::StartMapper(const std::vector<std::string>& states) {
  mapper_ = std::make_unique<Mapper>(leases_.catalog(), options_);
  if (!states.empty()) mapper_->Restore(std::vector<std::string_view>(states.begin(), states.end()));
}

pb::ShardReply Shard::Step(const pb::ShardRequest& request) {
  pb::ShardReply reply;
  if (request.has_settings()) Adopt(request.settings());
  if (request.has_leases() && !request.has_opening()) {
    leases_.Apply(request.leases());
    mapper_->SetCatalog(leases_.catalog());
  }
  if (!request.batches().empty()) Absorb(request.batches());
  if (request.has_round_at_us()) RunRound(request.round_at_us(), reply);
  if (request.save()) *reply.mutable_release() = Save(request.checkpoint());
  HandOver(reply);
  return reply;
}

void Shard::Adopt(const pb::StoredSettings& settings) {
  if (settings.catalog() != saved_.state_catalog()) {
    catalog_ = catalogs_.Get(settings.catalog());
    saved_.set_state_catalog(settings.catalog());
    leases_.SetCatalog(*catalog_);
    mapper_->SetCatalog(leases_.catalog());
    saved_.clear_state();  // which was saved under the last catalog
  }
  if (settings.settings().false_rate() != options_.false_rate) {
    options_.false_rate = settings.settings().false_rate();
    StartMapper({mapper_->Save()});
    saved_.clear_state();
  }
  mapper_->SetPolicy(settings.settings().policy());
}

void Shard::Absorb(const google::protobuf::RepeatedPtrField<std::string>& batches) {
  std::vector<char> room(kBytesPerReport);
  for (const std::string& bytes : batches) {
    const auto batch = ParseMessage<pb::Pieces>(bytes);
    for (const std::string_view share : Split(batch)) {
      google::protobuf::Arena arena(room.data(), room.size());
      pb::HostReport& report = *google::protobuf::Arena::CreateMessage<pb::HostReport>(&arena);
      try {
        if (!report.ParseFromArray(share.data(), static_cast<int>(share.size())))
          throw Error("it is malformed");
        if (!mapper_->Absorb(report)) continue;
        const Micros heard = mapper_->LastHeard(report.host());
        if (report.has_summary())
          health_->SetSensor(report.host(), static_cast<Sensor>(report.summary().sensor()));
        if (report.has_health()) health_->Add(report.host(), report.health(), heard);
        if (report.has_window()) health_->Add(report.host(), report.window(), heard);
      } catch (const std::exception& error) {
        metrics_.Counter("reports_refused_total", "Reports that the mapper found malformed").Increment();
        LogWarning("report refused",
                   {{"host", report.host()}, {"span", report.span()}, {"error", error.what()}});
      }
    }
  }
}

void Shard::RunRound(Micros now, pb::ShardReply& reply) {
  const Micros start = SystemClock().Steady();
  RoundResult result = mapper_->Decide(now);
  health_->Advance(now, leases_.catalog(), [this](HostId host) { return mapper_->LastAbsorbed(host); });
  version_due_ |= result.version_due;
  rates_due_ |= result.rates_due;
  std::ranges::move(result.tests, std::back_inserter(tests_));
  for (PlanShare& share : result.shares) plans_[share.host] = std::move(share.bytes);
  for (const pb::Briefing& briefing : result.briefings)
    briefings_[briefing.host()] = briefing.SerializeAsString();
  pb::ShardExperiments list;
  for (const ExperimentStatus& experiment : mapper_->Experiments()) {
    pb::ShardExperiments::Experiment& entry = *list.add_experiments();
    entry.set_service(experiment.service);
    entry.set_open_questions(experiment.open_questions);
    entry.set_requests_per_s(experiment.requests_per_s);
    entry.set_holds_per_s(experiment.holds_per_s);
  }
  reply.set_experiments(list.SerializeAsString());
  metrics_.Durations("shard_round_seconds", "One shard's time to draw conclusions and to schedule")
      .Observe(static_cast<double>(SystemClock().Steady() - start) / kSecond);
}

pb::ShardRelease Shard::Save(bool checkpoint) {
  pb::ShardRelease release;
  std::vector<pb::Blob> blobs;
  // Records count as read once a checkpoint has them, so the map must have their calls by then.
  if (checkpoint && mapper_->HastenVersion()) version_due_ = true;
  if (std::exchange(version_due_, false)) {
    mapper_->DrawChanges([this](SectionKey key, pb::Map& section) {
      own_traffic_.RemoveFrom(section);
      writer_.Set(key, section);
      rates_.Erase(key);
    });
    *release.mutable_changes() = writer_.Commit(blobs);
    *saved_.mutable_map() = writer_.part();
  }
  if (std::exchange(rates_due_, false) || checkpoint)
    mapper_->DrawRates([this](SectionKey key, const pb::Map& section) { rates_.Set(key, section); });
  saved_.set_rates(rates_.Commit(blobs));
  *saved_.mutable_summary() = writer_.Summary(rates_);
  *release.mutable_packs() = AddTests(std::exchange(tests_, {}), blobs);
  SaveEvidence(checkpoint, blobs);
  if ((checkpoint && ++checkpoints_ % kCheckpointsPerHealth == 0) ||
      (inherited_health_ && saved_.health().empty()))
    *saved_.mutable_health() = AddState(health_->Save(), blobs);
  archive_.Write(std::move(blobs));
  *release.mutable_saved() = saved_;
  return release;
}

void Shard::SaveEvidence(bool checkpoint, std::vector<pb::Blob>& blobs) {
  const std::string changes = mapper_->SaveChanges();
  if (!checkpoint && !saved_.state().empty()) {
    saved_.add_changes(blobs.emplace_back(MakeBlob(kStateBlob, changes)).id());
    return;
  }
  const std::string state = mapper_->Save();
  state_bytes_ = state.size();
  *saved_.mutable_state() = AddState(state, blobs);
  saved_.clear_changes();
}

void Shard::HandOver(pb::ShardReply& reply) {
  if (!plans_.empty()) MoveSome(plans_, *reply.mutable_plans());
  if (!briefings_.empty()) MoveSome(briefings_, *reply.mutable_briefings());
  reply.set_more(!plans_.empty() || !briefings_.empty());
  reply.set_has_map(version_due_ || rates_due_);
}

}  // namespace ripplemap::controller
