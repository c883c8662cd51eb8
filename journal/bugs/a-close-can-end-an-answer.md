# A service whose every request hung was shown not to wait

State: fixed

**Found** on real processes, before any release. A Node server writes the head of a page, awaits a call, and ends the answer. nginx's default proxy speaks HTTP/1.0, so the answer has no length and ends only with its connection.
`why` said "No wait" and the blast radius "no delay passed", though all 25 requests timed out while the callee was frozen.

**Cause.** The kernel's witness took the last send for the end of an answer. It knew of closes, but only forgot the socket, and it didn't see `shutdown` at all.

**Fix.** A server's close or shutdown counts as a piece of its last answer, so a reply that came before it is no longer ignored.
`why` also said "most requests don't wait" of any answer whose first piece left early. It now says that the rest may wait. The real scene is now only possible.

**Test.** `LinkerTest.TheCloseOfAConnectionMayBeTheLastPieceOfAnAnswer`.
