# The controllers' cost with pulses

**The aim is still missed, and none of this tuning is in 0.4.0.** `bench rounds --seed 11 --rate 5e5 --seconds 90 --copies 10` should end with over 100,000 edges on 3.5 cores, with each proof readable within 6 s and no span shed.
Wrong answers elsewhere came first, and the tuning was not finished and tested before the release. It is c8d9676a and 0e45e97f, merged with the rest in 212d8064, and deleted in 28210f71.

## The limit

At ten copies, a span brings about 500 MB of pulses' sums and logs, and one to two million pieces of evidence. 3.5 cores give 17.5 CPU seconds a span.
etcd and the idle collectors took 0.5 cores at any size, which leaves about 15 s, or 80 cycles for each byte. Reports reach the leader 2.7 s after their span, so all that comes before a version must fit in about 8 CPU seconds.

## Runs

Each is one run on four cores, which the sender shared, on a machine whose load was often over 100. The times are therefore rough, and no row is of the final code.

| code | copies | cores: controllers, all | controllers' GiB | saved state, MiB | spans shed | proof readable: mean, worst | edges |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Just before 4c25dbc5 | 1 | 0.66, 1.2 | 2.2 | 181 | 0 | 3.5, 3.7 s | 15,850 |
| d3be685f | 4 | 2.2, 2.7 | 8.8 | 1,111 | 0 | 5.6, 7.2 s | 63,189 |
| ed23c205, with the old sender | 10 | 2.5, 3.3 | 16.1 | 1,442 | 65 | 21, 40 s | 144,385 |
| c8d9676a, under the profiler | 10 | 2.6, 3.3 | 13.7 | 489 | 49 | 11, 15 s | 152,782 |

In the last two rows the reports themselves fell behind, by up to 223 and 72 s. The benchmark counts a proof's wait from the round that made it, so those rows understate the wait, and their cores are what they got, not what they needed.
They can't be compared with each other either. In between, the sender became cheaper, and pulses stopped testing indirect routes. What the tuning gains by itself was not measured.

The sender used to unpack, renumber and divide every report during the run. It now prepares the reports ahead, and that change is kept, as is `--linger`.

## The profile

I had expected the checkpoints to be the cause. At four copies they were 3% of the controllers' samples, though all shards make theirs at once.

| part | share at four copies, before the tuning |
| --- | --- |
| Bets on pulses | 27% |
| `malloc`, `free` and page faults, across all parts | About 18%, and about 24% at ten copies after it |
| The call graph, which every shard keeps whole, and the search for candidates | 11% |
| Drawing sections | 4% |
| Reviewing the tests of pulses | 3% |

## What was written

c8d9676a keeps trials as bit sets with a list of marks, adds up the shams before scaling them, and reads four leads in one pass. It also flattens the call graph, follows candidates between rounds, saves tests without protobuf, and staggers one controller's checkpoints.
It passed the unit tests of `pulse` and `mapper`. No test of recall or of false edges was run on it.

0e45e97f draws and plans only what a new service changes, with no checkpoint before its version. It also counts only the demands that differ, and skims each plan once for its reply clients. Its build never finished, so its new test has never run, and the time to apply a catalog was not measured.

At two copies and 50 s, mimalloc with huge pages took 0.96 cores, and glibc with huge pages 0.95. There was no run with neither, so that shows only that the two are alike.

## Untried

Saving only the tests that changed, one call graph for all of a controller's shards, sending a shard only the trials that it needs, and slower polling by etcd's supervisors were not tried.
