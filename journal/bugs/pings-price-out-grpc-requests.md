# HTTP/2's pings make gRPC requests too dear to hold

State: fixed

**Found by** an independent tester of the budget (a model). 0.3.0 doesn't have it.

**How it showed.** One channel carries 40 gRPC requests a second, of 1,000 bytes each, and the callee's host has no agent.

| | requests held | proof |
| --- | --- | --- |
| 0.3.0 | 14 of 1,662 | 48 s |
| three runs | 7 of 6,694; 7 of 4,186; 6 of 3,166 | none in 181 s; 114 s; 87 s |
| with requests of 30 bytes | 15 of 3,491 | 94 s |

**Cause.** Where messages overlap, one packet may carry several requests, so `PaceRequestsIn` charges it for as many of the connection's shortest recent messages as would fit. A ping is 17 bytes, so a request of 1,000 costs 59, and a client can pay for four.
The sensor passes over the pings of Go's gRPC, but a capture showed that the C library sends them bare, which it doesn't recognise.

**Fix.** A message is left out of the minimum if it is as long as a ping, a window update or both, in the wrapping in which that connection's server has sent a ping. It still earns and is held as before.
Leaving out all short messages would undercharge a packet full of Redis `GET`s.

With Python's gRPC, 7 of 6,991 requests were held and nothing was proved in 181 s. After the fix, 9 of 2,384 were, with a proof in 63 s.

**Cost.** Such a channel still earns only a third of its requests, since [turns under 20 ms apart are joined](exchanges-that-are-not-requests.md).

**Test.** `PacketTest.PingsDoNotMakeALongRequestCountAsMany`.
