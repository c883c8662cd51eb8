#include "formats/shipping/shipper.h"

#include <xxhash.h>

#include <map>

#include "formats/records/channel_draft.h"
#include "formats/records/route_keys.h"

namespace ripplemap {
namespace {

constexpr size_t kMostBytesOfPart = kMaxBatchBytes / 2;

// What the sums of one span read.
struct Kept {
  SpanId span = 0;
  Sensor sensor = Sensor::kOwners;
  std::shared_ptr<const RouteNames> names;
  std::map<const pb::Recording::Channel*, std::vector<ChannelRecord>> records;
  std::set<const pb::Recording::Channel*> outside;  // with calls to servers that are no service

  HostSpan Merge() const;
};

HostSpan Kept::Merge() const {
  HostSpan merged{.span = span, .sensor = sensor, .owners = {{}}};
  const auto add_owner = [&](const pb::Recording::Channel& channel) -> uint32_t {
    if (channel.callers().empty()) return kUnknownOwner;
    merged.owners.push_back({.services = {channel.callers().begin(), channel.callers().end()}});
    return merged.owners.size() - 1;
  };
  for (const pb::Recording::Channel& named : names->recording().channels()) {
    const auto found = records.find(&named);
    if (found == records.end()) continue;
    ChannelDraft draft{
        .channel = {.inbound = named.inbound(), .service = named.service(), .owner = add_owner(named)}};
    for (const ChannelRecord& record : found->second) {
      // Sums only tell peers apart.
      const Address& peer = record.inbound ? record.client : record.server;
      draft.Add(record, static_cast<HostId>(XXH3_64bits(&peer, sizeof peer)));
    }
    merged.channels.push_back(std::move(draft).Finish());
  }
  for (const pb::Recording::Channel* named : outside)
    merged.other.push_back({.kind = OtherTraffic::Kind::kOutside, .owner = add_owner(*named)});
  for (const ServiceId service : names->recording().over_unix()) {
    merged.other.push_back(
        {.kind = OtherTraffic::Kind::kUnix, .owner = static_cast<uint32_t>(merged.owners.size())});
    merged.owners.push_back({.services = {service}});
  }
  return merged;
}

// Leaves only the messages before `end` in the record.
ChannelRecord TakeWhole(ChannelRecord& record, Offset end) {
  std::vector<Message> requests = std::exchange(record.requests, {});
  std::vector<Message> replies = std::exchange(record.replies, {});
  ChannelRecord whole = record;
  const auto start_of = [&](const std::vector<Message>& list) {
    return std::vector(list.begin(),
                       end < kWholeSpan ? std::ranges::lower_bound(list, end, {}, &Message::at) : list.end());
  };
  record.requests = start_of(requests);
  record.replies = start_of(replies);
  whole.requests = std::move(requests);
  whole.replies = std::move(replies);
  return whole;
}

// In the order of Kept::Merge().
std::string TimeCalls(const Kept& kept, const HostSpan& merged, Shipper::Timers& timers) {
  pb::Recording more;
  Shipper::Timers last = std::exchange(timers, {});
  auto channel = merged.channels.begin();
  const auto& all = kept.names->recording().channels();
  for (int place = 0; place < all.size(); ++place) {
    if (!kept.records.contains(&all[place])) continue;
    const Channel& calls = *channel++;
    if (calls.inbound) continue;
    const std::pair key(calls.service, merged.owners[calls.owner].services);
    (*more.mutable_timed())[place] = (timers[key] = std::move(last[key])).Count(calls, kept.span);
  }
  return more.SerializeAsString();
}

std::vector<std::string> Sum(const Kept& kept, HostSummer& summer, Shipper::Timers& timers) {
  const auto& summed = kept.names->recording().summed();
  const HostSpan merged = kept.Merge();
  pb::HostPulses all;
  summer.Sum(merged, 0, {summed.begin(), summed.end()}, all);
  pb::HostPulses part;
  part.set_recording(kept.names->bytes() + TimeCalls(kept, merged, timers));
  // Without its names the detector believes no sums, and makes its own.
  if (part.ByteSizeLong() > kMostBytesOfPart) return {};
  std::vector<std::string> parts = {part.SerializeAsString()};
  for (pb::HostPulses::Instance& instance : *all.mutable_instances()) {
    part.Clear();
    *part.add_instances() = std::move(instance);
    if (part.ByteSizeLong() <= kMostBytesOfPart) parts.push_back(part.SerializeAsString());
  }
  return parts;
}

}  // namespace

Shipper::Summing Shipper::Ship(SpanId span, Sensor sensor, std::span<const OwnerRecord> owners,
                               std::vector<ChannelRecord>& channels, Offset watched) {
  const RouteMaker maker(owners);
  std::vector<KeyedRoute> routes;
  routes.reserve(channels.size());
  for (const ChannelRecord& record : channels) {
    if (HasRoute(record)) routes.push_back(maker.Make(record));
  }
  const std::vector<Offset> ends = thinner_.Cut(span, routes, watched);

  const auto kept = std::make_shared<Kept>(Kept{.span = span, .sensor = sensor, .names = thinner_.names()});
  size_t next = 0;
  for (ChannelRecord& record : channels) {
    if (!HasRoute(record)) continue;
    const RouteKeys& keys = routes[next].keys;
    const Offset end = ends[next++];
    const pb::Recording::Channel* named = kept->names->Find(keys);
    if (kept->names->IsSummed(named)) {
      kept->records[named].push_back(TakeWhole(record, end));
    } else if (named != nullptr && !record.inbound && named->service() == kNoService) {
      kept->outside.insert(named);
    }
    CutAt(end, record);
  }
  return [kept, summer = summer_, timers = timers_] { return Sum(*kept, *summer, *timers); };
}

}  // namespace ripplemap
