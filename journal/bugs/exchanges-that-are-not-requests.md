# Exchanges that aren't requests earned budget

State: closed, as a limit

**What is open.** Heartbeats as long as requests let a single minute pass 2%. Expected to fail: `KnownIssue.HeartbeatsAsLongAsRequestsLetAMinutePassTheBudget`. The notes below are from when this counted as a stated limit.

The rules below are deleted. A connection now earns one request in each longest request, which is a setting: see [one assumption](../one-assumption.md). Heartbeats as long as requests are bounded by a chance and not by a count, for the reason at the end of this page. Tests: `Connection.*`, `LongRequestTest.*`.

**Found by** an independent tester of the agent, and by an independent checker of histories (both models).

| traffic | requests delayed | after the fix |
| --- | --- | --- |
| WebSocket pings beside real requests | 7 to 10% | 0.4 to 1.3% |
| A proxy on port 443 hands each request to port 8000 of the same service | 3.1 to 3.4% | 1.4 to 1.5% |
| TLS 1.3 through a TCP balancer, with clients 70 ms away | 3.9% | 1.8 to 1.9% |
| Each request takes five exchanges, 5 ms apart | 4.8% | one request, in the unit test |

**Cause.** Every turn after a pause of 2 ms, or 50 ms on a new connection, counted as a request, and all went into one account.

**Fix.** Two bounds need no knowledge of where requests begin (`engine/budget/alike.h`).

- The holds on any set of an instance's ports must fit the budget of the busiest of them. The service has at least as many requests as that port, leaving out [its calls to itself](a-port-called-twice.md).
  A request can be held at each port that it crosses, so those holds are shorter.
- Five sizes of request have a budget each. A request has the size of its first packet, so a handshake still pays for what follows it.

For turns no such bound exists: five exchanges 5 ms apart are the same packets as five requests. So the count is lower. Up to 8 turns with pauses of under 20 ms are one request, and so are a new connection's first 13 with pauses
of under 1 s.

**What we weighed and dropped.** Making all holds fit the budget of the held request's size, as for ports, would also bound requests whose turns differ in size. But the commonest size then takes the whole budget, and pings would starve the real requests.
Dividing 2% evenly among a service's ports needs no change in the kernel, but halves the budget of every service with a metrics port.

The first build didn't load. A chain of BPF calls may use 512 bytes of stack, and it used 560. The next used exactly 512, which a new kernel takes, but Linux 6.1 rounds each function up to 32 bytes. So the trial's inputs are in a per-CPU map. We had no 6.1 to try it on.

**Cost.** A saturated connection earns an eighth of its requests, where it earned a third. These are the shares of all calls on the two meshes of [holds at the caller](holds-at-the-caller.md), after that deletion:

| pause that ends a request | 15 minutes | 1 hour |
| --- | --- | --- |
| 2 ms, three turns | 69.9%, 68.7% | 83.4%, 78.5% |
| 10 ms | 68.4%, 68.0% | 83.8%, 77.1% |
| **20 ms** | 66.7%, 67.1% | 83.4%, 75.9% |
| 50 ms | 67.1%, 65.7% | 81.9%, 76.4% |

Due calls stayed at 99% after an hour. The simulator has one port and one size for each service, so it doesn't show what those bounds cost: a quiet port or size needs 50 requests a minute of its own. The first form of the bound [starved quiet ports](quiet-port-never-held.md).
An account takes 33 KB instead of 4.

**Tests.** `AlikeTest.*`, `TurnsTest.RequestsOfSeveralTurnsEarnNoMoreThanOneEach`, `TurnsTest.AHandshakeEarnsNothing`, `PacketTest.HeartbeatsPayForNoHoldOnALongerRequest`,
`PacketTest.ARequestThatCrossesTwoPortsEarnsOnceAndEachHoldLeavesRoomForTheOther`.

**Still open.** Without reading payloads, these look exactly like traffic that must be held if ordinary pools and NATS are to be mapped at all:

- A request with over 8 turns, or with pauses of over 20 ms (`KnownIssue.ARequestWithPausesOrOverEightTurnsCountsAsSeveral`).
- An upload that trickles in for over 5 s (`KnownIssue.AnUploadThatTricklesInCountsAsSeveralRequests`).
- Heartbeats of the same size as requests (`KnownIssue.HeartbeatsAsLongAsRequestsPayForHoldsOnThem`). Holds fall on both alike, so requests get about 2%, but by chance and not by count.
- Messages that wait in their sender behind a hold, by Nagle's algorithm, never reach this host while they wait. They are covered by margins, and measured in `docs/scale.md`.

**Counting lower still.** We tried it in the simulator, on the first of those meshes, for 15 minutes:

| rule | calls proved, of 519 |
| --- | --- |
| Up to 8 turns with pauses of under 20 ms are one request, as now | 355 |
| Any number of such turns | 354 |
| Any number of turns with pauses of under 1 s | 254 |

The last costs too much, and longer pauses would still escape. The second would bound requests of many quick turns at almost no cost there. But a service whose connections never pause for 20 ms would get no holds at all.

**The second rule on real protocols.** It does close that case. Requests of 24 quick exchanges were counted as 1,902 in 2,039, where the present rule counts 6,235 in 2,237.
But real clients put far more requests on a connection than the simulator does. These are the holds in `agent_bench protocols --seconds 15`, with one case added:

| client | now | any number of turns | the same, but 8 where requests overlap |
| --- | --- | --- | --- |
| HTTP, 100 a second on 8 connections | 23 | 23 | |
| PostgreSQL, likewise | 23 | 24 | |
| Redis and gRPC, 50 a second on one | 4 and 3 | 4 and 2 | |
| Redis and gRPC, 1,000 a second on one | 9 and 9 | 0 and 0 | 0 and 0 |
| HTTP, 3,000 a second on 8 | 94 | | 0 |

By arithmetic, a connection with over 290 random requests a second earns no hold under that rule. So the busiest services would never be mapped, while pauses of 20 ms would still escape. We kept neither form.
The last column probably fails because quick replies seldom let requests overlap. The real stack, whose connections are quiet, had no false edge and no failed request in 200 s of the second rule.

**Why no rule can close the others.** Take two kinds of traffic on one kept-alive connection, with the same packets at the same times: 1,200 exchanges in a minute, 50 ms apart.

1. Each is a request. This is an ordinary pool, and an agent that never holds here maps none.
2. Each 30 of them are one request, or one is a request and 29 are heartbeats.

The agent acts alike in both. In the second there are 40 requests, so a single hold on one is over 2%. One-way messages and a trickling upload make such a pair too.
A bound for every reading allows a hold only after 50 connections, and at most 5 ms on each in its whole life. That is the `connections` sensor, which an operator can choose, and which proves hardly anything of pooled traffic.
