# The test: trace with passive links, prove with two bets

## Problem

An all-knowing detector of start times finds 80% of due edges in 15 minutes, before attribution, because later calls
inherit the jitter of earlier ones. The targets sit just under that. So start times alone could not be enough, and
whatever replaced them had to stay a proof.

## Options

| option | verdict |
| --- | --- |
| The race as the only bet | Exact, but it sees only the absence of a call in its usual place. For a call made by 30% of requests that is 0.36 nats a mark, against about 1 for its presence in the new place. It also loses a call to any door that opens first, and on these meshes a co-hosted callee in the same group does so every time. Not built alone |
| The product of two coins on one request | Needs the callee's injector to pick the very requests that the caller's marked: synchronised windows, or a flag in the packets. A third call needs three coins. Not built |
| Pulses and gates | They help wide lags by up to 7× in the power study. A wide link's ripple was rarely what was missing: its doors were. Not built |
| **Passive links, then separate coins on separate requests** | Built |

Ordinary traffic has fifty times as many samples as there are marks, so everything that can be learned without a
coin is: lags, which doors a step opens, and whether calls come before the answer. The coins are left with one
question, whether the peak is causal.

Two separate experiments replace the product by inclusion and exclusion. If the start coin moves most of the traced
calls, and the coin on the previous reply moves most of them too, some are moved by both.

## "Most of them" is a sign test

A busy service's leak of 3% reaches any threshold sooner or later, so attribution needs a margin. My first plan was a
bet with the model's predicted effect in it. It turned out that "at least half move" needs no model at all: among
marked trials, calls are in the late place more often than in the early one. That is `MOVED`. It yields at most
ln 2 a mark, so it and not the ripple sets the time to proof: about 11 marked calls. Odds of ⅛ give the ripple over
2 nats a mark, and lower odds would buy nothing.

## Results as it grew

Due `calls` recall at 15 minutes, `generate --services 400 --hosts 150 --rate 100000 --seed 1`. I tuned on this mesh.

| engine | recall | false of published |
| --- | --- | --- |
| forward tracing, answers only from calls already clear | 63.3% | 0 of 710 |
| + proof from the reply onwards, after wide links | 73.6% | 1 of 856 |
| + a higher bar for trusting a link, holds on the answer | 75.6% | 0 of 872 |
| + separate tallies for each route | 77.5% | 0 of 901 |

I expected 3 points from the second row and got 10. Calls after a pooled or slow step have no sharp start, but their
replies are sharp, and so is all that follows them. I had considered running the whole engine a second time on a
time-reversed span to find those. Following the wide link forwards, merely to guess the owner, took forty lines.

## Wrong guesses

- **One tally for both coins.** A call that isn't the last of its group never moves the answer, and its reply marks
  outvoted the start coin: +62/−59 on an edge whose start marks alone were decisive.
- **A cap of 48 door audits a span**, added for speed, left a service at 40,000 requests a second with 1 of 5 edges after
  90 s. Each of its anchors says very little. The cap now applies only once a link is sure.
- **Cutting only the held trace off at the answer**, to be safe. On a busy channel it removed background from one side, and
  refuted true calls of the busiest service on real processes. I first blamed requests arriving in bunches, and built a
  filter for them (d19918b); they barely bunch. With both traces cut off, a simulated copy with a wider lag went from 0 to 2
  of its 2 common calls in a minute.
- **Auditing every wide link.** Each earlier step has one to every later call. Keeping only the best cut the analyzers'
  wall time on that mesh from 93 s to 22 s (on a shared machine).
- **A coin counts once.** Requests that arrive together all found the same held reply. Eight twins gave 160 tallied
  trials for 20 coins, and a null test at α = 10% passed 15.5% of the time. The seeded null test found it.

## What came next

At 15 minutes on that mesh, the misses other than pooled neighbours were mostly slow evidence (rare calls, quiet
callers), calls after the answer, and calls made only in requests that arrive pooled. Following wide links forwards was later
replaced by [tracing backwards](tracing-backwards.md), which also lets one proved member of a group carry the others.
