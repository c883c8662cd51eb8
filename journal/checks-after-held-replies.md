# Checks of the merged code, after held replies

Several measurements had been made on overloaded cores, or before the last mends. These repeat them on 03c6be77, once each, on cores that little else used.

| check | result |
| --- | --- |
| `bench exports --seed 1 --rate 5.4e5 --spans 60 --router` | All of 1.01 million records a second were kept for five minutes. A run on overloaded cores had kept 85% |
| `bench rounds --seed 11 --rate 5e5 --seconds 90 --copies 10 --cores 4` | 143,828 edges on 3.7 cores. A proof was readable after 10.7 s on average and 17.8 s at worst. Before the benchmark had pulses, the worst was about 6 s |
| 4,000 services for 15 minutes, at rest and with `--replace 0.01` (seed 3403) | `calls` 60.9 and 60.7%. `depends` with a gain from 0.5: 43.5 and 42.9%. No claim was false |
| The outside check with `--upgrade-from` 0.3.1, at a tenth of its load and with only two faults | It passed, with 129,416 records carried over |
| `tests/kubernetes/two_clusters.py` | Every call was listed and all 16 busy ones were proved, after 53 s. A run just before it reached its last step, but we didn't keep its exit code |

In that last run, `status` said that proved calls carry 98.3% of the traffic, and `coverage` said 80% of the same version. We guess that one uses the version's rates and the other the current ones, and did not trace it.

## The outside check

It ran again with the seed of the run that had stalled an agent, and that stall did not recur. **It failed on one new breach.** A collector lost 36 exported records that it had been sent, and did not count them.
The last came 8 s before `bytes_damaged_on_a_collector_and_a_controller` killed that collector and overwrote bytes in its files. They were then still waiting out a delay of 10 s, with one copy.
So the log of waiting records was probably hit, though we didn't look at the file. The collector warned of its damaged segments and templates, and we saw no such warning for this log.

The judge excuses a wiped disk but not a damaged one, and we left it so. The mend belongs in the product: its reader should tell damage from a torn end, go on past it, and count what it skips. [The promises](../docs/internals/development.md#checking-the-promises) have the run's other figures.
