# The calls that a day doesn't prove

## Problem

The aim was to prove half of the calls that 0.3.1 misses in a day, of those that are made 150 times a day and have an end that can be held. **It was not met: on fresh meshes the count is level with 0.3.1.**
Each figure is one run.

## Where they go

These are days of `generate --services 60 --hosts 22 --rate 2000`. Rates are worked out from the mesh files.

| | seed 6201, 0.3.1 | seeds 33201 and 33202, 0.3.1 | the same, 49102e17 |
| --- | --- | --- | --- |
| Proved | 162 | 348 | 346 |
| Of those, by services with a process of their own | 161 | 345 | 346 |
| The caller shares its process | 3 | 10 | 13 |
| Made under 150 times a day | 13 | 38 | 37 |
| Neither end has 50 requests a minute on an instance | 18 | 43 | 40 |
| The rest | 22 | 22 | 25 |

A model sorted seed 6201's rest by reading their steps:

- Twelve come after 11 to 38 ms of widely spread work. A mark is then worth about 0.02 nats even to an ideal bet, and most of them get 30 to 1,500 marks a day.
- Nine come from a caller that is too quiet to hold, beside a slower call. Holding the reply moves nothing, so only a hold further up can.
- One is made 369 times a day after the reply, by a service with one hold a minute.

## What was tried

W is a mesh of 48 services with 2 to 25 requests a second, which each call after 10 to 35 ms of lognormal work and after their reply. The time is a geometric mean, in which an unproved call counts as 999 minutes. All choices were made on it.

| W, eight hours | minutes to a proof | proved |
| --- | --- | --- |
| Before | 242 | 30 |
| Scoring against the earlier inputs' outputs, and not their mean rate | 194 | 34 |
| That, and blurring a wide law as far as fits the counts | 187 | 37 |
| With three and ten times the cost for detail | 233, 280 | 31, 28 |
| With the blur's bias added back | 182 | 35 |
| Blurring half as far | 167 | 37 |
| **The same, without the ripple that the bins' widths left at each octave** | 161 | 37 |

We expected more smoothing to help, but most of the evidence is at a law's sharp early edge. On generated meshes the gain is within the noise after an hour.
A day of seed 6201 proved 172 against 161, but ten of its twelve new calls are one step of one quiet service, so that is one piece of luck, or one cause that we didn't trace.

The score reads only inputs that came over a millisecond before the trial, so the coin can't have moved them.

## The cost of all changes since 0.3.1

An hour of `generate --services 100 --hosts 38 --rate 6000`, fresh seeds 33101 to 33104, has 1,555 calls by services with a process of their own.

| | 5 minutes | 15 | 30 | an hour | `waits` |
| --- | --- | --- | --- | --- | --- |
| 0.3.1 | 574 | 784 | 896 | 990 | 282 |
| 75d97d9e | 558 | 765 | 878 | 980 | 389 |

That is 0.6 points at an hour, and none after a day.

## The two floors

The demo's floor for waits is back at 14 of 20, which six seeds of six now reach. Holds on a multiplexed connection were drawn from 1, 1.25 and 1.5 ms, and a wait shows only with the last. That one now gets three draws in four, and the score allows for its shorter window.

The floor of `FallsIntoNoTrapWithEachHostInOneProcess` stays at 0.83. Its lost call is made after the reply, by a service that only its own process calls. Only a hold on such own calls could prove it, and one request could then be held twice.

## Next

Relays through several quiet services; naming a shared process's caller by its thread; and a pulse's slots as trials for `calls`. The last needs the instances' scores added before the bet, since they share a coin.
