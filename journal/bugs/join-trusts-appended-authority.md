# `join` shows its token to a server of another authority

State: fixed

**Found by** an independent tester of the agent and of joining (a model).

**How it shows.** A server that gave the true authority's certificate, followed by its own, was sent the whole token.

**Cause.** The pin was compared with the first certificate of the text, and TLS then trusted all of them.

**Fix.** Only the pinned certificate is trusted and stored. It is encoded afresh, so nothing that came with it survives.

**Cost.** None that matters.

**Test.** `Join.ShowsItsTokenOnlyToAServerOfThePinnedAuthority`.
