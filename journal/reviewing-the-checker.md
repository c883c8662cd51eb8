# An independent review of the fault checker

## The problem

The people who changed the system had also changed the checker's rules, five times ([the record](checking-the-new-holds.md)). Of its last 26 runs,
five lost captured packets and two ended in a crash of the checker. UDP, an upgrade and a removal had never been run under faults.
This review was made by someone who wrote none of the system. Each promise was read against the code that checks it.

## The five changes

| change | as strict? | what it is now |
| --- | --- | --- |
| After every controller and etcd member is erased, one must say that the map is lost | Yes, and stricter. The old rule accepted a cluster that began again at version 1 | Unchanged |
| Only cutting off every detector has to stop holds | **No.** With one site's detectors cut off, a leader that neither paused nor moved the hosts would have passed. The schedule no longer drew that fault, either | It is drawn again. After 5 s the site must not hold, unless the status around that hold shows another site's detectors with more hosts than their own. The status must name the site or show that takeover |
| A call between two containers has a record from each end | Yes. Both are required, and a third is a breach | Unchanged |
| Aiming counts a client's calls when they arrive | Yes. It counts the same calls, later | Unchanged |
| A short pause behind a held packet is part of that hold | **No.** The allowance was said to be gone, but an older one remained. Any hold within 500 µs of a release was merged with it, and its own length was never judged | The agent no longer pauses, and the audit merges nothing |

Two later changes were reviewed as they came. A packet that ends a hold is not counted as held if the release follows within 250 µs; that is the time that the
kernel takes over it. And the logs now count behind a held message only as many as left the delay line with it. We feared that this would hide replies that
wait in the sender's socket, but those do leave with it, and the breach below was found with the cap in place.

## What was not checked at all

| promise | the gap | the check now | broken build |
| --- | --- | --- | --- |
| A failed injector strands and drops nothing | A held packet that was never released was skipped, as if the capture had ended first | It is a breach. For TCP the resent segment shows as a long hold | `stranded-datagrams`, `stranded-packets` |
| A complete span misses nothing | Only connections were compared with the wire. On pooled connections and UDP, any number of requests could have been missing | The count of inbound requests must lie between what the wire surely had and what it may have had | `requests-lost` |
| The budget, on UDP | The stand-in had no UDP | Two services take datagrams: one from a new socket for each call, and one from shared sockets | `free-datagrams` |
| An edge goes only after a day of complete records | Only that nothing went sooner | See below | `gaps-count-as-silence` |
| Records, versions and edges survive an upgrade | It was run without faults | Nine storms each begin by upgrading some nodes, in the changelog's order. An old disk then brings 0.2.0's files back. Spans that were complete before must be so at the end | `old-records-lost` |
| Holds stop without detectors | The second row above | | `unread-site` |
| A version never changes | Commands now build a map from its changes, and the readers asked only for whole maps | Both ways must give the same digest | none of its own |

The first upgrade run reported aiming 29 times, all by 0.2.0's agents, which made no such promise. That one rule now starts at a host's upgrade.

**Seeing a removal.** No lab runs for a day. Stepping the clocks makes spans incomplete, and a setting for the length of the day would be a test flag in the product.
So `tools/broken_builds.py short-day` builds the product with two constants changed: 80 s of silence, and a review every 5 s. The run must keep every promise and remove
the call that vanishes. The checker counts the caller's complete spans, not the time. The flaw for this was missed at first, since random faults left too few gaps
in the silence. It now runs with the agents stopped for most of it.

Still not checked under faults: that every overrun is counted, and who pays for a reply that stays within its host, about one hold in ten. The wire can't tell the
two ends apart there, so such holds count only against the host's 2%.

## The checker's own faults

**Lost packets.** The capture had a buffer of 64 MiB, which looked like a minute of traffic. But libpcap cuts it into 256 blocks, and the kernel closes a block
every 20 ms however empty it is. So the buffer held 5 s. A block now lives for 250 ms. That is from reading; no capture has lost a packet since.

**The crash in gRPC.** An earlier search looked for something of ours that was freed too early. We tried the other guess, that gRPC 1.51 reuses a keepalive
timer's closure while a stalled thread still has it queued. A small client with 80 channels pinged a server that was frozen at random, so that answers and timeouts raced.
A signal put the client's timer thread to sleep.

| ping every | the thread stalls for up to | result |
| --- | --- | --- |
| 10 ms | 60, 60 and 100 ms | A jump to a bad address, as in the checker, after 60, 30 and 14 s |
| 10 ms | 3 ms | No crash in 240 s |
| 10 ms | never | None in 60 s |
| 500 ms | 60 ms | None in 60 s |

