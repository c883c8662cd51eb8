# Pulses: what was tried, and what it gained

This is the first design, which scored whole latencies (ed6b9256). [Timing answers from the call](timing-from-the-call.md) replaced it, and found that noise loses more than the budget does.

The aim was `depends` edges for 60% of the pairs with a gain from 0.5 in an hour, with no false claim. **The result is sound on nearly every scene, and far short of that recall.**
[pulses-argument.md](pulses-argument.md) has the argument, and [reviewing-the-pulses.md](reviewing-the-pulses.md) the attacks on it.
Recall is in percent, of the pairs with a gain from 0.5 / from 0.1. Every figure is one run, and a few claims either way are noise.

## Where it stood

These are on fresh seeds, with the final code and a longest request of 250 ms.

| mesh | time | all | indirect | claims, false | gain's error | width | cover |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `generate --services 400 --hosts 150 --rate 30000 --seed 8101` | an hour | 8 / 6 | 3 / 2 | 90, 0 | 31% | 10 gains | 100% |
| The same with `--placebo` | 30 minutes | | | 0, 0 | | | |
| Seed 8102, `--pooling 0.1`, flow records in milliseconds | an hour | 14 / 9 | 3 / 2 | 129, 0 | 42% | 8.5 | 98% |
| `--services 120 --hosts 45 --rate 10000 --seed 8103` | a day | 33 / 24 | 27 / 18 | 81, 0 | 31% | 4.3 | 100% |
| 400 services in 50 chains of 8, each with 0.1 to 1 ms of work and 20 requests a second, `--skewed-slots` | an hour | 100 / 100 | 100 / 100 | 878, 0 | 4% | 1.4 | 100% |
| Another such mesh, half pooled, from flow records in microseconds | an hour | 35 / 36 | 36 / 37 | 299, 0 | 3% | 1.0 | 100% |
| The seven files of deceptive scenes, seed 77, `--skewed-slots` | an hour | 67 to 100 / 40 to 94 | | 94, **5** | 1 to 7% | 0.6 to 1.3 | 92 to 100% |

The five false claims are the two conceded kinds: four of lockstep work, and one of cancelling ticks. The code was mended against those scenes, so their zeros are no independent test.
The chains have no worker limits, ticks or wide latencies, and are easy. Outside the scenes there were 1,477 claims and no false one, which can't show a rate of 1 in 10,000.

On the first mesh, holds added 5.5 ms to users' requests at the 99.9th percentile, 16.4 ms at worst and 0.12 ms on average. Without pulses that is 3.25, 12.2 and 0.06 ms. The flow mesh had 11.25, 30 and 0.19 ms, and the day 12.75, 39.7 and 0.10 ms. Nothing but the slot's length and the budget bounds that sum. No day of 400 services was run.
0.3.1 doesn't measure this. Pulses cost `calls` 1.1 points there at an hour (55.2 against 56.3%), which is more than they may, and `waits` 0.8.
The Rippler-style baseline, at its default window and threshold and so not at its best, gave 356 true `calls` and 37 false ones on that mesh. Pulses are far from twice that.

## Where the recall goes

S is `generate --services 120 --hosts 45 --rate 10000 --seed 7303`, and G is `--services 120 --hosts 45 --rate 30000 --seed 5101`. Unless a row says otherwise, these used 0.3.1's budget.

| S, 30 minutes | recall |
| --- | --- |
| The prototype, which has false claims, pairs every reply and holds 1.8% of all requests | 21 / 15 |
| The prototype, held to 0.4% | 12 / 8 |
| This code without the margin, which held about 0.3 to 0.5% of the busy services' requests | 9 / 6 |

So the mesh is hard, and **the budget is the largest loss.** The prototype counts every request and has the whole 2%. A real injector earns only for requests that it can tell apart, and shares the rest with the tests of `calls`.
Two thirds of the true pairs end at a busy service, where that bites most. I had guessed that soundness would cost most. It does on G, where a busy service has a group commit and most arrivals are in step with it.

| one change | mesh, time | before | after | kept |
| --- | --- | --- | --- | --- |
| The margin | S, an hour | 15 / 10 | 13 / 8 | yes |
| The margin, in an earlier form | G, 15 minutes | 14 / 10 | 5 / 5 | yes |
| The check | S, an hour | 20 / 11 | 15 / 9 | yes |
| The check | G, 15 minutes, no margin | 15 / 11 | 14 / 10 | yes |
| Likelihood ratios capped at 6, not 300, with stakes up to 3 | S, an hour | 13 / 8 | 16 / 9 | yes |
| A law for each client host | S, an hour | 13 / 8 | 15 / 9 | yes |
| Leaving out answers under 150 µs (cbd4532c), or under 500 µs | S, an hour | 16 / 9 | 15 / 9, 16 / 10 | no |
| A score for 60% of requests held, not 30% | G, 30 minutes, no margin | 17 / 12 | 17 / 12 | no |
| Slots of 50 ms, not 20 | S, an hour | 16 / 9, 8 ms | 16 / 9, 9 ms | no |
| Opening tests at 2.7 standard errors, not 2 | S, an hour | 13 / 8 | 13 / 8 | no |
| Reading connections with up to 30% overlap, not 5% | S, an hour | 15 / 9 | 15 / 9 | no |
| Fixed odds of 0.6% or 0.3%, not 1.8% | G, 30 minutes, no margin | 15 / 10 | 17 / 12, 16 / 11 | odds are fitted |
| Odds for 120% of the budget, not 60% | S, an hour | 13 / 8 | 13 / 8 | no |
| Stopping trials on replies at 1.6% (c8928ce4) | G, 15 minutes, no margin | 10 / 8, `calls` 58.3 | 14 / 10, `calls` 53.8 | no |
| The final margin and the new budget together | S, an hour | 16 / 9 | 13 / 9 | yes |

The row on replies also changed the pulses' share from 50 to 60%. The cap made `many-ticks` a false claim, because the wide range had hidden that lines understate the share in step. That share is now charged 2.5 times, a figure that is chosen and not derived.

## Designs that lost

- **Only requests that were open before the slot.** It needs a guard of the whole clock error, so it sees nothing of a service that answers in under 20 ms. It wasn't built.
- **A service's own holds as a control** (8cc478fd). They move its arrivals on a coin, so they measure what a move does. But they need a service that can be held, which about a quarter of G's strong pairs lack, and its own marks are few.
  It found 9 / 6 on G in 30 minutes, where pairs with a statistic of 200 stayed unpublished. In theory it also fails where two holds miss a tick and one doesn't, or where classes cancel.
- **The arrivals' spectrum alone, at the 90th percentile of the scores** (be3bb6a3), and then **the answers' spectrum with arrivals at one hold's worth** (c8928ce4). Each was fooled within minutes by a small class that owned all the high scores.
- **Odds by feedback on the account's level** (463b320a). The tests of `calls` keep a busy account full, so the odds fell to their floor. They now follow from what a marked slot costs.
- **Clients' credits for pulses.** They let a marked slot hold only a small share of a busy service's requests, mostly those of quiet clients, and gains came out up to four times too high.
