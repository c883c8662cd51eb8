# Bursts and twins: two things that a neighbour can't fake

## Problem

After an hour on three meshes (`generate --services 400 --hosts 150 --rate 100000`, seeds 501 to 503) the engine had 88.0% of due
calls and 63.9% of all. Three more hours added 3 points to the one that I ran on. I joined each missing edge with its place in the
mesh file, its links and its tallies:

| why it was missing | due | all |
| --- | --- | --- |
| it is made only over a pool, or only in pooled requests | 1.5 | 8.7 |
| under 25 calls for each instance | 0 | 3.9 |
| a pooled neighbour could have made it | 7.5 | 9.9 |
| ...and of those, another call of the same step was proved | 2.9 | 2.8 |
| no veto, and another call of the same step was proved | 2.3 | 6.1 |
| no veto, and a call of a step before or after it was proved | 0.4 | 2.7 |
| no veto, and nothing near it was proved | 0.4 | 4.8 |

So 9 points were calls that started within a millisecond of a proved one. Companions should have had them, but they reach only 1.25 ms, are
raced against doors, and see a sample that misses rare calls. One service had 46 parallel calls, each made on every request, and 16 in the map.

## Places in a line

A process starts its calls one connect apart, 43 to 108 µs in the simulator, and never closer. Two processes collide. So the test is not
where a call falls, but that it *never* falls on its neighbour in the line.

| option | verdict |
| --- | --- |
| Make every proved call a lead for companions | Costs members times links for each request, and keeps the doors. Not built |
| Cut the host's calls into runs by their gaps | On a host with 5,000 calls a second a stranger falls into every fourth gap. Not built |
| Learn which channels are in the service's lines at all | A neighbour's burst that touches the line by luck would join it whole, and its misses are too far off to count. Not built |
| Ask that the whole way to the lead be unbroken | What we had, for calls ahead of the lead. 7% of gaps are over 85 µs, so it failed beyond about three calls. Removed |
| **Judge each pair of channels, with collisions at −6 and stragglers at −2** | Built. By a rough calculation, the weights are the least at which a call with 20 µs of jitter scores about 0 at its best offset |

For rare calls I added the requests that are in flight when a quiet channel has a call that nothing explains. They teach only bursts: the
histograms would need a different count of anchors for each channel.

## Twins

If A has two instances in a site and its calls to B really come from a neighbour N, then the *other* instance's requests get to this host's N
as well. The channel must carry twice what A's link shows. The load balancer is a coin that we didn't have to flip. It needs a twin that
is seen to use the same instance, since a sidecar on loopback gets only its own host's requests.

## Calls between

A caller and a callee that are both too quiet to hold have no coin at all. If the call starts in step with the request, and the request goes
on in step with its end, only a neighbour in lockstep *and* a shared batch could fake it. I publish those when another call of the same
requests is proved. This is the weakest rule in the engine, and it gave three of the false claims below before it was narrowed.

I did not publish calls that only follow a quiet caller's arrival, though they are 2 to 4 points and look perfect. A neighbour that the same client calls
over a pool looks just as perfect, and the upstream's coin moves both.

## Results as it grew

Means of the three meshes, which I tuned on:

| engine | 15 minutes: due, all | 1 hour: due, all |
| --- | --- | --- |
| before | 82.7, 55.1 | 88.0, 63.9 |
| + lines | 85.9, 58.4 | |
| + twins | 86.8, 59.2 | |
| + calls between | 87.6, 60.2 | 92.0, 69.3 |
| + resting on any proved call of the request | 88.1, 60.7, with **1 false** | |
| + the first guards below | 87.0, 59.6 | |
| + all of them, and broad links from another change (db0c663) | 85.8, 57.8 | |

Nearly half of the gain at 15 minutes went on guards. Most of that is delay: a first call now leads others in only once a second is proved.

## What fooled it

Eleven traps written by hand for these rules found nothing. Then I wrote `random_traps.py`, which found a false claim in its first four
meshes, and 19 in 26,304 calls on the next 96. On the same commit, 44 generated meshes with 29,319 calls had none.

| what | cause | fix |
| --- | --- | --- |
| twins, 4 cases | Requests that come in turn or together are each credited with the other's calls, so the link seemed to explain the whole channel | Allow for clustering, and use no chain of links. I had foreseen it, and thought that `MOVED` would catch it |
| a local client's own burst | It goes on after the connect to the service | Nothing counts until that burst is over |
| a lead that was a neighbour's, 4 cases | In lockstep its calls are there in every request, so decoys can't cancel them. Once they were even most of the leads, because the service's own went to an untrusted link | A second proved call in the line, or a held request. Coins on every hop to the lead |
| **my own guard** | The rule against the client's burst also dropped the decoys, which lie before the request. It made 1 false in 3,500 on a generated mesh | Decoys have no such bound. The trap `strangers-lead` fails without the fix |
| calls between, 3 cases | With no jitter, a lockstep call ends at a steady time too, and a law that is cut off at its table's edge seems narrow | Short lags at both ends, every later hop firm, and only for callers under 1.2 requests a second |

[false-claims.md](false-claims.md) has the older holes that the same traps opened.

## Left

- Rules for a neighbour with one instance beside a caller with one. That is now most of the veto, and the records are the same either way.
- A quiet service whose only clients are local is never studied, because it has no trials to show that they close promptly.
- Lines need microsecond timestamps, so they widen the loss from coarse clocks.
