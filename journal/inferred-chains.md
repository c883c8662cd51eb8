# A chain of waits is inferred only if the rates leave no way round it

The guess of a share from the calls for each request has since been [deleted](bugs/inferred-from-repeated-calls.md).

## The problem

On 23 real services, 0.3.1's `blast-radius` gave the same 71 rows before any proof as after, and its `waits` rows covered 13 of the 62 pairs that suffered.
`depends` edges are right, but those that span several calls come slowly. So most of an answer's cover has to come from chains: A waits for B, and B waits for D.
The aim was that 95% of such rows are true.

## What a plain chain is worth

We expected a plain chain to be right most of the time. It isn't. Three simulated maps were made with 8213c7ff, and each rule was scored against the mesh's endpoints.
The rules were chosen on the first two. The third was finished after the choice.

- **Small:** `generate --services 120 --hosts 45 --rate 6000 --seed 7101`, for an hour. It has 105 measured pairs.
- **Pooled:** `meshes/source/pooled_mesh.py --seed 71`, for 20 minutes. It has 680.
- **Large:** `generate --services 400 --hosts 150 --rate 30000 --seed 7103`, for an hour. It has 396.

Let *s* be the share of B's requests that wait for D, and *f* the share of B's requests that A sends. The cells are true rows, of all inferred rows.

| rule | small | pooled | large |
| --- | --- | --- | --- |
| Every chain | 74 of 134 | 143 of 324 | 287 of 409 |
| *s* is at least 0.5 | 11 of 13 | 36 of 54 | |
| *s* or *f* is at least 0.85 | 7 of 9 | 33 of 53 | |
| *s* + *f* > 1 | 8 of 11 | 32 of 46 | 75 of 80 |
| That, with *s* at most the calls for each request, and *f* from the callers' own rates | 8 of 9 | 28 of 41 | 70 of 71 |
| And the odds of both times 0.7 | 7 of 7 | 24 of 31 | 57 of 58 |
| And a rate under 0.93 halved, where no share was measured | 7 of 7 | 21 of 24 | 48 of 49 |
| And *s* at most the gain, where that is under 0.5 | 7 of 7 | 21 of 22 | 38 of 38 |
| And a share from 0.93 no longer rounded up to 1 | 6 of 6 | 21 of 22 | 38 of 38 |
| **And *s* at most the gain, where that is under 0.7 for each call** | 5 of 5 | 20 of 21 | 38 of 38 |

All but the last three rows are from a model of the rule in Python. Those three are from the command, by `tools/inferred_as_edges.py` and `ripplemesh score`.

The last row came from a failed check. On a fresh pooled mesh (seed 72) the rule before it had only 12 true rows of 15. Handshakes on new connections count as calls, so a third of the requests looked like all of them, and only the gain showed it.
The change mended one of the three. On another fresh mesh (seed 73) that rule had 43 of 45, where every chain gave 258 of 473. Over all five maps it had 118 of 123, so a single map can well fall short of 95%. Capping measured shares too, as told below, left 106 of 111, and implied waits made that 113 of 118.

Chains do worst where pulses do best. The true chains with sharp steps get a `depends` edge of their own, and what is left for inference is rich in false ones.

## The rule

If *s* + *f* > 1, some of A's calls must be among those that wait, however B's endpoints are arranged, and their share is at least (*s* + *f* − 1) / *f*.
That bound becomes the next step's *s*. It never grows along a path, so Dijkstra's search can carry it. Whether it stays above 0 doesn't depend on the end from which the path is read, so a blast radius and its reverse agree, which a property test checks.

With exact shares the rule would be a theorem. Each false row came from a wrong share:

- A wait's measured share was 0.96 where the caller made 0.27 calls for each request.
- Some rows passed by less than the rates' two digits. A fixed margin would refuse the commonest true case, a sole caller, so the margin is on the odds.
- Calls for each request overstate the share when a request calls two or three times. A third of the requests calling three times looks just like all of them calling once, and only a low gain tells them apart.
- An independent tester (a model) wrote a scene in which every request of B calls D, but only 27% wait. A wait's share counts the requests that call, and we had let it override the gain. The gain now caps it too. Until the pair has a `depends` edge, nothing in the map can show this case.
- Rounding 0.93 up to 1 seemed harmless, and cost nothing on the three maps. The property test, whose rates differ by up to 128 times, then had 15 false rows in about 220: a tiny caller used the one tiny endpoint.

## What it costs

On generated meshes the rule gives up most true chains: 38 of 287 on the large one. They stay in the answer as `possible (waits)`. Real services in a shop mostly do the same for every request, and lose little:
with every awaited call of the real stack taken as proved, the model inferred 54 rows, 53 of which suffered, and covered 99% of the pairs that did. Requiring calls for each request to be near a whole number covered 95%, and was about as precise on the three maps, so it was dropped.

## Waits that a longer edge implies

In the demo, `gateway` was measured to depend on `names`, while `search`, its only way there, was merely possible. A delay travels along calls, so a call that lies on every path of a `depends` edge is waited for. Such a step now counts in chains, and its own row is inferred.
The cells are the suffering pairs covered, of 92, in two runs of the real stack after 20 minutes. No row was unharmed.

| steps that count as waiting | first run | second run |
| --- | --- | --- |
| Only measured ones | 49 | 53 |
| And those found by walking back from the dependency, while a service has one caller | 52 | 53 |
| By dominators, with any client that is no service taken for a way round | 52 | 53 |
| **Such a client is a way round only if some service on the way calls outside the catalog** | 52 | 69 |

One step, `balancer -> orders`, was worth 16 pairs. It lay before a fork, and a cron job called the edge's far end. The last two rules were chosen with that run in view.

A later run, which no rule had seen and whose pulses were better spent, covered 61 of its 91 suffering pairs after 10 minutes and 73 after 20. All 49 measured and 24 inferred rows suffered. No run lasted an hour, and none of their maps gave a row with no delay passed.

## No delay passed

A fixed limit on the gain would call every rare call harmless, since a call in 1% of requests has a gain of 0.01 even if it is waited for. So a bound counts only if it is under half of what the calls would give.

## What was deleted

`measured` used to mean any edge to the failed service, so a proved call that nobody waits for was `measured`. It now needs a wait. The search's preference for paths through such services went with that.
The search, the shares, the suspects and the names were one file of 441 lines, and are now apart, so that `dependencies` and `why` use the same search.

## One screen, and suspects

On a simulated map of 4,000 services (`generate --services 4000 --hosts 1500 --rate 100000 --seed 7104`, for 10 minutes), 40 random services had from 0 to 1,989 rows, with a median of 5.
21 of them had suspects. All came from services that share a process: with those entries taken out of the map, none had any.

On the real stack every host had a few entries with no owner and no rate, probably from connections that were made while its agent started. They made suspects of every service on the host for a day.
Such an entry now makes none if one of its candidates is a known caller of that server. It stays among the gaps.

## A newcomer's try

A model that had only the README answered five questions of five on the demo's map, with about 17 commands. These things slowed it, and each was changed:

- "And 2 more" hid services that were down, even with `--all`. That now prints every list, and the first lines hold up to ten names.
- Entry points that were themselves down were missing from the line about entry points. They have a line of their own.
- A possible row's "~30 ms" read as a prediction. It is now "0 to ~30 ms", and estimates have two digits.
- A team with only possible rows seemed unaffected, since its first rate was 0.
- `why` said that no wait was shown, and then that holding replies had moved the answers. It now says that a wait has a stricter test, and explains its columns.
