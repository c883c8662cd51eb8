# Generating meshes that are no easier than Kestrel, and knowing their truth

Every recall figure is a figure about the generator too. It has to meet some twenty statistics at once, and two of them pull against each
other: service rates must follow a long-tailed law, yet a service's rate is whatever its callers send.

## Rates

Two simple ways were set aside on paper, without building them. Drawing the calls and letting rates fall out multiplies traffic at each of
eight levels. Drawing the rates and solving for the probabilities makes nearly every call fractional, and so every edge looks rare.

The generator draws each service's rate first, from a log-normal law with median 30 and sigma 2.5 (which gives the 10th and 99th percentiles
and the total with no further fitting), and then matches callers to callees of a suitable size. Going down the levels, a service recruits
callers for the rate that it lacks, and then calls deeper services that have room. A call becomes fractional only by design or for lack of room.

## The first version was too easy

It met the counts at once, and missed what matters most to a timing method. At 4,000 services, seed 1:

| | Kestrel | first | more sequential groups | slower slow work (kept) |
| --- | --- | --- | --- | --- |
| edges | 22,000 | 22,210 | 22,196 | 22,375 |
| due | 67% | 67% | 69% | 67% |
| ends share a host | often | 14% | 18% | 17% |
| due edges after an earlier call | | 29% | 49% | 50% |
| lag spread over 5 ms | 33% | 21% | 36% | 39% |
| lag spread over 20 ms | 20% | 10% | 16% | 24% |
| busiest service | 40,000 | 61,299 | 46,220 | 36,688 |

Each column changed several constants; the heading names the main one. "Spread" could mean a standard deviation or the width from the 10th
to the 90th percentile. By the width, the middle column would already have passed (41% and 29%). We calibrate on the standard deviation,
the stricter reading here, and print both.

The popular services overshot their rates because hundreds of callers each took a small share even when no room was left. Smaller shares
brought the busiest service to between 37,000 and 54,000 over seven seeds. At 40,000 services it still reaches 121,000.

## Checked against the simulator

The estimates of rates and lags share no code with the simulator's traffic, so each checks the other.

- On the traps, over 600 s, every due edge's simulated rate is within 1.5% of the computed one, and no edge occurs that the truth lacks.
- On seed 1 at full size the simulator measures spreads over 5 ms for 51% of due edges, not 39%. We guessed queues. Without any worker
  limits it is still 49%, and 47% among edges made by one call with no repeats. The rest we put down to rare slow predecessors, which 256
  samples miss, and to instances in different sites; we didn't separate those two. The error is on the hard side, so we left it.
- Queues are stable: over 60 s at full size the four slowest edges average 1,461 ms, against an estimated median of 1,317 ms.

## The truth of `precedes`

Listing, for each call, all that was answered before it against all that it leads to costs calls × reach × services / 64. Instead one
pass upwards finds what must have answered when an endpoint answers, and one downwards carries what has answered before it is called. That
costs calls × services / 64. Scoring a full-size mesh (22,375 `calls`, 73,952 `reaches`, 897,801 `precedes`) takes 0.7 s and 52 MB on a shared
machine, loading included. A test plays 2,000 random meshes out call by call, with an explicit graph of what waits for what, and gets the same sets.

One case was a judgement. When A replies and then calls B, that call can start only after a call to A has answered, so we count A as
preceding B. Holding A's reply on the wire doesn't move that call, so it is a true edge that this experiment can't show.

## Traps

The traps are written in a short Python notation, because the 51 of them come to 179 services and 48 kB of JSON, and JSON has no place to say
what each one tempts. They paid off at once: the first engine, which mapped the demo mesh in full, published 9 false `calls` out of 96 on them in
an hour, among them callers that share a host with their callee.

## A pooled estate

0.2.0's generator pooled a tenth of requests, had no sidecars and gave every service a process. It gave 83% of due calls in 15 minutes where an
independent mesh, equally unpooled, gave 57%. The new default pools 85% of links and adds multiplexing, handshakes, sidecars, shared processes, background
calls and health checks. Two of the additions could have made it easier.

**Five times the requests.** Kestrel has 10 million requests a second, and its law of rates sums to 2 million. Scaling every service by five would have
lifted the median from 30 to 150 a second and made most calls due. Only rates above 300 a second are stretched, by a power that is solved for the total.
At seed 101 the due share is 69% at 2 million and 67% at 10 million.

**Health checks are requests, and earn budget.** We had not expected them to matter. They lifted the quiet services over the line for marking, so the law now
gives services under the median less.

| seed 101, full size | 10th percentile | due | edges with a markable caller |
| --- | --- | --- | --- |
| Kestrel | 1 | 67% | |
| health checks on top of the old law | 1.6 | 72% | 86% |
| quiet services' rates raised to the power 1.35 about the median | 0.73 | 67% | 80% |

Beside other meshes, by `ripplemesh shape`:

| | new, 400 services, seed 8701 | 0.2.0's, same options | an independent health-checked mesh of 200 |
| --- | --- | --- | --- |
| due | 65% | 61% | 42% |
| markable caller | 80% | 78% | 60% |
| ends share a host | 24% | 25% | 32% |
| due edges with lags spread over 5 and 20 ms | 45%, 24% | 38%, 18% | 31%, 4% |

The independent mesh has far less traffic, so it is harder for recall over all calls, and easier in its lags. A toy study on the middle column found 79% of all calls in 15 minutes, and
on an independent full-size mesh 82%, so with owners the two are about as hard. Small meshes vary much: seed 101 has 53% due. We never had the mesh that gave 57%, so
whether the new sidecars close that gap without owners is not known. Only 2% of edges have all their hosts in common.

## The generated estate beside Kestrel

Kestrel's figures are assumptions, not measurements of a company. The generated ones are from `ripplemesh generate --seed N` for 101 to 103.

| | Kestrel | Generated |
| --- | --- | --- |
| Connections a second | 2 million | 1.9–2.0 million |
| Requests a second at the 10th percentile, the median and the busiest service | 1, 30, 40,000 or more | 0.7–1, 30–32, 190,000–240,000 |
| `calls` edges, and the share that are due | 22,000, 67% | 22,300–22,500, 67–70% |
| Edges into the top 1% of services | 48% | 47% |
| Due edges whose lag has a deviation over 5 ms, and over 20 ms | 33%, 20% | 35–38%, 19–24% |
