# The outside check allowed more than the manual promises

State: fixed

**Found by** a review of the checks against the promises (a model). A model that wrote none of the product's code mended it.

**How it showed.** The check allowed 6 s of holds after the detectors died, where 5 s are promised. Its disks were in memory, so a missing sync passed. It missed one of five records that were deleted on purpose. It judged no gain, latency, refusal, rate of the map or blast radius.

**Cause.** Limits had been set from runs that failed, and excuses were wider than their reasons. One restart excused a host's incomplete spans for the whole run, and any count of drops could pay for any lost export. The callers' records of connections were not read at all.

**Fix.** Each server has ext4 on a loop device, and a power cut keeps only what reached the device. Whatever a query has once shown must be in the last one. A lost export needs a fault that explains it, and a count under that fault's cause. The new judges take their limits from the manual.

| Allowance | Now |
| --- | --- |
| 6 s after the detectors die | It is 5 s. The last hold came after 2.7 s |
| Each exporter's first span, and 0.3.1's last 1.15 s | Both are deleted |
| 0.25 s of exports before a crash | It is the manual's 0.1 s, and the next process must count those too |
| The older release's holds, claims and drops were not judged, and no host joined it | All are judged. Only the later steps of 0.4.0's `depends` are not, since it didn't store them |
| 75 s to settle after an upgrade | It is a minute. Controllers and detectors are now upgraded one at a time |
| A counter could pass the true count by a tenth | It may not pass it |
| A restarted collector's count of 36 lost exports | That is exact, since only a start reads the log back. But `damaged log` now pays only where the check damaged that collector's files |
| Queries of a removed site | That is exact, since they ask no collector. The excuse begins with the command that removes the site |
| The wider test of intervals | That is exact: Fieller's interval is the normal one for a ratio. It only compares an interval with its own terms, so intervals now meet the true gains too |
| Real-time priority for the relay | It is no allowance. The relay stands for a wire, which waits for no CPU |

**What the runs found.** Both ran at `--scale 0.1` on five shared cores, and both **failed**. Neither lost an acknowledged record, or had a false edge, a missed interval, or a wrong rate or blast radius.

| Breaches | 50 faults, seed 4901 | An upgrade from 0.4.0 and 7 faults, seed 4902 |
| --- | --- | --- |
| `health` counts the TCP handshake in a new connection's latency, which the manual leaves out | 51 of 14,325 percentiles | 16 of 6,135 |
| A client was up to 6.5 holds ahead of its share. The build came before 6368b494, which lowered that limit | 31 | 16 |
| `status` forgot an overrun, after the agent restarted and each collector's disk was replaced in turn | 1 | |
| A collector whose `account` was damaged counted 156 stored exports as lost, and not the 4 that were | 1 | |

A short run of a later build, with two more faults of the detectors, stopped its holds within 3.1 s, and no client was over four holds ahead.

**What failed.** Four of my own judgments were wrong, and I changed them after seeing these histories, so they deserve a second reader.

- I averaged the true rate over 30 s, so the right rate of a call that lasted 20 s was a breach. It is now averaged over the manual's beat of 15 s.
- I joined a call's busy spans across idle ones, though a half minute may have only one of them.
- I demanded a count of what 0.4.0's collector missed while it was down. It saved nothing from which to count that, and its manual says so.
- 0.4.0's command line can't print a newer field, which looked like a version with two contents. Until an upgrade ends, only the fields that both have are compared.

**Cost.** A run needs 21 loop devices, and its history is about twice as large.

**Test.** `tests/outside/doctor.py` tells 17 lies in copies of a history, and the judge was seen to notice 16. One passed: a median that it cut to 0.6 of its value was still within a fifth of a true one, because the handshake had raised it. Until the handshake is left out, the judge can miss that lie.
With the collectors' `fdatasync` made to do nothing, one power cut failed the check in all three sites. [Four broken builds](outside-check-demanded-too-much.md) were caught later.
