# A version costs what has changed

## The problem

For each version a shard drew its whole part of the map and wrote its whole state, and a client fetched the whole map. At 40,000 services the states were 175 MiB,
publishing took 4.4 s on average and 7.7 s at worst, and a read took 3.3 s. Rounds ran into each other: the metric counted 4 in 22 spans, and timed each from its latest
start, which hid the wait. Those figures are from a machine at load 130. All figures here are from
`ripplemesh bench rounds --seed 11 --rate 5e5 --seconds 90 --copies 10`, and each is a single run.

## The state

| option | verdict |
| --- | --- |
| Store each changed test and flow with every version | Not built. Such an estate brings 400,000 to 750,000 pieces of evidence in each span, so the changes are much of the state |
| A log of reports, replayed after a failure | Not built. The replay would have to reach the same conclusions at the same moments |
| **Changed claims with every version, and all evidence every 30 s** | Chosen |

[publishing.md](publishing.md) chose whole states because no edge may be lost in a failover. But only the claims need be as new as the map. Open tests can be older, since
detectors keep the reports after the last checkpoint and send them again. On loading, a test whose claim has since been settled is dropped, so the replay can't prove it twice.
The count of tests opened comes from the newest changes, so a replay can only raise the threshold. The price is up to 30 s of reports to count again after a failure.

## The map

Compressing against an earlier map saved disk, but drew, serialized and compressed everything. Now the unit is a **section**: one caller's entries, or one host's calls
that have no single caller. A version draws those with news. Rates drift everywhere, so it also draws the next share of all sections, which covers them in a minute at first
and in an hour later. Redrawing all at once would have made one slow version in each period.

Serialized maps join end to end, so sections stay as bytes until a client parses them. A version adds one layer of them.

| option | verdict |
| --- | --- |
| Each layer names the one before | Not built. An old version could need thousands of files |
| Every difference against one base, as before | Each change is written again in every version until the next base |
| **At most ten layers. Merge those that are outweighed by the ones above** | Chosen. A test changes 500 sections one by one, and writes under eight whole maps |

A client names the files that it holds, and the controller sends the others without unpacking them. The client still parses the whole map, in 0.6 s. A new catalog still redraws
every section, and the HTTPS API still parses each version that it is asked about.

## Then the plans were the cost

With drawing and saving at 6% of the controllers' samples, planning had 18%, and `malloc` about 30% of everything. There are 1.35 million rules on replies, and a tenth change in a round.

- **Rules as bytes.** Each is serialized once, when it changes. The leader adds each host's instances, which every shard used to send. The busiest controller went from
  1.11 to 0.94 cores and the others from 0.77 to 0.62, at load 100.
- **mimalloc** through `LD_PRELOAD` still had 23% of the samples, as glibc had. The time is cache misses, not the allocator.
- **Threads inside a shard** were not built. Several shards on a controller give the same, with no lock in the engine, once a shard has little fixed cost. They share one catalog.
- **Collectors** parsed every plan of their site, for 1.6 to 2.4 cores. They now parse those that an agent asks for, which is about a third. The benchmark has no agents, so its 0.2 cores overstate the gain.

| on a quiet machine, at "Give a large estate several shards on each controller" | 3 controllers | 9 |
| --- | --- | --- |
| A round: mean, worst, s | 0.59, 1.04 | 0.64, 0.93 |
| Publishing: mean, worst, s | 0.60, 1.10 | 0.65, 1.13 |
| From a span's end until a client has its proofs: mean, worst, s | 3.6, 4.2 | 3.8, 4.4 |
| The leader: cores, GiB | 0.83, 2.3 | 0.47, 1.5 |
| Another controller: cores | 0.51 | 0.24 |

Cheaper shards made the gain from nine controllers worse, 1.8 times where it had been 2.2, because the leader's relaying doesn't divide. Its profile was mostly
making and freeing one string for each host and shard. "Pass shares through the leader in runs of bytes" removes those, and is not in this table. Beyond that, detectors and collectors would
have to talk to the shards directly, which [shards.md](shards.md) rejected.

Two runs of 30 minutes, with `--repeat-until 1800`, lost their leader on a machine at load 300 to 400, so that length is not measured.

## Idle tunnels

On 1,000 machines the map had 235,000 unexplained entries, probably most of them idle tunnel connections. Dropping idle connections would hide a quiet pool from a perimeter, and ranges would admit
servers that were never seen. So a host lists 32 idle outside addresses, and adds up the rest for each owner. One that carries a request gets its own entry at once.

## Memory over time

`ripplemesh run` on `generate --services 40 --hosts 12 --rate 2000 --seed 5`, before the changes above. These are each role's mean anonymous resident MiB.

| minutes | 0-15 | 15-30 | 30-45 | 45-60 | 60-75 | 75-90 | 90-102 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| agent | 5.2 | 5.2 | 5.2 | 5.2 | 5.8 | 5.8 | 5.8 |
| collector | 7.6 | 7.8 | 8.0 | 8.1 | 9.5 | 9.7 | 10.0 |
| detector | 18.0 | 20.8 | 21.6 | 22.8 | 26.4 | 27.7 | 28.4 |
| controller | 13.6 | 14.3 | 14.9 | 15.0 | 19.5 | 20.3 | 20.6 |
| etcd | 34.6 | 39.5 | 40.6 | 41.3 | 43.2 | 43.8 | 43.4 |

Every role stepped up in minute 60, when all calls timed out for a minute, probably for lack of CPU, and the leader changed twice. Apart from that, detectors gained 3 MiB an hour, and collectors and
controllers about 1. One `malloc_trim` took the largest detector from 41 to 34 MiB, so detectors now trim once a minute. No long run has checked that.
Controllers must grow a little, since they index every stored test. That index now has two hashes for a test in place of three names.

A simulated week with churn took 9.9 MiB after a day and 10.7 at the end for 20 services. For 60 services it took 26.0 MiB after a day, and 27.1 from the fourth day to the sixth.
