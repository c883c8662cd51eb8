# A request that came in a SYN was not recorded

State: fixed

**Found by** an independent tester of the clients (a model). One process had two listed ports, and `edge` called `inner` with TCP Fast Open. `edge calls db` was proved within 30 s, though only `inner` called db. The spans were complete.
A service that got 28 such requests a second was said to get too few.

**Cause.** A SYN was assumed to have no payload. So the call to `inner` was in no record, and the hold on `edge`'s request seemed to reach db with no way out and back between. The check for unseen bytes took its base from the reply, and saw no gap.

**Fix.** The bytes that a SYN-ACK acknowledges beyond the SYN are a request, with the SYN's time, at both ends. It earns budget and is never held, so such a service's calls are proved from held replies.

We first meant to treat the SYN like any other packet with a payload. But a stranger's SYN that the firewall drops would then be a request, and so would bytes that a server ignores and is sent again.

**Tests.** `PacketTest.ARequestInASynCountsOnceItsServerHasTakenIt` and `ARequestInASynThatItsServerIgnoresCountsWhenItIsSentAgain`.

**Cost.** A few comparisons for each packet.
