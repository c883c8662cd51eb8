# What `no-wait` must know

**The problem.** `no-wait` tells an operator that a slow callee delays nobody, and it rests on no hold. In 0.6.0 an unread reply was enough. Testers (models) got the verdict for a service that waits for a callback, for one whose other worker waits for a lock, for one that waits through an unlisted balancer, and for one whose long requests wait. The tolerances were shares of the *calls*, so forgotten calls could hide any share of the *requests*.

## What must be known

The analyzer and the mapper give a call's trace only if all of these hold (`engine/depends/own_waits.h`):

1. At least 95% of the calls are ignored, and later requests have gone on while one was out. That is the old rule.
2. At least 500 requests have been sampled.
3. At most one request in 2,000 has a reply of the callee linked to its answer. At most one in 100 has such a reply in time, or has times that the records lack.
4. The requests' own waits are accounted for. A request's own calls explain a part of its time, and the rest are its gaps. Gaps end after the callee's replies, and after other inputs, no more often than chance gives.
5. All of that bounds the share of the requests that may wait at 2% or less. `why` prints the bound.

The questions then give the verdict only if no path could carry a wait:

6. No known or declared calls lead from the callee back to the caller, and the catalog doesn't declare the call as needed (`Graph::MarkCallbacks`).
7. No suspected path leads to the callee, or back from it (`Spread::FindSuspected`). The search is the one that keeps a rule.

A pair that fails 3, 4, 6 or 7 is `blocked` by `another-way`, and its row is `possible`.

## The options for the fourth

| Option | Why it lost |
| --- | --- |
| No request may be open through a call | Every handler that sleeps or works beside a forgotten call loses the verdict. With 5 ms of work and 30 calls of 20 ms a second, half of the gaps overlap a call |
| Ask the kernel what ended each sleep | A request with no call has no row, and a lock between processes has no link. It also needs a new format of records |
| Compare inputs just before a gap's end with those just after it | A client in a closed loop sends just after every answer, which would hide any wait |
| Hold the callee's replies | A callback comes before the reply, so no hold on the reply moves it. And showing absence takes thousands of holds |
| **Compare with chance** | Chosen. It needs only the messages that are recorded already |

Chance is worked out in two ways. For the callee's replies it is the share of all time that lies so soon after one, which also finds a wait that long work follows. Other requests come in bursts, so for them it is only their place within the gap.

An event loop runs a timer up to a millisecond early when an input wakes it. In Node, 102 gaps ended within 0.5 ms of a reply, where chance gave 50. That follows every kind of input alike, so the kind that shows the least of it sets an allowance for all.

## What failed

- The first bound used a lag of 2 ms for both kinds of input. Two Python handlers that slept for 5 ms never got the verdict: 182 gaps ended after another request, where chance gave 116. The load's own pace did that. At 0.5 ms the counts were 42 and 33. So other inputs are bounded at 0.5 ms, and replies at 1 ms.
- Replies with an unknown witness were first tested apart, as rare ones. But a reply gets that witness *because* a timer's answer followed it, so Node always failed. Only replies with no row are tested apart now.

## The cost

Of six plain scenes in Python and Node that had the verdict, all keep it. It comes after 36 to 64 s, where it took 36. Two Node scenes that sleep on a timer have no verdict under either rule, since 7% of their replies have an unknown witness. A scene in which 3% of the requests wait had the verdict for a while, and now never has it.

In 20 simulated minutes, 12 of the 15 ignored calls keep their traces: all nine of `traps`, `wait-traps` and `demo`, and three of six in a generated mesh of 300 services. The three that are lost are of one service, which makes dozens of calls for each request. The bank was not run.

## What is left

The bound covers only waits that end promptly after a recorded message. A request that polls for the result, or hears of it from a server outside the catalog, is not seen to wait. Nor is [one that blocks in its own call to another server](bugs/no-wait-while-requests-block-in-redis.md), or a wait that is shorter than the request's own parallel call.
