# Planning a move

## Problem

An operator asked what moving some services 20 ms away would cost. The nearest answer, `blast-radius --slow`, said "0 to ~98 ms", and the truth was 166. It counts calls into the services but not out of them, and a login as one call.

## Counting round trips

The map has each edge's requests, and a ceiling on its client's messages. Neither is a count of round trips: a goodbye gets no answer, glibc asks for two records in one turn, and a TCP handshake is no message.
The windows of [`cause`](finding-a-cause.md) count just that: the turns in which a client waited, and the connections that it opened. On the shop:

| call | round trips by the map alone | counted |
| --- | --- | --- |
| nginx to `auth`, on new connections | 1 | 2.0 |
| Go to gRPC, with pings | 2.4 to 3.5 | 1.0 |
| psycopg2 to PostgreSQL, with TLS and a login | 7.8 | 6.2 |
| glibc's lookups, for each that the map counts | 1 | 0.6 |

So a running cluster uses the counts, and a saved map has a wider range.

## From calls to entry points

One pass up the graph adds each service's crossing round trips to its share of its callees'. A `depends` edge's gain says what share of a step is waited for. Where a quicker call runs beside a slower one, the estimate is that of the heavier.

- **The first floor was useless:** "~9.1 ms (0.24 to 12 ms)". It multiplied the lower ends of gains, which are mostly sampling error, and divided by a ceiling on requests that counts each turn of TLS. Now a step that is shown to be in line counts whole, and the others by the heaviest.
- **Four of the first ten moves had no estimate and no ceiling,** because a rare lookup or a cron job's burst left one rate without a best guess. The rate's range now stands in.
- **The first ceiling was too low,** by queues: 11.8 ms were measured under a ceiling of just below that. It now allows for one shared worker that is up to half busy, which adds at most a half. No record shows a pool's size, so the answer gives the number of further open calls instead.

Companions are chosen greedily, with steps for the worse allowed, since a pooler alone saves nothing and its database then saves all. A minimum cut would mostly say to move everything but the entry points.

## Real delay

`tests/stack/moves.py` asks first, and then delays every packet of each call that crosses. This kernel has no netem, so the delay is a netfilter queue.

**The target, nine of ten in range and a median error of 25%, is not shown.**

| run | in range | median error |
| --- | --- | --- |
| The shop, with the first build, which the fixes above came from | 3 of the 6 that had a ceiling | 19% for those 6 |
| The bank, at half load, after 2.3 minutes of mapping | 4 of the 8 that fitted in its time | 44% |

During the bank's run the hypervisor took a quarter of the CPU. With no delay its users' mean wandered from 66 to 110 ms, where a quiet machine gives 26, and one move measured 16 ms *faster*. So the noise was as large as the effects.
Still, five of the eight measurements were 1.5 to 2.6 times the estimate. That may be the cost of waking a stolen CPU after each delay, or a real shortfall. A quiet machine must tell. No floor was above 0, since so young a map had shown too few waits.
Two later runs of the shop, on two cores, were ended as noise: their baselines moved by up to 240 ms.

A tester found an estimate of 182 ms for a loss of 35, with six parallel calls to one callee and nothing yet proved. The range held.

With 40,000 made-up services, most of them in one ring of calls, an answer took 0.4 to 0.6 s on a busy core.

## A range that assumes less

Reading the code for what the range took for granted gave seven unit tests, all of which failed. Each is a way for a true loss to lie outside it, or for the estimate to be several times off.

| the old rule | a case that breaks it | now |
| --- | --- | --- |
| A proved step counted in the floor by its *estimated* gain, or whole if it had none | Six parallel calls, or a handler that pads its answers | Only `gain_low` counts |
| A caller bore at least a third of its even share of its callee's round trips | It uses a part of the callee that never crosses | The floor has only the entry point's own edges, less all calls that could have stayed on one side |
| And at most three times that share | A small caller makes all of them | It may bear all, unless its `gain_high` rules that out |
| A turn cost one round trip | With Nagle's algorithm, each piece of a message waits for an acknowledgement | The ceiling counts every message of both ends |
| A queue added at most a half | The requests already queue | It may then add one and a half |
| A quicker call beside a slower one counted whole | Six parallel calls with a *measured* gain of 1 still counted as six | It counts once for each request |

The floor needs no pass over the graph any more. The calls of `gain_low` lie on one critical path, so they add up over the callees, nested or not.
A chain of proved steps gives no floor by itself, even where the middle service has one caller: `gain_low` is at most nine tenths of the calls, and the last tenth may be the ones that cross.
So `ANewConnectionPaysForItsHandshakeAndItsLogin`, which expected a floor from a chain, now has the entry point's own edge, and the same limits.

Without a gain nothing shows the order of calls. Bounding it by the caller's latency over the callee's would need the health of every edge above the cut, and says nothing where calls are quick. So both orders are worked out, and no one estimate is given where they differ by over twice. `blast-radius` does the same, and gives only its range.

Which of these caused the bank's four misses is not known. No floor was above 0 there, so they were the ceiling's or the noise's.

## On a quiet machine

One run of the bank had ten moves, with a median error of 18%. The worst measurement was 2.2 times its estimate, and three ranges had a floor, which held.

*Wrong guess:* that requests which already queue are rare, and deserve no ceiling. The bank's entry point counts as queueing at 25 ms a request, so none of the ten had one. It now allows for a worker that is three quarters busy. Its `gain_high` has the measured queue, but only multiplied with other allowances.
Asked again of that run's saved map, all ten measurements lay in their ranges, with ceilings of 5.6 to 8.5 times the estimate. That rule was chosen after the run, and a saved map's range is the wider one.
