#include "roles/collector/server/collector.h"

#include <algorithm>
#include <utility>

#include "plumbing/base/file.h"
#include "plumbing/config/retention.h"
#include "roles/collector/exports/exports.h"
#include "roles/collector/server/site_folder.h"
#include "roles/collector/server/sum_service.h"

namespace ripplemap {
namespace {

constexpr size_t kPaddingBytes = 9000;  // fills a jumbo frame
// With gRPC's two, most of the reads that detectors make at once would each start and end a thread.
constexpr int kIdleThreads = 48;

const CollectorSet& CheckPeers(const CollectorSet& peers) {
  if (peers.empty()) throw Error("collectors: a site needs at least two, as each record is stored twice");
  return peers;
}

// While there is no reason, the loss of any one of the site's machines loses none of this collector's
// records.
std::string WhyCopiesMayBeFew(const pb::CollectorState& state) {
  if (!state.caught_up() && !state.unreached().empty()) {
    return fmt::format(
        "catching up: it needs word from {0}. If that one is gone for good, run `ripplemap init --remove "
        "{0}`",
        state.unreached(0));
  }
  if (!state.caught_up()) return "catching up: its peers have yet to copy again what it may have lost";
  return state.settled() ? "" : "a peer is silent or has changed, and some records may have no other copy";
}

Collector::Options OptionsFrom(const Node& node) {
  const pb::Config& config = node.config;
  Collector::Options options{.name = config.name(),
                             .listen = config.listen(),
                             .peers = DialCollectors(config, node.credentials)[config.site()]};
  if (std::ranges::count(options.peers, config.name(), &CollectorLink::name) != 1) {
    throw Error("collectors: the list must have \"{}\" once, in site \"{}\"", config.name(), config.site());
  }
  options.place = OwnPlace(config.collectors(), config.name());
  auto neighbours = config.collectors();
  neighbours.erase(std::remove_if(neighbours.begin(), neighbours.end(),
                                  [&](const pb::Peer& peer) { return peer.site() != config.site(); }),
                   neighbours.end());
  options.may_share_host = MayShareAHost(neighbours);
  options.peers.erase(std::ranges::find(options.peers, config.name(), &CollectorLink::name));
  const pb::CollectorConfig& own = config.collector();
  options.retention = RetentionMinutes(own) * kMinute;
  options.message_retention = MessageRetentionMinutes(own) * kMinute;
  if (own.max_mib() > 0) options.max_bytes = uint64_t{own.max_mib()} * kMebibyte;
  if (own.restore_after_seconds() > 0) options.restore_after = own.restore_after_seconds() * kSecond;
  return options;
}

}  // namespace

Collector::Collector(const Options& options, const Credentials& credentials, Disk& disk, const Clock& clock,
                     Metrics& metrics)
    : name_(options.name),
      kernel_(options.place.kernel),
      retention_(options.retention),
      message_retention_(options.message_retention),
      clock_(clock),
      metrics_(metrics),
      sharers_(disk),
      store_(disk, options.max_bytes),
      thinner_(disk, store_),
      ledger_(disk, clock),
      plans_(disk, clock),
      watermark_(disk),
      overruns_(disk, clock),
      agents_(clock, overruns_),
      peers_(CheckPeers(options.peers)),
      view_({.name = name_,
             .disk = store_.disk_id(),
             .retention = retention_,
             .message_retention = message_retention_},
            Machines(options.place, options.peers, disk, options.may_share_host), options.restore_after,
            clock.Steady(), sharers_.saved()),
      restorer_({.clock = clock, .store = store_, .client = peers_, .view = view_, .ledger = ledger_},
                options.peers),
      service_(store_, ledger_, plans_, agents_, options.peers.front().badge,
               {.state = [this](const pb::StateRequest& request) { return Answer(request); },
                .caught_up = [this] { return CaughtUp(); },
                .sharers = [this] { return view_.sharers(); },
                .thinned_end = [this] { return thinner_.thinned_end(); },
                .on_plans = [this] { RelayPlans(); },
                .raise_watermark = [this](const pb::Watermark& news) { return watermark_.Raise(news); },
                .on_caller = [this](const auto& caller) { view_.NoteCaller(caller, clock_.Steady()); }}),
      sums_(MakeSumService(disk, store_, ledger_, service_.badge(), [this] { return CaughtUp(); })),
      server_(options.listen, credentials, {&service_, sums_.get()}, [&](grpc::ServerBuilder& builder) {
        builder.SetSyncServerOption(grpc::ServerBuilder::MAX_POLLERS, kIdleThreads);
        const WriteService::Parts parts{.service = service_,
                                        .clock = clock_,
                                        .store = store_,
                                        .plans = plans_,
                                        .agents = agents_,
                                        .ledger = ledger_,
                                        .view = view_,
                                        .metrics = metrics_,
                                        .backlog_limit = options.backlog_limit,
                                        .reprieve = [this](SegmentId segment) { return Reprieve(segment); }};
        writes_.emplace(builder, parts, options.peers);
      }) {
  writes_->Start();
  PublishMetrics();
  const Upkeep::Parts parts{.clock = clock,
                            .store = store_,
                            .peers = peers_,
                            .view = view_,
                            .restorer = restorer_,
                            .ledger = ledger_,
                            .sharers = sharers_,
                            .overruns = overruns_,
                            .thinner = thinner_,
                            .writes_are_stalled = [this] { return writes_->DiskRefusal() == kDiskStalled; }};
  upkeep_.emplace(parts, options.retention, [this] { PublishMetrics(); });
}

Collector::~Collector() {
  upkeep_.reset();
  writes_->StopAccepting();
  server_.Shutdown();
  writes_.reset();
}

void Collector::Append(std::string batch, const Done& done, const std::function<void()>& on_own_disk) {
  const auto batches = std::make_shared<std::vector<CheckedBatch>>();
  batches->emplace_back(std::move(batch));
  writes_->Write(batches, done, on_own_disk);
}

bool Collector::ReportExports(std::vector<std::string> hosts) {
  const bool began_behind = view_.BeganBehind();
  const std::scoped_lock lock(mutex_);
  exported_hosts_ = std::move(hosts);
  return began_behind;
}

pb::CollectorState Collector::State(const pb::StateRequest& request) const {
  pb::CollectorState state;
  if (request.padded()) state.mutable_padding()->resize(kPaddingBytes);
  if (request.with_exported_hosts()) {
    *state.mutable_served_hosts() = agents_.ServedHosts();
    const std::scoped_lock lock(mutex_);
    state.mutable_exported_hosts()->Assign(exported_hosts_.begin(), exported_hosts_.end());
    for (const auto& [part, why] : metrics_.OutsideProblems()) (*state.mutable_export_problems())[part] = why;
  }
  if (const SpanId span = unlisted_exports_; span < kMaxSpan) state.set_unlisted_exports_span(span);
  state.set_name(name_);
  state.set_disk(store_.disk_id());
  state.set_epoch(store_.epoch());
  state.set_unsound(!store_.sound());
  state.set_retention_us(retention_);
  state.set_message_retention_us(message_retention_);
  if (request.with_ledger() || request.ledger_from_span() > 0)
    *state.mutable_ledger() = ledger_.Whole(request.with_ledger() ? 0 : request.ledger_from_span());
  state.set_refusal(writes_->DiskRefusal());
  if (state.refusal().empty() && state.unsound()) state.set_refusal(kDiskStalled);
  state.set_alone(state.refusal().empty() && view_.Alone());
  if (state.alone()) state.set_refusal(kNoSecondCopy);
  state.set_kernel(kernel_);
  view_.Describe(state);
  state.set_caught_up(CaughtUp());
  *state.mutable_sharers() = view_.sharers();
  state.mutable_sharers()->set_refilling(sharers_.refilling());
  state.mutable_sharers()->set_generation(sharers_.generation());
  restorer_.Describe(state);
  store_.Describe(state);
  ledger_.Describe(state);
  state.set_stored_records(store_.counters().records);
  state.set_duplicate_batches(store_.counters().duplicates);
  state.set_damaged_batches(store_.counters().damage);
  state.set_agents(agents_.CountReporting());
  state.set_led_host(agents_.led_host());
  state.set_earliest_fence(agents_.earliest_fence());
  if (const std::optional<Micros> time = agents_.UnacknowledgedFor()) state.set_unacknowledged_for_us(*time);
  state.set_now(clock_.Now());
  state.set_cpu_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  return state;
}

// Joining all the new plans would keep the event loop from the agents' records, so the caller's thread does
// it.
void Collector::RelayPlans() {
  const pb::CollectorState::Hosts hosts = agents_.ServedHosts();
  for (const std::string& host : hosts.names()) plans_.For(host);
  writes_->RelayPlans();
}

// By the time that decides what expires, if it is known.
Micros Collector::Reprieve(SegmentId segment) const {
  const Micros own = clock_.Now();
  const Micros agreed = view_.AgreedTime(own);
  return ReprieveFor(segment, agreed > 0 ? agreed : own, retention_);
}

// Agents and peers that hear of a refusal send nothing, so telling them is how most records are turned away.
pb::CollectorState Collector::Answer(const pb::StateRequest& request) {
  pb::CollectorState state = State(request);
  if (!state.refusal().empty()) RefusalCounter(metrics_).Increment();
  return state;
}

void Collector::PublishMetrics() {
  const pb::CollectorState state = State();
  const auto count = [this](const std::string& name, const std::string& help, double total) {
    prometheus::Counter& counter = metrics_.Counter(name, help);
    counter.Increment(total - counter.Value());
  };
  count("collector_records_total", "Flow records stored, as first or second copies", state.stored_records());
  count("collector_duplicate_batches_total", "Batches that were here already", state.duplicate_batches());
  count("collector_damage_total", "Times that stored bytes were found damaged", state.damaged_batches());
  count("collector_restored_batches_total", "Sole copies that were sent to a peer", state.restored_batches());
  metrics_.Gauge("collector_stored_bytes", "Size of the logs").Set(state.stored_bytes());
  metrics_.Gauge("collector_agents", "Agents that are reporting here").Set(state.agents());
  metrics_.Gauge("collector_caught_up", "1 once peers have restored what it may have lost")
      .Set(state.caught_up());
  metrics_.SetProblem("disk", state.alone() ? "" : state.refusal());
  metrics_.SetProblem("reads", store_.unread());
  metrics_.SetProblem("peers", view_.Alone() ? kNoSecondCopy : "");
  metrics_.SetProblem("copies", WhyCopiesMayBeFew(state));
}

void RunCollector(const Node& node) {
  const Collector::Options options = OptionsFrom(node);
  const auto folder = std::filesystem::path(node.config.data_dir()) / "flows";
  const std::unique_ptr<Disk> disk = OpenSiteFolder(folder, node.config.site(), options.peers);
  Collector collector(options, node.credentials, *disk, SystemClock(), node.metrics);
  node.Started();
  ServeFlowExports(node, {.append = std::bind_front(&Collector::Append, &collector),
                          .list_own = std::bind_front(&Collector::ListOwn, &collector),
                          .report = std::bind_front(&Collector::ReportExports, &collector),
                          .report_unlisted = std::bind_front(&Collector::ReportUnlistedExports, &collector),
                          .site = DialCollectors(node.config, node.credentials)[node.config.site()],
                          .restore_after = options.restore_after});
}

}  // namespace ripplemap
