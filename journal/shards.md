# Dividing the leader's work by caller

## The problem

In 0.2.0 one worker took every report, drew the whole map and rewrote all state. At 40,000 services on 15,000 hosts, on a quiet machine, a round took 2.5 s
on average and 7.1 s at worst, publishing took 2.8 s, the state was 309 MiB, and three controllers peaked at 15.1 GiB between them. More controllers did not help.
At 4,000 services a round took 0.21 s, and on 200 crowded hosts 0.75 s, with 1.5 cores and 3.5 GiB. On 210 real machines the leader took 9 GB, and 69 s to publish again.

An edge's evidence belongs to its caller, and scheduling needs no exchange between callers. So the question was only how to connect the pieces.

## Options

| option | verdict |
| --- | --- |
| Each shard holds its own lease, hears detectors, pushes its own plans and moves its own entry in the head | Not built. Every promise about pauses, terms and versions would have to be argued again for several writers, and collectors would need a deadline for each shard |
| **The leader grants shards, and alone moves the head** | Chosen. A shard writes only files named by their hash, so fencing it means not listening to it. The existing argument for one head stands unchanged |
| Keep a second copy of each shard warm | Not built. It doubles the work, to save a restart of about a second |

The leader keeps each shard's reports until that shard has saved them, and sends them again after a move. The head records, for each host, the last span that every shard has
saved. So a new leader can answer detectors before any shard has loaded, and a broken shard can't block a takeover.

The fault test puts one trial that tells nothing in every report. The stored test then shows how many reports it counted, after moves, lost answers, new leaders and new splits.

## The first build moved the bottleneck and made it worse

We guessed that passing reports and plans along would be cheap beside the mapper. It was not: plans now name every client's addresses and every callee's sockets, and the leader
held them parsed twice over, joined them, and copied a whole site's under one lock for each push. That build is the commit "Divide conclusions and scheduling by caller among the controllers".

In the second, "Pass reports and plans through the leader as bytes", the leader parses neither. Detectors cut up reports. Serialized plans can be joined end to end, so collectors do the
real joining, and plans travel in messages of 2 MiB. The leader parses a plan only while a pause or a budget applies.

`ripplemesh bench rounds --copies 10 --rate 1e6 --seed 11 --controllers 3,9` gave these, for 90 s and 60 s of reports. The 32 cores had a load of 60 to 140 from other work, so the times are far above a quiet machine's.

| 40,000 services | parsed, 3 controllers | parsed, 9 | bytes, 3 | bytes, 9 |
| --- | --- | --- | --- | --- |
| the busiest controller, cores | 2.12 | 2.08 | 1.11 | 0.51 |
| its peak memory, GiB | 6.2 | 7.2 | 2.4 | 1.3 |
| versions and saves | 3 | 5 | 11 | 15 |
| mean delay of a report, s | 33 | 26 | 2.1 | 3.3 |

A second pair of runs of the last two columns was starved of CPU: reports waited 11 to 13 s, and three controllers finished only 7 versions. It gave 0.67 and about 0.5 cores, which compares nothing.

Nine controllers cut the busiest one's work 2.2 times, against a target of 2.4. What does not divide is that each shard plans for every host, loads the whole catalog, hears of calls to its services
as well as from them, and stores a copy of every other shard's files. A profile of three controllers put 34% of their time in making plans, 15% in reports, 9% in compression and 5% in drawing maps.
Of the first, 22 points went on working out instances' sockets again and again. The catalog now does that once; the gain was not measured.

On 200 crowded hosts, three shards took a round from 0.96 s to 0.48 s, and the busiest controller from 0.26 to 0.19 cores, while all three together went from 0.34 to 0.46.

## A cost in evidence

That same pair of runs published 12,740 edges with one shard and 10,670 with three. Each shard had a third of the false rate, which adds ln 3 to every threshold. The benchmark
overstates this, since it replays reports that stop once a single mapper is satisfied. The threshold is already relative to the claims that a shard has published, so
only the one claim that it counts in advance needs dividing, and that is what the ledger now does.

## Storing what changed

This was the first design. [what-changed.md](what-changed.md) has the one that replaced it.

A version is now a list of parts and one shared catalog, and a shard with no news stores nothing. Each part is still compressed against an earlier whole one, so a read takes at most two
files for each shard. State is still written whole for a shard at each of its saves. Differences were not tried: while edges are being found, every open test changes in every span.

A compressed part can rest on a whole one that was replaced before any version listed it. A backup would have missed that file, so a release now leads to bases too.
