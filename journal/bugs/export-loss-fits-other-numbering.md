# A lost datagram passed for another way of numbering
State: fixed

**Found by** an independent tester of the exports (a model).

**How it showed.** After messages of one record each, one was lost and the next had two. The span was complete, and nothing was counted.

**Cause.** Four rules of numbering were in play, and a step that fitted any of them ruled out the others. But a step that is too long for a rule is just what a loss looks like.

**Fix.** Only a step that is too short rules a rule out, and the most standard one in play decides. A gap that another rule explains spoils its spans at once, and is counted unless later messages refute it. If a rule takes over and had seen gaps of its own, those are counted and their spans retracted. A datagram that comes twice or late no longer passes for a restart and a loss.

**Cost.** An exporter that counts ahead, as softflowd does, may spoil a few more spans as it starts. Each datagram is hashed.

**Tests.** `Keeping.ALossThatFitsAnotherWayOfNumberingIsALoss`, `Sequences.*`, `Accounting.Balances`.
