# Running on real machines

## The problem

The first run of the checker on 14 machines failed twice. Nodes whose clocks had been set back never reconnected, and a
host whose clock jumped 7 s forward showed 34 holds over the 2% budget. The checker also could not have followed a large
run: its watcher read every record of every host into memory, and its capture filter named each port.

## The 34 holds were the tap's error

The kernel's budget counts the last 60 s by a steady clock. The tap stamped packets with the time of day, so for a minute
after the jump its "60 s" were 53. Holds bunch, and a budget that is spent in full is often over 2% in a shorter window.

Blaming the checker is the easy answer, so it was tested twice.

| test | the step counted as time | a clock that never steps |
| --- | --- | --- |
| The injector's own budget code, spent in full, through the audit, with a step of 7 s | 63 of 990 holds over | 0 |
| Both taps at once on three real hosts, each stepped by +7, -7, -1.5 and +1.5 s | 39, all on one host | 0 |

We could instead have made the agent hold nothing for a minute after any step. That would have satisfied the old tap going
forward, but the promise is about 60 real seconds, and it had been kept. The new tap is stricter in one way: a span that a step
cut short or skipped must not be sealed whole. A clock that goes back passes through a span twice, so each whole piece must
match a pass of its own.

## A clock set back

A node exits after a step back of over 2 s. That had only a unit test, and `machines start` would not have restarted it.
Now it does. On real machines, steps of an hour, a minute and 7 s caused 15 restarts, and the status was clean within 5 s of each.
A collector that came back empty afterwards was caught up in 2 s, which is what had failed before. Steps of 1.5 s restarted nothing
and showed in no status. That gRPC's timers are the cause is still inferred: the exit cures it whatever the cause.

## Making the checker fit

| part | before | now |
| --- | --- | --- |
| Comparing records with the wire | The watcher read all hosts' records, and both lists went into the history | Each host reads its own and writes only the differences. Its results for 600 s pack into about 0.1 MB |
| Maps in the history | Whole | Without the parts that no check reads |
| Edges that must survive a version | Each edge sought in a list | A set |

## What failed on the way

- **Getting machines.** Two requests for three machines were refused for lack of capacity, and a later one for eleven more gave
  seven. We stopped there, at ten. So there was no run on 200 machines, and no destroyed machine could be replaced: in the runs with the checker
  a lost collector is one whose disk was emptied.
- **Emulated machines, to step a clock locally.** Two guests under software emulation showed the restart working, but the host guest
  could not keep up with 110 connections a second. Its agent refused to mark, rightly. A build without that refusal was given no trials, so
  the budget was not tested there.
- **The fault run first failed on evidence.** Two true claims rested on a new bet, `TOGETHER`, for which the checker had no formula. It
  was given one, and the same history was judged again. A unit test now fails for any bet without a formula.
- **Scale-out with each collector capped at a tenth of a core,** so that 24 could saturate on six machines. Three stored 2.8 to 2.9 million
  records a second. With 24, the senders saw 5 to 6 million while the cap lasted, with over 1,000 failovers each and acknowledgements after 14 s.
  They had been using 2.0 of their 2.4 cores at 1.5 million a second, so fixed costs probably took the cap, and agents that moved on and sent again did the
  rest. No record was lost. It says little about collectors with whole cores, but it shows that overload feeds on itself. We measured CPU for
  each record at a load in proportion instead.
- **Adding up senders' rates** gave 32 million a second when the collectors had stored 27 million: the senders' periods did not
  overlap in full. `bench ingest` now takes a start time, and reports the collectors' own count.

## Earlier runs

On 30 machines of 2 cores at 09fb9cd, 120 services on 21 hosts at 3,500 connections a second gave 23 of 154 due calls in 420 s (14.9%),
against 20.1% to 21.4% in the simulator of that commit, and none false. A collector's machine was destroyed and a site cut off for 45 s, and all 1,442,614
connections were read back. 4 of 19,667 holds lasted over 5 ms. With one core for each host it was 44 of 18,337, up to 31 ms.

