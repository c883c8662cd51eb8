# Giving the baselines their best chance

A comparison with a badly tuned rival says nothing. So a baseline here doesn't publish at a threshold of our choosing. It ranks every pair, and
`sweep` picks the setting and the threshold afterwards, with the truth, separately for each mesh and time.

The figures below are from the tuning mesh (`generate --services 400 --hosts 150 --rate 100000 --seed 1`, one run), after an hour. Recall is of
due edges, and "strict" means under 1 false claim in 10,000.

| method and setting | strict recall | best F1 (threshold) | precision at 60% | attributed for free |
| --- | --- | --- | --- | --- |
| windows, 5 ms | 9.8% | 0.40 (2.67) | 17% | 40.5% |
| windows, 10 ms | 7.2% | 0.36 (2.24) | 17% | 34.2% |
| windows, 20 ms | 10.1% | 0.37 (2.43) | 22% | 31.8% |
| windows, 100 ms | 1.1% | 0.25 (1.27) | 15% | 3.7% |
| windows, 1 s | 0 | 0.20 (−1.00) | 11% | 0 |
| nsdminer, logs | 0 | 0.52 (0.76) | 55% | |
| nsdminer, ratio | 0 | 0.53 (0.07) | 52% | |
| orion, 0.5 ms, mean / any host | 0 / 0 | 0.58 (3.77) / 0.50 | 64% / 46% | |
| orion, 2 ms, mean / any host | 0 / 0 | 0.63 (3.92) / 0.53 | 74% / 50% | |
| orion, 10 ms, mean / any host | 0 / 0 | 0.71 (3.65) / 0.57 | 82% / 57% | |
| placement, busy from 100 | 1.1% | 0.51 (2) | 38% | |

## What it showed

**Time doesn't help a method that can't attribute.** Strict recall of 5 ms windows was 12.0% at one minute, 10.0% at five and 9.8% at an hour,
while the threshold that it needed rose from 4 to 38. That is how a false pair with a real ripple behaves: its statistic grows like a true one's.
On the full-size mesh it was 4.3% at one minute and 3.7% at five, against 26% with free attribution.

**Strict recall is a noisy figure.** With a few thousand edges it ends at the first false pair, and it ran from 4% to 16% over four meshes. On a
mesh of 40 services Orion-style got 34% in a minute. Precision at a fixed recall is far steadier, so the docs give both.

**We guessed that Orion-style would want its finest bins,** since first calls lag by under a millisecond, and made 0.5 ms the default. The
coarsest won, probably because 100 bins of 10 ms also cover the later calls. That is the end of the range that we set out to try; wider bins
might do better still. Averaging over a service's hosts, which its description doesn't ask for, beat "any host" in F1 at every width, so it stays.

**Short windows win early, and longer ones late.** With free attribution on seed 101, 5 ms led 20 ms at an hour (48% to 40%) and trailed at 12
hours (58% to 63%). The runs were stopped before a day, and 100 ms was not run that long.

## Choices in the baselines' favour

- Windows follow the host's record clock. By the injector's clock, an offset of 3 ms would put most of a 5 ms window's records in the wrong one.
- One window in each 55, at a random place, instead of an independent coin for each. Clumps of windows would run into the budget.
- Free attribution counts ripples by Benjamini and Hochberg's rule, which is laxer than the union bound that Ripplemap pays.

The defaults of `simulate --method` are near the best F1, not the strict thresholds. Those change tenfold with the length of the run, and
would leave three of the four maps almost empty.

## With requests and owners

On connections alone and 0.2.0's meshes (seeds 101 to 103, an hour), strict recall was 4 to 16% for windows and under 5% for the other three. Precision at 60% of due edges was
38 to 47% for windows, 62 to 63% for NSDMiner, 83 to 90% for Orion-style and 38 to 49% for placement. Free attribution gave windows 42 to 48%.

On a pooled mesh those methods would see almost nothing, which would make a cheap victory. So they get every request as a flow, unthinned, and windows is spared the rule against aiming.
Its holds are now 2.75 ms, the longest that the injector makes, where they were 4 ms.

The passive list by owner is the rival that matters. In 15 minutes on seed 101 it had 97 / 96% of due / all calls with none false, against 95 / 64% proved by the first engine with owners. Its first
sweep showed 80 false edges and a strict recall of 49% of all calls. All 80 were background calls, which the scorer leaves out and the sweep had not. Giving a shared owner's calls to each of its services
lifts it to 100 / 99%, with 68 false claims in 2,047.

## The sweep with request records

```
ripplemesh generate --services 400 --hosts 150 --rate 100000 --seed 101 > mesh.json
ripplemesh sweep mesh.json --seconds 900 --seed 101 --windows-ms 5,20
```

`sweep` tries every setting and threshold with the truth in hand, which favours the baselines. These are the best of that one run.

| Method | Due / all calls at under 1 false in 10,000 | Precision at 60% of due calls | At 85% |
| --- | --- | --- | --- |
| `windows` | 16 / 8% | 30% | 13% |
| `nsdminer` | 0 / 0% | 64% | 53% |
| `orion` | 0 / 0% | 73% | 54% |
| `placement` | 0 / 0% | 39% | 39% |
| `owners` | 97 / 96% | 100% | 100% |
