# TCP resends a few segments on a host with an agent

State: partly fixed

**Found by** our own audit of the wire, `agent_bench audit --faults 30`, which fails on any resent segment. The receiver discards them, and no request has failed.

**What we measured,** on a crowded virtual machine, with about 98,000 requests in each run:

| run | segments resent | on a held request |
| --- | --- | --- |
| 30 kills, freezes and stops of the agent, three runs | 4, 3 and 1 | none, of 114 holds in each of the first two |
| no agent, two runs | 0 and 0 | |

We had blamed the holds. But the one resend that we traced was a probe for the tail of a 60 KB reply, 0.14 s after an agent was started and with no hold under way. Its client had been silent for 15 ms, at real-time priority.
A profile later showed the call. On a kernel with `preempt=none`, creating the two largest maps keeps a CPU for about 50 ms each, since a virtual machine must first get the memory from its host. The verifier has shorter stretches of the same kind.

**Each resend traced.** The audit now lists each resend with any hold and stall that it met. In a run of 108,148 requests at a load of 76, with all four CPUs profiled, there were five, and none met a hold.
Each came while a starting agent kept one CPU in the kernel for the whole wait, of 6 to 24 ms: four in allocating a map, and one in the verifier. In the first, the other CPUs were mostly idle.
Linux wakes a real-time thread, as the audit's clients are, on its last CPU if that runs an ordinary one. Smaller maps would leave the verifier, whose work is one system call.

**Two fixes that failed,** both on a machine with a load of 25 to 75 on 32 CPUs, where the unchanged agent gave 6 and 3 resends:

| attempt | segments resent |
| --- | --- |
| Touch and free 64 MB just before, so that the faults can be interrupted. It halved the time in creating maps | 4, 2 and 2 |
| That, and load at real-time priority, so that the scheduler wakes clients elsewhere | 1 |

Neither reached zero, and the second would keep a CPU from a busy host for the whole start, so both were dropped. Some resends came with no agent on any CPU.

**Cause.** In one profile of a start, four maps kept the CPU for 11 to 80 ms each, and the verifier's table for 11 ms, nearly all of it in clearing new pages.

**Fix.** `RunWithDetour` watches the loading thread with two others. One shares its CPU and wakes every 0.25 ms. If it misses three turns, the other raises the loader to real-time priority, and the scheduler then moves waiting threads elsewhere.
The first lowers it again as soon as it runs, so the loader outranks others only while they couldn't run anyway.
The unchanged audit then passed twice, with no resend in 115,430 and 130,982 requests, at loads of over 100. Just before the fix it had 3.
The test is `DetourTest.WorkThatKeepsItsCpuIsRankedFromAnotherAndThenRestored`.

**Cost.** The packaged unit allows real-time priority, which it used to forbid. A thread that is pinned to the loader's CPU still waits, as on a host with one CPU.

**Holds can do it too.** TCP probes for a lost tail after 4 to 8 ms. A hold stays under that, but not together with a late timer or a client that is short of CPU. `KnownIssue.AHeldReplyThatIsLateIsSentAgain` shows it with a late timer.
Any delay has this effect. We tried dropping the probe as it leaves, while its flow is held. With timers stalled, three of ten held replies drew one, with or without that.
The client then got no second copy, but the sender still counted a resend, and a failed one. It can't help once the reply has left the line, and the agent would have dropped packets, so we took it out. A client whose reply was resent gets no hold for 200 requests.

**The tests that avoid it.** The traffic tests run at 1,500 connections a second again. The other two stay as they are: starved clients are audited with one request a connection, and probes are off on the TUN wire.
Linux resends there with no hold, so they can't require zero. Two audits of starved, kept-alive clients with the default sensor had 190 and 111 resends in about 55,000 requests each, and none on any of their 50 held requests.
At that rate one audit in about 15 would fail by chance. After the fix we turned probes on again on the TUN wire. Two of about 20 runs failed, with 2 and 203 probes, on a CPU that others used too. No agent starts during that traffic, so they are off again.
[Holds on replies](../reply-holds.md) has the earlier counts.
`AgentProcessTest.NoHoldByItselfDrawsARetransmissionOnAConnectionThatStaysOpen` audits those clients with the default sensor. It fails if a hold that ended on time left its client no moment to acknowledge before the resend.

**Why the TUN test draws probes.** We turned them on, and had a real-time thread take the test's CPU for 12 ms about 14 times a second, with other load on that CPU too.
No run had more resends than tail-loss probes.

| TUN wire | runs with a resend |
| --- | --- |
| As it is | 7 of 8 |
| Its relay outranks that thread | 7 of 8 |
| That, and both ends acknowledge at once (`quickack`) | 1 of 7 |

So the relay is not the only cause. The client's kernel also puts off an acknowledgement until the stalled client reads. Even the last row is not zero, and it no longer tests holds against delayed acknowledgements, so we kept neither change.
A wire with no thread needs an IP tunnel, which our kernel lacks, or a BPF program of the test's own, which we didn't build. The tests that allow no resend still need a CPU to themselves.

