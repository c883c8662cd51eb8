#include "mesh/bench/feed.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <map>

#include "formats/records/seal_time.h"
#include "mesh/generate/generate.h"
#include "mesh/model/mesh_catalog.h"
#include "mesh/sim/traffic/partition.h"
#include "plumbing/tasks/in_parallel.h"
#include "questions/source/control.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

constexpr unsigned kThreads = 6;
constexpr Micros kTick = 100 * kMillisecond;
constexpr uint32_t kEveryRequest = 65536;
constexpr uint32_t kLowOdds = 600;
constexpr uint32_t kOutsideClient = 0xc0000201;  // 192.0.2.1

pb::TrialRule LowOddsRule() {
  pb::TrialRule rule;
  rule.set_share(kEveryRequest);
  rule.set_odds(kLowOdds);
  return rule;
}

// The inverse of what a detector does with an agent's records.
class Unresolver {
 public:
  explicit Unresolver(const Catalog& catalog) : catalog_(catalog) {
    for (const pb::Catalog::Host& host : catalog.data().hosts())
      addresses_.push_back(*Address::Parse(host.addresses(0)));
  }

  Batch OwnRecords(const HostSpan& span) const {
    Batch batch{.header = {.piece = {span.span, catalog_.host(span.host).name()}}};
    batch.flows.reserve(span.inbound.size() + span.outbound.size());
    for (const Connection& in : span.inbound) {
      batch.flows.push_back({Ends(in.peer, span.host, in.client_port, in.service), in.start, in.duration_us,
                             Direction::kInbound, StartKind::kConnection, in.coin});
    }
    for (const Connection& out : span.outbound) {
      batch.flows.push_back(
          {Ends(span.host, out.peer, out.client_port, out.service), out.start, out.duration_us});
    }
    for (const OtherTraffic& other : span.other) {
      if (other.kind == OtherTraffic::Kind::kOutside) continue;
      batch.census.push_back({AddressOf(other.inbound ? other.peer : span.host),
                              AddressOf(other.inbound ? span.host : other.peer), other.server_port,
                              other.inbound ? Direction::kInbound : Direction::kOutbound,
                              other.kind == OtherTraffic::Kind::kUdp, other.count});
    }
    return batch;
  }

  ReplyRecord Reply(HostId client, const ReplyTrial& trial) const {
    return {Ends(client, trial.server, trial.client_port, trial.service), trial.start, trial.reply_after_us,
            trial.coin};
  }

 private:
  Address AddressOf(HostId host) const {
    return host == kNoHost ? Address::FromV4(kOutsideClient) : addresses_[host];
  }

  Endpoints Ends(HostId client, HostId server, uint16_t client_port, ServiceId service) const {
    return {AddressOf(client), AddressOf(server), client_port,
            static_cast<uint16_t>(catalog_.service(service).port())};
  }

  const Catalog& catalog_;
  std::vector<Address> addresses_;
};

pb::HostPlan PlanOfTrials(const Catalog& catalog, const HostSpan& span) {
  std::map<ServiceId, std::map<HostId, int>> requests;
  for (const Connection& in : span.inbound) {
    if (in.peer != kNoHost) ++requests[in.service][in.peer];
  }
  pb::HostPlan plan;
  plan.set_host(span.host);
  for (const ServiceId service : catalog.ServicesOn(span.host)) {
    pb::InstancePlan& instance = *plan.add_instances();
    instance.set_service(service);
    instance.set_port(catalog.service(service).port());
    instance.set_budget_ppm(kFullBudgetPpm);
    *instance.mutable_start() = LowOddsRule();
    if (!requests.contains(service)) continue;
    pb::InstancePlan::ReplyRule& replies = *instance.add_replies();
    replies.set_client_host(
        std::ranges::max_element(requests[service], {}, [](const auto& c) { return c.second; })->first);
    *replies.mutable_rule() = LowOddsRule();
  }
  return plan;
}

size_t SizeOf(const Batch& batch) { return batch.flows.size() + batch.replies.size() + batch.census.size(); }

// The records in the order of their starts, to within a tick. The census comes last.
std::vector<Batch> SortIntoTicks(const Batch& whole) {
  std::vector<Batch> ticks(kSpanLength / kTick);
  const auto tick_of = [&](Micros time) -> Batch& {
    return ticks[std::clamp<Micros>((time - SpanStart(whole.header.piece.span)) / kTick, 0,
                                    std::ssize(ticks) - 1)];
  };
  for (const FlowRecord& flow : whole.flows) tick_of(flow.start).flows.push_back(flow);
  for (const ReplyRecord& reply : whole.replies) tick_of(reply.start).replies.push_back(reply);
  ticks.back().census = whole.census;
  return ticks;
}

