# The figures of 0.4.0

These figures stood in the manual of 0.4.0, which is the release that they call "this release". The fixes since then prove fewer dependencies and [cost more CPU](cost-of-the-fixes.md), and these runs were not repeated.

## An hour of 400 simulated services

No choice was tuned on this mesh. In it, 85% of the links keep their connections open.

```sh
ripplemesh generate --services 400 --hosts 150 --rate 30000 --seed 44002 > mesh.json
ripplemesh simulate mesh.json --seconds 3600 --seed 72 --skewed-slots --out run
```

| share that is proved | after 5 minutes | after 15 | after an hour |
| --- | --- | --- | --- |
| [Due](../docs/glossary.md) calls | 89% | 94% | 94% |
| All calls | 41% | 54% | 65% |
| Waits | 9% | 13% | 17% |
| Dependencies with a gain of at least 0.5 | 24% | 39% | 51% |
| Dependencies with a gain of at least 0.1 | 19% | 31% | 41% |

Of the indirect dependencies alone, the hour proved 34% of those with a gain of at least 0.5, and 24% of those with at least 0.1.
Services that share a process get no `calls` edges, since only the kernel names a caller. Their calls are listed as seen.
The manual says [which calls](../docs/method.md) and [which dependencies](../docs/internals/dependencies.md) can't be proved.

The median error of a gain was 10%. All 653 intervals held the true gain, but they are wide: the median one is 21 times the gain.

Holds added 0.24 ms to a user's request on average, 7.5 ms at the 99.9th percentile, and 22.7 ms at worst. They used 41% of the budget.

## Real software, frozen in turn

`dependencies.py` maps the shop for 20 minutes, and then freezes each service in turn. A pair suffers if the first service fails a request while the second is frozen.

These figures are from one run of 0.4.0, which inferred more rows, with `--minutes 60 --keep-records`, in which 94 pairs suffered. The shop had five cores of a shared AMD EPYC virtual machine for the first 26 minutes, and about two after that.
The cluster's build had an earlier form of the check on chains, so the second row gives this release's verdicts on the same records.

| `depends` edges | After 20 minutes | After an hour | Pairs that didn't suffer |
| --- | --- | --- | --- |
| Published by that cluster | 48 | 52 | 0 |
| From `ripplemesh replay` | 64 | 70 | 0 |

After the hour, `blast-radius` had 52 measured and 35 inferred rows. All of them suffered, so they covered 87 of the 94 pairs.

Proofs come much more slowly when the services compete for CPU, since their work after a reply then outlasts a hold. On three cores of an overloaded machine, a build with this release's check proved 36 of 92 pairs in 14 minutes, and no other pair.

### Flow records

With `--softflowd`, softflowd records each host and the agents only inject. Flow records show no call over a pool, so this option also turns HTTP keep-alive off. The data servers keep their pools.

In one run of 20 minutes on about three cores, from before the last changes to the check on chains, 45 of the pairs that suffered were joined by new connections alone.
[Flow records](depends-from-flows.md) proved six of them, all direct, and no other pair. Five gains were within 5% of the true 1. The sixth was given as 3.0, with an interval of 0.3 to 4.1.

## A run on 22 machines

`generate --services 80 --hosts 12 --rate 4000 --seed 103` ran once for 720 s, on AMD EPYC virtual machines of 2 cores, in three sites that were 4, 9 and 12 ms apart.
Three servers lost power, a site was cut off for 45 s, and three hosts' clocks were set wrong by 7 ms, 40 ms and 7 s. The other clocks drifted by up to 18 ms. Every host was captured.

| Measure | Result | Simulated with `--cloud`, without faults |
| --- | --- | --- |
| The 2% budget | Kept, over 3.8 million requests | |
| Holds over 5 ms | 16 of 8,977 by the agents' count. The captures showed 7, of up to 9.3 ms, each while its machine stalled | |
| The other promises | Kept, and no claim was false | |
| Due calls | 75 of 117 | 101 |
| `depends` | **8 of 589** | 83 |

So on such machines, expect far fewer `depends` than the simulator finds. The cause is not known.

## Kestrel's size, and ten times that

These are single runs from a cold start, with `--seed 21` for the meshes. The machines were virtual AMD EPYCs whose speed varies, joined by tunnels whose cost is not counted here.
The larger cluster had 36 collectors on 3 cores each, and 9 detectors and 3 controllers on 8 each. The smaller had 9, 3 and 3. The larger mesh's busiest service took 100,000 connections a second.

| | 4,000 services, 45 to 90 s | 40,000, 45 to 90 s | Then three nodes killed | Then a site lost |
| --- | --- | --- | --- | --- |
| Million requests and connections a second | 10.6 and 2.2 | 111 and 22 | 110 and 21 | 109 and 21 |
| MB a second from the agents | 107 | 897 | 1,126 | 1,171 |
| Cores used, by all roles but the agents | 7.8 | 71 | 77 | 67 |
| Of those, collectors, detectors and controllers | 3.0, 3.7, 0.7 | 30, 35, 6.0 | 41, 31, 4.6 | 38, 25, 3.8 |
| Peak memory so far, GiB | 10 | 101 | 129 | 157 |
| Acknowledgements, median and slowest 1%, s | 0.04 and 0.73 | 0.27 and 1.2 | 0.97 and 3.3 | 0.83 and 3.6 |
| The detectors' lag at the end, s | 7 | 28 | 95 | 142 |
| Due calls proved by the end | 44.4% | 39.3% | | 51.1% |
| False claims | 0 | 0 | | 0 |