**Related, and also open.**

- Before Linux 6.6 the agent must add a clsact qdisc to each interface, and the kernel drops what is leaving meanwhile. That is measured below.
- If another tool replaces a lane's queue in the instant between the agent's two steps of building it, the agent exits with that error, before it has touched any traffic.
- One segment in 1,197 holds was once reordered. None was in 15 runs with real protocols, with 694 holds, nor in the audits above.

**It can fail CI.** `PulsesKeepEveryPromiseThroughKillsFreezesAndRestarts` failed once on dff81b35, with three resends within 16 µs of each other, of 51,681 requests. None had been held, and a CPU had stalled for under 2 ms of their 5 ms waits.
It had passed half an hour earlier, on e40c65b6.

**That failure, traced.** A real-time thread that takes about half of the audit's CPU, in bursts of under 0.5 ms, gave the same picture in three of four runs: an unheld request, a wait of 7 to 10 ms, and a stall of 1 to 2 ms. Stalls of up to 4 ms without that load gave none.
We printed the packets of one. It came **41 s before any agent had started:**

| ms | segment |
| --- | --- |
| 0 to 0.3 | A 60 KB reply leaves in five parts. This machine's TCP is BBR, which paces them, so the server has closed before the last, and its FIN rides on it |
| 10.0 | The server probes for that tail. Linux acknowledges a FIN only when the client closes, and the client's thread is behind its 23 siblings |
| 12.0 | The client closes |

The CI's own packets were not kept, so that it had this cause is an inference. The agent's part is that each start makes such a queue of clients: two stalls of about 40 ms and two of 10 ms, each followed by up to 70 ms of catching up.
`perf` puts nearly all of it in clearing pages that the host must first supply.

| attempt to shorten the stalls | longest, in ms | all stalls in 28 s |
| --- | --- | --- |
| none | 46 | 495 |
| Make 56 MiB of small maps first, and free them | 52 | 703 |
| The same, and wait 150 ms | 48 | 636 |
| Make twice as many and free every other, so that they can't merge | 46 | 553 |

All were dropped.

So the test was wrong to lay every resend at the agent's door. An audit on one CPU now counts this one kind apart: a segment with data and a FIN, on a connection with no hold, whose client has not yet closed. Its first copy is in the client's capture, so the agent didn't keep it.
Any other resend still fails, and so does this kind on a held request or with several CPUs. The stall itself is `KnownIssue.AStartingAgentKeepsAPinnedThreadWaiting`.

**The two large maps are now made in pieces.** We had thought that the flows would need a table of our own, but a map of maps does it. A real-time probe on the loader's CPU saw these stalls, in five loads each:

| maps | longest stalls, in ms |
| --- | --- |
| whole | two of 39 to 49, and two of 10 to 13 |
| every large one cut to a 32nd, as a bound on what pieces can give | 3 to 13, in the verifier |
| as built, on 32 CPUs; by `strace`, in three loads on a crowded machine | 12 to 22, for the four pieces of flows or another map |

So pieces remove the two longest, and no further pieces can reach 5 ms, since the verifier's tables are cleared in one system call. The known issue stays.
Hosts with many CPUs get fewer pieces of flows, and one above 64, because each CPU sets entries of each piece aside. Each packet pays for up to two more lookups in an array. `Start.NoMapThatIsMadeWholeIsLarge` keeps any other map to the 4 MiB of the largest that is left.

**Adding clsact on Linux 6.1.** Our kernel loses nothing by it, so we emulated Debian 12's, with datagrams leaving a veth. Each cell has three runs, of 300 to 600 datagrams.

| datagrams lost | no queue | an idle queue | a queue with a backlog |
| --- | --- | --- | --- |
| nothing is added | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| clsact is added, as by a starting agent | 3, 1, 1 | 1, 1, 1 | 155, 7, 220 |
| an `ingress` qdisc instead | 0, 2, 0 | 2, 2, 0 | 97, 137, 0 |
| clsact was added before the interface came up | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

So the only cure must come before the traffic, and an agent that is installed on a running host can't apply it. The manual tells operators of it. We ship no rule that does it at boot, since clsact keeps other tools from adding an `ingress` qdisc, even where no agent watches.
The emulated machine of the tests lacks that module. So `KnownIssue.FiltersNeedANewQdiscOnAnInterfaceThatIsUp` shows the cause, and not the loss.

**The traffic tests failed now and then, and they were wrong.** Earlier counts, on different CPUs, had shown far more probes with an agent than without. So we alternated three kinds of run on one CPU, with captures and a timer probe, while a real-time thread took that CPU for 1 to 13 ms at a time:

| 24 runs each | runs with a resend | resends |
| --- | --- | --- |
| no agent | 3 | 5 |
| an agent that holds nothing | 4 | 22 |
| an agent that holds | 4 | 8 |

