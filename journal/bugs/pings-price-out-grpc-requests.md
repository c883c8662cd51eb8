# HTTP/2's pings make gRPC requests too dear to hold

State: open

**Found by** an independent tester of the budget (a model). 0.3.0 doesn't have it.

**How it showed.** One channel carries 40 gRPC requests a second, of 1,000 bytes each, and the callee's host has no agent.

| | requests held | proof |
| --- | --- | --- |
| 0.3.0 | 14 of 1,662 | 48 s |
| three runs | 7 of 6,694; 7 of 4,186; 6 of 3,166 | none in 181 s; 114 s; 87 s |
| with requests of 30 bytes | 15 of 3,491 | 94 s |

**Cause.** Where messages overlap, one packet may carry several requests, so `PaceRequestsIn` charges it for as many of the connection's shortest recent messages as would fit. A ping is 17 bytes, so a request of 1,000 costs 59, and a client can pay for four.
The unit test shows this much. How much of the loss it explains is not measured: [joining turns under 20 ms apart](exchanges-that-are-not-requests.md) also lowers what such a channel earns.

**What we weighed, and didn't build.**

- Leaving short messages out of the minimum. A whole Redis `GET`, or an HTTP/2 request with indexed headers, can be as short as a ping, and a packet full of those would be undercharged.
- Charging one request for each packet, as 0.3.0 does. A client that packs its requests is then held beyond its share.

**Test.** `KnownIssue.PingsMakeALongRequestCostMoreThanAClientCanSave`.
