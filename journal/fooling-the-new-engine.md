# Fooling the new engine

The aim was a false claim, or a true edge removed, from ordinary set-ups in `ripplemesh simulate`. The method was to read the code for
an assumption, write a scene that breaks it, and vary the scene's lags, rates and pooling. All figures are simulated, and count every version of the map.

## What fooled it

Every success had two pieces of work **in step**: one trigger starts both, or their timers share a period.
Independent traffic at a shared queue never fooled it, since a hold then only changes who goes first.

| false claim | scene | before | the wrong assumption | the mend |
| --- | --- | --- | --- | --- |
| `waits` | `repeat-in-queue`, `unwaited-in-queue` | 7 of 7 seeds, after 145 to 4,175 s | A reply that nobody waits for does nothing. But it sets off the repeat, which takes the worker that the caller's next call needs | A reply that may set off another call to its callee proves no wait. A real wait includes the last reply too |
| `waits` | `handshake-on-coarse-clock` | 3 of 3 seeds, after 900 to 2,240 s | The last call before a reply is its own. With 100 µs stamps the next turn can seem to come first, but only for a sham, so the score saw the coin | Only a call that is surely earlier counts |
| `reaches`, `precedes` | `leftover-work`, `chore-in-step` and their kin | 32 of 206 and 5 of 13 claims, from 20 s | Other work is as frequent during a request as in idle time. A timer with the requests' period is never seen in idle time, and a request that waits for a worker lasts until the reply | The reply's call must go out during the request, and requests on a timer are doubtful |
| `reaches` | `chore-called-back` | 8 of 8 variants, from 170 s | The same, with no timer: a job notifies a service, is called back, and calls on during that request | A request that comes while a background call is unanswered is doubtful, and never taken as lone |
| `calls`, with `requests` or `connections` | `job-queues-behind` | 12 of 100 claims from 35 s; 4 of 45 from 2,715 s | On a host with one service, a reply can't carry the mark to another program. It can, if a job queues behind the service's call | Replies end a race there too |

What the mends cost, on `generate --services 120 --hosts 45 --rate 25000 --seed 5` at 900 s:

- Leaving out replies with a sequel: due calls unchanged on three seeds. All calls fell from 347, 344 and 347 of 504 to 344, 339 and 346, or 0.6 points.
  Those replies are lost to `calls` as well as to `waits`, because one tally serves both. Two tallies should win that back.
- Doubting call-backs: indirect `reaches` fell from 49 to 42 of 718, on one seed, before they were also barred from being lone.
- The extra door: nothing, with `--sensor requests` (148 calls either way).

## What did not

- A reply that comes just as the caller answers, or just as it makes its next call, to exploit the error in timing a hold: 39 variants, with stamps of 1, 100 and 1,000 µs,
  clock jumps, and up to 10,000 s. The blur holds.
- Background jobs and closed loops at a shared worker or batch tick, with independent or periodic requests.
- Sidecars with multiplexed connections, shared processes, and thinned channels at 3,000 requests a second.
- Removal: 14 scenes for 100,000 s with each sensor, whose calls turn pooled, rare or unwaited, or move to another service. No true edge went.

The random traps found none of the faults above, even with periodic and closed clients added. They have no job that pokes a service and goes on, and few slow single workers.
Of 180 random scenes that had both, one gave a false `reaches` after 1,540 s. That showed the first mend for call-backs to be incomplete: such a request still counted as lone.
It fooled 3 of 3 seeds within 2 hours before that was mended, and none after. It is now `gateway-chore-called-back`.

## Totals

These are false claims of published ones, at "End a race at a reply on a host with one service too", before that last mend. The runs cover every trap mesh (15 minutes to 6 hours),
the five meshes that fooled 0.2.0, seven random meshes, `--cloud`, and 12 seeds of each new trap. Scenes recur between runs, so the claims are not independent.

| sensor | runs | hours | `calls` | `waits` | `reaches` | `precedes` | true edges removed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `owners` | 53 | 167 | 0 of 4,675 | 1 of 2,597 | 1 of 5,254 | 0 of 728 | 0 |
| `requests` | 35 | 92 | 0 of 2,590 | 0 of 1,424 | 0 of 2,590 | none | 0 |
| `connections` | 23 | 68 | 0 of 489 | none | 0 of 489 | none | 0 |

The false `reaches` is the one above, and the false `waits` is the one below. Six runs with `--placebo` published nothing.
These counts are too small to show a rate of 1 in 10,000, and only 758 of the claims come from runs of 6 hours or more.

## What remains

- **`meshes/unsolved-traps.json` gets a false `waits` within a minute.** A job in a's process sets off a request to a, calls b, and then takes q's only worker just before
  that request needs it. Holding b's reply really does delay a's answer, and the records look like those of a handler that calls b and then q. It fooled 6 of 8 variants.
  A sound test would race each hop, from b's reply to the call to q and from that same call's reply to the answer. It would lose many waits in the middle of a handler.
- A sequel is noticed only if it follows its reply within 300 µs, and only on a channel that is quiet enough for that to stand out. A retry after a pause could still pass for a wait.
- A job that is called back after its own call was answered, as through a broker, is not recognised.
- On a host with one service, traffic with servers outside the catalog is assumed to bring no mark back. The simulator can't test that.
