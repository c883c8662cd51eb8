# `cause` forgets a hang when Ripplemap's own nodes restart

State: partly fixed

**Found by** an independent tester (a model), with a frozen database behind a full pool of four.

**Cause.** A full pool sends nothing, so the only trace of the hang is the open waits in a detector's memory, and the failure that a shard carries from window to window. Neither is saved.

| what restarts | what was said | now |
| --- | --- | --- |
| The detector | After ten minutes the caller was blamed, for making no calls | A failure whose waits were never seen to end is carried for an hour, as long as the detector would have kept them |
| The shard too | "No call is failing" | The first line says that a busy edge has no records and may be stuck. If its caller is in trouble, both are named, unless the server answers another client |

Both have unit tests that failed before: `ChangeTest.AFullPoolStillHangsAfterItsDetectorHasForgottenTheWaits` and `CauseTest.ABusyEdgeThatHasGoneUnheardMayBeStuck`.

**What is left.** In the second case the culprit is not named while its caller looks well, so the alert ends. `health` shows no waiting request in either case. For about 15 s after a failover a change is unconfirmed again, and one in a cluster's first ten minutes finds no saved past.

Saving the failure with the past would not be enough, since that is saved only every ten minutes. The sound fix is for agents to tell of their connections' open waits, which needs a new record.
