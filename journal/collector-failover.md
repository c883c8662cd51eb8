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
