# An older `resume` undoes a pause made while the cluster has no settings

State: fixed

**Found by** a retester of the controllers (a model), on real processes, 2 of 2 times at a first start and 2 of 2 before a `restore`.

**How it showed.** A `resume` stalled on its way. Meanwhile a `pause` was confirmed, and the settings then appeared, paused. The `resume` lifted the pause.

**Cause.** A client compares its age only with those of listed commands, and takes any other change for older than itself. Three kinds of change brought in a pause without its command:

- the first settings after an early pause;
- a restore over a cluster that began anew, which keeps that one's pause and lower budgets;
- a join of [forks](settings-forked-on-old-disks.md). A takeover that joined etcd's with the controllers' did not even raise the revision, so `resume?revision=N` passed too.

Also, ages are kept by revision and ID, and the HTTP API's commands all had the ID 0. After etcd went back, a new pause got the age of the lost command with its revision.

**Fix.** Each of the three is listed as a command on every subject, and a join is put in force only under a new revision. A command that comes without an ID is given one.

**Tests.** `PauseWithNoSettings.*`, `Forks.AJoinIsListedAndStopsACommandThatBeganBeforeIt`, `Controllers.AResumeUndoesNoPauseThat*` and `ACommandWithoutAnIdIsNotTakenForALostOneOfItsRevision`.
On real processes the first two kinds lost the pause before and keep it now. The rest were shown only by the tests.

**Cost.** Any command but `pause` that began before such a change is refused, and so may be a `resume` in the next 0.2 s, unless it waited for `restore` to return. Running it again works. The format is the same.
