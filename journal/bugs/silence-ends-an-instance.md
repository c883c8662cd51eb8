# Ten minutes after an agent died, answers were sure again

State: fixed

**Found by** an independent tester of the core and the agent (a model).

**How it showed.** An adopted service ran on while its host's agent was dead. After ten minutes `check --strict` said "kept" of a rule that it broke there, `health` left its calls out, and `perimeter --strict` cut it as a caller.

**Cause.** Its instance ends after ten minutes of silence, and all three went by instances. [An earlier fix](dead-agent-lifts-its-hosts-rules.md) had mended that only for a perimeter's members.

**Fix.** One function gives the hosts on which an adopted service ran when their agents fell silent. They are gaps in rules, make its rates unknown, and are the risk `silent` if the rules would not admit them. We did not keep the instances open instead, since one in doubt stops its service's experiments.

**What failed.** We first went by footprints, which name every host on which a service has ever run. An independent tester of the fix (a model) moved a service, removed its old host, and got `?` during a real outage. The host's lease now keeps the names of what ran there last, through changes of leader (`Adopting.ASilentHostKeepsTheNamesOfWhatRanThereLastUntilItSpeaks`).

The next tester had a dead agent return for 8 s, and its first, empty survey ended the doubt. Only a settled survey does now. That was run only as a unit test.

**Cost.** Nothing tells a dead agent from a host that was taken away. So after a host is removed, those answers stay in doubt until another host takes its addresses, or it is retired after 8 days. That is a high price where hosts come and go daily.

**Tests.** `Rules.AreInDoubtWhileAnAdoptedServiceMayRunOnAtASilentHost`, `HealthBookTest.AnAdoptedCallerMayRunOnAtASilentHostUntilThatIsGone` and `AbsentMember.ACallerThatMayRunOnAtASilentHostIsNotCutUnasked`.
