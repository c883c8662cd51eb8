# Request rates, without handshakes

**Problem.** The sensor sees turns, not requests. The real stack's gateway takes one request on each TLS connection, and the page showed 180 a second for 43.
Every `calls_per_request` behind it, and so every share in a blast radius, was a quarter of the truth.

| option | verdict |
| --- | --- |
| report the budget's count | It errs low on purpose: a third for a busy connection, and nothing for a prompt turn. It is also kept only at servers, and an edge's rate comes from the caller |
| work it out in the detector | A thinned channel lists only some messages, and a record doesn't say which connections are new or how long a message was |
| drop those turns in the sensor | The engine needs them, since holding a handshake's turn delays its request too |
| **the kernel flags extra turns, and a channel's record counts them** | chosen. Only the traffic summary subtracts them, so no test changes |

A turn is extra if it is among the 12 after a new connection's first, and each so far followed the last message within 50 ms. That covers TLS, PostgreSQL's login and their goodbyes, without knowing any of them.

On the real stack, the gateway then showed 46 a second, and 20 of the 24 servers were within 6% of what `stack.json` and the users' log give. The other four:

- The DNS server showed 2.2 times the file's lookups. A lookup is two queries, for A and AAAA, so we take that as right.
- The pooler showed 63 for 94. The programs make 61 queries a second, and the file counts two exchanges on each new connection.
- The database behind it showed 110 for 94. We did not trace that; the pooler sends statements of its own.
- The gRPC server showed 51 for 28. Its packets showed why: the sensor knew a client's pings, but Python's client only answers the server's. Treating such a connection as HTTP/2 would
  double the chance of passing over another protocol's real messages, so the answer is only flagged as extra.

A starved client takes over 50 ms between turns: at a median latency of 126 ms the gateway showed 40 for 32. So turns with the length of TLS 1.3's last handshake message, or of a goodbye, are extra
however late. That is not enough at 380 ms, where it still showed 37 for 16.

