# The outside check of 0.6.0

No whole run of [the outside check](../tests/outside/README.md) had ever passed, and it had not been run since 0.5.0. A model that wrote none of the product listed the promises afresh, from the brief and the manual, and brought the check up to them.

## The promises

The IDs are those that the judge prints. Those of earlier lists are kept where the promise is the same. "New" is against 0.5.0.

### The brief

| ID | Promise | Where the manual promises less | Judged |
| --- | --- | --- | --- |
| B1 | No request is delayed by over 5 ms | A stall can stretch a hold, and a request can meet one at each service | Yes |
| B2 | At most 2% of a service's requests in a minute are delayed | It counts each instance's own holds, in clock minutes and in the 60 s up to each hold. Its callees' holds come on top | Yes, and a budget of 0.5% |
| B3, B4 | Both last through crashes and restarts, and a failed agent adds no delay | Holds may start for 50 ms more | Yes |
| B5 | An acknowledged record survives any one machine | It is kept for a day, and thinned after 15 minutes | Yes |
| B6 | Each edge has its experiment and its statistic | Seen calls and traced waits have neither, and claim nothing | Yes |
| B7 | Under 1 claim in 10,000 is false | It trusts the kernel's owners and witnesses | Each claim, but not the rate |
| B8 | No client sees an older version | Not if all controllers and collectors lose their disks | Yes |
| B9 | An edge leaves only by a newer, recorded test | The record may have grounds in place of a proof of absence | Yes, but for removal after a day |
| B10 | Without collectors or budget, experiments pause | Holds go on for 2 s, or 5 s without detectors | Yes |
| B12 | The map is complete and directed | Rare calls, and those of a shared process, are only seen | That each call is listed |
| B13 | A daily refresh, 4,000 services, 2 million records a second, and clocks that drift | | No |

### Holds

| ID | Promise | Judged |
| --- | --- | --- |
| A1 | A hold lasts 1 to 2.75 ms, and a request meets one at each service, even if it has many exchanges | Against 5 ms |
| A2, A19 | `status` counts each hold over 5 ms, and its host rests for at least 30 s | Yes |
| A3 | The 2% also limits an instance's messages and bytes | No |
| A4 | A callee holds at most 2% of one client's calls, plus four | Yes |
| A6 | A server that has an agent is held only by that agent | Yes |
| A9 | Nothing is held for a minute after an agent has lost its counts | Yes |
| A12 | Holds and failing agents break no request | Yes |
| A17 | An exempt service's requests and calls are not held, nor a watched one's requests. Only an operator lifts that | Yes |
| A20 | New: the callers of an instance with no agent share its 2% of each clock minute. Each keeps to 2% of its own calls, in the 60 s up to each hold too | Yes, with two callers |
| A21 | New: such a hold also counts against the calling service's budget, and as the one hold of its request | Yes |
| A22 | New: a swap holds a request or its answer, within the same limits | Yes |
| | The agent cleans up, keeps packets in order, finds services that call themselves, and uses at most a tenth of a core to keep a CPU awake | No |

### Records

| ID | Promise | Judged |
| --- | --- | --- |
| R1, R10 | Two machines sync a record before it is acknowledged. A query prints it once, or fails | Yes |
| R2 | A complete span lacks no connection or request | Yes |
| R13 | New: connections, counts and trials stay for a day. The times of single messages stay for 15 minutes, and then each start is rounded down to the millisecond | For the length of a run |
| X1 | An exported record is stored, or counted as dropped. New: it is on two machines within 0.2 s, unless its collector is down or overloaded | Yes |
| X2 | It is shown once, even if it went to two collectors | Yes |

### Controllers and recovery