So it takes one thread that waits longer than the period of the pings, which is 1 s in the product. The checker now starts gRPC's threads at real-time priority.
Turning pings off was no option, since the witnesses time a failover with the product's own client. A starved node can crash in the same way, and is then restarted.

**Slow judging.** `powl` was blamed, but the larger waste was that each claim was computed again in each version. With doubles, and each claim once, 30 versions of
5,000 claims take 3.0 s of CPU instead of 36.6 s. The two changes were not timed apart, and the full-size run was not judged again.

## What it found in the system

The workload first had only 3 to 11 requests a run that waited behind a held one. With bursts on a multiplexed connection, and handshakes within a host, it has about 80.

| found by | fault | outcome |
| --- | --- | --- |
| seeds 209 and 211 | One hold of 1 ms delayed 62 replies, 2.6% of the service's log. The held packet still counted against its socket, so Linux corked the later ones where the agent could not see them | Mended: a held packet is parted from its socket |
| seed 210, containers | After a freeze of the agent, 3 connections in a complete span had the port from before NAT | Mended |
| seed 213, containers | About 190 unanswered calls to a host that was cut off kept their containers' addresses | Mended |
| seed 213, containers | After a kill, an instance began with an empty account, and passed its lower budget | Mended: it had had two accounts |
| the test suite | An etcd member with one letter changed on its disk served the wrong value, if it came back during an election | Mended |

## Tests that failed now and then

The whole suite ran four times, at load averages of 60 to 350. Three of those were in a minimal Debian 12 with only the listed packages, where `scripts/demo` passed too,
and so did the linters for scripts, Python and JavaScript.

| test | cause | outcome |
| --- | --- | --- |
| the etcd test above | The product | Mended there |
| the collectors' retention | By reading: an agent may pass over a slow collector, which then has nothing to expire | The records are made to reach it |
| the agent's audit under faults | It wanted 11 holds on requests after a fixed sleep, and once had 9 | It waits for them |
| the real stack | It found 28 of the 31 calls wanted at a load of 300, and 13 on two cores that other work shared. Less traffic did not help there, and a request then took 230 ms | **Not mended.** It needs cores of its own. Two idle cores were not tried. The other 76 tests passed on the shared two |

## Broken builds

32 of the 35 builds were judged rightly at once. In two more the breach was found, but others pushed it out of the verdict, which now lists the first of each kind.
The third was `gaps-count-as-silence`, whose edge had not been proved before the gaps began. All three were then caught.

## The runs

No seed was run twice on one build. The load average was 60 to 500.

| build | seeds | faults | outcome |
| --- | --- | --- | --- |
| before the review | 201, 202 | 130 | Kept |
| with the new checks | 203 to 205 | 240 | Kept, but for 0.2.0's aiming in the upgrade |
| with holds that end early | 206 to 208 | 405 | Kept. A first start of these, on a stale program, was stopped at once |
| with bursts in the workload | 209 to 211 | 295 | All three broke a promise: see above |
| "Part a held packet from its socket" | 212 to 215 | 316 | Seed 213 broke two: see above |
| just before the freeze | 301 to 303 | 474 | Kept, with drills and an upgrade |
| `short-day`, on two early builds | 1 | 383 | Kept, and each removed the vanished call |
| **after the freeze,** "Leave room for the longest flaw's name" | 402, 405 | 603 | Kept, with an upgrade |
| the same | 401, 403 | 109 | **No recovery in a minute.** The six promises were kept |
| the same | 404 | 0 | The checker gave up on one late answer before the first fault. It now asks again |
| **the last,** "Ask a collector again for the early spans" | 501 to 504 | 492 | Kept. Two ran in containers |

Seeds 401 and 403 failed in the same minute, at a load of 450. Members of etcd that no fault had touched kept timing out, and a replaced one took about 65 s to join.
We infer starvation, and did not prove it. The election timeout had been shortened that day, which may have added to it.

The eight runs after the freeze checked 5,550,832 logged requests, 22,349 holds (1,455 on UDP, and 979 paid for by a caller), 479 times that an agent had to stop,
1,533,780 acknowledged records, 413 claims, 475 versions and 2,288 complete spans. After one machine failed, acknowledgements resumed in 0.03 s at the median and 2.5 s at
the worst. Publishing took 0.7 s and 12 s, or 4.9 s at the worst without the two failed runs.
