# While a cluster waits for a restore, a revoked operator's key is obeyed

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** Controllers that had lost their disks let a revoked key run `pause` and `start-afresh`.

**Cause.** They read revocations only through the head, and took a head that they couldn't read for an empty list.

**Fix.** They take the list from the collectors' settings as soon as they hear those, and from every node that calls. A controller that has just started has operators and readers wait until it has read some settings, or every server has had time to call.

**What failed.** Waiting without a limit would refuse the restore itself after a total loss.

**Cost.** A command may wait up to 3 s for a controller that has just started.

**Test.** `Rpc.AServerThatExpectsRevocationsObeysNoOperatorBeforeThem`, and the scene `lost_disks`.