## From 10 machines to 210

The low recall of the ten-machine runs has [its own page](uneven-round-trips.md). Later we got 210 machines, by adding to a cluster that we held, in steps of 6, 39, 11 and 152.

**The status named only five hosts.** The first run on 30 machines failed one check: a site of eight hosts was cut off, and the status said "h5, h6, h7, h11, h13 and 4 more". No lab run has sites that
large. We could have let the checker accept the count, but an operator could not learn the other names either, so the status now lists them all (a56c31d). Every other check of that run passed.

**Recall on 30 machines was 28 of 139, against 60 simulated,** with hosts of 2 cores.

| guess | test | result |
| --- | --- | --- |
| The checker changes the catalog every second, and each change reopens every shut door | the simulator, doing so in every round | Wrong: 59 and 58, against 61 and 59 |
| Processes wake late, or connect faster on a TUN device (25 µs apart, against 55) | the simulator with each, and both | Wrong: 58 to 60 |
| The checker's tap and stall probe load the hosts | two runs side by side, on different machines | Partly: 13 calls at 180 s with it, 20 without. Jitter's 90th percentile was 1.3 ms against 0.9 |
| Jitter | the simulator at `--jitter-ms` 1.5, 2.2 and 3.5 | Partly: 54, 46 and 29. The measured jitter was like 2.2 |
| Refusals | the agents' logs | Partly: the busiest refused for 699 of 900 s, and two more for 3 minutes |

So we ran it again, with 4 cores for the busy hosts: no agent refused, every check passed, and it found 39. The jitter was still like 2.2, for which the simulator gives 46 without the eight faults.

**On 210 machines** we set the simulator's jitter from the measured 90th percentile, before looking at the real curve. Due recall:

| | 60 s | 120 s | 180 s | 300 s | 600 s | 900 s |
| --- | --- | --- | --- | --- | --- | --- |
| real | 1.0% | 3.5% | 6.5% | 9.5% | 17.0% | 21.7% |
| simulated, `--cloud --jitter-ms 3.5` | 1.3% | 3.7% | 5.9% | 10.9% | 24.0% | 31.5% |
| simulated, `--cloud` | 4.9% | 14.7% | 24.6% | 36.2% | 54.3% | 63.2% |

The curves part after 300 s. The real run had its faults then, and refusals, and a leader that was short of cores; their shares are unknown. The real jitter is also heavier in the tail, and comes in spells on the busy hosts, so this is a fit of one number and no more. Recording each request's own arrival and answer would take the network out of
every lag, and is the next step for networks like this one.

That run failed the checker's recovery rule, which gives the final reading of all versions through one controller a minute to succeed. At 2 s a version the pass takes three, so a single read that ran past its 5 s ended it.
We left the rule alone: old versions should be quicker to read. The leader was also the bottleneck that it had not been in any benchmark, because those have 7 instances on a host and this mesh 55.

**Scale-out on machines of their own** brought the slowest 1% of acknowledgements at 24 collectors from 0.7 to 1 s down to 43 ms. That build also had bcaf8ad, on when an agent leaves a slow collector, and we did not separate the two. The first try still gave 0.5 to 1 s at every size, and that was the
benchmark's doing. Each sender rounds its paced phase up to whole spans of its own traffic, so it lasted 20 to 27 s, and the first to finish went flat out while the others were still being timed. One seed for all cured it.

## Making the tool fit a thousand machines

We had listed five limits of the tool from its design. Measuring them first showed that two were not limits.

| suspected limit | measured, for 4,000 services on about 1,000 hosts | what we did |
| --- | --- | --- |
| Copying the plan | 11 MB, or 0.8 MB compressed, beside 80 MB of programs | Nothing. A file for each machine would have saved a hundredth of the copy |
| Each machine parses the whole mesh | Loading it and working out its whole truth takes 1.2 s | Nothing |
| The cluster's fixed shape | | `--collectors`, `--detectors` and `--controllers` |
| Every host reads its records back, twice | The work grows with all the traffic, and lands on a few collectors at once | Only 30 hosts do, and only they are tapped. Every host still sets its holds against its services' own counts |
| The watcher and `gather` | Each version read is stored, read again and parsed: about 300 bytes an edge and 4 KB a test | Whole maps are read twice a minute, and only version numbers in between. The last pass and the parsing run in parallel |

