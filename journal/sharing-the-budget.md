# Sharing the budget between calls and pulses

[Scheduling pulses](scheduling-pulses.md) has since replaced the rules for odds and room below.

## Problem

Pulses cost `calls` 1.3 points at an hour, on top of 0.4 for the new count, where one point is allowed in all. Yet pulses held only 0.3 to 0.5% of requests. Each side starved the other, in a different place:

- Pulses ran a client's credit down to a debt of 20 holds. Trials on replies need that credit, and they prove the rare calls.
- Single trials kept a busy account at its limit. A slot needs room for several holds, so some services' instances took part in 1 to 20% of slots.
- The odds were set for 60% of the budget, whatever single trials spent.

One loss is no fault of the sharing. A saturated connection earns 10 requests a second and pays one for each marked slot, so it affords odds of 0.38%. Only a shorter longest request would raise that.

## Design

| what | rule |
| --- | --- |
| A client | Single trials have the credit to themselves. Pulses run up a separate debt, which is repaid by the credit that overflows, and which refuses holds at seven pulses. The old debt was forgiven beyond 20 holds, so it bounded nothing |
| Room for a slot | Single trials leave two slots' worth unspent, but at most an eighth, so an instance with under eight holds a minute leaves none |
| The odds | Each instance reports what is left: its budget less 1.5 times what single trials lately spent, or 3 times for rules of the top rank. It reports at least a fifth of what is above ten holds a minute |

The factor lets single trials win their share back. Without it, any split would be stable.

## Measurements

T is `generate --services 100 --hosts 38 --rate 6000`, seeds 6101 to 6106, which were tuned on. Figures are percent of the calls of services with a process of their own. Each is one run for each mesh, and changes that
should do nothing moved them by up to half a point. No run had a false claim.

| T | 10 minutes | 15 | 30 | an hour | `depends` claims |
| --- | --- | --- | --- | --- | --- |
| 0.3.1 | 47.8 | 53.7 | 61.7 | 67.6 | |
| No pulses | 47.2 | 51.7 | 61.3 | 67.3 | |
| A factor of 1.5, and at least 30% | 45.1 | 50.5 | 60.1 | 66.2 | 400 |
| 3, and 30% | 46.1 | 52.3 | 60.6 | 66.0 | 353 |
| 3, and 15% | 46.1 | 51.8 | 61.2 | 66.9 | 316 |
| 1.5 and 30%, and a quiet instance takes no part while it makes single holds | 46.0 | 50.7 | 60.1 | 66.6 | 350 |
| The same with 15% | 46.0 | 51.6 | 60.2 | 66.3 | 339 |

We took the factor of 3 for the top rank alone, so that long tests of `waits` don't shut pulses out, and 20%. That mixture was not run on T. It was run on the three meshes of [one-assumption.md](one-assumption.md), which chose nothing here:

| an hour | `calls`, of 1,416 | `waits` |
| --- | --- | --- |
| 0.3.1, as recorded there | 1,126 (79.5%) | 250 |
| Before, with pulses, as recorded there | 1,102 (77.8%) | 226 |
| Now, with pulses | 1,120 (79.1%) | 238 |

After a day of seed 7202 below, with pulses, it proved 104 of 135, as 0.3.1 had. No other day was run.

These changes were each tried alone or in pairs on T's first three meshes, for an hour. They have 1,210 calls, of which 0.3.1 proves 870.

| change | before | after | kept |
| --- | --- | --- | --- |
| Pulses, with this design and the older statistic | 860 | 855 | |
| Tests of calls ask for eight times the marks | 860 | 860 | no: they ask for all already |
| That, with long holds for a gain of 10% and a higher rank for old calls | 860 | 864 | no |
| Long holds for a gain of 10%, not 50% | 854 | 845 | no |
| Shared processes relay their trials | 855 | 854 | yes: a test shows a call that only this proves |
| Relays rank with calls, and ask for the whole budget | 857 | 863 | yes, though it is within the noise |
| Relays rank with young calls, and serve up to 300 requests a minute | 863 | 856 | no |
| A chance of 6% for a client with two holds saved | 863 | 854 | no |

## Waits

A young wait could hold only while under half of the budget was spent, and pulses filled that half. These are means of 12 seeds of the simulated demo at 5 minutes, of 20 waits.

| | with pulses | without |
| --- | --- | --- |
| 0.3.1 | | 13.6 |
| Half | 9.2 | 13.0 |
| Three quarters | 12.0 | 13.2 |
| Nine tenths | 12.8 | |
| Nine tenths, but leaving two holds a minute, and a weight of 0.95 | 12.8 | 13.2 |

A wait has only one test, which had a weight of a third. Of the three lowered floors, that of `FallsIntoNoHardTrap` is back at 0.85. The demo's stays at 13 of 20. That of the shared process stays too: its lost call is of a service
that only its own process calls, which must not be held.

## Where the calls go that a day doesn't prove

`generate --services 40 --hosts 15 --rate 2000 --seed 7202` has 146 calls, and a day without pulses leaves 42 unproved.

| cause | calls |
| --- | --- |
| The caller shares its process | 11 |
| Made under 150 times a day | 14 |
| Neither end has 50 requests a minute on an instance | 6 |
| The rest | 11 |

Of the last 11, eight are made 173 to 244 times a day. Even if all of their 2% were marks that move something, that is three to five marks of 3.9 nats, and a claim needs about 16. Seven of those, and the other three, come from a caller that is too quiet to hold,
in a step of parallel calls. A held reply moves nothing there unless it is the slowest. The callers of eight have quiet callers themselves, so only a relay through two quiet services could reach them.

**None of them was won back.** We had guessed that shared processes upstream were the gap, from a listing that mistook which processes were shared. With their relays the day proved the same 104.
Next would be relays through several services, using a pulse's slots as trials for `calls`, and naming a shared process's callers by thread.
