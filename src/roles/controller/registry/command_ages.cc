#include "roles/controller/registry/command_ages.h"

#include <algorithm>

#include "plumbing/base/file.h"
#include "roles/controller/registry/commands.h"

namespace ripplemap::controller {
namespace {

// No client waits so long, so a higher age would tell it nothing more.
constexpr Micros kOldEnough = 10 * kMinute;

}  // namespace

std::string NameSteadyClock(const std::string& boot_id, const std::filesystem::path& offsets) {
  const bool has_time_namespaces = std::filesystem::exists(offsets);
  return !boot_id.empty() && has_time_namespaces ? boot_id + ReadFile(offsets) : boot_id;
}

CommandAges::Known& CommandAges::Learn(const Key& key, Micros since) {
  Known& known = known_.try_emplace(key, Known{.since = since}).first->second;
  known.since = std::min(known.since, since);
  return known;
}

void CommandAges::Note(const pb::StoredSettings& stored) { Describe(stored); }

void CommandAges::NoteSaved(const SavedAges& all) {
  const std::scoped_lock lock(mutex_);
  const Micros now = clock_.Steady();
  for (auto& [key, known] : known_) known.saved_age.reset();
  for (const auto& [writer, saved] : all) {
    // Never another's clock, since clones of a running machine have one boot ID.
    const bool same_clock = writer == name_ && !clock_name_.empty() && saved.kernel() == clock_name_;
    const Micros then = same_clock ? std::min(saved.steady_us(), now) : now;
    for (const pb::StoredAges::Command& command : saved.commands()) {
      if (command.revision() < oldest_) continue;
      Known& known = Learn({command.revision(), command.id()}, then - command.age_us());
      if (writer == name_) known.saved_age = command.age_us();
    }
  }
}

pb::Revision CommandAges::Describe(const pb::StoredSettings& stored) {
  pb::Revision revision;
  revision.set_revision(stored.settings().revision());
  const std::scoped_lock lock(mutex_);
  const Micros now = clock_.Steady();
  for (const Command& command : stored.commands()) {
    pb::Revision::Command& entry = *revision.add_commands();
    entry.set_revision(command.revision());
    entry.set_age_us(now - Learn({command.revision(), command.id()}, now).since);
  }
  oldest_ = stored.commands().empty() ? 0 : stored.commands(0).revision();
  known_.erase(known_.begin(), known_.lower_bound({oldest_, 0}));
  return revision;
}

std::optional<pb::StoredAges> CommandAges::Unsaved() {
  const std::scoped_lock lock(mutex_);
  pb::StoredAges ages;
  ages.set_kernel(clock_name_);
  ages.set_steady_us(clock_.Steady());
  bool due = false;
  for (const auto& [key, known] : known_) {
    const Micros age = ages.steady_us() - known.since;
    const Micros saved = known.saved_age.value_or(0);
    due =
        due || !known.saved_age || (saved < kOldEnough && age - saved > std::max(saved / 4, kCommandSpread));
    pb::StoredAges::Command& command = *ages.add_commands();
    command.set_revision(key.first);
    command.set_id(key.second);
    command.set_age_us(age);
  }
  return due ? std::optional(std::move(ages)) : std::nullopt;
}

}  // namespace ripplemap::controller
