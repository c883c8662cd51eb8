# Ranking the estate

## The problem

An operator's first question is what matters most. The page's first view answered with "Most called", and on a map of 400 services a tester found that its sixth row was 255th by blast radius.
There was no table of all services, and no command. One blast radius took about 0.2 s at 40,000 services, so asking for each would take two hours.

## Counting for every service at once

Rings of calls are merged into single nodes, and a bit for each service is carried from callers to callees, 512 services at a time. Hosts and sites are further nodes, which the services that run nowhere else lead to.
The counts are exact, and a test compares them with blast radii on a random map of 5,000 services. At 40,000 services, 15,000 hosts and about 200,000 calls, both counts and the estimate of users' requests take about 0.2 s of CPU, once for each version. Each later question takes about 10 ms.

| option | why not |
| --- | --- |
| A blast radius for each row that is shown | It can't choose the rows, and ten of them would take longer than all of the counting |
| Sketches of the sets, such as HyperLogLog | A count that is 2% off disagrees with the blast radius that the reader opens next. Not built |
| The blast radius's own `measured` and `inferred` | Whether a row is inferred depends on shares along its path, which a bit can't carry. `WAITING` is the weaker "each step waits" |

## What to rank by

The yardstick freezes each service in turn and counts the others that fail. The table gives how many of each ranking's first ten are among the first ten by that count, with ties.
The simulated meshes' truth is every chain of awaited calls in the mesh file. Each column is one run.

| rank by | the shop after 1, 2 and 3 minutes | simulated: 400 services, and two of 120 |
| --- | --- | --- |
| direct callers, as before | 8, 8, 8 | 8, 8, 8 |
| services whose calls lead there | 8, 8, 8 | 8, 7, 8 |
| services that wait at each step | 10, 10, 10 | 7, 8, 8 |
| **the sum of those two** | 10, 10, 10 | 8, 7, 8 |
| users' requests hit | 4, 6, 9 | 5, 4, 1 |

The first design ranked by all whose calls lead there. That put the shop's queue and mailer ninth and tenth, though nobody waits for them. Waits alone did as well as the sum here, but they give nothing on a map that has none yet, or only flow exports.
The sum has no fitted weight, and falls back on calls by itself. Users' requests answer another question, since they put the gateway first, and are a column that can be sorted.

On the simulated meshes no ranking beats counting direct callers. Their hubs call each other, so the calls of two thirds of the estate lead to every hub's callees, though each caller uses only some endpoints. The sum ranked a service with 63 true dependents in the first ten, for 257 hits.
Telling those apart needs the kernels' traces across several steps, or shares carried with the bits. Neither was tried.

## Hosts and single points

A host's blast radius follows every service that loses an instance. By that count any host of a hub with 17 instances would rank first, so hosts are ranked only by what runs nowhere else. The two figures can therefore differ, and the manual says so.

## What the screenshots changed

| first try | what it looked like | now |
| --- | --- | --- |
| Single points marked only in the table of services | None of the first ten was one, since hubs have many instances | They have a card of their own |
| Groups with an entry point outlined | Every group was outlined | The mark is left out where three boxes in four would have it |
| An opened group with one box for each neighbouring group | Neighbours stood in the middle, and paths seemed to lead through them | A neighbour has a box on the callers' side, the callees', or both |
| Users' requests sorted by the estimate's lower end | 1,044 stood above 1,183 | They are sorted by the figure that is shown |

Groups are now drawn in layers, as services were, and the force layout is gone.
