# A call that comes back by an unseen way is held twice

State: partly fixed

**Found by** reading, when [pulses met calls that come back](../calls-that-come-back.md).

**How it showed.** Two instances called their own service through an unlisted balancer, which called back from another address. In two minutes 93 requests were held, and 72 of them twice, for 4.5 to 5.5 ms.

**Cause.** A client counted as an outsider unless the records showed a way back through it. Where they lost sight of a call, that passed for "it doesn't come back".

**Fix.** Such clients are now unsure. They earn, but no pulse holds them, at any instance. Each instance also counts its held requests that are unanswered, and holds nothing of an unsure client's that may lie within one (`bpf/nested_holds.h`).
While a callee is new and no plan can know of it, that goes for all clients. The same scene then had 90 requests held, none twice, and its call was proved as before.

**What we didn't take.**

- No pulses at all for a service that calls anything unlisted. Most real services do, and their listed callers would lose `depends`.
- The instance's count for all clients at all times. It would end each pulse after 2.5 ms. By arithmetic, an instance with 20 holds a second and requests of 200 ms would also lose 98% of its trials on replies, which prove the rare calls.
- Counting connections with no known owner as the service's. Every host has some, so every unlisted client would be unsure.

**Cost.** A `depends` edge that leads through an unlisted balancer gets no pulses if the callee also calls an unlisted server. Three simulated meshes of 100 services proved exactly the same edges, but they have no unlisted servers.

**Tests.** `NewCallees.AnOwnCallThatComesBackFromAnotherAddressIsNotHeldAgain`, `UnsureClientTest`, `PulsePacketTest.PassesUnsureClientsThoughTheyEarn` and the cases named `Unsure` in `own_calls_test.cc`. Each was seen to fail without the fix.

**What can't be fixed.** A sibling instance gets the same packets whether a balancer's request is a user's or one that another instance has just held. So single trials still meet both arrivals by chance, and only holding nothing would prevent it.
A listed last hop that is always busy, or passes back only some calls, is not found either. `KnownIssueOfOwnCalls.ALastHopThatPassesBackOnlySomeCallsIsNotFound` shows the latter.
