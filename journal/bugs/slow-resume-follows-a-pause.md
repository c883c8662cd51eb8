# A resume that was slow to reach a controller overrode a pause made meanwhile

State: fixed

**Found by** an independent tester of versions and history (a model), with the first controller frozen. A slow `budget X full` undid an exemption likewise.

**Cause.** A command was tied to the first settings that it read, so it took a pause that came before that read for one that its author had seen.

**Fix.** A controller says how long it has known of each command. The client subtracts that from its own steady clock, and ties the command to the last revision that is sure to be older than itself. No clock is shared.
A controller hears of another's command a little late, so a pause is confirmed 0.2 s after it is stored. Other commands don't wait, and count as begun 0.2 s later instead.

**What failed.** With ages alone, `restore` and then `resume` would be refused, since every restored command looked new. So would any command that races a controller's start. Commands that a controller did not see arrive go by their date too.

An independent tester of the fix (a model) broke that with a restarting controller whose clock was 5 s fast: the pause looked older than the resume. A date is now read by the vote of clocks, with no tolerance
(`WrongLeader.AgesCommandsByTheVoteThoughItIsOnlySecondsAhead`).
At first a controller that had no vote yet took every command for new, and so refused a `resume` just after its start while a collector hung. It now has the client wait, if experiments are paused. If they aren't, a `budget` may still be refused in those seconds, and can be run again.
From reading, the same can still happen if the controller that dated the pause was a few seconds slow, and the other restarts during the resume.

**Options that lost.** Dating the request needs a shared clock. Refusing a resume whose read was slow refuses every resume while the first controller is frozen.

**Tests.** `SlowCommands.*` and `Ages.*`. On real processes the pause and the exemption now stand, and none of 120 commands in a row was refused, half of them with the first controller frozen.

**Cost.** `pause` returns 0.2 s later, though it takes hold as soon. There is a new call, `GetRevision`, and 9 bytes more for each remembered command. A controller that was frozen can't tell a command's age, so it may refuse one
that followed another on the same subject.
