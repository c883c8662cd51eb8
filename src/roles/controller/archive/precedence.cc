#include "roles/controller/archive/precedence.h"
#include "engine/catalog/budget_share.h"

#include <fmt/format.h>
#include <algorithm>
#include <map>
#include <utility>

namespace ripplemap::controller {

bool IsLater(const pb::StoredSettings& a, const pb::StoredSettings& b) {
  return std::pair(a.term(), a.settings().revision()) > std::pair(b.term(), b.settings().revision());
}

bool Includes(const pb::StoredSettings& a, const pb::StoredSettings& b) {
  if (!b.has_settings()) return true;
  if (a.settings().revision() < b.settings().revision()) return false;
  if (b.commands().empty()) return a.origin() == b.origin();
  const pb::StoredSettings::Command& last = *b.commands().rbegin();
  const bool forgotten = a.origin() == b.origin() && a.commands_size() >= kCommandsKept &&
                         last.revision() <= a.commands(0).revision();
  return forgotten || std::ranges::count(a.commands(), last.id(), &pb::StoredSettings::Command::id) > 0;
}

pb::StoredSettings OutlineOf(const pb::StoredSettings& b) {
  pb::StoredSettings outline;
  if (!b.has_settings()) return outline;
  outline.set_term(b.term());
  outline.set_origin(b.origin());
  outline.mutable_settings()->set_revision(b.settings().revision());
  if (!b.commands().empty()) *outline.add_commands() = *b.commands().rbegin();
  return outline;
}

const pb::StoredSettings& NewestSettings(const pb::ReplicaRecord& record) {
  return record.has_settings() ? record.settings() : record.newest().settings();
}

bool HasTaken(const pb::StoredSettings& stored, const pb::PauseFlag& pause) {
  return std::ranges::count(stored.pauses(), pause.id()) > 0;
}

void GatherPauses(const PauseFlags& flags, const pb::StoredSettings& beside, const pb::StoredSettings& later,
                  std::vector<pb::PauseFlag>& pauses) {
  for (const pb::PauseFlag& pause : flags) {
    const bool forgotten = HasTaken(beside, pause) && Includes(later, beside) && !HasTaken(later, pause);
    if (!forgotten) pauses.push_back(pause);
  }
}

// It has the ID of their last command, so settings that take it in count as including them.
pb::PauseFlag PauseForStray(const pb::StoredSettings& stray) {
  constexpr size_t kBudgetsNamed = 10;
  const auto& budgets = stray.settings().policy().budget_ppm();
  std::vector<std::string> limits;
  for (const auto& [service, ppm] : std::map(budgets.begin(), budgets.end())) {
    if (limits.size() < kBudgetsNamed) limits.push_back(fmt::format("{} {}%", service, ppm / kPpmPerPercent));
  }
  if (limits.size() < budgets.size())
    limits.push_back(fmt::format("{} more", budgets.size() - limits.size()));
  pb::PauseFlag pause;
  pause.set_id(stray.commands().empty() ? stray.origin() : stray.commands().rbegin()->id());
  pause.set_reason(
      fmt::format("settings have turned up that the cluster had lost (catalog version {}, false rate {}, "
                  "lower budgets: {}); "
                  "check the present ones, and run `ripplemap resume`",
                  stray.settings().catalog_version(), stray.settings().false_rate(),
                  limits.empty() ? "none" : fmt::format("{}", fmt::join(limits, ", "))));
  return pause;
}

pb::PauseFlag PauseForLostCluster(const pb::StoredSettings& founded) {
  pb::PauseFlag pause;
  pause.set_id(~founded.origin());
  pause.set_reason(
      "an agent had a leader before this cluster began, so a map and its budgets were lost; restore a backup "
      "or set the budgets again, and run `ripplemap resume`");
  return pause;
}

}  // namespace ripplemap::controller
