# Testing each step of a chain by its own holds

## Problem

A fourth set of scenes (`pulse-traps-strays`) got 5 false edges of 32 in two simulated hours. A commit swallowed the relayed hold, and a call that nobody awaited then looked awaited.
The guard against that compared distances between messages, and each round of scenes had beaten it. The wrong assumption was that a relayed hold tests the steps above the first at all.

Indirect recall was also low. Every figure here is one run of an hour, and runs differ by about 2 points, or 5 for indirect pairs. Recall is in percent, of the pairs with a gain from 0.5 / from 0.1.
S is `generate --services 150 --hosts 56 --rate 8000 --seed 8102`, and all choices were made on it.

## Where the misses were

A script read each pair's chains from the mesh file (`--services 400 --hosts 150 --rate 30000 --seed 8101`), and gave it the first cause that fits. These are the pairs with a gain from 0.5, before any change.

| cause | proved | pairs |
| --- | --- | --- |
| The dependency is too quiet to hold | 1 | 36 |
| Under 5 marks an hour can fall on the pair's requests | 4 | 43 |
| Slow work follows some reply | 5 | 51 |
| Under 12 marks an hour can be prompt | 13 | 42 |
| A service on the way is too quiet to hold | 4 | 28 |
| An instance on the way makes over 100 calls a second | 42 | 122 |
| None of those | 250 | 307 |

The first and third rows are 14% of the pairs, and more time hardly helps them. So 85% in a day is about the ceiling of this method.
A dump of each missed pair's tally showed the rest: the guards made true marks low (13 high against 19 low, on one plain chain), and dropped nearly all trials at a busy step.

## The design

The origin's coin now tests only the first step. The relayed shams say which replies further up came from the origin, and real holds on just those replies test each later step.
[The manual](../docs/internals/dependencies.md#chains) has the rules. If the first step doesn't wait, the coin can't change which trials reach the top, so the bet stays valid. If a later one doesn't, its own holds show that.

| step | all pairs | indirect |
| --- | --- | --- |
| Before, with the false edges | 54.4 / 42.5 | 26.1 / 20.9 |
| Real holds as one more guard (ec1ece89) | 51.3 / 39.4 | 14.5 / 13.3 |
| More shams, contested trials kept, and pulses proving only direct calls | 53.5 / 42.0 | 20.3 / 18.2 |
| Real holds in place of the old guards, at every step, and marks at the top step | 59.2 / 44.7 | 29.0 / 22.7 |
| *Instead, only where a hold can be swallowed* | *58.8 / 44.0* | *27.5 / 21.3* |
| *Instead, without needing the edges of both parts* | *59.2 / 44.2* | *29.0 / 21.8* |
| The chance of a false stop is measured, and a held reply counts once | 61.8 / 45.1 | 31.9 / 22.7 |
| *Instead, 2.5 nats for a step in place of 5* | *65.4 / 48.8* | *39.1 / 28.4* |
| **Relayed marks bid as much as an open wait** | 67.5 / 52.3 | 49.3 / 37.8 |

The rows in italics were switches in a scratch build, and were not committed. So were these, each of which changes one thing in the last row. That row is the best of several like runs, so each difference is overstated by a point or two.

| change | all pairs | indirect |
| --- | --- | --- |
| Contested trials are dropped, as before | 62.7 / 49.0 | 36.2 / 30.7 |
| Shams are relayed at odds of 1 in 16, not 64 | 61.0 / 47.7 | 34.8 / 28.9 |
| One call in 64 is held, and fewer with time | 64.9 / 51.6 | 40.6 / 36.0 |
| No marks for a later callee that an instance knows nothing of | 64.5 / 50.6 | 40.6 / 35.1 |
| Four marks a second on a busy link, not one | 66.7 / 51.6 | 46.4 / 36.9 |
| A quarter of the bid | 64.9 / 51.0 | 42.0 / 34.2 |
| Later calls are trusted without holds, which is unsound | 67.5 / 53.2 | 49.3 / 38.7 |

Proved calls stayed between 370 and 380 in all of these runs. A busy link then got fewer marks, since pulses were left too few to bound a gain. That was not measured alone.

**Wrong guesses.** I expected real holds to come as often as relayed ones. They came up to 100 times less often, because nobody asked for marks at the top step, and a quiet instance made none that had no value.
I also first counted a held reply once for each sham that had passed it, which is no valid bet.
Under flow records I left out the holds that had passed another call, and those are just the ones that lose. That gave `audit-validate-render` a false edge in 2 hours of 28, and in none once they counted.

**What it costs.** A chain through a service that is too quiet to hold is no longer proved. More replies are held and more shams relayed, and what that costs a cluster at full size was not measured.
A step needs only 5 nats on the pair's own requests, so a scene in which a callee is awaited for some requests, and ends just before the answer of others, may pass once in 150 tests. Nobody has attacked this design yet.

Deleted: the distances from other inputs (`Places`, `Sequel::anchors`), the product of the steps' margins, the dropping of contested trials, and `Doubts::Leak`.

## On fresh seeds

[The manual's hour](../docs/results.md) is of 7bb4751f. It gave 55 / 46, and 39 / 30 of the indirect pairs. The code from before was not run on that mesh.

A day of `generate --services 400 --hosts 150 --rate 4000 --seed 44001` (f774e483) was stopped after 12 hours for lack of time. Its median service gets 0.6 requests a second, which is too few to hold, so it can't be set against the aims for a day.
It had 32 / 25 after an hour, 44 / 35 after six and 49 / 39 after twelve, with 30 / 24 of the indirect pairs and 53% of all calls. None of its 657 edges was false.

The 30,000 claims without a false one, the baseline, and the comparison of `calls` with 0.3.1 were not run again.

## Two wrong answers in blast radii

- **"No delay passed"** rested on a null result, which a commit or a queue can give for a call that every request waits for. Excluding loops would not have done, as `pulse-traps-overlaps` has none. A bound now also needs the answers to leave before the calls end. Services that always have a request open lose their bounds.
- **An inferred row** used a wait's share of calling requests before any gain showed how many of them wait. A step's rates now count only once it has a gain. What that costs in cover was not measured.

## Not done

- **The width of intervals.** On the mesh of 400, the upper end alone was 1.4 gains at the 30th percentile and 2.9 at the median, so no better lower end can bring the median width under 1. An upper end from traces must assume that they lose all callers' requests alike, and was not built.
- **Slot length** was not varied, and nothing was tried for instances with 10,000 requests a second, or for the calls that a day doesn't prove.
