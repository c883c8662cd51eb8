#include "roles/controller/server/gather_health.h"

#include <algorithm>
#include <future>
#include <set>

#include "proto/leader.grpc.pb.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kPeerTimeout = 2 * kSecond;

}  // namespace

pb::HealthCounts JoinHealth(const pb::HealthRequest& request, pb::ShardsHealth all) {
  if (all.parts().empty()) throw Unavailable("no controller within reach runs a shard");
  auto& parts = *all.mutable_parts();
  std::sort(parts.pointer_begin(), parts.pointer_end(), [](const auto* a, const auto* b) {
    return std::pair(a->term(), a->grant()) > std::pair(b->term(), b->grant());
  });
  pb::HealthCounts joined;
  std::set<uint32_t> shards;
  for (pb::ShardsHealth::Part& part : parts) {
    if (part.term() != parts[0].term() || !shards.insert(part.shard()).second) continue;
    joined.set_edge_count(joined.edge_count() + part.counts().edge_count());
    joined.set_judged_edges(joined.judged_edges() + part.counts().judged_edges());
    joined.set_young_edges(joined.young_edges() + part.counts().young_edges());
    joined.set_unheard_edges(joined.unheard_edges() + part.counts().unheard_edges());
    joined.set_day_start_us(std::max(joined.day_start_us(), part.counts().day_start_us()));
    for (auto& edge : *part.mutable_counts()->mutable_edges()) *joined.add_edges() = std::move(edge);
  }
  joined.set_shards_missing(parts[0].shards() - shards.size());
  RankEdges(request, joined);
  return joined;
}

pb::HealthCounts GatherHealth(const pb::HealthRequest& request, const std::string& own_name, LocalShards& own,
                              const std::map<std::string, std::shared_ptr<WatchedChannel>>& controllers) {
  if (request.limit() > kMaxHealthEdges) throw Error("limit: ask for at most {} edges", kMaxHealthEdges);
  const auto ask = [&request](const std::shared_ptr<WatchedChannel>& peer) {
    pb::ShardsHealth reply;
    const bool answered =
        pb::Shards::Stub(peer->channel()).GetHealth(Within(kPeerTimeout).get(), request, &reply).ok();
    return answered ? reply : pb::ShardsHealth();
  };
  std::vector<std::future<pb::ShardsHealth>> replies;
  for (const auto& [name, peer] : controllers) {
    if (name != own_name) replies.push_back(std::async(std::launch::async, ask, peer));
  }
  pb::ShardsHealth all = own.ReadHealth(request);
  for (auto& reply : replies) all.MergeFrom(reply.get());
  return JoinHealth(request, std::move(all));
}

}  // namespace ripplemap::controller
