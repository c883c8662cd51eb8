# Answers are messages, and their lists are cut short

## The problem

The commands, the API, its OpenAPI file and the page all show the same answers. Written four times they would drift, and each query has
50 ms on a map of 4,000 services.

## The decision

Each answer is a protocol buffer. Its JSON is the library's, its tables come from one layout, and the OpenAPI schemas are generated from the
descriptors and the route table. A test fails if the committed file differs from the served one. A version is indexed once, and answers aren't cached.

## What was slow

We expected the graph searches to be the cost. They weren't: a blast radius over all 4,000 services took 10 ms with 500 rows and 46 ms with
all of them, for the same search. The time goes into the library's JSON printer, about 10 µs a row. Medians on a shared machine:

| query | whole lists (commit 75129fb) | lists cut at 500 |
| --- | --- | --- |
| a hub with about 3,000 callers | 43 ms | 14 to 18 ms |
| a perimeter around the hubs | 118 ms, at worst 213 | 29 to 36 ms |

The second column is on a harder map, too. The first made-up map had 20,000 unexplained channels with no candidates, and a simulated
4,000-service map turned out to have 43,000, with candidates. With those, one service's view went from 2.4 to 12.5 ms, all spent looking up
names. Ruling entries out by host first brought it to 5 ms.

Cutting lists met 50 ms at the median, but not in the tail, nor for whole lists, nor for the first query of each version. Three more changes did:

| query | before, median and worst ms | change | after |
| --- | --- | --- | --- |
| a blast radius with all 4,000 rows | 38 to 50, 81 | A JSON writer that walks the message by reflection. The library's serializes it and parses it again. A test compares the two | 11, 14 |
| a perimeter of 100 services | 25 to 41, 56 | The 44,000 unexplained channels' names are looked up once for each version, and only the rows that are shown become messages | 14, 19 |
| the first query of a version | 90 | A thread indexes the two newest versions as they appear | as any other |

The first and last rows' earlier figures are from an overloaded machine, and the later ones from reserved cores. `ripplemap web` also used to fetch a cluster's
whole map for every query, which the benchmark's saved maps never showed.

## Blast radius: measured or possible

A transitive closure is the usual answer, and it overstates: A calls X and X calls B, yet A may use an endpoint of X that never calls B.
So a service is `measured` only with an edge straight to what failed, and `possible` otherwise. Its share follows one best path, because
a sum over paths doesn't converge where services form cycles, and one path is something an operator can check edge by edge.

On the real stack's map, the blast radius of the DNS server began "0 services measured to depend on it, and 0 more may", though 11 do. Its traffic was
in the list of unknowns, below the fold, and that list puts pools last because they have no rate. The answer now names, at its head, every service that may be behind
traffic with no edge. They are not rows of the table: most are only neighbours of the real client, and they have no share or path.

## Commands on a saved map

A command took 1 to 2 s at 4,000 services and 12 to 23 s at 40,000, most of it in protobuf's JSON parser. The table gives CPU time and peak memory
for `blast-radius` on made-up maps of 32 and 327 MB. Each is one run on an overloaded machine, where the same command's CPU time varied by up to two times.

| reader | 4,000 services | 40,000 services |
| --- | --- | --- |
| protobuf's, in 0.2.0 | 1.32 s, 125 MB | 10.8 s, 1.15 GB |
| simdjson's tree, copied into the message by reflection ("Show progress, warn before certificates expire, read maps with simdjson") | 0.63 s, 217 MB | 7.2 s, 1.98 GB |
| simdjson's on-demand parser, with a second pass for suspects, and the map never freed | 0.33 s, 153 MB | 4.6 s, 1.33 GB |

We expected the tree to be what was left, but parsing was only 4% of the profile by then. Page faults and malloc were the cost. By itself, on-demand parsing
saved a third of the memory and no CPU (`status`: 4.8 s with the tree, 5.7 s without). The time came from the other two changes, which weren't measured apart.
On-demand parsing doesn't check what it skips, so a test cuts a map at every byte and expects an error.

What remains is building 600,000 edges and 440,000 channels as messages. An arena or a stored index would cut that, and neither was tried:
the API already answers from an indexed map, in 5 to 990 ms at that size.

## On a running cluster

Saved maps hid one cost. While a map is young a new version comes every few seconds, and a question about the newest waits until it is indexed. At 40,000 services (125,000 edges and 436,000 unexplained entries),
the API's medians were 27 to 360 ms, but the worst of 20 was 3 to 12 s for most questions. Answering from the last indexed version would hide that, but a client that has seen a newer one elsewhere would go back.

## Commands ask a controller, and versions share their sections

At 40,000 services a command took 3.4 to 6.7 s, nearly all of it to fetch, parse and index a map that the controller had indexed already. And the controller did all of that again for each version, though few sections change.

- **Commands use the API's routes,** over gRPC. A saved map goes through the same routes in the command's own process, so the commands lost their own copies of each question. `export`, a chosen perimeter and a file of rules still fetch the map.
- **A version borrows its messages.** Each section is parsed once into its own arena, keyed by the hashes of its bytes and of its current rates, and a version's lists only point at those. The caches hold weak pointers, so an idle controller keeps nothing more than before.
  This replaced three passes over the whole map, which parsed it, tidied it and applied the rates.
