# A second review of the pulses

This review is model-made, by a model that wrote none of the product's code. It attacks the fifth [argument for `depends`](pulses-argument.md), which scores remainders and uses
a service's own holds as a control. [reviewing-the-pulses.md](reviewing-the-pulses.md) covers the earlier arguments. The causes given below come from reading the code, and were not traced.

## The verdict

| Demand of issue 33 | Result |
| --- | --- |
| No false edge on deceptive scenes | **Not met.** Three scenes are false in every run on the last code tested (3eeca719). Two have a queue, and one needs only a group commit and network jitter |
| None under `--placebo` | Met: 7 runs of an hour published no `depends` (430845d6) |
| 95% of the intervals hold the truth | **Not met on scenes aimed at the gain,** where 75 of 97 did (3eeca719). On the scenes aimed at false edges, 636 of 660 did, which is 96% (430845d6) |

The scenes were written with the code in view, and many have timings that suit a hold of 2.5 ms. So these counts show that failures exist, and not how common they are.
Seeds of one scene aren't independent either: a scene that misses mostly misses every time.

## The scenes

They are in `meshes/pulse-traps-{remainders,commits,mends,intervals,changes,open}.json`, and each is described in `meshes/source/traps/`. The tempting false pair is `a` → `d`. Nearly all have a true pair beside it.
The runs before 430845d6 used the same scenes grouped in other files, so their seeds don't reproduce from these. To see what is still false:

```sh
ripplemesh simulate meshes/pulse-traps-open.json --seconds 7200 --seed 51 --sensor owners --out queues
ripplemesh simulate meshes/pulse-traps-commits.json --seconds 7200 --seed 51 --sensor owners --cloud --out jitter
```

## What fooled the first code (5f29a43c)

Of 34 scenes that tempt a false edge, 17 got one. Over all 48 runs, 96 of 1,865 claims were false, and 1,298 of 1,517 intervals held the truth.

| Gap | Scenes, and the runs in which they were false | The author's mend |
| --- | --- | --- |
| A hold *shortens* a remainder, which under a law with two peaks lands one hold above the lower peak | `log-after-read` 3 of 3 and `module-two-sizes` 1 of 3, with owners; `async-batch` 5 of 6, without | The remainders' ranks must rise |
| A hold swaps two replies on an outgoing connection, so less time is taken off | `mux-touch` and `mux-touch-slow`, 3 of 3 each, with owners | Such a remainder is dropped |
| A hold moves a request under a call that isn't its own. The service's own pulse moves both, so the control sees nothing | `page-parts` 2 of 3, and `quiet-follow`, which has no control, 1 of 3, with owners | The time from the arrival must rise too |
| A hold makes two calls look like one, so the second isn't taken off | `sampled-touch` and `touch-three-reads`, 1 of 1 each, with owners | Chance joins are dropped |
| **The control is diluted.** A quiet `d`'s trials pick out the few requests that are in step with a commit, while the control averages over all | `few-writers`, `few-loops`, `own-commit` and `webhook`, 9 of 9 each; `burst-writer` 3 of 3; `fast-pooled-writer` 2 of 3 | The control reads only `d`'s trials |
| Work in lockstep at a queue, which the argument concedes | `logged-disk` and `one-thread`, 9 of 9 each | None |

In the first four rows no latency changes at all. The doubt from whole latencies should have stopped them, but one query with a median of 8 ms and a sigma of 0.7 was noise enough to silence it.
The diluted control was not conceded, and needed no chosen timing: 7 of 25 random scenes with a commit were false with some sensor.

The gain scenes' intervals held the truth in 187 of 295 cases. Handshakes were counted as requests, so `tls` got 0.23 to 0.51 for a true 1. Parallel calls were counted as if in a row, so `scatter` got 3.9 to 4.5 for a true 2.
Under flow records, `gets-pool` lost a true edge, because its users began to keep their connections while its health checks could still be timed.

## The mended code (430845d6)

These are fresh seeds, with all three sensors unless the row says otherwise. The code was mended against the scenes, so only the random ones are an independent test.

| Mesh | Runs | False of all claims | Intervals that hold the truth | True pairs found, with a gain from 0.1 |
| --- | --- | --- | --- | --- |
| `remainders`, 2 hours, and once 12 | 6 | 0 of 180 | 176 of 180 | 180 of 210 |
| `commits`, likewise | 6 | 0 of 68 | 23 of 24 | 24 of 54 |
| `commits` with `--cloud`, 2 hours | 10 | **10** of 129 | 44 of 50 | 50 of 90 |
| `mends`, 2 hours | 8 | **1** of 134 | 114 of 117 | 117 of 136 |
| `open`, 2 hours | 9 | **21** of 129 | 84 of 94 | 94 of 117 |
| `random_commits.py`, seeds 21 to 26, 2 hours | 6 | 0 of 203 | 68 of 68 | 68 of 150 |
| Those six, `remainders` and `mends`, with `--cloud` | 8 | 0 of 259 | 127 of 127 | 127 of 202 |
| `intervals`, 1 hour | 9 | 0 of 280 | **215 of 280** | 280 of 369 |
| `changes`, 2 days, with `owners` and `connections` | 2 | 0 of 40 | **22 of 32** | 32 of 36 |

