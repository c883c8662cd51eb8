# On a stalling machine, a consumer's calls are laid to the wrong job

State: open

**Found by** `WitnessesTest.test_a_consumer`, with made stalls that took about 30% of its cores' time, beside a cluster. It had 62 misplaced releases, where it allows 4. None was of a call that nobody awaits.

**Cause.** The linker takes for a consumer's queue the socket on which it waits longest. A consumer that has fallen behind hardly waits for its queue, so a callee is taken for that.

**Not fixed.** `ConsumerTest.KnownIssueOneThatIsBehindTakesItsCalleeForItsQueue` shows it with made events. The real test still fails on this where the machine doesn't stall. Where over 5% of its own timers were late, it reports the count, and CI names it as a known bug.