All 28 billion records of the larger run were read back, with two copies of each. But **at that size the detectors did not keep up,** though they had idle cores, so 71 cores is a lower bound.
The collectors' memory was also still growing when the run ended, at 2 GiB each.

## The Kubernetes lab

These figures are from [the lab](../tests/kubernetes/lab/README.md), with three nodes and a VXLAN overlay on three cores of a busy machine. Its estate has nine workloads, with sidecars, two replicas on one node, a headless service, a worker, a CronJob and an exempt workload.
Of their 11 calls to each other, eight are busy, at about 40 a second, and have a caller that may be held.

Every call was listed 43 s after `helm install`, and all eight busy ones were proved after 182 s. The first time depends on the CronJob's next run, and the second can take up to five minutes.
That is because the estate's clients close each connection after about 20 requests. A connection's first second counts as [one request](../docs/agent.md), so they earn only about five holds a minute.
`ctest --test-dir build -R kubernetes_system` repeats the measurement. It also checks that the default policies cut no true call, and admit no other pair of pods.

`tests/kubernetes/churn.py` then rolls, scales and evicts pods, passes addresses to and from the exempt workload, and stops the API server, for 30 minutes by default.
In a run of 24 such events, the map gained no false or misnamed edge and lost no true one. None of 1,584 records with holds was the exempt workload's. That check leaves out the five seconds in which an address changes hands.
An upgrade, an uninstall and a new install then lost no edge and no record.

`tests/kubernetes/odd_scenes.py` tries odder workloads, such as canaries, pods on their node's network and bare ReplicaSets.
`tests/kubernetes/two_clusters.py` maps two clusters that have the same names and pod addresses, and a plain host.

## The agent

These figures are from `sudo build/bin/agent_bench COMMAND`. Other work kept the machine's caches cold, so the costs are upper bounds.

| Command | Result |
| --- | --- |
| `process --seconds 15` | Recording 40,000 requests a second took 4.1 and 5.7% of a core in two runs, and 69 MiB |
| `process --seconds 15 --summed` | Summing their latencies too, as tests of `depends` need, took 4.9 and 6.5%, and 113 MiB |
| `packets` | With 1,000 connections, a request and its reply took 1.02, 1.08 and 1.16 µs in the kernel in three runs. A bare ACK took about 0.3 µs |

## Flow exports

`ripplemesh bench exports --seed 1 --rate 1.35e6 --spans 6` sends IPFIX from 1,500 exporters to one of three collectors for 30 s, with the default delay of 90 s, and reads everything back.
This is a single run, on three cores that the sender shared.

| Measure | Result |
| --- | --- |
| Records offered | 4.9 million a second |
| Records read back, and spans complete | All |
| The collector's peak memory | 271 MiB |
| Records for each CPU second of the three collectors, with both copies synced | 3.8 million |
| The same for `nfcapd`, which keeps one unsynced copy | 2.9 million, and 3.8 million in another run |

The run is shorter than the delay, so the collector never received and sealed at once, and it may not sustain that rate. The benchmark also sends a connection's two directions together, and an exporter that doesn't costs more.

## The whole cluster

`ripplemesh bench pipeline --seed 21 --cores 12 --seconds 45 --beforehand` adds detectors, controllers and etcd, at 11 million requests and 2.3 million connections a second.
It starts cold, with every test open. These are three runs, which [the journal](leading-pairs.md) compares with 0.3.1.

| Measure | Result |
| --- | --- |
| Cores, for all roles but the agents | 6.5, 6.9 and 7.0, of which detectors had 3.7 to 3.9 |
| Memory | Up to 9.3 GiB |
| The slowest 1% of acknowledgements | 49, 52 and 68 ms |
| The detectors' worst lag | 6.1, 6.6 and 6.7 s |
| Stored, for both copies | 13.1 TB a day |

Agents ship more from the second minute on, and a run of 45 s doesn't show what that costs.

## Questions

These commands asked the cluster of `ripplemesh bench rounds --seed 11 --rate 5e5 --seconds 60 --copies 10 --controllers 1 --linger 1500`, whose map had 40,000 services and 119,000 edges.
Each ran once, and `diff` three times, on a shared machine with cores to spare. `tests/operator/benchmark.py --cluster FOLDER` times more questions, on any cluster.

| Command | Time |
| --- | --- |
| `status` | 0.06 s |
| `coverage`, as the first question and then again | 1.1 and 0.14 s |
| `diff` of the newest two versions | 0.16 to 0.18 s |
| `diff` with an old version that must be loaded | 2.3 to 2.6 s |
| `verify` of all 126,405 claims | 2.7 s |
| `map --with-evidence` | 15 s |

## Collectors, under `bench ingest`

In one run, on three cores that the sender shared, the collectors took 0.29 cores in all. Half of the acknowledgements came within 16 ms, and 99% within 34 ms.
At that load, most of the CPU goes on messages and little on bytes.
