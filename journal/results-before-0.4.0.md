# Results before 0.4.0

These figures stood in the manual until 0.4.0, and were not measured again.

Each figure is one run, and runs differ by 1 to 2 points. "Due / all" is the share of [due](../docs/glossary.md) calls, and of all calls, that are in the map.
[Real software](../docs/internals/mesh.md#real-software), [performance](../docs/scale.md) and the [fault checks](../docs/promises.md) have their own pages. [The journal](measuring-0.3.1.md) says which build each run used.

## Simulated networks

Meshes are from `ripplemesh generate`, in which 85% of links are pooled, and are mapped by `ripplemesh simulate --no-pulses`. Every service counts.

| sensor | `--services`, `--hosts`, `--rate`, `--seed` | after | due / all calls | waits |
| --- | --- | --- | --- | --- |
| `owners` | 120, 45, 30,000, 90811 to 90813 | 15 minutes | 88.3 / 62.0% | 10.5% |
| `owners` | the same | 1 hour | 88.6 / 71.4% | 16.2% |

The figures sum the three seeds. After an hour, services with a process of their own have 99.3 / 79.1%, or 99.3 / 77.8% if pulses share the budget. Those that share a process have none, and nor do hosts with the `requests` or `connections` sensor,
since only the kernel names a caller. Their calls are listed as seen.
[The method](../docs/method.md#what-it-cant-prove) says which calls can't be proved. A passive list by owner (`--method owners`) has 98% of all calls, with no evidence and no `waits`. Ripplemap shows that list as seen calls.

These were measured with 0.3.0, which proved more, and have not been repeated. At 4,000 services, 1,500 hosts and 2 million requests a second, three seeds gave 95 to 97 / 73 to 76% in 15 minutes. 100 services gave 99.6 / 92.8% after a day.

## False claims

Each run is a simulated hour of 0.3.1, and no claim was false in any version of any map. Each call is also a `reaches`.

| sensor | runs | `calls` | `waits` |
| --- | --- | --- | --- |
| `owners` | 460 fresh seeds, with `--services 60 --hosts 20 --rate 8000` | 72,484 by services with a process of their own | 21,133 |
| `owners` | seed 9403, with `--services 400 --hosts 150 --rate 200000` | 1,610 | 332 |

With the default sensor and 95% confidence, that puts the false rate of `calls` at about 0.4 in 10,000 at most, and that of `waits` under 1.4 in 10,000, on these simulated networks.
The count of `waits` is too small to show 1 in 10,000.
[Known issues](../README.md#known-issues) and [the limits of owners](../docs/assumptions.md#who-is-who) list the set-ups that can still get a wrong answer.

## Real machines

Both are runs of 0.3.0 with [`ripplemesh machines`](../docs/internals/mesh.md#on-many-machines) for 900 s, in three sites that were 4, 9 and 12 ms apart. The machines were virtual, and joined by tunnels that use their own cores and whose speed varies.
In each run servers lost power, and one site was cut off for 45 s. The machines carry little traffic, so only a third of the calls are due.

| | 30 machines | 1,000 machines |
| --- | --- | --- |
| `--services`, `--hosts`, `--rate`, `--seed` | 120, 20, 3000, 101 | 4000, 987, 160000, 7011 |
| hosts, and servers for the cluster | one core; 9 of 2 cores | one core, or two for 71; 12 of 8 cores |
| due / all calls, of all services | 90 / 33% | 90 / 40% |
| the same, simulated with `--cloud --jitter-ms 3.5` | 95 / 39% | not run |
| false claims | 0 of 520 | 0 of 22,814 |
| **holds over 5 ms**, while some CPU was stalled | 16 of 32,455 | 621 of 1,277,056 |
| share of time that agents refused to hold | 0.7% | 3.5% |
| acknowledgements and publishing resumed within | 0.4 and 4.0 s | 0.2 and at most 13.9 s |
| other breaches | none | **2% was passed on 1 of the 30 hosts that were captured** |

The larger run used an earlier agent. Its breach, five holds beyond 2%, has been [reproduced and mended](ending-a-hold-early.md), but that run has not been repeated.
Its agents took 18 cores in all, and the other roles 5. The longest hold of any run of 0.3.0 lasted 42 ms.
