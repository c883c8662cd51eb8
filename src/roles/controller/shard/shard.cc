#include "roles/controller/shard/shard.h"

#include <algorithm>
#include <future>
#include <iterator>
#include <utility>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "questions/source/map_summary.h"
#include "questions/source/packing.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kBytesPerList = 16 * kMebibyte;

}  // namespace

// The state is loaded under the catalog that it was saved with. Adopt then shows the mapper which placements
// have changed since.
Shard::Shard(Archive& archive, Metrics& metrics, const OwnTraffic& own_traffic, const pb::ShardRequest& first)
    : archive_(archive),
      metrics_(metrics),
      own_traffic_(own_traffic),
      options_{.false_rate = first.settings().settings().false_rate(),
               .shard = first.shard(),
               .shards = first.opening().shards()},
      edges_(first.opening().has_map() ? ReadMap(archive, first.opening().map()) : pb::Map()) {
  if (options_.shard >= options_.shards) throw Error("there is no shard {}", options_.shard);
  const auto& from = first.opening().from();
  if (first.opening().has_map() && !from.empty()) saved_ = from[0];
  saved_.set_state_catalog(from.empty() ? first.settings().catalog() : from[0].state_catalog());
  catalog_ = std::make_shared<const Catalog>(ReadCatalog(archive_, saved_.state_catalog()));
  std::vector<std::string> states;
  for (const pb::SavedShard& shard : from) states.push_back(ReadState(archive_, shard));
  StartMapper(states);
}

void Shard::StartMapper(const std::vector<std::string>& states) {
  mapper_ = std::make_unique<Mapper>(catalog_, options_);
  if (!states.empty()) mapper_->Restore(std::vector<std::string_view>(states.begin(), states.end()));
}

pb::ShardReply Shard::Step(const pb::ShardRequest& request) {
  pb::ShardReply reply;
  if (request.has_settings()) Adopt(request.settings());
  if (!request.batches().empty()) Absorb(request.batches());
  if (request.has_round_at_us()) RunRound(request.round_at_us(), reply);
  if (request.save()) *reply.mutable_release() = Save();
  HandOver(reply);
  return reply;
}

void Shard::Adopt(const pb::StoredSettings& settings) {
  if (settings.catalog() != saved_.state_catalog()) {
    catalog_ = std::make_shared<const Catalog>(ReadCatalog(archive_, settings.catalog()));
    saved_.set_state_catalog(settings.catalog());
    mapper_->SetCatalog(catalog_);
  }
  if (settings.settings().false_rate() != options_.false_rate) {
    options_.false_rate = settings.settings().false_rate();
    StartMapper({mapper_->Save()});
  }
  mapper_->SetPolicy(settings.settings().policy());
}

void Shard::Absorb(const google::protobuf::RepeatedPtrField<std::string>& batches) {
  pb::HostReport report;  // one for all, which saves allocating its parts again
  for (const std::string& bytes : batches) {
    const auto batch = ParseMessage<pb::ReportBatch>(bytes);
    for (const std::string& share : batch.reports()) {
      try {
        if (!report.ParseFromString(share)) throw Error("it is malformed");
        mapper_->Absorb(report);
      } catch (const Error& error) {
        metrics_.Counter("reports_refused_total", "Reports that the mapper found malformed").Increment();
        LogWarning("report refused",
                   {{"host", report.host()}, {"span", report.span()}, {"error", error.what()}});
      }
    }
  }
}

void Shard::RunRound(Micros now, pb::ShardReply& reply) {
  const Micros start = SystemClock().Steady();
  RoundResult result = mapper_->Round(now);
  if (result.map) map_ = std::move(result.map);
  std::ranges::move(result.tests, std::back_inserter(tests_));
  for (const pb::HostPlan& plan : result.plans) plans_[plan.host()] = plan.SerializeAsString();
  for (pb::Briefing& briefing : result.briefings) briefings_[briefing.host()].Swap(&briefing);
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

pb::ShardRelease Shard::Save() {
  std::future<std::string> saving = std::async(std::launch::async, [this] { return mapper_->Save(); });
  pb::ShardRelease release;
  std::vector<pb::Blob> blobs;
  if (std::optional<pb::Map> map = std::exchange(map_, std::nullopt)) {
    own_traffic_.RemoveFrom(*map);
    *saved_.mutable_summary() = SummarizeMap(*map);
    *release.mutable_changes() = edges_.Advance(*map);
    map->clear_catalog();
    *saved_.mutable_map() = writer_.Add(*std::move(map), blobs);
  }
  *release.mutable_packs() = AddTests(std::exchange(tests_, {}), blobs);
  const std::string state = saving.get();
  state_bytes_ = state.size();
  *saved_.mutable_state() = AddState(state, blobs);
  archive_.Write(std::move(blobs));
  *release.mutable_saved() = saved_;
  return release;
}

void Shard::HandOver(pb::ShardReply& reply) {
  for (size_t bytes = 0; !plans_.empty() && bytes < kBytesPerList; plans_.erase(plans_.begin())) {
    auto& [host, plan] = *plans_.begin();
    bytes += plan.size();
    (*reply.mutable_plans())[host] = std::move(plan);
  }
  for (size_t bytes = 0; !briefings_.empty() && bytes < kBytesPerList; briefings_.erase(briefings_.begin()))
    bytes += (*reply.add_briefings() = std::move(briefings_.begin()->second)).ByteSizeLong();
  reply.set_more(!plans_.empty() || !briefings_.empty());
  reply.set_has_map(map_.has_value());
}

}  // namespace ripplemap::controller
