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

None of this has run on more than ten machines.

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

## Recall far below the simulator's, unexplained

180 services on 9 hosts gave 1 of 195 due calls in 900 s, against 28 to 35 in the simulator. We suspected the checker, whose probes take CPU
and whose watcher changes the catalog every 2 s, and the busiest agent's refusal to mark for 814 s. That guess was wrong, or not enough. Without
the checker that agent refused for 143 of 420 s, 19,485 requests were held against the simulator's 25,941 to 33,010, and no call was found against 15 or 16.

What is left is untested. Each host ran about 60 processes, some of the cluster's nodes and its end of the tunnels on two cores, which were up to 83% busy, so
calls may start far less punctually than the simulator assumes. The run below, with 6 services a host, a third of the traffic on each and servers of their own, came much
closer. The next step is the same mesh under `ripplemesh run` on idle cores, which would tell the machines from the engine.

## Earlier runs

On 30 machines of 2 cores at 09fb9cd, 120 services on 21 hosts at 3,500 connections a second gave 23 of 154 due calls in 420 s (14.9%),
against 20.1% to 21.4% in the simulator of that commit, and none false. A collector's machine was destroyed and a site cut off for 45 s, and all 1,442,614
connections were read back. 4 of 19,667 holds lasted over 5 ms. With one core for each host it was 44 of 18,337, up to 31 ms.

## The same mesh on one machine

To tell the machines from the engine, the nine-host mesh ran under `ripplemesh run` for 420 s on 28 idle cores, at commit cfd1e13. It found 10
of 195 due calls, and the simulator 9, with no false claim. So the gap comes from those machines, their busy cores or their network, and not from real
processes as such. Which of the two is still unknown. With 52 instances a host, the mesh is a poor one in any case.
