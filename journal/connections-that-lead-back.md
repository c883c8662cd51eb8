# Connections that lead back, and suspects that could be real

## The problem

Two finds pulled in opposite directions.

- A synchronous PostgreSQL standby dials its primary. Its loss stopped every write, yet its blast radius was empty and a rule against that dependency was kept. Every step led from a client to its server.
- On 23 real services, a tester's blast radii named 49 suspects, and none suffered.

Following every open connection backwards mends the first and ruins the second: each client of a database would be a suspect of every other.

## Where the false suspects came from

We guessed the rule for relays, by which any program of a host passes on what any unlisted port of it takes. On the shop's map that rule made none of them. All 38 came from three entries with no owner, which stood for every service of one host.
The records show one open connection to each of three servers, ownerless for a minute, soon after the agent's first. We take them for kept-alive connections that the server had closed, whose flow the kernel had forgotten. Each entry then stayed `pooled` for a day, and a pool was never taken to have stopped.

Now a socket keeps the owner that the last census gave it, and an ownerless entry stops being a pool when its connection ends.
The rule for relays was still too wide, as a script with a socket pair and a backup job showed. So the map now says which program answers at each unlisted port, and only that one may pass its calls on. Where that is unknown, or Unix sockets aren't watched, any may.

## What tells a standby from a pool

Both take turns, and on both the client may have spoken last before each of the server's messages. We weighed these:

| test | why not |
| --- | --- |
| The server speaks twice in a row | A standby acknowledges each push, and TLS tickets come unasked |
| The client follows the server at once | So does each query of a transaction |
| An experiment that holds the client's message | It could prove the wait, but a rule must not be kept until then, so the records have to decide first |
| Who ends the idle time | Chosen |

On a pool, the long silences lie after the server's answer. On a standby's connection they lie before the server's message, and the client responds at once. `formats/records/leads.h` has the rule.
A busy pool is also always waiting. But its waits lie within those of its own clients, and a standby's don't. Such waits count only if those clients are themselves led, as when a worker polls through a proxy.

A span is judged by itself, with no state, and the table of seen calls keeps the shares. A tenth of a day's spans is enough, since a standby under full load takes turns like a tight loop. A stall marks a pool only while it lasts.

## What the real servers said

`ripplemesh replay --out` draws a map from stored records, so each step below ran on the same ones. The shop had no led span among 7,571. The bank, with 20 minutes of 25 services, was harder:

| rule | suspects | suffered |
| --- | --- | --- |
| 0.5.0 | 0 | 0 |
| Who ends the idle time (34a5b984) | 81 | 0 |
| A greeting on a new connection is no summons, and the server must let somebody go after the response | 0 | 0 |

- PHP opens a connection for each request, and the database speaks first. We had taken each first silence to begin with the span, so 2,866 of 2,868 records were led. None is now.
- RabbitMQ truly leads its consumers, in 714 of 714 records, and nobody waits for them. The broker's own host can tell: after a standby's response, the primary answers a client that was waiting.
- The first form of that test took any wait that ended within 5 ms. Other consumers' idle waits and a publisher's confirms met it in 239 of 239 spans. Asking that the wait began in the second half of the silence left 15, and asking it of one summons in three, not four, left 2. **Those last two choices were made on the bank's records**, so its figure is no independent test.
- Its busy proxies waited for over half of the time in up to 98 of 239 spans. All but one of those lay within their own clients' waits.

The server's test only keeps a suspect off the list. A primary may wait for a tenth of its commits, so a rule stays in doubt, and the blast radius has a warning.

On the shop's records the suspects went from 38 to 0, by the table's change alone. A new run of the shop had none at 150 s and 210 s, but 31 at 90 s.
Its map had 13 ownerless entries, which made suspects until a minute without a call had been counted.

## What a tester then found

An independent tester (a model) broke both halves of the rule with real servers, and each time a rule was kept.

- A NATS responder also published 40 events a second on its connection. Those cut the silences short, so its summonses filled a ninth of the time. An answer comes early in a silence and a push anywhere, so the server now also leads if a tenth of its messages end one that is longer than the mean gap.
- A standby served reports of a second each, within which all of its waits lay. But a pool's connections rest between requests, and a standby's never do. A client that rests for under a tenth of the time is now led, whatever its own clients wait for.

