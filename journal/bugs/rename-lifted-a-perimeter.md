# After a rule renamed a service, its perimeter was written empty

State: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** `perimeter store-server --out rules` exited with 0 after a rule had named the unit `store`. Its file guarded no socket, so loading it let a stranger in. A `never` rule on the old name went from broken to kept.

**Cause.** The old name stayed a service with no instance for eight days, and no question knew that it had been renamed.

**Fix.** The leader [records each renaming](../recording-a-renaming.md). A former name in a question, a perimeter, a reviewed list, a `never` rule, `budget` or `test` is an error that names its heirs, and a declared call follows them. An instance that is stopped or unheard is guarded under its new name before it has run under it. A reviewed line is also an error if the operator's file has retired its service and another has that port; a `deny` line used to be passed over with a warning. Apart from any renaming, no nftables rules are written that would guard nothing, or nothing of a service that the command names. `--out` also refuses to lift the rules of an instance that was split off, until its host is named. At first it compared whole services, and a tester (a model) split one of two instances on one host. It now compares their ports (`RenamedMember.SoDoesOneThatWasSplitOffBesideAnotherThatStays`).

**Cost.** A perimeter around services with no port, and without `--egress`, now fails. One shared file for all hosts only warns of an instance that was split off, since the command can't see the rules in force.

**Test.** `RenamedMember.*`, `StoppedMember.NoRulesAreWrittenThatGuardNothing`, `Rules.AreUncheckedIfTheyHaveTheFormerNameOfAnAdoptedService` and `Renamed.*`.
