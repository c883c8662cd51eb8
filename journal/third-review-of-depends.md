# A third review of `depends`

This review is model-made, by a model that wrote none of the product's code. It attacks [the argument for held replies](held-replies-argument.md), the gains' bounds and the inferred rows of a blast radius.
The scenes were written with the code in view, so the counts show that failures exist, and not how common they are. The causes come from reading the code, and were not traced.

## The verdict

The last code tested is 9e606ac3, with fresh seeds. It was mended against these scenes, so only the random ones are an independent test.

| Demand | Result |
| --- | --- |
| No false `depends` | Ten scenes and one random scene had one. After two rounds of mends, 0 of 358 claims were false, of which 144 were on random scenes |
| No false `waits` | None in any run, with five scenes aimed at it |
| Nothing under `--placebo` | No `depends` in 2 runs of an hour (370f0dd8) |
| No true edge is removed | One was, with each sensor. It now stays for two days (owners only) |
| 95% of intervals hold the truth | 7 of 358 miss by over 5%. Pairs with a true gain under 0.1 weren't compared |
| "No delay passed" only without a dependency | **Not met.** 5 of 21 bounds were on pairs in which every request waits |
| An inferred row is a dependency | One scene gave a false row, which is now `possible` once the step has a gain |

Each round of scenes beat the code that it was written against, and no round was written against the last mend. So I expect that more false edges can be found.

## How to repeat it

The scenes are `meshes/pulse-traps-{traces,gateways,bounds,waits}.json`, and `meshes/source/traps/` describes each. `meshes/source/random_tiers.py` makes random ones.

```sh
ripplemesh simulate meshes/pulse-traps-traces.json --seconds 7200 --seed 31 --sensor owners --out traces
tools/wrong_gains.py meshes/pulse-traps-traces.json traces/map.json
```

## False edges

All were indirect, and those whose stored tests I read came from held replies. A direct hold is real, so an answer that doesn't wait leaves during it. A relayed hold was only assumed to have arrived.

| Gap | Scenes | Mend |
| --- | --- | --- |
| A trace swaps two requests, and one commit releases both. The trial goes to the wrong client, where every mark looks awaited | `page-writes`, `loop-writes`, `reading-page`, and scene 6 of random seed 3 | a9682a11 |
| A commit or a queue swallows the hold in a call that nobody awaits. The callee is awaited elsewhere, so its holds do stop the work | `audit-beside-write`, `audit-and-render`, `audit-behind-write` | a9682a11 |
| The hold grows to a whole tick, so the reply comes long after the next call | `audit-misses-tick` | a9682a11 |
| The swap is at a gateway that makes no later call, and the commit is below it. This needs no lockstep, and took up to three hours | `gateway-users`, `gateway-page-and-users` | eeaea817 |
| Another reply of uneven length blurs the distances that the first mend compares | `audit-and-event` | eeaea817 |

These are false `depends` of all that were claimed, with the number of runs. The runs last one to six hours, with `owners` or `requests`, and with or without `--cloud`.

| Code | `traces`, whole or in part | `gateways`, likewise | Random |
| --- | --- | --- | --- |
| ea5f8cff, with pulses alone | 0 of 114 (4) | | 0 of 258 (4) |
| 3fe5b3b6, with held replies | **13** of 205 (5) | | **1** of 436 (5) |
| 370f0dd8, 733bb0f2 and 53ebf09a, still unmended | **4** of 81 (3) | **3** of 66 (2) | 0 of 454 (6, one with `connections`) |
| 5129af9f, after the first mend | 0 of 49 (1) | **3** of 83 (3) | |
| 9e606ac3, after the second | 0 of 103 (2) | 0 of 94 (2) | 0 of 144 (2) |

Six scenes ran for 15 minutes on real processes (3fe5b3b6). Three were false: `audit-behind-write` after 253 s, `audit-beside-write` after 548 s and `audit-and-render` after 778 s.

No scene with modules or a job in one process gave a false edge, though I had expected them to. Nor did `two-writers`, `reading-writers`, `gateway-page` or `accepted-write`.

## Bounds, intervals and removal

