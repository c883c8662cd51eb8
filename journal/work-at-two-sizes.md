# Counting the mapper's work at two sizes

**Problem.** In 0.3.1, drawing each service's section visited every host, to find senders of datagrams that a gateway might hide. At 40,000 services that is 600 million look-ups for a map.
An independent measurement (by a model) got no edge at all on five cores. No test saw it, since the unit tests have four services and the benchmark is not in CI.

**Fix.** First an index of senders by service, and then [the table of seen calls](one-table-of-seen-calls.md), which doesn't ask that question.
Four more loops over all hosts went with it: for each change in a service's datagrams, for each service that loses a socket, for each retired host's name, and over every row whenever any agent came or went.
What is left is one pass over the hosts in each round and each checkpoint, in every shard, and the witnesses of datagrams, which every shard gets. Those grow with the estate, but not with its square.

**The test.**

| option | verdict |
| --- | --- |
| time it | Flaky on a shared machine |
| counters in the mapper | They count only the loops that someone thought of |
| hardware counters | Virtual machines often have none |
| **a copy of the mapper built with `-fsanitize-coverage=trace-pc`** | Chosen. The compiler counts every basic block, and the product has no test code. It takes under a second, and compiles the mapper twice |

`Growth.SixteenTimesTheEstateTakesTheSameWorkForEachService` allows 1.6 times the blocks for each service at 4,000 as at 250, in each of nine steps. With the loop, drawing took 32,215 and 421,049. With the index it took 6,595 and 7,373.
It covers only the mapper, and not the catalog, the leader or the questions.

**The benchmark,** `ripplemesh bench rounds --seed 11 --rate 5e5 --seconds 90 --copies 10`:

| build | where | edges | controllers' cores | a proof is read, mean and worst | state |
| --- | --- | --- | --- | --- | --- |
| the index alone (c347e0f8) | 4 cores shared with the benchmark, on a machine at a load of 30 | 150,064 | 1.29 | 5.8 and 7.1 s | 191 MiB |
| the table, two runs | the same, at a load of 50 | 150,446 | 1.97, 2.05 | 9.1 and 13.5 s, 9.7 and 13.6 s | 220 MiB |
| the table and all changes up to 24c360b0, three runs | `--cores 4`, on an idle machine | 150,446 | 1.28 to 1.45 | 5.1 to 5.6 s, and 6.4 to 6.9 s | 221 MiB |

The first two rows can't be compared: the collectors, which had nothing to do, also took 1.5 to 1.6 times the CPU in the second. So the table's own cost in CPU was not measured.

**The goal of 6 s at worst was missed,** by up to 0.9 s. Reports reach the leader 3.1 s after their span on average and 4.3 s at worst. A round then takes up to 1.2 s, publishing up to 2.5 s, and reading the map 0.6 s.
These leads come from a profile and from reading, and none was tried:

- Walking the rows' `std::map` is about 6% of all samples, and the C library's allocator about 10%.
- A young map is drawn whole each minute for its rates, which now ask for that themselves.
- Each of half a million entries carries its remedy as text, which every client parses.

## Where the seconds go

The benchmark now times each stage. Two changes followed: checkpoints wait until the round's version is published, and clients parse the shards' parts in parallel.
These are three alternated runs of each commit on an idle machine, with a run on three cores beside each. The second commit also has unrelated changes, and its controllers took about 5% more CPU.

| seconds, on 4 cores | 39578858 | e67ac58d |
| --- | --- | --- |
| The slowest proof | 6.71, 7.62, 7.13 | 6.22, 5.67, 6.03 |
| its round begins | 3.7 to 3.9 | 4.1 to 4.3 |
| from then until the shards have saved | 1.6 to 2.6 | 1.3 to 1.6 |
| from then until the client notices | 0.5 to 0.7 | 0.1 |
| its read | 0.6 to 0.8 | 0.25 |
| The mean proof | 5.58, 6.08, 5.66 | 5.36, 5.15, 5.25 |
| The slowest, on 3 cores | 8.13, 8.42, 7.46 | 7.40, 6.95, 7.18 |

Parallel parsing gains 0.4 s on each read. We put the shorter saving of the slowest round down to the checkpoints, but didn't time that change alone; the mean didn't move.

**The goal is still missed:** by 0.2 s in the worst run on four cores, and by 1.4 s on three. By a profile, a span costs the shards about 2.4 CPU seconds to absorb, 1.4 to decide and 2.5 to draw and store, half of that for seen calls.
All of it falls after the benchmark hands in every report at once, 2.5 s after the span. Real hosts seal from 1 s on, so absorbing would overlap that wait, but we left the benchmark as it was.
The next steps are to draw sections that only need new rates in the lull, and to decide before planning.