Unstarved, Chromium showed 46 a second for the gateway (44.6 in the users' log) and 30 for the gRPC server (29 calls). On hotelReservation, all Go and gRPC, the map gave 100, 97, 59 and 39 for services that get 100, 99, 60 and 39.

Still wrong: a client that sends several real requests back to back on a new connection counts once for the first 13, and the goodbye of a long-lived TLS connection counts as one more.

## Following a change

**Problem.** A rate was an average that faded over 15 minutes, and a new call's was spread over all the time since its services were listed. So after a rollout it read 9 for 30, a killed caller kept its rate for minutes, and a new call of 1 a second read 0.01.

| option | verdict |
| --- | --- |
| the last summary's count alone | Not built. At one random call a second it scatters by 15%, so nearly every section would change in every version, and versions are kept for ever |
| **the average since the last change** | Chosen. A count that is 3.5 deviations and 6% off starts it again, and so do 7 missed calls. The count in which the change fell is replaced by the next |

Summaries now come every 45 s and not 60, so that two of them, the pipeline and the 15 s between versions fit in two minutes. A change of rate asks for a version, which nothing did before on an old map.

The deviation is the row's own, up to that of random arrivals, so a timer's small change is seen. Our first version let it grow freely. The half-changed count then raised it enough to hide a fall from 5.8 to 5.2 a second,
which the seeded test of 5,000 changes found. It may now only double with each count.

With steady random arrivals, of 20,000 counts each:

| calls a second | published again | shown over 10% from the true mean |
| --- | --- | --- |
| 0.5 | 4.9% | 4.5% |
| 3 | 2.7% | 1.2% |
| 30 | 1.2% | 0.07% |
| 1,000 | once | never |

**Cost.** Calls of which fewer than 30 have been counted have no rate, and an edge no longer falls back on its test's estimate. We did not measure how much more a long-running map stores under bursty traffic.

**Versions.** That cost turned out to be large. Two simulated hours of `generate --services 30 --hosts 12 --rate 1500 --seed 881` gave 507 versions, against 0.3.1's 83, and a day of another mesh gave 5,796 against 198.
Each rate is seldom published again, but among a hundred calls one nearly always is. The wrong assumption was that a rate belongs in a version that is kept for ever.

## Rates beside the version

| option | verdict |
| --- | --- |
| a stricter test of change | Not built. Real traffic drifts all day, so some rate has always truly moved |
| ask the shards for rates at each question | Not built. A question would need the leader and every shard, where it now needs one controller |
| give `map` the rates of now | Our first plan. But `tests/outside` hashes what `map` prints, and demands one content for each number. A user's script may do the same |
| **a file of moved rates for each shard, named by the head** | Chosen. It is of the kind that holds evidence, so it is copied, backed up and deleted with no new code. Questions lay it over the version, and `map` does so on request |

With that alone, a version would keep a killed caller's rate for up to an hour, and `diff` would be that late. So a leap still asks for a version. Jobs leap all day, so leaps have a ration.

The same two simulated hours, on one mesh file:

| | versions |
| --- | --- |
| 0.3.1 | 83 |
| a version for each moved rate | 544 |
| now | 104 |

Eight hours gave 172, so a map that has settled gets about 11 an hour. On real processes, one client went from 20 to 26 requests a second. The current rate read 26 after about 85 s, with no new version for it.

A second cause went in the same change, and we did not measure it apart: a quiet service asked for a version whenever it went 3 minutes without a trial, though the map says nothing of that.

**Cost.** A shard writes all its moved rates each time, not only the newest. An API server keeps one more indexed map. Neither was measured at 40,000 services.
The request rate and the proved share in `status` are still the version's.

## One mechanism, which looks for changes in the sum

**Problem.** In the Kubernetes lab, rates were far too low for minutes after the API server had been down. We didn't know how much of that was true, so the estate's programs now log each call.
The traffic really stops: about a minute after the API server is back, the controller manager takes every node for dead and empties the Services. But the map was wrong too.
In 13 minutes of churn, 169 of 752 known rates were over 10% from the nominal ones. One call read 14 when it had been back at 40 for a minute, and another read 23 after two minutes at 1.

There were two mechanisms. A row's average restarted at a change, and while any row on a node was unsettled, `ServiceRate` instead averaged all hosts over two minutes. That window mixed the outage into the rate.
Plain hosts had no window, and added up averages that were over different times. The wrong assumption was that **a change belongs to a row.** What users see is a sum, and a row can change while the sum doesn't.

| option | verdict |
| --- | --- |
| Unknown while any row is unsettled | Built earlier and deleted (d3d41b0f). A pooled connection that goes from replica to replica never lets its rows settle |
| All hosts summarise in the same span | Not built. It makes a ninefold burst of reports |
| Counts for 45 s periods that are common to all hosts | Not built. A whole period after a change would arrive up to 135 s later |
| **Counts for common 15 s beats, in the summaries as they are** | Chosen. A flow carries about four more small numbers. A row keeps 12 beats, which add up exactly, and one older average |

`SinceLastChange` then serves a row and a sum alike. It finds the clearest step among the beats, keeps what came after it, and repeats. The beat in which the step fell is dropped.
`ServiceRate`, `KeepCounts`, the rows' `recent` lists and the four stages of `Rate` are gone. The stored form is the same, and beats are not stored.

The hard part was how much scatter to allow, since real traffic is more uneven than random arrivals. The seeded tests in `rate_test.cc` rejected these in turn:

| attempt | what failed |
| --- | --- |
| Each row learns its scatter from each step, and may raise it by half with each beat | The steps of an outage raised it enough to hide that outage's end: 35 for 40 |
| The beats' own median may always lower it | Twelve beats estimate it badly. Traffic that swings by half was wrong in 5.6% of readings |
| It may lower it only by a factor of 16 or more | A connection that moves among three replicas was unknown in 20% of readings |
| **Rows learn from the median of their steps, and beats that look random are taken as random** | Chosen |

Each of these is over 5,000 summaries. The earlier figures are from the table above.

| traffic | published again | over 10% off | unknown |
| --- | --- | --- | --- |
| 0.5 random calls a second | 2.5% (was 4.9%) | 1.5% (was 4.5%) | 0.1% |
| 3 | 0.8% (was 2.7%) | 0.1% (was 1.2%) | 0.1% |
| 30 | 0.6% (was 1.2%) | never (was 0.07%) | never |
| 40, on a connection that moves among three hosts | with most summaries | never | 1.0% |
| 100, with each span's level drawn from 80 to 120 | 14% | 2.2% | 3.3% |
| 100, from 50 to 150 | 3.1% | 4.4% | 1.4% |
| 100, from 0 to 200 | 8.8% | 2.8% | 80% |

After 500 outages of 5 s to 2 minutes, with the pods elsewhere afterwards, no reading was a mixture.

A second cause was found by reading. While a source is away, its new pods have no names, so their calls go to other rows and the edge's sum is steady but low. Beats from before a source's return now give no rate.
The outside check also found that `connections_per_s` was just the request rate wherever no connection lasted a span: 20 for a true 0.4. It is now unknown unless connections are what was counted.

**Cost.** A row is about 40 bytes larger, and a new or changed rate takes one or two beats longer to appear.

## Fewer unknown rates

Under churn 43% of readings were unknown. A trace of one stop of the API server showed all eight rates unknown for 76 s after its return, while the pods' logs had them steady. Only two of the eight had a new pod.
The wrong assumption was that a source's doubt spoils all its services' counts. It spoils only those of a service that had a pod with no name.

So counts from a doubt of under two minutes now stand, unless a lease of either end began in it or just before. A pod can also come and go unseen, so they stand only if they have no change. The figure after this is in [the lab's runs](kubernetes-trials.md#short-connections-again).

Three tests had been loosened for the beats. Each is as strict as before again, and each needed a change:

| test, restored | how it failed | change |
| --- | --- | --- |
| A timer's rate is known two summaries after any change | It had needed three. After the first change, 3 of 5,000 were still unknown, all at one call a second | The beat after a step is kept if it agrees with the later ones. Scatter is remembered for 120 s, not 135, so its first guess fades sooner |
| `ARateThatMoves`, in one minute | It read 1,100 for 1,200, since steps 45 s apart passed for scatter | Two large counts that agree to one call show a timer |
| A hiccup in a short summary | Unknown in one phase of three | One odd beat leaves the old rate standing until the next |

With half a random call a second, readings over 10% off rose from 1.5% to 2.0%. The table's other shares of wrong readings moved by under half a point.

## A share that was counted twice

The next half hour of churn read 47 and 48 for 42, two and a half minutes after a rollout. That was about when older averages come back into use after a doubt. The lab's state was gone by then, so this cause is inferred from the code.
Rows' older averages were added up though they cover different times. If a new host takes a part of the traffic, and the old hosts' counts are too uneven to show their loss, that part is in both.

A seeded test of that scene had 998 of 30,000 readings too high. Older averages are now left out if over 5% of them rest on under half the longest's time. That leaves 192 too high and 161 too low, which is the scene's own noise.
I had guessed a limit of 150 before seeing either figure. The test now demands that errors fall about evenly on both sides.