On both estates these changed no call to `SERVER_LEADS`. The first made many more `PASSED_ON`, such as 235 of one proxy's 239 spans, against 97.

Three more followed: a worker that also reads its queue's server as a cache, a responder that also asks, and one with a job every 10 s. We now read a record's every message and not its first 64, ask for one unprompted message in a hundred, and count a span in which the server speaks first and the client never rests.
The first form of that last rule took a publisher's heartbeats for summonses, in 8 of its 40 spans. The client must now have said nothing earlier in the span, and respond within a tenth of the silence.

The server's test now judges only summonses that end a long silence, since chance ones diluted it. It still misses a client that posts a job and only then begins to wait for the result, as with two Redis lists. That gets a warning and a rule in doubt, but no suspect.
We tried to accept any wait that began before the response, and the broker then seemed to be waited for in 239 of 239 spans again.

**Five finds in an hour were of one kind: the client is taken to lead unless the records show otherwise.** Only an experiment could show that a server never waits for its client.

## Unknown by default

`tests/stack/waiting_scene.py` has five cases: a NATS responder that publishes 40 times a second and is asked every 15 s, a worker that polls an HTTP dispatcher, a Redis worker with two lists that also reads that Redis as a cache, the same with a job every 15 s, and a plain Redis with a reader and a client with slow queries.

| case | before | now |
| --- | --- | --- |
| NATS responder | Kept, and broken | In doubt |
| Polling worker | Kept, and broken | In doubt |
| Two lists and a cache | In doubt, and no suspect | In doubt, and a suspect |
| The same, seldom asked | In doubt | In doubt |
| Plain Redis | Kept | Kept |

A poller has the records of any client, so no rule at the client's end could do this. But whatever carries the job, the server must pass something from one client to another. So the server's own records are asked whether its long silences end just after another client's message (`formats/records/relays.h`). A way back is closed only by that, or where the server can't tell, by a client whose every long wait is explained.
The client's two rules for rare summonses became one, and any other unexplained summons leaves the lead open.

We tried each form of the bet on the stored records of the scene and the shop:

| odds | true relays | plain servers |
| --- | --- | --- |
| From the pace of all clients together | One job in a span gave about 10 | Over 3 by chance, in about 3 spans of 100 |
| From the pace of the client that spoke last | One job gave 74 to 539 | None of the shop's spans reached 30. The plain Redis did in 5 of 48, and was taken to keep others waiting |
| The same, given that the client spoke during the silence | One job gave 16 to 437, and the poller 6 to 8,879 | At most 3 for the plain Redis, and 6 in the shop |

The second form assumed that a late answer has nothing to do with the other clients. But it is late just when another keeps the server busy.

We also asked the rule "A never depends on B" of all 600 pairs of each estate, two minutes into one run each. Those runs had the second form of the bet.

| estate | kept before | kept now | suspects before | now |
| --- | --- | --- | --- | --- |
| Shop | 490 | 490 | 0, and 79 a minute earlier | 0 in both minutes |
| Bank | 413 | 312 | 0 | 0 |

The shop's early suspects had [another cause](bugs/idle-workers-connections-had-no-owner.md). In the bank, RabbitMQ relays, so its two publishers and all behind them may now be needed by its other clients. A publisher that gets confirmations has the records of a poller, and a consumer those of a client that waits for its result.
The bank's run also showed two faults, which were mended and not measured again. A server with one span of records passed for one that answers alone. And a wait that began in the span before could pass for a greeting, which we take to be why a proxy seemed to be led.

## What is left

A server's verdict holds for all its clients. The bet knows which client set off each relay, but the map doesn't, so a Redis with one job queue leaves in doubt the rules between those that only use it as a cache.
A poller is missed if its server has no agent, takes over 400 requests a second, or has many other late answers and few jobs. So is one whose results are polled for too.
A pool with no free connection has the records of a standby, so a rule is in doubt while that lasts, and for a while after. So has [a client of a starved server](bugs/a-starved-server-seems-to-lead.md).
The detector now sorts each server's messages once in each span. We have not measured that cost.