// As an agent does, it sends a batch when one is full, and the rest with the seal. Full batches are put off
// by as long as the seal is, so that one span's sending is over when the next one's begins.
std::vector<SpanFeed::Part> CutIntoBatches(HostId host, const Batch& whole) {
  const Micros delay = SealDelay(whole.header.piece.host);
  std::vector<SpanFeed::Part> parts;
  const auto send = [&](const Batch& batch, Micros at, bool sealed) {
    parts.push_back({std::max(at + delay, kSealGrace + kSealSpread), host,
                     static_cast<uint32_t>(parts.size()), sealed, EncodeRecords(batch)});
  };
  if (SizeOf(whole) <= kMaxBatchRecords) {
    send(whole, kSpanLength, true);
    return parts;
  }
  Batch batch{.header = whole.header};
  Micros now = 0;
  const auto add = [&](const Batch& tick, auto list) {
    for (const auto& record : tick.*list) {
      if (SizeOf(batch) == kMaxBatchRecords) send(std::exchange(batch, {.header = whole.header}), now, false);
      (batch.*list).push_back(record);
    }
  };
  for (const Batch& tick : SortIntoTicks(whole)) {
    add(tick, &Batch::flows);
    add(tick, &Batch::replies);
    add(tick, &Batch::census);
    now += kTick;
  }
  send(batch, kSpanLength, true);
  return parts;
}

}  // namespace

uint64_t Digest(const Batch& batch) {
  const Micros origin = SpanStart(batch.header.piece.span);
  const auto of_start = [&](const Endpoints& ends, Micros start, uint32_t length, const Coin& coin, int tag) {
    return absl::HashOf(ends.client, ends.server, ends.client_port, ends.server_port, start - origin, length,
                        coin.odds, coin.hold_us, coin.marked, tag);
  };
  uint64_t sum = 0;
  for (const FlowRecord& flow : batch.flows) {
    sum += of_start(flow.ends, flow.start, flow.duration_us, flow.coin, static_cast<int>(flow.direction));
  }
  for (const ReplyRecord& reply : batch.replies)
    sum += of_start(reply.ends, reply.start, reply.reply_after_us, reply.coin, -1);
  for (const CensusRecord& entry : batch.census) {
    sum +=
        absl::HashOf(entry.client, entry.server, entry.server_port, entry.direction, entry.udp, entry.count);
  }
  return sum;
}

Mesh Traffic::Options::Generate() const {
  return GenerateMesh({.services = services, .hosts = hosts, .rate = records_per_s / 2, .seed = seed});
}

Traffic::Traffic(const Options& options)
    : mesh_(options.Generate()),
      catalog_(MeshCatalog(mesh_)),
      network_(mesh_, {.seed = options.seed, .threads = kThreads, .regions = sim::ChooseRegions(mesh_)}) {}

void Traffic::StartTrialsEverywhere() {
  std::vector<pb::HostPlan> plans(catalog_.host_count());
  network_.NextSpan().ForEachHost(
      [&](const HostSpan& span) { plans[span.host] = PlanOfTrials(catalog_, span); });
  for (const pb::HostPlan& plan : plans) Apply(plan);
  network_.NextSpan();
}

std::vector<Batch> Traffic::NextRecords() {
  const Unresolver unresolver(catalog_);
  std::vector<Batch> hosts(catalog_.host_count());
  std::vector<std::vector<ReplyTrial>> trials_by_client(hosts.size());
  network_.NextSpan().ForEachHost([&](HostSpan span) {
    hosts[span.host] = unresolver.OwnRecords(span);
    trials_by_client[span.host] = std::move(span.reply_trials);
  });
  for (HostId client = 0; client < hosts.size(); ++client) {
    for (const ReplyTrial& trial : trials_by_client[client])
      hosts[trial.server].replies.push_back(unresolver.Reply(client, trial));
  }
  return hosts;
}

SpanFeed EncodeFeed(const std::vector<Batch>& hosts) {
  SpanFeed feed{.digests = std::vector<uint64_t>(hosts.size())};
  std::vector<std::vector<SpanFeed::Part>> parts(hosts.size());
  InParallel(hosts.size(), kThreads, [&](HostId host) {
    feed.digests[host] = Digest(hosts[host]);
    parts[host] = CutIntoBatches(host, hosts[host]);
  });
  for (std::vector<SpanFeed::Part>& own : parts) std::ranges::move(own, std::back_inserter(feed.parts));
  std::ranges::stable_sort(feed.parts, {}, &SpanFeed::Part::due);
  for (const Batch& host : hosts) {
    feed.flows += host.flows.size();
    feed.trials += host.replies.size() + std::ranges::count_if(host.flows, &Coin::flipped, &FlowRecord::coin);
  }
  return feed;
}

}  // namespace ripplemesh::bench
