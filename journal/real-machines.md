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
