#include "roles/controller/registry/commands.h"

#include <absl/random/random.h>
#include <xxhash.h>

#include <algorithm>

namespace ripplemap::controller {
namespace {

constexpr int kPausesKept = 100;

// Returns what both touch, or null.
const char* Overlap(const Command& a, const Command& b) {
  if ((a.resumes() || a.pauses()) && (b.resumes() || b.pauses())) return "paused or resumed the experiments";
  if (a.catalog() && b.catalog()) return "applied a catalog";
  if (a.false_rate() && b.false_rate()) return "set the false rate";
  if (!a.has_budget() || !b.has_budget()) return nullptr;
  return a.budget() == b.budget() || a.budget() == 0 || b.budget() == 0 ? "set this budget" : nullptr;
}

// The revision of a change that was never confirmed may be used again, so every entry needs an ID.
void List(Command command, uint64_t id, pb::StoredSettings& stored) {
  command.set_id(id != 0 ? id : absl::Uniform<uint64_t>(absl::BitGen()));
  command.set_revision(stored.settings().revision());
  *stored.add_commands() = std::move(command);
  stored.mutable_commands()->DeleteSubrange(0, std::max(0, stored.commands_size() - kCommandsKept));
}

}  // namespace

Command CommandFor(const pb::SettingsChange& change) {
  Command command;
  command.set_pauses(change.has_paused() && change.paused());
  command.set_resumes(change.has_paused() && !change.paused());
  command.set_false_rate(change.has_false_rate());
  for (const auto& [service, ppm] : change.budget_ppm()) {
    command.set_budget(change.budget_ppm().size() == 1 ? XXH3_64bits(service.data(), service.size()) : 0);
  }
  return command;
}

Command CatalogCommand() {
  Command command;
  command.set_catalog(true);
  return command;
}

bool OnlyPauses(const Command& command) {
  return command.pauses() && !command.has_budget() && !command.false_rate();
}

bool WasCarriedOut(const pb::StoredSettings& stored, const Basis& basis) {
  return basis.command != 0 && std::ranges::count(stored.commands(), basis.command, &Command::id) > 0;
}

void RequireNothingUndone(const pb::StoredSettings& stored, const Basis& basis, const Command& command) {
  if (!basis.revision) return;
  const uint64_t seen = *basis.revision;
  if (OnlyPauses(command)) {
    if (stored.settings().resumed_revision() <= seen) return;
    throw Outdated("not paused: someone has resumed since revision {}, which this request was for", seen);
  }
  if (basis.exact) return RequireRevision(stored.settings(), seen);
  uint64_t accounted_for = seen;
  for (const Command& other : stored.commands()) {
    if (other.revision() <= seen) continue;
    ++accounted_for;
    if (const char* what = Overlap(command, other)) {
      throw Outdated(
          "someone else has {} since this command began, or too shortly before to tell; check, and run it "
          "again",
          what);
    }
  }
  if (accounted_for != stored.settings().revision()) {
    throw Outdated("the settings have changed too much since this command began; check, and run it again");
  }
}

void NoteCommand(const pb::StoredSettings& before, const Basis& basis, Command command,
                 pb::StoredSettings& after) {
  after.mutable_settings()->set_revision(before.settings().revision() + 1);
  if (command.resumes()) {
    after.clear_pause_reason();
    after.clear_in_doubt();
    if (HasTaken(after, PauseForLostCluster(after))) after.clear_founded_term();
  }
  if (command.false_rate()) after.set_false_rate_chosen(true);
  List(std::move(command), basis.command, after);
}

void NoteRecovery(pb::StoredSettings& stored) {
  stored.clear_founded_term();
  Command everything = CatalogCommand();
  everything.set_pauses(true);
  everything.set_false_rate(true);
  everything.set_budget(0);
  List(std::move(everything), /*id=*/0, stored);
}

void AddCommands(const pb::StoredSettings& other, pb::StoredSettings& stored) {
  auto& commands = *stored.mutable_commands();
  for (const Command& command : other.commands()) {
    if (std::ranges::count(commands, command.id(), &Command::id) == 0) *commands.Add() = command;
  }
  std::stable_sort(commands.begin(), commands.end(),
                   [](const Command& a, const Command& b) { return a.revision() < b.revision(); });
  commands.DeleteSubrange(0, std::max(0, commands.size() - kCommandsKept));
  for (const uint64_t id : other.pauses()) {
    pb::PauseFlag pause;
    pause.set_id(id);
    NoteTaken(pause, stored);
  }
}

void NoteTaken(const pb::PauseFlag& pause, pb::StoredSettings& stored) {
  if (HasTaken(stored, pause)) return;
  stored.add_pauses(pause.id());
  if (stored.pauses_size() > kPausesKept) stored.mutable_pauses()->erase(stored.pauses().begin());
  if (!pause.reason().empty()) stored.set_pause_reason(pause.reason());
}

bool TakePauses(std::span<const pb::PauseFlag> pauses, pb::StoredSettings& stored) {
  const uint64_t before = stored.settings().revision();
  for (const pb::PauseFlag& pause : pauses) {
    if (HasTaken(stored, pause)) continue;
    NoteTaken(pause, stored);
    stored.mutable_settings()->mutable_policy()->set_paused(true);
    stored.mutable_settings()->set_revision(stored.settings().revision() + 1);
    Command command;
    command.set_pauses(true);
    List(std::move(command), pause.id(), stored);
  }
  return stored.settings().revision() != before;
}

}  // namespace ripplemap::controller