No true edge was removed. In the builds between (fe4edee9 and ff8a1685), 13 of 876 claims were false. Eight came from queues, one of them in `own-lock`. The other five came from one of 225 random scenes and its variants, which is now `lookups-then-write`.

The author then let far-off times count in the control. On that code (3eeca719), `open` gave 7 false claims of 44 in 3 runs, `commits` with `--cloud` gave 6 of 79 in 6 runs, and `intervals` gave none of 97 in 3 runs.

## On real processes

Nine scenes ran under `ripplemesh run`, with owners, on an overloaded machine. The stand-in service program and the clock library were those of af2731a1.

| Code | Time | False of all claims | Intervals that hold the truth |
| --- | --- | --- | --- |
| 5f29a43c | 15 minutes | 4 of 16: `logged-disk`, `page-parts`, `mux-touch-slow` and `log-after-read`, all within 7 minutes | 10 of 12 |
| ff8a1685 | 10 minutes | 1 of 10: `logged-disk` | 8 of 9, and every lower bound was 0 |

So real noise doesn't protect against these scenes. In the second run `tls` still had 0 to 0.68 for a true gain of 1, though the simulator had it right by then with owners. I didn't find out why.

## What is open

- **Queues.** `logged-disk` and `one-thread` are false within 15 minutes in every run. No worker is blocked on `d` in either. One log line from the disk to `d`, which nobody waits for, is enough to switch the doubt off.
- **Several holds before a commit.** With `--cloud`, `three-lookups` was false in 16 of 16 runs, within 20 minutes. Three holds make a write 2.5 ms late, and one of `a`'s own makes it 7.5 ms late. Jitter probably makes such times usual,
  so that the control scores them near 0. It has no worker limit. The range of timings is narrow: none of 150 random scenes was false with `--cloud`.
- **A noisy age.** `page-and-search` was false in 1 of 9 runs, with the `requests` sensor. It wasn't run on 3eeca719.
- **An edge whose call has ended was not removed** in 46 hours (`ends`, `ends-below`). It went stale, and showed a gain of about 0.1 to 0.2. `goes-async` was removed, as it should be.
- **A true edge went stale** when its gain rose from 1 to 3 (`triples`), and kept 0.81 to 1.11. This and the last point weren't run on 3eeca719, which publishes a gain that has left its interval.

These intervals miss on 3eeca719:

| Scene | True | Published | Likely cause |
| --- | --- | --- | --- |
| `mux-deep` | 3 | 0.69 to 1.60 | Only one of the calls on a connection is held |
| `pooled-among-new` | 1 | 0.21 to 0.91 | Pooled calls are held less often than the callee's others |
| `pooled-pings`, from flow records | 0.25 | 0.82 to 1.11 | Most requests can't be seen |
| `tls`, from flow records | 1 | 0.36 to 0.82 | Half of the calls are pooled |
| `long-export` | 2.38 | 0 to 1.73 | Long requests aren't timed |
| `grows` | 3 | 1.56 to 2.86 | The interval is for the mean over the test, and the truth is for its end |
| `callback` | 0.5 | 0.77 to 1.11 | Not found |
| `rows-new`, `mux-front` | 12, 0.421 | up to 11.68, up to 0.418 | Not found. Both miss narrowly |

Intervals also miss in `two-commits`, `own-tick`, `three-lookups` and `logged-disk`. They are counted as misses above, but there the truth may be at fault: it is computed without queues, and I didn't check how it treats arrivals in step with a tick.

## What failed to fool it

- These scenes never gave a false claim: `two-logs`, `plain-log`, `async-tls`, `touch-then-read`, `touch-same`, `follow`, `module`, `module-tail`, `loop-after-reply`, `two-lookups`, `two-writes`, `pooled-writer`, `tls-writer` and `quiet-primary`.
- On the first code, 120 random scenes of background calls, work after the reply, handshakes and multiplexing gave no false claim in 803, over 12 runs. So the gaps in the remainders need chosen timing. That generator wasn't kept.
- One scene moved each of three services to a new host four times in two days. It kept its true edge and got no false one, on the first code. It wasn't kept, since the simulator never names a record wrongly.

**My wrong guesses.** I expected `three-lookups` to fool the first code, and it did nothing until jitter was added. I had thought of noise as only costing power. I also expected the scenes in `mends` to beat the mends that they were aimed at, and one did, once.

**Not run:** `--skewed-slots`, `--softflowd`, a placebo or churn on real processes, `verify` on the stored tests, generated meshes, and any code after 3eeca719.
