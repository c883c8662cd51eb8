# The tests with softflowd ran out of time on a machine that stalls

State: fixed

`Softflowd.ItsRecordsListEveryCallAndProveDrivesButNameNoCaller` failed six runs of seven, always without `auth users`. In CI, `CallersHoldForAHostWithNoAgentAndItsDedicationMakesACall` failed too. Each has 300 s. No claim was false.

## Wrong guesses

We took it for a regression since 581792f2, bisected, and put back older tests of `drives`, with no effect. We also suspected weak evidence.
A log of each span's trials showed that a hold gives 0.3 to 0.5 nats, near the coin's limit of 0.69, so a proof takes 25 to 50 holds. With few stalls, the unchanged tests passed four runs of four.

## The causes

The first holds come after 40 s, since an exporter's span is read 17 s after it begins, and a law needs one round of reports. The last hold is read 17 s later. Rests of 30 s and 120 s, and the times when a host's timers are too late, can take most of what is left.

- **Holds came slowly, even for the shortest tests.** Each instance asked for one a second. A test that needs at most 150 now asks for two.
- **`auth` got only 0.55 a second.** Its odds came from the rate of all its connections, but those from `orders`, on its own host, are never held. It needed up to 85 s in which its host could hold, and the overruns of `orders` rested it too. The rate now comes from the holders' reports, once there are any.
- **A dedicated host's `calls` waited for the review of claims,** which runs every two minutes. In one run it came 120 s after its `drives`. It is now published in the same round.

## Results

These are the seconds of traffic until each test had what it wanted. The old and the new tests ran side by side, all four on four cores. The stalls were those of `tests/stack/stalls.py`, but on all cores at once. Six a second are about as bad as the virtual machines that we have used.

| stalls a second | first test, before | after | second test, before | after |
| --- | --- | --- | --- | --- |
| 20 | 157 | 117 | 107 | 92 |
| 20 | 167 | 92 | 108 | 62 |
| 30 | 207 | 87 | 232 | 67 |
| 60 | 127 | 167 | failed | 107 |

In all but the first row, the new build also lacks the governor's pacing. The three changes were not run apart. [In the simulator](../drives.md#faster-holds-for-short-tests) they cost nothing.

Each test then passed seven runs of seven on a crowded machine, with up to a fifth of its time stolen. The first took 67 to 122 s, and the second 57 to 77 s.

## What is left

A host whose timers are always too late holds nothing, and a third overrun rests it for eight minutes, so the tests can still fail. On that crowded machine, one of two 180 s runs of `ripplemesh run` on the same mesh proved only two of its four `drives`. Both holders had two overruns.

The demo with softflowd proved one edge in each of two runs, after 190 s and 230 s. The longer run had 600 s, and ended with two more near their threshold. Its services get their requests over few pooled connections, which earn about 0.3 holds a second. So the tutorial now uses the tests' mesh.
