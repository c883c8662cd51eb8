# The outside check of 0.4.0

A model that wrote none of the product's code attacked `depends` again, repeated the earlier releases' cases, and ran the outside check. It had four cores of a shared virtual machine.

## A fourth attack on `depends`

The scenes were written with the code in view, so they show that failures exist, and not how common they are. The causes come from reading the code. They are in `meshes/pulse-traps-{strays,flows,overlaps,pauses}.json`.

| Scenes | The gap | On ed23c205 | After the mend |
| --- | --- | --- | --- |
| `strays` | A commit swallows a relayed hold in an audit that nobody waits for. The checks for that fail if the request's own write follows 6 ms of work, or if documents come in many sizes | **5 false** of 56 claims, in 2 runs | 0 of 52, in 2 runs of bcdf21cd |
| `flows` | Two true steps don't make a chain. The callee's other endpoint asks d and then takes a lock, just ahead of a's request. Pulses at d then delay a, with every sensor | **8 false** of 77, in 3 runs | 0 of 28, in 1 run of 46e5b918 |
| `overlaps` | A write queues behind an audit, and every request waits for it. There is no loop and no commit | **6 bounds** of 0.01 to 0.2 on a true gain of 1, in 2 runs | No bound, in 1 run of 46e5b918 |
| `pauses` | These were written against the mends: steady work after a reply, handshakes, and locks behind a pool | | 0 of 15, in 2 runs of 46e5b918 |

On a38ef502, 13 runs of these scenes and the last review's, with fresh seeds and all three sensors, had no false edge among 242, and no wrong bound. Three fresh random meshes had none among 211. One interval missed, where a queue adds to the gain and the truth ignores queues.
Flow records proved only one edge in `pauses`, so their new path is barely tested by it.

I had expected random scenes to find more. `meshes/source/random_strays.py` gave no false edge among 493 on ed23c205, so these failures need steady timing. It did find the wrong bounds.
It also gave 12 intervals that missed the truth. Most of them had a closed loop on a commit, where a short hold may really cost nothing.

## The cases of earlier releases

All 141 ran on ed23c205, and 135 passed at once.

| Case | Result |
| --- | --- |
| `ops-backup-keeps-old-settings`, `ops-agent-upgrade-shrinks-rates` | The cases are out of date. One needs a budget confirmed on one copy, and the other `calls` without owners. Their adapted copies pass |
| `ops-authority-never-renewed`, `clients-abandoned-apply-undoes-newer-apply`, `clients-pause-starved-by-budgets`, `clients-verify-passes-no-trials` | They timed out while I ran eleven clusters on four cores. Each passed when it was run once more, with at most two others. Under that overload, 5 of 25 pauses were refused, and said so |

The history checker of 0.3.1 ran its 42 faults on 7ed6c213, with `--round-trip 30 --scale 0.1`. **It does not pass as written.** Its judge stops at the first `depends` edge.
Without that, it has 75 breaches of one promise: a client ran up to 6.5 holds ahead of its share, where 0.3.1 allowed five. The manual now allows more, since a pulse holds many requests on one coin.
All else held, on 133,160 acknowledged records and 437 versions. Today's judge bears out all of that run's 251 claims. I did not run it without the round trip.

## The 36 lost exports were the judge's mistake

The run on 03c6be77 failed because a collector seemed to lose 36 exported records without counting them. Its next process had counted exactly 36, as `damaged log`. Only a restart can find such a loss, and the judge had asked only the process that was sent them.
It now takes the next process's counts of losses on the disk too, and uses each count once, which it didn't before. That history passes with it. The collector's author pointed this out, and I checked it in the history.

## Health, rules, metrics and changes

The outside check now asks for these every few seconds, through any controller. The promises are M1 to M5 in `tests/outside/judge_monitoring.py`.
No rate, counter or diff was wrong in the first run. But after a failover `health` listed no edge at all, and didn't say that any was missing. That was so in 26 of 149 readings on bcdf21cd. 6be92740 adds a note for it.

## The whole check

