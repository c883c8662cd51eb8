# A change that `status` had shown could vanish

State: fixed

**Found by** a review of the manual's limits (a model).

**How it showed.** By reading: a change was shown with two copies. One disk is put back while the other is away, and it is gone.

**Cause.** Readers finished only the first half of a command's work.

**Fix.** They make the third copy too, by the same code. If they can't, `status` says that it is unconfirmed. A controller remembers what the collectors have synced, so their later silence puts no old change in doubt.

**Cost.** A read just after a change waits for the collectors' sync.

**Test.** `UnconfirmedChange.IsCalledSoUntilItHasAThirdCopy`. It fails with the fix undone.