Tapping a sample is a weaker check: a breach of the budget within one minute on an untapped host would be missed. We chose it over a cheaper tap on every host because it also makes the checker's cost
in recall small by construction. The probe for stalls now sleeps 1 ms instead of 0.2 ms, which shorter holds allow.

Each machine's results are one archive, compressed with a long window. Over 120 s with 120 services, the watcher's 6.7 MB of history became 0.29 MB, and a tapped host's share was 24 KB. An untapped host's was under 2 KB.

**A wrong alarm.** Rehearsing 30 machines as namespaces on one, the checker seemed to halve recall: 35 of 108 due calls after 120 s, against 63 without it and 73 simulated. We suspected its changes of the catalog.
But the agents had refused to mark for 35% of their time, because each of 20 taps had started a real-time probe on each of 32 cores. With every host pinned to one core, as it would really be, they refused for 0.3% and found 53.
That run had six controllers and the one without the checker three, so the rest of the gap is not the checker's alone.

## The figures of version 0.2.0

### The machines

All figures are from AMD EPYC virtual machines, joined by tunnels that use the machines' own cores and whose speed varies. The three sites were 4, 9 and 12 ms apart.
Within a site, most pairs of hosts were 1 to 2.5 ms apart. Round trips varied around each pair's median by this much:

| hosts | 10th percentile, ms | 90th | 99th | like `simulate --cloud` with |
| --- | --- | --- | --- | --- |
| 9 of 2 cores, at their quietest | −0.24 | +0.42 | +2.4 | the default jitter |
| 20 of 2 cores | −0.38 | +0.89 | +3.4 | `--jitter-ms 1.5` |
| 20 of 2 cores, with the checker | −0.57 | +1.3 | +6.2 | `--jitter-ms 2.2` |
| 20, most of 4 cores, with the checker | −0.58 | +1.2 | +4.2 | `--jitter-ms 2.2` |
| 200, nearly all of 2 cores, with the checker | −0.80 | +2.1 | +11.5 | `--jitter-ms 3.5` |

A hold is 4 ms, so such jitter costs recall. The checker adds to it: on each host it captures every packet, and wakes on every core each 0.2 ms to look for stalls.
The hypervisor also takes cores away for milliseconds, and an agent on such a machine refuses to mark.

### Recall and promises

Each is one run of 900 s, with a mesh from `ripplemesh generate`. Rates are scaled down to what the machines carry: a thirtieth of the
target's, at 4,000 services. The simulated runs have no faults.

| | 9 machines | 30 machines | 210 machines |
| --- | --- | --- | --- |
| `--services`, `--hosts`, `--rate`, `--seed` | 180, 9, 4500, 73 | 120, 20, 6000, 101 | 4000, 200, 70000, 11 |
| service processes | 473 | 330 | 10,992 |
| hosts' cores | 4 | 4; four have 2 | 2; eight have 4 |
| servers for the cluster | none | 9 of 2 cores | 9 of 4 cores |
| checker and faults | no | yes | yes |
| commit | near f57e3e8 | 1106d39 | eaf5417 |
| **due `calls` edges** | **18 of 195 (9.2%)** | **39 of 139 (28.1%)** | **897 of 4,139 (21.7%)** |
| simulated with `--cloud` | 8.7% to 9.2% | 41.0% to 42.4% | 63.2% |
| ...and the jitter measured with the checker | | 33.1% | 31.5% |
| false claims, in any version | 0 | 0 | 0 |
| holds over 5 ms | 19 of 69,713 | 49 of 60,987 | 1,730 of 933,714 |
| longest hold, ms | 7 | 9 | 26 |

