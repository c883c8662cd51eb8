# One plain test in place of the tracer

## The problem

The engine of 0.2.0 had 11,300 lines, 308 tuned constants and 27 special rules, and had been fooled in over 44 ways. Given perfect records, with each service on a host
of its own, it found 85% of due calls in 15 minutes and 92% in a day. On an independent pooled mesh it found 3% and 8%. A 180-line study that was given requests and
owners found 98% and 99%, with one test and no tracing. So the engine was built again around that test. The old engine's last commit is the parent of
"Rebuild the engine around one test"; the release a0a1b8f has the same one.

Below, "due / all" is the share of `calls` found for services with an owner of their own. Mesh 2 is `generate --services 400 --hosts 150 --rate 100000 --seed 2`, and mesh 5 is
`--services 120 --hosts 45 --rate 25000 --seed 5`. Both were tuned on. Each figure is one run, and two runs of one build on other coins differ by about a point, so
small differences below mean nothing.

## What differs from the study, and why

| study | here | why |
| --- | --- | --- |
| One output is assumed for each input: `ln((1 − caused) + Σ ratio)` | A Poisson likelihood: `Σ L(lag − h) − L(lag)` | Bursts give an excess at every lag. In the study's form that dilutes a true peak; here it cancels. Not measured apart |
| A bin counts if a run of 3, 7 or 17 stands out | The widest run that agrees with all narrower ones, shrunk towards chance | A wide lag's information is in its slope, so it needs a smooth law, and a sharp one must stay sharp |
| A call is proved when any one test passes 14.5 | One statistic for each claim: averaged within an input, multiplied across inputs | Taking the best of many tests needs a union bound, and throws away the rest |
| The reply's time without a hold is known | Arrival, less the hold as the kernel timed it | The first idea was "less the planned hold". Under a placebo that puts every mark a hold early, which looks exactly like a ripple |
| Budgets are split once | Each analyzer asks for what its tests need | See [the-market.md](the-market.md) |

The first run, on the old generator, gave 97.7 / 73.2% at 15 minutes. On the new one it gave 97.0 / 74.2% (seed 1, 200,000 requests a second) and 95.1 / 67.1% on mesh 2.

## Steps

| change | mesh 2, 15 minutes | mesh 5, 15 minutes | mesh 5, 2 hours | its `waits` |
| --- | --- | --- | --- | --- |
| first version | 95.1 / 67.1 | | | |
| the prompt part of a reply's law; the level ahead of the input; priorities; a quiet client's first hold | 96.2 / 67.7 | 93.5 / 69.1 | 95.1 / 82.6 | 45.6, **1 false** |
| replies blurred by 768 µs; an answer must have been asked for before the call | | 93.5 / 68.4 | 95.5 / 80.3 | 42.9 |
| blur of 512 µs; the level ahead only for the first millisecond; any number of parts | 97.1 / 68.3 | 93.9 / 67.4 | 95.5 / 82.0 | 44.4 |
| *a reply read as the last of several (22136ec, reverted)* | *96.7 / 68.3* | *93.1 / 68.6* | *95.5 / 82.2* | *44.1* |
| replies during a burst of calls left out | 96.9 / 68.3 | 93.9 / 68.9 | 95.9 / 82.2 | 45.0 |

The rows with several changes were not measured change by change.

**A false `waits`.** A service made a fire-and-forget call as its last step, and answered. The callee's reply came at about the same moment as the answer, thousands of times,
and the test reached 12.7 in 28 minutes. Marks were 2.2% of the trials with a score, at odds of 3.1%. The wrong assumption was that a held reply's own time is known exactly. It is
off by 8 to 58 µs in the simulator, and that moved marks off a peak that the reply had not caused. Three mends were weighed:

- Count only outputs at the held place. That throws away half of a weak signal.
- Widen only the unheld side of the law. That adds seven times the noise on a busy channel.
- Blur all replies by far more than the error. A triangular blur of 512 µs leaves about 2% of the difference, and the smallest stake needs 12%. **Chosen.**

**A cap of eight parts on one input** dropped a test that stood at 48 nats, because eight useless ones had come first. Weights that add up to 1 need no cap.

**The last of several.** A held reply of a parallel call doesn't shift the law; it gathers the outputs that would have come before it. Modelling that should have made calls that are
nearly the slowest provable. It gained nothing measurable, since a sibling is usually slower by far more than a hold, or else the call is often the slowest anyway.

**Bursts of calls.** One service sent 43 health checks 55 µs apart. A local callee's reply then precedes the later checks as sharply as any cause, and over 20 such laws crowded out
the true one for each claim. Leaving out replies that come within 100 µs of one of the owner's calls removed them from the list of tests, but hardly moved recall.

## What is still missing

On mesh 5 after 2 hours, 112 of 504 calls were missing, in these overlapping classes:

| class | missing | why |
| --- | --- | --- |
| under one call a minute | 39 of 39 | A trial at odds of 2% is worth 0.098 nats at best, and a proof takes 14. So it needs 143 calls |
| the caller gets under 50 requests a minute | 68 of 107 | Only callees' replies can be held, and only the slowest of a parallel step moves anything |
| a timer or over 4 ms of work before the call | 23 of 37 | One mark tells 0.001 to 0.05 nats |
| a shared owner | 16 of 16 | Attribution did not exist yet |

These are limits of the budget more than of the test. The study's mesh had fewer such calls, and it held 2% exactly, where an instance here must first have 50 requests in the clock minute.
The next ideas are to learn a rare call's law from all of its instances together, and to prove `waits` along a chain: a reply that moves the next call, which is itself waited for.
