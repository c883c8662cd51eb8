# The kernel's links on real machines

## The question

On 22 virtual machines, 0.4.0 proved [8 `depends` where the simulator proved 83](pulses-on-real-machines.md). A study on one machine blamed the agents' rests after stalls.
Since then a CPU is kept awake during holds, and the kernel's links have replaced the guess from timing. Do real machines now prove 80% of what the simulator does, with no more holds over 5 ms?

One machine can't answer that, since its hosts share one kernel, one set of timers and links with no jitter. We use the same mesh and the same 22 machines as then, so that the runs compare.

## Three runs that missed

The mesh is `generate --services 80 --hosts 12 --rate 4000 --seed 103` with no clock errors, for 720 s. The machines have two cores, in three sites that are 4, 9 and 12 ms apart, and no fault was inflicted.
The simulator ran the same builds with `--cloud --event-loops`. No run had a false claim.

| build | promise checker | holds | over 5 ms | `calls` | `depends` | simulated `calls`, `depends` |
| --- | --- | --- | --- | --- | --- | --- |
| 4d68a5f3 | yes | 10,797 | 7 | 91 | 39 | 122, 115 |
| 898247fa, stopped at 480 s | yes | 4,836 | 10 | 71 | 27 | 104 `depends` at 720 s |
| 1467f9dc | no | 5,356 | 11 | 68 | 29 | not run |

In the first run the checker saw five of the seven long holds. The longest took 9.7 ms, while its machine stalled for 9.0. Every other promise was kept.

- **Wrong guess: the checker.** It exempts the service with the most holds every five seconds, and changes the catalog every second. Leaving it out gained nothing.
- **Wrong guess: the machines' own round trip of 2 ms.** With that in the mesh, the simulator proved 100 in place of 104.
- **Rests are a part.** By the eighth minute of the second run, a quarter of all decisions were refused for late timers or a rest. The machines lost 2 to 11% of their CPU in the third, and one 30%.
  The later builds [pace their holds](pricing-marks.md), and made half as many. The stalls differed too, so we can't say which did that.
- **A bug was another part.** A replay of the second run's records listed each call's trials, and many busy calls had none at all. [The machines' own tunnel](bugs/a-tunnel-spares-every-service.md) made every service spare the clients on its hosts.
  No lab has such a tunnel, and it may well have been there in 0.4.0's run too.

## With that bug mended

0b3a1969 ran once on 21 such machines, with no checker. They lost 0 to 7% of their CPU, so they were calmer than those of the third run, and the fix has only a part of the credit.

| | real | simulated, with stalls |
| --- | --- | --- |
| `calls` | 129 | 118 |
| `depends` | **95** | 92 |
| Holds, and those over 5 ms | 14,023 and 6 | 8,877 and 17 |

That meets the aim of 80%, also against the best simulation of any of these builds, which had 115. 0.4.0 had 16 long holds in 8,977. No claim was false.
All 83 gains that were checked lay in their intervals, but the median interval was 11 times as wide as its gain, where the simulator's is under twice. We did not find out why.

The four runs took 46 core-hours. [A run on 500](a-thousand-machines.md) followed.