With hosts of 2 cores, the first mesh gave 12 due calls and the second 28. In the largest run, agents refused to mark for 7% of their time.
There are other runs [of the first mesh](uneven-round-trips.md) and [of the second](#from-10-machines-to-210).

| fault | 30 machines | 210 machines |
| --- | --- | --- |
| power loss | two servers in turn, then all nine at once | a server |
| partition | a server for 25 s, and a site for 45 s | a site of 66 hosts for 45 s |
| destroyed, and replaced after 90 s | a server with a collector, a detector and an etcd member | one with a collector and a detector |
| clock step | a server an hour forward and back, and a host 7 s | a host 7 s forward and back |

| promise | 30 machines | 210 machines |
| --- | --- | --- |
| 2% of requests | kept, over 5.4 million requests | kept, over 61.9 million requests |
| 5 ms | a stall of the machine explains each longer hold | a stall of the machine explains each longer hold |
| failed injectors | kept, by 27 | kept, by 65 |
| acknowledged records | kept: 550,480, in 1,508 queries | kept: 549,820, in 2,115 queries |
| evidence | kept: 85 claims | kept: 2,151 claims |
| versions | kept: 926, in 15,499 reads | kept: 79, in 1,635 reads |
| partial data and the status | kept: 3,717 complete spans, with 10 million records matched to the wire | kept: 37,801 complete spans, with 121 million records matched to the wire |
| recovery | kept | **failed:** after the run, one read through the leader took over the checker's 5 s |
| acknowledgements resumed within | 1.43 s | 1.49 s |
| publishing resumed within | 2.55 s | **69 s**; with no fault, a change of the catalog took up to 54 s to be published |

| role | 30 machines: cores in all | largest, MiB | 210 machines: cores in all | busiest, cores | largest, MiB |
| --- | --- | --- | --- | --- | --- |
| agent | 0.26 | 48 | 2.82 | 0.024 | 67 |
| collector | 0.09 | 36 | 0.46 | 0.089 | 91 |
| detector | 0.03 | 68 | 0.48 | 0.132 | 1,254 |
| controller | 0.12 | 179 | 3.38 | 3.08 | **9,204** |
| etcd | 0.09 | 85 | 0.27 | 0.172 | 88 |

The controllers' figures include the checker's reads of old versions, and its changes of the catalog. At 30 machines, the nodes' CPU covers only the last 300 s, since all lost power.

### Ingest scale-out

One site's collectors each had a machine of 2 cores. Eighteen senders on other machines offered 833,000 records a second and about 63 agents for each collector, for 20 s. Then they
sent flat out for 8 s, and read every record back. This is one sender's command for 24 collectors; all need the same seed, or their phases don't overlap:

```
ripplemesh bench ingest --cluster DIR --host-prefix s1- --at START --seed 1 --hosts 84 --services 224 --rate 1111112 --seconds 20 --saturate-seconds 8
```

| collectors | million records a second | cores, all collectors | records for each CPU second, against 3 | slowest 1% of acknowledgements, worst sender | flat out, million a second | of linear |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 2.5 | 0.52 | 100% | 62 ms | 24 | 100% |
| 6 | 5.0 | 1.08 | 96% | 47 ms | 47 | 98% |
| 12 | 10.0 | 2.09 | 100% | 43 ms | 97 | 101% |
| 24, two runs | 20.0, 20.0 | 5.00, 4.78 | 83%, 87% | 41, 43 ms | 159, 137 | 83%, **71%** |

The commit was near f57e3e8. Flat out, acknowledgements take up to 4 s. What limits 24 collectors then was not found; the 18 senders may.

### What would limit larger runs

The first two rows were measured on 210 machines. The others follow from the design.

| at 1,000 machines | why |
| --- | --- |
| the leading controller, on crowded hosts | The search for pooled paths grows with the instances on a host, and so does the map, of which a controller keeps up to eight versions in memory |
| the watcher | A map is 79 MB of JSON, and an old version takes 2 s to read. It pauses 0.5 ms for each service between reads, and 5 ms between changes of the catalog, so it skips versions and times publishing only roughly. Its last pass must end within 10 minutes |
| copying the plan | It holds every host's keys (9 MB for 200 hosts), and each machine parses the whole mesh |
| the cluster's shape | It is fixed at 3 collectors and 2 detectors a site, in `ClusterFor` |
| reading records back | Every host reads its records from three collectors, once for the report and again for the checker |
| judging | `gather` keeps every host's holds in memory. For 200 hosts it took 41 s |

| at 15,000 hosts | why |
| --- | --- |
| the leading controller | One process takes every host's reports and plans every host's experiments |
| plans | Each collector is sent all of its site's plans whenever any changes |
| the map | Each version is sent whole |
| collectors | Each agent keeps a stream open, and each host's span is a separate piece to list and read: 3,000 pieces a second. Each collector also asks every peer in its site for its state three times a second |
| overload | Collectors that are short of CPU acknowledge late. Agents move only to a quicker one, which is [measured on one machine](request-records.md#020s-figures-for-comparison) alone |

## 0.3.0: 30 machines, then 1,000

The figures are in [results.md](results-before-0.4.0.md#real-machines). 0.2.0 had found 14% of due calls on 22 machines where the simulator found 55%. It timed everything from a connection's first
packet, so the network's jitter was in every lag. A request's own arrival has none of it, and the gap is now 6 points: 88% against 94%.

- **The first rehearsal lost two hosts** because a generated service's port, 2024, was taken on those machines. All ports were moved up by 8,000.
- **One core is too little at 750 requests a second.** Those hosts ran at 84 to 94%, and agents refused to hold for 10% of the time. In the large run, hosts over 600 a second got two cores and
  the median host had 215. Refusals fell to 3.5%, and holds over 5 ms from 18 to 4.9 in 10,000. Both still miss their targets of 1% and 1 in 10,000. The longest was 42 ms, which no shorter hold would cure.
- **Recall on 1,000 machines** was 26% of due calls after a minute, 76% after 5, 88% after 10 and 90% after 15; 94% for services with an owner of their own. The site's cut cost about a minute.
- **The budget broke on one captured host of 30:** 5 holds beyond 2%, and one request held twice. It is not traced. That host ran no multiplexed service, but its agent counted 11 overdrafts, so the
  best guess is replies that queued behind a hold on one of its own calls to a multiplexed callee. All agents together counted 2,662 overdrafts in 1.28 million holds, so uncaptured hosts probably
  broke it too. The next step is to make no trial on an overlapping connection unless the budget covers the largest burst that it has ever had, or else none at all.
- **Publishing took 13.9 s** to resume after one of the two power losses, of which the first hit the leader. The target is 5 s. At this size the checker changes the catalog only twice a minute, so the figure is rough.
- **The map had 235,000 unexplained entries,** and was 71 MB of JSON. In the rehearsal, a third of such entries were the idle connections of the tunnels between the machines. Those grow with the square of the
  machines, so they probably made most of this.
- **Judging took 14 minutes** on a loaded machine. The checker's own statistics call `powl` for every cell.

## 30 machines, with holds that can end early

The breach above is [traced and mended](ending-a-hold-early.md). This run had 120 services, 22 of them multiplexed, on 20 one-core hosts at 3,000 requests a second (`--seed 101`), for 900 s. Every host was captured. Four servers lost power in turn,
among them each controller's, and a site was cut off for 45 s.

| | |
| --- | --- |
| promises | all kept, over 2.6 million requests and 32,455 holds |
| holds that ended early for a follower | 3 |
| holds over 5 ms | 16, each [in a stall of the machine](late-releases.md) |
| time that agents refused to hold | 0.66% |
| due / all calls | 89.8 / 33.4%, and none false |
| the same, simulated with `--cloud --jitter-ms 3.5` and no faults | 95.4 / 38.9% |
| acknowledgements and publishing resumed within | 0.4 and 4.0 s |

The whole gap in due calls is the seven whose callers share a process. The simulator proved all seven and the real run none, and we did not trace why. Services with an owner of their own had 96.0%, against 95.0% simulated.
