# With connections alone, a quick service behind a neighbour was proved by luck

State: fixed

**Found by** a developer (a model), who looked into why `Softflowd.ItsRecordsAreEnoughForATrueMap` took from 65 to 250 s of its 300.

**How it showed.** orders calls auth on the same host, and auth calls users. That last call was always the last to be proved, and its race made no bet for spans on end though it was clearly won.

**Cause.** A race bets only once ordinary traffic shows calls that leave [while no neighbour's connection could bring the mark back](short-connection-used-again.md). An answer is taken to leave up to 1 ms before its connection ends,
and orders always has its own client's connection open by then. So only a connection that outlasted its call by over 1 ms counted: 0 to 6% of them in three runs, and fewer on a quicker machine. Until about ten had been sampled, no holds were asked for either.

**Fix.** A local client's requests already count only after holds on their answers have left the calls in place. That clears the answer as a way out, so it now does for this check too. Holds are asked for as soon as the check would pass with the answers cleared, and no bet is made until they are.
About 70% of the wins then count, from the first span that is rehearsed.

**A second cause** showed once that was mended. softflowd merges two connections that use one port within a second or two, and their record is that of one long connection. If it crosses a span's end, no race can be won for two spans.
Bets went on there, so each sham passed for a mark, and took back what the test had gained. No bet is now made while a call from before the span is open. Such spans still cost their time.

**Test.** `HostRacesTest.NoBetIsLostWhileAnOlderConnectionEndsEveryRace`.

**Cost.** One more search of the doors for each local request that is raced with `connections`.

**Since then** the first fix has gone, with its test: [a local client's connections prove nothing](local-callee-gets-its-clients-call.md). The second stands.
