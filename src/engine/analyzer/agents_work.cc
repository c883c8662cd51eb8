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

AgentsWork::AgentsWork(const HostSpan& span) : notes_(NotesOf(span)), names_(notes_.recording()) {
  if (notes_.has_recording()) lacking_ = names_.Check(span);
  uint32_t port = 0;
  for (const uint32_t gap : notes_.ended().gaps()) ended_.push_back(static_cast<uint16_t>(port += gap));
}

HealthMeter::Told AgentsWork::ForHealth() const {
  return {std::bind_front(&AgentsWork::TimesOf, this), notes_.has_ended() ? &ended_ : nullptr};
}

const pb::CallCounts* AgentsWork::TimesOf(ServiceId callee, std::span<const ServiceId> callers) const {
  if (!lacking_ || names_.recording().timed().empty() || (!callers.empty() && lacking_->contains(callers[0])))
    return nullptr;
  const auto& named = names_.recording().channels();
  const auto one = std::ranges::find_if(named, [&](const pb::Recording::Channel& other) {
    return other.service() == callee && !other.inbound() && std::ranges::equal(other.callers(), callers);
  });
  const auto found = names_.recording().timed().find(one - named.begin());
  return found == names_.recording().timed().end() ? nullptr : &found->second;
}

}  // namespace ripplemap
