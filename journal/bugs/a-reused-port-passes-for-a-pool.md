# A port that was used again passed for a pool

State: fixed

**Found by** `Pulses.NeedOnlySoftflowdsRecords`, which failed in two of three full runs of the tests.

**How it showed.** A `depends` edge from flow records had no `gain_high`, and blamed a pool. The mesh has none.

**Wrong guess.** We took it for a stall of a loaded machine. It then failed on an almost idle one. A log of every exported record showed 23 connections of over a second among 348 of under 50 ms, all begun in the same two seconds. A stall would have caught them all.

**Cause.** The long records seem to be pairs of short connections with the same client port, which softflowd joins if the second comes before the first has expired. The mesh's clients close with a reset, so a port is free at once. All 464 long records of two runs began in the same 3.5 s of a 10 s cycle, and Linux moves its choice of ports every 10 s. We did not capture the packets.
Where that moment lies just over a second after the end of a span, some joined records outlast their span, and are listed as open. One open connection made a link count as a pool for an hour. A really slow call did the same.

**Fix.** An open connection shows a pool only if no call of this span or the last lacks its end, or if such connections are over a tenth of the calls, or keep coming in over 15% of the spans.

**Cost.** A pool whose connections last only a few seconds, beside many single calls on the same link, is noticed after a minute or two. If it is also seldom used, it is not noticed, just as one whose connections last under a second never was.

**Test.** `CallTeller.AFewCallsThatEndInTheNextSpanAreNoPool`, which was seen to fail. Two others beside it show that pools are still found.
