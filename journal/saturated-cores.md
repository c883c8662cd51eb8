# Mapping hosts whose cores are saturated

## The problem

The [real stack](../docs/internals/mesh.md#real-software) gave 20 of 21 calls on idle cores and 10 with four busy loops on its four cores, twice. The goal is 19.
We saved the collectors' records of those runs, and replayed them through the engine.

A process that waits for a core keeps its shortest lag and grows a tail of 10 to 20 ms. The engine fitted a sharp law to the tallest 3 ms of it.
To see what that cost, we took each call's whole lag histogram and computed how far a 4 ms shift moves it (Kullback-Leibler, over the channel's
background). That is the most evidence that one mark can give about a ripple. The `MOVED` bet must beat "half of the calls move", and gets about a quarter of it.
A first call needs about 8.3 there: the threshold, and the price of averaging four stakes.

| call, from its request's arrival | most from a mark | the engine's own estimate | marks in 15 minutes | most for `MOVED` in that time |
| --- | --- | --- | --- | --- |
| `auth → users-db` | 0.94 | 0.15 | 252 | 59 |
| `orders → orders-db` | 0.67 | 0.04 | 106 | 18 |
| `payments → fraud` | 0.52 | 0.01 | 113 | 15 |
| `cart → pricing` | 0.28 | 0.01 | 164 | 11 |
| `catalog → pricing`, and `→ inventory` | 0.11 | 0.02 | 432 | 12 |
| `reviews → users-db` | 0.12 | 0.01 | 331 | 10 |
| `orders → inventory` | 0.15 | 0.03 | 106 | 4 |
| `payments → mailer` | 0.10 | no link | 113 | 3 |
| `orders → payments` | 0.04 | 0.01 | 106 | 1 |

So the eleven missing calls were of three kinds. Seven had the evidence, some only just, and the engine threw it away. Three can't have it from their callers' marks: those
get 8 requests a second, and 2% of that is too few. They would need a chain of reply proofs, paid for from the same budgets. One, from `search`, is never marked at all.
**That puts the ceiling at about 17 of 21, and 19 is out of reach** at this traffic, budget and false rate.

## Designs

Each row adds to the one above. The figures are calls found in replays of one contended and two quiet recordings. A replay can't change the marks that were made.

| design | contended | quiet | mean time to a proof in the contended one, s (1,200 if none) |
| --- | --- | --- | --- |
| before | 10 | 17, 19 | 735 |
| **Broad laws:** fit the whole spread where the channel is quiet, and race and trace it like a sharp one | 14 | 17, 19 | 576 |
| Score a broad law's calls as rivals for one place, and not as independent events | 14 | 17, 19 | 552 |
| Take its decoys from before the anchor, and not one hold later | 14 | 20, 20 | 547 |
| The limits below, which false claims and lost recall forced | 14 | 18, 19 | 552 |

A fresh contended recording, on which the old engine had found 10, gave 16. Nothing much depended on the constants: widths of 30 or 50 ms, and 1.5 or 3 background calls within the law, gave the same counts.

Decoys one hold later mostly fall within a broad law, and cancelled its own calls: links that every request follows read 0.02 to 0.7 calls a request, and
their doors were slow to clear. Later calls were at first *refuted* (−37 for `storefront → reviews`), because the correction for chance assumed that only the held
trace gets to a reply. With a broad first link both do. Correcting only for the difference gave +43.

## What went wrong on the way

The recordings showed no false claim under any design, and nor did three generated meshes. They prove little, since few of their links are both broad and tempting.
So we put a wait of 4 ms before every call of every trap (`meshes/slow-traps.json`).

| seen | cause | change |
| --- | --- | --- |
| 3 false calls in 133 on the slow traps, where the old engine had none | A door is cleared when holds on the neighbour fail to take calls out of the law. No hold takes a call out of a broad law | Such holds don't count for it. Then 0 false in 1,421, over 11 seeds of an hour |
| One generated mesh lost 36 of 947 calls at 400 s, 27 of them one service's | Broad links took the place of narrow ones. After parallel calls, the lag from one reply is a spike and a tail, and the tail waits for other replies | A spike under 1 ms wide is never widened, and a broad link rests while narrow ones to its callee tell more. Either alone gave 923 or 933, and both 945 |
| In a live run, over half of `catalog`'s holds went to replies, and its own two calls stayed unproved | Probably its answers were being held to test a broad link that comes after them, which a 2.75 ms hold can't settle | The mapper is told that a broad link is not sharp |
| 2 false companions on one seed of a generated mesh | A local client made a call together with the request, and what it called next was traced as the request's. The narrow links at fault are there without broad laws too, but in that run proved nothing | No later call leads in a local client's request. A lead still needs only that its pair is proved, and not that very link. A small trap made after it did not show the fault |

