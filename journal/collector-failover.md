# Leaving a silent collector within a second

All figures are from `ripplemesh bench ingest --hosts 1000 --services 2000 --sites 1 --saturate-seconds 0` on a 32-core AMD EPYC virtual
machine. Its processors and disk were shared with other work, at a load of 30 to 300, so the worst cases are pessimistic and noisy.

## Heartbeats that proved nothing

An agent holds only while its messages are answered. A collector answered heartbeats from its own view of its peers, which took a timeout
and 2 s more to turn bad, so holds went on for 3.9 s after collectors were cut from each other. Shortening that view would only have moved the guess.
Now a heartbeat goes the way of a batch, as an empty call to a peer, unless such a call that began in the last 0.1 s has succeeded. That costs about ten calls a second for any
number of agents, and bounds holds at 0.1 s plus the agent's own 1.5 s. The fault checker found no breach in 77 faults, 19 of them partial cuts.

## Two timeouts in a row

An agent waited 1 s for a frozen collector. Its next collector could then wait 0.4 s for the same one, as the place for the second copy. They are now 0.35 s and 0.15 s.

| longest wait for an acknowledgement with `--rate 500000 --seconds 15 --fault freeze` | runs, in seconds |
| --- | --- |
| 0.2.0 | 1.09, 1.07, 1.48 |
| shorter timeouts | 0.44, 0.43, 0.51, and on a slow disk 1.36 and 3.43 |

**Shorter timeouts alone made a slow disk worse.** With acknowledgements at about 0.25 s, one kill caused 900 moves and a wait of 2.3 s, where 0.2.0 beside it had 323 moves and 0.43 s.
An agent moves only to a collector that looks twice as quick, but the backlog that it was told was the age of the oldest waiting write, which is near zero just after each commit. With 1 s of
patience that error never mattered. The backlog is now at least two of the last commit's length. With it, one freeze at `--rate 100000 --seconds 10` gave 323 moves and a longest wait of 0.09 s. It has not been measured on a slow disk.

## Memory

With `--rate 100000`, a collector of 0.2.0 rose to about 110 MiB in 8 minutes, as its eight minutes of indexes filled, and stayed there until minute 15. So early growth was no leak.
But in one run a stall of the machine took the collectors from 107 to about 150 MiB, and they were still there 14 minutes later: malloc keeps what the largest backlog needed.
With `malloc_trim` every 10 s they moved between 95 and 113 MiB from minute 3 to minute 13, with no trend. That run met no such stall, and none ran for hours.

## Tracing the outliers

Waits of 1.4 to 3.4 s were left. `ripplemesh bench failover --collectors-only --cuts` now strikes as the agents begin to send, and also reports the longest wait between faults and
the sender's own lateness. That separated two causes. The machine's load was 60 to 110 unless said otherwise.

### Slow disks

We added 200 ms to every sync, with `--services 400 --hosts 60 --rate 1e5 --sites 1 --faults 9`. "Twice as quick" can't tell a dead collector from a slow one, so agents waited for
several commits before leaving. And with one call to a peer at a time, a batch could wait for four of its commits, and a heartbeat as long.

| build | longest wait in each fault, s | with no fault, median |
| --- | --- | --- |
| before | 0.77 to 2.28 | 0.81 |
| collectors show life while they owe an answer; calls overlap; heartbeats have their own lane | 0.48 to 0.71 | 0.49 |
| and silence counts only beside a peer that is ten times as quick (load 170) | 0.66 to 0.90 | |
| and calls overlap only while heartbeats are quick (load 330 to 410) | 0.77 to 2.12 | |

**The second row made a shortage of CPU worse,** which we saw only when a starved run collapsed. With three collectors flat out on one core (`bench ingest --cores 1`), each build ran beside the old one:

| build | needless copies, new and old | million records a second, new and old |
| --- | --- | --- |
| second row | 22% and 4% | 5.6 and 8.4 |
| third row | 18% and 3% | 4.9 and 8.1 |
| fourth row | 2% and 0.5% | 10.8 and 13.3 |
| and signs of life every 0.2 s, not 0.1 (load 350) | 7% and 8% | 2.9 and 2.3 |

So overlapping calls were the main cost. The last build gives them up when CPU is short, and with them some of the gain on slow disks. Agents still move more often in overload than before.

### The burst

At peak the cause was not the failover at all. Hosts sealed within 0.4 s of each other, so collectors got a whole span in 8% of its time. This is one of three sites at peak, 5.2 million requests a second,
with `--services 1333 --hosts 500 --rate 5e6 --sites 1 --faults 18`:

| seals spread over | longest wait with no fault, median | in a fault, median | worst |
| --- | --- | --- | --- |
| 0.4 s | 1.34 s | 1.63 s | 3.46 s |
| **1.5 s** | 0.18 s | 0.56 s | 0.88 s in 16 faults, then 1.57 s and 21.9 s |

In the last, the sender itself was 7.8 s late, the load reached 213, and a separate run stalled at the same time. The final build, at a load that fell from 510 to 54, gave 1.40 and 1.41 s in its first two faults, 0.42 to 0.83 s in the next six, and 1.11 s in the ninth. The price is that every proof comes 1.1 s later. Sending channels before the seal would avoid that, and was not tried.

One of two sites at peak, 7.5 million requests a second, collapsed at a load of 150 to 460: waits grew from 5 to 112 s. That was the second row's build with far too little CPU, and shows again that overload feeds on itself.

## Tests on a slow machine

A retention test had failed once under load. Its agent had left a slow first collector, as it should, so the collector with the wrong clock never got the records. To find others of the kind, we stopped the test
process for up to 2 s at random, about once a second. That failed 13 tests of the collector and the leader: their calls had the product's limit of 1 s, or the leader's clock ran on in real time.
Now the tests' links wait two minutes, the leader's clock moves only when told, and no test assumes which collector an agent uses. Both suites then passed under the same stops.
One more such assumption showed later, at a load of 350.

## Again for 0.6.0

`ripplemesh bench failover --cuts --services 1000 --hosts 200 --rate 3e4 --sites 2 --seed 1` ran once on five cores, and was stopped after 23 faults. The longest wait of a batch was 0.69 s, and a change was read after at most 3.22 s. The aims are 1 s and 5 s.
