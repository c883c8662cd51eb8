# A busy chain's holds were mostly thrown away

State: fixed

**How it showed.** Two tests of `tests/depends` ran out of their 600 s in CI. We have no log of those runs, so the cause there is inferred.

**Cause.** A host relayed at most 128 ways of a chain in a span, drawn by a hash. At 200 requests a second, seven holds in eight therefore counted for nothing in any chain that crosses hosts.
The cap was old, but [pricing](../pricing-marks.md) then cut a link from two marks a second to about a half. The upper step got one counted mark in 10 s or more, and every wasted hold could still overrun and rest its host.

**Fix.** The ways with a trial, at a step so far or on the very answer that is relayed, are sampled apart, up to 512. A trial is chosen before its coin is flipped, so no coin chooses its own way.
For that, an analyzer now reads the names of its own host's trials on replies. Test: `Chains.ABusyChainIsRelayedWithAllOfItsTrials`.
Pacing [went at the same time](../pricing-marks.md#pacing-was-taken-out), and the two were not run apart.

## Real runs

Three or four clusters shared four cores. The stalls took all four at once, for about 1.5 ms each, since the watchdog rescues a hold from a stall of one CPU: those caused no overrun in four runs.
The figures are the seconds for which the agents ran, of which about 10 come before the traffic. Every run passed, so CI's failure was not reproduced.

| Stalls a second | Before | After |
| --- | --- | --- |
| None | 88, 97, and 136 with the kills | |
| 30 | 76 | 42, and 75 with the kills |
| 50, where one release in 100 would overrun | 151 with the kills | 75; 71 and 105 with the kills |

On a later build, with 40 stalls a second and two busy loops, the two tests took 67 s and 112 s in all.
Four more runs of the old build, begun together under stalls, never started: 20 agents took over 120 s to load their programs on four cores.

## What is left

- A third overrun rests a host for 480 s, so the tests fail if `app` has three in its first 70 holds or so. The simulator ran their mesh on 60 seeds, with more stalls than it usually has.
  With one release in 100 overrunning, all seeds were done in 300 s, and 56 in 120 s. With over two in 100, four seeds were not done in 600 s.
- Most of those holds are the first burst of the tests of `calls` and `waits`, which ask to end in 10 s. Giving waits 40 s left three such seeds, giving calls 20 s as well left one, and then halving a step's time left four. That is noise, so nothing was changed.
- A relay doesn't know the trials two steps above it, so a third host's step still counts only the sampled ways.
