#include "formats/shipping/shipper.h"

#include <xxhash.h>

#include <map>

#include "formats/records/channel_draft.h"
#include "formats/records/route_keys.h"

namespace ripplemap {
namespace {

constexpr size_t kMostBytesOfNotes = kMaxBatchBytes / 2;

// The calls of one span that are to be timed.
struct Kept {
  SpanId span = 0;
  Sensor sensor = Sensor::kOwners;
  std::shared_ptr<const RouteNames> names;
  EndedPorts ended;
  std::map<const pb::Recording::Channel*, std::vector<ChannelRecord>> records;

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
    ChannelDraft draft{.channel = {.service = named.service(), .owner = add_owner(named)}};
    for (const ChannelRecord& record : found->second) {
      // A timer only tells peers apart.
      draft.Add(record, static_cast<HostId>(XXH3_64bits(&record.server, sizeof record.server)));
    }
    merged.channels.push_back(std::move(draft).Finish());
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
    const pb::Recording::Channel& named = all[place];
    if (!kept.names->IsTimed(&named)) continue;
    const std::pair key(named.service(), std::vector(named.callers().begin(), named.callers().end()));
    CallTimer& timer = timers[key] = std::move(last[key]);
    if (kept.records.contains(&named)) {
      (*more.mutable_timed())[place] = timer.Count(*channel++, kept.span, &kept.ended);
    } else if (pb::Exchanges left = timer.CountSilence(kept.span, &kept.ended); left.ByteSizeLong() > 0) {
      *(*more.mutable_timed())[place].mutable_exchanges() = std::move(left);
    }
  }
  return more.SerializeAsString();
}

std::string NotesOf(const Kept& kept, Shipper::Timers& timers) {
  pb::AgentNotes notes;
  notes.set_recording(kept.names->bytes() + TimeCalls(kept, kept.Merge(), timers));
  // Without them the detector times the calls that were shipped.
  if (notes.ByteSizeLong() > kMostBytesOfNotes) notes.Clear();
  pb::EndedPorts& ended = *notes.mutable_ended();
  for (uint16_t last = 0; const uint16_t port : kept.ended) ended.add_gaps(port - std::exchange(last, port));
  return notes.SerializeAsString();
}

}  // namespace

Shipper::Timing Shipper::Ship(SpanId span, const Seal& seal, Sensor sensor,
                              std::span<const OwnerRecord> owners, std::vector<ChannelRecord>& channels,
                              Offset watched, EndedPorts ended) {
  const RouteMaker maker(owners);
  std::vector<KeyedRoute> routes;
  routes.reserve(channels.size());
  for (const ChannelRecord& record : channels) {
    if (HasRoute(record)) routes.push_back(maker.Make(record));
  }
  const std::vector<Offset> ends = thinner_.Cut(span, routes, watched);

  const auto kept = std::make_shared<Kept>(
      Kept{.span = span, .sensor = sensor, .names = thinner_.names(), .ended = std::move(ended)});
  size_t next = 0;
  for (ChannelRecord& record : channels) {
    if (!HasRoute(record)) continue;
    const RouteKeys& keys = routes[next].keys;
    const Offset end = ends[next++];
    const pb::Recording::Channel* named = kept->names->Find(keys);
    if (kept->names->IsTimed(named)) kept->records[named].push_back(TakeWhole(record, end));
    CutAt(end, record);
  }
  return [kept, timers = seal.lossy() ? std::make_shared<Timers>() : timers_] {
    return NotesOf(*kept, *timers);
  };
}

}  // namespace ripplemap
