# A hedged call was proved as a wait

State: fixed

**Found** on real processes, before any release. A handler asks two replicas, takes the first reply, closes the other socket, and then waits for something longer. Freezing the faster replica moved no answer, yet it got a false `depends` and `waits`, in two runs of two.

**Cause.** A reply is not released while a slower call of the same request could have ended the wait. That rule read the rows, and a call that is closed before its reply has none.

**Fix.** The linker notes when each such call was out, and releases no reply that came meanwhile. A goodbye before a close is out for only a moment, so it spoils nothing.
A rival that was read to its end stopped the proof but not the traced row, which counted the raw witness. It now stops both. On real processes the three hedging scenes are now only possible, beside a plain control that was proved.

**Tests.** `LinkerTest.AReplyReleasesNothingWhileARivalIsOutThatIsThenCancelled` and `Chains.AReplyThatASlowerRivalCouldHaveReplacedIsNotTraced`.