- **The index** reuses the last version's catalog and order of names, looks names up on several cores, and ranks entries by counting, since rates have two digits. It is still built whole.
- **A diff** of two such versions names only the pairs that have an entry which the other lacks. A property test compares it with the diff of their copies.

Answering from the last indexed version, if that is no older than the client's `min_version`, would be within the API's contract. It was passed over because its gain comes from falling behind.

The command from before the change (7345ba0a) and the new one took turns on one cluster of 40,000 services, all on two cores. The cluster was still catching up in the first round. Times are in ms: the range of three old runs, and the median and worst of 21 new ones.

| command | old, first round | new | old, second round | new |
| --- | --- | --- | --- | --- |
| `blast-radius` of a service | 2,691 to 2,994 | 207, 2,542 | 1,771 to 2,600 | 104, 211 |
| of a site | 2,947 to 3,943 | 513, 2,028 | 2,108 to 2,551 | 279, 318 |
| `dependencies` | 1,637 to 2,046 | 85, 577 | 1,835 to 3,044 | 94, 277 |
| `why` | 2,001 to 3,149 | 98, 317 | 1,853 to 2,277 | 96, 274 |
| `coverage` | 2,275 to 2,702 | 185, 425 | 2,189 to 2,398 | 168, 1,011 |
| suggested perimeters | 1,800 to 3,185 | 191, 633 | 1,997 to 2,708 | 214, 804 |
| `health` | 1,497 to 2,070 | 78, 93 | 1,813 to 2,818 | 105, 545 |
| `diff` | 3,000 to 4,486 | 1,898, 2,944 | 4,760 to 6,432 | 2,540, 4,122 |
| the first on a new version, five times | | 616, 876 | | 784, 1,451 |

The very first question took 10.6 s. So the aim of 0.3 s for 99% is missed. The old controller's time for a new version was not measured on these cores, nor were the last three changes measured apart, nor the memory and CPU that commands now cost a controller.
`diff` probably gains little because newer versions kept pushing its two out of the cache. On a saved map of that size, `check` of two rules took 1.4 s and `diff` 1.2 s.

What is left, in order: keep each section's part of the index with the section, so that a version's index is only merged; keep more versions, now that they share their messages; send a chosen perimeter's options to the controller too;
and stop rebuilding the catalog for each change of leases, which makes every version of a Kubernetes cluster take the slow way.

## What every question built again, and what a new version costs

These figures are from one stored version of `bench rounds --seed 11 --rate 5e5 --copies 10`: 40,000 services, 56,000 edges and 470,000 unexplained entries. The machine was overloaded throughout, and the same step varied by a third.

We expected the index to be the cost of a question. But each blast radius, list of dependencies and `why` built the paths of suspects again, from all of the entries. They are now built once for each version.
The table gives medians in ms from `tests/operator/benchmark.py --map`, on two cores, with one run of each build.

| question | before | after | on 400 services |
| --- | --- | --- | --- |
| a service's blast radius | 213 | 24 | 1.3 |
| a site's | 401 | 228 | 6.3 |
| `dependencies` | 138 | 12 | 0.8 |
| `why` | 208 | 39 | 0.8 |
| the page of a much-called service | 712 | 315 | 245 |
| `critical` | 14 | 14 | 0.9 |
| `export` as CSV | 1,128 | 1,417 | 15 |
| any command on the saved file, of 270 MB | 3,100 to 4,200 | 2,800 to 4,300 | 57 to 88 |
| `diff` of two such files, now read side by side | 8,640 | 5,820 | 96 |

For a new version, a harness ran each parallel loop in turn, and took its longest piece or an eighth of its time. So the second figure of each pair is a prediction for eight idle cores, and not a measurement. Two of the eight shards had changed. Times are medians in ms, of four runs of each build in turn.

| step | before: CPU, predicted | change | after |
| --- | --- | --- | --- |
| putting the version together | 320, 175 | The three tables by service are filled side by side | 340, 127 |
| its index | 420, 207 | Independent passes run side by side, the callers' lists are filled in pieces, and the entries get huge pages | 460, 178 |
| freeing the last one | 78, 78 | The indexer's thread does it | off the path |
| the first blast radius | 170, 170 | Several cores read the entries first | 167, 140 |
| all | 990, 630 | | 970, 445 |

The index's three changes were not measured apart. Two of its four runs predicted 125 ms and two 230, the slow ones being each process's first. The indexer also no longer indexes the two newest versions as they were published, unless someone has asked for one by number. It had indexed each version twice.

**The aim of 0.3 s is missed.** On a running cluster that saturated five cores, the first command on each of 14 new versions took 1.9 to 4.0 s, and later ones 0.2 to 0.3 s. A young map changes nearly every section, and parsing them all takes 1.3 s of CPU.
The old build took 4.7 to 16 s in a run of its own, but the machine's load was up to five times as high, so that shows nothing. Getting to 0.3 s needs entries stored as columns of IDs, which need no parsing and no lookups, or else answers from the last indexed version while the next is made.
