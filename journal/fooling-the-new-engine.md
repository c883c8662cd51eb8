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

The false `reaches` is the one above. The false `waits` came within a minute, from a job that gets ahead of a request in a queue. That is mended
([late-waits.md](late-waits.md)), and its three scenes are in `meshes/source/traps/waits.py`. Six runs with `--placebo` published nothing.
These counts are too small to show a rate of 1 in 10,000, and only 758 of the claims come from runs of 6 hours or more.

## The second attempt

This one was aimed at the parts that were new: probes along chains, routes, prompt and late waits, and relays. Each mend was attacked again.

**Independent traffic at a shared queue did fool it this time**, for `waits`, `reaches` and `precedes`. And the plain race, which had passed the first attempt, gave false `calls` within a minute with every sensor.

| false claim | scene | first seen after | the wrong assumption | the mend |
| --- | --- | --- | --- | --- |
| `calls`, `waits` | `overtakes-when-held`: neighbours get requests together, and share a database with one worker | 55 s | A hold can only postpone a door. But the neighbour's call overtakes the held one, and its reply comes early | A mark's outputs count whatever the doors do |
| `calls` | `overlap-when-held`: housemates share a multiplexed connection | 310 s, 6 of 6 variants | A mark can't hide a stay. It made two calls overlap, so the reply was dropped as doubtful | After a mark, every possible reply is followed |
| `reaches`, `precedes` | `job-behind-request`, `job-behind-reply`: a job queues behind a handler's call, with independent traffic | 425 s, 7 of 8 variants | Only a request can bring the mark back to other work | Any reply ends a step too |
| `precedes` | two timers in one job | 90 s | A mark can only put the next input later | A call after that input can still make a bet lose |
| `reaches`, `precedes` | `submit-and-poll`, `timer-behind-balancer`, `chore-called-back-later`, and a job in the same bursts as the requests | 55 to 1,625 s | Work that is never seen in idle time belongs to the request. A balancer also hides a timer, by making its gaps multiples of the period | Holds must show that requests lead to that callee, and a call must come within 5 ms of an input. No call is traced in a crowd of requests |
| `waits` | `job-among-log-calls`: handlers log to b, and a job calls b and takes the worker, with independent traffic | 890 s | Some calls that are made for requests vouch for all. The first mend asked that most replies move an answer, but a reply that the law doesn't fit scores 0 and never loses | Both laws must cover most of the calls |
| `waits` | `answer-overtakes-job`, `handshake-ahead-in-queue` | 355 s, 905 s | An answer that is missing from its place was held. It came early | The prompt law is flat up to its peak, and replies with a sequel are left out |

Two mistakes recur. One is to forget that **the absence of a held message is a signal too**: it lets other work go sooner. The other is to check something for a callee as a whole, and then trust it of each call.

### What did not

- Relays, with handshakes, neighbours and a job in the quiet service's process. This is a weak test: the owner has one service, so none of its calls can be false as `calls`.
- The weights that routes give to wins, against doors that come in storms or take turns with the requests (16 variants).
- With `connections`, a local client that calls b both beside a and after it (16 variants, which published nothing at all).
- A job that starts during a request of a minute, and leftover work that is rare among a handler's calls to the same callee.
- Removal: 6 scenes for 100,000 s with each sensor, whose calls turn pooled or rare, move to a housemate, or cross clock jumps. No true edge went. These ran before the mends.
- `--placebo`: 15 runs of 14 hours in all, with each sensor, published nothing.

### Counts

These are false claims of published ones, over all the builds from before the first mend to after the last. Scenes recur, so the claims are not independent, and they are too few to show a rate of 1 in 10,000.
The random scenes came from two throwaway generators, which favour single workers, jobs in a service's process, steady lags and requests in step. They ran for 20 to 60 minutes each.

| scenes | sensor | runs | `calls` | `waits` | `reaches` | `precedes` |
| --- | --- | --- | --- | --- | --- | --- |
| random | `owners` | 55 | 0 of 5,738 | 0 of 2,805 | 4 of 6,256 | 0 of 1,628 |
| random | `requests` | 15 | 0 of 978 | 0 of 522 | 0 of 978 | none |
| random | `connections` | 11 | 0 of 171 | none | 0 of 171 | none |
| written to fool it | `owners` | 142 | 14 of 1,464 | 40 of 938 | 72 of 1,591 | 26 of 193 |
| written to fool it | `requests` | 17 | 30 of 342 | 8 of 192 | 30 of 342 | none |
| written to fool it | `connections` | 7 | 4 of 40 | none | 4 of 40 | none |

Every fault was found by reading the code. The random scenes found none that was new, and missed the false `calls` even before it was mended. So a clean random run says little.
After the mends, no run gave a false `calls`.

## What remains

These four scenes, in `meshes/unsolved-traps.json`, **still get a false claim** in an hour with the default sensor. In each, other work is locked in step with the requests, to within a few milliseconds, and calls one of the handlers' own callees.

| false claim | scene | seeds of 3 |
| --- | --- | --- |
| a `reaches` b | A user submits work to g, and polls through a 60 ms later, at 2 or 5 a second. g answers the first at once, and calls c and then b after 65 ms. The poll calls c too, and takes 20 ms | 3 |
| c `precedes` b | g has one worker, which it keeps for 62 ms after answering and then for a call to c. The user's next request comes after 60 ms, waits for that worker, and calls b. Other requests call c | 3 |
| a `reaches` b | `timer-behind-balancer` with a on five hosts, g's timer at a phase of 4 ms, and a handler in g that calls c too | 3 |
| a `waits` for b | `job-ahead-in-queue`, with a handler that first calls b and doesn't wait. The job makes half of the calls | 1, or 2 if that call takes 1 ms more |

They have one root: holds show that *some* calls to a callee are made for requests, and the engine then trusts each call that comes at a likely time. A sound rule would have to test each hop of the one chain, as routes do.

These were not mended either, or can't be tested here:

- A sequel is noticed only if it follows its reply within 300 µs, and only on a channel that is quiet enough for that to stand out. A retry after a pause could still pass for a wait.
- On a host with one service, traffic with servers outside the catalog is assumed to bring no mark back. The simulator can't test that.
- The simulator has no shared processor, lock or connection pool within a host, so nothing here tests a mark that passes through one.

## Checks of the build with probes

The build is "Trace no call that is made in a crowd of requests". None of these runs had a false claim. **The 30,000 claims from long runs were not collected,** for want of CPU time.

| run | result |
| --- | --- |
| the four small meshes that had fooled 0.2.0, for 6 hours with each sensor | 76 claims |
| the 200-service one, for 15 minutes with owners | 1,479 claims |
| random traps for 15 minutes: seed 3 with owners, 4 with requests, 5 with connections | 1,245, 410 and 80 claims |
| `generate --services 120 --hosts 45 --rate 30000 --seed 1451`, for 15 minutes | 98.5 / 71.8% of due / all calls |
| … with `--cloud --jitter-ms 3.5` | 98.5 / 69.5% |
| … with clocks up to 5 s wrong, drifts of 2,000 ppm and jumps of 2 s | 98.5 / 71.2% |
| … with `--placebo` | nothing published |
