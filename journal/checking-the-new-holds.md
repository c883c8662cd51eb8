# Checking the promises on the new agent, engine and shards

## The problem

The checker judged the budget from packet captures. That was enough while every hold was on a new connection and the callee paid. Now a
caller may pay for a hold on its own call, and the wire doesn't say which service made the call, or for which request. So three things
were unchecked: a caller's 2%, aiming at one client, and an exempt service's own calls. Claims of `waits` were not recomputed, and the
workload had no pooled, multiplexed or container traffic.

## Choices

| question | options | choice |
| --- | --- | --- |
| Judging by the applications' logs | From their timings alone: count calls that spent 1 ms on their way. Built, and removed. On the busy test machine 2 to 14% of calls were that slow with no hold, against 0.3% that were held | The capture says which packet was held. The logs say whose call it was, for which request, what waited behind it, and how many requests there were. Logs and wire agreed on the count of requests to 0.1% |
| "2% over time" for one client | The share over a whole run would let a callee save up for an hour and then hold every call | No stretch may have eight holds more than 2%. The agent's credit allows five, and some may queue behind the last |
| Making a broken build meet its fault | Pinned seeds, which drew other faults after each change of the schedule. And in a storm, some other fault had usually stopped the holds already | Named drills: one kind of fault, in every site at once |

## What it found in the system

**A container's connection was recorded under the wrong name,** 3 times in 114,000 and then 9 in 150,000. The records have only hashes, so we
searched all addresses and ports for them. There were two causes. The agent could read a SYN's event before the SYN had crossed NAT; it now
waits until the event is 2 ms old. And for calls within a host, the LRU map of translations could keep one of an earlier connection's two
entries, so that a new connection from the same port wrote neither; a new connection now always writes both. The next four runs had none,
and then one call in about a million still had its container's address. That was at about the time of a cut, and we don't know what kept
its SYN. The record is now renamed when the handshake ends, which needs no timing.

**A 200 µs pause could delay a request that the budget had not covered.** Packets follow a held one for 5 ms, and pause if they might
overtake on another CPU. The checker reported "3 requests held twice". Our first answer was wrong: the total was far under 5 ms, so we
taught the audit to allow the pause. Then a run had one hold over 2%. Its history was not kept, but a pause can fall on the next request, and is
charged only afterwards. Both had one cause: the peer had already acknowledged everything, so there was nothing to overtake. The agent now stops following
at that acknowledgement, and the allowance is gone from the audit.

**`bench ingest --hosts 1000 --fault kill` failed its read back.** With `--rate 1e6` and logging we saw 57 reads miss their 2 s limit, in
all three sites, until both holders of one batch did. No data was lost. The short limit is only for moving on to another copy, and pings
find a dead collector, so a second pass now waits 20 s. The command then read back all 289 million records, but on a machine half as
busy, so that doesn't prove the cure. At the default rate the busy machine could not keep up with the sending. The run that passed aborted in
the allocator as it exited, so `ripplemesh` now ends without exit handlers, as `ripplemap` does.

## Where the checker was wrong

| it reported | why that was wrong | what it asks now |
| --- | --- | --- |
| No recovery after every controller and etcd member was erased, in all of the first five runs | It expected a healthy, empty cluster, which would serve version 1 again | A controller must say that the map is lost. The HTTPS readers go on through the loss and the restore, and the settings must come back too |
| Holds 6.5 to 7.9 s after a site's detectors were cut from its collectors | The site paused within 2 s. After 6 s detectors in other sites took over its hosts, and holds rightly began again | The 5 s limit applies when every detector is cut off, and the faults now cut them all |
| Calls between two containers of one host that the wire lacked | The tap didn't watch the veths | It expects a record from each end |
| Aiming, by 8.5 holds, just after a client's host came back from a cut (seed 32) | It counted calls when they began, and those that began in the cut arrived after it. We inferred that from the times, as the logs were not kept | It counts them when they arrive, with the same limit |

## Broken builds

All 28 are caught, but six were missed at first:

- A caller that pays nothing stayed under 2%, because plans ask for few holds on calls. The flaw now ignores the plan's share too.
- Removal after 15 s of silence removed nothing in a minute. The flaw now removes at every review.
- Clearing the policy in the head at a takeover changed no answer. The flaw is now a restore that drops the budgets.
- No threshold published true claims early, and no false ones. It is caught as "below the threshold", and a new flaw publishes false claims. Those were hidden
  behind other breaches, so a verdict now lists them first.
