# Proving the calls of a service that can't be held

## The problem

After a simulated day, four 100-service meshes had 83 to 93% of their calls, against a floor of 93%. Of the 219 missing calls, 192 came from a service with under 55 requests a minute on
an instance. Such a service earns no holds. Only its callees' replies can be held, and those move nothing unless the call is the slowest of its step.

The first guess was that the engine wasted its marks. To check that, the 180-line study was run on our own meshes, taken apart into its input format. It had found 98 / 77% of due / all calls in 15 minutes and 99 / 96% in a day on
an independent pooled mesh.

The meshes below are `generate --services 200 --hosts 75 --rate 100000` with seeds 11 and 12, and with every link then capped at 20 calls a second, which makes them nine times cheaper to simulate. Both were tuned on.

| all calls, seed 11 | 15 minutes | 1 hour | 4 hours | 1 day |
| --- | --- | --- | --- | --- |
| the study | 70.2% | 78.0% | 83.9% | 88.1% |
| the engine, for services with an owner of their own | 67.0% | 77.7% | 84.8% | |

So the guess was wrong. The engine matched the study, and our generator is harder than the study's mesh: a fifth to a third of its calls come from quiet services. Passing the study needed a new source of marks.

## Options

The 219 missing calls were classed by what lies upstream of the caller:

| the quiet service's requests come from | calls |
| --- | --- |
| a service that can be held | 74 |
| users or jobs | 43 |
| other quiet services | 30 |
| anywhere, but the call is made less than every 7 minutes | 45 |
| (the caller can be held, and the call is rare or its lag is wide) | 27 |

| option | verdict |
| --- | --- |
| Hold the request as it leaves the caller, from the caller's budget | Not built. It would be the strongest: odds of a half, and no mark wasted. But half of the quiet service's requests would then be delayed, and promise 1 says 2% |
| Multiply the caller's score for the call by whether the callee then called on | Unsound. The caller's score sees the coin whatever the callee does |
| Score the callee's calls at the caller, with the two lag laws convolved | Needs the laws sent between hosts, and a second kind of test |
| **Relay the caller's trials to the callee's host** | Chosen. There they are one more input, and the same tester learns their lag |

The relayed trial is placed on the callee's clock by the name of the call that followed it: that request's arrival, less the time from the trial to the call at the caller. Both times move with a mark, so their difference doesn't.

A trial is relayed only if a call follows it within the caller's law and one hold. That choice sees the coin at the very edge of the law. It can't make a claim false, since the callee's owner is known, and under a placebo it sees nothing.

## What it gains

Giving quiet services their callers' marks in the study predicted 3.6 points after a day on seed 11, and 0.5 on seed 12. Passing marks on through several quiet services added 0.3, so that was not built.

| all calls, own owner, seed 11 | 15 minutes | 1 hour | 4 hours | 12 hours |
| --- | --- | --- | --- | --- |
| without relays | 66.5% | 78.8% | 85.2% | |
| with them, and no other change | 67.3% | 81.1% | 89.0% | 92.8% |

Relays for instances with up to 600 requests a minute, in place of 100, gave 73.0% against 73.0% at 15 minutes (four runs each). They stay for quiet services alone.

## What went wrong

- Relays and probes were first dropped from a briefing by the mapper's clock. A real detector runs a few seconds behind it, and would have lost them; the simulator's doesn't. They now stay until their host has reported on that span.
- The caller's own test of that call is won at once, so the market stopped asking for marks. A relay's demand now doesn't age, and ends when the callee stops asking.

## What is left

Calls of a quiet service that only users call, unless they are the slowest of their step; and calls made less than about every ten minutes. Nothing within the budget can mark either.
