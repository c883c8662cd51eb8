# What the fixes after 0.4.0 cost

At 1.17 million records a second, the cluster's median CPU rose by 13%, from 1.97 to 2.22 cores. No run lost a record.

We compared `fa35a06e` (before) with `a7e40d7a` (after) on a virtual machine with 32 AMD EPYC cores and 128 GiB of memory. It ran nothing else, but its host was shared. Each commit was built once and ran three times, alternately, with no warm-up.

```sh
scripts/build ripplemap ripplemesh agent_bench
build/bin/ripplemesh bench pipeline --seed 21 --services 1000 --hosts 400 --rate 1e6 --seconds 30
build/bin/agent_bench packets
```

We left out `build/bin/ripplemesh bench exports --seed 1 --rate 1e6 --spans 3` for lack of time, so the cost to flow exports was not measured.

## The cluster

CPU is in cores, summed over each role's nodes. Each run read back all its records, about 35 million, and found them complete and unchanged.

| Run | Collectors | Controllers | Detectors | etcd | All | Records lost | Pulse spans shed | Mean round, ms | Slowest acknowledgement, ms | Detectors' peak, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before 1 | 0.610 | 0.210 | 0.646 | 0.501 | 1.968 | 0 | 0 | 20 | 38 | 1,212 |
| After 1 | 0.664 | 0.294 | 0.741 | 0.528 | 2.228 | 0 | 0 | 117 | 49 | 1,391 |
| Before 2 | 0.593 | 0.200 | 0.667 | 0.447 | 1.909 | 0 | 0 | 16 | 38 | 1,201 |
| After 2 | 0.633 | 0.274 | 0.712 | 0.499 | 2.119 | 0 | 0 | 100 | 42 | 1,381 |
| Before 3 | 0.615 | 0.214 | 0.680 | 0.486 | 1.995 | 0 | 0 | 19 | 38 | 1,202 |
| After 3 | 0.651 | 0.282 | 0.745 | 0.537 | 2.216 | 0 | 0 | 105 | 96 | 1,461 |

Median CPU rose by 7% for collectors, 34% for controllers and 11% for detectors. For these three roles, every run after the fixes cost more than every run before. The median for etcd rose by 9%, but its ranges overlap. The detectors' median peak memory rose by 16%.

The controller's mean round grew from a median of 19 ms to 105 ms. Its longest round took 47 to 56 ms before, and 419 to 525 ms after. We did not look for the cause. A run has only nine or ten rounds, so these figures do not show whether the cost lasts beyond a cluster's first 30 seconds.

## The agent's packets

Times are in nanoseconds a packet, with the cost of timing (140 to 150 ns) taken off.

| Run | SYN | SYN-ACK | Handshake's last ACK | Request | Reply | Bare ACK |
| --- | --- | --- | --- | --- | --- | --- |
| Before 1 | 654 | 60 | 165 | 596 | 313 | 106 |
| After 1 | 980 | 175 | 346 | 578 | 301 | 89 |
| Before 2 | 789 | 123 | 270 | 611 | 307 | 112 |
| After 2 | 947 | 137 | 299 | 789 | 324 | 231 |
| Before 3 | 575 | 59 | 162 | 577 | 316 | 91 |
| After 3 | 682 | 64 | 171 | 706 | 311 | 173 |

Every median but the reply's rose, and a request's went from 596 to 706 ns. The ranges overlap for every kind of packet, so three runs do not settle whether the agent became slower.

## After the fixes to the budget, names and perimeters

We ran the same `bench pipeline` again, with `f642b7c1` as the later commit. The cluster's median CPU rose by 10%, from 1.92 to 2.11 cores. The report was cut short before its count of lost records, and `bench exports` printed nothing, so neither was read.

| Run | Collectors | Controllers | Detectors | etcd | All | Mean round, ms | Slowest acknowledgement, ms | Detectors' peak, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before 1 | 0.580 | 0.201 | 0.624 | 0.455 | 1.860 | 17 | 177 | 1,193 |
| After 1 | 0.610 | 0.288 | 0.693 | 0.515 | 2.106 | 104 | 38 | 1,394 |
| Before 2 | 0.583 | 0.202 | 0.659 | 0.476 | 1.920 | 19 | 35 | 1,239 |
| After 2 | 0.584 | 0.270 | 0.679 | 0.522 | 2.056 | 102 | 37 | 1,389 |
| Before 3 | 0.614 | 0.210 | 0.669 | 0.503 | 1.997 | 21 | 37 | 1,179 |
| After 3 | 0.641 | 0.303 | 0.716 | 0.520 | 2.180 | 134 | 38 | 1,397 |

With the priority for new calls and the stricter rules for claims together, simulated recall went from 60.8% to 60.8% for `calls`, from 18.4% to 17.7% for `waits`, and from 25.8% to 23.4% for `depends`. They were not measured apart.

## With etcd's gate and the bounds on requests

The same `bench pipeline` ran with `f4442280` as the later commit. The cluster's median CPU rose by 15%, from 1.87 to 2.14 cores. Our filter again cut off the count of lost records. `bench exports` printed nothing within the 70 s that we gave it.