Resends come in bursts, so their sums mislead. We read the first two of each run, and each came in a stall or within about a millisecond after one. Linux doesn't acknowledge the end of a reply until its client runs, and the server probes after 4 ms. These runs can't rule out that the agent's own use of the CPU makes a burst longer.
In 72 runs without that thread there was one resend, with no stall, as the load was ending. The thread that ends the clients had ordinary priority, and may have kept them waiting for the process's memory. It now outranks them.

`ResendWatch` replaces the count of zero. It lets a resend pass only if it was a tail-loss probe, its first copy had reached the client, and a thread of the client's priority was seen to wait for the CPU. It also fails on any segment out of order, which the count did not. `ResendWatchTest` shows that it catches one lost segment, and late acknowledgements.
Its first form watched at the highest priority, and allowed twice a stall's length for catching up. That failed 3 of 80 cases beside the real-time thread, since the clients' queue can last longer.
The present form failed 1 of 44 there, at a load of over 200, by one resend of 49. That one was not traced, and 302 more cases beside such a thread all passed.

**A second cause, which that form couldn't see.** One CPU counts the kernel's ticks for all. While it stalls, TCP's timers are set from a stale count and run short, though the test's own CPU is well.
At a load of over 300 the tick was up to 8 ms late, for about 0.08% of the time. That the one failure had this cause is a guess. `ResendWatch` now measures late ticks too.

**It also excused too much.** Its probe slept for 1 ms, so a stall of 0.25 ms had to excuse a held reply's resend. It now sleeps for 0.2 ms, and finds each hold by a capture of the line.
Stalls must cover all of the sender's wait beyond 2.75 ms of hold, less 0.6 ms, up to 4 ms or half of a long wait. `ResendByStall.*` shows both. Beside the real-time thread, 87 cases of 87 then passed.

**Starts and stops beside real servers.** `StartsAndStopsTest` starts five agents, and stops or kills each, beside Node and PostgreSQL that list the interfaces for every connection. No request may take over 2 s, unless the machine paused. The load has a CPU that no agent uses, and `ResendWatch` has no excuse for a reply's FIN. Its control has no agent.
Beside other labs, requests timed out in 4 of 28 runs with agents and in 3 of 28 controls, which are a third as long. A listing in an empty namespace then took up to 3.8 s too. So the test runs with the timed ones, after those that make interfaces.
It was still wrong to lay that wait to the agent. `LockWatch` now finds when a listing is stuck while none of the test's agents waits for RCU, which is where a holder of the lock spends its time. A failure passes only if that took over half of its 2 s, or the machine paused within them.
Beside other labs, ten runs of ten then passed. The first had eleven failures, and others had kept the lock for over 1.9 s of each. An agent that kept the lock for a second in some other way would pass too.

**The audit on one CPU failed again, on connections that stay open.** `KeepsItsPromisesOnTheWireThroughFaults` failed three times. The two failures that we saw had 40 to 66 resends and no hold among them, and their packets were not kept.
It then failed in 1 of 52 runs on a crowded machine. That resend was a probe for the tail of a 60 KB reply, 61 ms into the load, while the first agent had barely started. Its client had not run for 5 ms, and so had not acknowledged it.

| Beside the audit, on its CPU | Resends in each run |
| --- | --- |
| A real-time thread takes 50 ms in each second, 5 ms in 55, or a quarter in short bursts | 0 in all six |
| The clients have only 400 ports | 0, 0 |
| A real-time thread takes two thirds, or three quarters, in short bursts | 21, and 569 |
| The same, with **no agent** | 108, and 24 |

So resends come by the dozen once the CPU is too slow for the clients' queue. That the first failures had this cause is an inference. In the run with 569, each had its duplicate reported by the client, so none was of a lost packet.
*Wrong guesses:* long stalls, a reused port that confused the audit, and the new count of open requests in BPF, which this test's plan never turns on.

The excuse for a reply's FIN was one case of a rule that the audit now applies whole. It reads the clients' acknowledgements at their end of the wire. If a reply's first copy had come and was not yet acknowledged, the agent's host had nothing to lose or keep.
Otherwise the host had the acknowledgement, or a client's own segment. It is then blamed unless the resend followed within 1.5 ms, or a stall took half of the wait. Any resend beside a hold still fails, and so does any with several CPUs.
With a firewall that dropped one request, or one acknowledgement in 10,000, the test failed in four runs of four. It no longer notices an agent that only starves the clients of their CPU, which it couldn't tell from a slow machine.
It then passed 12 runs of 12 on a crowded machine, and 23 of 23 beside a real-time thread that took 9 to 60% of its CPU. With two thirds taken it passed 3 of 5.
One of those failures had 182 excused resends and one of a held reply, beside a stall of 4.6 ms, which is the known issue. In the other, a hold overran and the agent rested for longer than the test waits.

**`LockWatch` stays.** Beside other labs, others kept the lock for 2.2 and 4.8 s in 2 of 12 runs of `StartsAndStopsTest`, and only those runs had failed requests. A control would have to keep the whole machine's lock for seconds, so it still has none.
