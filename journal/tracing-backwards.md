# Tracing backwards, and calls that no coin can move

## Problem

After four simulated hours on 400 services (seed 1, with `reuse` 1 turned into 0.9 to set pooled neighbours aside), 32% of
all `calls` edges were still missing, and 2 of the 1,374 published were false. At one hour, 479 of the 550 edges of callers
too quiet to mark were missing, though most had a clear passive link and thousands of calls a day.

To see what was within reach I classified every edge of a mesh from its file: is it joined by sharp steps to its
request's arrival, or to its answer?

| what could prove it in a day | all edges, 400 services | all edges, 4,000 |
| --- | --- | --- |
| the start coin, traced forwards | 61% | 74% |
| its own reply coin, traced to the answer | 12% | 8% |
| only as a member of a group that is traced to the answer | 18% | 7% |
| nothing: it is only made over pools, or in pooled requests | 7% | 10% |
| anything else, such as between two slow steps | 2% | 2% |

So the answer was worth as much as all other ideas together, and most of that was in calls that no coin moves at all: a fast
call beside a slow one, made by a caller that can't be held.

## Options

| option | verdict |
| --- | --- |
| Follow wide links forwards to guess the owner, then trace on to the answer | What we had. It picks the wrong call on any busy channel, and proved 13 of 58 calls after slow work in an hour |
| Assign every call on a host to its likeliest trigger, as TraceWeaver does | The best use of the data, but its cost grows with the square of a host's rate, and most traffic is on hot hosts. Not built |
| Run the forward engine on a mirrored span | Reuses the door audits, but needs a second sort of every record, and a direction flag in five classes. Not built |
| Publish clear passive links of quiet callers | A pooled neighbour in lockstep looks the same, and a placebo run would publish them. Not built |
| **One path back from each answer, with a bucket index of ends** | Built |
| Companions, by the lead's reply coin in requests that have them | Built in a097fe3, and removed. It proved 21 edges where the next row proved 152, and the coin adds no safety: the lead is the caller's own either way |
| **Companions from ordinary traffic, resting on the lead's proved edge** | Built |

A companion is the one kind of edge whose own statistic has no coin. I had refused that before. What changed my mind is that
the service's own work is a random delay that we didn't have to inject: a call that keeps its distance from the lead while that
delay varies is downstream of it.

## Results as it grew

Due and all `calls` at 15 minutes on that mesh, which I tuned on. The simulator had just been calibrated to real processes,
which put parallel calls 55 µs apart instead of 8.

| engine | due | all | false |
| --- | --- | --- | --- |
| before, old delays | 77.8% | 44.5% | 0 |
| before, calibrated | 68.6% | 39.1% | 0 |
| backwards, and companions by coin | 81.3% | 48.7% | 1 |
| + companions resting on leads; doors open after a burst ends | 85.6% | 54.2% | 0, but 4 by 35 minutes |
| + every fix below | 81.7% | 51.3% | 0 by 40 minutes |
| + any proved call may lead | 83.3% | 53.2% | 0 |

With the narrower pooled veto as well, on 36 fresh meshes for each commit, run in turn on an idle machine (three runs of twelve):

| commit | due | all | false calls | wall time of a run |
| --- | --- | --- | --- | --- |
| 907c414 | 55.6% | 34.1% | 0 of 24,105 | 106 to 107 s |
| 53c01c3 | 79.5% | 50.9% | 1 of 36,105 | 88 to 95 s |

Going back from the start of a group rather than from its lead changed nothing (81.9% against 81.8%). I kept it because a
group's own fast members no longer pass for its predecessors.

## Wrong guesses

- **One decoy trace is enough.** I compared the path from the answer with the path from one hold later. But the real path
  is long and finds strangers by chance at every hop, while the decoy path dies at once. Each moment of the real path needs its
  own decoy. The forward trace had the same flaw since it was written, which probably made the false claims that I could not explain.
- **A door on the decoy side should count in the call's favour,** to cancel chance doors. A neighbour in lockstep is always
  behind a door there, and got +58/−1. Leaving such decoys out was wrong too: doors are open more often just after an answer,
  which gave +616/−514. Decoys now count with or without doors.
- **Marks alone decide.** A reply that usually ends 3 to 6 ms before the answer is brought in line by its hold. Ordinary
  traffic must show a peak against one hold *earlier*, which contradicts the marks unless the answer really moves.
- **Three tests of "keeps in step".** Comparing with the mean gap broke when decoy leads, with negative weights, entered the
  mean. Comparing successive sightings passed on any busy channel, since the best-fitting call is always near the middle: 7 false
  claims from one service. What works is to look again where another request's gap would have put the lead.
- **Patience for 90 minutes.** Cutting a question off then was why recall levelled out, and the trickle left to each was why a
  settled mesh still used a third of its budget. A pace that falls with age fixes both.
- **A process sends nothing until its burst of connects is over.** True of new connections, but a pooled request leaves at once.
  A call inside a burst now needs a slot of its own, 35 µs from the next, to be taken for the caller's despite a pool.

## Not solved

[bursts-and-twins.md](bursts-and-twins.md) has what came next.

- A caller with several groups that each end on a mostly pooled call is seldom traced whole from either end. Its bursts are
  easy to recognise, so a proved burst could serve as a starting point by its make-up alone.
- With millisecond timestamps there are no companions, and most of a group falls behind its own doors.
- A request that always arrives with a twin moves only half of a peak, which `MOVED` refuses. Comparing it with a neutral time
  in all but one of `k` trials, for `k` twins, would keep the margin.
