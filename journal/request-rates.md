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
