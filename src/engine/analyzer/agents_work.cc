#include "engine/analyzer/agents_work.h"

#include <algorithm>

namespace ripplemap {
namespace {

pb::AgentNotes NotesOf(const HostSpan& span) {
  pb::AgentNotes notes;
  if (!notes.ParseFromString(span.notes)) notes.Clear();
  return notes;
}

}  // namespace

AgentsWork::AgentsWork(const HostSpan& span)
    : span_(span), notes_(NotesOf(span)), names_(notes_.recording()) {
  if (notes_.has_recording()) lacking_ = names_.Check(span);
}

const pb::CallCounts* AgentsWork::TimesOf(const Channel& channel) const {
  const std::vector<ServiceId>& callers = span_.owners.at(channel.owner).services;
  if (!lacking_ || (callers.empty() ? channel.owner != kUnknownOwner : lacking_->contains(callers[0])))
    return nullptr;
  const auto& named = names_.recording().channels();
  const auto one = std::ranges::find_if(named, [&](const pb::Recording::Channel& other) {
    return other.service() == channel.service && !other.inbound() &&
           std::ranges::equal(other.callers(), callers);
  });
  const auto found = names_.recording().timed().find(one - named.begin());
  return found == names_.recording().timed().end() ? nullptr : &found->second;
}

}  // namespace ripplemap
