# `test` returns an earlier result, and tests nothing

State: fixed

**Found by** a tester (a model) on real processes, and by a review of the code.

**How it showed.** After a release had stopped waiting for its cache, `test` said `proved` in 0.1 s. It gave an old `no-wait` at once too. And after 45 s, a single poll that said `blocked` ended a test that was going well.

**Cause.** The command asked for nothing if the map had a verdict, and the mapper skipped settled pairs.

**Fix.** The command always asks. The mapper then tests a proved pair afresh, and counts anew the requests of each call between the two. A state says from when its verdict is, and the command takes none from before it asked. A pair whose proof is stale, or older than the asking, has the state of its retest. An obstacle ends the command only once it has lasted for 45 s, or for 135 s if it may pass.

The counts that speak against `no-wait` are kept, so asking can't make that verdict easier to get.

**Cost.** A proved pair took 29 s in place of none. The command now needs an operator's rights for such a pair too.

**Tests.** The suite `AskedAgain`, `States.AProofGivesWayToItsRetestOnlyIfItIsStaleOrSomebodyHasAskedSince`, and the last step of `ask_for_a_test` in `tests/stack/depends_scene.py`.