| Run | Collectors | Controllers | Detectors | etcd | Mean round, ms | Detectors' peak, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Before 1 | 0.564 | 0.194 | 0.633 | 0.440 | 19 | 1,211 |
| After 1 | 0.613 | 0.298 | 0.669 | 0.560 | 117 | 1,482 |
| Before 2 | 0.569 | 0.197 | 0.618 | 0.485 | 17 | 1,216 |
| After 2 | 0.640 | 0.322 | 0.745 | 0.571 | 143 | 1,473 |
| Before 3 | 0.565 | 0.198 | 0.623 | 0.485 | 20 | 1,219 |
| After 3 | 0.607 | 0.298 | 0.668 | 0.568 | 123 | 1,482 |

## With the copy of waiting exports

The same `bench pipeline` ran with `daa7a434` as the later commit, and after it `bench exports --seed 1 --services 1000 --hosts 400 --rate 3e5 --spans 4 --delay 10`. The second and third runs before the fixes waited 10 to 13 s for the host's CPUs, so the medians may understate the rise. Against the first alone, the cluster's CPU rose by 21%.
The agent's kernel programs were not timed again, though they now also follow relayed calls, Unix names and IPv6 routes.

CPU, in cores:

| Run | Collectors | Controllers | Detectors | etcd | All | Each controller |
| --- | --- | --- | --- | --- | --- | --- |
| Before 1 | 0.537 | 0.185 | 0.606 | 0.419 | 1.747 | 0.099, 0.043, 0.043 |
| After 1 | 0.591 | 0.289 | 0.662 | 0.523 | 2.066 | 0.147, 0.073, 0.070 |
| Before 2 | 0.621 | 0.210 | 0.674 | 0.511 | 2.016 | 0.115, 0.048, 0.048 |
| After 2 | 0.624 | 0.295 | 0.691 | 0.609 | 2.219 | 0.077, 0.149, 0.070 |
| Before 3 | 0.597 | 0.204 | 0.661 | 0.484 | 1.946 | 0.111, 0.046, 0.047 |
| After 3 | 0.601 | 0.294 | 0.680 | 0.545 | 2.120 | 0.075, 0.071, 0.148 |
| Change of median | +1% | +45% | +3% | +13% | +9% | |
| Ranges overlap | yes | no | yes | no | no | |

Peak memory, in MiB:

| Run | Collectors | Controllers | Detectors | etcd | All | Each controller | Controller's state |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before 1 | 650 | 307 | 1,207 | 277 | 2,440 | 125, 93, 89 | 2.83 |
| After 1 | 699 | 373 | 1,401 | 295 | 2,767 | 135, 118, 120 | 2.76 |
| Before 2 | 656 | 298 | 1,197 | 277 | 2,427 | 128, 84, 86 | 2.85 |
| After 2 | 679 | 349 | 1,398 | 294 | 2,719 | 116, 131, 101 | 2.73 |
| Before 3 | 676 | 295 | 1,186 | 281 | 2,438 | 122, 89, 84 | 2.85 |
| After 3 | 677 | 361 | 1,424 | 293 | 2,756 | 114, 116, 131 | 2.73 |
| Change of median | +3% | +21% | +17% | +6% | +13% | | -4% |

| Run | Records a second | Records verified | Mean round, ms | Longest round, ms | Slowest acknowledgement, ms | Sender late, s | Pulse spans shed | False claims |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before 1 | 1,166,710 | 35,001,289 | 17.0 | 47 | 149 | 0 | 0 | 0 |
| After 1 | 1,167,683 | 35,030,493 | 119.7 | 577 | 40 | 0 | 0 | 0 |
| Before 2 | 1,167,648 | 35,029,436 | 18.4 | 52 | 39 | 0 | 0 | 0 |
| After 2 | 1,167,779 | 35,033,362 | 108.3 | 547 | 37 | 0 | 0 | 0 |
| Before 3 | 1,167,807 | 35,034,205 | 17.7 | 42 | 52 | 0 | 0 | 0 |
| After 3 | 1,167,646 | 35,029,374 | 123.1 | 588 | 37 | 0 | 0 | 0 |

In every run, the records verified equal those sent (30 s times the rate), so none was lost. Each run had ten rounds, too few to show whether the slower rounds last. The cause was not looked for.

These are the exports, with 1,000 services on 400 hosts. The old harness was given the same delay.

Every run offered 1,219,934 records a second and reported a delay of 10 s. Longer delays were not measured.

| Run | Collectors' CPU, s | Records a CPU second | Collector's peak, MiB | Share stored | Share of spans complete | Share only counted | Dropped |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before 1 | 9.02 | 2,705,616 | 126.0 | 1 | 1 | 0 | 0 |
| After 1 | 12.27 | 1,987,692 | 138.7 | 1 | 1 | 0 | 0 |
| Before 2 | 9.91 | 2,462,093 | 124.4 | 1 | 1 | 0 | 0 |
| After 2 | 10.93 | 2,232,565 | 136.8 | 1 | 1 | 0 | 0 |
| Before 3 | 9.31 | 2,621,696 | 126.6 | 1 | 1 | 0 | 0 |
| After 3 | 12.31 | 1,982,262 | 139.9 | 1 | 1 | 0 | 0 |
| Change of median | +32% | -24% | +10% | | | | |
| Ranges overlap | no | no | no | | | | |
