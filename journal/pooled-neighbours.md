# Pooled neighbours: winning back the largest loss of recall

## Problem

If A calls its neighbour N over a pooled connection and N calls B, the records are the same as if A called B. A pool is
visible, but its owner is not. On a host with seven services, one pool between two of them cast doubt on all seven. The first
release vetoed a host's evidence whenever a path could fit, which cost 10 to 22 points of due recall. With no veto, 1 claim in
70 to 300 is false. So a rule that lifts the veto may miss at most about 1 in 300 of the truly false links.

## Result

Mean due recall at 15 minutes on `generate --services 400 --hosts 150 --rate 100000`, seeds 1 to 4:

| engine | first veto | narrowed | no veto |
| --- | --- | --- | --- |
| forward tracing only (468dd72) | 55.1%, 0 false | 64.1%, 0 false | 68.7%, 11 false of 3,193 |
| with tracing from answers (621bc96) | not run | 79.2%, 0 false of 4,046 | 85.1%, 29 false of 4,370 |
| with stricter signs and shut doors (2db5552) | not run | 81.0%, 0 false of 4,093 | not run |

On 200 services at 12,000 a second (seed 303, 621bc96), narrowed against no veto: 79.2% and 83.1% at 15 minutes, 86.2% and 92.3%
at an hour, 88.5% and 95.4% at four hours, with 0 and 1 false. I ran no generated mesh for a day, and did not measure
the cost of the stricter signs apart from the other changes in the last row.

## Method

I ran meshes with the veto off, dumped the mapper's state and every opening, and tried rules offline against the truth. Ordinary
meshes have 3 to 6 false links each, so I rewrote their `reuse` (30% of calls; 60% of calls to neighbours; by caller; by callee),
which gave about 3,000. "Miss" is the share of those that a rule would let through. Then I wrote a second generator,
`meshes/source/pooled_mesh.py`, and ran the rules in the loop. **The loop found far more misses than the dumps did:** a dump is one
moment, and a proof needs only 20 seconds in which a rule is wrong.

Nearly all false links are one local hop. Counting paths in 200 mesh files gave, for each mesh, 64 pairs with a hidden path of one
hop, 2.4 with two, 0.36 with three and 0.02 with four. Of 151 that were published, 150 had one hop. The first veto's worry about long
paths was misplaced: they fit almost anywhere, and almost never happen.

## Rules that are exact, if clients spread their calls evenly

| rule | verdict |
| --- | --- |
| A had no request in flight when the pool's connections opened | Built. It freed about a sixth of the local vetoes on ordinary meshes. Ignoring A's own pooled requests freed a little more, and missed 5 more of 150 |
| ...nor as many requests as the pool then had connections | No gain without the size rule; not built |
| A has no such pool on a twin, or on a host that shows the same link | Built. Before, any clear link vouched, and on seed 1 a link with another cause did. Links must now agree in step, lag and rate |
| N's other instances must call B as often as the link does | Built. My first version trusted a link's calls per request, a sum over chains that cycles swell (1.7 for a true 0.085). That made 3 false claims in 16 meshes. It now takes the best single chain |
| The lag is too short for the hops | **Dropped.** Once a request is inside N, N's later calls follow each other within 44 µs. And calls traced from the answer have no bound before them |

## Signs, which are not

Among the local vetoes that the exact rules leave. Misses are of 3,203 false links unless given:

| sign | frees | misses | verdict |
| --- | --- | --- | --- |
| More calls than 1 in `m`, where N has `m` instances | 22% | 16 | strong. Repeats fool it, so it waits 2 minutes and yields to a repeat on any host |
| The same link where N doesn't run | | 2 of 150 with any link, before lag and rate had to agree | strong, and only on crowded hosts: two neighbours with equal work would fool it every time |
| N's visible requests show no link to B | 60% | 223 | weak |
| An instance of N never connects to B | 34% | 100 | weak. Sites get different endpoints |
| A rival was in flight at every opening, and A was not | 19% | 94 | weak. Pools are shared |
| A has no such pool in another site | 13% | 85 | weak |
| The link shows on all of A's hosts | 37% | 209 | **a wrong guess.** It looked good, but if N is on all those hosts too it says nothing. Kept only as a check on the count of calls |
| The pool is too small for the link's overlap | 17% | 15 | not built: periodic callers never overlap (11 misses of 485 on the second generator) |
| No opening fell within the link's lag of A's step | 54% | 344 of 2,473 | not built: A's other endpoints open the same pool |
| Every opening fits another service's link to N | 21% | 17 of 2,473 | not built, as it needs each opening's gaps stored |

Three weak signs together freed over half, and missed 8 of 3,203 offline. In the loop (621bc96) they let through 8 of about 1,400 on 45
meshes of the second generator. There many endpoints are reached only through a pool, and the weak signs all follow from that one
fact. Asking that the pool have a visible owner did not cure it. A local neighbour now takes a strong sign and a weak one, or four
weak ones. A path through another host is about 25 times rarer, and takes two weak ones.

Suspects also stay for half as long as they stood, or over a day some lapse would be sure to come.

## Pools that always have short connections

Where no busy pool lacks them, the short connections are taken for a sample. That gave 82.6% against 73.6% on seed 1 with `reuse` 1
turned into 0.9. It also made a false claim at 115 s on seed 2: N's link to B had not been learned yet. The sample must now fill
first. Judging this pool by pool is unsound: 1,423 of the 3,203 false links had short connections beside their pool.

## The same search shuts visible doors

A door that the analyzer can't clear may lead nowhere: N's twin never calls B, or nothing that an earlier call reaches has a pool
back in. Due recall at 15 minutes on 200 services at 25,000 a second:

| clocks | seed | before | after |
| --- | --- | --- | --- |
| 1 ms | 21 | 57.7% | 72.2% |
| 1 ms | 22 | 50.0% | 57.2% |
| 1 µs | 21 | 88.1% | 89.2% |
| 1 µs | 22 | 83.2% | 79.4% |

In the last row, 18 of the 24 lost edges have one caller at 1.8 requests a second. The two that I compared had the same links in both
runs, so I take it for the luck of its few coins. My first version hid shut doors from the audit, and had to restart a link when one
opened again. Auditing them all the same is simpler, and gave the same recall within a point.

## Where it stands

At 2db5552, 20 meshes of the second generator (seeds 19 to 37, and 66) gave no claim through a pooled neighbour among 8,354. With no veto,
such meshes have about 30 each (241 in 8). Seed 66 was not fresh: it had fooled the count of calls twice, and is now the trap
`pooled_double_call`. So about 570 fresh chances bound the miss rate only at 1 in 190, with 95% confidence, which is short of showing
the 1 in 300 that I aimed for.

The same runs had 5 false claims with no pooled path, and 5 more came in 6 meshes with `--neighbour-pooling 0`. All 10 also appear when
no door is shut by placement. With 1 ms clocks, 18 runs of such meshes had none among 8,093.

## Next

Record requests on pooled connections as starts. The record format has room for them. That turns every pooled door into an
ordinary one, and finds the calls that only pooled requests make.

## When every call is partly pooled

With `reuse` at 0.1 on every call, each neighbour is a suspect, and due recall was 65.5% at 15 minutes and 79% at an hour. Two rules that tried to use the
new connections as a sample of the pooled ones, one for doors and one for each hop, each gained under a point. Neither was kept.