- Without `fdatasync` the first breaches say "0 copies", where the pattern wanted "is missing".

## The runs

| build | runs | faults | outcome |
| --- | --- | --- | --- |
| before any change | 3 | 272 | only the wrong recovery check failed |
| with logs and the new workload | 2 | 64 | the same, and container records differed from the wire |
| with drills | 4 | 374 | only the wrong check on detectors failed |
| containers, while tracing the names; and the detectors' drill | 5 | 100 | wrong names, and requests held twice. The drill passed twice |
| after the first two mends of the names | 3 | 373 | passed |
| after the mend of the pause | 3 | 229 | one wrong name, and the wrong report of aiming |
| final | 26 | 1,383 | 18 passed, with 946 faults. See below for the rest |

The final runs met a load average of up to 350, and no fault run was repeated.

- Seeds 111, 112, 115, 116 and 119 failed because their captures lost from 1 to 21,116 packets a host. Seed 111 also reported 0.209% held under a
  budget of 0.2%, from the wire's short count; its logs gave 0.199%.
- With seeds 117 and 118 the checker died without a verdict. The kernel logged two faults in gRPC's timer thread then, like the crash in
  [the earlier entry](checking-the-promises.md), though these ran above normal priority.
- Seed 32 reported aiming again, now on the multiplexed connection: 8.1 holds over 2%. The logs had six calls beginning within one hold of 1 ms, and
  the wire saw at most two arrive. The others were probably still on their way and never waited, but we can't show it. The check is unchanged.
- The upgrade failed on this build: a 0.2.0 controller answered a read with "the stored map is in format 3". The upgrade steps and the lab now replace
  all controllers together. That run kept all 6 edges and failed no call.
- All 19 inputs that 0.2.0 got wrong passed at the start. On the final build 18 did. The one with a handshake before each request lacked one true edge
  after 7 minutes, and had no false one. A second try passed. The miss is not traced.

Simulating `meshes/churn.json` for 25.5 hours with seed 7 removed five vanished calls, each after 87,010 s, and no true edge. The sixth came back.
The first upgrade from 0.2.0 on the checker's mesh took 103 s, kept all 8 edges, and failed no call.

Not done: UDP under cluster faults, and faults during an upgrade. `HoldsDrawNoRetransmissionFromClientsThatWaitForACpu` in `tests/agent`
failed 4 times of 6 with the mend of the pause and 5 of 6 without it, with four copies running at once. That is not traced.

## What the first 24 runs looked at

These are from 24 runs of 120 to 300 s on one build, up to nine at once on a virtual machine with 32 AMD EPYC cores and Linux 7.3. Each has about
1,400 requests a second. Together they had 1,383 faults.

- 18 runs, with 946 faults, passed the checker, though 72 holds broke the 5 ms limit during stalls. The table counts only those.
- Five runs failed because their packet captures lost packets. Two more, not counted, ended when the checker itself crashed in gRPC.
- One run reported aiming on a multiplexed connection, by 8.1 holds against a limit of 8. The logs counted six calls in one hold, and the
  wire at most two. This is not resolved.

| checked | count |
| --- | --- |
| requests in the services' logs | 5,929,485 |
| holds, and those that a caller paid for | 20,520 and 2,051 |
| holds over 5 ms, each during a stall of the machine | 72 |
| times that an agent had to stop holding | 487 |
| acknowledged records read back | 1,483,820 |
| claims recomputed; none was false | 785 |
| versions, and reads of them | 713 and 46,319 |
| complete spans matched to the wire | 3,220 |

Each of the 28 flaws in `tools/broken_builds.py` has been caught.

## The input with a handshake before each request

It once gave no verdict in seven minutes, and once lacked a true edge. The first is how it works: it waits 420 s for a false edge before it judges, so any limit of seven minutes ends it first.
In ten runs that we watched, the two true edges took 39 to 64 s and 73 to 133 s, and two more runs of the whole input passed.

The miss comes back when the lab shares one core with six busy loops, much as it did at a load average of 350. Its one client waits for each answer, so the traffic fell to 10 requests a second. That earns a hold every 5 s,
while the waits for the core are longer than a hold. Nothing was proved in 300 s, and both calls were listed as seen. We changed nothing, since the budget is the limit.
