#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "engine/span/host_span.h"
#include "mesh/model/mesh.h"
#include "mesh/sim/traffic/census.h"
#include "mesh/sim/traffic/followers.h"
#include "mesh/sim/traffic/links.h"
#include "mesh/sim/traffic/message_log.h"
#include "mesh/sim/traffic/meter.h"

namespace ripplemesh::sim {

// All hosts' records of one span. It may be read while the traffic goes on, and must not outlive it.
class SealedSpan {
 public:
  struct Parts {
    ripplemap::SpanId span = 0;
    std::vector<SpanLog> logs;  // by region
    SpanCounts counts;
    Census::Lists census;
    Followers::Windows followed;
  };

  SealedSpan(const Mesh& mesh, const Program& program, const Links& links, SpareChunks& spares, Parts parts);

  ripplemap::SpanId span() const { return parts_.span; }

  // Hands every host's span to `consume`, from several threads at once. Call it once.
  void ForEachHost(const std::function<void(ripplemap::HostSpan)>& consume);

 private:
  // Moves a shard's entries into the lists below, and returns its hosts, the busiest first.
  std::vector<ripplemap::HostId> ReadShard(uint32_t shard);
  std::vector<ripplemap::Swap> TakeSwaps(ripplemap::HostId host);
  ripplemap::HostSpan TakeHost(ripplemap::HostId host);
  void AddTraces(ripplemap::HostSpan& span);
  ripplemap::Channel TakeChannel(ChannelId id);
  void ListPeers(const ChannelLayout& layout, double distinct_share, ripplemap::Channel& channel) const;

  const Mesh* mesh_;
  const Program* program_;
  const Links* links_;
  SpareChunks* spares_;
  Parts parts_;
  std::vector<std::vector<ripplemap::Swap>> swaps_;               // by server
  std::vector<std::vector<ripplemap::Message>> messages_;         // by list
  std::vector<std::vector<ripplemap::Trial>> trials_;             // by channel
  std::vector<std::vector<ripplemap::ReplyTrial>> reply_trials_;  // by client host
  std::vector<std::vector<uint32_t>> tried_replies_;              // by server
  std::vector<std::vector<Deed>> deeds_;                          // by host
};

}  // namespace ripplemesh::sim