On three fresh meshes of 400 services the final design found 52.0% of the calls in 15 minutes, against 51.8%, and 80.1% of the due ones either way, with none false.
With the same 4 ms wait before every call of a generated mesh, an earlier form of it found 372 calls in an hour against 323, and 270 against 260 on one of the second generator's.

## Live runs

All on reserved cores of a machine whose other cores were overloaded. None had a false claim or a failed request.

| engine | cores, busy loops, users' requests a second | calls at 5, 10 and 15 minutes |
| --- | --- | --- |
| before | 4, 4, 50 | 8, 9, 10 |
| broad laws, without the limits | 4, 4, 50 | 12, 14, 15 |
| with the first limit | 4, 2, 50 | 10, 14, 16 |
| with all limits (74e2602) | 4, 4, 50 | 8, 14, 14 |
| the same | 8, 8, 100 | 9, 12, 12 |
| 1c99b88 | 4, 4, 50 | 10, 11, 13 |
| 74e2602, and 1c99b88 | 4, none, 50 | 19, 19, 19, and 17, 19, 19 |

Both quiet runs missed `payments → mailer`, which the engine before had found. Its link is narrow, and the verdict that it keeps its time when the answer
is held came and went, on 36 held answers. We did not establish whether broad laws are to blame. The last contended run's slowest 1% took over 15 s, against 0.3 s in the one before.

Two busy loops were hardly milder than four: the lags were nearly the same. We expected twice the traffic on twice the cores to do better, as it earns twice the marks.
It did worse. A Node.js server has one thread, so `catalog` queued, and a mark on it was worth 0.01 where it had been worth 0.06.

## calls_per_request

It read low because a link counts only the calls within its law, and a narrow one also subtracts those one hold later as background. The histogram shows both losses, so
the count is now divided by the share that they leave. Mean error over the proved calls of three recordings:

| the tail is followed | quiet | quiet | contended |
| --- | --- | --- | --- |
| not at all | 8.5% | 6.0% | 9.2% |
| **while it falls** | 4.0% | 2.8% | 4.4% |
| while it rises by under 30% a bin | 4.0% | 2.4% | 3.1%, but one call read 20% high |

On saturated cores it still reads low for nginx, whose lag is a spike and a long, uneven tail: by 17 to 38% in a later run, and by up to 58% at twice the traffic.

## What is left

A reply trial is timed from when the reply was ready, plus the connection's usual time to close, while links are learned from the close itself. For a
client that closes late, and unevenly, the two differ by milliseconds. `storefront → reviews` then gets little from its reply marks: 1.5 from 126 in one run, and −4.4 from 273 in another.
A record of when each reply arrived would mend that.

## The figures of version 0.2.0

The shop then opened a connection for 21 of its 39 calls, and only those could be found.

**With CPU to spare, Ripplemap finds 19 of the 21 calls that open connections within 15 minutes. With the cores saturated it finds 13, and misses
the goal of 90%.** Each run was from the package at 1c99b88, under `taskset` on 4 reserved cores of a busy 32-core AMD EPYC virtual machine.
Node.js was 20.20, not Debian's 18; the other servers were Debian 12's.

| run | calls found, of 21, at 5, 10 and 15 minutes | false claims | failed requests | holds over 5 ms | `calls_per_request`: mean and worst error |
| --- | --- | --- | --- | --- | --- |
| defaults | 17, 19, 19 | 0 | 0 of 43,611 | 1 of 4,875 | 4%, 12% low |
| `--hogs 4` | 10, 11, 13 | 0 | 0 of 40,281 | 0 of 4,876 | 9%, 25% low |

False claims are of any kind, at any look. In both runs `coverage` listed all 18 kept-alive and UDP calls, and the perimeter cut none.
One call is always missed: `search` makes it, and its requests all come over kept-alive connections. `payments` calls `mailer` after it has answered, which takes more marks to prove than
some runs get. With the hogs, each step of a Python or Node.js application waits several milliseconds for a core, which hides most of a 4 ms hold.
In that run the shop stalled once for about 20 s, for a reason that was not traced.

The users' latency, from `--alternate --period 15` on an earlier engine with the same holds, in which no request failed:

| run | experiments | requests | median | slowest 1% |
| --- | --- | --- | --- | --- |
| 900 s | on | 16,748 | 18.7 ms | 87 ms |
| | paused | 16,616 | 19.1 ms | 377 ms |
| 330 s, `--hogs 4` | on | 5,248 | 63.1 ms | 161 ms |
| | paused | 5,096 | 61.2 ms | 1,026 ms |

Between neighbouring periods, the median with experiments differed by −0.4 ms on average, with a standard error of 0.4 ms, over 30 pairs. With the hogs it was
+1.4 ms, with a standard error of 4.3 ms, over 11. The slowest 1% is set by a few slow moments, which in both runs fell more in paused periods.