| Scene | True gain | Published at first | On 9e606ac3 |
| --- | --- | --- | --- |
| `slow-fifth`, `slow-fifth-below`: the requests that wait outlast a span | 0.2, 0.6 | At most 0.05 and 0.1 (ea5f8cff) | No wrong bound |
| `rare-export`, `rare-long-export`: 1.5% of requests wait 40 times | 0.59 | At most 0.2 (ea5f8cff) | No wrong bound |
| `only-reports-wait` | 0.6 | The edge was removed (ea5f8cff) | It stays |
| `quiet-site` | 0.245 | 0.02 to 0.15 (ea5f8cff) | No miss |
| `way-in-process`, from flow records | 1 | 1.31 to 3.28 (733bb0f2) | No miss |
| `accepted-write`, from `b` to `x` | 0.667 | 0.80 to 1.00 (53ebf09a) | 0.78 to 1.02. b5cf8c4a is meant to mend it, and I didn't run that |
| `loop-writes` | 1, at a random phase | 0 to 0.11 (3fe5b3b6) | At most 0.2 |

The last is open. Two loops wait for a group commit, which keeps them in step, so a hold of 2.5 ms may really cost nothing. The bound may thus be right, and the sampled truth wrong.
But `blast-radius` of the store then says "no delay passed" of all three services above it, though each of their requests waits for it. Its footnote names parallel calls and queues, and not commits. Two random scenes with loops had such a bound too.

## The outside check

`tests/outside/judge_maps.py` now also demands that a proof by held replies has three high marks and few low ones, and that a gain's interval is no narrower than a normal one from its stored terms.
The manual gives no formula for those bounds, so they aren't computed exactly. I had read the code of the marks' rule before I wrote its check.
My first check of intervals ignored the noise in the exposure, and wrongly refused 2 of 381 simulated gains. The run below was judged with that first one.

One run on 53ebf09a **failed**. [The manual](../docs/internals/development.md#checking-the-promises) has its figures. The machine's load was about 200 on 32 cores.

- **An agent stalled.** After `collector_frozen_and_another_killed`, one agent had no fresh plan for 61 s, until the next fault restarted it. One connection from that minute has no record.
  The three agents whose host has one process with 45 listed ports each used 40 to 50% of a core. A profile of this one had 84% in `Tenants::NamesakeOf` and `Covers`, which fa985bfe brought in.
  That is the likely cause, but it isn't proved. I took the profile, of 2 s, about 25 s into the stall and about when that connection began, so it may have played a part in the loss.
- **The checker had a race.** One fault read the leader's name twice, and got two answers. It now reads it once, which wasn't run again.

A short run on two crowded cores (733bb0f2) never reached its fault. The starved etcd was founded anew every 20 to 30 s, up to generation 6, and didn't serve again in the 100 s before the checker gave up. I didn't look into why.

## The tests that were replaced

| Test | Verdict |
| --- | --- |
| `CheckAiming` | Stricter: seven pulses so far and one hold are never more than eight of the run's largest |
| `Pulses.NeedOnlySoftflowdsRecords` | **Weaker.** It passes if no edge has an upper bound |
| `Dependent.ClaimsNothingOfACallThatIsNotWaitedFor` and its neighbours | **Narrower.** They now use flow records. The new test with owners has only a call that waits, and checks neither its gain nor a restart |
| `OneFileTest` | **Weaker.** A refusal to share a file silently falls back on a file for each host, and only one assertion checks that any host shared |
| `Overload.ACollectorThatIsSlowToStoreABatchIsNotSentItAgain` | **Weaker.** It no longer bounds the copies in the whole site. The old test was an expected failure |
| The timer's rate, and `Sharding.ARateThatMoves...` | **Looser in time:** a known rate after three summaries for two, and two minutes for one. The case of a hiccup in a short summary has no direct heir |
| `churn.py` | Looser by design: it accepts a rate at any level that the pods' logs show |
| Those of the pulser, pulse orders, spared clients, settled claims, workloads, blast radius and lockstep, and `kubernetes_test.py` | As strict or stricter, for the new behaviour |

**Not run:** the mended code on real processes or under `--placebo`, `traces` and `gateways` from flow records, `--skewed-slots`, `--softflowd`, inferred rows on random scenes, and any code after 9e606ac3.
