# Why real processes mapped more slowly than the simulator

The simulator is where recall is tuned, so it has to agree with real processes. On `meshes/traps.json` it did: 81 due
edges real and 82 simulated. On `meshes/agreement.json`, a small Kestrel-shaped mesh, it did not. The real runs of it here
were on a 32-core virtual machine at a load average of 30 to 60, for 900 s, and had no false claim. They are of earlier engines;
[the simulator's page](../docs/internals/mesh.md#running-a-mesh) has the latest comparison.

| due `calls` edges, commit 216dc6c | 60 s | 180 s | 300 s | 600 s | 900 s |
| --- | --- | --- | --- | --- | --- |
| real | 3.0% | 12.1% | 16.7% | 22.7% | 27.3% |
| real, services at `SCHED_FIFO` | 3.0% | 10.6% | 18.2% | 24.2% | 31.8% |
| simulated, three seeds | 3.0–7.6% | 16.7–19.7% | 27.3–30.3% | 36.4–42.4% | 48.5–50.0% |

Rates agreed: over the 41 edges with 5 connections a second or more, the median difference was 0.8% and the largest
2.4%. Published lags were longer on real processes by a median of 0.18 ms.

## Guesses

- **The busy machine.** Real-time priority won back only 4.5 points of 22.
- **Jitter.** With an earlier engine (39.4% simulated, 24.2% real), an extra work step before every step of the mesh cost
  nothing at a median of 0.05 ms, and 7 points at 0.1 ms with sigma 1. That was not enough.
- **Parallel calls are not simultaneous.** Several missed edges had strong ripples and the reason "a neighbour gets a
  connection first". Each was a later member of a parallel step in which an earlier member can go to the same host. A
  process connects to them one after another. In flow records of 799 requests, the call after a local one started 52, 90
  and 370 µs later (10th, 50th and 90th percentile; load average 180). The simulator's gap was 5 to 11 µs, and the engine
  lets a neighbour's door open after 25 µs. So in simulation the sibling always won the race, and in reality it lost.

## The test

At commit e8a4379 the simulator gave 43.9% to 45.5% at 900 s. A few commits later, with `Physics::connect` at 45 to 125 µs
and `Physics::wake_up` at 30 to 110 µs:

| | 60 s | 180 s | 300 s | 600 s | 900 s |
| --- | --- | --- | --- | --- | --- |
| simulated, three seeds | 3.0–4.5% | 7.6–9.1% | 13.6–16.7% | 19.7–25.8% | 27.3–30.3% |

That is the real curve. The two delays were changed together, so their shares are unknown, and the values were a first
guess from a loaded machine. Recall simulated with the shorter delays is optimistic for machines like this one.

## Measuring the delays

We added a probe to that mesh: a service on a host of its own, at 40 evenly spaced requests a second, with fixed work, three calls made together
(the first to a neighbour) and two in sequence. Its flow records give each delay directly. One run each, of 25 to 40 s, on 8 cores. "Shared" cores also
ran compilers, at a load average of about 60. Median and 99th percentile, in µs:

| | shared, niceness -10 | with `TCP_DEFER_ACCEPT` | and `SCHED_FIFO` | the same on idle cores | simulated since 907c414 |
| --- | --- | --- | --- | --- | --- |
| from one connect to the next | 79, 688 | 55, 364 | 55, 154 | 70, 189 | 55, 97 |
| the same after a local one | 62, 837 | 39, 342 | 39, 97 | 47, 119 | 56, 97 |
| from a reply to the next call | 56, 562 | 56, 409 | 58, 149 | 62, 130 | 57, 132 |
| the same across work, less its stated time | 122, 1,320 | 120, 1,634 | 94, 287 | 111, 248 | 118, 220 |
| from a neighbour's request to its own call | 351, 2,024 | 272, 1,998 | 241, 409 | 285, 497 | 218, 304 |

- **The tails were the scheduler's.** Niceness did not remove them, and real-time priority did. Idle cores were slower than shared ones: a halted
  virtual core takes longer to wake.
- **The gap between connects is the kernel's.** On a veth pair, `connect` runs the whole handshake before it returns, at 14 µs a packet. Sockets made ahead
  of time could have saved little of the 55 µs, so we did not build that. Real servers have such gaps too, and the engine has to bear them.

The measured delays took the engine of 38c9705 from 26 to 29 due edges of 66 at 900 s to 16 to 19. One real run found 13, with 85,648 holds against 85,590.
Taking the delays away again, one at a time, on three seeds:

| delay made short again | none | connect | timer | close | wake-up |
| --- | --- | --- | --- | --- | --- |
| due edges | 16, 19, 17 | 24, 23, 22 | 20, 19, 19 | 18, 18, 16 | 17, 18, 18 |

The lost edges were nearly all later members of parallel steps. Merely opening the engine's doors later (150 µs for a neighbour, 250 µs for a pooled
return) gave 21, 19 and 20. What helps is a fact that the probe showed: a process sends its requests only after its last connect, so a door opens
after the whole burst.

## A busy service

Simulation found the two common calls of the 40,000-a-second service in `meshes/hot.json`, and real runs found none. We blamed
the load, until a run at a load average of 17 to 29 failed too. Its agents were marking, no hold overran and every record was
stored. The ripple of `hot-front` to `hot-cache` had passed its threshold, and the pair was listed as probably contention. A second
run, of 55 s at 13 to 39, also found none, and we read one host's records.

