# A resume that was slow to reach a controller overrode a pause made meanwhile

State: fixed, but for an assumption

**Found by** an independent tester of versions and history (a model), with the first controller frozen. A slow `budget X full` undid an exemption likewise.

**Cause.** A command was tied to the first settings that it read, so it took a pause that came before that read for one that its author had seen.

**Fix.** A controller says how long it has known of each command. The client subtracts that from its own steady clock, and ties the command to the last revision that is sure to be older than itself. No clock is shared.
A controller hears of another's command a little late, so a pause is confirmed 0.2 s after it is stored. Other commands don't wait, and count as begun 0.2 s later instead.

**What failed.** A controller that has just started can't tell how old the commands that it finds are, so at first those went by their dates. Independent testers of the fix (models) broke that twice. A restarting controller whose clock was 5 s fast
took the pause for older than the resume. Once it read dates by the vote of clocks, one that had no vote yet refused a `resume` or a `budget` falsely. And the date itself still came from one clock, within 10 s.

Dates are gone now. An age only grows, so one that any controller has seen stays true. Controllers write the ages to etcd: at once, and again whenever one has grown by a quarter, up to 10 minutes. A controller that starts takes them from there.
To those that it wrote itself, by the same steady clock, it adds the time since, so `pause`, a restart and `resume` in a row are not refused. A restore returns only once every controller has seen the commands that it brings back.

At first all controllers shared one key, and took an equal boot ID for a common clock. An independent tester of that fix (a model) broke both. With one controller in a time namespace 100 s ahead, an older `resume` undid a pause in 5 of 5 races.
And after a restart of all three, 6 of 102 resumes were refused: only the last writer could add the time that it was down, and it may not have seen the pause. Each controller now has a key of its own, writes it as soon as it sees a command,
and trusts no clock but its own, named by the boot ID and the time namespace's offsets. The offsets alone would not tell clones of a running machine apart. After that no pause was undone in 3 races, and none of 120 resumes was refused.

**Options that lost.** Dating the request needs a shared clock. Refusing a resume whose read was slow refuses every resume while the first controller is frozen.

**Tests.** `SlowCommands.*`, `Ages.*`, `NameSteadyClock.*`, `Controllers.NoTimeOfDayMakesACommandSeemOlderThanItIs`, `EachSavesItsOwnAgesOfCommands` and `OneThatHasJustStartedKnowsTheAgesOfCommandsWithoutAnyCollector`. On real processes the pause and the exemption now stand, and none of 120 commands in a row was refused, half of them with the first controller frozen.

**Cost.** `pause` and `restore` return 0.2 s later, though they take hold as soon. There is a new call, `GetRevision`, and for each controller a new key in etcd of up to 10 KB, which is written about 35 times after a command and stays if the controller is removed. A controller that was frozen can't tell a command's age, so it may refuse one
that followed another on the same subject.

So may a controller that starts while the command waits, if it was stopped before it saw the earlier one, if etcd was emptied, or if all controllers' machines went down within seconds of the earlier command. It can't order those two. The refusal says so, and running it again works.
No rule can mend that: the controller finds the same in etcd whether the pause came just before the resume or just after, and only a shared clock could tell them apart.
`KnownIssueOfCommands.AResumeThatWaitsForAControllerToStartEndsAnEarlierPauseOfUnsavedAge` shows it.

**Since then** the ages are [kept in memory only](../one-keeper.md#options), since etcd forgets at each cold start. Any controller that starts while a command waits may now refuse it once.

**Now the client asks every controller** when one is in doubt, and takes the greatest age, since none can be too great (`Controllers.AResumeThatReachesOneWhichHasJustStarted...`). So the refusal needs all of them to have restarted or frozen while the command waited.
After their machines' reboot, no steady clock is left that spans both commands. After a restart of the processes alone one is, and 0.3.1 used it, but naming that clock went wrong twice, in the unsafe direction. We keep the refusal, which changes nothing and says what to do.
No rule can do without it. In one run a pause comes just before the resume begins, and in another just after, while the resume's client is cut off. Then every controller's machine reboots. The client and the disks hold the same in both, but for dates by clocks that may differ by more than that gap. The second must be refused, so the first is too.
The expected failure is now `AResumeThatWaitsForEveryControllerToStartEndsAnEarlierPause`.
