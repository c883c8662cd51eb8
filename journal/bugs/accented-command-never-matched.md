# A command with a letter outside ASCII never matched

State: fixed

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** The calls of the listed `büro-sync` were those of `b??ro-sync`, and a rule that forbade them was called kept.

**Cause.** The kernel may cut a name within a letter, so the agent replaced every byte outside ASCII.

**Fix.** It replaces only broken letters and control characters. A saved tenant's `?` still fits, so an upgrade makes no stranger.

**Rejected.** Masking the catalog's name in the same way would make all Chinese names of one length alike.

**Cost.** A service that was adopted under such a name gets its real one.

**Test.** `ReadName.KeepsLettersOutsideAscii` and `Workload.ATenantThatWasSavedWithoutItsAccentsIsStillKnown`.
