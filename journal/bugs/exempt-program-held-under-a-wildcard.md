# An exempt program was held under another's wildcard socket

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** An allowed, adopted service had a UDP port on every address. An exempt program bound that port at one address, and got 26 holds in the 30 s until it was adopted. By reading, an ignored one would have been held for good.

**Cause.** The kernel gave a wildcard's instance every address that the plan didn't list, whichever socket took the request.

**Fix.** Where a flow has a leased instance only by its wildcard, the kernel looks up the socket that listens. If that is bound to one address, the flow neither earns nor is held. This needs no news from the agent's process.
A service of the catalog's file has no lease, and may itself be bound to one address. Another program there is a stranger, as before.

**Cost.** One socket lookup for each new connection or request datagram of such an instance, and one for each of its flows after a new plan.

**Test.** `NewListenersTest.ALeaseOfEveryAddressLeavesOutAnothersSocketAtOne` and `ThatLastsBeyondTheDoubtOfANewSocketAndForAnOldFlow`. Each failed before the fix, over TCP and UDP.