- **Wrong guess: requests come in bunches**, so that most calls near a held request are its mates'. The records had only 0.2 extra
  requests within 0.3 ms of a request, beside 6 by chance. A guard against bunches (d19918b) changed none of the results below.
- **The real lag is wider.** The calls stood out from 0.25 to 2.25 ms, where the mesh file has 0.3 ms of work. With longer and more
  varied work, the simulator failed in the same way.
- **The cause.** A mark's late trace was cut off at the request's answer, and its early trace was not. With 2.5 strangers' calls in
  each millisecond, and most requests answered without a call, the late trace lost background that the early one kept. A true call
  then looks as if it stayed, and its test rests for four minutes. 2fbe424 cuts off both.

| `hot-front`'s work: median, sigma | calls found in 60 simulated seconds, seeds 1 to 3 | with both cut off |
| --- | --- | --- |
| 0.3 ms, 0.3 (the file's) | 2, 1, 2 | 2, 2, 2 |
| 0.6 ms, 0.5 | 0, 0, 0 | 2, 2, 2 |
| 0.7 ms, 0.8 | 0, 0, 0 | 1, 2, 1 |
| 0.8 ms, 1.0 | 0, 0, 0 | 1, 1, 1 |

None of these had a false `calls` edge. The correction is not confirmed on real processes: both 75 s runs with it found nothing. One,
at a load average of 47 to 76, made 6 holds in all, and the other, at 31 to 50, made 845. Marks are asked for only where a peak of lags
shows, and a saturated machine probably flattens it. A second fault is not ruled out: the host whose records we read got 5 holds in 42 s, of
a budget of 200 a second.

A later run, at c16c155 on a machine with a load average of 11, found both common calls, after 26 and 31 s. That is one run.

The call that 1 request in 1,000 makes was never found, even in simulation, and the budget lay idle. Its link was learned within 400 s, but a mark on it
gives about 0.00004 nats, and the scheduler gave up on any question that needs over 100,000 holds. Since 7dce25b an instance may spend an hour's budget on one.
Two simulations then found it between 30 and 35 minutes. On real processes at 3d67ed8, with 32 idle cores, the common calls took 22 and 37 s. On 12 cores of a loaded
machine, the median request took 5 ms, the peak of lags was flat, and nothing was found in 75 s.

A whole hour on real processes (c9cee87, 18 cores beside 14 busy ones) stored all 187,337,422 connections. It found the common calls after 22 and 62 s, and not the rare one.
I didn't look at its tallies. The likely cause is the wider real lag: evidence from one mark falls in step with the strangers' calls under the lag, and the simulator's narrow
lag already needs 40 minutes. The run made only 16,619 holds, of a budget of 3.7 million, so the first thing to check is whether the link was learned and asked for marks at all.

## The figures of version 0.2.0

One run each, on a 32-core virtual machine shared with other work. The two `demo.json` runs also shared it with
`bench pipeline` and another mesh. None had a failed call, a missing record or a false claim in any version.

| mesh | commit | seconds | load average | due `calls` edges | holds over 5 ms |
| --- | --- | --- | --- | --- | --- |
| `demo.json` | near 64b13e1 | 180 | 21 to 37 | 21 of 21, after 71 s | 0 of 3,155 |
| `demo.json --placebo` | near 64b13e1 | 180 | 33 to 76 | no edge of any kind | 0 of 2,829 marks |
| `traps.json` | b01a1c8 | 600 | 50 or more | 106 of 126 | 1 of 37,665 |
| `hot.json` | c9cee87 | 3,600 | 18 cores of its own, the others busy | 4 of 5: the busiest service's common calls after 22 and 62 s, and the quiet one's after 5 minutes | 1 of 16,619 |

With `hot.json` the processes keep up 52,000 connections a second on 14 of 32 cores. With no cores to spare, its calls were not found. The call that 1 request
in 1,000 makes **was not found in that hour,** and `coverage` listed it as unexplained. Two simulations (47e8df6) found it after 40 and 43 minutes.

## Later comparisons

The last two for 0.2.0 ran for 900 s on the earlier `agreement.json`. Real processes found 38 and 42 of 66 due edges, and three simulations each 39 to 42 and 44 to 47.

With requests and owners, the mesh was generated again, and the delays were left as measured on connections. A pooled call probably costs its process less than
the 55 µs of a connect; that was not measured. The one real run had a load average near 90, and trailed the simulations by 2 to 10 of 77 due calls.

That comparison ran `meshes/agreement.json` for 180 s, once with `ripplemesh run` on 32 virtual cores and with seeds 1 to 3 of `simulate`. No run had a false claim.

| Due calls found, of 77 | 60 s | 120 s | 180 s |
| --- | --- | --- | --- |
| Real processes | 27 | 37 | 48 |
| Simulated | 29, 34, 37 | 43, 46, 46 | 55, 52, 53 |

In 180 s of `meshes/agreement.json` on an early build of 0.3.0, `ripplemesh run` found 48 of the 77 due calls on a loaded machine, and three simulations found 52 to 55. None had a false claim.
