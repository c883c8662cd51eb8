# An idle connection made suspects of a whole host for a day

State: fixed

**Found by** an independent tester (a model), and traced on the shop of real servers.

**How it showed.** Blast radii named dozens of suspects, and none suffered.

**Cause.** A census gave an open socket no owner for a minute, and its entry stayed a pool for a day. Any program was also taken to pass on the calls at any unlisted port of its host.

**Fix.** A socket keeps its owner, an ended pool says so, and a program [relays only what it takes](../connections-that-lead-back.md).

**Test.** `RecorderTest.AnOpenConnectionKeepsItsOwnerWhenTheKernelForgetsIt`, `Drawing.AnOwnerlessConnectionIsNoPoolOnceItHasEnded` and `SuspectsTest.AProgramPassesOnOnlyTheCallsThatItTakes`.
