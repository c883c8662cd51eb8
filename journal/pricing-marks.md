# Pricing marks by the holds that they cost

## The problem

An hour of 400 simulated services proved 65% of the strong dependencies, and its hosts rested for 58% of the time. Under the simulator's stalls, one hold in 600 overruns.
The rests grow fourfold, so a host gets about four overruns in its first hour, and about one an hour after that, however it holds. That is some 2,400 holds. A step's proof needs about eight, so the question is which holds are made.

## Where the holds went

We guessed that chains wasted them, since each open step asked for two marks a second on every host. So that was changed first, and it gained almost nothing. Then each hold was counted by the wish behind it:

- Chains had only a fifth of the holds on replies. Tests of `calls` had two thirds, and many of those needed over 1,600 marks each.
- **A server sees only a client's address, so one rule covers all of a host's callers.** A quiet caller that asks for 2% of its few replies gets 2% of its busy neighbour's held too.
  And the rule gets the highest chance that any of them wants, and yields only if all do. In one run, nearly half of the counted holds came from such mixed rules.

## The design

- **The mapper gives each open step a chance and a worth.** The chance would end the step in 40 s, and the worth is how many ways of open chains pass it. A step that has had 16 marks is slowed in proportion. Of a pair's chains, only the busiest get marks.
- **The analyzer prices a wish by all the replies that its rule holds.** A wish is dear if few of those holds count. A dear one gets at most about a mark a second, and yields.
- **The governor paces by risk.** The share of late releases gives each hold's chance of an overrun. The rules that yield are thinned once the risks add up to more than one overrun an hour, and the others only two overruns later.
  The old governor thinned all rules by lateness alone, so it also thinned a host that made one hold a minute.

## What each change gained

M is `generate --services 120 --hosts 45 --rate 30000 --seed 7203`, for 30 minutes. Each row is one run, and differences of three strong pairs are noise. None had a false claim.

| | strong `depends`, of 138 | all `depends` | `calls` | holds | overruns | at rest |
| --- | --- | --- | --- | --- | --- | --- |
| Before (581792f2) | 87 | 277 | 349 | 67,000 | 121 | 34% |
| *The same, with no stalls* | *96* | *304* | *366* | *105,000* | *0* | *0* |
| Steps with a chance and a worth, and pacing | 91 | 280 | 357 | 58,500 | 85 | 17% |
| And weak tests of `calls` yield, with a cap | 90 | 275 | 352 | 49,700 | 101 | 24% |
| *And longer times to finish, with old tests yielding* | *92* | *283* | *350* | *53,400* | *96* | *20%* |
| *That without pacing* | *90* | *288* | *360* | *66,400* | *110* | *28%* |
| *That with pacing, and the price of the whole host's replies* | *91* | *288* | *349* | *47,600* | *82* | *16%* |
| **The price of the whole host's replies, a slower pace, and fewer chains yielding** (063aa37f) | 92 | 293 | 354 | 43,300 | 71 | 12% |

The rows in italics were not kept. So pacing buys fewer overruns and no recall, and the last row's three changes were not run apart.
Keeping a yielding wish out of a mixed rule was tried later: in 15 minutes of M it gave 252 `depends` against 258, and 50 overruns against 47.
On a mesh with half the traffic, ranking chains by their share of the caller's requests gave 137 strong pairs, and not doing so 147. It was dropped.

These are an hour of `generate --services 400 --hosts 150 --rate 100000 --seed 55311`, a seed that nothing was tuned on:

| | strong `depends`, of 547 | all `depends` | `calls` | `waits` | holds | overruns | at rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 581792f2 | 353 (64.5%) | 975 | 1,150 | 552 | 342,000 | 596 | 58% |
| 063aa37f | 384 (70.2%) | 1,076 | 1,231 | 590 | 256,000 | 415 | 28% |

Both are from before a wait after long work needed a timer's witness. On real processes, the shop had 74 of 91 pairs after five minutes, with 1,462 holds. Earlier runs had 61 to 66 of 94, on other days.
The bank proved nothing in five minutes on three starved cores, with 20% stolen: its hosts made 212 holds, and could hold for only a fifth of the time. The old governor was not run beside it.

## Why 85% is out of reach

With no stalls at all, the mesh with half the traffic proved 80% of its strong pairs, before and after. These were the 39 misses:

| obstacle | pairs |
| --- | --- |
| The test goes on, mostly on a chain with too few requests for 2% of them to give eight marks an hour | 18 |
| No bets. Most end at one service, where we think that requests overlap on a connection, so that holds last only 1.5 ms | 12 |
| A process whose threads can't be followed | 7 |
| A callee with under 50 requests a minute | 2 |

The first and the last are limits of the promise, and no market can lift them.

## Two possible losses

- On 22 virtual machines, a run with pacing made 5,356 holds and proved 29 `depends`, and an earlier one without it made 10,797 and proved 39. Their stalls differed, and both had [another fault](bugs/a-tunnel-spares-every-service.md).
  But pacing may thin too much where one release in 100 is late. One overrun an hour was fitted only to the simulator's stalls.
- A simulated mesh of 100 services with 250,000 requests a second and no stalls had 26% of its strong pairs after five minutes, against 38% before. The seeds differed, and the stricter proof came in between. The caps on dear wishes also apply to calm hosts, and may be the cause.

## Pacing was taken out

Pacing bought no recall, and on real machines with late timers it could cut a slow test to 1/256 before any hold had overrun. Now nothing is thinned until one has.
The rules that yield then get a share in inverse proportion to the rest that the next overrun would bring: a quarter, a sixteenth, and so on. The others are never thinned.

The new rows also [relay every way with a trial](bugs/a-sample-of-ways-wasted-holds.md). Each is one run, and none had a false claim.

| | strong `depends` | all `depends` | `calls` | holds | overruns | at rest |
| --- | --- | --- | --- | --- | --- | --- |
| 15 minutes of M, with pacing | 84 | 259 | 338 | 33,300 | 45 | 10% |
| **Without it** | 83 | 255 | 337 | 31,700 | 69 | 17% |
| *And waits ask to end in 40 s, not 10* | 84 | 257 | 335 | 33,800 | 62 | 14% |
| *And calls in 20 s* | 87 | 260 | 341 | 36,500 | 58 | 13% |
| 5 minutes of the busy mesh above (seed 811), before | 51 | 90 | 217 | 123,400 | 0 | 0 |
| **Now** | 55 | 94 | 215 | 120,800 | 0 | 0 |
| *With eight times the cap on dear tests, and twice that on chains* | 55 | 95 | 218 | 149,400 | 0 | 0 |

So the simulator shows no gain in recall, and half as many overruns again. They stay under those of [0.5.0's engine](simulator-with-stalls.md): 82 against 115 in 20 minutes of M, and 13 to 16 against 18 on the small mesh.
The caps are not what the busy mesh lost. Its 209 strong pairs are still at 26%, and the cause is not known.

## Not done

- One busy pooled connection still earns ten requests a second at most, since packets don't show where a request ends. `why` names the setting that lifts this.
- The market doesn't divide a caller's 2% among its callees with no agent. Their chains now ask for equal numbers of marks, which should help, and that was not measured.
- The governor has two classes, where a rank for each rule would let a late host drop the dearest first.
- 0.5.0 was not run under the same simulator.
