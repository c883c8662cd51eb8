#include "roles/controller/registry/command_ages.h"

#include <algorithm>

#include "roles/controller/registry/commands.h"

namespace ripplemap::controller {

void CommandAges::Note(const pb::StoredSettings& stored) {
  const uint64_t revision = stored.settings().revision();
  const std::scoped_lock lock(mutex_);
  const uint64_t last = sightings_.empty() ? 0 : sightings_.rbegin()->first;
  if (revision <= last) return;
  const uint64_t commands = std::ranges::count_if(
      stored.commands(), [&](const Command& command) { return command.revision() > last; });
  sightings_[revision] = {.time = clock_.Steady(), .in_step = last > 0 && last + commands == revision};
  if (sightings_.size() > kCommandsKept) sightings_.erase(sightings_.begin());
}

pb::Revision CommandAges::Describe(const pb::StoredSettings& stored, Micros now) {
  Note(stored);
  pb::Revision revision;
  revision.set_revision(stored.settings().revision());
  const std::scoped_lock lock(mutex_);
  for (const Command& command : stored.commands()) {
    const Sighting& sighting = sightings_.lower_bound(command.revision())->second;
    Micros age = clock_.Steady() - sighting.time;
    if (!sighting.in_step) age = std::max(age, now - command.made_us());
    pb::Revision::Command& entry = *revision.add_commands();
    entry.set_revision(command.revision());
    entry.set_age_us(age);
  }
  return revision;
}

}  // namespace ripplemap::controller
