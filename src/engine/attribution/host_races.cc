#include "engine/attribution/host_races.h"

#include <algorithm>

#include "engine/core/evidence.h"
#include "engine/core/market.h"
#include "engine/core/split_work.h"

namespace ripplemap {
namespace {

// For each callee, the channel that may hold the service's calls to it. There is none if the service has
// calls that are known to be its own: the core tests those, and no trial may count twice.
absl::btree_map<ServiceId, const Channel*> CallsInDoubt(const HostSpan& span, ServiceId caller) {
  absl::btree_map<ServiceId, const Channel*> in_doubt;
  std::vector<ServiceId> known;
  for (const Channel& channel : span.channels) {
    const std::vector<ServiceId>& owner = span.owners[channel.owner].services;
    const bool its = channel.owner == kUnknownOwner || std::ranges::count(owner, caller) > 0;
    if (channel.inbound || channel.service == caller || !its) continue;
    if (owner.size() == 1) known.push_back(channel.service);
    const Channel*& chosen = in_doubt[channel.service];
    if (chosen == nullptr || chosen->owner == kUnknownOwner) chosen = &channel;
  }
  for (const ServiceId callee : known) in_doubt.erase(callee);
  return in_doubt;
}

const Channel* ChannelOf(const HostSpan& span, ChannelKey key) {
  const auto found = std::ranges::find(
      span.channels, key, [](const Channel& channel) { return KeyOf(channel.service, channel.inbound); });
  return found == span.channels.end() ? nullptr : &*found;
}

}  // namespace

void HostRaces::Analyze(const Catalog& catalog, const HostSpan& span, const StreamMaker& maker,
                        const pb::Briefing& briefing, pb::HostReport& report) {
  const std::span<const ServiceId> here = catalog.ServicesOn(span.host);
  std::erase_if(callers_, [&](const auto& caller) { return std::ranges::count(here, caller.first) == 0; });
  const bool all_known = std::ranges::all_of(span.channels, [&](const Channel& channel) {
    return channel.inbound ||
           (channel.owner != kUnknownOwner && span.owners[channel.owner].services.size() < 2);
  });
  if (all_known && callers_.empty() && span.sensor == Sensor::kOwners) return;
  blind_spots_.Add(span);
  std::vector<const Channel*> channels;
  for (const Channel& channel : span.channels) channels.push_back(&channel);
  history_.Add(span.span, channels);

  std::map<const Channel*, Stream> streams;
  std::map<uint32_t, Doors> doors;
  size_t messages = 0;
  const auto stream_of = [&](const Channel* channel) -> const Stream* {
    if (channel == nullptr) return nullptr;
    const auto [entry, added] = streams.try_emplace(channel);
    if (added) {
      entry->second = maker.Make(*channel);
      messages += MessagesIn(*channel);
    }
    return &entry->second;
  };
  std::vector<std::pair<CallerRaces*, CallerRaces::Span>> jobs;
  size_t pairs = 0;
  for (const ServiceId service : here) {
    const auto in_doubt = CallsInDoubt(span, service);
    if (in_doubt.empty() && !callers_.contains(service)) continue;
    CallerRaces& caller = callers_.try_emplace(service, service).first->second;
    const Channel* requests = ChannelOf(span, KeyOf(service, true));
    for (const auto& [callee, channel] : in_doubt) {
      if (requests != nullptr) caller.Ask(callee, span.owners[channel->owner].services, briefing);
    }
    if (!caller.UpdateQuestions(briefing, history_, span)) callers_.erase(service);
    if (!callers_.contains(service) || requests == nullptr) continue;

    CallerRaces::Span& job =
        jobs.emplace_back(&caller, CallerRaces::Span{.requests = stream_of(requests)}).second;
    if (in_doubt.empty()) continue;
    // An unknown owner's doors are those of the whole host.
    uint32_t owner = in_doubt.begin()->second->owner;
    for (const auto& [callee, channel] : in_doubt) {
      if (channel->owner != owner) owner = kUnknownOwner;
      if (caller.Reads(callee)) job.calls[KeyOf(callee, false)] = stream_of(channel);
    }
    job.doors = &doors.try_emplace(owner, span, owner, blind_spots_, maker.tick(), here).first->second;
    pairs += 2 * job.calls.size();
  }
  const size_t work = LearningWork(messages, pairs);
  std::vector<pb::HostReport> parts(jobs.size());
  SplitWork(jobs.size(), messages, [&](size_t i) { jobs[i].first->Analyze(jobs[i].second, work, parts[i]); });
  for (const pb::HostReport& part : parts) report.MergeFrom(part);
}

void HostRaces::AddWishes(pb::Wishes& wishes) const {
  std::optional<ServiceId> slow;
  for (const auto& [service, caller] : callers_) {
    if (caller.AddWishes(history_, wishes) && !slow) slow = service;
  }
  // A door that is not recorded is open.
  for (const auto& [key, channel] : history_.entries()) {
    if (slow && channel.busy()) WishForWholeRecords(*slow, ServiceOf(key), wishes);
  }
}

void HostRaces::AddUnresolved(pb::HostSummary& summary) const {
  for (const auto& [service, caller] : callers_) caller.AddUnresolved(summary);
}

}  // namespace ripplemap
