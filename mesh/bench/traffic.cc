#include "mesh/bench/traffic.h"

#include <tbb/info.h>

#include <algorithm>

#include "engine/catalog/plan_sockets.h"
#include "formats/records/route_keys.h"
#include "mesh/bench/unresolve.h"
#include "mesh/model/mesh_catalog.h"
#include "mesh/sim/traffic/partition.h"
#include "mesh/sim/traffic/portion.h"
#include "questions/source/control.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

constexpr uint32_t kCertain = 65536;
constexpr uint32_t kLowOdds = 600;
// The most that the engine asks of one rule.
constexpr uint64_t kTrialsInASpan = 100 * kSpanLength / kSecond;
constexpr uint32_t kHoldUs = 1750;

// Its threads spin while they wait for one another, so it leaves some cores to the agents.
unsigned SimulatorThreads() { return std::max(tbb::info::default_concurrency() / 2, 1); }

pb::TrialRule LowOddsRule(uint64_t requests_in_a_span) {
  pb::TrialRule rule;
  rule.set_share(kCertain * kTrialsInASpan / std::max(requests_in_a_span, kTrialsInASpan));
  rule.set_odds(kLowOdds);
  rule.set_longest_hold_us(kHoldUs);
  return rule;
}

pb::HostPlan PlanOfTrials(const Catalog& catalog, const HostSpan& span) {
  pb::HostPlan plan;
  plan.set_host(span.host);
  plan.set_channel_limit(kChannelLimit);
  for (const Channel& channel : span.channels) {
    if (!channel.inbound) continue;
    pb::InstancePlan& instance = *plan.add_instances();
    instance.set_service(channel.service);
    instance.set_budget_ppm(kFullBudgetPpm);
    uint64_t requests = 0;
    for (const Channel::Peer& peer : channel.peers) requests += peer.requests;
    *instance.mutable_on_requests() = LowOddsRule(requests);
    const Channel::Peer busiest = std::ranges::max(channel.peers, {}, &Channel::Peer::requests);
    if (busiest.host == kNoHost) continue;
    pb::InstancePlan::ReplyRule& replies = *instance.add_on_replies();
    SetClient(catalog, busiest.host, span.host, replies);
    *replies.mutable_rule() = LowOddsRule(busiest.requests);
  }
  return plan;
}

}  // namespace

Mesh Traffic::Options::Generate() const {
  Mesh mesh = GenerateMesh(
      {.services = services, .hosts = hosts, .rate = requests_per_s, .pooling = pooling, .seed = seed});
  for (Host& host : mesh.hosts) host.sensor = sensor;
  return mesh;
}

Traffic::Traffic(const Options& options)
    : channel_limit_(options.channel_limit),
      mesh_(options.Generate()),
      catalog_(MeshCatalog(mesh_)),
      network_(mesh_, {.seed = options.seed,
                       .realism = sim::Realism::None(),  // a benchmark's load must not come and go
                       .threads = SimulatorThreads(),
                       .regions = sim::ChooseRegions(mesh_, SimulatorThreads())}),
      shippers_(options.ships ? catalog_.host_count() : 0) {}

Traffic::Traffic(Mesh mesh, const sim::Portion& portion, double connections_per_request, uint64_t seed)
    : mesh_(std::move(mesh)),
      catalog_(MeshCatalog(mesh_)),
      portion_(&portion),
      network_(mesh_, {.seed = seed, .portion = &portion}),
      connections_per_request_(connections_per_request),
      shippers_(catalog_.host_count()) {}

void Traffic::RenameFollows(pb::HostPlan& plan) const {
  const auto places = owner_places_.find(plan.host());
  if (places == owner_places_.end()) return;
  for (std::string& bytes : *plan.mutable_recording()) {
    pb::Recording recording;
    recording.ParseFromString(bytes);
    for (pb::Recording::Follow& follow : *recording.mutable_follows()) {
      const auto place = places->second.find(follow.owner());
      follow.set_owner(place == places->second.end() ? kUnknownOwner : place->second);
    }
    bytes = recording.SerializeAsString();
  }
}

void Traffic::Apply(pb::HostPlan plan) {
  if (channel_limit_) plan.set_channel_limit(*channel_limit_);
  if (!shippers_.empty()) {
    const std::scoped_lock lock(mutex_);
    new_plans_.push_back(plan);
    plan.clear_channel_limit();
    RenameFollows(plan);
  }
  network_.Apply(plan);
}

void Traffic::StartTrialsEverywhere() {
  std::vector<pb::HostPlan> plans(catalog_.host_count());
  network_.NextSpan().ForEachHost(
      [&](const HostSpan& span) { plans[span.host] = PlanOfTrials(catalog_, span); });
  for (pb::HostPlan& plan : plans) Apply(std::move(plan));
  network_.NextSpan();
}

sim::SealedSpan Traffic::NextSpan() {
  sim::SealedSpan sealed = network_.NextSpan();
  if (!connections_per_request_) {
    const sim::TrafficCounters counters = network_.Counters();
    connections_per_request_ =
        static_cast<double>(counters.connections) / std::max<uint64_t>(counters.calls, 1);
  }
  return sealed;
}

// An agent thins its first span by that span's own counts.
void Traffic::Ship(HostId host, Batch& batch) {
  const BatchHeader& header = batch.header;
  if (header.sensor == Sensor::kConnections) return;
  const Shipper::Timing timing =
      shippers_[host].Ship(header.piece.span, {}, header.sensor, batch.owners, batch.channels,
                           has_shipped_ ? kWholeSpan : kWholeSpan - 1);
  batch.notes += timing();
  for (ChannelRecord& record : batch.channels) {
    record.requests.shrink_to_fit();
    record.replies.shrink_to_fit();
  }
}

std::vector<Batch> Traffic::RecordsOf(sim::SealedSpan sealed) {
  {
    const std::scoped_lock lock(mutex_);
    for (const pb::HostPlan& plan : std::exchange(new_plans_, {})) shippers_.at(plan.host()).SetPlan(plan);
  }
  const Unresolver unresolver(catalog_, connections_per_request_.value_or(0));
  std::vector<Unresolver::Records> records(catalog_.host_count());
  sealed.ForEachHost([&](const HostSpan& span) {
    if (portion_ != nullptr && !portion_->Has(span.host)) {
      records[span.host] = unresolver.TrialsOnRepliesTo(span);
      return;
    }
    records[span.host] = unresolver.Unresolve(span);
    if (!shippers_.empty()) Ship(span.host, records[span.host].own);
  });
  if (!std::exchange(has_shipped_, true)) {
    const std::scoped_lock lock(mutex_);
    for (HostId host = 0; host < records.size(); ++host) {
      uint32_t place = 0;
      for (const OwnerRecord& owner : records[host].own.owners)
        owner_places_[host][KeyOfOwner(&owner)] = ++place;
    }
  }
  std::vector<Batch> hosts;
  hosts.reserve(records.size());
  for (Unresolver::Records& host : records) hosts.push_back(std::move(host.own));
  for (const Unresolver::Records& client : records) {
    for (const auto& [server, trial] : client.reply_trials) hosts[server].replies.push_back(trial);
  }
  if (portion_ != nullptr) {
    hosts.resize(portion_->end_host);
    hosts.erase(hosts.begin(), hosts.begin() + portion_->first_host);
  }
  return hosts;
}

}  // namespace ripplemesh::bench