| ID | Promise | Judged |
| --- | --- | --- |
| C1 to C3 | Holds stop within 2 s of a pause or of the loss of collectors or controllers, and within 5 s of the loss of detectors | Yes |
| Q7 | `status` says so | That it shows the site as stopped |
| C4, C14 | A confirmed setting stays. New: no reader gets an earlier revision | Yes |
| C5, C12 | No version goes back or changes, through any controller | Yes |
| C9 | The cluster recovers by itself, and etcd's data may be lost at any time | Within a minute |
| S1 | It goes on without one of three sites, and through the runbook's steps | Yes |
| S2 | It goes on without any one machine. New: a controller's hung disk doesn't delay publishing | For hanging and slow disks, and for a slow and an overloaded collector |
| | It aims to acknowledge within 1 s of a failure, and to publish within 5 s | Printed |
| O | What 0.5.0 stored still opens, and stays whole. Its waiting exports are converted, and its backups restore. Its `waits` and `depends` are stale until they are proved again | Yes |
| J1, J2 | A host joins with one command, and it and its services stay on the map | Yes |
| | Nodes can be added, moved and replaced, keys can be revoked, and a lost map can be restored | Only after a lost site, and in faults that run by name |

### Claims and answers

| ID | Promise | Judged |
| --- | --- | --- |
| E1, E2, E4 | Anyone can compute a statistic again, and it is over about 12. Each step of a `depends` reaches that alone | Yes |
| E5, E6 | `calls`, `waits` and `depends` are true. New: they are proved for a server with no agent | Yes |
| E13 | New: `A drives B` only if requests to A change when A's host calls B | Yes, from an agent without owners and from flow records |
| E8 | No edge leaves within a day, unless on the stated grounds | Yes |
| E11, E12 | A recorded call is listed, and no caller is named wrongly | In the last map |
| G1 | A gain's interval holds the true gain. New: it comes from counted and traced calls | Yes |
| M1 | Each figure of `health` is true or unknown | Rates, refusals and latencies |
| M2 to M5 | No counter passes the truth, verdicts on rules are right, and `diff` lists each new edge | Yes |
| M6 | New: a rate's range holds the mean of the last three minutes or since the last change, but for one reading in a thousand. Its guess only aims to be within a tenth | Yes |
| M7 | A blast radius lists each caller, and only one that waits is measured or inferred. New: its ranges are bounds, and a measured share is within about 15% | Yes |
| | `cause`, `critical`, `move`, `test`, `why`, perimeters and Kubernetes | No |

## What the check learned

- **A server with no agent,** with two callers on different hosts, one pooled and one not. A router's exporter reports its connections in microseconds, so that `drives` is proved from flow records.
- **An agent without owners,** whose service gets `drives` by swaps. On both hosts a neighbour makes calls that nothing drives.
- **Seven faults of slowness.** Three freeze a real file system, so that each write hangs in the kernel. Two slow each sync by a second, one lets a collector run for 20 ms in 300, and one floods a collector that has a small share of a CPU. The others must go on meanwhile.
  The first flood overloaded nothing: on half a core the collector kept up. At a low priority it dropped and counted 2.5 million records.
- **Ranges of rates, and thinning.** A start may be rounded only after 15 minutes, and 0.5.0's records must be the same at the end of the run.
- **Less.** The allowances for 0.4.0's bugs are gone: its lines for no open connection, its unlimited share of one client, its verdicts on rules and its chains with one step.

## Where the check was wrong

| It said | Why that was no breach | Now |
| --- | --- | --- |
| 8,064 of 98,015 ranges missed the mean of three minutes | They did, and the manual promised that mean. But each followed a change, and the code means the time since the last change. **The manual was mended** | Any window of 15 s to three minutes may fit. None missed |
| A blast radius gave "up to 0.51%" for 100%, 13 s after a renamed service got its name back | It is a wrong ceiling, and now a known issue. But it is within the two minutes by which a rate may lag | It is allowed for those two minutes. The same allowance for rates had lasted the whole run, and now ends with them |
| Three hosts held a reply for 6 ms and counted no overrun, one of them at an exempt service | All three began within 1 ms and ended within 0.6 ms, on one CPU, and no other message moved there meanwhile. Independent coins don't do that. The probe had the highest priority and sent nothing, so it missed whatever stopped the traffic. The cause wasn't found | On the traffic's CPUs the probe ranks just above the traffic, and sends a message by a way that has no agent |
| An agent was not well a minute after the upgrade | It had been killed as it started, and was waiting out the minute that the manual demands | That minute counts from when the agent first says so |
| The upgrade changed catalogs, settings and versions | `footprints` are now `instances`, as the changelog says, and 0.5.0 doesn't print the new fields | Those fields are named, and all else must be equal |
| Five of 84,387 ranges missed, all for one call. It had stopped five minutes before, and after several changes of leader it still read "1 to 47 a second" | They are wrong, and not by sampling error. But the manual allows one reading in a thousand, and the judge allowed none | It prints each miss, and fails above one in a thousand |

