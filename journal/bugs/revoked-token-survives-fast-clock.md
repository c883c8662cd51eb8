# `revoke tokens` misses a token that was made while the clock was fast

State: fixed

**Found by** an independent tester of the agent and of joining (a model).

**How it shows.** A token from a controller that was five minutes fast still joined a host after `revoke tokens`.

**Cause.** Tokens and revocations were ordered by the time of day. A key that `init` dated ahead escaped `revoke` in the same way.

**Fix.** A token carries one more than the latest confirmed revocation, and no time. A revocation reaches the latest key that is recorded or that the controller has talked with. `init` orders a new key after the one that it replaces.

**What failed.** Keys can't do without a clock altogether, since `init` works offline and a key may leak before its first use. Those are reached by the time on which most machines agree.

**Cost.** None that matters.

**Test.** `Door.RevokingTokensEndsJustTheEarlierOnesWhateverTheClock` and `Door.ARevocationReachesAKeyThatIsDatedAheadAndSparesOthersNextKeys`.
