# What the lab showed, and rates while pods move

## Every run

All were on four cores of a machine whose load average was 50 to 300. Times count from `helm install`.

| Run | Listed | Proved | Notes |
| --- | --- | --- | --- |
| 1 | under 90 s | about 170 s | Clients closed a connection after 20 requests |
| 2 | 58 s | 250 s | The same. Six minutes of churn, an upgrade, an uninstall and an install lost no edge, and left nothing on the nodes |
| 3, 4, 5 | 77, 89, 67 s | 136, 149, 91 s | Connections last 200 requests from here on. The machine ran out of memory during the churn of run 4, and that also spoiled one further install |
| 6 | 86 s | 179 s | Beside another lab on the same cores. 16 minutes of churn, with 13 events |
| 7, 8, 9 | 49, 89, 88 s | over 300, over 300, and stopped at about 280 s | Beside run 6. From run 8 on, the estate's pods request CPU, which didn't help |
| 10 | 99 s | 139 s | Alone again, with the program of run 9 |

The CronJob's next run decides when the last call is listed.

I changed the estate after run 2 because a connection's first second earns no hold, so short ones got 5 to 10 holds a minute. Longer ones don't get many more: a client that reuses one connection earns 10 requests a second at most, and so about 12 holds a minute.
That is why starved cores matter. I first suspected the pulses, which came in between runs 5 and 7, and I ended the churn early to test that. Run 10 cleared them. The test now runs on the cores for timed tests.

## Rates

One eviction made a steady 42 calls a second read 54, 30, 11 and 25 within a minute. The wrong assumption was that hosts' averages add up. Each covers a time of its own, so they do only while each host keeps its share.

| Option | Result |
| --- | --- |
| Call a rate unknown for 100 s after its pods change | Under steady churn it would never be known |
| Have all hosts summarise at the same moment | Exact, but every host would send its summary in the same span. Not built |
| While any host's average is unsettled, count all hosts over one window of two minutes | Chosen. A whole pod's move stays within 10% in all 81 phases of a unit test. In simulation, with 5% of instances moving each minute, 15 of 993 rates were off by 10 to 25%, against 20 of 999 with none moving |

My first version used the window only if two hosts had the flow. The test caught that the old host can report its drop before the new one has any row, which read 22 for 40.
Run 6 then gave 30 for 42 on a single host: a new call had cut a summary short, and one stalled span was all of it. Such brief averages now use the window too, which run 6 didn't have.

Run 6's other wrong rates all came within five minutes of a stop of the API server. Once that was back, calls to one service really fell from 40 a second to 1 for a while, by the agents' records.
The script compares with nominal rates, so it can't judge those minutes. The next step is for the estate to log its own counts, and to run the whole 30 minutes on quiet cores.

That window is gone now. [Request rates](request-rates.md#one-mechanism-which-looks-for-changes-in-the-sum) has what replaced it.

## The whole half hour

These were on four cores too, at a load average of 50 to 310.

| Run | Program | Listed | Proved | Churn | Rates: known, over 10% off, unknown |
| --- | --- | --- | --- | --- | --- |
| 11 | 8213c7ff | 79 s | 212 s | 13 minutes, 10 events | 760, 171, 32 |
| 12 | e8d43465 | 69 s | 120 s | 31 minutes, 24 events | 1,249, 0, 943 |
| 13 | 5dc21b2d | 86 s | 307 s | 31 minutes, 22 events | 1,097, 0, 823 |
| 14, 15 | later | 69, 105 s | 3 of 8 in 300 s, and 7 of 8 when it was stopped at about 225 s | none | |

No run had a false or lost edge, or a hold on the exempt workload. The price of no wrong rate is that 43% of the readings were unknown, with a stop of the API server every six minutes.
Most of those would have been right. A rate need be distrusted only if one of its ends had a pod start or end during the doubt, but the leases don't yet say when that began.

Run 12's script exited with 1. Ten readings gave 44 for 40, and the quotient came to 0.10000000000000009. The pods' logs had about 42 for that stretch, which followed a stall. I mended the arithmetic, and run 13's worst was 7.5%.
Run 13 missed the five minutes. Two other labs were on its cores for its first two minutes, so I carried on with its churn by hand. Runs 14 and 15 were beside it, on saturated cores, and 14 beside two simulations too.
The slowest call in run 13 was the worker's to `search`, which has half the budget. A request comes before its reply, so the test of `search`'s own call took nearly every hold until it was done.

I tried to repeat the simulation at 4,000 services beside these runs, and stopped it after a simulated minute or two. Its figures are still those of a8d0669b.

## A second cluster

`two_clusters.py` had not existed, and it found two bugs.

- With IP addresses in `servers.addresses`, every server tried to listen on its balancer's address, and crashed.
- All calls were then listed, and 13 of the 16 busy ones proved. The other three came from two pods whose addresses belonged to exempt pods in the other cluster. A node's plan now leaves out such an address. That has a unit test, but the script has not run since, so it has never reached its last check.

## Connections that nobody owned

The kernel names an owner when it first sends. So a pod's connection that was older than the agent, and only closed, stayed on the map for a day with no owner. That put 12 suspects in a blast radius, and no default policy was written.
A connection with no request proves nothing, so its source address may name it: by the pod's lease, or as the node's own. kube-proxy's idle watch kept egress policies from being written in the same way.

The lab's Nodes have no `podCIDR`, which showed two more gaps. The dry run took 1,156 probes for calls that a policy would cut, and an address that was changing hands was listed as an outside client. The records and the leases now settle both.

## Short connections again

The estate's connections last 20 requests again. Each run had two or three cores, at a load average of 20 to 340.

| Program | Listed | Proved | Notes |
| --- | --- | --- | --- |
| ed23c205 | 68 s | 224 s | Eight minutes of churn, with no fault |
| with [the new sparing](new-exempt-callers.md) | 78, 86, 87 s | 293, 276, 198 s | |
| f3bae65c | 43 s | 182 s | The half hour below |

All met the five minutes, two of them narrowly. The marks' times show no gap in the schedule: holds begin at 40 s, and come at the four to twelve a minute that each client earns.
Ending a connection's opening second after 12 turns would about double that. I didn't, because a long conversation on a new connection would then count as several requests, and the budget matters more than this test.

The half hour had 24 events, no false, misnamed or lost edge, and no exempt hold in 1,584 records with holds. Of 2,200 readings of rates, 28% were unknown, against 43% before.
**It exited with 1:** six of 1,586 known rates, all of one call, read 47 or 48 for 42. [Request rates](request-rates.md#a-share-that-was-counted-twice) has the likely cause and its fix. The half hour was not run again after that.
`odd_scenes.py` passed all 14 scenes. `two_clusters.py` was not run again.

Nor were these simulations, so they have left the manual. They give the shares of true `calls` that were proved, with no false claim.

| mesh | after | at rest | with 1% of the instances moving each minute |
| --- | --- | --- | --- |
| `--services 4000 --hosts 1500 --rate 400000 --seed 3403` | 15 minutes | 60.9% | 60.7% |
| `--services 120 --hosts 45 --rate 30000`, seeds 3411 to 3413 | an hour | 79.0% | 78.1% |

The same goes for joining, where three calls were on the map 36 to 41 s after the command in five runs.
