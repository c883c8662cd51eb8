// Makes each command take effect at most once, and never over a change that its author did not see.
#pragma once

#include <span>

#include "proto/archive.pb.h"
#include "questions/source/control.h"
#include "roles/controller/archive/precedence.h"

namespace ripplemap::controller {

using Command = pb::StoredSettings::Command;

// What the change touches.
Command CommandFor(const pb::SettingsChange& change);
Command CatalogCommand();
bool OnlyPauses(const Command& command);

// Whether an earlier attempt of the basis's command has taken effect.
bool WasCarriedOut(const pb::StoredSettings& stored, const Basis& basis);

// Throws Outdated if `command` may undo a change that was made after its basis. Only a resume stands in a
// pause's way.
void RequireNothingUndone(const pb::StoredSettings& stored, const Basis& basis, const Command& command);

// Raises the revision to one above `before`'s, and remembers the command under it.
void NoteCommand(const pb::StoredSettings& before, const Basis& basis, Command command,
                 pb::StoredSettings& after);

// For a revision that takes in changes without their commands. Lists it as a command on every subject, since
// a client takes whatever is not listed for older than itself.
void NoteRecovery(pb::StoredSettings& stored);

// Lists the commands of `other` too, for settings that have taken in its changes.
void AddCommands(const pb::StoredSettings& other, pb::StoredSettings& stored);

// Notes that `stored` has taken in the flag, which then no longer holds by itself.
void NoteTaken(const pb::PauseFlag& pause, pb::StoredSettings& stored);

// Takes in each flag that `stored` hasn't yet, as a command that pauses. Returns whether there was one.
bool TakePauses(std::span<const pb::PauseFlag> pauses, pb::StoredSettings& stored);

}  // namespace ripplemap::controller
