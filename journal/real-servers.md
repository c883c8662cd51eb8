# What real servers taught the engine

## The problem

The engine grew up on stand-in services that answer, close and call within a fraction of a millisecond. We ran it on the
[real stack](../docs/internals/mesh.md#real-software) with applications written in the usual way. In 15 minutes it found 15 of 21 calls, and
published one false edge. To find the causes we saved the collectors' records and replayed them through the analyzer and mapper.

Every run in the next section shared 32 cores with other work, at load averages of 60 to 400. That widened all lags, and stalled the machine several times, for up to 40 s.

## What was wrong

| seen | cause | change |
| --- | --- | --- |
| `gateway calls cart`, false, at 390 s | HAProxy relays a reply, and its client's connection ends, before it closes its own call: in 99% of 4,569 calls, by a median of 34 µs. The check for a neighbour's answer began at the call's close, and never saw it | It begins when the reply was ready. On the same records the false edge is gone, with no true one lost |
| HAProxy's own calls were not even tested | nginx reaches it at 127.0.0.1, and reply rules named only the catalog's addresses. With no reply trial, its client was never shown to close promptly | Rules name loopback too. Both calls were then proved within 180 s |
| Requests from the same host were left out | A client had to close within 250 µs of the reply. Python took 0.7, 1.4 and 3.4 ms (10th, 50th and 90th percentiles) to close after a Node.js reply | A lingering client widens the time in which a call may be its own |
| `orders → inventory`, true, was being refuted | Its database connection closes when the request ends, 41 ms after the first reply, and looked like a way back to a neighbour | It counts as one only if the host takes pooled connections |
| After a stall, no run gained an edge | Requests that stayed open for a span were taken for pools, for an hour | A pool is remembered for as long as it was seen, from a minute to an hour |

## How much was the overloaded machine

Those runs ended at 12 to 14 calls, and we blamed three causes in the engine. The same engine (38c9705), on cores that it had to itself, found 16 calls in 150 s, 19 in
270 s and 20 in 660 s. Two of the causes were only slow. That run's cores were taken by real-time work in its last minutes, and the shop collapsed, so it says nothing about errors.

| engine | cores | calls found, of 21 |
| --- | --- | --- |
| 38c9705 | 8, otherwise idle | 19 at 270 s, 20 at 900 s |
| 38c9705 | 4, with 4 busy loops | 4 at 300 s and 5 at 660 s; in another run 6 at 300 and 420 s |
| with tracing back from answers | 4 | 17 at 270 s, 18 at 570 s; paused for half of the time, 18 at 900 s |
| the same | 4, with 4 busy loops | 6 at 270 s, 9 at 570 s |
| 5e7ed87, which traces past connections that are kept open | 4 | 17 at 300 s, 20 at 540 and 900 s |
| the same | 4, with 4 busy loops | 8 at 300 s, 10 at 900 s |

No run had a false claim. The lags, in ms at the 10th, 50th and 90th percentiles, of unmarked requests that overlapped no other of their service:

| call | after | idle cores | with 4 busy loops |
| --- | --- | --- | --- |
| `auth → users-db` | its arrival | 1.0, 1.3, 2.8 | 1.0, 2.4, 6.2 |
| `cart → pricing` | its arrival | 1.2, 1.8, 5.0 | 1.5, 5.0, 11.6 |
| `storefront → catalog` | its arrival | 2.5, 3.3, 6.6 | 4.3, 7.5, 13.1 |
| `orders → inventory` | its arrival | 7.2, 9.9, 17.0 | 13.4, 18.8, 30.0 |
| `orders → payments` | the end of the call to `inventory` | 1.5, 2.1, 4.8 | 2.3, 6.9, 12.2 |
| `payments → mailer` | the end of its own request | −0.3, 0.4, 2.6 | −1.8, 2.8, 10.3 |

## What is left

- **Saturated cores** have [a page of their own](saturated-cores.md).
- **Calls after an open database connection.** `orders` queries, then calls `inventory`, and no record shows when the query was answered. That call, the one after it and
  `payments → mailer`, which comes after the answer, are the last three to be proved. [Records of kept-alive requests](kept-alive-and-udp-calls.md) would show that moment.
- **A caller with only kept-alive requests.** `search` got 33 new connections in 12 minutes, and can't be marked.

Allowing wider sharp lag laws helped a little on five recordings from the overloaded machine, with no false edge. It was not tried on simulated meshes then.

| widest sharp law | calls found in each recording |
| --- | --- |
| 3 ms | 15, 11, 7, 3, 4 |
| 4.6 ms | 15, 12, 8, 4, 5 |
| 6 ms | 16, 12, 8, 4, 5 |

## The lab's truth

The stack is described by a mesh file, so the mesh tool's scorer judges it, `reaches` and `precedes` included. Nothing checks that file
against the applications except the runs themselves: a call left out of it would show as a false claim.
