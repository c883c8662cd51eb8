# Counting false claims after the rules changed

The aim was no false claim in 30,000 of each kind, on fresh seeds. **The fifth count has enough of each kind, and none is false.** The third had one false `depends`, from flow records, and the others too few `waits`.
The build was the commit "Allow for queues in a gain's interval, check settled gains, and end edges by order". Later commits changed how holds are shared out and how gains are followed.

| meshes | runs | simulated seconds | `calls` | `waits` | `depends` | false |
| --- | --- | --- | --- | --- | --- | --- |
| `pooled_mesh.py`, half of them with 4 or 8 workers everywhere | 125 | 150 to 240 | 69,556 | 19,010 | 40,514 | 0 |
| `ripplemesh generate`, some with churn or `--cloud` | 25 | 150 to 1,500 | 840 | 159 | 283 | 0 |
| Random deceptive scenes | 20 | 200 to 600 | 1,342 | 202 | 644 | 0 |
| Generated meshes and scenes, from flow records | 13 | 300 to 400 | 0 | 0 | 117 | 0 |
| Under `--placebo` | 12 | 200 to 300 | 0 | 0 | 0 | 0 |

Nearly all of the claims come from one family of meshes, and from their first four minutes, because those are the cheapest. So this says little of slow proofs, of deceptive scenes or of flow records.
Waits are the scarcest kind. At best a core proves eight a second, so 30,000 take from one to two core-hours.

Of 38,960 intervals, 38,958 held the true gain. That truth leaves out queues.

## A second count

The same families of meshes ran again on a later build, which also follows a change in a chain's last step. In 186 runs, none of 73,103 `calls`, 18,122 `waits` and 37,627 `depends` was false, and no true edge was removed.
Of those runs, 128 were of `pooled_mesh.py`, nearly all with `--client-rate 5` for 240 s. Another 13 were from flow records, and gave 138 `depends`. Twelve more runs under `--placebo` made no claim.

## A third count

This ran on a33d7450, with seeds from 930000 and 940000. Later commits changed only gains and `health` in the engine. No true edge was removed.

| meshes | runs | simulated seconds | `calls` | `waits` | `depends` | false |
| --- | --- | --- | --- | --- | --- | --- |
| `pooled_mesh.py --client-rate 5`, about half with 8 workers | 611 | 240 | 329,782 | 83,515 | 172,241 | 0 |
| `ripplemesh generate --services 100 --hosts 40 --rate 3000` | 72 | 600 | 9,578 | 2,064 | 4,084 | 0 |
| `random_pulse_traps.py` | 72 | 400 | 3,568 | 210 | 870 | 0 |
| `random_step_traps.py`, from flow records | 72 | 400 | 0 | 0 | 306 | [1](bugs/flows-give-an-unawaited-call-a-dependency.md) |
| Under `--placebo` | 36 | 240 | 0 | 0 | 0 | 0 |

## A fourth count

This ran on 8ef983fc's rules, with seeds from 960000. Flow records prove nothing there, and [no connection borrows a proof](bugs/short-subscribers-borrow-a-proof.md). It has too few `waits`, and the rule on borrowing was then undone.

| meshes | runs | `calls` | `waits` | `depends` | false |
| --- | --- | --- | --- | --- | --- |
| `pooled_mesh.py`, as above | 141 | 76,099 | 16,830 | 33,661 | 0 |
| `ripplemesh generate`, as above | 17 | 2,406 | 453 | 1,009 | 0 |
| `random_pulse_traps.py` and `random_step_traps.py` | 25 | 1,542 | 67 | 275 | 0 |
| From flow records, or under `--placebo` | 18 | 0 | 0 | 0 | 0 |

## A fifth count

This ran on e162864c, with the third count's meshes and seeds from 970000. Connections share their proof again, and flow records prove nothing.

| meshes | runs | `calls` | `waits` | `depends` | false |
| --- | --- | --- | --- | --- | --- |
| `pooled_mesh.py` | 298 | 161,285 | 40,825 | 83,444 | 0 |
| `ripplemesh generate` | 35 | 4,710 | 1,010 | 2,034 | 0 |
| `random_pulse_traps.py` | 35 | 1,737 | 103 | 365 | 0 |
| From flow records, or under `--placebo` | 53 | 0 | 0 | 0 | 0 |

One later change lets [fewer messages count as answers](bugs/subscriber-keeps-its-requests-proof.md), and was run on only four meshes. It came from a tester who got a false `waits` from real processes within a minute. The simulator's clients are too well behaved for these counts to bound that.

## What the stricter rules cost

These are 42 runs with the same meshes and seeds, before and after the rule on later calls, the holds for handshakes, and a change in how holds are shared out.

| share that is proved | before | after |
| --- | --- | --- |
| `calls` | 60.8% | 60.8% |
| `waits` | 18.4% | 17.7% |
| `depends` | 25.8% | 23.4% |

The first two changes alone took `depends` from 15.2% to 14.9%, on another set of 36 runs. The hour of 400 services was not run again.