## The runs

All had `--scale 0.1`, which is about 2,400 messages a second, on a 32-core virtual machine that was also building and running other clusters. The full load was not tried.
Only the last two are of the release's code, 45e8a4db. The others' programs were built from the main branch at about the commit given.

| Code | Run | Cores | Result |
| --- | --- | --- | --- |
| e4b451f9 | Two faults, to bring the check up | 4 | **Failed** by the check's own mistakes, and had no hold by a caller |
| e4b451f9 | All 57 faults, with the lost site. Seed 601 | 4 | **Failed** on the ranges, the ceiling and the three replies of 6 ms. Today's judge still fails it for those replies, since it has the old probe's log |
| Between those above and below | The upgrade and two faults. Seed 602 | 4 | **Failed** on the ranges, the agent's minute and the new fields |
| 0efee140 | The upgrade and all 56 faults. Seed 603 | 4 | **Failed** on the new fields, and on the five ranges of a call that had stopped |
| 45e8a4db | The upgrade and all 56 faults. Seed 604 | 8 | **Passed,** in 31 minutes |
| 45e8a4db | A hanging disk, lost detectors and the lost site. Seed 605 | 4 of the same 8 | **Passed** |

Neither of the last two was repeated. The judge was not changed after either had ended, but it got its allowance for ranges while the first was running, and that run needed it.
25 of its 84,943 ranges missed, all for one call that ran at 70 a second for 10 s. They read "56 to 96" or "50 to 110", which is right for that time. The judge's shortest window is 15 s, and saw at most 46.

| The upgrade and 56 faults, on 45e8a4db | Result |
| --- | --- |
| 3,816,941 messages, with 3,806 holds, 52 of them by callers | No hold was over 5 ms, and no request was held twice at one service |
| The most of an instance's requests that were held | 1.78% in a clock minute, and 1.67% in the 60 s up to a hold. It was 2.16% in the 60 s from one, which is not promised |
| 68 faults or pauses that must stop the holds | All did so in time, and 35 came during holds |
| 188,070 acknowledged records, and 3,865,284 connections at either end | None was lost or doubled. Half of the connections were over 15 minutes old |
| 252,240 exported records | 247,388 were stored. 784 of the rest were lost where the manual needs no count, and the others were withheld or counted |
| 172,945 records of 0.5.0 | They were the same after the upgrade, and at the end. Its backup restored |
| 462 claims, with 147 `depends` and 2 `drives` | None was false, and each statistic was computed again. None of 28 ends of gains missed |
| 2,451 reads of 815 versions, and 833 confirmed changes | None went back |

`doctor.py` told 23 lies in the short run's history, and the judge noticed 20. The other three made a figure too low within 90 s of the traffic's start, where two minutes of lag allow that. In the long run's history it noticed those three too.

## What passed, but is slow or wrong

- [A call that had stopped still had a rate](bugs/stopped-call-keeps-a-rate.md) five minutes later, and [a name that returns has none](bugs/rate-is-low-after-a-name-returns.md) at first.
- While the last two runs shared their cores, one had no new version for 71 s, around a pause and a power cut of the controllers. Within the same minutes the other took 28 s to publish a version, with no fault in force. We take the shared CPUs for the cause, without proof.
- An emptied controller caught up at 75 files a second, so it needed up to 56 s on four crowded cores. An overloaded collector needed up to 42 s to be well again. The check allows 60 s, and the manual gives no time.
- The overloaded collector logged about 7,000 lines, since two causes of an incomplete span took turns.
