# Two floors of the witnesses' test were at their means
State: fixed

**Found by** CI, where gunicorn's `busy-5` released 27% of its earlier calls against a floor of 30%. Once before it had 46% of its later ones, against 60%.

**Cause.** The floors were older than [the rule on timers](../timers-and-lateness.md), or had allowed only for the service's tick. That tick comes every 140 ms, with its call, and spoils a reply if it is due before 5 ms after the answer.
So it should leave about 90% of the later calls, whose answers take 6 ms, and 60% of the earlier ones, which take 52.
But a thread that waits for Python's lock sleeps with a timeout of 5 ms, which is a timer too. Two recordings gave 60% and 38%, and the same events gave 86% and 55% with those sleeps left out.
The linker must count them, since a wheel of timers sleeps in the same way. How many there are depends on the machine's speed, so a longer run would not have helped.

| Percent released, in runs of 3 s: mean, and lowest | Runs | Later call | Earlier call |
| --- | --- | --- | --- |
| `busy-5`, on a calm machine | 6 | 77, 73 | 51, 48 |
| With a busy neighbour on each CPU | 6 | 61, 48 | 40, 33 |
| On a machine with a load of about 400 | 12 | 60, 27 | 38, 17 |
| `busy-nap-5`, on a calm machine | 6 | 90, 87 | 61, 59 |
| With a busy neighbour on each CPU | 6 | 88, 83 | 59, 55 |

**Fix.** The new cell `busy-nap-5` has the same traffic, but sleeps in place of the work. It takes over the floors of 60% and 30%. `busy-5` keeps 25% and 15%, and must release 70% of the calls that no timer spoiled, in place of 60%. The lowest that we saw was 76%. The cells run for 5 s.
We also tried to score only the calls that the driver saw no tick near. That gave 66% and 62%, with the lock's share still in it, and was dropped.

**php-fpm passed by one or two calls.** It released 19 or 20 of 36 in five runs, against 18. Each of its 16 workers loses its first request, before which the linker knows none of its timers.
It now gets 108 requests, and released 92 in all of six runs. The floor is 77%, which is nine tenths of those, as before.

Six runs of every other cell, on a crowded machine, had means at least 3.5 standard deviations above their floors, and at most one false release.
