# A retried, abandoned or racing command undid a later one

State: fixed

**Found by** independent testers of the clients and of the inputs (models), in four ways:

- A controller froze after committing a `resume`. A second operator paused. The first command failed over and resumed again, and 22 to 25 holds followed. `budget X full` undid an exemption likewise.
- `catalog apply --retire WRONG` waited in a frozen controller. The operator gave up and applied the catalog that was in force. The controller woke and retired every service.
- Two `catalog apply` at once, without `--retire`, both succeeded, and the second retired the first's new service in 13 of 20 rounds.
- With 16 `budget` commands at a time, 4 of 25 pauses failed.

**Cause.** Each *attempt* read the revision afresh and made a compare-and-swap on it. That protects an attempt, but not a command: a retry was a new change, and the check for dropped
services was made on another catalog than the swap guarded. A change with no effect raised no revision, so it fenced nothing. And one revision for everything made unrelated commands conflict.

**Fix.** A command reads the revision once, before whatever it decides on, and draws an ID. The settings keep the last 500 commands, with their IDs and what each touched
(`registry/commands.cc`). An ID that is there is not carried out again. A command is refused if a later one touched the same thing, or if the list doesn't account for every revision
since, as after a restore. Only a resume stands in a pause's way, and other commands on that controller wait while a pause is under way. Every confirmed command raises the revision.
A command that gets no answer says that its outcome is unknown. A `revision` in a request's body, which was ignored, counts.

**Options that lost.** One revision for each setting needs no list, but can't tell a command's own first attempt from someone else's, so a retry would have to report a conflict for a change that it made.
A lock in each controller, in place of retries with backoff, would let one stalled disk hold up all commands there.

**Tests.** `Controllers.ACommandThatIsSentAgainTakesEffectOnce`, `ACommandIsRefusedOnlyIfItsOwnSubjectHasChanged`, `ServerTest.ARevisionCountsInTheBodyToo`.

**Cost.** About 11 KB more in the settings and in each head. Of two different commands on the same thing at the same moment, one fails and must be run again.
