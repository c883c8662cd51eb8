# A synchronous standby had no blast radius

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Its loss stopped every write, and a rule against that dependency was kept.

**Cause.** A dependency was taken to run the way that its connection was dialed.

**Fix.** The records show [which end leads](../connections-that-lead-back.md). A worker that polls or hides its jobs is found by its server's records.

**Test.** `tests/stack/waiting_scene.py`, `Turns.*`, `SuspectsTest.AServerThatLeadsMayWaitForItsClientAndAPoolsServerDoesNot` and `Rules.AreInDoubtWhileAServerMayWaitForItsClient`.
