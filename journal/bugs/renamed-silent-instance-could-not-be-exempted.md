# A renamed instance on a silent host could not be exempted

State: fixed

**Found by** a tester (a model), on real processes. It came with [the record of renamings](../recording-a-renaming.md), and was in no release.

**How it showed.** A rule renamed a service while the agent of one of its two hosts was down. `budget NEW exempt` succeeded, the old name was refused, and the calls from that host got 25 holds.

**Cause.** Limits passed only from an old name to its heirs. An instance that had yet to run under the new name kept its row and its lease under the old one, and the plans looked only at the exempt service's own.

**Fix.** The plans spare each host that has a row whose heir is exempt. A lease that still has the old name is under its heirs' limits on that host, for holds and for the following of threads. A row stays while it is all that ties a limited heir to its host. `budget` accepts a limit on a former name while one of its heirs is no service yet, since no other name reaches that instance.

**Rejected.** Giving the whole old service its heirs' limits. An exemption of one instance that was split off would then stop the holds of all that stayed.

**Cost.** A host is spared for an instance that stopped there before the renaming, as it was under the old name.

**Not done.** Two cases remain until the instance is reported again, and each has a `Renamed.KnownIssue…` test. A row that several programs with no unit share has no heir if only some of them leave; the property test found this. And an instance that is renamed twice without running inherits nothing from the name in between, unless the last name has that limit too.

**Test.** The four `Renamed.AnHeirs…` tests and `Renamed.TheOldNameTakesALimitWhileAnHeirIsNoServiceYet`. `Estate.NoExemptionOrWatchIsEverLost` now puts each unit under the exemption of its name by the rules.
