#include "engine/chains/origin_watch.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

constexpr double kMostDoubt = 0.25;

}  // namespace

void OriginWatch::Add(const OwnerSpan& owner, const absl::flat_hash_map<ServiceId, uint32_t>& calls_of_host) {
  for (const auto& [service, stream] : owner.called()) callees_.try_emplace(service);
  const Periods in_step = owner.InStep();
  for (auto& [service, callee] : callees_) {
    const auto all = calls_of_host.find(service);
    if (all == calls_of_host.end()) continue;
    const auto stream = owner.called().find(service);
    double own = 0;
    if (stream != owner.called().end()) {
      const Channel& channel = *stream->second.channel;
      for (const Channel::Peer& peer : channel.peers) own += peer.requests;
      const Offset until = std::max(owner.Until(service), 1);
      const auto calls = static_cast<double>(CountBefore(stream->second.outputs, until));
      own *= 1 - static_cast<double>(in_step.Select(channel.requests, until).size()) / std::max(calls, 1.0);
      callee.background.Add(static_cast<double>(owner.idle().Select(channel.requests, until).size()),
                            calls * owner.idle().Length(until) / until);
    }
    callee.others.Add(all->second - own, all->second);

    // It rises at once and falls late, so that it seldom changes.
    const double doubt = callee.others.Bound() + callee.background.Bound();
    if (doubt > callee.doubt || doubt < callee.doubt / 3)
      callee.doubt = std::exp2(std::ceil(std::log2(doubt)));
  }
}

void OriginWatch::List(ServiceId caller, pb::Origins& origins) const {
  for (const auto& [service, callee] : callees_) {
    if (service == caller || callee.doubt > kMostDoubt) continue;
    pb::Origin& origin = *origins.add_list();
    origin.set_caller(caller);
    origin.set_service(service);
    origin.set_doubt(static_cast<float>(callee.doubt));
  }
}

}  // namespace ripplemap