One run on a38ef502 **failed**, with 13 breaches that were all in `health`. [The manual](../docs/internals/development.md#checking-the-promises) has its figures.
The six that I read were rates that were too low, for adopted services on a joined host, soon after collectors or agents had restarted. I did not trace them.
The same run estimated three gains of 0.5 at 1.35 to 1.67. The second upgrade run had 0.47 to 0.51 for them, so I suspected f774e483, which came between the two. But the third upgrade run has that commit, and had 0.44 to 0.54. The cause is unknown.

## The upgrade from 0.3.1

The upgrade now has exporters. Half of the nodes are killed, and then killed three more times as the new release starts. A collector and a controller have their old files damaged first.

The first run (bcdf21cd, 9 later faults) kept all 127,267 records, the versions, the settings and the backup, but **failed** with 15 breaches for exports.
Each exporter's first span was missing, and so was the last second before an old collector was killed. 0.3.1 documents the second. For the first, the checker now asks the old release what it has before the upgrade.

The second run (f84114b6, 14 later faults) **failed by my mistake.** My pattern also chose a fault that empties two of a site's machines at once, which no promise covers. Queries then rightly refused, so the final records could not be judged.
Its 119,660 records were whole just after the upgrade, as were the versions, the settings and the backup. It also showed that 0.3.1 itself lacks each exporter's first records.

The third run (5dcdd23b, the same seed, 5 later faults) passed, with 127,199 older records and 65,472 exported ones.

## Tests that were changed

| Test | Verdict |
| --- | --- |
| `Shipping` (5ae41874, febbf90f) | **Weaker.** No answer in its workload waits any more, and a count of 50 slots became 26 to 50. Both have since been restored |
| `churn.py` | Looser only where the pods' logs show that the traffic changed, which is right |
| The outside judge's mends for a lost site and for intervals | They are right. The test of intervals is Fieller's, and the others excuse only what follows a site's last query |
| `NeedOnlySoftflowdsRecords` | It demands an upper bound again, but on an **easier workload**: its client left the store's host |
| `tests/stack` with exports | An **easier workload**: it keeps no HTTP connection alive |
| `HasIntervalsThatHoldOnScenesAgainstThem` | **Weaker.** Its limit on the median width under flow records rose from 1.1 to 1.3, after the width rose from 0.92 to 1.23 |
| `Schedule.RestsOnceAllIsSettledAndWakesForTheRetest` | Looser: it reads the odds of pulses a minute later |
| The agent's audit under faults | Looser by one kind of resend on one CPU, which [comes with no agent running](bugs/resent-segments.md). That is justified |
| The timer's rate, `ARateThatMoves`, `Overload`, `OneFileTest`, the lab's connections | Stricter again |

## The figures that the manual of 0.4.0 gave

These figures are from one run of `sudo tests/outside/check.py build/bin --scale 0.1 --seed 4407`, which is about 1,900 messages a second. It had 4 cores of a busy virtual machine (AMD EPYC, Linux 7.3).
**The run kept all six promises, but failed on `health`.** After some faults, 13 of its 3,311 rates were wrong where they should have been unknown. One call that ran 50 times a second was given as 17.

| checked on a38ef502 | result |
| --- | --- |
| 2,533,198 messages, with 6,975 holds | No request was held twice, and the longest delay was 3.4 ms |
| The most of an instance's requests that were held | It was 1.78% in a clock minute, and 1.92% in the 60 s up to a hold. In any 60 s it was 2.64% |
| The same, with its callees' holds | It was 4.03% in a clock minute |
| A budget of 0.5%, and an exempt service's requests and calls | Both were kept to |
| 54 faults or pauses that must stop the holds | All did so in time, and 41 came during holds |
| 148,550 acknowledged records | None was lost or doubled |
| 1,147,467 connections | Each has its record |
| 199,216 exported records | 192,844 were stored. The others were withheld on the way, counted as dropped, or lost while a collector crashed, was down or lost its disk |
| 263 claims, of which 21 were `depends` | None was false, and each statistic was computed again |
| The last map's 7 steady gains | Every interval held the truth, but five estimates were 2.7 to 4.3 times too high |
| 2,194 reads of 669 versions, and 664 confirmed changes | None went back |
| 942 verdicts of `check`, 330 answers of `diff`, and 412 counters of edges | No verdict or answer was wrong, and no counter was too high |
| 4 hosts that joined, and a site that was lost for good | All four reached the map, and the other sites went on |

The agent's 2% covers only its own holds, so a service whose callees are held too has more of its requests delayed. No hold passed 5 ms, so this run doesn't show that `status` counts such holds.

A run on 5dcdd23b with `--upgrade-from` 0.3.1 passed. Half of its nodes crashed during their upgrade, two had their old files damaged, and five more faults followed.
It kept all 127,199 older records, the settings and every version that it compared, and the older release's backup restored onto empty disks.
