# A race between two calls was taken to pass any delay

State: fixed

**Found by** a tester (a model). The cancelled rivals were found by reading.

**How it showed.** A service asked a cache and an origin at once, and took the first reply. Its client padded each answer to 40 ms. The map said that the client depends on the cache, though no delay of over 7 ms could pass.

**Cause.** A way's reach came from timers alone. A rival counted only if its reply came before the answer, or if its socket was closed by `close`.

**Fix.** The linker now keeps when each of a request's calls was out, and any call that is out ends a reply's patience. It counts as cancelled after HTTP/2's reset, a further message of the same request, `shutdown`, or the `dup2` with which Java closes.
A chain was also traced above a short timeout. That now needs holds to show that the upper step passes delays on.

**Cost.** A forgotten call beside an awaited one looks like a rival, so such a step carries little reach. A one-way message counts as cancelled if the same request sends again on its socket, unless it is a short one that follows a reply.

**Tests.** `TurnTest.TheLoserOfARaceEndsPatienceThoughItComesAfterTheAnswer` and the four after it, and `Chains.APaddedClientAboveAShorterTimeoutIsNotEvenTraced`.
